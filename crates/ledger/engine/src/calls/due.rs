//! Scheduled calls. A *schedule* is an index whose keys begin with a time, and each has a cursor in the state.
//!
//! A block's [`Due`] only says how far a cursor moves. Every node finds the records itself, in the index as the earlier
//! calls left it, so a leader can delay a call but cannot invent one. Past the last record that is due, the cursor
//! starts again. So a record whose call fails, or that cannot be read yet, holds up no other.

use crate::{Fault, State, System, Traced, calls::Calls, registers};
use std::collections::BTreeSet;
use stepwise_state::Range;
use stepwise_types::{
    Outcome,
    due::{Due, MAX_PASSED, MAX_SKIPPED, Overdue},
};
use stepwise_vm::abi::{Listed, Register};
use stepwise_vm::{PlaceRef, Signer};

/// The kind of every scheduled call, for a hold. Each also has its schedule's name as a kind.
pub const KIND: &str = "due";

/// The times that a cursor may start again in one block. The rules may never finish with a record.
const MAX_LAPS: u32 = 64;

/// What a leader counts for a record that it passes without a call.
const SKIP_WEIGHT: u64 = crate::weight::TYPICAL_TRANSACTION;

/// How much of its block a leader gives to scheduled calls. Each schedule gets one call in any case.
#[derive(Clone, Copy)]
pub struct DueShare<'a> {
    /// Their weight.
    pub weight: u64,
    /// The thousandths of their time that have passed.
    pub time_used: &'a (dyn Fn() -> u64 + Sync),
}

impl DueShare<'_> {
    /// A share that only weight limits.
    pub fn of_weight(weight: u64) -> Self {
        Self { weight, time_used: &|| 0 }
    }
}

/// The schedules that a block may still run. Each runs at most once.
pub(crate) struct Schedules {
    open: Vec<Register>,
    pub time_ms: u64,
}

/// A schedule's cursor on its way. It holds the [`Listed`] record that it passed last, or nothing.
struct Cursor<'s> {
    schedule: Register,
    time_ms: u64,
    last: &'s mut Vec<u8>,
    laps: u32,
}

impl Schedules {
    /// `system` is the state at the block's start, before its sweep and its motions.
    pub fn new(system: &System, time_ms: u64) -> Self {
        let is_free = |it: &Register| !system.holds.covers(&[KIND, it.name()].map(str::to_owned));
        Self { open: complete(system).filter(is_free).collect(), time_ms }
    }

    /// Runs the calls that a block states, or says why the block is invalid.
    pub fn follow(
        &mut self,
        due: &Due,
        system: &mut System,
        calls: &mut Calls<'_>,
    ) -> Result<Result<(), String>, Fault> {
        let Some(schedule) = self.open.extract_if(.., |it| it.number == due.schedule).next() else {
            return Ok(Err(format!("schedule {} is unknown, incomplete, held or repeated", due.schedule)));
        };
        if !due.is_well_formed() {
            return Ok(Err("its scheduled calls break a limit, or are out of order".into()));
        }
        let mut cursor = Cursor::new(schedule, self.time_ms, system);
        for turn in 0..due.passed {
            let Some(record) = cursor.next(calls)? else {
                return Ok(Err(format!("no record of `{}` is due", schedule.name())));
            };
            *cursor.last = record;
            if due.skipped.binary_search(&turn).is_err()
                && let Err(deferred) = calls.run_alone(Signer::Schedule, &cursor.call())?
            {
                return Ok(Err(format!("a scheduled call: {deferred}")));
            }
        }
        Ok(Ok(()))
    }

    /// Runs a leader's calls. The schedules share equally, and each leaves what it does not need to those after it.
    pub fn lead(
        &mut self,
        share: DueShare<'_>,
        system: &mut System,
        calls: &mut Calls<'_>,
    ) -> Result<Vec<Due>, Fault> {
        let mut busy = Vec::new();
        for schedule in std::mem::take(&mut self.open) {
            busy.extend(first_due(calls, &schedule, None, self.time_ms)?.map(|_| schedule));
        }
        let (start, parts, mut dues) = (calls.tally.weight, busy.len() as u64, Vec::new());
        for (part, schedule) in (1..).zip(busy) {
            let has_room = |weight: u64| {
                weight - start < share.weight / parts * part && (share.time_used)() < 1000 * part / parts
            };
            dues.push(Cursor::new(schedule, self.time_ms, system).lead(calls, has_room)?);
        }
        dues.retain(|due| due.passed > 0);
        system.due.retain(|_, last| !last.is_empty());
        Ok(dues)
    }
}

impl<'s> Cursor<'s> {
    fn new(schedule: Register, time_ms: u64, system: &'s mut System) -> Self {
        Self { schedule, time_ms, last: system.due.entry(schedule.number).or_default(), laps: 0 }
    }

    /// The record whose turn it is.
    fn next(&mut self, calls: &mut Calls<'_>) -> Result<Option<Vec<u8>>, Fault> {
        if let Some(next) = first_due(calls, &self.schedule, Listed::read(&mut &self.last[..]), self.time_ms)?
        {
            return Ok(Some(next));
        }
        self.laps += 1;
        if self.laps > MAX_LAPS { Ok(None) } else { first_due(calls, &self.schedule, None, self.time_ms) }
    }

