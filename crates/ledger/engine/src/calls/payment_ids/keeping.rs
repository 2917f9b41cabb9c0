//! For how long the record of a payment id is kept.
//!
//! A record waits in a queue until its time is up. The records of a [list](stepwise_types::payment_list) count that time
//! from the latest of them.
//!
//! A repeat that a node answers from a record is in no block, so no block knows until when it lives. A record whose
//! time is up therefore *lapses*: it stays for [`LAPSED_BLOCKS`], which outlast every repeat that had begun by then. A
//! node refuses a repeat that could outlive the record.
//!
//! Before `keeps_payment_records`, each record goes as soon as its own time is up.

use super::PaymentRecord;
use crate::{
    Fault, State,
    calls::long_lived::kept_through,
    records::{self, Changes},
};
use stepwise_state::Tree;
use stepwise_types::{
    Envelope, Hash, Height, Transaction,
    limits::{EXPIRY_WINDOW, MAX_PAYMENT_LIFE_BLOCKS, PAYMENT_ID_BLOCKS, PAYMENT_ID_MS},
    payment_key,
    payment_list::{Mark, later_place},
};

/// The longest life of a repeat, and the time after it in which a node still says how it has ended.
const LAPSED_BLOCKS: Height = 2 * MAX_PAYMENT_LIFE_BLOCKS + EXPIRY_WINDOW + 1;

/// Where only the clock keeps a record, a repeat's blocks may take so many times as long as they should.
const SLOWNESS: u64 = 4;

/// A block's height and stamp.
type Moment = (Height, u64);

/// The name that the records of one list share, if this envelope begins such a record.
pub(super) fn list_of(envelope: &Envelope, record: &PaymentRecord) -> Option<Hash> {
    let (id, mark) = (envelope.payment_id()?, Mark::leading(record.nonce));
    let list_id = match Mark::begun_by(record.nonce, &record.digest) {
        Some(_) => id,
        None => later_place(id).filter(|(_, place)| *place < mark.envelopes())?.0,
    };
    Some(Hash::of_parts(&[&payment_key(&envelope.signer(), list_id).0, &mark.0]))
}

fn is_up((height, stamp_ms): Moment, now: Moment) -> bool {
    now.0 >= height + PAYMENT_ID_BLOCKS && now.1.checked_sub(stamp_ms).is_none_or(|age| age >= PAYMENT_ID_MS)
}

/// Deletes at `most` so many of the records that need not be kept in the block of this height and stamp.
pub(super) fn forget(changes: &mut Changes, tree: &Tree, now: Moment, most: usize) -> Result<(), Fault> {
    for queued in records::queued_payments(tree).take(most) {
        let (queued, key, stamp_ms) = queued?;
        if !is_up((queued, stamp_ms), now) {
            break;
        }
        changes.forget_payment(&key, queued);
        // The chain's clock has gone back. At the head of the queue this would keep all later records.
        if stamp_ms > now.1
            && let Some(record) = records::payment(tree, &key)?
        {
            changes.payment(&key, &PaymentRecord { kept_from: now, ..record });
        }
    }
    Ok(())
}

/// Lets at `most` so many records lapse, and deletes as many that have lapsed. It leaves out those that this block has
/// `written`, which are sorted.
pub(super) fn lapse(
    changes: &mut Changes,
    tree: &Tree,
    now: Moment,
    most: usize,
    written: &[Hash],
) -> Result<(), Fault> {
    let is_written = |key: &Hash| written.binary_search(key).is_ok();
    for lapsed in records::lapsed_payments(tree).take(most) {
        let (lapsed_at, key) = lapsed?;
        if now.0 < lapsed_at + LAPSED_BLOCKS {
            break;
        }
        if !is_written(&key) {
            changes.forget_payment(&key, lapsed_at);
            changes.forget_lapse(&key, lapsed_at);
        }
    }
    let mut due = Vec::new();
    for queued in records::queued_payments(tree).take(most) {
        let (queued, key, stamp_ms) = queued?;
        if !is_up((queued, stamp_ms), now) {
            break;
        }
        due.extend((!is_written(&key)).then_some((key, (queued, stamp_ms))));
    }
    let_lapse(changes, tree, now, &due)
}

/// Lets the records under some keys lapse, each of which was queued at the moment given, unless it is to be kept longer.
///
/// They lie all over the range, which may be on the disk, so they are read together.
fn let_lapse(changes: &mut Changes, tree: &Tree, now: Moment, due: &[(Hash, Moment)]) -> Result<(), Fault> {
    let keys = || due.iter().map(|(key, _)| key);
    let found = records::payments_under(tree, keys())?.into_iter().zip(records::payment_lists(tree, keys())?);
    for (&(ref key, (queued, stamp_ms)), (record, list)) in due.iter().zip(found) {
        let Some(record) = record else { continue };
        changes.forget_payment(key, queued);
        let latest = list.and_then(|(_, latest)| latest).filter(|latest| latest.0 > queued);
        // If the chain's clock has gone back, the record would keep all later ones at the head of the queue.
        match latest.or((stamp_ms > now.1).then_some(now)) {
            Some(kept_from) => changes.payment(key, &PaymentRecord { kept_from, ..record }),
            None => {
                changes.lapsed_payment(key, &PaymentRecord { kept_from: (now.0, stamp_ms), ..record });
                list.inspect(|(list, _)| changes.unlist_payment(key, list));
            }
        }
    }
    Ok(())
}

impl State {
    /// Whether the record under this key is sure to speak for the transaction for as long as that can run.
    pub(super) fn outlasts(
        &self,
        (key, record): (&Hash, &PaymentRecord),
        transaction: &Transaction,
    ) -> Result<bool, Fault> {
        let (starts, expires, height) = (*transaction.life().start(), transaction.expires, self.height());
        let (from, stamp_ms) = record.kept_from;
        if expires <= height {
            return Ok(true);
        }
        if self.rules().keeps_payment_records {
            let needed = kept_through(starts, expires);
            return Ok(needed < from + LAPSED_BLOCKS
                || needed < (height + 1).max(from + PAYMENT_ID_BLOCKS) + LAPSED_BLOCKS
                    && !records::has_lapsed(&self.tree, key, from)?);
        }
        // Stamps can leap, so the clock is believed only for a short life.
        let blocks_left = expires - height;
        let ends_ms = || self.header().time_ms + SLOWNESS * blocks_left * self.params().block_time_ms;
        Ok(expires < from + PAYMENT_ID_BLOCKS
            || blocks_left <= EXPIRY_WINDOW + 1 && ends_ms() < stamp_ms.saturating_add(PAYMENT_ID_MS))
    }
}
