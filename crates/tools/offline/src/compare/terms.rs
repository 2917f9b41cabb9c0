//! What two modules say about themselves, and which of their differences are meant.

use super::{Direction, questions::Questions};
use crate::Error;
use std::collections::BTreeSet;
use stepwise_engine::{DUE_KIND, State};
use stepwise_inspect::{Description, Timetable, Upgrade};
use stepwise_types::Hash;

/// The module with this hash.
pub fn code(state: &State, hash: &Hash) -> Result<Vec<u8>, Error> {
    let code = state.code(hash)?.map(|code| code.to_vec());
    code.ok_or_else(|| Error::Fault(format!("module {hash} is not on chain")))
}

/// The description of the first of some modules that has one.
fn first_described<'a>(
    state: &State,
    modules: impl IntoIterator<Item = &'a Hash>,
) -> Result<Option<Description>, Error> {
    let describe = |hash| stepwise_inspect::describe(&code(state, hash)?).map_err(Error::Refused);
    modules.into_iter().find_map(|hash| describe(hash).transpose()).transpose()
}

/// The modules that have converted to a state's layout, the latest first.
fn converters(state: &State) -> impl Iterator<Item = &Hash> {
    // The inverses of a return describe the layout that it leaves.
    let forward = state.system().migration.iter().filter(|migration| !migration.is_return());
    forward.flat_map(|migration| migration.converters.iter().rev())
}

/// Describes a state's records. If its code has no schema, any other module of that layout will do.
pub fn description_of(state: &State) -> Result<Option<Description>, Error> {
    first_described(state, [&state.system().code_hash].into_iter().chain(converters(state)))
}

/// The terms on which two states are compared.
pub struct Terms {
    /// Which of the two comes first.
    pub direction: Direction,
    /// The kinds of difference that the caller or the author accepts.
    pub accepted: Vec<String>,
    /// The new records' fields and invariants.
    pub new: Option<Description>,
    /// What the old records' fields must become, if both sides are described.
    pub upgrade: Option<Upgrade>,
    /// The same for records that the old state has parked.
    pub repair: Option<Upgrade>,
    /// The schedules that the new layout builds anew.
    pub timetable: Option<Timetable>,
    /// The same for records that the old state has parked.
    pub repair_timetable: Option<Timetable>,
    /// The old code's queries.
    pub questions: Questions,
    /// The names of the calls that its members and operators can make.
    pub calls: BTreeSet<String>,
    /// The fields that its examples show in answers and rows.
    pub example_fields: BTreeSet<String>,
}

impl Terms {
    /// `layout` describes the new records if none of the modules of `new` does.
    pub fn between(
        old: &State,
        new: &State,
        layout: Option<&Description>,
        accepted: &[String],
        direction: Direction,
    ) -> Result<Self, Error> {
        let (was, is) = (description_of(old)?, description_of(new)?.or_else(|| layout.cloned()));
        let converting = first_described(new, converters(new))?.or_else(|| is.clone());
        let parked = first_described(old, old.system().open_migration().map(|open| &open.old_code))?;
        let between = |old: &Option<_>, new: &Option<_>| Some(Upgrade::between(old.as_ref()?, new.as_ref()?));
        let upgrade =
            between(&was, if old.system().layout == new.system().layout { &is } else { &converting });
        let repair = between(&parked, &converting);
        let declared = upgrade.iter().chain(&repair).flat_map(Upgrade::accepted);
        let is_name =
            |path: &&String| !path.contains(['.', '[']) && ![DUE_KIND, "correct"].contains(&path.as_str());
        Ok(Self {
            calls: was.iter().flat_map(|it| it.schema.calls.keys()).filter(is_name).cloned().collect(),
            direction,
            accepted: accepted.iter().cloned().chain(declared.map(|kind| direction.name_of(kind))).collect(),
            questions: Questions::of(old, first_described(old, [&old.system().code_hash])?.as_ref())?,
            example_fields: was.iter().flat_map(Description::example_fields).collect(),
            new: is,
            upgrade,
            repair,
            timetable: Timetable::between(old, new)?,
            repair_timetable: Timetable::of_parked(new)?,
        })
    }
}
