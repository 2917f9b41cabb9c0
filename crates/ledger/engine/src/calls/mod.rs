//! Runs a block's calls, and weighs them. The result is that of running them one by one, in order.

pub(crate) mod admission;
mod ahead;
pub(crate) mod due;
pub(crate) mod former_owners;
mod journal;
mod logic;
pub(crate) mod long_lived;
pub(crate) mod numbering;
mod prepare;
pub(crate) mod recent;
pub(crate) mod signatures;

pub(crate) use logic::Logic;
pub(crate) use prepare::{BATCH, Batch, Preparer};

use crate::{
    Fault, Holds, State,
    calls::former_owners::Watch,
    error::clipped,
    governance::write_list::WriteList,
    ledger::{Halted, Ledger, Stored, Version, Write, Written},
    migration::fold::Obstacle,
    registers::Effects,
    weight::{self, Usage},
};
use ahead::{Ahead, LastUses, Right};
use journal::Journal;
use logic::Executor;
use prepare::Prepared;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_state::{Range, Tree};
use stepwise_types::{Outcome, Rules, Transaction, governance::Message, postings::CallPostings};
use stepwise_vm::{Block, Failure, Instance, Metered, Place, Runtime, Signer, Stop};

/// The calls that a thread checks at a time. Admitting no more than these uses only the calling thread.
pub const CALLS_PER_THREAD: usize = 64;

/// About this many entries are read before any is weighed. Each has up to 64 KiB.
const ENTRIES_AT_ONCE: usize = 1024;

/// The calls of one block, on top of its stored accounts.
pub(crate) struct Calls<'a> {
    logic: Logic<'a>,
    pub ledger: Ledger<'a>,
    last_uses: LastUses,
    /// The weight of the calls so far.
    pub weight: u64,
    /// The most that they may weigh.
    pub room: u64,
    /// What they have done.
    pub usage: Usage,
    /// Their honest weight, which is the same under every protocol.
    pub honest_weight: u64,
    /// The most of that which a leader takes.
    pub honest_room: u64,
    /// The large accounts for which calls were left out.
    pub awaited: BTreeSet<String>,
    /// The calls that have succeeded, for a tool that asks.
    pub trace: Option<Vec<Traced>>,
    pub journal: Journal,
    /// Present in a block whose writes are listed for a correction.
    pub write_list: Option<WriteList>,
    /// Absent if no change of owner is listed.
    pub watch: Option<Watch>,
    /// Whether the current call is a correction's.
    is_correcting: bool,
}

/// What a call that succeeded wrote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Traced {
    /// Its text, if it was the operators'.
    pub operators_call: Option<String>,
    /// Its text before the chain added marks, if it was a correction's.
    pub authorized: Option<String>,
    /// What it left in each record that it wrote.
    pub writes: Bodies,
}

/// Records' bodies, with nothing for one that is absent.
pub type Bodies = BTreeMap<RecordName, Option<Vec<u8>>>;

/// An account's id, and the sub-key if the record is an entry.
pub type RecordName = (Vec<u8>, Option<Vec<u8>>);

/// A batch whose headers are in the ledger, with the entries of its first calls. Each of its calls must be run or skipped, in order.
pub(crate) struct Loaded<'c> {
    calls: Vec<Prepared<'c>>,
    /// Absent if one thread is enough, and past those calls.
    ahead: Option<Ahead>,
    next: usize,
}

/// Why a call stays out of the block. It has no outcome, and may run in a later one.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Deferred {
    #[error("it needs an item of account {0:?} that waits for a repair")]
    Parked(String),
    #[error("it needs account {0:?}, which is being converted")]
    Converting(String),
    #[error("it reads the register {0}, which is being built")]
    Building(String),
    #[error("the operators hold calls of its kind")]
    Held,
    #[error("its weight of {0} does not fit")]
    TooHeavy(u64),
}

/// A call's outcome, or why it has none.
type Ran = Result<Outcome, Deferred>;

impl<'a> Calls<'a> {
    pub fn new(logic: Logic<'a>, stored: Stored<'a>, block: Block, room: u64) -> Result<Self, Fault> {
        Ok(Self {
            journal: Journal::new(logic.rules),
            logic,
            ledger: Ledger::new(stored, block),
            last_uses: LastUses::default(),
            weight: 0,
            room,
            usage: Usage::default(),
            honest_weight: 0,
            honest_room: u64::MAX,
            awaited: BTreeSet::new(),
            trace: None,
            write_list: None,
            watch: None,
            is_correcting: false,
        })
    }

