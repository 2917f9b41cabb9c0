//! Opens a node's data, or drops what is damaged in it.

use crate::{
    Halt, Node, Storage,
    condition::Anchor,
    driver::Head,
    pool::{self, Outcomes},
};
use std::time::Duration;
use stepwise_chain::{Data, History, Peers, Result, Server};
use stepwise_engine::{Stager, State};
use stepwise_producer::{Event, pace::CARRIED_BLOCKS};
use stepwise_types::{Height, limits::EXPIRY_WINDOW};

/// The most blocks that are read for their outcomes at a start.
const REMEMBERED_BLOCKS: Height = 5000;

/// How long a damaged node waits for peers that could replace its data, before it tries its own again.
const DAMAGE_PATIENCE: Duration = Duration::from_secs(60);

impl Node {
    /// Opens the data, and publishes its state if it has one.
    pub(super) async fn open(&self) -> Result<Data> {
        self.blocking(|node| {
            let Storage { disks, options, runtimes, .. } = node.storage.clone();
            let data = Data::open(disks, &node.genesis, runtimes, options)?;
            if let Some(state) = data.state() {
                node.install(&data, state)?;
            }
            Ok(node.opened.get_or_init(|| (data.clone(), Server::new(data))).0.clone())
        })
        .await
    }

    /// Drops damaged data, if the peers soon show that they hold as much as it does.
    ///
    /// They may all be waiting too, for a bug that has been fixed since. Using the data again is safe:
    /// damage is found by the read that meets it, which halts the node.
    pub(super) async fn drop_damaged(&self, peers: &Peers, halted_at: Height) -> Result<()> {
        let height = halted_at.max(self.blocking(|node| node.storage.disks.last_height()).await.unwrap_or(0));
        let learner = peers.clone();
        if let Err(error) = self.blocking(move |node| learner.learn(&node.storage.disks.handovers()?)).await {
            tracing::warn!(%error, "could not read the handovers, so they are fetched again");
        }
        let mut wait = String::new();
        let replaceable = async {
            loop {
                wait = match self.ask_for_tip(peers).await {
                    Ok(tip) if tip < height => format!("they have only reached block {tip}"),
                    Ok(_) if peers.offer_state_from(height).await => break,
                    Ok(_) => "too few offer a state that is as recent".to_owned(),
                    Err(wait) => wait,
                };
                self.host.sleep(self.retry_pause()).await;
                // The validators may have changed. Without data, this stores nothing and so cannot fail.
                drop(peers.learn_terms().await);
            }
        };
        if self.host.timeout(DAMAGE_PATIENCE, replaceable).await.is_none() {
            tracing::warn!(height, wait, "too few peers can replace the damaged data, so it is tried again");
            return Ok(());
        }
        tracing::warn!("dropping damaged data, to fetch it again from peers");
        self.blocking(move |node| {
            Data::mend(&node.storage.disks)?;
            // A restart from here on must resume the sync, and not drop it.
            node.write_record(Halt::Fault {
                height,
                reason: "it dropped damaged data".to_owned(),
                damaged: false,
            });
            Ok(())
        })
        .await
    }

    /// Gives peers the blocks of unopened data during `wait`. They may need those to reach this node's height.
    pub(super) async fn serving_history<T>(&self, wait: impl Future<Output = T>) -> T {
        let history = self.blocking(|node| History::open_read_only(node.storage.disks.history.clone())).await;
        self.condition.lock().salvaged = history.ok();
        let result = wait.await;
        self.condition.lock().salvaged = None;
        result
    }

    /// Continues from a state that this process did not reach block by block.
    pub(super) fn install(&self, data: &Data, state: State) -> Result<()> {
        state.compile_ahead()?;
        let outcomes = self.read_outcomes(data, state.height())?;
        self.messages.lock().finalized(&state);
        self.head.send_replace(Some(Head::new(state.clone())));
        self.pool.jump(state.clone(), outcomes, self.most_calls());
        let mut condition = self.condition.lock();
        // Without this, a cluster that starts with its clocks behind would wait for them to catch up.
        condition.anchor = Some(Anchor { time_ms: state.header().time_ms, seen: self.host.elapsed() });
        condition.state = Some(state.clone());
        drop(condition);
        // The producer starts last, so that no commit can come before the condition has this state.
        self.tell(Event::Start(state.clone(), Stager::new(data.store().expect("it has a state"))));
        self.recall_speeds();
        for height in state.height().saturating_sub(CARRIED_BLOCKS as Height) + 1..=state.height() {
            if let Ok(Some(receipts)) = data.history().receipts(height) {
                self.tell(Event::Carried(receipts.len() as u32));
            }
        }
        self.heights.send_replace(state.height());
        Ok(())
    }

    fn read_outcomes(&self, data: &Data, last: Height) -> Result<Outcomes> {
        let (history, mut outcomes) =
            (data.history(), Outcomes::new(self.host.random(), pool::OUTCOME_BYTES));
        let (mut blocks, mut count) = (Vec::new(), 0);
        for height in (last.saturating_sub(REMEMBERED_BLOCKS) + 1..=last).rev() {
            let is_wanted = count < pool::OUTCOME_COUNT || height + EXPIRY_WINDOW > last;
            let Some(receipts) = is_wanted.then(|| history.receipts(height)).transpose()?.flatten() else {
                break;
            };
            count += receipts.len();
            blocks.push(outcomes.digest(height, &receipts, &[]));
        }
        blocks.into_iter().rev().for_each(|block| outcomes.add(block));
        Ok(outcomes)
    }
}
