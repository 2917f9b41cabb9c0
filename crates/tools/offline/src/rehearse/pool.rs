//! The calls that wait for a rehearsal's blocks, and what became of them.

use super::{Scheduled, Writes, waits::Waits};
use crate::{
    Error, Finding, Findings,
    compare::{is_breakdown, shortened},
};
use std::collections::{BTreeSet, VecDeque};
use stepwise_engine::{Applied, State, weight::Usage};
use stepwise_inspect::{accepts, changed_outcome};
use stepwise_types::{Block, Hash, Outcome, Transaction, reason::in_words};

/// Calls that have waited this many blocks are turned away, as a full pool would.
pub const PATIENCE_BLOCKS: usize = 8;

#[derive(Default)]
pub struct Pool {
    /// By the block for which they arrived.
    waiting: VecDeque<Vec<Transaction>>,
    pub writes: Writes,
    /// The kinds of change that the caller accepts.
    pub accepted: Vec<String>,
    /// The calls that failed in any other way, and the first of them with its reason.
    unmeant_failures: u64,
    first_failure: Option<String>,
    pub traps: Findings,
    pub scheduled: Scheduled,
    pub waits: Waits,
    /// What the blocks' calls have done.
    pub usage: Usage,
}

impl Pool {
    /// Takes in the calls for the block after `state`.
    pub fn admit(&mut self, state: &State, arriving: Vec<Transaction>) -> Result<(), Error> {
        self.writes.submitted += arriving.len() as u64;
        self.waiting.push_back(self.waits.runnable(state, arriving)?);
        if self.waiting.len() > PATIENCE_BLOCKS {
            self.writes.refused += self.waiting.pop_front().map_or(0, |calls| calls.len() as u64);
        }
        Ok(())
    }

    /// Says so if most calls have failed. Those write nothing, so the blocks were lighter than a chain's.
    pub fn idle_traffic(&self) -> Option<String> {
        let (failed, finalized) = (self.unmeant_failures, self.writes.finalized);
        let first = self.first_failure.as_ref().filter(|_| 2 * failed > finalized)?;
        Some(format!(
            "the traffic does not run: {failed} of {finalized} calls failed, first {first}. Bring calls that the \
             module takes, with `--rate 0` and `--recorded` or `--script`"
        ))
    }

    /// The calls that wait for room in a block.
    pub fn backlog(&self) -> u64 {
        self.waiting.iter().map(|calls| calls.len() as u64).sum()
    }

    /// The oldest calls, up to `most_bytes`.
    pub fn offer(&self, most_bytes: usize) -> Vec<Transaction> {
        let mut bytes = 0;
        let fits = |call: &&Transaction| {
            bytes += call.encoded_size();
            bytes <= most_bytes
        };
        self.waiting.iter().flatten().take_while(fits).cloned().collect()
    }

    /// Counts a committed block's calls, and takes them out.
    pub fn settle(&mut self, block: &Block, applied: &Applied, set_aside: Vec<Hash>) -> Result<(), Error> {
        let Applied { state, receipts, .. } = applied;
        let mut instance = state.runtime()?.instance()?;
        for (transaction, receipt) in block.body.transactions.iter().zip(receipts) {
            let Outcome::Failed(stored) = &receipt.outcome else { continue };
            let reason = in_words(stored.clone());
            self.writes.failed += 1;
            if !changed_outcome(None, Some(&reason)).is_some_and(|it| accepts(&self.accepted, &it.kind)) {
                self.unmeant_failures += 1;
                self.first_failure
                    .get_or_insert_with(|| format!("{}: {reason}", shortened(&transaction.call)));
            }
            if is_breakdown(stored) {
                let places = instance.prepare(&transaction.call)?.result.unwrap_or_default();
                let account =
                    places.iter().map(|place| place.account.to_owned()).find(|account| !account.is_empty());
                let item = shortened(&transaction.call);
                self.traps.push(Finding { account: account.unwrap_or_default(), item, reason });
            }
        }
        if applied.due_weight > 0 {
            self.scheduled.count(&receipts.postings)?;
        }
        self.usage += applied.usage;
        self.writes.finalized += receipts.len() as u64;
        let ran = BTreeSet::from_iter(receipts.iter().map(|receipt| receipt.id));
        let (set_aside, chain_id) = (BTreeSet::from_iter(set_aside), state.chain_id());
        for calls in &mut self.waiting {
            calls.retain(|call| !ran.contains(&call.id(chain_id)));
            self.waits.hold_back(state, calls)?;
            let aside = calls.extract_if(.., |call| set_aside.contains(&call.id(chain_id))).collect();
            self.writes.refused += self.waits.set_aside(state, aside);
        }
        self.waits.follow(state);
        let waiting = self.waits.held_back.len() + self.waits.for_registers.len();
        self.writes.pending = self.backlog() + waiting as u64;
        Ok(())
    }
}
