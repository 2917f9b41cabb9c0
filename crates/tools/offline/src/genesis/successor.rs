//! Makes a genesis folder from a snapshot, for a chain that takes over from one that cannot go on.

use super::dropped::{self, Dropped};
use crate::{
    Error, Totals, Uncorrected,
    correct::unfinished,
    folder::Folder,
    ledger::{reader::Logic, scan::ledger_bytes},
    migrate::{one_shot, overruled::Overruled},
};
use indicatif::HumanCount;
use serde::Serialize;
use std::{
    fmt,
    path::{Path, PathBuf},
};
use stepwise_chain::Snapshot;
use stepwise_engine::State;
use stepwise_types::{Hash, Height, Held, Layout};
use stepwise_vm::Runtime;

/// What [`from_snapshot`] does with what a new chain cannot take over.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct SuccessorOptions {
    /// The file of an unfinished correction. Its remaining calls run before the ledger is written
    #[arg(long, value_name = "FILE", conflicts_with = "skip_correction")]
    pub correction: Option<PathBuf>,
    #[command(flatten)]
    #[allow(missing_docs, reason = "clap would take it for the command's")]
    pub uncorrected: Uncorrected,
    /// Go on though the new chain starts without these
    #[arg(long, value_name = "KIND", value_delimiter = ',')]
    pub drop: Vec<Dropped>,
}

impl SuccessorOptions {
    /// Refuses a state with anything that the new chain would lack, unless these options allow that. It names those
    /// of the operators' decisions and motions that they do.
    pub fn check(&self, state: &State) -> Result<Vec<String>, Error> {
        if self.correction.is_none() {
            self.uncorrected.check(state)?;
        }
        dropped::check(state, None, &self.drop)
    }
}

/// The report of [`from_snapshot`].
#[derive(Clone, Debug, Serialize)]
pub struct Successor {
    /// The snapshot's chain.
    pub old_chain_id: Hash,
    /// The snapshot's height.
    pub old_height: Height,
    /// The root of the accounts. It is the snapshot's, unless a migration or a correction was open, or the code counts other cells.
    pub ledger_root: Hash,
    /// The runtime that reads them.
    pub code_hash: Hash,
    /// The layout of every item.
    pub layout: Layout,
    /// The keys that may sign transactions.
    pub members: u64,
    /// The headers and entries.
    pub items: u64,
    /// Those that an open migration had not converted yet.
    pub converted: u64,
    /// The calls of an unfinished correction that were run.
    pub correction_calls: u64,
    /// Whether the code counts other indexes or sums than the modules that defined them on the old chain.
    pub other_cells: bool,
    /// The money in the snapshot and in the folder.
    pub totals: Totals,
    /// The code of an upgrade that was authorized and not enacted. It is not carried over.
    pub dropped_upgrade: Option<Hash>,
    /// All that the operators had decided or begun and that is not carried over, in words.
    pub dropped: Vec<String>,
    /// The calls that the new chain starts by holding.
    pub held_calls: Held,
}

/// Writes a genesis folder with a snapshot's ledger, code and members. An open migration is completed
/// first, by its enacted conversion and then by `repair`, which becomes the chain's code.
pub fn from_snapshot(
    snapshot: &Snapshot,
    repair: Option<&[u8]>,
    options: &SuccessorOptions,
    out: &Path,
) -> Result<Successor, Error> {
    let (state, system) = (snapshot.state(), snapshot.state().system());
    snapshot.check_restores(snapshot.genesis())?;
    let dropped = options.check(state)?;
    let enacted = state.code(&system.code_hash)?;
    let enacted = enacted.ok_or_else(|| Error::Fault("the snapshot lacks its own code".into()))?;
    let logic = match repair {
        None => Logic::of(state)?,
        Some(code) if system.open_migration().is_some() => {
            Logic::of(state)?.upgraded(crate::compile(code)?)?
        }
        Some(_) => return Err(Error::Refused("no migration is open, so there is nothing to repair".into())),
    };
    if let Some(cause) = state.refuses_registers(logic.current.manifest())? {
        return Err(Error::Refused(cause));
    }
    if repair.is_some()
        && let Some(problem) = unused_conversion(state, &logic.current, options.correction.as_deref())?
    {
        return Err(Error::Refused(format!(
            "{problem}. Nothing was written, since a new chain cannot correct the old one's conversion"
        )));
    }

    let folder = Folder::output(out)?;
    folder.require_space(ledger_bytes(state.tree()))?;
    let writer = Snapshot::create(folder.path())?;
    let (tree, conversion) = one_shot::convert(state.tree(), &logic, writer.store(), None)?;
    if let Some(problem) = conversion.problems().first() {
        return Err(Error::Refused(format!(
            "the open migration cannot be completed ({problem}). Nothing was written; give a repair with --code"
        )));
    }
    let (tree, correction_calls) = match &options.correction {
        Some(file) => unfinished::finish(state, file, &logic.current, (tree, writer.store()))?,
        None => (tree, 0),
    };
    let (as_counted, tree) = (tree.ledger_root(), logic.counted_for_genesis(tree, writer.store())?);
    let carried = super::Carried::from(state, &options.drop);
    let report = Successor {
        held_calls: carried.held_calls.clone(),
        old_chain_id: *state.chain_id(),
        old_height: state.height(),
        ledger_root: tree.ledger_root(),
        code_hash: logic.current.hash(),
        layout: system.layout,
        members: state.members().len() as u64,
        items: conversion.items,
        converted: conversion.converted,
        correction_calls,
        other_cells: as_counted != tree.ledger_root(),
        totals: conversion.totals,
        dropped_upgrade: system.pending.as_ref().map(|pending| pending.upgrade.code_hash),
        dropped,
    };
    let params = super::unadopted_params().succeeding(state.header());
    super::finish_with(writer, tree, carried, repair.unwrap_or(&enacted), params)?;
    folder.keep()?;
    Ok(report)
}

/// Why the ledger would not be what `repair` converts it to, even after the calls in the file `correction`.
fn unused_conversion(
    state: &State,
    repair: &Runtime,
    correction: Option<&Path>,
) -> Result<Option<String>, Error> {
    let Some(found) = Overruled::of(state, repair)? else { return Ok(None) };
    let Some(file) = correction.filter(|_| found.warning().is_some()) else {
        return Ok(found.problem().or(found.warning()));
    };
    let by = unfinished::prepared_by(file)?;
    let left = Overruled::left_by(state, by, repair)?;
    Ok(left.map(|left| format!("the correction gives the conversion of another module, {by} ({left})")))
}

impl fmt::Display for Successor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [items, members, converted] = [self.items, self.members, self.converted].map(HumanCount);
        writeln!(f, "{items} items and {members} members, from height {}", self.old_height)?;
        if self.converted > 0 {
            writeln!(f, "The open migration was completed: {converted} items were converted.")?;
        }
        if self.correction_calls > 0 {
            writeln!(
                f,
                "The correction was finished: {} calls were run.",
                HumanCount(self.correction_calls)
            )?;
        }
        if self.other_cells {
            writeln!(
                f,
                "The new chain has other indexes or sums, since its code counts otherwise than the layout's first module did."
            )?;
        }
        if !self.held_calls.is_empty() {
            writeln!(f, "The new chain suspends {}.", self.held_calls)?;
        }
        for dropped in &self.dropped {
            writeln!(f, "The new chain starts without {dropped}.")?;
        }
        writeln!(f, "{}old chain    {}", self.totals, self.old_chain_id)?;
        writeln!(f, "ledger root  {}", self.ledger_root)?;
        write!(f, "code hash    {} (layout {})", self.code_hash, self.layout)
    }
}
