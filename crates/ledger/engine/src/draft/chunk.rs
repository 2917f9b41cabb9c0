//! How a leader chooses where a block's sweep ends, and how the others get there.

use super::Draft;
use crate::{
    ApplyError, Fault,
    migration::{
        chunk::Aim,
        sweep::{Stage, Sweep},
    },
};
use stepwise_types::{Block, Leg, Position};

/// However many calls wait, adoption keeps this part of the block weight.
const KEPT_PART: u64 = 4;

impl Draft {
    /// Sweeps on towards `end`, as far as the rules allow and up to `most_steps` in all. Before protocol 6 it takes the
    /// whole steps that stay within `end`.
    pub fn sweep_to(&mut self, end: &Position, most_steps: u32) -> Result<(), Fault> {
        self.drop_spoiled();
        if self.ends_at_key() {
            return self.lead(Aim::towards(end, most_steps));
        }
        while self.steps() < most_steps && self.last().position < *end && self.can_step() {
            let passed = end_of_items(self.last());
            self.step()?;
            if self.last().position.clone().min(passed) > *end {
                self.stages.pop();
                break;
            }
        }
        Ok(())
    }

    /// The same from protocol 6 on, but it converts nothing. So it also ends where the stager has, before deletions, and
    /// before a turn or a step of a merge that the ceiling would cut short.
    pub fn adopt_to(&mut self, end: &Position, most_steps: u32) -> Result<(), Fault> {
        self.adopt_with_turns(end, most_steps, u32::MAX)
    }

    /// The same, if only so many of those steps may be `turns` of large accounts.
    pub fn adopt_with_turns(&mut self, end: &Position, most_steps: u32, turns: u32) -> Result<(), Fault> {
        self.drop_spoiled();
        let end = self.reach().min(end.clone());
        self.lead(Aim { only_adopts: true, turns, ..Aim::towards(&end, most_steps) })
    }

