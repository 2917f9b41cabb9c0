//! When the stager works, and how fast it goes.

use crate::{
    Effort, Machine, Output,
    machine::timed,
    pace::{Rate, Saved},
};
use std::{mem, time::Duration};
use stepwise_engine::{Fault, Kept, Stager, State, Worked, weight::RANDOM_WRITE};
use stepwise_types::{Height, Params};

/// After failing for so many block times, the stager leaves the work to the blocks, unless those would fail too.
const FAILING_SLOTS: u32 = 2;

/// A slot has so many pieces at least, so that dear steps do not reach blocks in lumps.
const LEAST_PIECES: u32 = 8;

/// A report counts what the stager levels in this part of a slot, which is half the usual budget. More time than that
/// is left until the block, which otherwise does the rest itself.
const LEVELLED_PART: u32 = 6;

/// The background work of one open store.
pub struct Staging {
    pub stager: Stager,
    activity: Activity,
    was_migrating: bool,
    /// Whether the stager prepares for a pending upgrade. It must let go of what it holds if that is cancelled.
    is_preparing: bool,
    /// When it first failed, since the last commit at which it was sound.
    failed_at: Option<Duration>,
    /// Whether its last piece failed.
    has_just_failed: bool,
    /// Whether it was still working at the last commit.
    pub had_work_left: bool,
    pub rate: Rate,
    levelling: Rate,
    /// What it had saved after the last piece, if that was for an upgrade.
    pub kept: Option<Kept>,
    /// What the peers were last told of that, and when.
    said: Option<(Kept, Duration)>,
    /// The processor time that it has taken since the last commit.
    spent: Duration,
}

/// What the stager does until the next commit.
#[derive(Clone, Copy, PartialEq)]
enum Activity {
    Working,
    /// It has staged all that it can, or that the disk has room for.
    Resting,
    /// It has failed again, and tries once more after a pause if a block waits.
    Failing,
    /// It cannot stage what is needed.
    Stuck,
}

/// What the stager is to go by in one piece.
pub(crate) struct Aim {
    /// Whether a block waits for it.
    pub is_awaited: bool,
    /// The steps that go before all else.
    pub owed: u32,
    /// Those that it stages in a slot.
    pub rate: u32,
}

/// One piece of the stager's work.
pub(crate) struct Piece {
    /// The height of the state that it worked on.
    height: Height,
    was_awaited: bool,
    worked: Result<Worked, Fault>,
    would_fail_blocks: bool,
    /// The steps that are staged beyond that state's cursor now.
    steps: u32,
    kept: Option<Kept>,
    wall: Duration,
    processor: Duration,
}

impl Staging {
    pub fn new(stager: Stager, state: &State) -> Self {
        let params = state.params();
        let recall =
            |steps| Rate::recalled(params.step_weight.saturating_mul(u64::from(steps)), params.block_time());
        let rate = stager.saved_rate().map(recall);
        let is_preparing = state.has_early_staging() || stager.holds_work();
        Self {
            stager,
            activity: if is_migrating(state) || is_preparing { Activity::Working } else { Activity::Resting },
            was_migrating: is_migrating(state),
            is_preparing,
            failed_at: None,
            has_just_failed: false,
            had_work_left: false,
            rate: rate.unwrap_or_default(),
            levelling: Rate::default(),
            kept: None,
            said: None,
            spent: Duration::ZERO,
        }
    }

    pub fn has_work(&self, is_awaited: bool) -> bool {
        self.activity == Activity::Working || is_awaited && self.activity == Activity::Resting
    }

    pub fn retry(&mut self) {
        if self.activity == Activity::Failing {
            self.activity = Activity::Working;
        }
    }

    /// Whether waiting for it is of no use before the next commit.
    pub fn is_stuck(&self) -> bool {
        self.activity == Activity::Stuck
    }

    /// Notes that a block's draft has found nothing staged. A resting stager does not know that its files were damaged.
    pub fn found_empty(&mut self) {
        if self.was_migrating && self.activity == Activity::Resting {
            self.activity = Activity::Working;
        }
    }

