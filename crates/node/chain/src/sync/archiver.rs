//! The tasks that keep a node's archive whole: with its own blocks, its peers' where it has none, and snapshots.

use super::Peers;
use crate::{Data, Error, Result};
use futures::{FutureExt, future::join};
use std::{convert::Infallible, future::pending, time::Duration};

/// How often the node looks for work.
const PAUSE: Duration = Duration::from_secs(2);

/// How long the archive is left alone after a failure, and a gap that nobody could fill.
const REST: Duration = Duration::from_secs(10);

/// Blocks that fill no file are archived once no other has come for so many block times, and for [`REST`].
const STILL_BLOCKS: u32 = 3;

/// A large archive is listed less often, so that this takes at most one part in so many of the time.
const SURVEY_SHARE: u32 = 100;

/// How often an archive without a gap is listed whole, to notice files that have gone.
const SURVEY_PAUSE: Duration = Duration::from_secs(600);

/// How long the peers have to fill a gap before a snapshot is made after it, and the rest after a snapshot has failed.
const SNAPSHOT_REST: Duration = Duration::from_secs(60);

impl Peers {
    /// Keeps copying blocks to the node's archive of the history, if it has one.
    pub async fn archive_history(&self, data: &Data) -> Infallible {
        if let Err(error) = data.note_archive() {
            tracing::error!("cannot note which archive the node has: {error}");
        }
        if data.history_archive().is_none() {
            return pending().await;
        }
        join(self.keep_archiving(data), self.keep_filling(data)).await.0
    }

    /// Keeps the snapshots of the node's archive, if it has those. It fails only if the node's own state is damaged.
    pub async fn archive_snapshots(&self, data: &Data) -> Result<Infallible> {
        if !data.has_snapshots() {
            return pending().await;
        }
        let (mut gaps, mut since, mut checked_for) = (Vec::new(), self.host().elapsed(), None);
        loop {
            let present = self.on_data(data, Data::archive_gaps).await.unwrap_or_default();
            if present != gaps {
                (gaps, since) = (present, self.host().elapsed());
            }
            let may_copy = gaps.is_empty() || self.host().elapsed() >= since + SNAPSHOT_REST;
            // A damaged base can be replaced only before the upgrade.
            let upgrade = data.state().and_then(|it| Some(it.system().pending.as_ref()?.upgrade.height));
            let checks = upgrade.is_some() && upgrade != checked_for;
            let work = move |data: &Data| {
                if checks {
                    data.check_base()?;
                }
                if may_copy { data.archive_snapshots() } else { Ok(()) }
            };
            match self.on_data(data, work).await {
                Ok(()) => checked_for = upgrade,
                Err(error) => {
                    tracing::error!("the archive lacks a snapshot: {error}");
                    if let Error::Damaged(_) = error {
                        self.on_data(data, |data| data.store().map_or(Ok(()), |store| store.audit())).await?;
                    }
                    self.host().sleep(SNAPSHOT_REST).await;
                }
            }
            self.host().sleep(PAUSE).await;
        }
    }

    async fn keep_archiving(&self, data: &Data) -> Infallible {
        // If this fails, so does the next step.
        let survey = || self.on_data(data, Data::survey_archive).map(drop);
        survey().await;
        let (mut last, mut since) = (data.history().last(), self.host().elapsed());
        loop {
            if last != data.history().last() {
                (last, since) = (data.history().last(), self.host().elapsed());
            }
            let patience = data.state().map_or(REST, |it| REST.max(it.params().block_time() * STILL_BLOCKS));
            let has_stopped = self.host().elapsed() >= since + patience;
            match self.on_data(data, move |data| data.archive_history(has_stopped)).await {
                Ok(true) => {}
                Ok(false) => self.host().sleep(PAUSE).await,
                Err(error) => {
                    // A file's final blocks must be safe before the operator hears of it, and moves it.
                    if matches!(error, Error::Damaged(_)) {
                        survey().await;
                    }
                    let blocks = data.unarchived_blocks();
                    tracing::error!(blocks, "blocks cannot be archived, and so are not pruned: {error}");
                    self.host().sleep(REST).await;
                    // The operator may have moved or replaced a file.
                    survey().await;
                }
            }
        }
    }

    async fn keep_filling(&self, data: &Data) -> Infallible {
        let (mut left, mut tried, mut listing) = (Vec::new(), self.host().elapsed(), Duration::ZERO);
        loop {
            self.host().sleep(PAUSE).await;
            let Ok(gaps) = self.on_data(data, Data::archive_gaps).await else { continue };
            let rest = if gaps.is_empty() { SURVEY_PAUSE } else { REST }.max(listing * SURVEY_SHARE);
            if gaps == left && self.host().elapsed() < tried + rest {
                continue;
            }
            // Another writer may have filled them.
            let start = self.host().elapsed();
            let mut filled = self.on_data(data, Data::survey_archive).await;
            if filled.is_ok() {
                listing = self.host().elapsed().saturating_sub(start);
                filled = self.fill_archive(data).await;
            }
            if let Err(error) = filled {
                tracing::error!("the archive of the history cannot be made whole: {error}");
            }
            (left, tried) = (gaps, self.host().elapsed());
        }
    }

    pub(super) async fn on_data<T: Send + 'static>(
        &self,
        data: &Data,
        work: impl FnOnce(&Data) -> T + Send + 'static,
    ) -> T {
        let data = data.clone();
        self.blocking(move |_| work(&data)).await
    }
}
