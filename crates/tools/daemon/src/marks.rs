//! Keeps a running validator's birthmarks.

use parking_lot::Mutex;
use std::{sync::Arc, time::UNIX_EPOCH};
use stepwise_consensus::{Birthmarks, Provenance};
use stepwise_home::{Findings, Home, HomeError, MAX_AGE};
use stepwise_host::Host;
use stepwise_node::Node;
use tokio::task::block_in_place;

pub struct Marks {
    home: Home,
    findings: Mutex<Findings>,
}

impl Marks {
    pub fn open(home: &Home) -> Result<Arc<Self>, HomeError> {
        let marks = Self { home: home.clone(), findings: Mutex::new(home.examine()?) };
        marks.refresh()?;
        Ok(Arc::new(marks))
    }

    pub fn provenance(&self) -> Provenance {
        self.findings.lock().provenance
    }

    /// Keeps an original from ageing. Only consensus makes an original of any other home.
    fn refresh(&self) -> Result<(), HomeError> {
        let findings = self.findings.lock();
        match findings.provenance {
            Provenance::Original => self.home.keep_original(findings.last_vote),
            _ => Ok(()),
        }
    }

    /// An original must stay one on a chain that has stalled, too.
    pub async fn keep_fresh(self: Arc<Self>, host: Host) {
        loop {
            host.sleep(MAX_AGE / 60).await;
            let marks = self.clone();
            if let Err(error) = host.blocking(move || marks.refresh()).await {
                tracing::warn!(%error, "could not renew the birthmarks");
            }
        }
    }

    /// Notes that the chain has begun. A home of 0.4.0 gets its birthmarks first, or it would seem to have lost them.
    pub async fn note_service(self: Arc<Self>, host: Host, node: Node) {
        let mut heights = node.heights();
        while heights.changed().await.is_ok() {
            let has_begun = *heights.borrow() > 0;
            let marks = self.clone();
            let is_due = move || has_begun && marks.provenance() != Provenance::Unmarked;
            let home = self.home.clone();
            match host.blocking(move || is_due().then(|| home.mark_served())).await {
                Some(Ok(())) => return,
                Some(Err(error)) => tracing::warn!(%error, "could not note that the chain has begun"),
                None => {}
            }
        }
    }
}

impl Birthmarks for Marks {
    fn last_vote(&self) -> u64 {
        self.findings.lock().last_vote
    }

    fn inherited_since(&self) -> Option<u64> {
        let since = self.findings.lock().inherited_since?;
        Some(since.duration_since(UNIX_EPOCH).map_or(0, |time| time.as_millis() as u64))
    }

    fn disown(&self, last_vote: u64) -> Result<(), String> {
        block_in_place(|| {
            let mut findings = self.findings.lock();
            self.home.mark_copy(last_vote).map_err(|error| error.to_string())?;
            (findings.provenance, findings.last_vote) = (Provenance::Copy, last_vote);
            Ok(())
        })
    }

    fn renew(&self, last_vote: u64) -> Result<(), String> {
        block_in_place(|| {
            let mut findings = self.findings.lock();
            self.home.mark_original(last_vote).map_err(|error| error.to_string())?;
            *findings = Findings {
                provenance: Provenance::Original,
                last_vote,
                is_behind: false,
                inherited_since: None,
            };
            Ok(())
        })
    }
}
