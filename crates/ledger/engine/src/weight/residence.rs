//! Which parts of a state a call may have to read from the disk.
//!
//! No state can tell what a node has cached, and a lying leader would choose what it has not. So the state says what
//! every node must keep cached, and a read of anything else weighs as a read of the disk:
//!
//! - All headers, always.
//! - Everything else too, while that fits in [`Params::cached_bytes`].
//! - Beyond that, the smallest [parts](Part), as far as they fit in a sixteenth of it. A node reads those again and
//!   again between blocks, so that the large parts cannot push them out.

use crate::{Fault, State, records};
use stepwise_state::{Range, Tree};
use stepwise_types::Params;

/// Beside large parts, the small ones get one part in so many of the cache.
const SMALL_PARTS: u64 = 16;

/// The items that one kind of read can come upon.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// The accounts' entries.
    Entries,
    /// The cells of the index, sum or pot with this number.
    Register(u8),
    /// The outcomes of long-lived transactions.
    Outcomes,
    /// The records of payment ids.
    PaymentIds,
    /// The list of writes for a correction.
    Writes,
}

impl Part {
    /// Its range, and what its keys start with.
    pub fn keys(self) -> (Range, Vec<Vec<u8>>) {
        match self {
            Self::Entries => (Range::Entries, vec![Vec::new()]),
            Self::Register(number) => (Range::Cells, vec![vec![number]]),
            Self::Outcomes => (Range::System, vec![records::OUTCOME.into(), records::PAYMENT.into()]),
            Self::PaymentIds => (Range::System, vec![records::PAYMENT_ID.into()]),
            Self::Writes => (Range::System, vec![records::WRITTEN.into()]),
        }
    }

    fn bytes(self, tree: &Tree) -> Result<u64, Fault> {
        let (range, prefixes) = self.keys();
        prefixes.iter().map(|prefix| Ok(tree.totals_under(range, prefix)?.bytes)).sum()
    }
}

/// Where the parts of one state are. Both lists are empty if all of it is cached.
#[derive(Clone, Debug, Default)]
pub struct Residence {
    /// The parts that a node keeps cached beside larger ones.
    pub kept: Vec<Part>,
    /// Those that may be on the disk.
    pub on_disk: Vec<Part>,
}

impl Residence {
    pub(crate) fn of(tree: &Tree, params: &Params) -> Result<Self, Fault> {
        if bytes_besides_headers(tree) <= params.cached_bytes() {
            return Ok(Self::default());
        }
        let registers = tree.crowded(Range::Cells, 1, 1)?.into_iter();
        let mut parts = Vec::from_iter(registers.map(|(start, all)| (all.bytes, Part::Register(start[0]))));
        for part in [Part::Entries, Part::Outcomes, Part::PaymentIds, Part::Writes] {
            parts.push((part.bytes(tree)?, part));
        }
        Ok(Self::sharing(params.cached_bytes() / SMALL_PARTS, parts))
    }

    /// Gives so many bytes to the smallest of these parts.
    fn sharing(bytes: u64, mut parts: Vec<(u64, Part)>) -> Self {
        parts.sort_unstable();
        let (mut residence, mut taken) = (Self::default(), 0);
        for (size, part) in parts {
            taken += size;
            if taken <= bytes { &mut residence.kept } else { &mut residence.on_disk }.push(part);
        }
        residence
    }

    /// Whether the state has outgrown the cache.
    pub fn is_large(&self) -> bool {
        !(self.kept.is_empty() && self.on_disk.is_empty())
    }

    /// Whether a read of this part weighs as one of the disk.
    #[inline]
    pub fn is_on_disk(&self, part: Part) -> bool {
        self.on_disk.contains(&part)
    }
}

fn bytes_besides_headers(tree: &Tree) -> u64 {
    [Range::Entries, Range::Cells, Range::System].map(|range| tree.totals(range).bytes).iter().sum()
}

impl State {
    /// What a node must keep cached of this state.
    pub fn residence(&self) -> Result<Residence, Fault> {
        Residence::of(self.tree(), self.params())
    }

    /// What it has besides its headers. Beyond [`Params::cached_bytes`], some calls weigh reads of the disk.
    pub fn bytes_besides_headers(&self) -> u64 {
        bytes_besides_headers(self.tree())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_smallest_parts_are_kept_as_far_as_they_fit_together() {
        let sizes = [(900, Part::Entries), (6, Part::Register(1)), (5, Part::Register(2)), (0, Part::Writes)];
        let kept = |bytes| Residence::sharing(bytes, sizes.into()).kept;
        assert_eq!(kept(4), [Part::Writes]);
        assert_eq!(kept(10), [Part::Writes, Part::Register(2)]);
        assert_eq!(kept(11), [Part::Writes, Part::Register(2), Part::Register(1)]);
    }
}
