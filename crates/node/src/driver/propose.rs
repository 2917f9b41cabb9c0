//! Builds a leader's block, so that it is ready at the slot.

use super::{Head, timed};
use crate::{Node, Work, pace::Capacity};
use std::{collections::BTreeMap, time::Duration};
use stepwise_engine::{Fault, State};
use stepwise_types::{Block, Hash, Height, PublicKey, Transaction, limits::MAX_TRANSACTIONS_BYTES};

/// A report counts for this many blocks after the one that it was made for.
const REPORT_BLOCKS: Height = 2;

/// Each peer's latest word on what it can take, with the height that it was for.
pub type Reports = BTreeMap<PublicKey, (Height, Capacity)>;

/// The transactions that a leader may propose, in order, each with the time that admitting it took.
#[derive(Default)]
struct Candidates {
    transactions: Vec<Transaction>,
    checking: Vec<(Hash, Duration)>,
}

impl Node {
    /// Gives a block on an executed parent, no earlier than its stamp.
    pub(super) async fn lead(&self, parent: State) -> Option<Block> {
        let head = Head::new(parent);
        let (hash, slot) = (head.hash, self.slot(&head));
        self.follow(head);
        loop {
            let waiting = self.pool.lock().queue.count() as u64;
            let building = self.pace.lock().building_time(waiting);
            let left = self.until(slot).saturating_sub(building);
            self.host.sleep(left.min(self.tick())).await;
            if left <= self.tick() {
                break;
            }
        }
        let built = self.blocking(move |node| node.build(&hash, slot).map_err(|fault| node.fault(fault)));
        let (block, state) = built.await.ok()??;
        self.reach(block.header.time_ms).await;
        self.follow(Head::new(state));
        (!self.is_halted()).then_some(block)
    }

    fn build(&self, parent: &Hash, slot: u64) -> Result<Option<(Block, State)>, Fault> {
        self.admit_forwarded();
        let mut forks = self.forks.lock();
        let Some(state) = forks.state(parent).cloned() else { return Ok(None) };
        let lag = forks.lag(state.height());
        let ahead = forks.ahead(parent)?.expect("the parent is here");
        if ahead.steps.is_empty() && ahead.draft.can_step() {
            ahead.step(&self.host)?;
        }

        let faults = (self.genesis.validators.len() - 1) / 3;
        let Candidates { mut transactions, checking } = self.candidates(&state, faults);
        let checked = checking.iter().map(|(_, time)| *time).sum();
        let pace = self.pace.lock().leading(checked, transactions.len() as u64);
        let peers = self.reported(state.height() + 1);
        let plan = pace.capacity(&ahead.steps).plan(&peers, faults, transactions.len() as u32, lag);
        transactions.truncate(plan.transactions as usize);
        let steps = plan.steps.min(ahead.draft.steps());

        let deadline =
            self.host.elapsed() + pace.deadline(&ahead.steps[..steps as usize], transactions.len() as u64);
        let in_time = || self.host.elapsed() < deadline;
        let (time_ms, governance) = (slot.max(self.time_ms()), self.messages.lock().candidates());
        let (proposal, execution) =
            timed(&self.host, || ahead.draft.propose(steps, time_ms, governance, transactions, &in_time));
        let proposal = proposal?;
        self.pool.lock().queue.set_aside(&proposal.set_aside);

        // The receipts are a subsequence of the candidates.
        let mut ran = proposal.applied.receipts.iter().peekable();
        let taken = checking.iter().filter(|(id, _)| ran.next_if(|receipt| receipt.id == *id).is_some());
        let signatures = taken.map(|(_, time)| *time).sum();
        let executed =
            ahead.account(proposal.applied, Work { signatures, execution, led: true, ..Work::default() });
        Ok(Some((proposal.block, forks.insert(executed))))
    }

    fn candidates(&self, parent: &State, faults: usize) -> Candidates {
        let (mut candidates, mut bytes) = (Candidates::default(), 0);
        let pool = self.pool.lock();
        for admitted in pool.queue.in_block_order(parent, faults) {
            bytes += admitted.transaction.encoded_size();
            if bytes > MAX_TRANSACTIONS_BYTES {
                break;
            }
            candidates.transactions.push(admitted.transaction.clone());
            candidates.checking.push((admitted.id, admitted.checking));
        }
        candidates
    }

    fn reported(&self, height: Height) -> Vec<Capacity> {
        let reports = self.reports.lock();
        let fresh = reports.values().filter(|(made_for, _)| made_for.abs_diff(height) <= REPORT_BLOCKS);
        fresh.map(|(_, capacity)| capacity.clone()).collect()
    }
}
