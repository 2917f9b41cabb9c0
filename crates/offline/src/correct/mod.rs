//! Prepares the correction of a conversion that kept the money and was wrong.

pub(crate) mod calls;
#[cfg(test)]
mod tests;

pub use calls::WrongRecords;

use crate::{
    Error, Finding, Findings,
    folder::Folder,
    meter::Meter,
    migrate::{
        overruled::Rivals,
        reference::{self, Spill},
    },
    remote::{Remote, Unusable},
    report::show_verdict,
};
use indicatif::HumanCount;
use rayon::prelude::*;
use serde::Serialize;
use std::{fmt, path::PathBuf, sync::Arc};
use stepwise_chain::{Snapshot, Source};
use stepwise_client::correction::CorrectionWriter;
use stepwise_engine::State;
use stepwise_types::{Height, Outcome, correction::Correction, governance::Ceiling, reason::in_words};
use stepwise_vm::Runtime;

/// The calls that are tried side by side.
const TRIED_TOGETHER: usize = 256;

/// The folders of [`prepare_correction`].
#[derive(Clone, Debug, clap::Args)]
pub struct CorrectionOptions {
    /// A snapshot from before the wrong conversion was enacted, or the genesis folder. Unless it is of H-1, a node must hold the blocks from there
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
}

/// The report of [`prepare_correction`].
#[derive(Clone, Debug, Serialize)]
pub struct Prepared {
    /// Whether there is something to correct, and no call failed. Otherwise nothing was written.
    pub passed: bool,
    /// Why not.
    pub problems: Vec<String>,
    /// What the operators would authorize.
    pub terms: Correction,
    /// What its calls correct.
    #[serde(flatten)]
    pub wrong: WrongRecords,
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
    let (migration, rivals) = Rivals::of(now, &right)?.ok_or_else(|| {
        refuse("the module must convert from and to the layouts of the snapshot's latest migration")
    })?;
    if !takes_corrections(&right)? {
        return Err(refuse(
            "the module has no call `correct`; \"Correct a wrong conversion\" in the guide adds it",
        ));
    }
    let failed = || Error::io(format!("cannot write {}", options.out.display()));
    let mut file = CorrectionWriter::create(&options.out).map_err(failed())?;

    let earlier = Snapshot::open(&options.before, crate::runtimes())?;
    let scratch = Folder::beside(&earlier, options.scratch.as_deref(), earlier.store().disk_bytes())?;
    let connect = || Remote::connect(nodes, Some(*now.chain_id()));
    let before =
        state_at(migration.enacted_at - 1, &earlier, connect, &scratch).map_err(Unusable::into_error)?;
    if before.chain_id() != now.chain_id() {
        return Err(refuse("the two snapshots and the node are not all of one chain"));
    }

    let enacting = now.rehearsal(code, Ceiling::default(), *now.params())?.map_err(Error::Refused)?;
    let enacted = enacting.draft()?.propose(0, now.header().time_ms, Vec::new(), Vec::new(), &|| true)?;
    let mut trial =
        Trial { state: enacted.applied.state, waiting: Vec::new(), failing: Findings::default(), untried: 0 };
    let (tree, wrong) = calls::compute(before.tree(), &rivals, &right, |call| {
        file.push(&call).map_err(failed())?;
        trial.waiting.push(call);
        if trial.waiting.len() == TRIED_TOGETHER { trial.run() } else { Ok(()) }
    })?;
    trial.run()?;

    let (enactment_height, code_hash) = (migration.enacted_at, right.hash());
    let terms = Correction { enactment_height, code_hash, root: tree.root(), calls: tree.calls() };
    let problems = Vec::from_iter(
        [
            (terms.calls == 0)
                .then(|| "the module converts every record as it stands, so it corrects none".into()),
            wrong.failing.problem("items that the module does not convert"),
            trial.failing.problem("calls that fail on the recent snapshot"),
        ]
        .into_iter()
        .flatten(),
    );
    if problems.is_empty() {
        file.finish(&terms).map_err(failed())?;
    }
    let (failing_calls, untried_calls) = (trial.failing, trial.untried);
    Ok(Prepared { passed: problems.is_empty(), problems, terms, wrong, failing_calls, untried_calls })
}

/// Whether a module has the call that a correction consists of.
pub(crate) fn takes_corrections(runtime: &Runtime) -> Result<bool, Error> {
    Ok(runtime.instance()?.prepare(&calls::call_of(&[]))?.result.is_ok())
}

/// The chain's state at `height`, from an earlier snapshot and the blocks in between.
pub(crate) fn state_at(
    height: Height,
    snapshot: &Snapshot,
    connect: impl FnOnce() -> Result<Remote, Error>,
    scratch: &Folder,
) -> Result<State, Unusable> {
    let own = snapshot.state().height();
    let blocks = height.checked_sub(own).ok_or_else(|| {
        Error::Refused(format!(
            "the earlier snapshot is of height {own}; use one of height {height} or lower"
        ))
    })?;
    if blocks == 0 {
        return Ok(snapshot.state().clone());
    }
    let remote = connect()?;
    remote.check_origin(snapshot)?;
    let store = reference::copy(snapshot, scratch, "before")?;
    let (mut state, meter) =
        (snapshot.state_in(&store, remote.genesis())?, Meter::new("replaying", blocks, "blocks"));
    let mut spill = Spill::new(store);
    for block in remote.blocks(state.header().clone()).take(blocks as usize) {
        state = spill.run(&state, &block?.0)?;
        meter.add(1);
    }
    if state.height() != height {
        return Err(
            Error::Retry(format!("the node stopped serving blocks at height {}", state.height())).into()
        );
    }
    Ok(state)
}

/// Runs calls on the recent snapshot. No two touch one record, so each can run alone.
struct Trial {
    state: State,
    waiting: Vec<String>,
    failing: Findings,
    untried: u64,
}

impl Trial {
    fn run(&mut self) -> Result<(), Error> {
        let outcomes = self.waiting.par_iter().map(|call| self.state.try_operators_call(call));
        for (outcome, call) in
            outcomes.collect::<Result<Vec<_>, _>>()?.into_iter().zip(self.waiting.drain(..))
        {
            match outcome {
                Some(Outcome::Succeeded) => {}
                Some(Outcome::Failed(reason)) => {
                    let call: serde_json::Value =
                        serde_json::from_str(&call).expect("it was written as JSON");
                    let account =
                        call["correct"]["records"][0]["account"].as_str().unwrap_or_default().to_owned();
                    let item = "the call that starts there".to_owned();
                    self.failing.push(Finding { account, item, reason: in_words(reason) });
                }
                None => self.untried += 1,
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
        show_verdict(f, &self.problems)
    }
}
