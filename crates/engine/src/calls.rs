//! Runs a block's calls in order, and weighs them.

use crate::{
    Conversion, Fault, Holds, State,
    error::clipped,
    fold::Obstacle,
    item::account_key,
    ledger::{Halted, Headers, Ledger, Stored, Written},
    weight,
};
use foldhash::fast::RandomState;
use rayon::prelude::*;
use std::collections::{BTreeSet, HashSet};
use stepwise_types::{Hash, Outcome, Rules};
use stepwise_vm::{Block, Instance, Place, Runtime, Signer, Stop};

/// Calls that are prepared together. It bounds the work between two checks of weight or time.
pub(crate) const BATCH: usize = 4096;

/// The calls that a thread checks at a time. Admitting no more than these uses only the calling thread.
pub const CALLS_PER_THREAD: usize = 64;

/// The calls of one block, on top of its stored accounts.
pub(crate) struct Calls<'a> {
    instance: Instance,
    rules: &'static Rules,
    ledger: Ledger<'a>,
    /// The weight of the calls so far.
    pub weight: u64,
    /// The most that they may weigh.
    room: u64,
    /// The large accounts for which calls were left out.
    pub awaited: BTreeSet<String>,
}

/// Does the work on a block's calls that no other call can affect, so it may run while earlier ones do.
pub(crate) struct Preparer<'a> {
    pub runtime: &'a Runtime,
    stored: Stored<'a>,
    /// The accounts whose headers were in a batch.
    fetched: HashSet<Hash, RandomState>,
    /// The calls that are worth offering for the next batch. Those past its end are prepared again.
    pub width: usize,
}

/// Calls, and the stored headers that they are the first to name.
pub(crate) struct Batch<'c> {
    calls: Vec<Prepared<'c>>,
    headers: Headers,
}

/// A call, and what it says that it will touch.
pub(crate) struct Prepared<'c> {
    call: &'c str,
    gas: u64,
    places: Vec<Place>,
}

/// Why a call stays out of the block. It has no outcome, and may run in a later one.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Deferred {
    #[error("it needs an item of account {0:?} that waits for a repair")]
    Parked(String),
    #[error("it needs account {0:?}, which is being converted")]
    Converting(String),
    #[error("the operators hold calls of its kind")]
    Held,
    #[error("its weight of {0} does not fit")]
    TooHeavy(u64),
}

impl Batch<'_> {
    pub fn len(&self) -> usize {
        self.calls.len()
    }
}

impl<'a> Preparer<'a> {
    pub fn new(runtime: &'a Runtime, stored: Stored<'a>) -> Self {
        Self { runtime, stored, fetched: HashSet::default(), width: BATCH }
    }

    /// Asks the runtime what each call will touch, and reads those headers, on all cores. In a fold, the
    /// batch ends early once they weigh more than `most`, but never before its first call.
    pub fn prepare<'c>(&mut self, calls: &[&'c str], most: u64) -> Result<Batch<'c>, Fault> {
        let mut calls = for_each_call(self.runtime, calls, |instance, call| {
            let hint = instance.prepare(call)?;
            // A call that fails here fails again when it runs, and that is its outcome.
            Ok(Prepared { call, gas: hint.gas, places: hint.result.unwrap_or_default() })
        })?;
        let ids = calls.iter().flat_map(|call| &call.places).map(|place| place.account.as_str());
        let new = ids.map(|id| (account_key(id), id)).filter(|(key, _)| self.fetched.insert(*key));
        if !self.stored.conversion.is_some_and(Conversion::folds) {
            return Ok(Batch { headers: self.stored.headers(new)?, calls });
        }
        let new = Vec::from_iter(new);
        let headers =
            self.stored.first_headers(&new, calls.first().map_or(0, |call| call.places.len()), most)?;
        let unread = &new[headers.len()..];
        for (key, _) in unread {
            self.fetched.remove(key);
        }
        let names = |call: &Prepared<'_>, id| call.places.iter().any(|place| place.account == id);
        let end = unread.first().and_then(|(_, id)| calls.iter().position(|call| names(call, *id)));
        self.width = (end.unwrap_or(self.width) * 2).min(BATCH);
        calls.truncate(end.unwrap_or(calls.len()));
        Ok(Batch { calls, headers })
    }
}

impl<'a> Calls<'a> {
    pub fn new(
        runtime: &Runtime,
        stored: Stored<'a>,
        rules: &'static Rules,
        block: Block,
        room: u64,
    ) -> Result<Self, Fault> {
        Ok(Self {
            instance: runtime.instance()?,
            rules,
            ledger: Ledger::new(stored, block),
            weight: 0,
            room,
            awaited: BTreeSet::new(),
        })
    }

