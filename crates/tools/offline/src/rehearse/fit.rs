//! Whether the traffic fits the chain's blocks by its weight, in the migration and for good after it.
//!
//! Weights are the same on every machine, so only a backlog that they do not explain depends on this one's speed.

use super::{calls::Calls, outlook::Slot, validator::Validator};
use crate::Error;
use indicatif::{BinaryBytes, HumanCount};
use serde::Serialize;
use std::fmt;
use stepwise_engine::{
    State,
    weight::{Part, Usage},
};
use stepwise_types::{capacity::block_weight_for, limits::PAYMENT_ID_MS};

/// The kind of change that an upgrade is if the traffic no longer fits after it.
pub const OVER_CAPACITY: &str = "over-capacity";

/// The same if it does not fit in the migration.
pub const QUEUED_PAYMENTS: &str = "queued-payments";

/// So many blocks of calls may wait for room. With blocks of 6 s, they are then final within about 20 s.
const LONGEST_BACKLOG: u64 = 2;

/// A backlog does not drain if it is no shorter after so many blocks.
const STEADY_BLOCKS: u32 = 3;

/// What the state keeps for a payment id, with its place in the queue.
const PAYMENT_ID_BYTES: u64 = 230;

/// What the traffic weighs under the new module, once the migration has finished.
#[derive(Clone, Debug, Serialize)]
pub struct Fit {
    /// The calls that arrive in a second.
    pub calls_per_second: f64,
    /// The chain's capacity, in standard transfers a second.
    pub capacity: u64,
    /// The least capacity that holds those calls.
    pub capacity_needed: u64,
    /// Set if the ledger is about to outgrow the validators' page cache.
    pub growth: Option<Growth>,
}

/// A ledger whose calls will soon weigh reads of the disk.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Growth {
    /// What it has besides its headers, with the records that the traffic's payment ids will leave.
    pub bytes: u64,
    /// What validators keep cached of that.
    pub cached_bytes: u64,
    /// The least capacity that holds the traffic beyond that.
    pub capacity_needed: u64,
}

impl Fit {
    /// Weighs a block of the traffic on `state`, and throws it away. It gives nothing if no call arrives or can run.
    /// `earlier` is what the calls of the rehearsal's own blocks have done.
    pub(super) fn of(
        state: &State,
        calls: &mut Calls,
        earlier: &Usage,
        capacity: u64,
    ) -> Result<Option<Self>, Error> {
        let (offered, params) = (calls.usual_block(state.height() + 1)?, state.params());
        let time_ms = state.header().time_ms + params.block_time_ms;
        let applied = state.draft()?.propose(0, time_ms, Vec::new(), offered, &|| true)?.applied;
        if applied.receipts.is_empty() {
            return Ok(None);
        }
        // Each call stands for so many of a block's, and weighs the forms in which its member sent it too.
        let (arrivals, ran) = (calls.arrivals(), applied.receipts.len() as f64);
        let blocks = arrivals.blocks as f64;
        let (per_block, signatures) = (arrivals.calls as f64 / blocks, applied.usage.signatures);
        let bare = Usage { signatures: 0, ..applied.usage };
        let needed = |of_calls: u64, of_forms: u64| {
            let weight = of_calls as f64 / ran * per_block + of_forms as f64 / blocks;
            (weight / block_weight_for(1, params.block_time_ms) as f64).ceil() as u64
        };
        // What falls due in this one block is no part of the traffic.
        let signed = state.weigh(&Usage { signatures, ..Usage::NONE })?;
        let mut of_calls = applied.weights.iter().sum::<u64>().saturating_sub(signed);
        // A call that has run before may now fail at once. It then counts as it ran, less the accounts that it converted.
        if calls.has_ended() && earlier.calls > 0 {
            let unconverted = Usage { conversions: 0, folds: 0, folded_bytes: 0, converted: 0, ..*earlier };
            let each = state.weigh(&Usage { signatures: 0, ..unconverted })? / earlier.calls;
            of_calls = of_calls.max(each * applied.receipts.len() as u64);
        }
        let capacity_needed = needed(of_calls, state.weigh(&arrivals.forms)?);

        let kept_blocks = PAYMENT_ID_MS as f64 / params.block_time_ms as f64;
        let of_ids = (arrivals.forms.payment_ids as f64 / blocks * kept_blocks) as u64 * PAYMENT_ID_BYTES;
        let (bytes, cached_bytes) = (state.bytes_besides_headers() + of_ids, params.cached_bytes());
        let on_disk = vec![Part::Entries, Part::Outcomes, Part::PaymentIds];
        let added = state.weigh_grown(&bare, &on_disk).saturating_sub(state.weigh(&bare)?);
        let grown = needed(of_calls + added, state.weigh_grown(&arrivals.forms, &on_disk));
        let is_near = bytes > cached_bytes / 4 * 3 && grown > capacity_needed;
        Ok(Some(Self {
            calls_per_second: per_block * 1000.0 / params.block_time_ms as f64,
            capacity,
            capacity_needed,
            growth: is_near.then_some(Growth { bytes, cached_bytes, capacity_needed: grown }),
        }))
    }

