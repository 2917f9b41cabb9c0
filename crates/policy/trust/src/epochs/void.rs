//! Which transactions must not run after an accepted loss.
//!
//! Nobody knows how far the lost blocks went. But stamps are a block time apart, and those blocks were made before the
//! new branch's first. So they reached no higher than the chain would now be, had it missed no slot since the loss.
//! Slow clocks can keep the new stamps from showing that. So the time in the recovery counts as well.

use super::Epochs;
use crate::Recovery;
use stepwise_types::{Height, NonceTag, Void, faults, limits::EXPIRY_WINDOW};

/// A leader may give its block an old stamp. This many more than there are faulty leaders allows for clocks that differ.
const SLACK_BLOCKS: Height = 3;

impl Epochs {
    /// What the block with this height and stamp must leave out. That only grows while stamps rise. The validators of a
    /// loss that 0.5.0 signed may not know the rule, so it holds only once a branch has begun.
    ///
    /// It never ends: an outage can raise the bound above the tip again, so clients must keep to the tag.
    pub fn void_at(&self, height: Height, time_ms: u64, block_time_ms: u64) -> Option<Void> {
        let latest = self.branch().filter(|loss| loss.end() < height)?;
        let losses = self.tenures.iter().filter_map(|tenure| {
            let loss = tenure.recovery().filter(|it| it.may_lose_payments)?;
            Some((loss, faults(tenure.committee.members().len()) as Height + SLACK_BLOCKS))
        });
        let reach = |(loss, slack): (&Recovery, Height)| {
            let slots = |until: u64| until.saturating_sub(loss.last.time_ms) / block_time_ms.max(1);
            let missed = slots(time_ms).saturating_sub(height.saturating_sub(loss.end() + 1));
            let lost = missed.max(loss.occasion.as_ref().map_or(0, |it| slots(it.time_ms)));
            loss.end().max(loss.last.height.saturating_add(lost)).saturating_add(slack + 1 + EXPIRY_WINDOW)
        };
        let through = losses.map(reach).max()?;
        Some(Void { through, nonce_tag: NonceTag(latest.hash().0.as_chunks().0[0]) })
    }
}
