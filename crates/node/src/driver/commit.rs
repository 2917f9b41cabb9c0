//! Makes finalized blocks durable, and only then lets clients see them.

use super::{Executed, Head, timed};
use crate::{Failure, Halt, Node, Work, condition::Anchor, pace::Measured};
use std::sync::Arc;
use stepwise_engine::{ApplyError, State};
use stepwise_types::{Block, Header, Seal};

impl Node {
    /// Commits a finalized block, and says whether the node now holds its height durably. It does not
    /// if the node has halted, or lacks the blocks before.
    pub(crate) async fn finalize(&self, block: Arc<Block>, seal: Option<Seal>) -> bool {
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
            ApplyError::Mismatch { ref ours } => {
                let disputed = forks.disputed(block);
                self.condition.lock().disputed = disputed;
                disagreement(header, Some(ours), &error.to_string())
            }
            ApplyError::Fault(fault) => Failure::from(fault).at(height),
        })?;
        let executed = forks.advance(header.hash()).expect("a child of the committed block has just run");
        let (result, commit) = timed(&self.host, || data.commit(block, &executed.applied, seal));
        result.map_err(fault)?;
        if self.head.borrow().as_ref().is_none_or(|head| forks.state(&head.hash).is_none()) {
            self.head.send_replace(Some(Head::new(executed.applied.state.clone())));
        }
        self.publish(&executed, Work { commit, ..executed.work });
        drop(forks);

        server.expire(self.host.now());
        data.prune().map_err(fault)?;
        Ok(true)
    }

    fn publish(&self, executed: &Executed, mut work: Work) {
        let (state, receipts) = (&executed.applied.state, &executed.applied.receipts);
        let block_capacity = {
            let mut pace = self.pace.lock();
            pace.observe(Measured {
                transactions: receipts.len() as u64,
                signatures: (!work.led).then_some(work.signatures),
                execution: work.execution,
                sweep_bytes: executed.sweep_bytes,
                commit: work.commit,
            });
            pace.capacity(&[]).transactions
        };
        self.messages.lock().finalized(state);

        // Under the pool's lock, so that no client sees an outcome without its state, or the reverse.
        let mut pool = self.pool.lock();
        pool.finalized(state, receipts, block_capacity);
        let mut condition = self.condition.lock();
        work.catching_up = condition.caught_up.is_none();
        condition.record(state.height(), work, self.genesis.params.budget());
        // After a long silence this block may be one of many, so the peers must be asked again.
        if condition.is_stale(self.host.elapsed(), self.block_time()) {
            condition.caught_up = None;
        }
        condition.anchor = Some(Anchor { time_ms: state.header().time_ms, seen: self.host.elapsed() });
        let previous = condition.state.replace(state.clone());
        drop((condition, pool));
        self.heights.send_replace(state.height());
        drop(previous);
        log(state, receipts.len(), &work);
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
        total_ms = work.total().as_millis(),
        sweep_ms = work.sweep.as_millis(),
        signatures_ms = work.signatures.as_millis(),
        execution_ms = work.execution.as_millis(),
        commit_ms = work.commit.as_millis(),
        discarded_ms = work.discarded.as_millis(),
        led = work.led,
        "committed"
    );
}
