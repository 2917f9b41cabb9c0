//! Hashes many branches at once.

use stepwise_types::Hash;

use super::{Prefix, Summary, Totals, hashes, summary::BRANCH_TAG, varint};

/// Branches of the binary trie. It gives what [`Summary::parent`] does for each, without decoding a summary.
///
/// Each branch's two summaries are laid out with gaps for the hashes that are not known yet. Then all
/// branches of one height are hashed together, from the lowest up.
#[derive(Default)]
pub struct Levels {
    bytes: Vec<u8>,
    branches: Vec<Laid>,
}

struct Laid {
    span: std::ops::Range<usize>,
    height: u16,
    /// Where its hash goes in `bytes`.
    gap: usize,
}

/// One of a branch's two subtrees.
pub enum Side<'a> {
    /// One whose encoded summary is known.
    Known(&'a [u8], Totals),
    /// One that [`Levels::join`] made.
    Joined(usize, Prefix, Totals),
}

impl Side<'_> {
    /// Its size.
    pub fn totals(&self) -> Totals {
        let (Self::Known(_, totals) | Self::Joined(.., totals)) = self;
        *totals
    }
}

impl Levels {
    /// With room for the branches over this many bytes of records.
    pub fn for_records(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(2 * bytes), branches: Vec::with_capacity(bytes / 48) }
    }

    /// Adds the branch over two subtrees, whose keys have `prefix`.
    #[inline]
    pub fn join(&mut self, sides: [Side<'_>; 2], prefix: Prefix) -> Side<'static> {
        let (start, mut height) = (self.bytes.len(), 0);
        for side in &sides {
            match side {
                Side::Known(summary, _) => self.bytes.extend_from_slice(summary),
                Side::Joined(index, prefix, totals) => {
                    prefix.put(&mut self.bytes);
                    varint::put(&mut self.bytes, totals.items);
                    varint::put(&mut self.bytes, totals.bytes);
                    height = height.max(self.branches[*index].height + 1);
                    self.leave_gap(*index);
                }
            }
        }
        self.branches.push(Laid { span: start..self.bytes.len(), height, gap: usize::MAX });
        Side::Joined(self.branches.len() - 1, prefix, sides[0].totals() + sides[1].totals())
    }

    /// The summary of each of `tops`, if it is a joined one.
    pub fn finish(mut self, tops: Vec<Option<Side<'_>>>) -> Vec<Option<Summary>> {
        let unused =
            Vec::from_iter((0..self.branches.len()).filter(|at| self.branches[*at].gap == usize::MAX));
        unused.into_iter().for_each(|index| self.leave_gap(index));
        let Self { mut bytes, branches } = self;
        for height in 0..=branches.iter().map(|branch| branch.height).max().unwrap_or(0) {
            let level = Vec::from_iter(branches.iter().filter(|branch| branch.height == height));
            let bodies = Vec::from_iter(level.iter().map(|branch| &bytes[branch.span.clone()]));
            for (hash, branch) in hashes::tagged(BRANCH_TAG, &bodies).into_iter().zip(level) {
                bytes[branch.gap..][..32].copy_from_slice(&hash.0);
            }
        }
        let summary = |top: Option<Side<'_>>| {
            let Side::Joined(index, prefix, totals) = top? else { return None };
            Some(Summary { prefix, totals, hash: Hash(*bytes[branches[index].gap..].first_chunk()?) })
        };
        tops.into_iter().map(summary).collect()
    }

    #[inline]
    fn leave_gap(&mut self, index: usize) {
        self.branches[index].gap = self.bytes.len();
        self.bytes.extend_from_slice(&[0; 32]);
    }
}
