//! Sends and receives what the pace link carries, and keeps what it shows of the validators' speeds.

use crate::{blocks::Jobs, clock::Clock, env::Env, voting::Voting};
use std::{convert::Infallible, sync::Arc};
use stepwise_consensus::Link;
use stepwise_producer::{
    Event,
    pace::{MEMORY_BLOCKS, Speeds, Update},
};
use stepwise_types::encode;

/// Holds the [`Speeds`], in the home. Without it, a silent validator is taken to be slow.
const SPEEDS_FILE: &str = "speeds";

/// Connects a validator's producer and clock to its peers'.
pub struct Reports {
    pub env: Arc<Env>,
    pub voting: Arc<Voting>,
    pub clock: Arc<Clock>,
    pub jobs: Arc<Jobs>,
}

impl Reports {
    /// Passes on what the producer says. It goes to all who would have to size a block for this node if it now
    /// fell silent, and to as many again, for their status pages.
    pub async fn send(&self, link: &Link) -> Infallible {
        let mut updates = self.jobs.updates();
        loop {
            // Updates that were missed are out of date.
            let (Ok(mut update), Some(committee)) = (updates.recv().await, self.voting.committee()) else {
                continue;
            };
            if let Update::Report(report) = &mut update {
                report.time_ms = self.clock.now_ms();
            }
            let (bytes, view) = (update.encode(), self.voting.view());
            let leaders = (view..).take(committee.members().len()).map(|view| committee.leader(view));
            for leader in leaders.filter(|leader| link.is_connected(leader)).take(2 * MEMORY_BLOCKS as usize)
            {
                link.send(leader, bytes.clone().into());
            }
        }
    }

    /// Stores those speeds now and then. A validator that is away at the next start cannot show its own again.
    pub async fn keep_speeds(&self) -> Infallible {
        let mut stored = Speeds::new();
        loop {
            self.env.host.sleep(self.env.block_time() * MEMORY_BLOCKS as u32).await;
            let speeds = self.jobs.producer(|producer| producer.speeds());
            if speeds != stored {
                let bytes = encode(&speeds);
                match self.env.on_disk(move |storage| storage.home.replace(SPEEDS_FILE, &bytes)).await {
                    Ok(()) => stored = speeds,
                    Err(error) => tracing::warn!(%error, "could not store the validators' speeds"),
                }
            }
        }
    }

    pub async fn receive(&self, link: &Link) -> Infallible {
        loop {
            let (peer, bytes) = link.recv().await;
            if self.voting.committee().is_some_and(|committee| !committee.has(&peer)) {
                continue;
            }
            let Some(update) = Update::decode(&bytes) else {
                tracing::debug!(%peer, "dropped a malformed message");
                continue;
            };
            if let Update::Clock(time_ms) = update {
                self.clock.hear(peer, time_ms);
            }
            self.jobs.tell(Event::Heard(peer, update));
        }
    }
}

/// Tells the producer how fast the other validators were before this process.
pub fn recall_speeds(env: &Env, jobs: &Arc<Jobs>) {
    let stored = env.storage.home.read(SPEEDS_FILE).unwrap_or_default();
    jobs.tell(Event::Recalled(borsh::from_slice(&stored).unwrap_or_default()));
}
