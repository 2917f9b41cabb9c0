//! Makes blocks back to back, as a leader without peers would, and times each as a validator does.

use super::{
    BlockCost, Writes,
    calls::{check_twins, twins},
    compare::shortened,
    outlook::Trace,
    waits::{Waits, demands},
};
use crate::{Error, Finding, Findings, ledger::reader::Names};
use rayon::prelude::*;
use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, Instant, UNIX_EPOCH},
};
use stepwise_chain::History;
use stepwise_engine::{Draft, Proposal, State, item::Item};
use stepwise_producer::pace::{Measured, Orders, Pace, Step, Turn};
use stepwise_state::Store;
use stepwise_types::{Outcome, Transaction};
use stepwise_vm::Failure;

/// Calls that have waited this many blocks are turned away, as a full pool would.
const PATIENCE_BLOCKS: usize = 8;

/// The validators that share the clients, if the state names none.
const DEFAULT_VALIDATORS: usize = 4;

/// A busy node checks what its clients have sent this often.
const DOOR_BATCH_MS: u64 = 5;

/// The calls that one thread prepares in a row.
const PREPARE_BATCH: usize = 256;

/// One validator's disk, pace and pool.
pub struct Leader {
    pub state: State,
    store: Store,
    history: History,
    pace: Pace,
    /// The calls that wait, by the block for which they arrived.
    waiting: VecDeque<Vec<Transaction>>,
    twins: Vec<Transaction>,
    pub tally: Tally,
    pub trace: Trace,
}

/// What admitting one call takes.
struct Admission {
    leading: Duration,
    /// The others check a block's signatures in one go.
    voting: Duration,
}

/// What the blocks so far add up to.
#[derive(Default)]
pub struct Tally {
    pub writes: Writes,
    pub traps: Findings,
    pub waits: Waits,
    pub peak_disk_bytes: u64,
    pub largest_block_bytes: u64,
    pub peak_rss_bytes: Option<u64>,
}

impl Leader {
    /// Starts after `state`, which is stored in `store`.
    pub fn new(state: State, store: Store, history: History) -> Self {
        Self {
            pace: Pace::new(state.params()),
            trace: Trace::new(*state.params()),
            state,
            store,
            history,
            waiting: VecDeque::new(),
            twins: Vec::new(),
            tally: Tally::default(),
        }
    }

    /// Lets the pace learn from a block that is thrown away, as a node's has from the blocks before H.
    pub fn warm_up(&mut self, old: &State, calls: Vec<Transaction>) -> Result<(), Error> {
        self.sign_twins(&calls);
        let started = Instant::now();
        check_twins(self.state.chain_id(), &self.twins[..calls.len()])?;
        let signatures = Some(started.elapsed());
        let (draft, started) = (old.draft()?, Instant::now());
        let applied = draft.propose(0, 0, Vec::new(), calls, &|| true)?.applied;
        let (transactions, execution) = (applied.receipts.len() as u64, started.elapsed());
        self.store.commit(applied.state.tree(), &[])?;
        let commit = started.elapsed() - execution;
        self.observe(Measured { transactions, signatures, execution, commit, ..Measured::default() });
        Ok(())
    }

