//! The offline migration as a command: one snapshot in, one genesis folder out.

pub mod changes;
pub mod one_shot;
pub mod overruled;
pub mod prediction;
pub mod reference;
pub mod registers;
pub mod rivals;
pub mod totals;

use crate::{
    Converted, Error, Meaning, Uncorrected,
    compare::{INTENT, UNSHOWN},
    folder::Folder,
    genesis,
    ledger::{parts::Rider, reader::Logic, scan::ledger_bytes},
    report::{show_not_covered, show_verdict},
    verify::meaning::Judging,
};
use indicatif::HumanCount;
use serde::Serialize;
use std::{fmt, path::Path};
use stepwise_chain::Snapshot;
use stepwise_types::{Hash, Height, Layout};

/// The report of [`migrate`].
#[derive(Clone, Debug, Serialize)]
pub struct Migrated {
    /// Whether every item converted as declared. Otherwise nothing was written.
    pub passed: bool,
    /// Why not.
    pub problems: Vec<String>,
    /// What a pass says nothing about.
    pub not_covered: Vec<String>,
    /// The snapshot's height.
    pub height: Height,
    /// The new code.
    pub code_hash: Hash,
    /// The new layout.
    pub layout: Layout,
    /// The root of the snapshot's accounts.
    pub ledger_root_before: Hash,
    /// The root of the converted accounts, if the migration passed.
    pub ledger_root: Option<Hash>,
    /// How the records read before and after, if all of them convert.
    pub meaning: Option<Meaning>,
    /// Counts, totals and failures.
    #[serde(flatten)]
    pub conversion: Converted,
}

/// The settings of [`migrate`].
#[derive(Clone, Default, clap::Args)]
pub struct MigrateOptions {
    /// Go on although the new folder lacks these, which the operators have decided
    #[arg(long, value_name = "KIND", value_delimiter = ',')]
    pub drop: Vec<genesis::dropped::Dropped>,
    /// A kind of change that the upgrade is meant to bring, as the report names it. Repeat it for each
    #[arg(long = "accept", value_name = "KIND")]
    pub accepted: Vec<String>,
    /// What to do about an unfinished correction.
    #[command(flatten)]
    pub uncorrected: Uncorrected,
}

/// Converts every item of a snapshot with `code`, and writes the result as a genesis folder.
///
/// If the snapshot is in mid-migration, `code` gets the items that the enacted converters fail on.
pub fn migrate(snapshot: &Path, code: &[u8], options: MigrateOptions, out: &Path) -> Result<Migrated, Error> {
    let source = Snapshot::open(snapshot, crate::runtimes())?;
    let state = source.state();
    options.uncorrected.check(state)?;
    let logic = Logic::of(state)?.upgraded(crate::compile(code)?)?;
    if logic.migration.is_none() {
        let layout = state.system().layout;
        return Err(Error::Refused(format!(
            "nothing to convert: the snapshot and the module both have layout {layout}"
        )));
    }
    if let Some(cause) = state.refuses_registers(logic.current.manifest())? {
        return Err(Error::Refused(cause));
    }
    genesis::dropped::check(state, Some(logic.current.hash()), &options.drop)?;
    let folder = Folder::output(out)?;
    folder.require_space(ledger_bytes(state.tree()))?;
    let writer = Snapshot::create(folder.path())?;
    let (store, overruled) = (writer.store(), overruled::Overruled::of(state, &logic.current)?);
    let overruled = overruled.and_then(|found| found.problem().or(found.warning()));
    let convert = |rider: Option<&Rider>| one_shot::convert(state.tree(), &logic, store, rider);
    let (meaning, (tree, conversion)) = match overruled {
        Some(_) => (None, convert(None)?),
        None => {
            let (meaning, made) = Meaning::of_module(
                state,
                code,
                Judging { accepted: &options.accepted, scratch: &folder },
                |it| convert(Some(it)),
            )?;
            (Some(meaning), made)
        }
    };
    let mut problems = Vec::from_iter(conversion.problems().into_iter().chain(overruled));
    let meaning = meaning.filter(|_| problems.is_empty());
    let mut not_covered = vec![INTENT.to_owned(), "calls, which `rehearse` compares".to_owned()];
    if let Some(meaning) = &meaning {
        problems.extend(meaning.problems("the module's conversion".into()));
        not_covered.extend(meaning.not_covered.iter().cloned());
        not_covered.extend((!meaning.has_schemas).then(|| UNSHOWN.to_owned()));
    }
    let tree = if problems.is_empty() { logic.counted_for_genesis(tree, writer.store())? } else { tree };
    let ledger_root = problems.is_empty().then(|| tree.ledger_root());
    if problems.is_empty() {
        genesis::finish(writer, tree, genesis::Carried::from(state, &options.drop), code)?;
        folder.keep()?;
    }
    Ok(Migrated {
        passed: problems.is_empty(),
        problems,
        not_covered,
        meaning,
        height: state.height(),
        code_hash: logic.current.hash(),
        layout: logic.current.manifest().layout,
        ledger_root_before: state.tree().ledger_root(),
        ledger_root,
        conversion,
    })
}

impl fmt::Display for Migrated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Converted { items, converted, failing, totals, .. } = &self.conversion;
        let (items, converted) = (HumanCount(*items), HumanCount(*converted));
        writeln!(
            f,
            "converted {converted} of {items} items at height {} to layout {}",
            self.height, self.layout
        )?;
        writeln!(f, "  code hash           {}", self.code_hash)?;
        writeln!(f, "  ledger root before  {}", self.ledger_root_before)?;
        match self.ledger_root {
            Some(root) => writeln!(f, "  ledger root after   {root}")?,
            None => writeln!(f, "  nothing was written")?,
        }
        write!(f, "{totals}")?;
        failing.show(f, "items that do not convert")?;
        self.meaning.iter().try_for_each(|meaning| write!(f, "{meaning}"))?;
        show_not_covered(f, &self.not_covered)?;
        show_verdict(f, &self.problems)
    }
}
