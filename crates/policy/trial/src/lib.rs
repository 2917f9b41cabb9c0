//! Tries a pending upgrade before its height, and decides whether a validator objects to it.
//!
//! The *full trial* converts every item. The *shadow run* repeats the calls of finalized blocks under the running code
//! and under the candidate. Both compare by the schema's declarations, as `rehearse` and `verify` do, and both throw
//! away all that they convert. The work comes in short pieces, and the caller chooses when each one runs.

mod candidate;
mod fork;
mod log;
pub mod notice;
mod repair;
mod scan;
mod shadow;
mod undone;

pub use log::Log;
pub use repair::objection_to_repair;

use candidate::Candidate;
use rayon::prelude::*;
use scan::Lane;
use shadow::Shadow;
use stepwise_engine::{Fault, State};
use stepwise_inspect::UNCHECKED_RETURN;
use stepwise_types::{Block, api::TrialCoverage, postings::Postings};

/// One node's trial of one pending upgrade.
pub struct Trial {
    candidate: Candidate,
    log: Log,
    lanes: Vec<Lane>,
    shadow: Option<Shadow>,
}

impl Trial {
    /// Goes on from the `log` of the upgrade that is pending in `state`, which must [have a trial](notice::has_trial).
    pub fn resume(state: &State, mut log: Log) -> Result<Self, Fault> {
        let candidate = Candidate::of(state)?;
        log.coverage.compares = candidate.compares();
        if log.findings.iter().all(|it| it.kind != UNCHECKED_RETURN) {
            candidate.unchecked_return(state)?.into_iter().for_each(|finding| log.add(finding));
        }
        let lanes = (0..scan::LANES).map(|_| Lane::default()).collect();
        let mut trial = Self { candidate, log, lanes, shadow: None };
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

    /// Converts a few thousand more items of the `latest` state, on the threads of the current pool.
    pub fn convert_some(&mut self, latest: &State) -> Result<(), Fault> {
        let Self { candidate, log, lanes, .. } = self;
        let steps = lanes.par_iter_mut().zip(&mut log.cursors[..]);
        let steps = steps.map(|(lane, cursor)| lane.step(candidate, latest.tree(), cursor));
        for (items, findings) in steps.collect::<Result<Vec<_>, _>>()? {
            log.coverage.items += items;
            findings.into_iter().for_each(|finding| log.add(finding));
        }
        self.count_items(latest);
        Ok(())
    }

    fn count_items(&mut self, latest: &State) {
        let Log { coverage, cursors, .. } = &mut self.log;
        coverage.complete = cursors.iter().all(Option::is_none);
        coverage.total_items = if coverage.complete { coverage.items } else { notice::size(latest).items };
    }

    /// Whether a block's calls are still being repeated.
    pub fn is_shadowing(&self) -> bool {
        self.shadow.is_some()
    }

    /// Begins to repeat a finalized block, which follows `parent`. Its `postings` name its scheduled calls.
    pub fn shadow(&mut self, parent: &State, block: Block, postings: &Postings) {
        self.shadow = Some(Shadow::new(parent, block, postings));
    }

    /// Repeats a few hundred more calls of that block.
    pub fn shadow_some(&mut self) -> Result<(), Fault> {
        let Some(mut shadow) = self.shadow.take() else { return Ok(()) };
        if !shadow.step(&self.candidate, &mut self.log)? {
            self.shadow = Some(shadow);
        }
        Ok(())
    }
}
