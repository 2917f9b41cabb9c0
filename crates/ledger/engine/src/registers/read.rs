//! Reads stored indexes.

use crate::{Fault, item::Item};
use stepwise_state::{Range, Tree};
use stepwise_vm::abi::Register;

/// An index names an account by this much of its key, which leaves room for a sub-key.
pub(super) const ACCOUNT_BYTES: usize = 20;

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
    tree.items(Range::Cells, from.max(&[index.number])).map_while(move |cell| match cell {
        Ok((cell, _)) => (cell[0] == index.number).then(|| Listing::of(tree, &index, cell)),
        Err(fault) => Some(Err(fault.into())),
    })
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
