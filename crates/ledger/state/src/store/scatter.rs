//! How far the order of pages in their files is from the order of their keys.
//!
//! A file goes only when all its pages have been replaced. A sweep goes by keys, so it frees the files that were written
//! in that order as it passes them. One that calls have filled stays until the sweep's end.

use super::warming::{SAMPLES, sample};
use crate::{Range, Result, Tree};
use std::collections::BTreeMap;

impl Tree {
    /// About the most bytes that a sweep of this range has replaced while their files cannot go. It reads branches and no page.
    pub fn scattered_bytes(&self, range: Range) -> Result<u64> {
        let Some(top) = self.top(range) else { return Ok(0) };
        let (stride, mut files) = (top.summary.totals.bytes.div_ceil(SAMPLES).max(1), Vec::new());
        sample(self.trie(range), top, 0, stride, &mut |file, hits| files.push((file, hits * stride)))?;
        Ok(most_held(&files))
    }
}

/// `passed` has the bytes that a sweep replaces one after another, each with its file.
fn most_held(passed: &[(u32, u64)]) -> u64 {
    let last_use = BTreeMap::from_iter(passed.iter().enumerate().map(|(at, (file, _))| (*file, at)));
    let (mut by_file, mut held, mut most) = (BTreeMap::<u32, u64>::new(), 0, 0);
    for (at, &(file, bytes)) in passed.iter().enumerate() {
        *by_file.entry(file).or_default() += bytes;
        held += bytes;
        most = most.max(held);
        if last_use[&file] == at {
            held -= by_file[&file];
        }
    }
    most
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_in_the_order_of_their_keys_are_held_one_at_a_time_and_mixed_ones_to_the_end() {
        let held = |files: [u32; 6]| most_held(&files.map(|file| (file, 10)));
        assert_eq!(held([1, 1, 2, 2, 3, 3]), 20);
        assert_eq!(held([1, 2, 3, 1, 2, 3]), 40);
        assert_eq!(held([9, 1, 9, 2, 9, 3]), 30);
    }
}
