//! The shadow run: each call of a finalized block, under the running code and under the candidate.
//!
//! The two must end alike, and the candidate must write the conversion of what the running code wrote. A call that the
//! running code cannot read, on which it breaks down, or which waits for a confirmation, is left out. It has no meaning
//! yet that an upgrade could change, and any member could send one to block every upgrade that adds a call or mends a bug.
//!
//! Any other call that is not compared is counted as *uncompared*, and the verdict says so.
//!
//! A return is meant to change outcomes, so its shadow run only takes back what the running code writes. So is a
//! rollback, whose author could declare nothing about a later module, so its differences are only shown.

use crate::{
    candidate::{Candidate, Code, FAILS, Worker, record_in_words},
    converted::Excerpt,
    count::Counted,
    fork::{Fork, Stopped},
    vacancy::Vacancy,
    view::View,
};
use foldhash::fast::RandomState;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use stepwise_engine::{
    DUE_KIND, Fault, Inverse, Reads, Reverter, State,
    registers::{Counter, Effects},
};
use stepwise_inspect::{Item, Problem, accepts_in_call, changed_outcome};
use stepwise_types::{
    Block, Hash, Height, PublicKey, Transaction,
    api::TrialFinding,
    postings::{Origin, Postings},
    reason::Reason,
};
use stepwise_vm::{Failure, Instance, Place, Signer, Stop, Writes};

/// About what one step weighs.
pub const STEP_WEIGHT: u64 = 10_000_000;

/// What a call weighs beside its gas and its conversions.
const CALL_WEIGHT: u64 = 20_000;

/// What the conversions for one signer's calls of one kind may weigh in a block, and how much more for each call. Further
/// calls stay uncompared, so that a member with large accounts cannot keep the run from catching up.
const SIGNER_WEIGHT: u64 = 4 * STEP_WEIGHT;
const SIGNER_WEIGHT_PER_CALL: u64 = 5 * CALL_WEIGHT;

/// A kind is *rare* in a block with so few of its calls. In a fold, those may convert accounts of so many times the usual size,
/// but not in a hurry.
const RARE_CALLS: usize = 16;
const RARE_ROOM: usize = 16;

/// In a hurry, about so many calls of each kind are compared, and so all of a kind that has no more.
const HURRIED_CALLS: usize = 256;

/// This only sizes the steps, so a rough figure will do.
const GAS_PER_WEIGHT: u64 = 10;

/// The calls of one block, and how far they have been repeated.
pub struct Shadow {
    fork: Fork,
    calls: Vec<Numbered>,
    /// How many calls each kind has.
    kinds: Vec<usize>,
    next: usize,
    chain_id: Hash,
    checks_totals: bool,
    /// What each member's conversions for each kind may still weigh. The schedules count as one more member.
    shares: HashMap<(Option<PublicKey>, usize), i64, RandomState>,
    /// Whether its calls run on another state than the block's parent.
    pub is_displaced: bool,
    /// In a further pass, the places of the only calls to compare.
    only: Option<BTreeSet<usize>>,
    /// Whether it only samples the common kinds, to catch up.
    pub is_hurried: bool,
    /// The places of the calls that are put off, and the numbers of the new registers that they need.
    waiting: BTreeSet<usize>,
    pub needs: BTreeSet<u8>,
}

/// What became of the calls of one step.
#[derive(Default)]
pub struct Repeated {
    pub compared: u64,
    /// Those that mean nothing which an upgrade could change.
    pub exempt: u64,
    pub uncompared: u64,
    /// Those of all three that an earlier pass left uncompared.
    pub retried: u64,
    pub findings: Vec<TrialFinding>,
}

/// What became of one call.
enum Compared {
    With(Vec<Problem>),
    Exempt,
    /// Its signer has had its share, or it is put off.
    Unaffordable,
}

/// A call, with the number of its kind and how many of that kind precede it in the block.
struct Numbered {
    call: Call,
    kind: usize,
    earlier: usize,
}