    /// Makes and commits the next block.
    pub fn block(&mut self, arriving: Vec<Transaction>, waits_for_slot: bool) -> Result<BlockCost, Error> {
        let offered = arriving.len() as u32;
        self.admit(arriving)?;
        let (draft, steps) = self.sweep()?;

        let (orders, candidates, admission) = self.plan(&steps, draft.enacts())?;
        let time_ms = self.state.header().time_ms + self.state.params().block_time_ms;
        let taking = draft.leaving_room(orders.plan.steps, orders.weight);
        let (is_enactment, started) = (draft.enacts(), Instant::now());
        let in_time = || started.elapsed() < orders.deadline;
        let proposal = draft.propose(taking, time_ms, demands(&self.state), candidates, &in_time)?;
        let execution = started.elapsed();
        let Proposal { block, applied, .. } = &proposal;
        if waits_for_slot {
            wait_for_slot(self.state.params().block_time_ms);
        }
        let commit = self.commit(&proposal)?;
        drop(draft);

        self.trace.follow(&steps, block.header.sweep_steps, offered);
        let taken = &steps[..block.header.sweep_steps as usize];
        let sweep = taken.iter().map(|step| step.time).sum::<Duration>();
        let transactions = applied.receipts.len() as u64;
        let signatures = admission.leading * orders.plan.transactions;
        let sweep_bytes = taken.iter().map(|step| step.bytes).sum();
        let weight = block.header.weight - applied.sweep_weight;
        self.observe(Measured {
            transactions,
            signatures: Some(admission.voting * transactions as u32),
            execution,
            running: None,
            weight,
            is_enactment,
            sweep_bytes,
            commit,
        });
        let before = if self.state.system().open_migration().is_some() {
            self.state.system().progress().done()
        } else {
            0
        };
        let cost = BlockCost {
            height: block.header.height,
            total_ms: milliseconds(sweep + signatures + execution + commit),
            sweep_ms: milliseconds(sweep),
            signatures_ms: milliseconds(signatures),
            execution_ms: milliseconds(execution),
            commit_ms: milliseconds(commit),
            steps: block.header.sweep_steps,
            items: if taken.is_empty() { 0 } else { block.header.migration.done() - before },
            transactions,
            slowest_step_ms: milliseconds(taken.iter().map(|step| step.time).max().unwrap_or_default()),
            first_account: account_at_cursor(&self.state)?,
            last_account: account_at_cursor(&applied.state)?,
        };
        self.settle(proposal)?;
        Ok(cost)
    }

    fn observe(&mut self, block: Measured) {
        self.pace.observe(block);
        self.trace.observe(block);
    }

    /// Chooses the block's steps and calls, and times their admission.
    fn plan(
        &mut self,
        steps: &[Step],
        is_enactment: bool,
    ) -> Result<(Orders, Vec<Transaction>, Admission), Error> {
        let report = self.pace.capacity(steps);
        let waiting = self.waiting.iter().flatten().take(report.transactions as usize);
        let mut calls: Vec<_> = waiting.cloned().collect();
        let (admission, count) = (self.admission(&calls)?, calls.len() as u32);
        let turn = Turn { steps, is_enactment, waiting: count, reports: &[report], faults: 1, lag: 0 };
        let orders = self.pace.lead(&turn);
        calls.truncate(orders.plan.transactions as usize);
        Ok((orders, calls, admission))
    }

    /// A leader pays more than the others: it checks its own clients' calls a few at a time as they
    /// come, and has the runtime look at every call.
    fn admission(&mut self, calls: &[Transaction]) -> Result<Admission, Error> {
        self.sign_twins(calls);
        let (chain_id, runtime) = (self.state.chain_id(), self.state.runtime()?);
        let validators = self.state.genesis_document().validators.len().max(DEFAULT_VALIDATORS);
        let (own, forwarded) = self.twins[..calls.len()].split_at(calls.len() / validators);
        let batches = self.state.params().block_time_ms / DOOR_BATCH_MS;
        let started = Instant::now();
        for batch in own.chunks(own.len().div_ceil(batches as usize).max(1)) {
            check_twins(chain_id, batch)?;
        }
        let at_the_door = started.elapsed();
        check_twins(chain_id, forwarded)?;
        let voting = (started.elapsed() - at_the_door) / forwarded.len().max(1) as u32;
        calls.par_chunks(PREPARE_BATCH).try_for_each(|calls| {
            let mut instance = runtime.instance()?;
            calls.iter().try_for_each(|it| instance.prepare(&it.call).map(drop))
        })?;
        Ok(Admission { leading: started.elapsed() / calls.len().max(1) as u32, voting })
    }

    fn sign_twins(&mut self, transactions: &[Transaction]) {
        if let Some(more) = transactions.get(self.twins.len()..) {
            self.twins.extend(twins(self.state.chain_id(), more));
        }
    }

    fn admit(&mut self, arriving: Vec<Transaction>) -> Result<(), Error> {
        self.tally.writes.submitted += arriving.len() as u64;
        self.waiting.push_back(self.tally.waits.runnable(&self.state, arriving)?);
        if self.waiting.len() > PATIENCE_BLOCKS {
            self.tally.writes.refused += self.waiting.pop_front().map_or(0, |calls| calls.len() as u64);
        }
        Ok(())
    }

