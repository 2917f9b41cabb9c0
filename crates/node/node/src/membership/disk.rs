//! What keeps this validator's disk from a pending upgrade.

use super::Preparation;
use crate::priority::in_background;
use stepwise_chain::Data;
use stepwise_engine::{Growth, MIN_FREE_BYTES, MigrationRoom, Pending, State};
use stepwise_types::governance::Readiness;

/// A validator takes back its report of readiness once staging has failed in so many blocks.
const FAILING_BLOCKS: u64 = 3;

impl Preparation {
    /// Why this disk cannot be trusted with an upgrade that adds so much.
    pub(super) fn disk_obstacle(&self, state: &State, pending: &Pending, growth: Growth) -> Option<String> {
        self.failing_staging(pending).or_else(|| self.lack_of_room(state, pending, growth))
    }

    /// The same for a newcomer, which makes no report on the upgrade.
    pub(super) async fn newcomers_obstacle(&self, state: &State) -> Option<String> {
        let pending = state.system().pending.as_ref()?;
        match self.env.blocking(state, |state| in_background(|| state.growth())).await {
            Ok(growth) => self.lack_of_room(state, pending, growth),
            Err(fault) => Some(format!("it cannot tell what disk the pending upgrade needs: {fault}")),
        }
    }

    /// Only an objection takes back a report of readiness, and that is final.
    fn failing_staging(&self, pending: &Pending) -> Option<String> {
        let trouble = self.jobs.producer(|producer| producer.stager())?.trouble()?;
        let words = format!("it fails to convert the ledger ahead: {}", trouble.fault);
        let has_reported = self.env.identity.is_some_and(|it| pending.reports.is_ready(&it));
        Some(if has_reported && trouble.blocks >= FAILING_BLOCKS {
            Readiness::objection(words)
        } else {
            words
        })
    }

    fn lack_of_room(&self, state: &State, pending: &Pending, growth: Growth) -> Option<String> {
        let store = self.chain.data().and_then(Data::store)?;
        let room = match MigrationRoom::of(state.tree(), growth).in_store(&store, false) {
            Ok(room) => room,
            Err(fault) => return Some(format!("its disk cannot be measured: {fault}")),
        };
        let converts = pending.upgrade.layout != state.system().layout;
        let needed = if converts { room.bytes() } else { MIN_FREE_BYTES };
        let remedy = if converts && room.shared > 0 { " while a snapshot shares its files" } else { "" };
        // Staged work gives way, or takes the place of what it has converted.
        (self.env.free_bytes().saturating_add(store.staged_bytes()) < needed)
            .then(|| format!("its disk has less than the {} MiB free that it needs{remedy}", needed >> 20))
    }
}
