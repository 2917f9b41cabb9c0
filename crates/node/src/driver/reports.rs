//! Sends and receives what the pace link carries.

use crate::Node;
use std::convert::Infallible;
use stepwise_consensus::{Committee, Link};
use stepwise_producer::{
    Event,
    pace::{Capacity, MEMORY_BLOCKS, Report, Word},
};
use stepwise_types::{Height, PublicKey};

impl Node {
    /// Tells this view's leader, and all who would have to size a block for this node if it now fell silent.
    pub(crate) fn report(&self, committee: &Committee, link: &Link, height: Height, capacity: Capacity) {
        let report = Word::Report(Report { height, time_ms: self.host.now_ms(), capacity }).encode();
        let view = self.condition.lock().view;
        let leaders = (view..).take(committee.members().len()).map(|view| committee.leader(view));
        let is_up = |leader: &PublicKey| Some(*leader) == self.identity || link.is_connected(leader);
        for leader in leaders.filter(is_up).take(MEMORY_BLOCKS) {
            if Some(leader) != self.identity {
                link.send(leader, report.clone().into());
            }
        }
    }

    pub(crate) async fn receive_reports(&self, link: &Link) -> Infallible {
        loop {
            let (peer, bytes) = link.recv().await;
            match Word::decode(&bytes) {
                Some(Word::Clock(time_ms)) => self.hear_clock(peer, time_ms),
                Some(Word::Report(report)) => {
                    self.hear_clock(peer, report.time_ms);
                    self.tell(Event::Heard(peer, report));
                }
                None => tracing::debug!(%peer, "dropped a malformed message"),
            }
        }
    }
}
