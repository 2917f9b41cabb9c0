//! Tries a pending upgrade before its height, and decides whether a validator objects to it.
//!
//! The *full trial* converts every item. The *shadow run* repeats the calls of finalized blocks under the running code
//! and under the candidate. Both compare by the schema's declarations, as `rehearse` and `verify` do, and both throw
//! away all that they convert. The work comes in short pieces, and the caller chooses when each one runs.

mod account;
mod candidate;
mod converted;
mod count;
mod folded;
mod fork;
mod large;
mod log;
pub mod notice;
mod repair;
mod scan;
mod shadow;
mod shadows;
mod undone;
mod vacancy;
mod view;

pub use log::Log;
pub use repair::objection_to_repair;
pub use shadows::BLOCKS_TOGETHER;

use candidate::Candidate;
use rayon::prelude::*;
use scan::{Lane, Step};
use shadow::{STEP_WEIGHT, Shadow};
use shadows::Shadows;
use std::time::Duration;
use stepwise_engine::{Fault, State, Tried};
use stepwise_inspect::UNCHECKED_RETURN;
use stepwise_types::{Block, Height, api::TrialCoverage, postings::Postings};
use vacancy::Survey;

/// What a piece of the full trial weighs at first, which is a few milliseconds of one core, and at most.
const SMALLEST_PIECE: u64 = 8_000_000;
const LARGEST_PIECE: u64 = 128 * SMALLEST_PIECE;

/// Pieces take from once to twice this. A block that arrives shares its cores for so long, and each gap costs about 2 ms.
const PIECE_TIME: Duration = Duration::from_millis(40);

/// A unit of the shadow run's weight takes so many times as long as one of the full trial's.
const SHADOW_UNITS: u64 = 4;

/// One node's trial of one pending upgrade.
pub struct Trial {
    candidate: Candidate,
    log: Log,
    lanes: Vec<Lane>,
    /// The weight of the next piece.
    piece: u64,
    shadows: Shadows,
    /// Present in a fold, if many accounts may have no entries.
    survey: Option<Survey>,
}

impl Trial {
    /// Goes on from the `log` of the upgrade that is pending in `state`, which must [have a trial](notice::has_trial).
    pub fn resume(state: &State, mut log: Log) -> Result<Self, Fault> {
        let candidate = Candidate::of(state)?;
        log.coverage.compares = candidate.compares();
        log.is_of_rollback = candidate.is_rollback;
        if log.findings.iter().all(|it| it.kind != UNCHECKED_RETURN) {
            candidate.unchecked_return(state)?.into_iter().for_each(|finding| log.add(finding));
        }
        let lanes = log.cursors.iter().map(|it| Lane::at(state.tree(), it)).collect::<Result<_, _>>()?;
        let survey = candidate.folds().then(|| Survey::new(state.tree(), log.cursors)).flatten();
        let mut trial =
            Self { candidate, log, lanes, piece: SMALLEST_PIECE, shadows: Shadows::default(), survey };
        trial.count_items(state);
        Ok(trial)
    }

    /// What it has found, and where it would go on after a restart.
    pub fn log(&self) -> &Log {
        &self.log
    }

    /// What it has covered, with the large accounts that it is in the middle of.
    pub fn coverage(&self) -> TrialCoverage {
        let items = self.log.coverage.items + self.lanes.iter().map(Lane::unfinished_items).sum::<u64>();
        TrialCoverage { items, ..self.log.coverage }
    }

    /// The accounts that the full trial has passed, unless it is complete.
    pub fn tried(&self) -> Option<Vec<Tried>> {
        let lanes = self.log.cursors.iter().enumerate().map(|(lane, cursor)| scan::tried(lane, *cursor));
        (!self.log.coverage.complete).then(|| lanes.collect())
    }

