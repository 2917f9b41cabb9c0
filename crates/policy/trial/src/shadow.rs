//! The shadow run: each call of a finalized block, under the running code and under the candidate.
//!
//! The two must end alike, and the candidate must write the conversion of what the running code wrote. A call that the
//! running code cannot read, on which it breaks down, or which waits for a confirmation, is left out. It has no meaning
//! yet that an upgrade could change, and any member could send one to block every upgrade that adds a call or mends a bug.
//!
//! A return is meant to change outcomes, so its shadow run only takes back what the running code writes. So is a
//! rollback, whose author could declare nothing about a later module, so its differences are only shown.

use crate::{
    Log,
    candidate::{Candidate, Code, FAILS, Worker, record_in_words},
    fork::{Bodies, Fork, Stopped, SubKey, View},
};
use bytes::Bytes;
use std::collections::BTreeMap;
use stepwise_engine::{
    Fault, Inverse, Reverter, State,
    registers::{Counter, Effects},
};
use stepwise_inspect::{Item, Problem, accepts_in_call, changed_outcome};
use stepwise_types::{
    Block, Hash, PublicKey, Transaction,
    postings::{Origin, Postings},
    reason::Reason,
};
use stepwise_vm::{Failure, Instance, Signer, Stop, Writes};

/// About what one step weighs.
pub const STEP_WEIGHT: u64 = 10_000_000;

/// What a call weighs beside its gas and its conversions.
const CALL_WEIGHT: u64 = 20_000;

/// What the conversions for one signer's calls may weigh in a block, and how much more for each call. Further calls
/// are left out, so that a member with large accounts cannot make the run skip whole blocks.
const SIGNER_WEIGHT: u64 = 4 * STEP_WEIGHT;
const SIGNER_WEIGHT_PER_CALL: u64 = 5 * CALL_WEIGHT;

/// This only sizes the steps, so a rough figure will do.
const GAS_PER_WEIGHT: u64 = 10;

/// The calls of one block that are still to be repeated.
pub struct Shadow {
    fork: Fork,
    calls: std::vec::IntoIter<Call>,
    chain_id: Hash,
    checks_totals: bool,
    /// What each member's conversions may still weigh. The schedules count as one more.
    shares: BTreeMap<Option<PublicKey>, i64>,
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

    fn member(&self) -> Option<PublicKey> {
        match self {
            Self::Signed(transaction) => Some(transaction.signer),
            Self::Scheduled(_) => None,
        }
    }

    /// Whether it belongs to a schedule that this code lacks.
    fn is_retired_by(&self, code: &Code) -> bool {
        let Self::Scheduled(text) = self else { return false };
        let call: serde_json::Value = serde_json::from_str(text).unwrap_or_default();
        !code
            .runtime
            .manifest()
            .registers
            .iter()
            .any(|it| it.is_due() && call["due"]["schedule"] == it.name())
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
        Self {
            fork: Fork::new(parent.tree().clone(), parent.system().layout, block),
            calls: Vec::from_iter(scheduled.chain(body.transactions.into_iter().map(Call::Signed)))
                .into_iter(),
            chain_id: *parent.chain_id(),
            checks_totals: parent.rules().checks_totals,
            shares: BTreeMap::new(),
        }
    }

    /// Repeats some calls, and says whether the block is done.
    pub fn step(&mut self, candidate: &Candidate, log: &mut Log) -> Result<bool, Fault> {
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
        while worker.weight + (runners[0].gas + runners[1].gas) / GAS_PER_WEIGHT < STEP_WEIGHT {
            let Some(call) = self.calls.next() else {
                log.add_block(self.fork.block.height);
                return Ok(true);
            };
            worker.weight += CALL_WEIGHT;
            self.fork.tidy();
            let share = self.shares.get(&call.member()).unwrap_or(&(SIGNER_WEIGHT as i64))
                + SIGNER_WEIGHT_PER_CALL as i64;
            let start = worker.weight;
            let compared = self.compare(&mut worker, &mut runners, &call, share > 0);
            self.shares.insert(call.member(), share - (worker.weight - start) as i64);
            let problems = match compared {
                Ok(Some(problems)) => problems,
                Err(Stopped::Failed(account, problem)) => vec![within(&account, problem)],
                Ok(None) | Err(Stopped::Waits) => {
                    log.coverage.skipped_calls += 1;
                    continue;
                }
                Err(Stopped::Fault(fault)) => return Err(fault),
            };
            log.coverage.calls += 1;
            for problem in problems {
                if problem.kind == FAILS || !accepts_in_call(candidate.accepted(), call.text(), &problem.kind)
                {
                    let name = match &call {
                        Call::Signed(transaction) => {
                            format!("transaction {}", transaction.id(&self.chain_id))
                        }
                        Call::Scheduled(text) => format!("the scheduled call {text}"),
                    };
                    let place = format!("{name} of block {}", self.fork.block.height);
                    let mut finding = candidate.finding(place, problem);
                    finding.blocks &= !candidate.is_rollback;
                    log.add(finding);
                }
            }
        }
        Ok(false)
    }

