//! The blocks that the shadow run is working on.
//!
//! Each has its own parent state, so they run side by side. One with a call that needs a new register is put aside, and
//! gets a further pass once that register is [counted](crate::count).

use crate::{Log, candidate::Candidate, count::Count, shadow::Shadow};
use rayon::prelude::*;
use std::collections::{BTreeSet, VecDeque};
use stepwise_engine::Fault;

/// So many blocks are repeated side by side.
pub const BLOCKS_TOGETHER: usize = 8;

/// Each block that is put aside holds a state. The calls of any more stay uncompared.
const MAX_ASIDE: usize = 32;

#[derive(Default)]
pub struct Shadows {
    running: VecDeque<Shadow>,
    aside: VecDeque<Shadow>,
    count: Option<Count>,
    /// The new registers that have too many cells.
    too_large: BTreeSet<u8>,
}

impl Shadows {
    pub fn push(&mut self, shadow: Shadow) {
        self.running.push_back(shadow);
    }

    /// How many more blocks it has room for.
    pub fn room(&self) -> usize {
        BLOCKS_TOGETHER.saturating_sub(self.running.len())
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty() && self.aside.is_empty()
    }

    /// Repeats calls of about this `weight` in each block, on the threads of the current pool.
    pub fn step(&mut self, candidate: &Candidate, log: &mut Log, weight: u64) -> Result<(), Fault> {
        self.count_some(candidate)?;
        if let Some(count) = self.count.as_mut().filter(|it| it.is_complete()) {
            for shadow in self.running.iter_mut().filter(|it| !it.has_begun()) {
                shadow.read_from(count.in_state(candidate, shadow.parent())?);
            }
        }
        let open = Vec::from_iter(self.running.iter_mut().filter(|it| !it.is_done()));
        let steps = open.into_par_iter().with_max_len(1).map(|it| it.step(candidate, weight));
        steps.collect::<Result<Vec<_>, _>>()?.into_iter().for_each(|repeated| log.add_calls(repeated));

        while let Some(done) = self.running.pop_front_if(|it| it.is_done()) {
            if done.is_first_pass() {
                log.add_block(done.height(), done.is_displaced);
            }
            // A fold gives an account's cells only as a whole, which no call can afford.
            let can_count = !candidate.folds() && done.needs.is_disjoint(&self.too_large);
            let has_room = self.aside.len() < MAX_ASIDE;
            self.aside.extend(done.again().filter(|_| can_count && has_room));
        }
        log.awaits_count = !self.aside.is_empty() || self.running.iter().any(|it| !it.is_first_pass());
        Ok(())
    }

    /// Counts what the first block that is put aside needs, and then takes that up again.
    fn count_some(&mut self, candidate: &Candidate) -> Result<(), Fault> {
        let Some(first) = self.aside.front() else { return Ok(()) };
        let known = self.count.as_ref().map(Count::numbers).unwrap_or_default();
        self.count.take_if(|_| !first.needs.is_subset(&known));
        let count =
            self.count.get_or_insert_with(|| Count::new(candidate, &(&known | &first.needs), first.parent()));
        count.step(candidate)?;
        if count.is_too_large() {
            self.too_large.extend(&first.needs);
            self.aside.retain(|it| it.needs.is_disjoint(&self.too_large));
            self.count = None;
        } else if count.is_complete() && self.running.iter().all(Shadow::is_first_pass) {
            self.running.extend(self.aside.pop_front());
        }
        Ok(())
    }
}