    /// Makes room for the accounts of about this many calls.
    pub fn reserve(&mut self, calls: usize) {
        self.ledger.reserve(calls);
    }

    /// Takes in the next batch of a [`Preparer`] that serves this block alone. It reads the calls' entries until
    /// those alone would fill the block. A later call that does get its turn reads its own.
    pub fn load<'c>(&mut self, Batch { calls, headers, first }: Batch<'c>) -> Result<Loaded<'c>, Fault> {
        self.ledger.take_headers(first, headers);
        let (mut loaded, mut weight) = (0, self.weight);
        while loaded < calls.len() && weight <= self.room {
            let mut entries = Vec::new();
            while let Some(call) = calls.get(loaded).filter(|_| entries.len() < ENTRIES_AT_ONCE) {
                entries.extend(call.named().filter_map(|(number, _, entry)| Some((number, entry?))));
                loaded += 1;
            }
            weight = weight.saturating_add(self.ledger.prefetch(entries)?);
        }
        let is_parallel = loaded > CALLS_PER_THREAD && rayon::current_num_threads() > 1;
        Ok(Loaded {
            ahead: is_parallel.then(|| Ahead::plan(&calls[..loaded], &mut self.ledger, &mut self.last_uses)),
            calls,
            next: 0,
        })
    }

    /// Runs a call that was not prepared.
    pub fn run_alone(&mut self, signer: Signer, call: &str) -> Result<Ran, Fault> {
        self.run_now(&Prepared {
            signer,
            call,
            is_long_lived: false,
            gas: 0,
            places: Default::default(),
            accounts: Default::default(),
        })
    }

    /// Runs the operators' call of a message. A correction's gets a mark on each record that the block or `tree` lists,
    /// and its own writes stay unlisted.
    pub fn run_for(&mut self, message: &Message, tree: &Tree, call: &str) -> Result<Ran, Fault> {
        if !matches!(message, Message::Correction(_)) {
            return self.run_alone(Signer::Operators, call);
        }
        let list = self.write_list.take();
        let marked = list.as_ref().map_or(Ok(call.into()), |list| list.mark(tree, call))?;
        self.is_correcting = true;
        let ran = self.run_alone(Signer::Operators, &marked)?;
        self.is_correcting = false;
        self.write_list = list;
        if let (Ok(Outcome::Succeeded), Some(traced)) =
            (&ran, self.trace.as_mut().and_then(|it| it.last_mut()))
        {
            traced.authorized = Some(call.to_owned());
        }
        Ok(ran)
    }

    /// Runs the batch's next call.
    pub fn run(&mut self, batch: &mut Loaded<'_>) -> Result<Ran, Fault> {
        let index = batch.advance(self)?;
        let call = &batch.calls[index];
        if let Some(Right { gas, result, version, postings, effects }) =
            batch.ahead.as_ref().and_then(|it| it.right(index, call, &mut self.ledger))
        {
            return self.settle(
                call,
                gas,
                result.as_deref().map_err(|failure| *failure),
                (postings, effects),
                version,
            );
        }
        self.run_now(call)
    }

    /// Leaves the batch's next call out.
    pub fn skip(&self, batch: &mut Loaded<'_>) -> Result<(), Fault> {
        batch.advance(self).map(drop)
    }

    /// About how many bytes the calls so far add to the roots and the commit.
    pub fn written_bytes(&self) -> u64 {
        self.ledger.written_bytes
    }

    pub fn finish(self) -> Result<Written, Fault> {
        self.ledger.finish()
    }

    /// Runs a call on the ledger itself.
    fn run_now(&mut self, call: &Prepared<'_>) -> Result<Ran, Fault> {
        let deferred = match self.execute(&mut self.logic.executor()?, call) {
            Ok(ran) => return Ok(ran),
            Err(Halted::Blocked(account, Obstacle::Parked)) => Deferred::Parked(account),
            Err(Halted::Blocked(account, Obstacle::Converting)) => {
                // All at once, or each further account would cost the call another round of blocks.
                for (id, _) in call.places.names().filter(|(id, _)| self.ledger.is_converting(id)) {
                    self.awaited.insert(String::from_utf8_lossy(id).into_owned());
                }
                self.awaited.insert(account.clone());
                Deferred::Converting(account)
            }
            Err(Halted::Building(register)) => Deferred::Building(register),
            Err(Halted::Fault(fault)) => return Err(fault),
        };
        self.ledger.discard();
        Ok(Err(deferred))
    }

    fn execute(&mut self, executor: &mut Executor<'_>, call: &Prepared<'_>) -> Result<Ran, Halted> {
        // The prefetch was work too, whether or not the call goes on to use it.
        for (id, entry) in call.places.names() {
            self.ledger.touch(id, entry).map_err(Halted::Fault)?;
        }
        let mut effects = Effects::default();
        let ran = executor.execute(call, &mut self.ledger, &mut effects);
        let Metered { gas, result } = ran.map_err(|stop| halted(stop, &mut self.ledger))?;
        let postings = call.postings(&result);
        let result = match result {
            Ok(writes) => Ok(self.ledger.locate(writes)?),
            Err(failure) => Err(failure),
        };
        let version = self.ledger.new_versions(1);
        self.settle(call, gas, result.as_deref(), (&postings, &effects), version).map_err(Halted::Fault)
    }

    /// Puts a call that has run into the block, if it fits. The ledger has charged it for what it touched.
    fn settle(
        &mut self,
        call: &Prepared<'_>,
        gas: u64,
        result: Result<&[Write<'_>], &Failure>,
        (postings, effects): (&CallPostings, &Effects),
        version: Version,
    ) -> Result<Ran, Fault> {
        let unmet = if result.is_ok() { self.ledger.judge(effects)? } else { None };
        let result = unmet.as_ref().map_or(result, Err);
        let rules = self.logic.rules;
        let (outcome, writes) = match result {
            Ok(writes) => (Outcome::Succeeded, writes),
            Err(failure) => (Outcome::Failed(rules.stored(clipped(failure.coded()))), &[][..]),
        };
        let listed = self.write_list.as_ref().map_or(Vec::new(), |list| {
            let name = |write: &Write<'_>| WriteList::name(self.ledger.id_at(write.spot), write.sub_key);
            writes.iter().map(name).filter(|name| !list.has_added(name)).collect()
        });
        let usage = Usage {
            calls: 1,
            call_bytes: call.call.len() as u64,
            gas: call.gas + gas,
            outcomes: call.is_long_lived.into(),
            listed: listed.len() as u64,
            ..self.ledger.usage(writes)
        };
        let (weight, honest_weight) = (usage.first_weight(rules), usage.at(&weight::PRICES));
        if honest_weight > self.honest_room - self.honest_weight {
            self.ledger.discard();
            return Ok(Err(Deferred::TooHeavy(honest_weight)));
        }
        if weight > self.room - self.weight || !self.journal.fits(call.signer, call.call, postings) {
            self.ledger.discard();
            return Ok(Err(Deferred::TooHeavy(weight)));
        }
        if let Some(trace) = self.trace.as_mut().filter(|_| result.is_ok()) {
            let named = |write: &Write<'_>| {
                let name = (self.ledger.id_at(write.spot).to_vec(), write.sub_key.map(<[u8]>::to_vec));
                (name, write.body.map(<[u8]>::to_vec))
            };
            let operators_call = (call.signer == Signer::Operators).then(|| call.call.to_owned());
            trace.push(Traced {
                operators_call,
                authorized: None,
                writes: writes.iter().map(named).collect(),
            });
        }
        self.journal.push(call.signer, call.call, &outcome, postings);
        if result.is_ok() {
            self.ledger.keep_effects(effects);
        }
        if let Some(watch) = &self.watch {
            self.ledger.watch_owners(writes, self.is_correcting, |old, new| {
                watch.may_move(old, new, !postings.is_empty())
            });
        }
        self.ledger.keep(writes, version);
        if let Some(list) = &mut self.write_list {
            self.ledger.written_bytes += listed.len() as u64 * Range::System.page_bytes();
            list.add(listed);
        }
        self.weight += weight;
        self.honest_weight += honest_weight;
        self.usage += usage;
        Ok(Ok(outcome))
    }
}

