//! Sends and receives what the pace link carries, and keeps what it shows of the validators' speeds.

use crate::Node;
use std::convert::Infallible;
use stepwise_consensus::Link;
use stepwise_producer::{
    Event,
    pace::{MEMORY_BLOCKS, Speeds, Update},
};
use stepwise_types::{PublicKey, encode};

/// Holds the [`Speeds`], in the home. Without it, a silent validator is taken to be slow.
const SPEEDS_FILE: &str = "speeds";

/// How far the validators have staged a migration, as far as this node has heard.
#[derive(Clone, Debug, Default)]
pub struct Staging {
    /// The validator that limited the last block's steps, if one did.
    pub held_by: Option<PublicKey>,
    /// The steps beyond the cursor, this node's included. Silent validators are left out.
    pub staged: Vec<(PublicKey, u32)>,
}

impl Node {
    /// How far the validators have staged.
    pub fn staging(&self) -> Staging {
        self.producer(|producer| Staging { held_by: producer.held_by(), staged: producer.staged() })
    }

    /// Passes on what the producer says. It goes to all who would have to size a block for this node if it now
    /// fell silent, and to as many again, for their status pages.
    pub(crate) async fn send_reports(&self, link: &Link) -> Infallible {
        let mut updates = self.driver.updates.subscribe();
        loop {
            // Updates that were missed are out of date.
            let (Ok(mut update), Some(committee)) = (updates.recv().await, self.committee()) else {
                continue;
            };
            if let Update::Report(report) = &mut update {
                report.time_ms = self.host.now_ms();
            }
            let (bytes, view) = (update.encode(), self.condition.lock().view);
            let leaders = (view..).take(committee.members().len()).map(|view| committee.leader(view));
            for leader in leaders.filter(|leader| link.is_connected(leader)).take(2 * MEMORY_BLOCKS as usize)
            {
                link.send(leader, bytes.clone().into());
            }
        }
    }

    /// Tells the producer how fast the other validators were before this process.
    pub(crate) fn recall_speeds(&self) {
        let stored = self.storage.home.read(SPEEDS_FILE).unwrap_or_default();
        self.tell(Event::Recalled(borsh::from_slice(&stored).unwrap_or_default()));
    }

    /// Stores those speeds now and then. A validator that is away at the next start cannot show its own again.
    pub(crate) async fn keep_speeds(&self) -> Infallible {
        let mut stored = Speeds::new();
        loop {
            self.host.sleep(self.block_time() * MEMORY_BLOCKS as u32).await;
            let speeds = self.producer(|producer| producer.speeds());
            if speeds != stored {
                let bytes = encode(&speeds);
                match self.blocking(move |node| node.storage.home.replace(SPEEDS_FILE, &bytes)).await {
                    Ok(()) => stored = speeds,
                    Err(error) => tracing::warn!(%error, "could not store the validators' speeds"),
                }
            }
        }
    }

    pub(crate) async fn receive_reports(&self, link: &Link) -> Infallible {
        loop {
            let (peer, bytes) = link.recv().await;
            if self.committee().is_some_and(|committee| !committee.has(&peer)) {
                continue;
            }
            let Some(update) = Update::decode(&bytes) else {
                tracing::debug!(%peer, "dropped a malformed message");
                continue;
            };
            if let Some(time_ms) = update.clock() {
                self.hear_clock(peer, time_ms);
            }
            self.tell(Event::Heard(peer, update));
        }
    }
}