    /// Takes in a piece, and gives what follows from its fault if it had one.
    ///
    /// A disk that fails again, and would fail a commit too, halts the node once blocks need the work. Any other fault may be
    /// on every node, so blocks then convert for themselves.
    pub fn finish(
        &mut self,
        piece: Piece,
        committed: Height,
        (now, slot): (Duration, Duration),
    ) -> Option<Output> {
        (self.spent, self.kept) = (self.spent + piece.processor, piece.kept);
        let had_failed = mem::replace(&mut self.has_just_failed, piece.worked.is_err());
        let Ok(Worked::Piece { weight, is_levelling, .. }) = piece.worked else {
            // The next block may be sized for the work that was lost, so it tries again at once.
            let is_first_failure = piece.worked.is_err() && self.failed_at.is_none();
            let retries =
                piece.worked.is_err() && now < *self.failed_at.get_or_insert(now) + slot * FAILING_SLOTS;
            self.activity = if retries {
                if is_first_failure { Activity::Working } else { Activity::Failing }
            } else if piece.height != committed {
                Activity::Working
            } else if piece.was_awaited || piece.steps == 0 {
                Activity::Stuck
            } else {
                Activity::Resting
            };
            return piece.worked.err().map(|fault| {
                match piece.would_fail_blocks && self.was_migrating && (had_failed || !retries) {
                    true => Output::Fault(fault),
                    false => Output::StagingFailed(fault),
                }
            });
        };
        self.activity = Activity::Working;
        (if is_levelling { &mut self.levelling } else { &mut self.rate }).observe(weight, piece.wall, slot);
        let levelled = Some(self.levelled_in(slot / LEVELLED_PART)).filter(|units| *units < u32::MAX);
        self.stager.set_levelled_soon(levelled.unwrap_or(0));
        None
    }

    /// What to tell the peers `now` of its saved work, if anything. It says so once in a block time, since a peer may have
    /// restarted. It does not wait for that once it has lost work, or has done all that it can.
    pub fn says_saved(&mut self, now: Duration, params: &Params) -> Option<Saved> {
        let kept = self.kept.clone()?;
        let is_due = self.said.as_ref().is_none_or(|(said, at)| {
            let has_lost = kept.reach < said.reach || kept.but_for_turns < said.but_for_turns;
            now >= *at + params.block_time()
                || has_lost
                || kept != *said && self.activity != Activity::Working
        });
        is_due.then(|| {
            self.said = Some((kept.clone(), now));
            let rate = self.steps_in(params.block_time(), params.step_weight);
            Saved { kept, rate, levelling_rate: self.levelled_in(params.block_time()) }
        })
    }

    /// The changed units that it brings level in this much time, or the highest value if it has timed none.
    fn levelled_in(&self, time: Duration) -> u32 {
        if self.levelling.is_known() { self.levelling.steps_in(time, RANDOM_WRITE) } else { u32::MAX }
    }

    /// Notes a commit, and gives the processor time that staging took in its slot.
    pub fn committed(&mut self, state: &State) -> Duration {
        self.stager.note_commit(state);
        self.had_work_left = self.activity == Activity::Working;
        // After the last block of a migration, the stager has its files to free.
        let was_migrating = mem::replace(&mut self.was_migrating, is_migrating(state));
        let was_preparing =
            mem::replace(&mut self.is_preparing, state.needs_census() || state.has_early_staging());
        self.activity = if was_migrating || self.was_migrating || was_preparing || self.is_preparing {
            Activity::Working
        } else {
            Activity::Resting
        };
        self.failed_at.take_if(|_| !self.has_just_failed);
        if !self.was_migrating && !state.has_early_staging() {
            (self.rate, self.levelling) = Default::default();
        }
        mem::take(&mut self.spent)
    }

    /// The steps that it stages in this much time: one at least, and the highest value if it has timed none.
    pub fn steps_in(&self, time: Duration, step_weight: u64) -> u32 {
        self.rate.steps_in(time, step_weight)
    }
}

/// Does one piece of work ahead of `state`.
pub(crate) fn stage(state: &State, stager: &Stager, aim: Aim, machine: &dyn Machine) -> Piece {
    stager.set_awaited(aim.is_awaited);
    stager.set_owed(aim.owed);
    stager.set_rate(aim.rate);
    stager.set_piece_steps(aim.rate / LEAST_PIECES);
    let (mut worked, mut steps, mut kept) =
        (Err(Fault::Inconsistent("staging met a bug".to_owned())), 0, None);
    let (processor, wall) = timed(machine, || {
        machine.in_background(stager.must_level(state), &mut |give_way| {
            worked = stager.work(state, give_way);
            if let Ok(Worked::Piece { weight, bytes, .. }) = worked {
                machine.charge(Effort::Staging { weight, bytes });
            }
            steps = stager.staged(state).steps;
            kept = stager.kept(state);
        })
    });
    let would_fail_blocks = worked.as_ref().is_err_and(|fault| stager.would_fail_blocks(fault));
    Piece {
        height: state.height(),
        was_awaited: aim.is_awaited,
        worked,
        would_fail_blocks,
        steps,
        kept,
        wall,
        processor,
    }
}

/// Whether the next block may sweep.
pub fn is_migrating(state: &State) -> bool {
    let system = state.system();
    system.open_migration().is_some()
        || system.pending.as_ref().is_some_and(|it| it.upgrade.height == state.height() + 1)
}
