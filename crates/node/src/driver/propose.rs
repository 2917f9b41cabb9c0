//! Builds a leader's block, so that it is ready at the slot.

use super::{Head, timed};
use crate::{
    Node, Work,
    condition::Anchor,
    pace::{Capacity, Orders, Report, Step, Turn},
};
use std::time::Duration;
use stepwise_engine::{Fault, State};
use stepwise_types::{Block, Hash, Height, Transaction, limits::MAX_TRANSACTIONS_BYTES};

/// A leader's clock may be this far ahead of its peers', whose reports took time to come.
const CLOCK_TOLERANCE_MS: u64 = 250;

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
        let (hash, height, slot) = (head.hash, head.state.height() + 1, self.slot(&head));
        let enacts = head.state.system().pending.as_ref().is_some_and(|it| it.upgrade.height == height);
        self.follow(head);
        let early_ms = loop {
            let early_ms = self.clock_early_ms(height);
            let waiting = self.pool.lock().queue.count() as u64;
            let building = self.pace.lock().building_time(waiting, enacts);
            let left = self.until(slot.saturating_add(early_ms)).saturating_sub(building);
            self.host.sleep(left.min(self.tick())).await;
            if left <= self.tick() {
                break early_ms;
            }
        };
        let built =
            self.blocking(move |node| node.build(&hash, slot, early_ms).map_err(|fault| node.fault(fault)));
        let (block, state) = built.await.ok()??;
        self.reach(block.header.time_ms.saturating_add(early_ms)).await;
        self.follow(Head::new(state));
        (!self.is_halted()).then_some(block)
    }

    /// How far this node's clock is ahead of most peers'. They would not vote for its stamp in time.
    fn clock_early_ms(&self, height: Height) -> u64 {
        let (own, now) = (self.time_ms(), self.host.elapsed());
        let clock = |(report, seen): (&Report, _)| Anchor { time_ms: report.time_ms, seen }.at(now);
        let mut clocks: Vec<u64> = self.peers.lock().fresh(height).map(clock).collect();
        clocks.push(own);
        // Among fewer, the middle one could be a liar's.
        if clocks.len() <= 2 * self.faults() {
            return 0;
        }
        clocks.sort_unstable();
        let middle = clocks[clocks.len() / 2].saturating_add(CLOCK_TOLERANCE_MS);
        own.saturating_sub(middle.max(self.earliest_time_ms()))
    }

    fn faults(&self) -> usize {
        stepwise_types::faults(self.genesis.validators.len())
    }

    fn build(&self, parent: &Hash, slot: u64, early_ms: u64) -> Result<Option<(Block, State)>, Fault> {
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
        let time_ms = slot.max(self.time_ms().saturating_sub(early_ms));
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
        let report = Report { height, time_ms: self.time_ms(), capacity };
        if let Some(identity) = self.identity {
            self.peers.lock().hear(identity, report.clone(), self.host.elapsed());
        }
        report
    }
}
