//! Runs blocks of one kind of call on a copy of a snapshot, and times all that a voter's budget counts.

use super::kinds::{Kind, Maker};
use crate::{
    Error,
    folder::Folder,
    rehearse::{check_twins, twins},
    traffic::{SAMPLE_ACCOUNTS, Traffic},
};
use std::{
    io,
    path::Path,
    time::{Duration, Instant},
};
use stepwise_chain::{History, Retention, Snapshot};
use stepwise_engine::{State, weight::Usage};
use stepwise_state::{Disk, OsDisk, Store};
use stepwise_types::{Outcome, Params, Transaction, governance::Ceiling};

/// The calls of the small block that tells what a kind weighs.
const PILOT_CALLS: u64 = 200;

/// A copy of a ledger that takes block after block. It runs on the caller's threads.
pub struct Bench {
    state: State,
    store: Store,
    history: History,
    maker: Maker,
    /// Whether each block finds nothing but branches and headers in memory.
    is_on_disk: bool,
    folder: Folder,
}

/// What one block did, and what that took.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// What its calls did.
    pub usage: Usage,
    /// Those that succeeded.
    pub succeeded: usize,
    /// Their honest weight.
    pub weight: u64,
    /// Checking every signature, as for a block of which the node had seen nothing.
    pub signatures: Duration,
    /// The cleaner, the calls, the roots and the durable commit.
    pub execution: Duration,
}

impl Cost {
    /// All of its time.
    pub fn total(&self) -> Duration {
        self.signatures + self.execution
    }
}

impl Bench {
    /// Copies a snapshot into a new folder in `scratch`. The first block enacts `code`, whose sweep never moves, so
    /// calls convert all that they touch.
    pub fn open(snapshot: &Path, scratch: &Path, code: Option<&[u8]>) -> Result<Self, Error> {
        let snapshot = Snapshot::open(snapshot, crate::runtimes())?;
        let traffic = Traffic::over(snapshot.state(), 0, SAMPLE_ACCOUNTS, Box::new(|_| true))?;
        let traffic = traffic.filter(|it| it.sampled().len() > 2);
        let maker = Maker::new(traffic.ok_or_else(|| Error::Refused("it has too few accounts".to_owned()))?);
        let folder = Folder::scratch(scratch, 2 * snapshot.store().live_bytes())?;
        snapshot.store().copy_to(folder.disk("state")?)?;
        let store = Store::open(folder.disk("state")?)?;
        let old = snapshot.state_in(&store, snapshot.genesis())?;
        let params = Params::for_devnet(crate::DEFAULT_BLOCK_TIME, 1024);
        let state = match code {
            Some(code) => old.rehearsal(code, Ceiling::default(), params)?.map_err(Error::Refused)?,
            None => old.unhindered(params)?,
        };
        state.compile_ahead()?;
        let history = History::open(folder.disk("history")?, Retention::default())?;
        Ok(Self { state, store, history, maker, is_on_disk: false, folder })
    }

    /// Has later blocks read entries from the disk, as in a ledger that is larger than memory.
    pub fn on_disk(self) -> Self {
        Self { is_on_disk: true, ..self }
    }

    /// Runs a block that is not timed, as a node warms its caches and its heap at its start.
    pub fn warm(&mut self, weight: u64) -> Result<(), Error> {
        self.blocks(Kind::Transfers, weight, 1).map(drop)
    }

    /// Runs `count` blocks that each have about this `weight`.
    pub fn blocks(&mut self, kind: Kind, weight: u64, count: usize) -> Result<Vec<Cost>, Error> {
        let started = Instant::now();
        self.blocks_by(&|| started.elapsed(), kind, weight, count)
    }

    /// The same by any clock.
    pub(super) fn blocks_by(
        &mut self,
        clock: &dyn Fn() -> Duration,
        kind: Kind,
        weight: u64,
        count: usize,
    ) -> Result<Vec<Cost>, Error> {
        let (mut last, mut costs) = (self.block(clock, kind, PILOT_CALLS)?, Vec::new());
        for _ in 0..count {
            let calls = u128::from(weight) * u128::from(last.usage.calls) / u128::from(last.weight.max(1));
            last = self.block(clock, kind, (calls as u64).max(1))?;
            costs.push(last);
        }
        Ok(costs)
    }

    fn block(&mut self, clock: &dyn Fn() -> Duration, kind: Kind, calls: u64) -> Result<Cost, Error> {
        let (height, chain_id) = (self.state.height(), *self.state.chain_id());
        let calls: Vec<Transaction> = (0..calls).map(|_| self.maker.make(kind, height)).collect();
        let time_ms = self.state.header().time_ms + self.state.params().block_time_ms;
        if self.is_on_disk {
            self.uncache().map_err(Error::io("cannot empty the page cache"))?;
        }

        let start = clock();
        let proposal = self.state.draft()?.propose(0, time_ms, Vec::new(), calls, &|| true)?;
        self.maker.spares_giant |= !proposal.set_aside.is_empty();
        let (block, applied) = (proposal.block, proposal.applied);
        self.history.append(&block, &applied.receipts, None)?;
        self.store.commit_unsynced(applied.state.tree(), &[])?;
        let execution = clock() - start;

        self.store.checkpoint()?;
        let (twins, start) = (twins(&chain_id, &block.body.transactions), clock());
        check_twins(&chain_id, &twins)?;
        let signatures = clock() - start;

        let succeeded = applied.receipts.iter().filter(|it| it.outcome == Outcome::Succeeded).count();
        self.state = applied.state;
        Ok(Cost { usage: applied.usage, succeeded, weight: applied.calls_weight, signatures, execution })
    }

    /// The store keeps the headers that it has used in its own memory.
    fn uncache(&self) -> io::Result<()> {
        let (disk, branches) = (OsDisk::new(self.folder.path().join("state")), self.store.branch_files());
        for name in disk.list()?.iter().filter(|name| !branches.contains(name)) {
            let file = disk.open_read_only(name)?;
            file.uncache(0, file.size()?);
        }
        Ok(())
    }
}
