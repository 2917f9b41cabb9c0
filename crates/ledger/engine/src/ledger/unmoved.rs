//! An old account in a fold, whose entries are not yet stored in the new layout.
//!
//! The new header may depend on the entries, so the first call on an account needs its fold. From protocol 7 on the block keeps
//! only the header of that, and a write [amends](crate::item) the stored one. Later calls read it from there. The first call of
//! a block that uses an entry pays for another fold, and a write of one *moves* the account: it stores all that the fold has made.

use crate::{
    migration::fold::Restructured,
    weight::{self, Usage},
};
use bytes::Bytes;

/// An amendment may be twice as long as the old body, and so much longer. The sweep does not weigh it.
const AMENDMENT_SLACK: usize = 1 << 10;

pub(super) struct Unmoved {
    /// The stored header.
    pub header: Bytes,
    /// The length of its old body.
    pub body_bytes: usize,
    /// Whether a write of the header alone leaves the entries to the sweep.
    pub may_stay: bool,
    /// Absent until a call needs an entry.
    pub fold: Option<Restructured>,
    /// Whether a call of this block has paid for that.
    pub is_paid: bool,
}

impl Unmoved {
    /// Whether the entries can stay if the header gets this body.
    #[inline]
    pub fn can_stay(&self, body: &[u8]) -> bool {
        self.may_stay && body.len() <= 2 * self.body_bytes + AMENDMENT_SLACK
    }

    /// The work of its fold.
    pub fn usage_of_fold(&self) -> Usage {
        let usage = |it: &Restructured| Usage {
            folds: 1,
            converted: it.weight,
            read_bytes: it.old_bytes,
            ..Usage::NONE
        };
        self.fold.as_ref().map_or(Usage::NONE, usage)
    }

    /// What storing the entries adds to that.
    pub fn usage_of_move(&self) -> Usage {
        let folded_bytes = self.fold.as_ref().map_or(0, Restructured::bytes);
        Usage { converted: weight::ENTRY_PAGE - weight::RANDOM_READ, folded_bytes, ..Usage::NONE }
    }
}
