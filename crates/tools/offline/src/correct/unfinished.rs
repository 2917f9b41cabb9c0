//! Keeps the tools that copy a ledger from passing over a correction that has not finished.

use crate::{Error, meter::Meter};
use std::path::Path;
use stepwise_client::correction::{CorrectionFile, Seen};
use stepwise_engine::State;
use stepwise_state::{Store, Tree};
use stepwise_types::{Hash, governance::Message};
use stepwise_vm::Runtime;

/// The calls whose writes may wait in memory for one commit.
const UNCOMMITTED_CALLS: u64 = 4096;

/// What to do with a snapshot whose correction is unfinished.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Uncorrected {
    /// Go on though a correction is unfinished. The records that it has not reached stay wrong
    #[arg(long)]
    pub skip_correction: bool,
}

/// Refuses a file that may not know every call up to `state`.
pub(crate) fn check_seen(file: &CorrectionFile, state: &State) -> Result<(), Error> {
    if file.seen.is_some_and(|seen| seen.block == state.header().hash()) {
        return Ok(());
    }
    let numbers = Seen::since(file.seen)..state.system().ballots.sequence;
    let since = numbers.filter_map(|number| state.decision(number).transpose());
    let since = since.collect::<Result<Vec<_>, _>>()?;
    Seen::check(file.seen, &since, state.system().writes_listed_from).map_err(Error::Refused)
}

impl Uncorrected {
    /// Refuses a state whose correction could still finish, unless told to skip that. It names on stderr any
    /// correction that it passes over.
    pub fn check(self, state: &State) -> Result<(), Error> {
        let Some(latest) = state.system().correction.as_ref().filter(|it| !it.is_finished()) else {
            return Ok(());
        };
        let found = format!(
            "the correction of the migration with H = {} is unfinished: {} of {} calls have run",
            latest.terms.enactment_height,
            latest.done(),
            latest.terms.calls
        );
        if state.system().open_correction().is_some() && !self.skip_correction {
            return Err(Error::Refused(format!(
                "{found}, so the snapshot has wrong records. Use a snapshot from after its end, or give its file to \
                 `genesis from-snapshot --correction`. --skip-correction takes the records as they are"
            )));
        }
        eprintln!("WARNING: {found}, and the records of the others stay wrong");
        Ok(())
    }
}

/// The module whose conversion the calls in `file` give.
pub(crate) fn prepared_by(file: &Path) -> Result<Hash, Error> {
    Ok(CorrectionFile::open(file).map_err(|error| Error::Refused(error.to_string()))?.terms.code_hash)
}

/// Runs the calls in `file` that have not run in `state` on `accounts`, its fully converted ledger in `store`.
/// Gives their number too.
pub(crate) fn finish(
    state: &State,
    file: &Path,
    runtime: &Runtime,
    (mut accounts, store): (Tree, &Store),
) -> Result<(Tree, u64), Error> {
    let unreadable = |error: std::io::Error| Error::Refused(error.to_string());
    let (file, system) = (CorrectionFile::open(file).map_err(unreadable)?, state.system());
    let latest = system.latest_correction().filter(|latest| {
        latest.terms.root == file.terms.root
            && system.correction_follows.is_none_or(|it| Some(it) == file.follows)
    });
    let latest = latest
        .ok_or_else(|| Error::Refused("the file is not that of the snapshot's latest correction".into()))?;
    check_seen(&file, state)?;
    let (meter, mut ran) = (Meter::new("correcting", latest.terms.calls - latest.done(), "calls"), 0);
    for message in file.messages().map_err(unreadable)? {
        let Message::Correction(proven) = message.map_err(unreadable)? else {
            unreachable!("it has only calls")
        };
        if latest.has_run(proven.index) {
            continue;
        }
        accounts = state.run_operators_call(&accounts, runtime, &state.marked(&proven.call)?)?.map_err(
            |reason| {
                Error::Refused(format!(
                    "call {} of the correction fails: {reason}. Nothing was written",
                    proven.index
                ))
            },
        )?;
        ran += 1;
        meter.add(1);
        if ran % UNCOMMITTED_CALLS == 0 {
            store.commit(&accounts, &[])?;
        }
    }
    Ok((accounts, ran))
}
