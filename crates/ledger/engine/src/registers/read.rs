//! Reads stored indexes.

use crate::{Fault, item::Item};
use stepwise_state::{Range, Tree};
use stepwise_vm::abi::Register;

/// An index names an account by this much of its key, which leaves room for a sub-key.
pub(super) const ACCOUNT_BYTES: usize = 20;

/// A cell's key and value.
pub(super) type Stored = (Vec<u8>, bytes::Bytes);

/// A record in an index.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// Its cell's key in `Range::Cells`: the index's number, the key under which it is listed, and its place.
    pub cell: Vec<u8>,
    /// Its account's id.
    pub account: String,
    /// Its sub-key, if it is an entry.
    pub entry: Option<Vec<u8>>,
}

/// The records of a complete index, in order, from the cell with the key `from` on.
pub fn listed<'t>(
    tree: &'t Tree,
    index: Register,
    from: &[u8],
) -> impl Iterator<Item = Result<Listing, Fault>> + use<'t> {
    under(tree, &[index.number], from.get(1..).unwrap_or_default())
        .map(move |cell| Listing::of(tree, &index, cell?.0))
}

impl Listing {
    /// The record that a stored cell lists. Only its account's header has the id.
    pub(super) fn of(tree: &Tree, index: &Register, cell: Vec<u8>) -> Result<Self, Fault> {
        let ((start, entry), mut account) = (place(index, &cell), None);
        tree.scan::<Fault>(Range::Headers, start, |key, value| {
            if key[..ACCOUNT_BYTES] == *start {
                account = Some(Item::parse(Range::Headers, key, value)?.account()?.0.to_owned());
            }
            Ok(false)
        })?;
        let account = account
            .ok_or_else(|| Fault::Inconsistent(format!("index {} lists a missing account", index.name())))?;
        Ok(Self { account, entry: entry.map(Vec::from), cell })
    }
}

/// The start of the account's key in an index's cell, and the sub-key.
pub(super) fn place<'c>(index: &Register, cell: &'c [u8]) -> (&'c [u8], Option<&'c [u8]>) {
    let place = cell.get(1 + usize::from(index.key_bytes)..).unwrap_or_default();
    let (account, entry) = place.split_at_checked(ACCOUNT_BYTES).unwrap_or_default();
    (account, (!entry.is_empty()).then_some(entry))
}

/// The cells whose keys start with `prefix`, from the one that goes on with `from`.
pub(super) fn under(
    tree: &Tree,
    prefix: &[u8],
    from: &[u8],
) -> impl Iterator<Item = Result<Stored, Fault>> + use<> {
    let (cells, prefix) = (tree.items(Range::Cells, &[prefix, from].concat()), prefix.to_vec());
    cells
        .map(|cell| Ok(cell?))
        .take_while(move |cell| cell.as_ref().map_or(true, |(key, _)| key.starts_with(&prefix)))
}
