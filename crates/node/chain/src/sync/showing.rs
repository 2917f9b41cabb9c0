//! Showing sealed headers to peers, so that none of them serves a history that lacks those blocks.

use super::{Peers, Request, Response, Sealed, peers::Peer};
use crate::{Dispute, Handover};
use futures::future::join_all;
use std::{convert::Infallible, time::Duration};
use stepwise_trust::Relation;

impl Peers {
    /// Shows a seal to every peer. One that misses it now gets it when the caller repeats this.
    pub async fn show(&self, sealed: &Sealed) {
        join_all(self.everyone().into_iter().map(|peer| self.show_to(peer, &[], sealed))).await;
    }

    /// The same for a seal that this node was shown.
    pub async fn pass_on(&self, Dispute { recoveries, sealed, .. }: &Dispute) {
        join_all(self.everyone().into_iter().map(|peer| self.show_to(peer, recoveries, sealed))).await;
    }

    /// Shows each of the present peers the seal that `next` gives, and again after its pause. None waits for another.
    pub async fn keep_showing(&self, next: impl Fn() -> (Option<Sealed>, Duration)) -> Infallible {
        let next = &next;
        let show = |peer| async move {
            loop {
                let (sealed, pause) = next();
                if let Some(sealed) = sealed {
                    self.show_to(peer, &[], &sealed).await;
                }
                self.host().sleep(pause).await;
            }
        };
        let _: Vec<Infallible> = join_all(self.everyone().into_iter().map(show)).await;
        std::future::pending().await
    }

    /// A peer that has lost a change of validators can check only the seal that ended its own epoch, and one that has lost
    /// a recovery needs that too. So this goes back through the terms until the peer can tell.
    async fn show_to(&self, peer: Peer, later: &[Handover], sealed: &Sealed) {
        let epochs = self.epochs();
        let mut earlier = Vec::from_iter(epochs.handovers().chain(later));
        let (mut recoveries, mut sealed) = (Vec::new(), sealed);
        loop {
            let request = match recoveries.is_empty() {
                true => Request::Show(sealed.clone().into()),
                false => Request::ShowAfter(recoveries.clone(), sealed.clone().into()),
            };
            match self.ask(peer, request).await {
                Ok(Response::Shown(Relation::Unknown)) => {}
                // The recoveries may be too large for a request.
                Err(_) if !recoveries.is_empty() => {}
                _ => return,
            }
            match earlier.pop() {
                Some(Handover::Epoch { last, .. }) => (recoveries, sealed) = (Vec::new(), last),
                Some(recovery) => recoveries.insert(0, recovery.clone()),
                None => return,
            }
        }
    }
}
