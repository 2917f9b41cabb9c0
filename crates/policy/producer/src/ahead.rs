//! The next block's sweep: what a node runs ahead of the proposal, and how it gets to where a block ends.
//!
//! From protocol 6 on, staged work is adopted in one splice, once the block's end is known. Any other sweep runs step by
//! step before the slot, so that its time is known when the node reports it.

use crate::{
    Effort, Machine,
    job::Outcome,
    machine::timed,
    pace::{Limiter, Plan, sweep_fuse},
};
use std::time::Duration;
use stepwise_engine::{Applied, Draft, Fault, Stager, State, weight};
use stepwise_types::{Block, Hash, Position};

/// A job that runs steps ahead ends after this long, so that a proposal does not wait for many.
const SLICE: Duration = Duration::from_millis(20);

/// What becomes of a step that could be staged, and is not.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Unstaged {
    Waits,
    /// The stager cannot help, so the block converts it.
    IsSwept,
}

/// What decides the first vote for a proposal.
pub(crate) struct Screening {
    pub steps: u32,
    /// How many of them this node would wait for, and how many it could sweep in the block if it had to.
    pub most_awaited: u32,
    pub most_swept: u32,
}

/// The next block's sweep, as far as it has run.
pub(crate) struct Ahead {
    pub parent: Hash,
    pub draft: Draft,
    stager: Stager,
    moves: Vec<Move>,
    /// Whether a call or a query waits for the first step, and whether that can be staged.
    pub is_awaited: bool,
    pub can_be_staged: bool,
    /// Whether all the steps that are wanted have run.
    pub is_ready: bool,
    /// The time that starting the draft took, and checking its staged files.
    opening: Duration,
}

/// How far a node has come for the next block.
pub(crate) struct Prepared {
    /// The steps that it can take in that block, and those that it has staged.
    pub ready: u32,
    pub staged: u32,
    /// Where those end, if blocks name that.
    pub reach: Option<Position>,
    /// Whether it would adopt them in one splice, and so has run none.
    pub splices: bool,
}

/// A step or a splice.
struct Move {
    /// The steps before it.
    from: u32,
    time: Duration,
    /// About what it adds to the commit.
    bytes: u64,
}

/// What a block's sweep has cost.
pub(crate) struct Cost {
    pub time: Duration,
    pub opening: Duration,
    /// The time of what ran ahead, and is not in the block.
    pub discarded: Duration,
    pub bytes: u64,
}

impl Ahead {
    pub fn open(state: &State, stager: Stager, machine: &dyn Machine) -> Result<Self, Fault> {
        let (draft, opening) = timed(machine, || state.draft());
        let (parent, draft) = (state.header().hash(), draft?.adopting(&stager).within_limits());
        let (is_awaited, can_be_staged) = (draft.is_awaited(), draft.next_can_be_staged());
        Ok(Self {
            parent,
            draft,
            stager,
            moves: Vec::new(),
            is_awaited,
            can_be_staged,
            is_ready: false,
            opening,
        })
    }

    pub fn prepare(mut self, unstaged: Unstaged, machine: &dyn Machine) -> Result<Outcome, Fault> {
        let (end, limits) = (machine.now() + SLICE, self.draft.parent().limits());
        let splices = unstaged == Unstaged::Waits && self.draft.adopts_in_one_splice();
        while !splices
            && self.draft.can_step()
            && self.has_room(&limits, unstaged)
            && !self.must_wait(unstaged)
        {
            if machine.now() >= end {
                return Ok(Outcome::Drafted(self));
            }
            self.advance(machine, Draft::step)?;
        }
        self.is_ready = true;
        let parent = self.draft.parent();
        let staged = self.stager.staged(parent).steps;
        let is_over = self.moves.len() > 1 && time(&self.moves) > sweep_fuse(parent.params());
        let ready = if splices { staged } else { self.draft.steps().saturating_sub(is_over.into()) };
        let reach = if splices { self.stager.level_reach(parent) } else { self.draft.position_after(ready) };
        Ok(Outcome::Prepared(self, Prepared { ready, staged, reach, splices }))
    }

    pub fn screen(
        mut self,
        Screening { steps, most_awaited, most_swept }: Screening,
        unstaged: Unstaged,
        machine: &dyn Machine,
    ) -> Result<Outcome, Fault> {
        let parent = self.draft.parent();
        let staged = self.stager.staged(parent);
        let missing = steps.saturating_sub(staged.steps.max(self.draft.steps()));
        let can_stage = unstaged == Unstaged::Waits && self.stager.can_stage(parent);
        let fits =
            steps <= parent.most_steps()? && missing <= if can_stage { most_awaited } else { most_swept };
        let waits = match self.draft.ends_at_key() {
            _ if !fits || !can_stage => false,
            // The header has only the chunk's weight, which calls have changed a little since it was staged.
            true => missing > 1 && !staged.is_all,
            false => !self.step_to(steps, unstaged, machine)?,
        };
        Ok(if waits { Outcome::Waits(self) } else { Outcome::Screened(self, fits) })
    }

