//! Prepares the correction of a conversion that kept the money and was wrong.

pub(crate) mod calls;
mod counts;
mod effects;
pub(crate) mod history;
#[cfg(test)]
mod tests;
pub(crate) mod unfinished;

pub use calls::WrongRecords;

use crate::{
    Error, Finding, Findings,
    compare::{NO_SCHEMA, description_of},
    folder::Folder,
    migrate::{reference, rivals::Rivals},
    remote::{Remote, Unusable},
    report::{show_not_covered, show_verdict},
    verify::meaning::Judging,
    verify::{Meaning, Modules},
};
use calls::Record;
use counts::{Miscounts, share_an_account};
use effects::Effects;
use history::{History, state_at};
use indicatif::HumanCount;
use rayon::prelude::*;
use serde::Serialize;
use std::{fmt, path::PathBuf, sync::Arc};
use stepwise_chain::{Snapshot, Source};
use stepwise_client::correction::{CorrectionWriter, Seen};
use stepwise_engine::{Bodies, State, authorized_corrections};
use stepwise_inspect::Description;
use stepwise_state::{Store, Writing};
use stepwise_types::{
    Hash, Height,
    correction::{Correcting, Correction, call_of},
    governance::Ceiling,
};
use stepwise_vm::Runtime;

/// The calls that are tried side by side.
const TRIED_TOGETHER: usize = 256;

/// The folders of [`prepare_correction`].
#[derive(Clone, Debug, clap::Args)]
pub struct CorrectionOptions {
    /// A snapshot from before the wrong conversion was enacted, or the genesis folder. A node must hold the blocks from there to the recent one
    #[arg(long, value_name = "DIR")]
    pub before: PathBuf,
    /// A recent snapshot, on which every call is tried
    #[arg(long, value_name = "DIR")]
    pub snapshot: PathBuf,
    /// A new file for the calls
    #[arg(long, value_name = "FILE")]
    pub out: PathBuf,
    /// Where to keep a working copy of the earlier snapshot [default: beside it]
    #[arg(long, value_name = "DIR")]
    pub scratch: Option<PathBuf>,
    /// A kind of change that the upgrade or this module is meant to bring, as the report names it. Repeat it for each
    #[arg(long = "accept", value_name = "KIND")]
    pub accepted: Vec<String>,
}

/// The report of [`prepare_correction`].
#[derive(Clone, Debug, Serialize)]
pub struct Prepared {
    /// Whether there is something to correct, and every check held. Otherwise nothing was written.
    pub passed: bool,
    /// Why not.
    pub problems: Vec<String>,
    /// What could still make the correction inexact.
    pub warnings: Vec<String>,
    /// What a pass says nothing about.
    pub not_covered: Vec<String>,
    /// What the operators would authorize.
    pub terms: Correction,
    /// What its calls correct.
    #[serde(flatten)]
    pub wrong: WrongRecords,
    /// The ledger of H-1 under the old code, against the same as the module converts it.
    pub meaning: Meaning,
    /// The calls that fail on the recent snapshot, each under its first account.
    pub failing_calls: Findings,
    /// The calls that could not be tried, since they need an account that is parked or waits for its fold.
    pub untried_calls: u64,
}