impl Loaded<'_> {
    /// The index of the next call, whose guess is then made.
    fn advance(&mut self, block: &Calls<'_>) -> Result<usize, Fault> {
        let Self { calls, ahead, next } = self;
        let index = std::mem::replace(next, *next + 1);
        ahead.take_if(|ahead| index >= ahead.calls());
        ahead.as_mut().map(|ahead| ahead.guess(index, calls, &block.logic, &block.ledger)).transpose()?;
        Ok(index)
    }
}

impl State {
    /// For each call, whether it is held. A pool refuses such a call for now.
    pub fn held(&self, calls: &[&str]) -> Result<Vec<bool>, Fault> {
        held(self.holds(), self.rules(), &self.runtime()?, calls)
    }

    /// Whether any call is held.
    pub fn holds_any(&self) -> Result<bool, Fault> {
        Ok(!self.holds().is_empty() || holds_unchecked(self.rules(), &self.runtime()?))
    }

    /// For each call, whether it says that it will touch one of some `places`. It loads and converts nothing for that.
    pub fn names_any(&self, calls: &[&str], places: &BTreeSet<Place>) -> Result<Vec<bool>, Fault> {
        for_each_call(&self.runtime()?, calls, |instance, call| {
            let named = instance.prepare(call)?.result.unwrap_or_default();
            Ok(named.iter().any(|place| places.contains(&place.into())))
        })
    }