enum Call {
    Signed(Transaction),
    Scheduled(String),
}

impl Call {
    fn text(&self) -> &str {
        match self {
            Self::Signed(transaction) => &transaction.call,
            Self::Scheduled(text) => text,
        }
    }

    /// The name of its schedule, if it has one.
    fn schedule(&self) -> Option<String> {
        let Self::Scheduled(text) = self else { return None };
        let call: serde_json::Value = serde_json::from_str(text).unwrap_or_default();
        Some(call[DUE_KIND]["schedule"].as_str().unwrap_or_default().to_owned())
    }

    /// Each schedule's calls are a kind of their own.
    fn kind(&self) -> (String, Option<String>) {
        (self.name(), self.schedule())
    }

    /// The name at its top, however that is escaped. Any text will do for a call that no module can read.
    fn name(&self) -> String {
        let name = self.text().find('"').map_or("", |at| &self.text()[at..]);
        serde_json::Deserializer::from_str(name).into_iter().next().and_then(Result::ok).unwrap_or_default()
    }

    fn member(&self) -> Option<PublicKey> {
        match self {
            Self::Signed(transaction) => Some(transaction.signer),
            Self::Scheduled(_) => None,
        }
    }

    /// Whether it belongs to a schedule that this code lacks.
    fn is_retired_by(&self, code: &Code) -> bool {
        let registers = &code.runtime.manifest().registers;
        self.schedule().is_some_and(|name| !registers.iter().any(|it| it.is_due() && it.name() == name))
    }
}

/// One module's instances.
struct Runner {
    instance: Instance,
    reverter: Option<Reverter>,
    counter: Counter,
    /// Those of the last call, if it succeeded.
    effects: Effects,
    checks_totals: bool,
    gas: u64,
}

impl Shadow {
    pub fn new(parent: &State, Block { header, body }: Block, postings: &Postings) -> Self {
        let scheduled = postings.calls().map_while(Result::ok).filter(|it| it.origin == Origin::Schedule);
        let scheduled = scheduled.filter_map(|it| Some(Call::Scheduled(it.unsigned?.0)));
        let block = stepwise_vm::Block { height: header.height, time_ms: header.time_ms };
        let (mut numbers, mut kinds, mut calls) = (BTreeMap::<_, usize>::new(), Vec::new(), Vec::new());
        for call in scheduled.chain(body.transactions.into_iter().map(Call::Signed)) {
            let name = call.kind();
            let kind = numbers.get(&name).copied().unwrap_or(kinds.len());
            if kind == kinds.len() {
                numbers.insert(name, kind);
                kinds.push(0);
            }
            calls.push(Numbered { call, kind, earlier: kinds[kind] });
            kinds[kind] += 1;
        }
        let is_parent = parent.height() + 1 == header.height;
        let reads = if is_parent { parent.take_reads() } else { Reads::default() };
        Self {
            fork: Fork::new(parent.tree().clone(), parent.system().layout, block, reads.into()),
            is_displaced: !is_parent && !calls.is_empty(),
            calls,
            kinds,
            next: 0,
            chain_id: *parent.chain_id(),
            checks_totals: parent.rules().checks_totals,
            shares: HashMap::default(),
            only: None,
            is_hurried: false,
            waiting: BTreeSet::new(),
            needs: BTreeSet::new(),
        }
    }

    pub fn height(&self) -> Height {
        self.fork.block.height
    }

    pub fn parent(&self) -> &stepwise_state::Tree {
        &self.fork.parent.tree
    }

    pub fn is_first_pass(&self) -> bool {
        self.only.is_none()
    }

    pub fn has_begun(&self) -> bool {
        self.next > 0
    }

    pub fn is_done(&self) -> bool {
        self.next == self.calls.len()
    }

    /// Gives it the new registers of its parent state, before it has begun.
    pub fn read_from(&mut self, counted: Counted) {
        self.fork.counted = Some(counted);
    }