/// Computes the calls that give every record of the latest migration what `code` would have made of it.
/// It must be called in a tokio runtime's context, on a thread that may block.
pub fn prepare_correction(
    code: &[u8],
    nodes: Vec<Arc<dyn Source>>,
    options: &CorrectionOptions,
) -> Result<Prepared, Error> {
    let (recent, right) = (Snapshot::open(&options.snapshot, crate::runtimes())?, crate::compile(code)?);
    let now = recent.state();
    let refuse = |cause: &str| Error::Refused(cause.to_owned());
    let other_layouts =
        || refuse("the module must convert from and to the layouts of the snapshot's latest migration");
    let (migration, _) = Rivals::of(now, &right)?.ok_or_else(other_layouts)?;
    let enactment_height = migration.enacted_at;
    if !takes_corrections(&right)? {
        return Err(refuse(
            "the module has no call `correct`; \"Correct a wrong conversion\" in the guide adds it",
        ));
    }
    let failed = || Error::io(format!("cannot write {}", options.out.display()));
    let mut file = CorrectionWriter::create(&options.out).map_err(failed())?;

    let earlier = Snapshot::open(&options.before, crate::runtimes())?;
    if earlier.state().height() >= enactment_height {
        let (own, most) = (earlier.state().height(), enactment_height - 1);
        return Err(refuse(&format!(
            "the earlier snapshot is of height {own}; use one of height {most} or lower"
        )));
    }
    let scratch = || {
        Folder::beside(
            &earlier,
            options.scratch.as_deref(),
            crate::migrate::reference::room_to_replay(&earlier),
        )
    };
    let connect = || Remote::connect(nodes.clone(), Some(*now.chain_id()));
    // An authorized correction that is not settled can only be written again, as it was before its motion.
    let open =
        now.system().open_correction().filter(|it| it.done() > 0 || it.terms.code_hash == right.hash());
    if let Some(open) = open.filter(|open| open.terms.code_hash != right.hash()) {
        return Err(refuse(&format!(
            "{} of the {} calls of an earlier correction have run, and no other fits the records of both kinds. \
             Propose and send its file again, and prepare this one on a snapshot from after that",
            open.done(),
            open.terms.calls
        )));
    }
    let past = Past::read(now, open, (&earlier, &connect()?), &scratch)?;
    let rivals = Rivals::after(now, migration, past.corrected_by, &right)?.ok_or_else(other_layouts)?;
    let scratch = scratch()?;
    let before = state_at(enactment_height - 1, &earlier, connect, &scratch).map_err(Unusable::into_error)?;
    if before.chain_id() != now.chain_id() {
        return Err(refuse("the two snapshots and the node are not all of one chain"));
    }

    let fork = reference::fork(&recent, &scratch, "calls", Writing::Least)?.store;
    let enacting = now
        .with_tree(fork.latest().0)
        .rehearsal(code, Ceiling::default(), *now.params())?
        .map_err(Error::Refused)?;
    let enacted = enacting.draft()?.propose(0, now.header().time_ms, Vec::new(), Vec::new(), &|| true)?;
    // Only a fold can have made or dropped an entry, and only its calls keep an account's records together.
    let description = description_of(&enacted.applied.state)?;
    let counts = rivals.folds() && description.is_some();
    let converted = counts.then(|| before.read_by(code, &[code.to_vec()])).transpose()?;
    let mut trial = Trial::new((enacted.applied.state, fork), description, converted, past.later);
    let (mut index, is_marked) = (0, |record: &Record| past.history.is_rewritten(record));
    let (tree, wrong) = calls::compute(before.tree(), &rivals, &right, &is_marked, |call| {
        file.push(&call).map_err(failed())?;
        index += 1;
        if open.is_some_and(|open| open.has_run(index - 1)) {
            Ok(())
        } else {
            trial.add(now.marked(&call)?.into())
        }
    })?;
    trial.run(false)?;
    let judging = Judging { accepted: &options.accepted, scratch: &scratch };
    let meaning = Meaning::of(&before, &Modules::correcting(now, code, &right)?, judging)?;
    let untried_calls = trial.effects.unread;

    let (tree, code_hash) = (tree.following(past.follows), right.hash());
    let terms = Correction { enactment_height, code_hash, root: tree.root(), calls: tree.calls() };
    let mut problems = Vec::from_iter(
        [
            (terms.calls == 0)
                .then(|| "the module converts every record as it stands, so it corrects none".into()),
            open.filter(|open| open.terms.root != terms.root).map(|open| {
                format!(
                    "the chain has an unfinished correction by this module, with root {}. To get its file again, give \
                     the snapshot that it was prepared on",
                    open.terms.root
                )
            }),
            (wrong.rewritten > 0 && !reads_marks(&right)?).then(|| {
                format!(
                    "calls have rewritten {} records with their wrong bytes, and the module would take them for \
                     untouched; build it with this release's SDK",
                    wrong.rewritten
                )
            }),
            wrong.failing.problem("items that the module does not convert"),
            (trial.tried == 0 && untried_calls > 0).then(|| {
                "no call could be tried: each needs an account that is parked or waits for its fold. Use a snapshot \
                 from after one is converted".into()
            }),
            trial.failing.problem("calls that fail on the recent snapshot"),
            trial.miscounts.by_merging.problem("accounts that the module would leave miscounted").map(|found| {
                format!("{found}. It must allow for entries that calls have removed: see `adjust_header` in the guide")
            }),
            (trial.effects.merged + untried_calls > 0 && !reads_marks(&right)?).then(|| {
                "calls may have changed records to correct, and the module would overwrite a field that a call had set \
                 to its wrong value; build it with this release's SDK".into()
            }),
        ]
        .into_iter()
        .flatten(),
    );
    problems.extend(meaning.problems("the module's conversion".into()));
    if !meaning.has_schemas && !options.accepted.iter().any(|kind| kind == NO_SCHEMA) {
        problems.push(format!("a module has no schema, so only rows and answers were compared; to go on, give --accept {NO_SCHEMA}"));
    }
    problems.extend(trial.effects.problems("the module", &options.accepted));
    let not_covered =
        Vec::from_iter(meaning.not_covered.iter().cloned().chain(trial.effects.not_covered("the module")));
    let overlooked =
        trial.overlooked.problem("records that calls have rewritten since the correction was authorized");
    let listed_from = now.system().writes_listed_from;
    let is_guarded = now.holds().all || listed_from.is_some();
    if problems.is_empty() {
        let (block, decisions) = (now.header().hash(), now.system().ballots.sequence);
        let last = now.decision(decisions.saturating_sub(1))?.filter(|_| is_guarded);
        let seen = overlooked.is_none().then_some(Seen {
            block,
            decisions,
            held_after: last.as_ref().map(Seen::name),
            listed_from,
        });
        file.finish(&terms, past.follows, seen).map_err(failed())?;
    }
    let warnings = [
        trial.miscounts.by_converting.problem("accounts that the module's own conversion miscounts").map(|found| {
            format!("`verify` fails until a further correction has run: {found}")
        }),
        overlooked.map(|found| {
            format!("`correction propose` refuses this file, until a call has changed them again: {found}")
        }),
        (!is_guarded).then(|| {
            "the snapshot neither suspends all calls nor lists their writes, so `correction propose` refuses this file".into()
        }),
    ];
    let warnings = Vec::from_iter(warnings.into_iter().flatten());
    Ok(Prepared {
        passed: problems.is_empty(),
        problems,
        warnings,
        not_covered,
        terms,
        wrong,
        meaning,
        failing_calls: trial.failing,
        untried_calls,
    })
}