    /// The differences in one call, unless it is left out.
    fn compare(
        &mut self,
        worker: &mut Worker,
        [old, new]: &mut [Runner; 2],
        call: &Call,
        has_share: bool,
    ) -> Result<Option<Vec<Problem>>, Stopped> {
        let was = old.run(call, &mut View::new(&mut self.fork, None))?;
        if let Err(failure) = &was {
            let broke_down = !matches!(failure, Failure::Rejected(_));
            let unconfirmed = Reason::Provisional.with(&[&""]);
            let is_held_back = matches!(failure, Failure::Rejected(why) if why.starts_with(&unconfirmed));
            if broke_down || is_held_back || old.instance.prepare(call.text())?.result.is_err() {
                return Ok(None);
            }
        }
        let candidate = worker.candidate;
        let is_tried = has_share && candidate.undone.is_none() && !call.is_retired_by(&candidate.new);
        let tried = is_tried.then(|| self.try_candidate(worker, new, call, &was));
        if let Ok(writes) = &was {
            self.fork.write(writes, candidate.folds())?;
            self.fork.books.keep(&old.effects);
        }
        if let Some(undone) = &candidate.undone {
            let mut found = Vec::new();
            for (place, _) in was.iter().flatten() {
                let written = self.fork.record(&place.account, place.entry.as_deref())?;
                let problems = undone.try_items(worker, &place.account, written.as_slice())?;
                found.extend(problems.into_iter().map(|it| within(&place.account, it)));
            }
            return Ok(Some(found));
        }
        let Some(tried) = tried else { return Ok(None) };
        let written = match tried? {
            Ok(written) => written,
            Err(outcome) => return Ok(Some(vec![outcome])),
        };
        let mut found = Vec::new();
        for Written { account, keys, bodies } in written {
            let mut problems = Vec::new();
            let all = self.fork.convert(worker, &account, &keys, Some(&mut problems))?;
            let wanted = keys.iter().filter_map(|key| all.get_key_value(key));
            let expected = if candidate.folds() { items(all) } else { items(wanted) };
            if let Some(upgrade) = candidate.upgrade.as_ref() {
                problems.extend(upgrade.new_description().diverging(&account, &expected, &items(&bodies)));
            }
            found.extend(problems.into_iter().map(|it| within(&account, it)));
        }
        Ok(Some(found))
    }

    /// What the candidate leaves in the records that either module writes, or how its outcome differs.
    fn try_candidate(
        &mut self,
        worker: &mut Worker,
        new: &mut Runner,
        call: &Call,
        was: &Result<Writes, Failure>,
    ) -> Result<Result<Vec<Written>, Problem>, Stopped> {
        let is = new.run(call, &mut View::new(&mut self.fork, Some(worker)))?;
        let errors = [was, &is].map(|it| it.as_ref().err().map(Failure::to_string));
        if let Some(problem) = changed_outcome(errors[0].as_deref(), errors[1].as_deref()) {
            return Ok(Err(problem));
        }
        let mut places = Vec::from_iter(was.iter().chain(&is).flatten().map(|(place, _)| place));
        places.sort_unstable();
        places.dedup();
        let mut written = Vec::new();
        for own in places.chunk_by(|one, other| one.account == other.account) {
            let (account, keys) =
                (own[0].account.clone(), Vec::from_iter(own.iter().map(|it| it.entry.clone())));
            written.push(Written { bodies: self.fork.converted(worker, &account, &keys)?, account, keys });
        }
        for (place, body) in is.into_iter().flatten() {
            let own = written.partition_point(|it| it.account < place.account);
            match body {
                Some(body) => written[own].bodies.insert(place.entry, body.into()),
                None => written[own].bodies.remove(&place.entry),
            };
        }
        Ok(Ok(written))
    }
}

/// The keys that either module wrote in an account, and the candidate's records after its call.
struct Written {
    account: String,
    keys: Vec<SubKey>,
    bodies: Bodies,
}

impl Runner {
    /// Runs a call with the host's checks, as a block would.
    fn run(&mut self, call: &Call, view: &mut View) -> Result<Result<Writes, Failure>, Stopped> {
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

fn items<'a>(bodies: impl IntoIterator<Item = (&'a SubKey, &'a Bytes)>) -> Vec<Item<'a>> {
    bodies.into_iter().map(|(key, body)| Item { key: key.as_deref(), body }).collect()
}

fn within(account: &str, problem: Problem) -> Problem {
    let reason = format!("in {}, {}", record_in_words(account, problem.key.as_deref()), problem.reason);
    Problem { reason, ..problem }
}
