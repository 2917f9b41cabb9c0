//! Runs a block's calls, and weighs them. The result is that of running them one by one, in order.
//!
//! Calls are [prepared](Call::prepare) and loaded in batches, and run in a [pass] on all cores. A call at which a pass
//! ends runs alone, and the next pass starts after it.

pub(crate) mod admission;
pub(crate) mod due;
mod envelopes;
pub(crate) mod former_owners;
pub(crate) mod intake;
mod journal;
mod logic;
pub(crate) mod long_lived;
pub(crate) mod named;
pub(crate) mod numbering;
mod older_outcomes;
mod pass;
pub(crate) mod payment_ids;
mod prepare;
pub(crate) mod recent;
pub(crate) mod signatures;
mod tally;

pub(crate) use logic::Logic;
pub(crate) use prepare::Call;
pub(crate) use tally::Tally;

use crate::{
    Fault, Holds, State,
    calls::former_owners::Watch,
    ledger::{Halted, Ledger, Stored, Written},
    registers::Books,
    weight::Residence,
};
use logic::{Executor, Wanted};
use pass::{Passed, Passes};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_state::Tree;
use stepwise_types::{Outcome, Params, Rules, Transaction, governance::Message};
use stepwise_vm::{Block, Instance, Place, Runtime, Signer, Stop};
use tally::Objection;

/// The calls that a thread checks at a time. Admitting no more than these uses only the calling thread.
pub const CALLS_PER_THREAD: usize = 64;

/// Calls that are prepared together. It bounds the work between two checks of weight or time.
pub(crate) const BATCH: usize = 4096;

/// The items that are loaded together weigh no more than the block has left, within these bounds. They are read and
/// converted before any call is weighed, so nothing else limits that work and its memory.
const LOAD_WEIGHT: [u64; 2] = [1 << 22, 1 << 27];

/// In a fold they also weigh no more than this many steps.
const LOAD_STEPS: u64 = 3;

/// A pass that ends within this many calls has cost more than it gained.
const SHORT_PASS: usize = 64;

/// The calls of one block, on top of its stored accounts.
pub(crate) struct Calls<'a> {
    logic: Logic<'a>,
    pub ledger: Ledger<'a>,
    pub tally: Tally,
    /// Absent if no change of owner is listed.
    pub watch: Option<Watch>,
    /// For the calls that run alone, once there is one.
    executor: Option<Executor<'a>>,
    passes: Passes,
    fallback: Fallback,
}

/// Decides which of the offered calls a block takes. It hears of each once, in order, and on any thread.
pub(crate) trait Gate: Send {
    /// How many more calls are worth loading now. With none, no more run.
    fn worth_loading(&mut self, _: &Tally) -> usize {
        usize::MAX
    }

    /// Whether the next call may run.
    fn admits(&self, tally: &Tally) -> bool;

    /// Takes what became of that call, which is nothing unless it was admitted. Says whether to go on.
    fn ended(&mut self, ran: Option<Ran>, tally: &Tally) -> bool;
}

/// Bounds the cost of the calls that end a pass.
///
/// A pass is offered four times the calls that the one before has ended, so it undoes no more than that. After each
/// short pass in a row, twice as many calls run alone. So the worst block costs about as much as on one core.
struct Fallback {
    offered: usize,
    /// The calls that run alone before the next pass, and those that would after another short one.
    alone: usize,
    stretch: usize,
}

impl Fallback {
    fn after(&mut self, ended: usize, offered: usize) {
        if ended == offered {
            self.offered = self.offered.max(4 * ended);
            return;
        }
        self.offered = 4 * ended.max(SHORT_PASS);
        (self.alone, self.stretch) =
            if ended < SHORT_PASS { (self.stretch, BATCH.min(2 * self.stretch)) } else { (1, SHORT_PASS) };
    }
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

/// Why a call stays out of the block. It has no outcome, and may run in a later one.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Deferred {
    #[error("it needs an item of account {0:?} that waits for a repair")]
    Parked(String),
    #[error("it needs account {0:?}, which is being converted")]
    Converting(String),
    #[error("it reads the register {0}, which is being built")]
    Building(String),
    #[error("the operators suspend calls of its kind")]
    Held,
    #[error("its weight of {0} does not fit")]
    TooHeavy(u64),
}

/// A call's outcome, or why it has none.
pub(crate) type Ran = Result<Outcome, Deferred>;

impl<'a> Calls<'a> {
    pub fn new(
        logic: Logic<'a>,
        stored: Stored<'a>,
        params: &Params,
        block: Block,
        room: u64,
    ) -> Result<Self, Fault> {
        let (mut ledger, residence) = (Ledger::new(stored, block), Residence::of(stored.tree, params)?);
        let tally = Tally::new(logic.rules, &residence, room, stored.folds());
        ledger.reach.books = Books::new(logic.rules, residence);
        Ok(Self {
            tally,
            logic,
            ledger,
            watch: None,
            executor: None,
            passes: Passes::default(),
            fallback: Fallback { offered: BATCH, alone: 0, stretch: SHORT_PASS },
        })
    }

