//! The order of a sweep's work, and what a chunk may do of it.
//!
//! [`Migration::next_work`] alone says what comes next. The steps of protocols 1 to 5 follow it, a chunk does, and so does
//! the stager's dry run, from which a validator reports. A chunk's limits are sums over its work so far, and none is rounded
//! between two moves. So where the moves end changes neither what a chunk may do nor its result.

use crate::{
    Cursor, Fault, Job, Migration, Pause, Unit,
    migration::chunk::Aim,
    migration::handovers::Handovers,
    migration::sweep::{Stage, Sweep},
};
use stepwise_state::{Limit, Range, Tree};
use stepwise_types::{Leg, Phase, Position, Rules, limits::most_rewritten_bytes};
use stepwise_vm::abi::{Register, RegisterKind};

/// Adopting staged work takes a block one unit of its weight for so many units of conversion.
const STAGED_PER_UNIT: u64 = 32;

/// Work that the block does itself is so many times as dear.
pub(crate) const IN_BLOCK: u64 = 64;

/// So is staged work whose cells the block stores as a run.
const WITH_CELLS: u64 = 24;

/// A turn, and a step of a merge, is a splice of its own. It costs what so many staged steps do.
const SPLICE_STEPS: u64 = 2;

/// A kind of the sweep's work.
pub(crate) enum Work {
    /// After a repair, the parked units get another try.
    Retry,
    /// A large account has its turn.
    Turn(Job),
    /// The cursor moves.
    Units,
    /// New registers get their true cells.
    Registers,
    /// Runs are merged, or retired cells deleted.
    Filing,
}

/// The next work of a chunk, and its cost.
pub(super) struct Next {
    pub work: Work,
    /// How many times as dear as staged work it is for the block.
    pub price: u64,
    /// How much of it is allowed.
    pub limit: Limit,
}

impl Migration {
    /// What a block does next, once it has `visited` so many items. An account in demand is converted on access, so
    /// neither a pause nor a ceiling on items holds it up.
    pub(crate) fn next_work(&self, rules: &Rules, unit: Unit, visited: u64) -> Option<Work> {
        let has_room = self.ceiling.items.is_none_or(|most| visited < most);
        // A chunk settles the phase only at its end, but pauses itself at once.
        let sweeps = has_room && self.progress.phase == Phase::Migrating && self.pause.is_none();
        // No call converts a large account, and none can demand it until the retry takes it off the list.
        let repairs = rules.repairs_in_pause && unit == Unit::Account && self.pause == Some(Pause::Operators);
        let retries = self.retry.is_some() && (sweeps || has_room && repairs);
        Some(match self.jobs.all().first().filter(|job| job.is_demanded || sweeps) {
            Some(job) if !(retries && rules.retries_first) => Work::Turn(job.clone()),
            _ if retries => Work::Retry,
            _ if !sweeps => return None,
            _ if self.cursor != Cursor::End || self.progress.remaining > 0 => Work::Units,
            _ if !self.is_filing() => return None,
            _ if self.whole().is_some() => Work::Registers,
            _ => Work::Filing,
        })
    }

    /// The farthest end of a chunk that starts from `tree` and keeps to [`most_rewritten_bytes`]. It lies after the unit
    /// that spends them, so even the largest lets the cursor pass.
    pub(crate) fn farthest_end(&self, tree: &Tree, unit: Unit) -> Result<Position, Fault> {
        let both = [Range::Headers, Range::Entries];
        let mut room = most_rewritten_bytes(both.iter().map(|range| tree.totals(*range).bytes).sum());
        let mut cursor = self.cursor.clone();
        while let Some((range, from)) = cursor.position() {
            let ranges = if unit == Unit::Account { &both[..] } else { &[range] };
            let bytes_from = |key: &[u8]| -> Result<u64, Fault> {
                ranges.iter().map(|range| Ok(tree.totals_from(*range, key)?.bytes)).sum()
            };
            let ahead = bytes_from(from)?;
            if let Some(left) = ahead.checked_sub(room)
                && let Some(key) = first_key(tree, range, |key| Ok(key >= from && bytes_from(key)? <= left))?
            {
                return Ok(self.at_item(None, &unit.cursor_after(range, Some(key)), 0));
            }
            (room, cursor) = (room.saturating_sub(ahead), unit.cursor_after(range, None));
        }
        Ok(Position::HIGHEST)
    }
}

