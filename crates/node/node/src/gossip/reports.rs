//! Sends and receives what the pace link carries.

use crate::{blocks::Jobs, clock::Clock, voting::Voting};
use std::{convert::Infallible, sync::Arc};
use stepwise_consensus::Link;
use stepwise_producer::{
    Event,
    pace::{Staged, Update},
};

/// An update goes to so many of the coming leaders. Their status pages show it too.
const HEARERS: usize = 64;

/// Connects a validator's producer and clock to its peers'.
pub struct Reports {
    pub voting: Arc<Voting>,
    pub clock: Arc<Clock>,
    pub jobs: Arc<Jobs>,
}

impl Reports {
    /// Passes on what the producer says.
    pub async fn send(&self, link: &Link) -> Infallible {
        let mut updates = self.jobs.updates();
        loop {
            // Updates that were missed are out of date.
            let Ok(mut update) = updates.recv().await else { continue };
            if let Update::Report(report) = &mut update {
                report.time_ms = self.clock.now_ms();
            }
            let (bytes, view) = (update.encode(), self.voting.view());
            let (committee, is_behind) = (self.voting.committee(), update == Update::Staged(Staged::BEHIND));
            // A newcomer, and a validator that is behind, may not know who leads next. Saved work counts for every later leader.
            let is_saved = matches!(update, Update::Saved(_));
            if is_behind == committee.is_some() || is_saved {
                link.broadcast(bytes.clone().into());
            }
            let Some(committee) = committee.filter(|_| !is_behind && !is_saved) else { continue };
            let leaders = (view..).take(committee.members().len()).map(|view| committee.leader(view));
            for leader in leaders.filter(|leader| link.is_connected(leader)).take(HEARERS) {
                link.send(leader, bytes.clone().into());
            }
        }
    }

    pub async fn receive(&self, link: &Link) -> Infallible {
        loop {
            let (peer, bytes) = link.recv().await;
            let has_seat = self.voting.committee().is_none_or(|committee| committee.has(&peer));
            let Some(update) = Update::decode(&bytes) else {
                tracing::debug!(%peer, "dropped a malformed message");
                continue;
            };
            if has_seat && let Update::Clock(time_ms) | Update::Guess(time_ms) = update {
                self.clock.hear(peer, time_ms, matches!(update, Update::Clock(_)));
            }
            self.jobs.tell(Event::Heard(peer, update));
        }
    }
}