/// What a correction has to take into account.
struct Past {
    history: History,
    /// The same up to the snapshot, if that one ends at the motion that fixed the calls.
    later: Option<History>,
    /// The module of the last correction that finished.
    corrected_by: Option<Hash>,
    /// The mark of the last that was authorized.
    follows: Option<Hash>,
}

impl Past {
    /// From the blocks up to `now`, or up to the motion that authorized the `open` correction.
    fn read(
        now: &State,
        open: Option<&Correcting>,
        origin: (&Snapshot, &Remote),
        scratch: &dyn Fn() -> Result<Folder, Error>,
    ) -> Result<Self, Error> {
        let motions = authorized_corrections(now.tree())?;
        let motion = open.and_then(|open| motions.iter().find(|(_, terms)| terms.root == open.terms.root));
        let end = motion.map_or(now.height(), |(height, _)| height - 1);
        let unread = |error| match error {
            Unusable::Error(Error::Pruned(height)) if height >= enactment_of(now) => Error::Refused(format!(
                "no node holds block {height}, so nothing shows which records calls have rewritten. Name a node that \
                 has every block since H, such as a follower with a history archive"
            )),
            other => other.into_error(),
        };
        let read = |end| {
            let scratch = scratch()?;
            let (history, state) =
                History::read(enactment_of(now), end, now.system().writes_listed_from, origin, &scratch)
                    .map_err(unread)?;
            if end == now.height() && state.header() != now.header() {
                return Err(Error::Refused("the two snapshots and the node are not all of one chain".into()));
            }
            Ok((history, state.system().latest_correction().map(Correcting::mark)))
        };
        let (history, follows) = read(end)?;
        if let Some(flaw) = history.flaw() {
            return Err(Error::Refused(format!("no exact correction can be computed: {flaw}")));
        }
        let later = motion.map(|_| read(now.height())).transpose()?.map(|(history, _)| history);
        Ok(Self { corrected_by: history.corrected_by(), follows, history, later })
    }
}

fn enactment_of(state: &State) -> Height {
    state.system().migration.as_ref().expect("the module converts as it does").enacted_at
}

