//! Makes finalized blocks durable, and only then lets clients see them.

use super::{Executed, Head, timed};
use crate::{Failure, Halt, Node, Work, condition::Anchor, pace::Measured};
use std::{sync::Arc, time::Duration};
use stepwise_engine::{Applied, ApplyError, State};
use stepwise_types::{Block, Header, Seal};

impl Node {
    /// Commits a finalized block, and says whether the node now holds its height durably. It does not
    /// if the node has halted, or lacks the blocks before.
    pub(crate) async fn finalize(&self, block: Arc<Block>, seal: Option<Seal>) -> bool {
        self.warm_before(&block).await;
        self.blocking(move |node| {
            node.commit(&block, seal.as_ref()).unwrap_or_else(|halt| {
                node.halt(halt);
                false
            })
        })
        .await
    }

    fn commit(&self, block: &Block, seal: Option<&Seal>) -> Result<bool, Halt> {
        let header = &block.header;
        let mut forks = self.forks.lock();
        let (Some((data, server)), Some(parent)) = (self.opened.get(), forks.committed()) else {
            return Ok(false);
        };
        let is_enactment = header.code_hash != parent.header().code_hash;
        let (height, parent) = (parent.height(), parent.header().hash());
        let fault = |error: stepwise_chain::Error| Failure::from(error).at(height);
        if self.is_halted() || header.height > height + 1 {
            return Ok(false);
        }
        if header.height <= height {
            return match data.history().header(header.height).map_err(fault)? {
                Some(ours) if ours != *header => {
                    Err(disagreement(header, Some(&ours), "it holds another block"))
                }
                _ => Ok(true),
            };
        }
        if header.parent != parent {
            return Err(disagreement(header, None, "it holds another parent"));
        }
        forks.execute(block).map_err(|error| match error {
            ApplyError::Invalid(reason) => disagreement(header, None, &reason),
            ApplyError::Mismatch { ref ours, .. } => {
                let disputed = forks.disputed(block);
                self.condition.lock().disputed = disputed;
                disagreement(header, Some(ours), &error.to_string())
            }
            ApplyError::Fault(fault) => Failure::from(fault).at(height),
        })?;
        let executed = forks.advance(header.hash()).expect("a child of the committed block has just run");
        let catching_up = self.condition.lock().caught_up.is_none();
        // A restart replays what the history holds, so clients need not wait for the sweep's writes.
        let mut announcing = Duration::ZERO;
        let announce = || announcing = timed(&self.host, || self.publish(&executed.applied, is_enactment)).1;
        let (result, time) =
            timed(&self.host, || data.commit_announcing(block, &executed.applied, seal, announce));
        let result = result.map_err(|error| self.fault(error));
        if result.is_ok() {
            if self.head.borrow().as_ref().is_none_or(|head| forks.state(&head.hash).is_none()) {
                self.head.send_replace(Some(Head::new(executed.applied.state.clone())));
            }
            self.account(
                &executed,
                is_enactment,
                Work { commit: time.saturating_sub(announcing), catching_up, ..executed.work },
            );
        }
        self.condition.lock().is_storing = false;
        self.heights.send_modify(|_| ());
        drop(forks);
        if result.is_err() {
            return Ok(false);
        }

        server.expire(self.host.now());
        data.prune().map_err(fault)?;
        Ok(true)
    }

    fn publish(&self, Applied { state, receipts, .. }: &Applied, is_enactment: bool) {
        let block_capacity = self.pace.lock().capacity(&[]).transactions;
        self.messages.lock().finalized(state);

        // Under the pool's lock, so that no client sees an outcome without its state, or the reverse.
        let mut pool = self.pool.lock();
        pool.finalized(state, receipts, block_capacity, is_enactment);
        let mut peers = self.peers.lock();
        let mut condition = self.condition.lock();
        // After a long silence this block may be one of many, so the peers must be asked again.
        if condition.is_stale(self.host.elapsed(), self.block_time()) {
            condition.caught_up = None;
            peers.stall(state.height());
        }
        condition.anchor = Some(Anchor { time_ms: state.header().time_ms, seen: self.host.elapsed() });
        condition.is_storing = true;
        let previous = condition.state.replace(state.clone());
        drop((condition, peers, pool));
        self.heights.send_replace(state.height());
        drop(previous);
    }

    fn account(&self, executed: &Executed, is_enactment: bool, work: Work) {
        let Applied { state, receipts, sweep_weight } = &executed.applied;
        self.pace.lock().observe(Measured {
            transactions: receipts.len() as u64,
            signatures: (!work.led).then_some(work.signatures),
            execution: work.execution,
            running: executed.running,
            weight: state.header().weight - sweep_weight,
            is_enactment,
            sweep_bytes: executed.sweep_bytes,
            commit: work.commit,
        });
        self.condition.lock().record(state.height(), work, self.genesis.params.budget());
        log(state, receipts.len(), &work);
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

fn disagreement(finalized: &Header, ours: Option<&Header>, reason: &str) -> Halt {
    Halt::Disagreement {
        height: finalized.height,
        finalized_root: finalized.state_root(),
        our_root: ours.map(Header::state_root),
        reason: reason.to_owned(),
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
        led = work.led,
        "committed"
    );
}