    /// Tells it which accounts have no entries in its parent state.
    pub fn rely_on(&mut self, vacancy: Vacancy) {
        self.fork.parent.vacancy = Some(vacancy);
    }

    /// A further pass for the calls that were put off, if any were.
    pub fn again(mut self) -> Option<Self> {
        let only = Some(std::mem::take(&mut self.waiting)).filter(|it| !it.is_empty())?;
        Some(Self {
            fork: self.fork.afresh(),
            next: 0,
            shares: HashMap::default(),
            only: Some(only),
            is_hurried: false,
            ..self
        })
    }

    /// Repeats calls of about this `weight`.
    pub fn step(&mut self, candidate: &Candidate, weight: u64) -> Result<Repeated, Fault> {
        if !self.has_begun() {
            self.fork.begin()?;
        }
        self.fork.converts_ahead = !self.is_hurried;
        let calls = std::mem::take(&mut self.calls);
        let repeated = self.repeat(&calls, candidate, weight);
        self.calls = calls;
        repeated
    }

    fn repeat(&mut self, calls: &[Numbered], candidate: &Candidate, weight: u64) -> Result<Repeated, Fault> {
        let runner = |Code { runtime, inverse, definers }: &Code| {
            let reverter = inverse.as_ref().map(Inverse::reverter).transpose()?;
            Ok::<_, Fault>(Runner {
                instance: runtime.instance()?,
                reverter,
                counter: Counter::new(definers)?,
                effects: Effects::default(),
                checks_totals: self.checks_totals,
                gas: 0,
            })
        };
        let (mut worker, mut runners) =
            (candidate.worker()?, [runner(&candidate.old)?, runner(&candidate.new)?]);
        let mut repeated = Repeated::default();
        while worker.weight + (runners[0].gas + runners[1].gas) / GAS_PER_WEIGHT < weight
            && let Some(Numbered { call, kind, earlier }) = calls.get(self.next)
        {
            let place = self.next;
            self.next += 1;
            worker.weight += CALL_WEIGHT;
            self.fork.tidy();
            let is_rare = self.kinds[*kind] <= RARE_CALLS;
            self.fork.room = if is_rare && !self.is_hurried { RARE_ROOM } else { 1 };
            let is_due = self.only.as_ref().is_none_or(|only| only.contains(&place));
            let stride = self.kinds[*kind].div_ceil(HURRIED_CALLS);
            let is_put_off = self.is_hurried && !earlier.is_multiple_of(stride);
            let (payer, start) = ((call.member(), *kind), worker.weight - worker.weight_ahead);
            let share =
                self.shares.get(&payer).unwrap_or(&(SIGNER_WEIGHT as i64)) + SIGNER_WEIGHT_PER_CALL as i64;
            let compared = self.compare(&mut worker, &mut runners, call, is_due && !is_put_off && share > 0);
            self.shares.insert(payer, share - (worker.weight - worker.weight_ahead - start) as i64);
            repeated.retried += u64::from(is_due && !self.is_first_pass());
            let problems = match compared {
                Err(Stopped::Fault(fault)) => return Err(fault),
                _ if !is_due => continue,
                Ok(Compared::With(problems)) => problems,
                Err(Stopped::Failed(account, problem)) => vec![within(&account, problem)],
                Ok(Compared::Exempt) => {
                    repeated.exempt += 1;
                    continue;
                }
                Err(Stopped::Uncounted(register)) => {
                    self.waiting.insert(place);
                    self.needs.insert(register);
                    repeated.uncompared += 1;
                    continue;
                }
                Ok(Compared::Unaffordable) | Err(Stopped::TooLarge) => {
                    self.waiting.extend((is_put_off || (is_rare && self.is_hurried)).then_some(place));
                    repeated.uncompared += 1;
                    continue;
                }
            };
            repeated.compared += 1;
            repeated.findings.extend(problems.into_iter().filter_map(|it| self.finding(candidate, call, it)));
        }
        Ok(repeated)
    }

