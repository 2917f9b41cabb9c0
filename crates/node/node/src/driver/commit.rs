//! Makes finalized blocks durable, and only then lets clients see them.

use super::Head;
use crate::{Halt, Node, Work, condition::Anchor};
use std::{sync::Arc, time::Duration};
use stepwise_engine::{Applied, State};
use stepwise_producer::{Answer, Commit, Disagreement, Request};
use stepwise_types::{Block, Header, Seal};

impl Node {
    /// Commits a finalized block, and says whether the node now holds its height durably. It does not
    /// if the node has halted, or lacks the blocks before, or the seal that an epoch's last block needs.
    pub(crate) async fn finalize(&self, block: Arc<Block>, seal: Option<Seal>) -> bool {
        self.warm_before(&block).await;
        if seal.is_none() && self.ends_epoch_unproven(&block).await {
            return false;
        }
        let catching_up = self.condition.lock().caught_up.is_none();
        let answer = self.ask(Request::Commit { block: block.clone(), seal, catching_up }).await;
        self.blocking(move |node| {
            let Some((data, server)) = node.opened.get() else { return false };
            let is_held = match answer {
                Answer::Stored => {
                    server.expire(node.host.now());
                    data.prune().map(|()| true)
                }
                Answer::Old => data.history().header(block.header.height).map(|ours| {
                    if let Some(ours) = ours.filter(|ours| *ours != block.header) {
                        let reason = "it holds another block".to_owned();
                        node.disagree(&block.header, Disagreement { reason, ours: Some(ours), state: None });
                    }
                    !node.is_halted()
                }),
                _ => Ok(false),
            };
            is_held.map_err(|error| node.fault(error)).unwrap_or(false)
        })
        .await
    }

    /// Whether a block hands over to validators for whom the node has no evidence. Consensus may hold such a block
    /// without its seal after a crash, and the node then fetches both from its peers.
    async fn ends_epoch_unproven(&self, block: &Arc<Block>) -> bool {
        let is_next = |state: &State| {
            state
                .system()
                .next_epoch
                .as_ref()
                .is_some_and(|next| next.first_height == block.header.height + 1)
        };
        if !self.condition.lock().state.as_ref().is_some_and(is_next) {
            return false;
        }
        let Answer::Ran(state) = self.ask(Request::Verify(block.clone())).await else { return false };
        self.epochs().is_ok_and(|epochs| epochs.through(&state, None).is_err())
    }

    /// The same as [`Self::finalize`] for a block that the node has fetched by itself. Consensus repairs none meanwhile.
    pub(crate) async fn replay(&self, block: Block, seal: Option<Seal>) -> bool {
        let _replaying = self.replaying.lock().await;
        self.finalize(Arc::new(block), seal).await
    }

    /// Writes a block and its state, and gives the time that went on telling clients.
    pub(super) fn store(&self, commit: Commit<'_>) -> Option<Duration> {
        let (data, _) = self.opened.get().filter(|_| !self.is_halted())?;
        // A restart replays what the history holds, so clients need not wait for the sweep's writes.
        let mut announcing = Duration::ZERO;
        let announce = || {
            let start = self.host.elapsed();
            self.publish(&commit);
            announcing = self.host.elapsed().saturating_sub(start);
        };
        let stored = data.commit_announcing(commit.block, commit.applied, commit.seal, announce);
        if let Err(error) = stored {
            self.condition.lock().is_storing = false;
            self.fault(error);
            return None;
        }
        Some(announcing)
    }

    fn publish(&self, commit: &Commit<'_>) {
        let Applied { state, .. } = commit.applied;
        self.messages.lock().finalized(state);
        self.pool.finalized(commit.applied, commit.calls_per_block);
        let mut condition = self.condition.lock();
        // After a long silence this block may be one of many, so the peers must be asked again.
        if condition.is_stale(self.host.elapsed(), self.block_time()) {
            condition.caught_up = None;
        }
        condition.anchor = Some(Anchor { time_ms: state.header().time_ms, seen: self.host.elapsed() });
        condition.is_storing = true;
        let previous = condition.state.replace(state.clone());
        drop(condition);
        self.heights.send_replace(state.height());
        drop(previous);
    }

    /// Records a block whose state is written, and moves the head on if it was a rival's.
    pub(super) fn account(&self, state: State, transactions: usize, work: Work) {
        log(&state, transactions, &work);
        let (height, head) = (state.height(), self.head.borrow().as_ref().map(|head| head.hash));
        if head.is_none_or(|head| self.producer(|it| it.state(&head).is_none())) {
            self.head.send_replace(Some(Head::new(state)));
        }
        let mut condition = self.condition.lock();
        condition.record(height, work, self.genesis.params.budget());
        condition.is_storing = false;
        drop(condition);
        self.heights.send_modify(|_| ());
    }

    /// Halts over a final block that this node cannot reproduce.
    pub(super) fn disagree(&self, finalized: &Header, Disagreement { reason, ours, state }: Disagreement) {
        self.condition.lock().disputed = state;
        self.halt(Halt::Disagreement {
            height: finalized.height,
            finalized_root: finalized.state_root(),
            our_root: ours.as_ref().map(Header::state_root),
            reason,
        });
    }

    /// Waits until the latest block's state is written, which completes its [`Node::work`] and lets
    /// [`Node::answer`] offer it.
    pub async fn stored(&self) {
        let mut heights = self.heights();
        let height = self.condition.lock().height();
        let is_storing = || {
            let condition = self.condition.lock();
            condition.is_storing && condition.height() <= height
        };
        while is_storing() && heights.changed().await.is_ok() {}
    }

    /// The time that this node spent on the last block that it has stored.
    pub fn latest_work(&self) -> Option<Work> {
        let condition = self.condition.lock();
        condition.work.get(&(condition.height() - u64::from(condition.is_storing))).copied()
    }
}

fn log(state: &State, transactions: usize, work: &Work) {
    tracing::info!(
        height = state.height(),
        transactions,
        steps = state.header().sweep_steps,
        total_ms = work.total().as_millis() as u64,
        sweep_ms = work.sweep.as_millis() as u64,
        signatures_ms = work.signatures.as_millis() as u64,
        execution_ms = work.execution.as_millis() as u64,
        commit_ms = work.commit.as_millis() as u64,
        discarded_ms = work.discarded.as_millis() as u64,
        staging_ms = work.staging.as_millis() as u64,
        recovery_ms = work.recovery.as_millis() as u64,
        led = work.led,
        "committed"
    );
}