    /// Tries `transactions` on this state, which it leaves as it is, up to the first that has an outcome. For each
    /// before that, it says whether it needs a repair or a register. The others wait for a large account.
    pub fn try_blocked(&self, transactions: &[&Transaction]) -> Result<Vec<bool>, Fault> {
        self.trying(|calls| {
            let mut blocked = Vec::new();
            for transaction in transactions {
                let Err(deferred) = calls.run_alone(Signer::Member(transaction.signer), &transaction.call)?
                else {
                    break;
                };
                blocked.push(matches!(deferred, Deferred::Parked(_) | Deferred::Building(_)));
            }
            Ok(blocked)
        })
    }

    /// What a transaction would weigh as the only one in a block on this state, unless it cannot run yet.
    pub fn try_weight(&self, transaction: &Transaction) -> Result<Option<u64>, Fault> {
        self.trying(|calls| {
            let ran = calls.run_alone(Signer::Member(transaction.signer), &transaction.call)?;
            Ok(ran.is_ok().then_some(calls.honest_weight))
        })
    }

    pub(crate) fn trying<T>(
        &self,
        work: impl FnOnce(&mut Calls<'_>) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let (conversion, runtime) = (self.conversion()?, self.runtime()?);
        let block = Block { height: self.height(), time_ms: self.header().time_ms };
        let logic = Logic {
            runtime: &runtime,
            rules: self.rules(),
            inverse: self.inverse()?,
            definers: self.definers()?,
        };
        work(&mut Calls::new(logic, self.stored(conversion.as_ref()), block, u64::MAX)?)
    }
}

/// For each call, whether `holds` keep it out of a block that `runtime` runs. Any hold covers a call of no known kind.
pub(crate) fn held(
    holds: &Holds,
    rules: &Rules,
    runtime: &Runtime,
    calls: &[&str],
) -> Result<Vec<bool>, Fault> {
    let all = holds.all || holds_unchecked(rules, runtime);
    if all || holds.is_empty() {
        return Ok(vec![all; calls.len()]);
    }
    for_each_call(runtime, calls, |instance, call| {
        let kinds = instance.kinds(call)?;
        Ok(kinds.is_empty() || holds.covers(&kinds))
    })
}

/// Under a module that does not describe its buckets, nothing tells a payment from one that creates money.
fn holds_unchecked(rules: &Rules, runtime: &Runtime) -> bool {
    rules.holds_unchecked_modules && runtime.buckets().is_none()
}

/// Why a call on `ledger` stopped without a result.
pub(crate) fn halted(stop: Stop, ledger: &mut Ledger<'_>) -> Halted {
    match stop {
        Stop::Aborted => ledger.halted(),
        Stop::Fault(fault) => Halted::Fault(fault.into()),
    }
}

/// Does stateless work on each call, on all cores.
pub(crate) fn for_each_call<C: Copy + Sync, T: Send>(
    runtime: &Runtime,
    calls: &[C],
    work: impl Fn(&mut Instance, C) -> Result<T, Fault> + Sync,
) -> Result<Vec<T>, Fault> {
    let chunk = |calls: &[C]| {
        let (mut instance, mut done) = (runtime.instance()?, Vec::with_capacity(calls.len()));
        for call in calls {
            done.push(work(&mut instance, *call)?);
        }
        Ok(done)
    };
    let chunks: Vec<Vec<T>> = calls.par_chunks(CALLS_PER_THREAD).map(chunk).collect::<Result<_, Fault>>()?;
    let mut all = Vec::with_capacity(calls.len());
    chunks.into_iter().for_each(|chunk| all.extend(chunk));
    Ok(all)
}