    /// Nothing, if the author has declared the problem.
    fn finding(&self, candidate: &Candidate, call: &Call, problem: Problem) -> Option<TrialFinding> {
        if problem.kind != FAILS && accepts_in_call(candidate.accepted(), call.text(), &problem.kind) {
            return None;
        }
        let name = match call {
            Call::Signed(transaction) => format!("transaction {}", transaction.id(&self.chain_id)),
            Call::Scheduled(text) => format!("the scheduled call {text}"),
        };
        let finding = candidate.finding(format!("{name} of block {}", self.height()), problem);
        Some(TrialFinding { blocks: finding.blocks && !candidate.is_rollback, ..finding })
    }

    /// Runs a call under the running code, and under the candidate too if it `is_affordable`.
    fn compare(
        &mut self,
        worker: &mut Worker,
        [old, new]: &mut [Runner; 2],
        call: &Call,
        is_affordable: bool,
    ) -> Result<Compared, Stopped> {
        let was = old.run(call, &mut View::new(&mut self.fork, None))?;
        if let Err(failure) = &was {
            let broke_down = !matches!(failure, Failure::Rejected(_));
            let unconfirmed = Reason::Provisional.with(&[&""]);
            let is_held_back = matches!(failure, Failure::Rejected(why) if why.starts_with(&unconfirmed));
            if broke_down || is_held_back || old.instance.prepare(call.text())?.result.is_err() {
                return Ok(Compared::Exempt);
            }
        }
        let candidate = worker.candidate;
        let is_retired = call.is_retired_by(&candidate.new);
        let is_tried = is_affordable && candidate.undone.is_none() && !is_retired;
        let is = is_tried.then(|| new.run(call, &mut View::new(&mut self.fork, Some(worker))));
        let tried = match is {
            Some(Ok(ref is)) => Some(self.prepare_comparison(worker, &was, is)),
            Some(Err(stopped)) => Some(Err(stopped)),
            None => None,
        };
        if let Ok(writes) = &was {
            self.fork.write(worker, writes)?;
            self.fork.books.keep(&old.effects);
        }
        if let Some(undone) = &candidate.undone {
            let mut found = Vec::new();
            for (place, _) in was.iter().flatten() {
                let written = self.fork.record(&place.account, place.entry.as_deref())?;
                let problems = undone.try_items(worker, &place.account, written.as_slice())?;
                found.extend(problems.into_iter().map(|it| within(&place.account, it)));
            }
            return Ok(Compared::With(found));
        }
        let Some(tried) = tried else {
            return Ok(if is_retired { Compared::Exempt } else { Compared::Unaffordable });
        };
        let Tried { writes, places, before } = match tried? {
            Ok(tried) => tried,
            Err(outcome) => return Ok(Compared::With(vec![outcome])),
        };
        let mut found = Vec::new();
        for (places, before) in by_account(&places).zip(&before) {
            let (account, mut problems) = (&places[0].account, Vec::new());
            let after = self.fork.converted(worker, places, Some(&mut problems))?;
            if let Some(upgrade) = candidate.upgrade.as_ref() {
                let left = overlaid(before.records()?, writes.iter().filter(|it| it.0.account == *account));
                problems.extend(upgrade.new_description().diverging(account, &after.records()?, &left));
            }
            found.extend(problems.into_iter().map(|it| within(account, it)));
        }
        Ok(Compared::With(found))
    }

    /// What the candidate's writes are held against, before the fork takes the running code's. Or else how its outcome differs.
    fn prepare_comparison<'a>(
        &mut self,
        worker: &mut Worker,
        was: &'a Ran,
        is: &'a Ran,
    ) -> Result<Result<Tried<'a>, Problem>, Stopped> {
        let errors = [was, is].map(|it| it.as_ref().err().map(Failure::to_string));
        if let Some(problem) = changed_outcome(errors[0].as_deref(), errors[1].as_deref()) {
            return Ok(Err(problem));
        }
        let mut places = Vec::from_iter(was.iter().chain(is).flatten().map(|(place, _)| place));
        places.sort_unstable();
        places.dedup();
        let before = by_account(&places).map(|own| self.fork.converted(worker, own, None));
        let before = before.collect::<Result<_, _>>()?;
        Ok(Ok(Tried { writes: is.as_deref().unwrap_or_default(), places, before }))
    }
}