/// Whether a module has the call that a correction consists of.
pub(crate) fn takes_corrections(runtime: &Runtime) -> Result<bool, Error> {
    Ok(runtime.instance()?.prepare(&call_of(&[]))?.result.is_ok())
}

/// Whether that call knows the mark on a rewritten record. The SDK of 0.5.0 does not, and it also guesses which
/// fields calls have set.
fn reads_marks(runtime: &Runtime) -> Result<bool, Error> {
    let marked = Record { written: true, ..Record::default() };
    Ok(runtime.instance()?.prepare(&call_of(&[marked.text()]))?.result.is_ok())
}

/// Runs calls on the recent snapshot. No two touch one record, so each can run alone.
struct Trial {
    state: State,
    description: Option<Description>,
    /// The ledger of H-1 as the module converts it, if there are counts to check.
    converted: Option<State>,
    miscounts: Miscounts,
    later: Option<History>,
    waiting: Vec<String>,
    failing: Findings,
    /// The records that lack a mark for what `later` shows.
    overlooked: Findings,
    effects: Effects,
    tried: u64,
}

impl Trial {
    fn new(
        (state, store): (State, Store),
        description: Option<Description>,
        converted: Option<State>,
        later: Option<History>,
    ) -> Self {
        let (miscounts, (waiting, failing, overlooked, effects, tried)) =
            (Miscounts::new(store), Default::default());
        Self { state, description, converted, miscounts, later, waiting, failing, overlooked, effects, tried }
    }

    fn add(&mut self, call: String) -> Result<(), Error> {
        if self.waiting.len() >= TRIED_TOGETHER {
            self.run(self.waiting.last().is_some_and(|last| share_an_account(last, &call)))?;
        }
        self.waiting.push(call);
        Ok(())
    }

    /// `goes_on` says that more calls follow for the last account.
    fn run(&mut self, goes_on: bool) -> Result<(), Error> {
        if let Some(converted) = &self.converted {
            self.miscounts.look(
                (&self.waiting, goes_on),
                [&self.state, converted],
                self.description.as_ref(),
            )?;
        }
        let (state, description) = (&self.state, self.description.as_ref());
        let outcomes = self.waiting.par_iter().map(|call| match state.try_operators_call(call)? {
            Some(Ok(traced)) => {
                Effects::of(call, &traced.writes, (state, &Bodies::new()), (state, description))
                    .map(|it| Some(Ok(it)))
            }
            Some(Err(reason)) => Ok(Some(Err(reason))),
            None => Ok(None),
        });
        for (outcome, call) in
            outcomes.collect::<Result<Vec<_>, _>>()?.into_iter().zip(self.waiting.drain(..))
        {
            if let Some(later) = &self.later {
                for record in later.overlooked_by(&call, &self.state)? {
                    self.overlooked
                        .push(record.finding("it has its wrong bytes, and would be taken for untouched"));
                }
            }
            self.tried += u64::from(outcome.is_some());
            match outcome {
                Some(Ok(effects)) => self.effects.add(effects),
                Some(Err(reason)) => {
                    let account = Record::all_in(&call).swap_remove(0).account;
                    self.failing.push(Finding {
                        account,
                        item: "the call that starts there".to_owned(),
                        reason,
                    });
                }
                None => self.effects.unread += 1,
            }
        }
        Ok(())
    }
}

impl fmt::Display for Prepared {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Correction { enactment_height, code_hash, root, calls } = self.terms;
        writeln!(f, "correction of the migration with H = {enactment_height}, by code {code_hash}")?;
        writeln!(
            f,
            "  calls  {}, of which {} could not be tried",
            HumanCount(calls),
            HumanCount(self.untried_calls)
        )?;
        writeln!(f, "  root   {root}")?;
        self.wrong.records.show(f, "records to correct")?;
        for (kind, count) in &self.wrong.changes {
            writeln!(f, "changes of {kind:?}: {}", HumanCount(*count))?;
        }
        self.wrong.failing.show(f, "items that the module does not convert")?;
        self.failing_calls.show(f, "calls that fail")?;
        write!(f, "{}", self.meaning)?;
        show_not_covered(f, &self.not_covered)?;
        self.warnings.iter().try_for_each(|warning| writeln!(f, "WARNING: {warning}"))?;
        show_verdict(f, &self.problems)
    }
}
