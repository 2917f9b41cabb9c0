//! Drives the node's own block production, with every job in line and no peers. It decides nothing about a block.

use super::{BlockCost, disk::Demand, machine::Bench, outlook::Slot, pool::Pool, waits::demands};
use crate::{
    Error,
    ledger::{
        leash::{Lead, STRETCH_BYTES},
        reader::{Logic, Names},
    },
    meter::note,
    migrate::prediction::Prediction,
};
use std::{sync::Arc, time::Duration};
use stepwise_chain::History;
use stepwise_engine::{Applied, Stager, State, item::Item};
use stepwise_producer::{
    Answer, Built, Event, Job, Offer, Output, Producer, Request, Work, pace::preparing_time,
};
use stepwise_state::{Scratch, Store};
use stepwise_types::{Block, Genesis, Hash, Transaction};

/// Swept pages are written whole, as on a node. Beyond so many bytes, the oldest are packed while the clock stands still.
/// That reads what they were made from, which must still be in the page cache.
pub fn unpacked_bytes(store: &Store) -> u64 {
    STRETCH_BYTES.min(store.live_bytes() / 12)
}

/// One validator that leads every block.
pub struct Validator {
    pub state: State,
    producer: Producer,
    bench: Bench,
    scratch: Scratch,
    stager: Stager,
    /// The pass that follows the stager while the clock stands still.
    pub lead: Option<Lead>,
    /// The memory that this pass has taken, and a validator would not.
    lent_bytes: i64,
    /// The staging that waits for idle time.
    staging: Option<Job>,
    /// What running and committing the last block took.
    busy: Duration,
    /// The next block is stamped no earlier than this.
    pub earliest_ms: u64,
    pub pool: Pool,
    pub peaks: Peaks,
    pub slots: Vec<Slot>,
}

/// The most that the blocks so far have needed.
#[derive(Default)]
pub struct Peaks {
    pub disk_bytes: u64,
    pub block_bytes: u64,
    /// All that the stager has written.
    pub staged_bytes: u64,
    pub rss_bytes: Option<u64>,
}

/// A committed block.
struct Made {
    block: Arc<Block>,
    applied: Applied,
    set_aside: Vec<Hash>,
    work: Work,
    /// The wall time of the slot's staging.
    staging: Duration,
}

impl Validator {
    /// Starts after `state`, which is stored in `scratch`.
    pub fn new(state: State, scratch: Scratch, history: History) -> Result<Self, Error> {
        let alone =
            Genesis { validators: Vec::new(), members: Vec::new(), ..state.genesis_document().clone() };
        let mut validator = Self {
            producer: Producer::new(&alone, None),
            bench: Bench::new(scratch.store.clone(), history, *state.chain_id()),
            stager: Stager::new(scratch.store.clone()),
            lead: None,
            lent_bytes: 0,
            scratch,
            staging: None,
            busy: Duration::ZERO,
            state,
            earliest_ms: 0,
            pool: Pool::default(),
            peaks: Peaks::default(),
            slots: Vec::new(),
        };
        validator.start(validator.state.clone())?;
        validator.tell(Event::Warmed)?;
        Ok(validator)
    }

    /// Warms the caches on a block that is thrown away, as the blocks before H do on a node. Its commit
    /// may remove files that the state is in, so the state is stored again, and the caller must open it again.
    pub fn warm_up(&mut self, calls: Vec<Transaction>) -> Result<(), Error> {
        self.bench.keeps_blocks = false;
        self.make(&self.state.clone(), calls, false)?;
        self.bench.keeps_blocks = true;
        Ok(self.bench.store.commit(self.state.tree(), &[])?)
    }

    /// Goes on after `state`.
    pub fn start(&mut self, state: State) -> Result<(), Error> {
        self.state = state.clone();
        Prediction::of_next_block(&self.scratch, &state, self.bench.predicting.clone())?;
        self.stager = Stager::new(self.bench.store.clone());
        self.tell(Event::Start(state, self.stager.clone())).map(drop)
    }

