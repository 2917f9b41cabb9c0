//! The items of some pages in a row, on their way into new pages.
//!
//! Only the keys are copied, since a page does not hold them whole. A value stays in its old page, or where its
//! replacement was made, until the new page is encoded.

use std::ops::Range as Span;

use super::{
    Totals,
    page::{Sorted, take_item},
};

/// Keys and values in key order.
pub struct Run<'a> {
    items: Vec<(&'a [u8], &'a [u8])>,
    /// The bytes of the items before each one, and then of all.
    sums: Vec<u64>,
}

/// The items of checked pages, which have these `totals` together. Their keys are put together in `keys`.
pub fn items<'a>(
    pages: impl Iterator<Item = &'a [u8]>,
    totals: Totals,
    keys: &'a mut Vec<u8>,
) -> Vec<(&'a [u8], &'a [u8])> {
    keys.resize(keys.len().max(totals.bytes as usize), 0);
    let (mut room, mut items) = (&mut keys[..], Vec::with_capacity(totals.items as usize));
    for mut page in pages {
        let mut previous = &[][..];
        while let Some((shared, added, value)) = take_item(&mut page) {
            let key = room.split_off_mut(..shared + added.len()).expect("the totals count every key");
            key[..shared].copy_from_slice(&previous[..shared]);
            key[shared..].copy_from_slice(added);
            previous = key;
            items.push((previous, value));
        }
    }
    items
}

impl<'a> Run<'a> {
    /// Adds up the items' sizes.
    pub fn new(items: Vec<(&'a [u8], &'a [u8])>) -> Self {
        let mut sum = 0;
        let sums = items.iter().map(|(key, value)| {
            sum += (key.len() + value.len()) as u64;
            sum
        });
        Self { sums: std::iter::once(0).chain(sums).collect(), items }
    }
}

impl Sorted for Run<'_> {
    #[inline]
    fn item(&self, index: usize) -> (&[u8], &[u8]) {
        self.items[index]
    }

    #[inline]
    fn size(&self, span: Span<usize>) -> Totals {
        Totals { items: span.len() as u64, bytes: self.sums[span.end] - self.sums[span.start] }
    }

    #[inline]
    fn partition_point(&self, span: Span<usize>, before: impl Fn(&[u8]) -> bool) -> usize {
        span.start + self.items[span].partition_point(|(key, _)| before(key))
    }
}