    fn lead(mut self, calls: &mut Calls<'_>, has_room: impl Fn(u64) -> bool) -> Result<Due, Fault> {
        let mut due = Due { schedule: self.schedule.number, passed: 0, skipped: Vec::new() };
        // A record gets one try in a block, unless its calls succeed.
        let (mut tried, mut useful_lap) = (BTreeSet::new(), 0);
        while let Some(record) = self.next(calls)?
            && self.laps <= useful_lap + 1
        {
            *self.last = record;
            let ran = (!tried.contains(self.last)).then(|| calls.run_alone(Signer::Schedule, &self.call()));
            match ran.transpose()?.and_then(Result::ok) {
                Some(Outcome::Succeeded) => useful_lap = self.laps,
                outcome => {
                    tried.insert(self.last.clone());
                    due.skipped.extend(outcome.is_none().then_some(due.passed));
                }
            }
            due.passed += 1;
            let is_full = due.passed == MAX_PASSED || due.skipped.len() == MAX_SKIPPED;
            if is_full || !has_room(calls.tally.weight + SKIP_WEIGHT * due.skipped.len() as u64) {
                break;
            }
        }
        Ok(due)
    }

    /// The text of the call for the record that it passed last.
    fn call(&self) -> String {
        call_for(&self.schedule, listed(self.last).place)
    }
}

fn call_for(schedule: &Register, place: PlaceRef<'_>) -> String {
    let [schedule, account] = [schedule.name(), place.account].map(serde_json::Value::from);
    let entry = place.entry.map(|key| format!(r#","entry":"{}""#, hex::encode(key))).unwrap_or_default();
    format!(r#"{{"{KIND}":{{"schedule":{schedule},"account":{account}{entry}}}}}"#)
}

/// What some scheduled calls would do.
pub struct TriedDue {
    /// For each call its outcome, unless it would have to wait.
    pub outcomes: Vec<Option<Outcome>>,
    /// What those that succeed read and write.
    pub trace: Vec<Traced>,
    /// The state with the accounts that they leave.
    pub state: State,
}

impl State {
    /// The schedules that run, each with the number of its records.
    pub fn schedules(&self) -> Result<Vec<(Register, u64)>, Fault> {
        let size = |it: Register| Ok((it, self.tree().totals_under(Range::Cells, &[it.number])?.items));
        complete(self.system()).map(size).collect()
    }

    /// The time and the call of the record that has so many `earlier` ones in a schedule.
    pub fn scheduled_call(&self, schedule: Register, earlier: u64) -> Result<Option<(u64, String)>, Fault> {
        let tree = self.tree();
        let first =
            tree.totals(Range::Cells).items - tree.totals_from(Range::Cells, &[schedule.number])?.items;
        let cell = tree.nth(Range::Cells, first + earlier)?.filter(|(key, _)| key[0] == schedule.number);
        let record = cell.and_then(|(key, _)| registers::listed(tree, schedule, &key).next()).transpose()?;
        Ok(record.map(|it| {
            let place = PlaceRef { account: &it.account, entry: it.entry.as_deref() };
            (due_ms(Listed { key: &it.cell[1..], place }), call_for(&schedule, place))
        }))
    }

    /// Runs scheduled calls at this time, outside any block.
    pub fn try_scheduled(&self, time_ms: u64, texts: &[String]) -> Result<TriedDue, Fault> {
        self.trying_at(time_ms, |mut calls| {
            calls.tally.trace = Some(Vec::new());
            let outcomes = texts.iter().map(|call| Ok(calls.run_alone(Signer::Schedule, call)?.ok()));
            let outcomes = outcomes.collect::<Result<_, Fault>>()?;
            let trace = calls.tally.trace.take().unwrap_or_default();
            Ok(TriedDue { outcomes, trace, state: self.with_tree(calls.finish()?.tree) })
        })
    }

    /// The record that has been due the longest at `time_ms`, in each schedule that has one.
    pub fn due_by(&self, time_ms: u64) -> Result<Vec<Overdue>, Fault> {
        let mut overdue = Vec::new();
        for schedule in complete(self.system()) {
            if let Some(record) = self.trying(|calls| first_due(calls, &schedule, None, time_ms))? {
                overdue.push(Overdue {
                    schedule: schedule.name().into(),
                    late_ms: time_ms - due_ms(listed(&record)),
                });
            }
        }
        Ok(overdue)
    }
}

/// The schedules that are not being built.
fn complete(system: &System) -> impl Iterator<Item = Register> {
    let all = system.registers().iter().copied();
    all.filter(|it| system.rules().runs_due_calls && it.is_due() && !system.is_building(it.number))
}

/// Finding a record weighs nothing by itself, since its call weighs as much as if it had a signature.
fn first_due(
    calls: &mut Calls<'_>,
    schedule: &Register,
    after: Option<Listed<'_>>,
    time_ms: u64,
) -> Result<Option<Vec<u8>>, Fault> {
    Ok(calls.ledger.next_listed(schedule, after)?.filter(|record| due_ms(listed(record)) <= time_ms))
}

fn listed(mut record: &[u8]) -> Listed<'_> {
    Listed::read(&mut record).expect("the index gave it")
}

fn due_ms(record: Listed<'_>) -> u64 {
    u64::from_be_bytes(*record.key.first_chunk().expect("a schedule's keys have 8 bytes or more"))
}