    /// Stages until the clock reads `end`, and gives the time that took. Once nothing is left to stage, it idles.
    fn stage_until(&mut self, end: Duration, is_real_time: bool) -> Result<Duration, Error> {
        let start = self.bench.reading();
        while let Some(job) = self.staging.take_if(|_| self.bench.reading() < end) {
            let before = self.stager.staged(&self.state).bytes;
            let done = self.bench.running(|| job.run(&self.bench));
            self.peaks.staged_bytes += self.stager.staged(&self.state).bytes.saturating_sub(before);
            self.tell(Event::Done(done))?;
            self.catch_up()?;
        }
        let stopped = self.bench.reading();
        if is_real_time {
            std::thread::sleep(end.saturating_sub(stopped));
        }
        self.bench.skip_to(end);
        Ok(stopped - start)
    }

    /// Makes and commits the next block.
    pub fn block(&mut self, arriving: Vec<Transaction>, is_real_time: bool) -> Result<BlockCost, Error> {
        let (parent, arrived) = (self.state.clone(), arriving.len() as u32);
        self.pool.admit(&parent, arriving)?;
        let Made { block, applied, set_aside, work, staging } =
            self.make(&parent, self.pool.offer(parent.rules().max_transactions_bytes), is_real_time)?;
        let (header, folds) = (&block.header, Logic::of_next_block(&parent)?.folds());
        self.pool.settle(&block, &applied, set_aside)?;
        self.slots.push(Slot {
            arriving: arrived,
            ran: applied.receipts.len() as u32,
            limit: (parent.limits().calls * applied.receipts.len() as u64).checked_div(applied.calls_weight),
            is_full: applied.is_full(),
            backlog: self.pool.backlog(),
            converting: staging + work.sweep,
            calls: work.total() - work.sweep,
            demand: Demand::of(&block, [&parent, &applied.state], folds)?,
        });

        let bytes = block.body.transactions.iter().map(|it| it.encoded_size() as u64).sum();
        self.peaks.block_bytes = self.peaks.block_bytes.max(bytes);
        let disk_bytes = self.bench.store.disk_bytes() + self.bench.history.disk_bytes();
        self.peaks.disk_bytes = self.peaks.disk_bytes.max(disk_bytes);
        self.state = applied.state;
        self.catch_up()?;
        let same = parent.system().open_migration().filter(|it| it.to == self.state.system().layout);
        let before = same.map_or(0, |migration| migration.progress.done());
        Ok(BlockCost {
            height: header.height,
            total_ms: milliseconds(work.total()),
            sweep_ms: milliseconds(work.sweep),
            staging_ms: milliseconds(staging),
            signatures_ms: milliseconds(work.signatures),
            execution_ms: milliseconds(work.execution),
            commit_ms: milliseconds(work.commit),
            steps: header.sweep_steps,
            items: if header.sweep_steps == 0 { 0 } else { header.migration.done() - before },
            transactions: applied.receipts.len() as u64,
            first_account: account_at_cursor(&parent)?,
            last_account: account_at_cursor(&self.state)?,
        })
    }

    /// The block that it has made last.
    pub fn last_block(&self) -> Result<Block, Error> {
        let height = self.state.height();
        self.bench.history.block(height)?.ok_or_else(|| Error::Fault(format!("block {height} is missing")))
    }

