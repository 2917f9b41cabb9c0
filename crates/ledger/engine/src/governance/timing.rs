//! The block time in force, and its change. The budget, the weights and the notices follow from it.

use crate::{Ending, Scheduled, State, System, weight::SMALL_ACCOUNT};
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_types::{
    BlockTimeChange, Height, Params,
    limits::{BLOCK_TIMES_MS, bounds::BLOCK_WEIGHTS},
    reason::Reason,
    rescaled,
};

/// The enacted changes that the state lists.
const LISTED_CHANGES: usize = 64;

/// What motions have done to the block time.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timing {
    /// The latest changes that were enacted, oldest first.
    pub enacted: Vec<BlockTimeChange>,
    /// The latest authorized change.
    pub change: Option<Scheduled<BlockTimeChange>>,
    /// The step's weight, while a migration that was open at a change has not ended.
    step_weight: Option<u64>,
}

impl Timing {
    /// The change that has not ended.
    pub fn pending(&self) -> Option<&Scheduled<BlockTimeChange>> {
        self.change.as_ref().filter(|change| change.is_pending())
    }

    pub(crate) fn pending_mut(&mut self) -> Option<&mut Scheduled<BlockTimeChange>> {
        self.change.as_mut().filter(|change| change.is_pending())
    }

    /// The terms of the latest block that has started, on a chain that was `founded` with these.
    pub fn params(&self, founded: &Params) -> Params {
        let params = self.usual_params(founded);
        Params { step_weight: self.step_weight.unwrap_or(params.step_weight), ..params }
    }

    /// The same once no migration keeps its step.
    pub(crate) fn usual_params(&self, founded: &Params) -> Params {
        self.enacted.last().map_or(*founded, |it| founded.at_block_time(it.block_time_ms))
    }

    /// Starts block `height`.
    ///
    /// A fold tells small accounts from large ones by the step's weight, up to [`SMALL_ACCOUNT`]. One that is half
    /// converted as a large one must not become small, so in a migration the step keeps that threshold where it is.
    fn enact(&mut self, founded: &Params, height: Height, is_migrating: bool) {
        let before = self.params(founded).step_weight;
        if let Some(change) = self.change.as_mut().filter(|change| change.starts_at(height)) {
            change.ending = Some(Ending::Enacted);
            let step = founded.at_block_time(change.to.block_time_ms).step_weight;
            self.step_weight = Some(if before < SMALL_ACCOUNT { before } else { step.max(SMALL_ACCOUNT) });
            self.enacted.push(change.to);
            self.enacted.drain(..self.enacted.len().saturating_sub(LISTED_CHANGES));
        }
        self.step_weight.take_if(|_| !is_migrating);
    }

    /// The pending change, if it makes blocks shorter than they are `now`. A notice must hold whether or not it lapses.
    fn shortening(&self, now: &Params) -> Option<BlockTimeChange> {
        self.pending().map(|change| change.to).filter(|to| to.block_time_ms < now.block_time_ms)
    }

    /// The first block that surely comes as long after block `from` as so many `blocks` take `now`.
    pub(crate) fn height_after(&self, now: &Params, from: Height, blocks: u64) -> Height {
        let plain = from.saturating_add(blocks);
        let Some(change) = self.shortening(now).filter(|it| it.height <= plain) else { return plain };
        let last_long = change.height - 1;
        let left_ms = (plain - last_long).saturating_mul(now.block_time_ms);
        last_long.saturating_add(left_ms.div_ceil(change.block_time_ms))
    }

    /// The last block that surely comes that long before block `to`.
    pub(crate) fn height_before(&self, now: &Params, to: Height, blocks: u64) -> Height {
        let Some(change) = self.shortening(now).filter(|it| it.height <= to) else { return to - blocks };
        let wanted_ms = blocks.saturating_mul(now.block_time_ms);
        let short = wanted_ms.div_ceil(change.block_time_ms).min(to - change.height + 1);
        let left_ms = wanted_ms.saturating_sub(short.saturating_mul(change.block_time_ms));
        (to - short).saturating_sub(left_ms.div_ceil(now.block_time_ms))
    }
}

impl System {
    /// The terms of the block after the one at `height`, which this state follows.
    pub(crate) fn params_after(&self, founded: &Params, height: Height) -> Params {
        let mut timing = self.timing.clone();
        timing.enact(founded, height + 1, self.open_migration().is_some());
        timing.params(founded)
    }

    /// The part of [`Self::enact`] that concerns the block time.
    pub(crate) fn enact_timing(&mut self, founded: &Params, height: Height) {
        let (before, is_bounded) = (self.timing.params(founded).block_time_ms, self.rules().bounds_motions);
        self.timing.enact(founded, height, self.open_migration().is_some());
        let now = self.timing.params(founded);
        if now.block_time_ms != before {
            // Rounding must not add up over many changes.
            let usual = founded.at_block_time(before).block_weight;
            let is_usual =
                self.block_weight == if is_bounded { usual.max(*BLOCK_WEIGHTS.start()) } else { usual };
            let weight = if is_usual {
                now.block_weight
            } else {
                rescaled(self.block_weight, before, now.block_time_ms)
            };
            let least =
                if is_bounded { self.least_block_weight(founded) } else { now.step_weight.saturating_mul(4) };
            self.block_weight = weight.max(least);
        }
    }

    /// Why the block time cannot change so, apart from its own notice. A pending change keeps its height, so only
    /// the blocks after it may be shorter.
    pub(crate) fn allows_block_time(&self, now: &Params, terms: &BlockTimeChange) -> Result<(), String> {
        if !BLOCK_TIMES_MS.contains(&terms.block_time_ms) {
            return Err(Reason::BadBlockTime.with(&[BLOCK_TIMES_MS.start(), BLOCK_TIMES_MS.end()]));
        }
        if terms.block_time_ms == now.block_time_ms {
            return Err(Reason::SameBlockTime.with(&[&now.block_time_ms]));
        }
        let heights = [
            self.pending.as_ref().map(|it| it.upgrade.height),
            self.protocols.pending().map(|it| it.height),
            self.pending_roster().map(|it| it.height),
            self.capacity.pending().map(|it| it.height),
        ];
        match heights.into_iter().flatten().max() {
            Some(last) if terms.height <= last && terms.block_time_ms < now.block_time_ms => {
                Err(Reason::CutsNotice.with(&[&last]))
            }
            _ => Ok(()),
        }
    }
}

impl State {
    /// The terms under which this state's own block ran.
    pub fn last_params(&self) -> Params {
        self.system.timing.params(&self.genesis.params)
    }

    /// The least number of blocks from a decision in the next block to its change.
    pub fn notice_blocks(&self, is_repair: bool) -> u64 {
        let (params, next) = (self.params(), self.height() + 1);
        let blocks = if is_repair { params.repair_notice_blocks } else { params.notice_blocks };
        self.system.timing.height_after(params, next, blocks) - next
    }
}
