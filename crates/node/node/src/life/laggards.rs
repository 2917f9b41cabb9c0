//! Finds out which validators keep up. One that has fallen behind still sends votes, but cannot finalize a block.

use crate::{
    Node,
    condition::{STALE_BLOCKS, tip_period},
    gossip::Exchange,
};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};
use stepwise_chain::{Request, Response};
use stepwise_types::{Height, PublicKey};

/// All ask all, so the time between two questions to one peer grows with their number.
const PERIOD_PER_VALIDATOR: Duration = Duration::from_millis(20);

impl Node {
    /// Asks each connected validator for its latest block: once a period while it keeps up, and more often otherwise.
    pub(super) async fn watch_laggards(&self, exchange: &Arc<Exchange>) -> Infallible {
        let (mut due, mut asking) = (BTreeMap::new(), FuturesUnordered::new());
        loop {
            let period = tip_period(self.block_time()).max(PERIOD_PER_VALIDATOR * self.validators() as u32);
            let connected = self.condition.lock().connected.clone();
            self.condition.lock().keeping_up.retain(|peer| connected.contains(peer));
            due.retain(|peer, at| connected.contains(peer) || *at == Duration::MAX);
            for peer in connected {
                if due.get(&peer).is_none_or(|at| *at <= self.host.elapsed()) {
                    due.insert(peer, Duration::MAX);
                    asking.push(async move { (peer, self.keeps_up(exchange, peer, period).await) });
                }
            }
            let note_answers = async {
                while let Some((peer, keeps_up)) = asking.next().await {
                    due.insert(peer, self.host.elapsed() + if keeps_up { period } else { period / 10 });
                    let keeping_up = &mut self.condition.lock().keeping_up;
                    if keeps_up {
                        keeping_up.insert(peer);
                    } else {
                        keeping_up.remove(&peer);
                    }
                }
                std::future::pending::<()>().await;
            };
            self.host.timeout(self.retry_pause(), note_answers).await;
        }
    }

    /// Its word is taken unchecked: a liar could as well vote now, and stop later.
    pub(crate) async fn keeps_up(
        &self,
        exchange: &Arc<Exchange>,
        peer: PublicKey,
        patience: Duration,
    ) -> bool {
        let (ours, source) = (self.condition.lock().height(), exchange.source(peer));
        let answer = self.host.timeout(patience, source.ask(Request::Tip)).await;
        let Some(Ok(Response::Tip(tip))) = answer else { return false };
        tip.map_or(0, |tip| tip.header.height) >= ours.saturating_sub(Height::from(STALE_BLOCKS))
    }
}
