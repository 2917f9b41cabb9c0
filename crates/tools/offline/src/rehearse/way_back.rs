//! The second half of a provisional rehearsal: the return, under the same traffic.

use super::{RehearseOptions, calls::Calls, validator::Validator};
use crate::{
    Error, Meaning, compare,
    folder::Folder,
    ledger::{reader::Logic, scan::ledger_items},
    meter::Meter,
    migrate::reference::Reference,
    report::{Spread, counters},
    verify::meaning::Judging,
};
use serde::Serialize;
use std::fmt;
use stepwise_types::{Hash, Height, Phase, Progress, governance::Mode};

/// How the return from a rehearsed upgrade went.
#[derive(Clone, Debug, Serialize)]
pub struct Returned {
    /// R: the block after the last of the upgrade.
    pub enactment_height: Height,
    /// The return's last block.
    pub finish_height: Height,
    /// A projection of its live time, if no validator is slower than this machine.
    pub migration_seconds: f64,
    /// The counters after that block.
    pub items: Progress,
    /// The wall time of a block.
    pub block_ms: Spread,
    /// The blocks that took longer than the budget.
    pub over_budget_blocks: u64,
    /// The records of R-1 under the new code, against the same under the old code.
    pub meaning: Meaning,
    /// Whether reverting in one shot, followed by the same calls, ends in the same receipts and root.
    pub offline_root_matches: bool,
    /// The ledger root after the last block.
    pub ledger_root: Hash,
    #[serde(skip)]
    pub(super) problems: Vec<String>,
}

/// Why validators would object to a provisional upgrade from the `old` module to the `new`, whatever the ledger holds.
pub fn unchecked_return(old: &[u8], new: &[u8]) -> Result<Option<String>, Error> {
    let [old, runtime] = [crate::compile(old)?, crate::compile(new)?];
    Ok(stepwise_inspect::unchecked_return(&old, &runtime, new).map_err(stepwise_engine::Fault::from)?)
}

/// Has `validator` return from the provisional upgrade that it runs.
pub(super) fn rehearse(
    mut validator: Validator,
    calls: &mut Calls,
    cores: &rayon::ThreadPool,
    options: &RehearseOptions,
    scratch: &Folder,
) -> Result<Returned, Error> {
    let (state, params) = (&validator.state, *validator.state.params());
    let way = state.system().provisional().ok_or_else(|| Error::Fault("no upgrade is provisional".into()))?;
    let old = compare::code(state, &way.old_code)?;
    let unchecked = unchecked_return(&old, &compare::code(state, &way.inverses[0])?)?;
    let before = state.rehearsal_as(&old, Mode::Return, options.ceiling, params)?.map_err(Error::Refused)?;
    let judging = Judging { accepted: &options.accepted, scratch };
    let (meaning, logic) = (Meaning::of_return(&before, judging)?, Logic::of_next_block(&before)?);
    let (mut reference, reverted) = Reference::build(&before, before.tree(), &logic, scratch, None)?;
    let (enactment_height, meter) =
        (before.height() + 1, Meter::new("returning", ledger_items(before.tree()), "items"));
    validator.start(before)?;

    let (mut times, mut disagreement) = (Vec::new(), None);
    let last = loop {
        let arriving = calls.arriving(validator.state.height() + 1)?;
        times.push(cores.install(|| validator.block(arriving, options.real_time))?.total_ms);
        let block = validator.last_block()?;
        if disagreement.is_none() {
            disagreement = reference.apply(&block, &logic.current)?.err();
        }
        meter.set(block.header.migration.done());
        if block.header.migration.phase != Phase::Migrating {
            break block.header;
        }
    };
    let (root, _) = reference.recount(&logic)?;
    reference.discard(scratch)?;
    let disagreement = disagreement.or((root != last.ledger_root)
        .then(|| format!("the offline root after the return is {root}, not {}", last.ledger_root)));
    let late = times.iter().filter(|time| **time > params.budget_ms as f64).count() as u64;
    let (traps, refused) = (&validator.pool.traps, validator.pool.writes.refused);
    let problems = [
        unchecked,
        traps.problem("calls that trap during the return, or that the host fails"),
        (refused > 0).then(|| format!("calls refused during the return: {refused}")),
        validator.pool.scheduled.failed.problem("scheduled calls that fail during the return"),
        reverted.failing.problem("items that cannot return"),
        disagreement.clone(),
        (late > 0)
            .then(|| format!("blocks of the return over the budget of {} ms: {late}", params.budget_ms)),
    ];
    Ok(Returned {
        enactment_height,
        finish_height: last.height,
        migration_seconds: times.iter().map(|time| time.max(params.block_time_ms as f64)).sum::<f64>()
            / 1000.0,
        items: last.migration,
        block_ms: Spread::of(times).unwrap_or_default(),
        over_budget_blocks: late,
        offline_root_matches: disagreement.is_none(),
        ledger_root: last.ledger_root,
        problems: problems.into_iter().flatten().chain(meaning.problems("the return".to_owned())).collect(),
        meaning,
    })
}

impl fmt::Display for Returned {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { enactment_height, finish_height, migration_seconds, over_budget_blocks, .. } = self;
        let Spread { p50, p99, max } = self.block_ms;
        writeln!(
            f,
            "rehearsed the return: R = {enactment_height}, F = {finish_height}, {migration_seconds:.0} s at best"
        )?;
        writeln!(f, "  items           {}", counters(&self.items))?;
        writeln!(
            f,
            "  block time      p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms; {over_budget_blocks} over the budget"
        )?;
        let verdict = if self.offline_root_matches { "equal to" } else { "NOT equal to" };
        writeln!(f, "  ledger root     {}, {verdict} the offline return's", self.ledger_root)?;
        write!(f, "{}", self.meaning)
    }
}