    /// Tries some more items of the `latest` state, on the threads of the current pool. Each block that is being repeated
    /// meanwhile gets about the time of two threads, so the shadow run's share grows as it falls behind.
    pub fn convert_some(&mut self, latest: &State) -> Result<(), Fault> {
        let Self { candidate, log, lanes, piece, shadows, survey } = self;
        survey.iter_mut().try_for_each(|it| it.visit(latest.tree()))?;
        let vacancy = survey.as_ref().map(|it| it.vacancy.clone());
        let share = *piece / SHADOW_UNITS / (rayon::current_num_threads() as u64).div_ceil(2);
        let mut cursors = log.cursors;
        let mut open =
            Vec::from_iter(lanes.iter_mut().zip(&mut cursors).map(|(it, at)| (it.claim(at), it, at)));
        let claims = u128::from(open.iter().map(|it| it.0).sum::<u64>().max(1));
        // The longest step starts first.
        open.sort_by_key(|it| std::cmp::Reverse(it.0));
        let step = |(claim, lane, cursor): (u64, &mut Lane, _)| {
            let weight = u128::from(*piece) * u128::from(claim) / claims;
            lane.step(candidate, (latest.tree(), vacancy.as_ref()), cursor, weight as u64)
        };
        let (shadowed, steps) = rayon::join(
            || shadows.step(candidate, survey.as_mut(), log, share),
            || open.into_par_iter().with_max_len(1).map(step).collect::<Result<Vec<_>, _>>(),
        );
        for Step { items, findings } in shadowed.and(steps)? {
            log.coverage.items += items;
            findings.into_iter().for_each(|finding| log.add(finding));
        }
        log.cursors = cursors;
        survey.iter_mut().for_each(|it| it.pass(cursors));
        self.count_items(latest);
        Ok(())
    }

    /// Tries the account with this key, and perhaps a few after it, apart from the lanes. They do not count as covered.
    pub fn try_account(&mut self, latest: &State, key: [u8; 32]) -> Result<(), Fault> {
        let mut cursor = Some(key);
        let mut lane = Lane::at(latest.tree(), &cursor)?;
        while cursor == Some(key) {
            let step = lane.step(&self.candidate, (latest.tree(), None), &mut cursor, 0)?;
            step.findings.into_iter().for_each(|finding| self.log.add(finding));
        }
        Ok(())
    }

    /// Sizes the next piece by the `time` that the last one took.
    pub fn took(&mut self, time: Duration) {
        if time < PIECE_TIME {
            self.piece = LARGEST_PIECE.min(self.piece + self.piece / 2);
        } else if time > 2 * PIECE_TIME {
            self.piece = SMALLEST_PIECE.max(self.piece - self.piece / 4);
        }
    }

    fn count_items(&mut self, latest: &State) {
        let Log { coverage, cursors, .. } = &mut self.log;
        coverage.complete = cursors.iter().all(Option::is_none);
        coverage.total_items =
            if coverage.complete { coverage.items } else { notice::size(latest.tree()).items };
    }

    /// Whether calls are still to be repeated.
    pub fn is_shadowing(&self) -> bool {
        !self.shadows.is_idle()
    }

    /// How many more blocks it can take to repeat.
    pub fn room_for_blocks(&self) -> usize {
        self.shadows.room()
    }

    /// Says with which block the shadow run begins, unless it has begun. It `has_missed` earlier ones since the upload.
    pub fn begin_after(&mut self, height: Height, has_missed: bool) {
        self.log.begin_after(height, has_missed);
    }

    /// Takes the next finalized block to repeat. Its `postings` name its scheduled calls. If `parent` is not the
    /// state that it followed, its calls are compared all the same, but it counts as skipped.
    pub fn shadow(&mut self, parent: &State, block: Block, postings: &Postings) {
        self.shadows.push(Shadow::new(parent, block, postings));
    }

    /// Has the blocks that have waited long by the `latest` state put off most calls of their common kinds.
    pub fn keep_up_with(&mut self, latest: &State) {
        self.shadows.hurry(latest.height().saturating_sub(notice::patience(latest)));
    }

    /// Repeats a few hundred more calls of each block that it has taken.
    pub fn shadow_some(&mut self) -> Result<(), Fault> {
        self.shadows.step(&self.candidate, self.survey.as_mut(), &mut self.log, STEP_WEIGHT)
    }
}
