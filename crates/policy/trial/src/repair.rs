//! The trial of a repair, which converts only what the modules before it fail on. So it is tried on the parked items.

use crate::{
    candidate::{Candidate, Extent, FAILS, declared, item},
    large,
};
use stepwise_engine::{Conversion, Fault, Parked, State, item::account_key};
use stepwise_inspect::Timetable;
use stepwise_state::Range;
use stepwise_types::governance::{Mode, Readiness};

/// What a validator reports if the pending repair gives a parked item a value that its author did not declare.
/// An item that it cannot convert either only stays parked.
pub fn objection_to_repair(state: &State) -> Result<Option<String>, Fault> {
    let (system, tree) = (state.system(), state.tree());
    let Some((migration, pending)) = system.open_migration().zip(system.pending.as_ref()) else {
        return Ok(None);
    };
    let terms = pending.upgrade;
    let is_repair = pending.converts_from == Some(migration.from) && terms.mode != Mode::Return;
    if !is_repair || terms.skip_trial || migration.progress.parked == 0 {
        return Ok(None);
    }
    let upgrade = declared(state, &migration.old_code, &terms.code_hash)?;
    let candidate = Candidate::of(state)?;
    let alone = Conversion::new(state.compiled(&migration.old_code)?, candidate.new.runtime.clone());
    let conversion = candidate.conversion.as_ref().map(|it| alone.counted_by(it.old_definers().to_vec()));
    let timetable = Timetable::of_parked(&state.as_if_enacted())?;
    let candidate = Candidate { upgrade, conversion, timetable, ..candidate };
    let mut worker = candidate.worker()?;
    for parked in state.parked() {
        let Parked { account, entry, .. } = parked?;
        let stored = |range, key: Vec<u8>| Ok::<_, Fault>(tree.get(range, &key)?.map(|value| (key, value)));
        let Some(header) = stored(Range::Headers, account_key(&account).0.into())? else { continue };
        let problems = if candidate.folds() {
            large::try_account(&mut worker, tree, &account, header)?
        } else {
            let old = match entry {
                Some(key) => stored(Range::Entries, [item(&header)?.entry_prefix(0)?, key].concat())?,
                None => Some(header),
            };
            match worker.convert(old.as_slice())? {
                Ok(new) => candidate.undeclared(&account, [old.as_slice(), &new], Extent::Items)?,
                Err(_) => continue,
            }
        };
        let findings = problems.into_iter().filter(|it| it.kind != FAILS);
        let mut findings = findings.map(|it| candidate.finding_in(&account, it));
        if let Some(finding) = findings.find(|it| it.blocks) {
            return Ok(Some(Readiness::objection(finding)));
        }
    }
    Ok(None)
}