    /// Syncs the block and the state, and returns the time that took.
    fn commit(&mut self, Proposal { block, applied, .. }: &Proposal) -> Result<Duration, Error> {
        self.sample_memory();
        let started = Instant::now();
        let (appended, committed) = rayon::join(
            || self.history.append(block, &applied.receipts, None),
            || self.store.commit(applied.state.tree(), &[]),
        );
        appended?;
        committed?;
        Ok(started.elapsed())
    }

    /// Starts a draft and sweeps ahead. As on a node, the start counts with the first step.
    fn sweep(&self) -> Result<(Draft, Vec<Step>), Error> {
        let started = Instant::now();
        let (mut draft, mut steps) = (self.state.draft()?, Vec::new());
        let mut opening = started.elapsed();
        while draft.can_step() && self.pace.wants_step(&steps) {
            let step = Step::run(&mut draft, || started.elapsed())?;
            steps.push(Step { time: step.time + std::mem::take(&mut opening), ..step });
        }
        Ok((draft, steps))
    }

    /// Counts a committed block's calls, and takes them out of the pool.
    fn settle(&mut self, Proposal { block, applied, set_aside }: Proposal) -> Result<(), Error> {
        let trapped = [Failure::Trapped(String::new()), Failure::OutOfGas].map(|failure| failure.to_string());
        let mut instance = applied.state.runtime()?.instance()?;
        for (transaction, receipt) in block.body.transactions.iter().zip(&applied.receipts) {
            let Outcome::Failed(reason) = &receipt.outcome else { continue };
            self.tally.writes.failed += 1;
            if trapped.iter().any(|start| reason.starts_with(start)) {
                let places = instance.prepare(&transaction.call)?.result.unwrap_or_default();
                let account =
                    places.into_iter().map(|place| place.account).find(|account| !account.is_empty());
                let item = shortened(&transaction.call);
                self.tally.traps.push(Finding {
                    account: account.unwrap_or_default(),
                    item,
                    reason: reason.clone(),
                });
            }
        }
        let bytes = block.body.transactions.iter().map(|it| it.encoded_size() as u64).sum();
        self.tally.largest_block_bytes = self.tally.largest_block_bytes.max(bytes);
        self.tally.writes.finalized += applied.receipts.len() as u64;
        let ran: BTreeSet<_> = applied.receipts.iter().map(|receipt| receipt.id).collect();
        let (set_aside, chain_id) = (BTreeSet::from_iter(set_aside), applied.state.chain_id());
        let Tally { waits, writes, .. } = &mut self.tally;
        for calls in &mut self.waiting {
            calls.retain(|call| !ran.contains(&call.id(chain_id)));
            waits.hold_back(&applied.state, calls)?;
            writes.refused +=
                calls.extract_if(.., |call| set_aside.contains(&call.id(chain_id))).count() as u64;
        }
        waits.follow(&applied.state);
        writes.pending = self.waiting.iter().chain([&waits.held_back]).map(|calls| calls.len() as u64).sum();
        self.tally.peak_disk_bytes =
            self.tally.peak_disk_bytes.max(self.store.disk_bytes() + self.history.disk_bytes());
        self.sample_memory();
        self.state = applied.state;
        Ok(())
    }

    fn sample_memory(&mut self) {
        self.tally.peak_rss_bytes = self
            .tally
            .peak_rss_bytes
            .max(memory_stats::memory_stats().map(|memory| memory.physical_mem as u64));
    }
}

/// Slots are multiples of the block time, so rehearsals that share a disk commit at once, as validators do.
fn wait_for_slot(block_time_ms: u64) {
    let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    std::thread::sleep(Duration::from_millis(block_time_ms - now_ms % block_time_ms));
}

fn account_at_cursor(state: &State) -> Result<Option<String>, Error> {
    let position = state.system().open_migration().and_then(|migration| migration.cursor.position());
    let Some((range, from)) = position else { return Ok(None) };
    let Some((key, value)) = state.tree().items(range, from).next().transpose()? else { return Ok(None) };
    Ok(Some(Names::new(state.tree()).of(&Item::parse(range, &key, &value)?)?.to_owned()))
}

fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1000.0
}