    pub(super) fn problem(&self) -> Option<String> {
        let Self { calls_per_second, capacity, capacity_needed, .. } = *self;
        (capacity_needed > capacity).then(|| {
            format!(
                "the traffic does not fit after the upgrade, and its backlog grows for good: by their weight, \
                 {calls_per_second:.0} calls a second need a capacity of {capacity_needed}, and the chain has \
                 {capacity}. Raise that with `stepwise upgrade capacity`, or give the chain's true `--rate`"
            )
        })
    }

    pub(super) fn warning(&self) -> Option<String> {
        let Growth { bytes, cached_bytes, capacity_needed } = self.growth?;
        let [bytes, cached_bytes] = [bytes, cached_bytes].map(BinaryBytes);
        Some(format!(
            "the ledger is heading for {bytes} besides its headers, and beyond {cached_bytes} calls also weigh reads \
             of the disk. This traffic then needs a capacity of {capacity_needed}, and the chain has {}",
            self.capacity
        ))
    }
}

impl fmt::Display for Fit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [needed, capacity] = [self.capacity_needed, self.capacity].map(HumanCount);
        writeln!(f, "  capacity     after the upgrade, this traffic needs {needed} of the chain's {capacity}")
    }
}

/// Says so if calls queued for long behind blocks that were full by weight.
pub(super) fn queued(slots: &[Slot]) -> Option<String> {
    let arriving = slots.iter().map(|slot| u64::from(slot.arriving)).sum::<u64>() / slots.len().max(1) as u64;
    let longest = slots.iter().filter(|slot| slot.is_full).map(|slot| slot.backlog).max()?;
    (arriving > 0 && longest > LONGEST_BACKLOG * arriving).then(|| {
        format!(
            "the traffic does not fit in the migration: blocks are full by weight, and {} blocks of payments queue",
            longest.div_ceil(arriving)
        )
    })
}

/// Says so if calls that fit by their weight still wait after [`drain`].
pub(super) fn undrained(backlog: u64) -> Option<String> {
    (backlog > 0).then(|| {
        format!(
            "the traffic does not fit after the upgrade: a backlog of {} calls does not shrink, since this machine runs \
             too few of them in half the budget",
            HumanCount(backlog)
        )
    })
}

/// Goes on making blocks after the migration while calls wait, until none does or their number has stopped falling.
/// It gives the number of those blocks.
pub(super) fn drain(
    validator: &mut Validator,
    calls: &mut Calls,
    cores: &rayon::ThreadPool,
    is_real_time: bool,
) -> Result<u64, Error> {
    let (mut blocks, mut least, mut steady) = (0, validator.pool.backlog(), 0);
    while least > 0 && steady < STEADY_BLOCKS {
        let arriving = calls.arriving(validator.state.height() + 1)?;
        cores.install(|| validator.block(arriving, is_real_time))?;
        let backlog = validator.pool.backlog();
        steady = if backlog < least { 0 } else { steady + 1 };
        (blocks, least) = (blocks + 1, least.min(backlog));
    }
    Ok(blocks)
}
