//! Builds a leader's block, so that it is ready at the slot.

use super::{Head, timed};
use crate::{
    Node, Work,
    pace::{Capacity, Orders, Report, Step, Turn},
};
use std::time::Duration;
use stepwise_engine::{Fault, State};
use stepwise_types::{Block, Hash, Height, Transaction, limits::MAX_TRANSACTIONS_BYTES};

/// The transactions that a leader may propose, in order, each with the time that admitting it took.
#[derive(Default)]
struct Candidates {
    transactions: Vec<Transaction>,
    checking: Vec<(Hash, Duration)>,
}

impl Node {
    /// Gives a block on an executed parent, no earlier than its slot.
    pub(super) async fn lead(&self, parent: State) -> Option<Block> {
        let head = Head::new(parent);
        let (hash, height, parent_ms) = (head.hash, head.state.height() + 1, head.state.header().time_ms);
        let enacts = head.state.system().pending.as_ref().is_some_and(|it| it.upgrade.height == height);
        self.follow(head);
        let until_slot = || self.read_clocks(parent_ms).until_slot();
        self.wait_out(|| {
            let waiting = self.pool.lock().queue.count() as u64;
            until_slot().saturating_sub(self.pace.lock().building_time(waiting, enacts))
        })
        .await;
        let built = self.blocking(move |node| node.build(&hash).map_err(|fault| node.fault(fault)));
        let (block, state) = built.await.ok()??;
        self.wait_out(until_slot).await;
        self.accept_stamp(block.header.time_ms);
        self.follow(Head::new(state));
        (!self.is_halted()).then_some(block)
    }

    fn faults(&self) -> usize {
        stepwise_types::faults(self.genesis.validators.len())
    }

    fn build(&self, parent: &Hash) -> Result<Option<(Block, State)>, Fault> {
        self.admit_forwarded();
        let mut forks = self.forks.lock();
        let Some(state) = forks.state(parent).cloned() else { return Ok(None) };
        let lag = forks.lag(state.height());
        let ahead = forks.ahead(parent)?.expect("the parent is here");
        if ahead.steps.is_empty() && ahead.draft.can_step() {
            ahead.step(&self.host)?;
        }

        let faults = self.faults();
        let Candidates { mut transactions, checking } = self.candidates(&state);
        let turn = Turn {
            steps: &ahead.steps,
            is_enactment: ahead.draft.enacts(),
            waiting: transactions.len() as u32,
            checking: checking.iter().map(|(_, time)| *time).sum(),
            reports: &self.capacities(state.height() + 1, &ahead.steps),
            faults,
            lag,
        };
        let Orders { plan, weight, deadline } = self.pace.lock().lead(&turn);
        transactions.truncate(plan.transactions as usize);
        let steps = ahead.draft.leaving_room(plan.steps, weight);

        let deadline = self.host.elapsed() + deadline;
        let in_time = || self.host.elapsed() < deadline;
        let time_ms = self.read_clocks(state.header().time_ms).stamp(state.rules().stamps_return);
        let governance = self.messages.lock().candidates();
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

    fn candidates(&self, parent: &State) -> Candidates {
        let (mut candidates, mut bytes) = (Candidates::default(), 0);
        let pool = self.pool.lock();
        for admitted in pool.queue.in_block_order(|admitted| admitted.can_follow(parent)) {
            bytes += admitted.transaction.encoded_size();
            if bytes > MAX_TRANSACTIONS_BYTES {
                break;
            }
            candidates.transactions.push(admitted.transaction.clone());
            candidates.checking.push((admitted.id, admitted.checking));
        }
        candidates
    }

    /// What the other validators can take in the block at `height`, which this one has run `steps` for.
    fn capacities(&self, height: Height, steps: &[Step]) -> Vec<Capacity> {
        // The sweep may not have come as far as its report.
        let capacity = self.pace.lock().capacity(steps);
        self.own_report(height, capacity);
        let mut peers = self.peers.lock();
        if self.condition.lock().is_stale(self.host.elapsed(), self.block_time()) {
            peers.stall(height);
        }
        peers.capacities(height)
    }

    /// Makes this node's report, and keeps it to compare others with.
    pub(crate) fn own_report(&self, height: Height, capacity: Capacity) -> Report {
        let report = Report { height, time_ms: self.host.now_ms(), capacity };
        if let Some(identity) = self.identity {
            self.peers.lock().hear(identity, report.clone());
        }
        report
    }
}