/// A call that has ended alike under both modules.
struct Tried<'a> {
    /// The candidate's.
    writes: &'a [(Place, Option<Vec<u8>>)],
    /// Those that either module writes, in order.
    places: Vec<&'a Place>,
    /// For each of their accounts, what the candidate would have read before the call.
    before: Vec<Excerpt<'a>>,
}

/// A call's writes under one module, or its failure.
type Ran = Result<Writes, Failure>;

fn by_account<'a, 'p>(places: &'a [&'p Place]) -> impl Iterator<Item = &'a [&'p Place]> {
    places.chunk_by(|one, other| one.account == other.account)
}

/// Some sorted `records` of an account, after these `writes` to it.
fn overlaid<'a>(
    mut records: Vec<Item<'a>>,
    writes: impl Iterator<Item = &'a (Place, Option<Vec<u8>>)>,
) -> Vec<Item<'a>> {
    for (place, body) in writes {
        let key = place.entry.as_deref();
        match (records.binary_search_by_key(&key, |it| it.key), body) {
            (Ok(at), Some(body)) => records[at].body = body,
            (Err(at), Some(body)) => records.insert(at, Item { key, body }),
            (Ok(at), None) => _ = records.remove(at),
            (Err(_), None) => {}
        }
    }
    records
}

impl Runner {
    /// Runs a call with the host's checks, as a block would.
    fn run(&mut self, call: &Call, view: &mut View) -> Result<Ran, Stopped> {
        let (signer, runtime) =
            (call.member().map_or(Signer::Schedule, Signer::Member), self.instance.runtime().clone());
        let ran = self
            .instance
            .execute_in_place(signer, call.text(), view, self.checks_totals)
            .map_err(|stop| stopped(stop, view))?;
        self.gas += ran.gas;
        if let (Some(reverter), Ok(writes)) = (&mut self.reverter, &ran.result)
            && let Err(failure) = reverter.check_writes(&runtime, writes)?.result
        {
            return Ok(Err(failure));
        }
        if let Ok(writes) = ran.result {
            let counted =
                self.counter.effects(writes, view, &mut self.effects).map_err(|stop| stopped(stop, view))?;
            if let Some(failure) = counted.result.err().or(view.judge(&self.effects)?) {
                return Ok(Err(failure));
            }
        }
        Ok(ran.result.map(stepwise_vm::WriteSet::owned))
    }
}

fn stopped(stop: Stop, view: &mut View) -> Stopped {
    match stop {
        Stop::Aborted => view.stopped.take().expect("only the view stops a call"),
        Stop::Fault(fault) => fault.into(),
    }
}

fn within(account: &str, problem: Problem) -> Problem {
    let reason = format!("in {}, {}", record_in_words(account, problem.key.as_deref()), problem.reason);
    Problem { reason, ..problem }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_name_is_one_kind() {
        for text in [r#"{"transfer":{}}"#, r#" { "\u0074ransfe\u0072" : {}}"#] {
            assert_eq!(Call::Scheduled(text.into()).name(), "transfer");
        }
    }

    #[test]
    fn each_schedule_is_a_kind() {
        let kind = |schedule: &str, account: &str| {
            Call::Scheduled(format!(r#"{{"due":{{"schedule":"{schedule}","account":"{account}"}}}}"#)).kind()
        };
        assert_eq!(kind("expiry", "a1"), kind("expiry", "a2"));
        assert_ne!(kind("expiry", "a1"), kind("interest", "a1"));
    }
}
