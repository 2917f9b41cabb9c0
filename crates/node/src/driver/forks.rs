//! Executed blocks that are not final yet, and the sweep steps run ahead on each.
//!
//! One lock covers all of it, and the commit too. So a node does one part of a block's work at a time,
//! and no part's wall time includes another's.

use crate::{Work, pace::Step};
use std::{collections::BTreeMap, time::Duration};
use stepwise_engine::{Applied, ApplyError, Draft, Fault, State, all_signed};
use stepwise_host::Host;
use stepwise_types::{Block, Hash, Height};

/// The forks kept beside the ancestors of the newest one.
const MAX_SIDE_FORKS: usize = 4;

/// A block's result, and what it cost.
pub struct Executed {
    pub applied: Applied,
    pub work: Work,
    pub sweep_bytes: u64,
    /// The part of the execution that came before the roots, unless this node led.
    pub running: Option<Duration>,
}

/// The next block's sweep, as far as it has run.
pub struct Ahead {
    pub draft: Draft,
    /// The first one's time includes `opening`.
    pub steps: Vec<Step>,
    /// The time that starting the draft took.
    opening: Duration,
}

struct Fork {
    state: State,
    /// The committed block no longer needs its own.
    executed: Option<Executed>,
    ahead: Option<Ahead>,
    /// Orders forks by age.
    number: u64,
}

/// The committed block and its executed descendants, by header hash.
pub struct Forks {
    host: Host,
    committed: Hash,
    forks: BTreeMap<Hash, Fork>,
    next_number: u64,
}

impl Forks {
    pub fn new(host: Host) -> Self {
        Self { host, committed: Hash::default(), forks: BTreeMap::new(), next_number: 0 }
    }

    /// Forgets everything, and starts from a durable state if there is one.
    pub fn reset(&mut self, state: Option<State>) {
        self.forks.clear();
        if let Some(state) = state {
            self.committed = state.header().hash();
            self.forks.insert(self.committed, Fork { state, executed: None, ahead: None, number: 0 });
        }
    }

    pub fn committed(&self) -> Option<&State> {
        self.state(&self.committed)
    }

    pub fn state(&self, hash: &Hash) -> Option<&State> {
        self.forks.get(hash).map(|fork| &fork.state)
    }

    /// The unfinalized blocks up to one at this height.
    pub fn lag(&self, height: Height) -> u64 {
        height.saturating_sub(self.committed().map_or(0, State::height))
    }

    /// The draft on an executed block, started if need be.
    pub fn ahead(&mut self, parent: &Hash) -> Result<Option<&mut Ahead>, Fault> {
        let Some(fork) = self.forks.get_mut(parent) else { return Ok(None) };
        if fork.ahead.is_none() {
            let (draft, opening) = timed(&self.host, || fork.state.draft());
            fork.ahead = Some(Ahead { draft: draft?, steps: Vec::new(), opening });
        }
        Ok(fork.ahead.as_mut())
    }

    /// Runs a block, whose body matches its header, unless it has run already. Gives nothing if its
    /// parent is not here.
    pub fn execute(&mut self, block: &Block) -> Result<Option<State>, ApplyError> {
        if let Some(state) = self.state(&block.header.hash()) {
            return Ok(Some(state.clone()));
        }
        let host = self.host.clone();
        let Some(ahead) = self.ahead(&block.header.parent)? else { return Ok(None) };
        let chain_id = ahead.draft.parent().chain_id();
        let (is_signed, signatures) = timed(&host, || all_signed(chain_id, &block.body.transactions));
        if !is_signed {
            return Err(ApplyError::Invalid("a transaction's signature does not hold".to_owned()));
        }
        while ahead.draft.steps() < block.header.sweep_steps && ahead.draft.can_step() {
            ahead.step(&host)?;
        }
        let (start, mut running) = (host.elapsed(), None);
        let before_roots = || running = Some(host.elapsed().saturating_sub(start));
        let (applied, execution) = timed(&host, || ahead.draft.apply_signed(block, before_roots));
        let executed = ahead.account(applied?, Work { signatures, execution, ..Work::default() });
        Ok(Some(self.insert(Executed { running, ..executed })))
    }

    /// What a block that does not match its header runs to here.
    pub fn disputed(&mut self, block: &Block) -> Option<State> {
        Some(self.ahead(&block.header.parent).ok()??.draft.result_of(block).ok()?.state)
    }

    /// Keeps the result of a block whose parent is here.
    pub fn insert(&mut self, executed: Executed) -> State {
        let state = executed.applied.state.clone();
        let hash = state.header().hash();
        self.next_number += 1;
        let fork =
            Fork { state: state.clone(), executed: Some(executed), ahead: None, number: self.next_number };
        self.forks.entry(hash).or_insert(fork);

        let line: Vec<Hash> = self.line(hash).collect();
        let mut sides: Vec<(u64, Hash)> = self
            .forks
            .iter()
            .filter(|(hash, _)| !line.contains(hash))
            .map(|(hash, fork)| (fork.number, *hash))
            .collect();
        sides.sort_unstable();
        // The newest go first, since the oldest are the nearest to being final.
        for (_, hash) in sides.iter().skip(MAX_SIDE_FORKS) {
            self.forks.remove(hash);
        }
        self.drop_orphans();
        state
    }

    /// Makes an executed child of the committed block the committed one, and drops its rivals.
    pub fn advance(&mut self, hash: Hash) -> Option<Executed> {
        let executed = self.forks.get_mut(&hash)?.executed.take()?;
        self.committed = hash;
        self.drop_orphans();
        Some(executed)
    }

    /// A block and its ancestors that are here.
    fn line(&self, hash: Hash) -> impl Iterator<Item = Hash> {
        std::iter::successors(Some(hash), |hash| {
            Some(self.state(hash)?.header().parent).filter(|parent| self.forks.contains_key(parent))
        })
    }

    fn drop_orphans(&mut self) {
        let descends = |hash: Hash| self.line(hash).any(|ancestor| ancestor == self.committed);
        let orphans: Vec<Hash> = self.forks.keys().copied().filter(|&hash| !descends(hash)).collect();
        for hash in orphans {
            self.forks.remove(&hash);
        }
    }
}

impl Ahead {
    /// Runs and times one more step.
    pub fn step(&mut self, host: &Host) -> Result<(), Fault> {
        let step = Step::run(&mut self.draft, || host.elapsed())?;
        let opening = if self.steps.is_empty() { self.opening } else { Duration::ZERO };
        self.steps.push(Step { time: step.time + opening, ..step });
        Ok(())
    }

    /// Charges a block for the steps that it took.
    pub fn account(&self, applied: Applied, work: Work) -> Executed {
        let (taken, discarded) = self.steps.split_at(applied.state.header().sweep_steps as usize);
        let time = |steps: &[Step]| steps.iter().map(|step| step.time).sum::<Duration>();
        let opening = if taken.is_empty() { self.opening } else { Duration::ZERO };
        Executed {
            applied,
            work: Work {
                sweep: time(taken),
                execution: work.execution + opening,
                discarded: time(discarded),
                ..work
            },
            sweep_bytes: taken.iter().map(|step| step.bytes).sum(),
            running: None,
        }
    }
}

/// Runs `work`, and gives its wall time too.
pub fn timed<T>(host: &Host, work: impl FnOnce() -> T) -> (T, Duration) {
    let start = host.elapsed();
    let result = work();
    (result, host.elapsed().saturating_sub(start))
}
