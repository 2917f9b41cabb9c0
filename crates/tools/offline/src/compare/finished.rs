//! A ledger as it will be once its migration has finished.
//!
//! Until then no query can read a register that the migration builds, or another account that is large in a fold.

use crate::{
    Error,
    folder::Folder,
    ledger::reader::Logic,
    migrate::reference::{Reference, room_to_convert},
};
use stepwise_engine::State;

pub struct Finished {
    pub state: State,
    /// The store that it is read from, and the folder of that.
    _store: (Reference, Folder),
}

impl Finished {
    /// Converts the whole ledger. It gives nothing if there is no migration, or an item fails.
    pub fn of(state: &State, logic: &Logic, scratch: &Folder) -> Result<Option<Self>, Error> {
        if logic.migration.is_none() {
            return Ok(None);
        }
        let folder = Folder::scratch(scratch.path(), room_to_convert(state.tree(), logic)?)?;
        let (reference, converted) = Reference::build(state, state.tree(), logic, &folder, None)?;
        let state = state.as_if_finished(reference.tree());
        Ok((converted.failing.count == 0).then_some(Self { state, _store: (reference, folder) }))
    }
}