    /// Runs the sweep of this node's own block, and gives its steps.
    pub fn lead(&mut self, plan: &Plan, machine: &dyn Machine) -> Result<u32, Fault> {
        let ends = match plan {
            Plan::Steps(steps) => {
                self.drop_spoiled(machine);
                return Ok(self.draft.steps().min(*steps));
            }
            Plan::Ends(ends) => ends,
        };
        if self.draft.steps() > 0 {
            // An earlier proposal may have gone further.
            *self = Self { is_ready: true, ..Self::open(self.draft.parent(), self.stager.clone(), machine)? };
        }
        self.advance(machine, |draft| {
            ends.iter().try_for_each(|end| draft.adopt_with_turns(&end.position, end.steps, end.turns))
        })?;
        Ok(self.draft.steps())
    }

    /// Runs the sweep of another node's block, as far as the rules allow. It gives `false` if it has to wait for staging.
    pub fn follow(
        &mut self,
        block: &Block,
        unstaged: Unstaged,
        machine: &dyn Machine,
    ) -> Result<bool, Fault> {
        if !self.draft.ends_at_key() {
            return self.step_to(block.header.sweep_steps, unstaged, machine);
        }
        self.drop_spoiled(machine);
        self.advance(machine, |draft| draft.follow(block, unstaged == Unstaged::Waits))
    }

    /// Whether the stager must work first, in a replay of the blocks before H.
    pub fn owes_levelling(&self) -> bool {
        self.stager.owes_levelling(self.draft.parent())
    }

    /// What a block with so many `steps` is charged.
    pub fn cost(&self, steps: u32) -> Cost {
        let (taken, discarded): (Vec<_>, Vec<_>) = self.moves.iter().partition(|it| it.from < steps);
        let bytes = taken.iter().map(|it| it.bytes).sum();
        Cost { time: time(taken), opening: self.opening, discarded: time(discarded), bytes }
    }

    /// The rule that left a block no room for another step, if one did.
    pub fn bound(&self, applied: &Applied) -> Option<Limiter> {
        let (header, parent) = (applied.state.header(), self.draft.parent());
        let ceiling = applied.state.system().open_migration().and(parent.next_ceiling())?;
        let is_all = header.sweep_steps == self.draft.steps() && !self.draft.can_step();
        let calls = weight::of_typical_transaction(parent.rules()) * applied.receipts.len() as u64;
        let is_heavy = !parent.has_weight_for_step(applied.sweep_weight, calls).ok()?
            || applied.sweep_weight + parent.params().step_weight > parent.limits().sweep;
        let is_at_ceiling =
            ceiling.steps == Some(header.sweep_steps) || ceiling.items.is_some() && is_all && !is_heavy;
        if is_at_ceiling {
            Some(Limiter::Ceiling)
        } else {
            (is_heavy || is_all).then_some(Limiter::Allowance)
        }
    }

    /// Whether another step is within the limits and the fuse. The first always is.
    fn has_room(&self, limits: &weight::Limits, unstaged: Unstaged) -> bool {
        let (draft, params) = (&self.draft, self.draft.parent().params());
        let adopts = unstaged == Unstaged::Waits && draft.next_can_be_staged() && !draft.ends_at_key();
        let (weight, limit) = match adopts {
            true => (draft.adopted_weight() + draft.unstaged_weight(), limits.sweep),
            false => (draft.unstaged_weight(), limits.unstaged),
        };
        draft.steps() == 0 || weight + params.step_weight <= limit && time(&self.moves) < sweep_fuse(params)
    }

    fn step_to(&mut self, steps: u32, unstaged: Unstaged, machine: &dyn Machine) -> Result<bool, Fault> {
        self.drop_spoiled(machine);
        while self.draft.steps() < steps && self.draft.can_step() {
            if self.must_wait(unstaged) {
                return Ok(false);
            }
            self.advance(machine, Draft::step)?;
        }
        Ok(true)
    }

    fn must_wait(&self, unstaged: Unstaged) -> bool {
        unstaged == Unstaged::Waits && self.draft.waits_for_staging()
    }

    /// Times a move of the sweep.
    fn advance<T>(
        &mut self,
        machine: &dyn Machine,
        sweep: impl FnOnce(&mut Draft) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let (draft, start) = (&mut self.draft, machine.now());
        let before = (draft.steps(), draft.written_bytes(), draft.unstaged_weight());
        let result = sweep(draft)?;
        // It starts anew for a block that ends before the last proposal did.
        let (from, written, unstaged) = if draft.steps() < before.0 { (0, 0, 0) } else { before };
        let mut unstaged_weight = draft.unstaged_weight().saturating_sub(unstaged);
        for _ in 0..(draft.steps() - from).max((unstaged_weight > 0).into()) {
            machine.charge(Effort::Step { unstaged_weight: std::mem::take(&mut unstaged_weight) });
        }
        let bytes = draft.written_bytes().saturating_sub(written);
        self.moves.retain(|earlier| earlier.from < from);
        self.moves.push(Move {
            from: from.min(draft.steps().saturating_sub(1)),
            time: machine.now().saturating_sub(start),
            bytes,
        });
        Ok(result)
    }

    /// Drops the steps whose staged files were damaged after they ran.
    fn drop_spoiled(&mut self, machine: &dyn Machine) {
        self.opening += timed(machine, || self.draft.drop_spoiled()).1;
        self.moves.retain(|it| it.from < self.draft.steps());
    }
}

fn time<'a>(moves: impl IntoIterator<Item = &'a Move>) -> Duration {
    moves.into_iter().map(|it| it.time).sum()
}