    /// Offers prepared calls to the block. Gives false if the `gate` has stopped that.
    pub fn run(&mut self, mut calls: &mut [Call<'_>], gate: &mut dyn Gate) -> Result<bool, Fault> {
        while !calls.is_empty() {
            let wanted @ 1.. = gate.worth_loading(&self.tally).min(calls.len()) else { return Ok(false) };
            let stored = self.ledger.stored();
            let steps = if stored.folds() { LOAD_STEPS * stored.step_weight } else { u64::MAX };
            let most = self.tally.left().min(steps).clamp(LOAD_WEIGHT[0], LOAD_WEIGHT[1]);
            let count = prepare::load(&mut self.ledger, &mut calls[..wanted], most)?;
            if !self.run_loaded(&calls[..count], gate)? {
                return Ok(false);
            }
            calls = &mut calls[count..];
        }
        Ok(true)
    }

    /// Runs a call that was not prepared.
    pub fn run_alone(&mut self, signer: Signer, call: &str) -> Result<Ran, Fault> {
        self.run_now(&Call::new(signer, call))
    }

    /// Runs the operators' call of a message. A correction's gets a mark on each record that the block or `tree` lists,
    /// and its own writes stay unlisted.
    pub fn run_for(&mut self, message: &Message, tree: &Tree, call: &str) -> Result<Ran, Fault> {
        if !matches!(message, Message::Correction(_)) {
            return self.run_alone(Signer::Operators, call);
        }
        let list = self.tally.write_list.take();
        let marked = list.as_ref().map_or(Ok(call.into()), |list| list.mark(tree, call))?;
        self.tally.is_correcting = true;
        let ran = self.run_alone(Signer::Operators, &marked)?;
        self.tally.is_correcting = false;
        self.tally.write_list = list;
        if let (Ok(Outcome::Succeeded), Some(traced)) =
            (&ran, self.tally.trace.as_mut().and_then(|it| it.last_mut()))
        {
            traced.authorized = Some(call.to_owned());
        }
        Ok(ran)
    }

    pub fn finish(self) -> Result<Written, Fault> {
        self.ledger.finish()
    }

    fn run_loaded(&mut self, mut calls: &[Call<'_>], gate: &mut dyn Gate) -> Result<bool, Fault> {
        let threads = rayon::current_num_threads();
        while let Some(call) = calls.first() {
            let Passed { ended, goes_on } =
                if threads > 1 && calls.len() > SHORT_PASS && self.fallback.alone == 0 {
                    let offered = &calls[..calls.len().min(self.fallback.offered)];
                    let logic = (&self.logic, wanted(&self.watch, &self.tally));
                    let passed =
                        self.passes.run(offered, logic, (&mut self.ledger, &mut self.tally), gate)?;
                    self.fallback.after(passed.ended, offered.len());
                    passed
                } else {
                    self.fallback.alone = self.fallback.alone.saturating_sub(1);
                    let ran = gate.admits(&self.tally).then(|| self.run_now(call)).transpose()?;
                    Passed { ended: 1, goes_on: gate.ended(ran, &self.tally) }
                };
            if !goes_on {
                return Ok(false);
            }
            calls = &calls[ended..];
        }
        Ok(true)
    }

    /// Runs a call with the whole ledger in its reach.
    fn run_now(&mut self, call: &Call<'_>) -> Result<Ran, Fault> {
        let Self { logic, ledger, tally, watch, executor, passes, .. } = self;
        let executor = match executor {
            Some(executor) => executor,
            None => executor.insert(logic.executor()?),
        };
        let mut done = executor.run(call, ledger, wanted(watch, tally))?.expect("everything is within reach");
        let tree = ledger.stored().tree;
        loop {
            match tally.enter(call, &mut done, (&mut ledger.reach.books, tree))? {
                Ok(ran) => {
                    passes.note_guards(&done);
                    return Ok(ran);
                }
                Err(Objection::Guard) => done.withhold(&mut ledger.reach),
                Err(Objection::TooHeavy(weight)) => {
                    done.trail.undo(&mut ledger.reach);
                    return Ok(Err(Deferred::TooHeavy(weight)));
                }
            }
        }
    }
}

fn wanted<'w>(watch: &'w Option<Watch>, tally: &Tally) -> Wanted<'w> {
    Wanted { watch: watch.as_ref(), writes: tally.trace.is_some() || tally.write_list.is_some() }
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
            Ok(ran.is_ok().then_some(calls.tally.honest_weight))
        })
    }

    pub(crate) fn trying<T>(
        &self,
        work: impl FnOnce(&mut Calls<'_>) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        self.trying_at(self.header().time_ms, |mut calls| work(&mut calls))
    }

    /// The same at another time.
    fn trying_at<T>(
        &self,
        time_ms: u64,
        work: impl FnOnce(Calls<'_>) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let (conversion, runtime) = (self.conversion()?, self.runtime()?);
        let block = Block { height: self.height(), time_ms };
        let logic = Logic {
            runtime: &runtime,
            rules: self.rules(),
            inverse: self.inverse()?,
            definers: self.definers()?,
        };
        work(Calls::new(logic, self.stored(conversion.as_ref()), self.params(), block, u64::MAX)?)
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
