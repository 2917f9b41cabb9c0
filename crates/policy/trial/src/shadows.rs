//! The blocks that the shadow run is working on.
//!
//! Each has its own parent state, so they run side by side. A block may put off some calls: those that need a new register
//! until that is [counted](crate::count), and most of a common kind if the run is falling behind. It is then put aside,
//! and gets a further pass.

use crate::{Log, candidate::Candidate, count::Count, shadow::Shadow, vacancy::Survey};
use rayon::prelude::*;
use std::collections::{BTreeSet, VecDeque};
use stepwise_engine::Fault;
use stepwise_types::Height;

/// So many blocks are repeated side by side.
pub const BLOCKS_TOGETHER: usize = 8;

/// Each block that is put aside holds a state. The calls of any more stay uncompared.
const MAX_ASIDE: usize = 32;

#[derive(Default)]
pub struct Shadows {
    running: VecDeque<Shadow>,
    aside: VecDeque<Shadow>,
    /// The block that is having its further pass.
    retried: Option<Shadow>,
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
        self.running.is_empty() && self.aside.is_empty() && self.retried.is_none()
    }

    /// Has the blocks up to this height put off most calls of their common kinds.
    pub fn hurry(&mut self, height: Height) {
        self.running.iter_mut().filter(|it| it.height() <= height).for_each(|it| it.is_hurried = true);
    }

    /// Repeats calls of about this `weight` in each block, on the threads of the current pool.
    pub fn step(
        &mut self,
        candidate: &Candidate,
        survey: Option<&mut Survey>,
        log: &mut Log,
        weight: u64,
    ) -> Result<(), Fault> {
        self.count_some(candidate)?;
        // What was put off for lack of time gets only the time that nothing else wants.
        let has_time = log.coverage.complete && self.running.is_empty();
        if has_time && self.retried.is_none() {
            self.retried = self.aside.pop_front_if(|it| it.needs.is_empty());
        }
        let is_awaited = self.awaits_count().is_some();
        let retried = self.retried.iter_mut().filter(|_| has_time || is_awaited);
        let mut open = Vec::from_iter(self.running.iter_mut().chain(retried).filter(|it| !it.is_done()));
        if let Some(count) = self.count.as_mut().filter(|it| it.is_complete()) {
            for shadow in open.iter_mut().filter(|it| !it.has_begun()) {
                shadow.read_from(count.in_state(candidate, shadow.parent())?);
            }
        }
        if let Some(survey) = survey {
            for shadow in &mut open {
                survey.visit(shadow.parent())?;
                shadow.rely_on(survey.vacancy.clone());
            }
        }
        let steps = open.into_par_iter().with_max_len(1).map(|it| it.step(candidate, weight));
        steps.collect::<Result<Vec<_>, _>>()?.into_iter().for_each(|repeated| log.add_calls(repeated));

        while let Some(done) = self.running.pop_front_if(|it| it.is_done()) {
            log.add_block(done.height(), done.is_displaced);
            self.put_aside(candidate, done);
        }
        if let Some(done) = self.retried.take_if(|it| it.is_done()) {
            self.put_aside(candidate, done);
        }
        // After a restart, that block has yet to be taken again.
        let untaken = log.awaits_count.filter(|height| log.shadowed < Some(*height));
        log.awaits_count = self.awaits_count().or(untaken);
        Ok(())
    }

    fn awaits_count(&self) -> Option<Height> {
        self.aside.iter().chain(&self.retried).filter(|it| !it.needs.is_empty()).map(Shadow::height).min()
    }

    fn put_aside(&mut self, candidate: &Candidate, mut done: Shadow) {
        // A fold gives an account's cells only as a whole, which no call can afford.
        if candidate.folds() || !done.needs.is_disjoint(&self.too_large) {
            done.needs.clear();
            if !done.is_hurried {
                return;
            }
        }
        self.aside.extend(done.again());
        if self.aside.len() > MAX_ASIDE {
            self.aside.remove(self.aside.iter().position(|it| it.needs.is_empty()).unwrap_or(MAX_ASIDE));
        }
    }

    /// Counts what the first block that needs a register does, and then takes that up again.
    fn count_some(&mut self, candidate: &Candidate) -> Result<(), Fault> {
        let Some(place) = self.aside.iter().position(|it| !it.needs.is_empty()) else { return Ok(()) };
        let (first, known) =
            (&self.aside[place], self.count.as_ref().map(Count::numbers).unwrap_or_default());
        self.count.take_if(|_| !first.needs.is_subset(&known));
        let count =
            self.count.get_or_insert_with(|| Count::new(candidate, &(&known | &first.needs), first.parent()));
        count.step(candidate)?;
        if count.is_too_large() {
            self.too_large.extend(&first.needs);
            self.aside.retain(|it| it.needs.is_disjoint(&self.too_large));
            self.count = None;
        } else if count.is_complete() && self.retried.is_none() {
            self.retried = self.aside.remove(place);
        }
        Ok(())
    }
}