    /// Takes in the next batch of a [`Preparer`] that serves this block alone, and gives its calls.
    pub fn load<'c>(&mut self, Batch { calls, headers }: Batch<'c>) -> Result<Vec<Prepared<'c>>, Fault> {
        self.ledger.prefetch(headers, calls.iter().flat_map(|call| &call.places))?;
        Ok(calls)
    }

    /// Runs a call that was not prepared.
    pub fn run_alone(&mut self, signer: Signer, call: &str) -> Result<Result<Outcome, Deferred>, Fault> {
        self.run(signer, &Prepared { call, gas: 0, places: Vec::new() })
    }

    /// Runs the block's next call.
    pub fn run(
        &mut self,
        signer: Signer,
        prepared: &Prepared<'_>,
    ) -> Result<Result<Outcome, Deferred>, Fault> {
        let deferred = match self.try_run(signer, prepared) {
            Ok(Ok(outcome)) => return Ok(Ok(outcome)),
            Ok(Err(weight)) => Deferred::TooHeavy(weight),
            Err(Halted::Blocked(account, Obstacle::Parked)) => Deferred::Parked(account),
            Err(Halted::Blocked(account, Obstacle::Converting)) => {
                self.awaited.insert(account.clone());
                Deferred::Converting(account)
            }
            Err(Halted::Fault(fault)) => return Err(fault),
        };
        self.ledger.discard();
        Ok(Err(deferred))
    }

    pub fn finish(self) -> Result<Written, Fault> {
        self.ledger.finish()
    }

    fn try_run(&mut self, signer: Signer, prepared: &Prepared<'_>) -> Result<Result<Outcome, u64>, Halted> {
        // The prefetch was work too, whether or not the call goes on to use it.
        for place in &prepared.places {
            self.ledger.touch(place).map_err(Halted::Fault)?;
        }
        let execute = if self.rules.checks_totals { Instance::execute_balanced } else { Instance::execute };
        let ran = execute(&mut self.instance, signer, prepared.call, &mut self.ledger)
            .map_err(|stop| halted(stop, &mut self.ledger))?;
        let (outcome, writes) = match ran.result {
            Ok(writes) => (Outcome::Succeeded, writes),
            Err(failure) => (Outcome::Failed(self.rules.stored(clipped(failure.coded()))), Vec::new()),
        };
        let slots = self.ledger.reserve(&writes)?;
        let weight = weight::TRANSACTION
            + weight::CALL_BYTE * prepared.call.len() as u64
            + weight::of_gas(prepared.gas + ran.gas)
            + self.ledger.weight();
        if weight > self.room - self.weight {
            return Ok(Err(weight));
        }
        self.ledger.keep(slots, writes);
        self.weight += weight;
        Ok(Ok(outcome))
    }
}

impl State {
    /// For each call, whether the operators hold it. A pool refuses such a call for now.
    pub fn held(&self, calls: &[&str]) -> Result<Vec<bool>, Fault> {
        held(self.holds(), &self.runtime()?, calls)
    }
}

/// For each call, whether `holds` keep it out of a block that `runtime` runs. Any hold covers a call of no known kind.
pub(crate) fn held(holds: &Holds, runtime: &Runtime, calls: &[&str]) -> Result<Vec<bool>, Fault> {
    if holds.all || holds.is_empty() {
        return Ok(vec![holds.all; calls.len()]);
    }
    for_each_call(runtime, calls, |instance, call| {
        let kinds = instance.kinds(call)?;
        Ok(kinds.is_empty() || holds.covers(&kinds))
    })
}

/// Why a call on `ledger` stopped without a result.
pub(crate) fn halted(stop: Stop, ledger: &mut Ledger<'_>) -> Halted {
    match stop {
        Stop::Aborted => ledger.halted(),
        Stop::Fault(fault) => Halted::Fault(fault.into()),
    }
}

/// Does stateless work on each call, on all cores.
pub(crate) fn for_each_call<'c, T: Send>(
    runtime: &Runtime,
    calls: &[&'c str],
    work: impl Fn(&mut Instance, &'c str) -> Result<T, Fault> + Sync,
) -> Result<Vec<T>, Fault> {
    let chunk = |calls: &[&'c str]| {
        let mut instance = runtime.instance()?;
        calls.iter().map(|call| work(&mut instance, call)).collect()
    };
    let chunks: Vec<Vec<T>> = calls.par_chunks(CALLS_PER_THREAD).map(chunk).collect::<Result<_, Fault>>()?;
    Ok(chunks.into_iter().flatten().collect())
}
