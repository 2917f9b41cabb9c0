//! Finds out how far the chain is.

use crate::{
    Node,
    condition::{stale_after, tip_period},
};
use std::{convert::Infallible, time::Duration};
use stepwise_chain::{Data, Peers, Sealed, Tenure};
use stepwise_types::{Height, quorum};

impl Node {
    /// The highest sealed height that enough peers show now, and the time at which they were asked. It starts no
    /// round of questions after `patience`.
    pub(super) async fn fresh_tip(&self, peers: &Peers, patience: Duration) -> Option<(Height, Duration)> {
        let deadline = self.host.elapsed() + patience;
        loop {
            let asked = self.host.elapsed();
            if let Ok(tip) = self.ask_for_tip(peers).await {
                return Some((tip, asked));
            }
            self.host.sleep(self.retry_pause()).await;
            if self.host.elapsed() >= deadline {
                return None;
            }
        }
    }

    /// One round, which fails with what the node waits for. A validator needs a quorum of the latest term, with
    /// itself. A follower has to trust an upstream node that says it is up to date.
    pub(super) async fn ask_for_tip(&self, peers: &Peers) -> Result<Height, String> {
        let (asked, latest) = (self.host.elapsed(), peers.epochs().latest().clone());
        let (term, validators) = (latest.committee.term(), latest.committee.members().len());
        let enough = if self.identity.is_some() { quorum(validators) - 1 } else { 1 };
        self.hear(handed_over(&latest));
        self.forget_lost(peers);
        let wait = |reason: String| match self.identity {
            Some(_) => format!(
                "{enough} other validators, of the {validators} in epoch {}, must say how far the chain is: {reason}",
                term.epoch
            ),
            None => format!("an upstream node that is up to date must say how far the chain is: {reason}"),
        };
        let tip = peers.tip(enough).await.map_err(|error| wait(error.to_string()))?;
        // A recovery may have given up a block that was shown before it.
        if peers.epochs().latest().committee.id() != latest.committee.id() {
            return Err(wait("a new term has begun".to_owned()));
        }
        let height = self.blocking(move |node| node.weigh_tip(tip.sealed)).await;
        self.hear(height);
        if tip.answers < enough {
            return Err(wait(format!("only {} did", tip.answers)));
        }
        self.confirm(asked, height);
        Ok(height)
    }

    /// The height of the peers' tip, or of a later block that this node has held or that ended a term. It halts if
    /// the tip contradicts its own history.
    fn weigh_tip(&self, shown: Option<Sealed>) -> Height {
        let data = self.opened.get().map(|(data, _)| data);
        if let Some((data, shown)) = data.zip(shown.as_ref())
            && let Err(error) = data.check_agrees(&shown.header)
        {
            self.stop_for(error);
        }
        let own = data.and_then(Data::reached);
        let heights = shown.into_iter().chain(own).map(|sealed| sealed.header.height);
        heights.chain(data.map(|data| handed_over(data.epochs().latest()))).max().unwrap_or(0)
    }

    fn confirm(&self, asked: Duration, tip: Height) {
        let was_level = self.level().is_ok();
        self.condition.lock().note_tip(asked, tip, self.block_time());
        if self.level().is_ok() != was_level {
            self.heights.send_modify(|_| ());
        }
    }

    /// Keeps asking how far the chain is, and says so if nobody tells. The blocks that come cannot, and nor can
    /// consensus: on a slow disk or link, both fall behind.
    pub(super) async fn watch_tip(&self, peers: &Peers) -> Infallible {
        let block_time = self.block_time();
        let period = if self.identity.is_some() { tip_period(block_time) } else { block_time };
        let (mut asked, mut quiet_since) = (self.host.elapsed(), self.host.elapsed());
        loop {
            self.host.sleep((asked + period).saturating_sub(self.host.elapsed())).await;
            asked = self.host.elapsed();
            while let Err(wait) = self.ask_for_tip(peers).await {
                if self.host.elapsed() > quiet_since + stale_after(block_time) {
                    tracing::warn!("waiting: {wait}");
                    quiet_since = self.host.elapsed();
                }
                self.host.sleep(self.retry_pause().max(period / 5)).await;
            }
            quiet_since = self.host.elapsed();
        }
    }

    /// Keeps a follower from waiting on an upstream node that is itself waiting, while another has blocks.
    pub(super) async fn survey_upstream(&self, peers: &Peers, count: usize) -> Infallible {
        if count > 1 {
            while peers.survey().await.map_err(|error| self.stop_for(error)).is_ok() {
                self.host.sleep(self.block_time()).await;
            }
        }
        std::future::pending().await
    }

    /// Notes that a height is final.
    pub(super) fn hear(&self, height: Height) {
        let mut condition = self.condition.lock();
        condition.network_height = condition.network_height.max(height);
        if condition.is_far_behind(self.block_time()) {
            condition.caught_up = None;
        }
    }
}

/// The last block before a term, which is final.
pub(super) fn handed_over(tenure: &Tenure) -> Height {
    tenure.handover.as_ref().map_or(0, |handover| handover.last().height)
}