    /// Whether the block names its end, and [`Self::adopt_to`] moves the cursor now or once the stager has come further.
    /// Other work has to be done [step by step](Self::step).
    pub fn adopts_in_one_splice(&self) -> bool {
        let (start, far) = (&self.stages[0], Position::HIGHEST);
        let any = Aim::towards(&far, u32::MAX);
        let is_stuck = |sweep: Sweep<'_>| {
            sweep.can_extend(start, any)
                && !sweep.can_extend(start, Aim { only_adopts: true, ..any })
                && start.position < self.reach()
        };
        self.ends_at_key() && self.sweep().is_some_and(|sweep| !is_stuck(sweep))
    }

    /// Runs the sweep of another node's block, which [`Self::apply`] then finds done. If it `may_wait`, it gives `false`
    /// and converts nothing that the stager has yet to stage. A sweep that breaks the rules is left for `apply` to refuse.
    pub fn follow(&mut self, block: &Block, may_wait: bool) -> Result<bool, Fault> {
        self.drop_spoiled();
        if !self.ends_at_key() {
            while self.steps() < block.header.sweep_steps && self.can_step() {
                if may_wait && self.waits_for_staging() {
                    return Ok(false);
                }
                self.step()?;
            }
        } else if let Some(end) = block.chunk_end() {
            if may_wait && self.last().position < *end && self.lacks(end) {
                return Ok(false);
            }
            if let Some(index) = self.arrive(end)? {
                self.closed(&self.stages[index])?;
            }
        }
        // A later piece may have met damage, and so spoiled a file from which an earlier one has adopted.
        if self.intact_stages().len() < self.stages.len() { self.follow(block, may_wait) } else { Ok(true) }
    }

    /// Runs a block's sweep, and gives the index of its stage.
    pub(super) fn sweep_of(&mut self, block: &Block) -> Result<usize, ApplyError> {
        self.follow(block, false)?;
        let asked = block.header.sweep_steps;
        let index = match (self.ends_at_key(), block.chunk_end()) {
            (true, None) => Some(0),
            (true, Some(end)) => self.stages.iter().rposition(|it| it.steps > 0 && it.position == *end),
            (false, None) => Some(asked.min(self.steps()) as usize),
            (false, Some(_)) => None,
        };
        let index = index.ok_or_else(|| ApplyError::Invalid("its sweep cannot end where it says".into()))?;
        match self.stages[index].steps {
            most if asked > most => {
                Err(ApplyError::Invalid(format!("it has {asked} sweep steps, and may have {most}")))
            }
            _ => Ok(index),
        }
    }

    /// Where the computed sweep is after so many `steps`, if the block names the end of one.
    pub fn position_after(&self, steps: u32) -> Option<Position> {
        let stage = self.stages.iter().rfind(|stage| stage.steps <= steps)?;
        (self.ends_at_key() && self.conversion.is_some()).then(|| stage.position.clone())
    }

    /// Whether the block names the end of its sweep.
    pub fn ends_at_key(&self) -> bool {
        self.last().system.rules().ends_chunks_at_keys
    }

    /// The steps that no number of calls takes from the block.
    pub(super) fn kept_steps(&self) -> u32 {
        let kept = self.stages.iter().find(|stage| stage.adoption_weight() >= self.kept_weight());
        if self.ends_at_key() { kept.unwrap_or(self.last()).steps } else { 1 }
    }

    /// Grows a leader's chunk in two stages. A proposal with many calls falls back on the first.
    fn lead(&mut self, aim: Aim<'_>) -> Result<(), Fault> {
        self.extend(Aim { adoption: self.kept_weight(), ..aim })?;
        self.extend(aim)?;
        self.closed(self.last()).map(drop)
    }

    fn reach(&self) -> Position {
        self.stager.as_ref().and_then(|stager| stager.reach(&self.parent)).unwrap_or_default()
    }

    /// Adds a stage that goes on from the last, if the chunk can grow.
    pub(super) fn extend(&mut self, aim: Aim<'_>) -> Result<(), Fault> {
        let aim = self.bounded(aim);
        if let Some(sweep) = self.sweep().filter(|sweep| sweep.can_extend(self.last(), aim)) {
            let stage = sweep.extend(self.last(), aim)?;
            self.stages.push(stage);
        }
        Ok(())
    }

    /// The same aim, within the bytes that this block may rewrite.
    pub(super) fn bounded<'a>(&'a self, aim: Aim<'a>) -> Aim<'a> {
        let is_rule = self.last().system.rules().bounds_rewritten_bytes;
        let is_bound = is_rule || self.is_within_limits && !aim.is_named;
        Aim { end: if is_bound { aim.end.min(&self.farthest) } else { aim.end }, ..aim }
    }

    /// What the calls start from, if the sweep ends with `stage`.
    pub(super) fn closed<'s>(&self, stage: &'s Stage) -> Result<&'s Stage, Fault> {
        self.sweep().filter(|_| self.ends_at_key()).map_or(Ok(stage), |sweep| sweep.closed(stage))
    }

    /// The index of a stage that ends at `end`, if the rules allow one. It goes on from an earlier stage if that gets there,
    /// but only the way from the start can show that none does.
    fn arrive(&mut self, end: &Position) -> Result<Option<usize>, Fault> {
        let start = &self.stages[0].position;
        if (start.enacted_at, start.converters) != (end.enacted_at, end.converters) || end <= start {
            return Ok(None);
        }
        let nearest = self.stages.partition_point(|stage| stage.position <= *end) - 1;
        if self.stages[nearest].position == *end {
            return Ok(Some(nearest));
        }
        for from in [nearest].into_iter().chain((nearest > 0).then_some(0)) {
            self.stages.truncate(from + 1);
            self.extend(Aim::at(end))?;
            if self.last().position == *end {
                return Ok(Some(from + 1));
            }
        }
        self.stages.truncate(1);
        Ok(None)
    }

    /// Whether the stager has yet to stage some of the way to `end`.
    fn lacks(&self, end: &Position) -> bool {
        let wanted = end.clone().min(end_of_items(&self.stages[0]));
        self.stager.as_ref().and_then(|stager| stager.reach(&self.parent)).is_some_and(|reach| reach < wanted)
    }

    fn kept_weight(&self) -> u64 {
        self.last().system.block_weight / KEPT_PART
    }
}

/// No stager sees the runs of a register before a block has passed the last item.
fn end_of_items(stage: &Stage) -> Position {
    let migration =
        stage.system.open_migration().filter(|it| !stage.has_begun_filing && it.whole().is_none());
    migration.map_or(Position::HIGHEST, |migration| migration.on_leg(Leg::Passed, 0))
}
