//! How far the staged work reaches, by each measure that a validator tells the others.

use super::{
    Shelf, Stager,
    frontier::Frontier,
    table::{Table, Terms},
};
use crate::{
    Cursor, Migration, State,
    migration::unit::{Unit, Units},
};
use arc_swap::ArcSwap;
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use stepwise_types::{Leg, Position};

/// The work that a restart would leave a node. A lower position than the cursor's means none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Kept {
    /// Where it ends.
    pub reach: Position,
    /// Where it ends if the turns of large accounts are left aside. Nobody can stage those before the last block before H.
    pub but_for_turns: Position,
}

impl Stager {
    /// The position up to which it has done all that a stager can for the blocks after `state`, if the next one has a
    /// migration. [`crate::Draft::adopt_to`] stops before the rest.
    pub fn reach(&self, state: &State) -> Option<Position> {
        self.reach_of(&self.0.shelf.published, state, false)
    }

    /// The same for the work that a restart would leave it.
    pub fn saved_reach(&self, state: &State) -> Option<Position> {
        self.reach(state).min(self.reach_of(&self.0.shelf.saved, state, false))
    }

    /// The same for the saved work that is so nearly level with `state` that the next block hardly reads to adopt it, or
    /// [soon will be](Self::set_levelled_soon). This is what a validator reports.
    pub fn level_reach(&self, state: &State) -> Option<Position> {
        let Shelf { published, saved, .. } = &self.0.shelf;
        self.reach_of(published, state, true).min(self.reach_of(saved, state, false))
    }

    /// What it has saved of the migration that is open after `state`, or that a pending upgrade will open.
    pub fn kept(&self, state: &State) -> Option<Kept> {
        let system = state.staged_system(state.next_system().ok()?).ok()?;
        let migration = system.open_migration().filter(|_| system.rules().ends_chunks_at_keys)?;
        let table = self.0.shelf.saved.load();
        if table.terms != Terms::of(&system, state.params().step_weight) {
            return Some(Kept::default());
        }
        let but_for_turns = table.intact().saved_end(migration);
        Some(Kept {
            reach: self.saved_reach(state).unwrap_or_default().min(but_for_turns.clone()),
            but_for_turns,
        })
    }

    fn reach_of(&self, table: &ArcSwap<Table>, state: &State, is_level: bool) -> Option<Position> {
        let (system, step_weight) = (state.next_system().ok()?, state.params().step_weight);
        system.open_migration()?;
        let system = state.with_giants(system).ok()?;
        let migration = system.open_migration()?;
        if !system.can_be_staged(step_weight) {
            return Some(migration.on_leg(Leg::Done, 0));
        }
        let units =
            Units { conversion: &state.conversion_of(migration).ok()?, step_weight, give_way: &|| () };
        let table = Some(table.load_full()).filter(|table| table.terms == Terms::of(&system, step_weight));
        let table = table.filter(|table| table.seal().check().is_ok());
        let still = self.0.levelled_soon.load(Relaxed).into();
        let level = |table: Arc<Table>| table.nearly_level(units.unit(), state, migration, still).into();
        let table = if is_level { table.map(level) } else { table };
        let frontier = Frontier::of(
            &table.unwrap_or_default(),
            state.tree(),
            (migration, system.rules()),
            units,
            u64::MAX,
        );
        frontier.ok()?.position(state.tree(), migration, units).ok()
    }
}

impl Table {
    /// The end of the stretches in a row and of the count that a save includes.
    fn saved_end(&self, migration: &Migration) -> Position {
        let mut cursor = migration.cursor.clone();
        let ahead = cursor.position().map_or(&[][..], |(range, key)| self.stretches_from(range, key));
        if let Some(last) = ahead.iter().take_while(|it| it.can_be_saved()).last() {
            let unit = if last.folds() { Unit::Account } else { Unit::Item };
            cursor = unit.cursor_after(last.range, last.until.clone());
        }
        let has_registers = migration.filing.is_none() || migration.whole().is_some() && self.count.is_some();
        match cursor {
            Cursor::End if has_registers => migration.on_leg(Leg::Done, 0),
            _ => migration.at_item(None, &cursor, 0),
        }
    }
}
