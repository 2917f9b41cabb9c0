//! Rules for chains whose operators accepted a loss under an earlier release. No new recovery needs any of them.
//!
//! **A loss that 0.5.0 signed** began no branch, so the seals of blocks that it gave up can hold: those of an epoch that
//! was then passed again, and those after an equal recovery from the same backups. Two things still show an old home.
//! It may lack the recovery. And timestamps rise along a chain, while its last block is older than any that was sealed
//! in its place.
//!
//! **A loss that 0.6.0 signed** makes a block without the nonce's tag invalid only up to a height that follows from
//! timestamps, below protocol 5.

use crate::{Epochs, Handover, Recovery, Relation, Side};
use stepwise_types::{Header, Height, faults, limits::EXPIRY_WINDOW};

/// A timestamp that is this far ahead of the clock shows nothing, since the next may return to the true time.
const WRONG_STAMP_MS: u64 = 60_000;

/// A leader may give its block an old timestamp. This many more than there are faulty leaders allows for clocks that differ.
const SLACK_BLOCKS: Height = 3;

fn is_true(header: &Header, now_ms: u64) -> bool {
    header.time_ms < now_ms + WRONG_STAMP_MS
}

/// The latest loss, if 0.5.0 signed it.
pub fn branchless_loss(epochs: &Epochs) -> Option<&Recovery> {
    epochs.losses().pop().filter(|loss| !loss.begins_branch())
}

/// That loss, if an epoch has begun between it and `height`. Its seals do not tell it from one that was given up.
pub fn branchless_loss_below(epochs: &Epochs, height: Height) -> Option<&Recovery> {
    let loss = branchless_loss(epochs)?;
    (height > loss.end() && epochs.after(height - 1).epoch.number > loss.epoch).then_some(loss)
}

/// Stands in for [`crate::compare`] where two branches have the same cuts. It says which was abandoned, or nothing.
/// `ours` is our block at their height, or else our last.
pub fn compare_timestamps(ours: &Header, theirs: &Header, now_ms: u64) -> Relation {
    let is_no_descendant =
        theirs.height <= ours.height || theirs.height - 1 == ours.height && theirs.parent != ours.hash();
    match theirs.time_ms > ours.time_ms {
        true if is_no_descendant && is_true(theirs, now_ms) => Relation::Abandoned(Side::Ours),
        false if ours.height <= theirs.height && ours != theirs && is_true(ours, now_ms) => {
            Relation::Abandoned(Side::Theirs)
        }
        _ => Relation::Unknown,
    }
}

/// Whether a peer with this last block may be an old home, at whatever height it is.
pub fn is_older(theirs: Option<&Header>, our_last: &Header, now_ms: u64) -> bool {
    is_true(our_last, now_ms) && our_last.time_ms > theirs.map_or(0, |header| header.time_ms)
}

/// Whether a peer's handovers claim a loss of 0.5.0 that ours lack. Its seals may then hold on either branch.
pub fn shows_unknown_loss(ours: &Epochs, theirs: &[Handover]) -> bool {
    let is_known = |loss: &Recovery| ours.losses().iter().any(|own| own.last == loss.last);
    let mut recoveries = theirs.iter().filter_map(Handover::recovery).map(|signed| &signed.recovery);
    recoveries.any(|it| it.may_lose_payments && !it.begins_branch() && !is_known(it))
}

/// Whether a peer's handovers begin with `loss`, and agree with ours. It may have taken another draft from that block,
/// which a later recovery stood in for.
pub fn shares_loss(ours: &Epochs, loss: &Recovery, theirs: &[Handover]) -> bool {
    theirs.first().and_then(Handover::recovery).is_some_and(|it| it.recovery.last == loss.last)
        && ours.extended(theirs).is_ok()
}

/// The highest expiry that needs the tag in the block with this height and timestamp, after a loss that 0.6.0 signed.
///
/// Timestamps are a block time apart, so the lost blocks reached no higher than the chain would now be, had it missed no
/// slot. Slow clocks can keep the new timestamps from showing that, so the time in the recovery counts as well.
pub(crate) fn void_through(epochs: &Epochs, height: Height, time_ms: u64, block_time_ms: u64) -> Height {
    let losses = epochs.tenures().filter_map(|tenure| {
        let loss = tenure.recovery().filter(|it| it.may_lose_payments)?;
        Some((loss, faults(tenure.committee.members().len()) as Height + SLACK_BLOCKS))
    });
    let reach = |(loss, slack): (&Recovery, Height)| {
        let slots = |until: u64| until.saturating_sub(loss.last.time_ms) / block_time_ms.max(1);
        let missed = slots(time_ms).saturating_sub(height.saturating_sub(loss.end() + 1));
        let lost = missed.max(loss.occasion.as_ref().map_or(0, |it| slots(it.time_ms)));
        loss.end().max(loss.last.height.saturating_add(lost)).saturating_add(slack + 1 + EXPIRY_WINDOW)
    };
    losses.map(reach).max().unwrap_or(0)
}
