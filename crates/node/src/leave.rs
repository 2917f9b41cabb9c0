//! Leave to stop, which never goes to more validators at once than the chain can spare.
//!
//! A validator first says of itself that it is leaving, and only then asks the others whether they stay. So of those
//! that get leave, the last to ask has counted a quorum that holds none of them. Two that ask at once may both be refused.

use crate::{Health, Node, gossip::Exchange};
use futures::future::join_all;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::Duration,
};
use stepwise_chain::{Request, Response};
use stepwise_types::{PublicKey, api::LEAVE_SECONDS, quorum};

/// The time that a peer has for each of two questions.
const PATIENCE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Leave {
    /// A validator's way to its peers.
    pub exchange: OnceLock<Arc<Exchange>>,
    /// Held while they are asked.
    asking: tokio::sync::Mutex<()>,
    /// Until when this validator counts as gone, by the steady clock.
    until: Mutex<Duration>,
}

impl Node {
    /// Gives [`Node::staying`]. If those are a quorum, this validator has leave to stop for [`LEAVE_SECONDS`], in which
    /// no other counts on it.
    pub async fn ask_leave(&self) -> BTreeSet<PublicKey> {
        let _asking = self.leave.asking.lock().await;
        let until = self.host.elapsed() + 2 * PATIENCE + Duration::from_secs(LEAVE_SECONDS);
        let earlier = std::mem::replace(&mut *self.leave.until.lock(), until);
        let staying = self.staying().await;
        if staying.len() < quorum(self.validators()) {
            *self.leave.until.lock() = earlier;
        }
        staying
    }

    /// Asks which other validators vote now, have no leave, and would still hear a quorum.
    pub async fn staying(&self) -> BTreeSet<PublicKey> {
        let Some(exchange) = self.leave.exchange.get() else { return BTreeSet::new() };
        let Health { mut voters, epoch, .. } = self.health();
        voters.retain(|peer| epoch.has_validator(peer));
        let ask = async |&peer| Some((peer, self.links_of(exchange, peer, &voters).await?));
        let links = BTreeMap::from_iter(join_all(voters.iter().map(ask)).await.into_iter().flatten());
        let (mut staying, quorum) =
            (BTreeSet::from_iter(links.keys().copied()), quorum(epoch.validators.len()));
        loop {
            let heard = |peer| links[peer].intersection(&staying).filter(|other| *other != peer).count();
            let linked =
                BTreeSet::from_iter(staying.iter().filter(|peer| heard(peer) + 1 >= quorum).copied());
            if staying.len() < quorum || linked == staying {
                return staying;
            }
            staying = linked;
        }
    }

    /// The validators that a peer has a link to, if it stays.
    async fn links_of(
        &self,
        exchange: &Arc<Exchange>,
        peer: PublicKey,
        voters: &BTreeSet<PublicKey>,
    ) -> Option<BTreeSet<PublicKey>> {
        match self.host.timeout(PATIENCE, exchange.source(peer).ask(Request::Stays)).await?.ok()? {
            Response::Stays(links) if !links.is_empty() => Some(BTreeSet::from_iter(links)),
            // A release that does not know the question gives no leave either.
            Response::Unavailable => self.keeps_up(exchange, peer, PATIENCE).await.then(|| voters.clone()),
            _ => None,
        }
    }

    /// The answer to [`Request::Stays`].
    pub(crate) fn stays(&self) -> Vec<PublicKey> {
        let stays = self.health().voting && self.host.elapsed() >= *self.leave.until.lock();
        self.condition.lock().connected.iter().copied().filter(|_| stays).collect()
    }
}