impl Stage {
    /// What comes after it, whatever that weighs.
    pub fn next_work(&self, unit: Unit) -> Option<Work> {
        self.system.open_migration()?.next_work(self.system.rules(), unit, self.visited)
    }

    /// What its chunk takes of the block weight: half at most.
    pub fn adoption_weight(&self) -> u64 {
        (self.burden / STAGED_PER_UNIT).min(self.system.block_weight / 2)
    }
}

impl Sweep<'_> {
    /// The work by which the chunk of `stage` can grow towards `aim`, if any.
    pub(super) fn next(&self, stage: &Stage, aim: Aim<'_>) -> Option<Next> {
        let Migration { progress, ceiling, filing, retry, .. } = stage.system.open_migration()?;
        let work = stage.next_work(self.units.unit())?;
        let is_useful =
            progress.remaining > 0 || if progress.parked > 0 { retry.is_some() } else { filing.is_some() };

        let (step_weight, price) = (self.units.step_weight, self.price(stage, &work));
        let steps = ceiling.steps.unwrap_or(u32::MAX).min(aim.steps);
        let allowed = self.most_burden(stage, price).min(aim.adoption.saturating_mul(STAGED_PER_UNIT));
        let limit = Limit {
            weight: step_weight
                .saturating_mul(steps.into())
                .saturating_sub(stage.weight)
                .min(allowed.saturating_sub(stage.burden).div_ceil(price)),
            items: ceiling.items.map_or(u64::MAX, |most| most.saturating_sub(stage.visited)),
        };
        let has_turn_left =
            !matches!(work, Work::Turn(_)) || stage.turn_weight / step_weight < aim.turns.into();
        let is_wanted =
            stage.position < *aim.end && limit.weight > 0 && has_turn_left && (is_useful || aim.is_named);
        let is_possible = || !aim.only_adopts || self.is_staged(stage, &work, limit);
        (is_wanted && is_possible()).then_some(Next { work, price, limit })
    }

    /// The burden at which a chunk starts no more work of this price.
    fn most_burden(&self, stage: &Stage, price: u64) -> u64 {
        let step = price.saturating_mul(self.units.step_weight);
        // The last piece of work may weigh a step, and must fit too.
        let fitting = stage.system.allowance(self.units.unit()).saturating_add(1).saturating_sub(step);
        // The lightest block has room for that last piece alone.
        if stage.system.rules().bounds_motions { fitting.max(step) } else { fitting }
    }

    fn price(&self, stage: &Stage, work: &Work) -> u64 {
        let Self { units, .. } = self;
        let merges = |it: &Migration| stage.has_begun_filing && it.merging(units.step_weight).is_some();
        match work {
            Work::Registers => 1,
            Work::Turn(_) => SPLICE_STEPS,
            Work::Filing if stage.system.open_migration().is_some_and(merges) => SPLICE_STEPS,
            Work::Retry | Work::Filing => IN_BLOCK,
            Work::Units if Handovers::of(units.conversion, &stage.tree, units.step_weight).is_some() => {
                IN_BLOCK
            }
            Work::Units => {
                let is_in_entries = stage.position.leg == Leg::Entries;
                let is_fed =
                    |it: &Register| !is_in_entries || it.is_of_entries() || it.kind == RegisterKind::Pot;
                if units.conversion.makes_runs && units.conversion.plan().built.iter().any(is_fed) {
                    WITH_CELLS
                } else {
                    1
                }
            }
        }
    }
}

/// The first key of `range` that `is_past` something, which all later ones are too.
fn first_key(
    tree: &Tree,
    range: Range,
    is_past: impl Fn(&[u8]) -> Result<bool, Fault>,
) -> Result<Option<Vec<u8>>, Fault> {
    let (mut indexes, mut found) = (0..tree.totals(range).items, None);
    while !indexes.is_empty() {
        let middle = indexes.start.midpoint(indexes.end);
        match tree.nth(range, middle)? {
            Some((key, _)) if is_past(&key)? => (indexes.end, found) = (middle, Some(key)),
            _ => indexes.start = middle + 1,
        }
    }
    Ok(found)
}
