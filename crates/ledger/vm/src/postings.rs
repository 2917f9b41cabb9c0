//! Turns the differences between a record's holdings, before and after, into postings.

use crate::{PlaceRef, WriteSet};
use std::cmp::Ordering;
use stepwise_abi::read_short;
use stepwise_types::postings::{CallPostings, PostingRef};

impl WriteSet {
    /// The postings of the call with this text. There are none unless its totals were checked.
    pub fn postings(&self, call: &str) -> CallPostings {
        let mut postings = CallPostings::default();
        for written in self.audited() {
            differences(written.place, written.held_before, written.held_after)
                .for_each(|posting| postings.push(call, posting));
        }
        postings
    }
}

/// What changed between two results of [`Instance::holdings`](crate::Instance::holdings), by asset and bucket.
#[inline]
pub fn differences<'a>(
    PlaceRef { account, entry }: PlaceRef<'a>,
    mut before: &'a [u8],
    mut after: &'a [u8],
) -> impl Iterator<Item = PostingRef<'a>> {
    let (mut was, mut is) = (take(&mut before), take(&mut after));
    let pairs = std::iter::from_fn(move || {
        let order = match (was, is) {
            (Some((old, _)), Some((new, _))) => old.cmp(&new),
            (Some(_), None) => Ordering::Less,
            (None, _) => Ordering::Greater,
        };
        let old = order.is_le().then(|| std::mem::replace(&mut was, take(&mut before))).flatten();
        let new = order.is_ge().then(|| std::mem::replace(&mut is, take(&mut after))).flatten();
        let (((asset, bucket), _), [before, after]) =
            (old.or(new)?, [old, new].map(|it| it.map_or(0, |it| it.1)));
        Some(PostingRef { account, entry, asset, bucket, before, after })
    });
    pairs.filter(|posting| posting.before != posting.after)
}

/// An asset and a bucket.
type Pair<'a> = (&'a [u8], &'a [u8]);

/// Takes a holding whose names have been checked.
#[inline]
fn take<'a>(held: &mut &'a [u8]) -> Option<(Pair<'a>, u128)> {
    let pair = (read_short(held)?, read_short(held)?);
    Some((pair, u128::from_le_bytes(held.split_off(..size_of::<u128>())?.try_into().ok()?)))
}