    /// Takes one slot, with a node's timing: from one commit to the next.
    fn make(
        &mut self,
        parent: &State,
        transactions: Vec<Transaction>,
        is_real_time: bool,
    ) -> Result<Made, Error> {
        let (hash, params) = (parent.header().hash(), *self.state.params());
        // A voter runs the block and commits it after the slot, so it has only the rest to stage in.
        let slot = self.bench.reading() + params.block_time().saturating_sub(self.busy);
        self.bench.sign_twins(&transactions);
        let mut staging = self.stage_until(slot.saturating_sub(preparing_time(&params)), is_real_time)?;
        self.ask(Request::Prepare { parent: hash })?;
        staging += self.stage_until(slot, is_real_time)?;

        let time_ms = self.earliest_ms.max(parent.header().time_ms + self.state.params().block_time_ms);
        let offer =
            Offer { parent: hash, time_ms, governance: demands(parent), transactions, owed: 0, late: None };
        let Answer::Built(built) = self.ask(Request::Build(offer))?.0 else { return Err(unserved()) };
        let Built { block, set_aside, bug, .. } = *built;
        bug.map_or(Ok(()), Err)?;
        self.sample_memory();

        let block = Arc::new(block);
        let committed = self.ask(Request::Commit { block: block.clone(), seal: None, catching_up: false });
        let noted = self.bench.take_noted();
        noted.error.map_or(Ok(()), Err)?;
        let (work, applied) = committed?.1.zip(noted.applied).ok_or_else(unserved)?;
        self.sample_memory();
        self.busy = work.execution + work.commit;
        let work = Work {
            signatures: noted.signatures,
            execution: work.execution.saturating_sub(noted.signatures),
            ..work
        };
        Ok(Made { block, applied, set_aside, work, staging })
    }

    /// Gives the answer, and the cost of the block that it committed.
    fn ask(&mut self, request: Request) -> Result<(Answer, Option<Work>), Error> {
        self.tell(Event::Asked(0, request))
    }

    fn tell(&mut self, event: Event) -> Result<(Answer, Option<Work>), Error> {
        let (mut answer, mut cost) = (Answer::Unknown, None);
        for output in self.bench.running(|| self.producer.settle(&self.bench, event)) {
            match output {
                Output::Answer(_, given) => answer = given,
                Output::Committed { work, .. } => cost = Some(work),
                Output::Fault(fault) => return Err(fault.into()),
                Output::StagingFailed(fault) => {
                    note(format_args!("staging failed, and starts again: {fault}"))
                }
                Output::Disagrees(_, disagreement) => return Err(Error::Fault(disagreement.reason)),
                Output::Job(job) => self.staging = Some(job),
                Output::Say(_) | Output::FellBehind => {}
            }
        }
        Ok((answer, cost))
    }

    /// Does the rehearsal's own work on what the stager has just read.
    fn catch_up(&mut self) -> Result<(), Error> {
        self.scratch.pack(unpacked_bytes(&self.bench.store))?;
        let position = self.lead.as_ref().and_then(|_| self.stager.reach(&self.state));
        if let Some((lead, position)) = self.lead.as_mut().zip(position).filter(|(lead, at)| lead.is_due(at))
        {
            let before = resident_bytes();
            lead.reached(&position);
            self.lent_bytes += resident_bytes().zip(before).map_or(0, |(now, before)| now - before);
        }
        Ok(())
    }

    fn sample_memory(&mut self) {
        let now = resident_bytes().and_then(|all| u64::try_from(all - self.lent_bytes.max(0)).ok());
        self.peaks.rss_bytes = self.peaks.rss_bytes.max(now);
    }
}

fn resident_bytes() -> Option<i64> {
    memory_stats::memory_stats().map(|memory| memory.physical_mem as i64)
}

fn unserved() -> Error {
    Error::Fault("block production has stopped".to_owned())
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::Chain;
    use stepwise_producer::pace::{Report, Update};
    use stepwise_state::{MemDisk, Writing};

    /// A leader that lacks a quorum's reports takes a sixteenth of the steps.
    #[test]
    fn on_a_chains_snapshot_it_waits_for_no_other_validator() {
        let (state, disk) = (Chain::new().state, || Arc::new(MemDisk::new()));
        let peer = state.epoch().validators[0].identity;
        let (scratch, history) =
            (Scratch::new(disk(), None, Writing::LikeNode), History::open(disk(), Default::default()));
        let mut validator = Validator::new(state, scratch.unwrap(), history.unwrap()).unwrap();
        let report = Report::new(0, 0, 0);
        validator.tell(Event::Heard(peer, Update::Report(report))).unwrap();
        assert_eq!(validator.producer.staged(), [], "it counts a peer");
    }
}
