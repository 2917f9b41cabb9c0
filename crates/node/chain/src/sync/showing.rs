//! Showing sealed headers to peers, so that none of them serves a history that lacks those blocks.

use super::{Peers, Request, Response, Sealed, peers::Peer};
use crate::Handover;
use futures::future::join_all;
use stepwise_trust::Relation;

/// The most ends of epochs that are shown to a peer which cannot check a later seal.
const EARLIER_EPOCHS: usize = 8;

impl Peers {
    /// Shows a seal to every peer. One that misses it now gets it when the caller repeats this.
    pub async fn show(&self, sealed: &Sealed) {
        let epochs = self.epochs();
        let ends = epochs.handovers().filter_map(|handover| match handover {
            Handover::Epoch { last, .. } => Some(last),
            Handover::Recovery(_) => None,
        });
        // A peer that has lost a change of validators can check only the seal that ended its own epoch.
        let seals = Vec::from_iter(
            [sealed].into_iter().chain(Vec::from_iter(ends).into_iter().rev().take(EARLIER_EPOCHS)),
        );
        join_all(self.everyone().into_iter().map(|peer| self.show_until_known(peer, &seals))).await;
    }

    async fn show_until_known(&self, peer: Peer, seals: &[&Sealed]) {
        for &sealed in seals {
            let answer = self.ask(peer, Request::Show(sealed.clone().into())).await;
            if !matches!(answer, Ok(Response::Shown(Relation::Unknown))) {
                break;
            }
        }
    }
}
