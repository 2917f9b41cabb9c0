//! Deltas: how a branch differs from an earlier record of it. Nothing here affects a root.
//!
//! A transfer changes one of a branch's sixteen or so children. So the branch's last whole record stays where
//! it is, as its *base*, and only the children that have changed since are written. The parent names both records.
//!
//! A delta is each such child's position (LEB128) and its bytes as in a branch record, in order. It ends with the
//! checksum of the record that the two make, which checks every byte that is used.

use super::{
    index::Index,
    record::{self, CHECKSUM_BYTES},
};
use crate::format::varint;

/// The length of a branch's delta, if that is worth writing in place of the whole record. Each holds all changes
/// since the base, so past two fifths of the record a new base is cheaper in the long run.
pub fn size(branch: Index) -> Option<usize> {
    let size = CHECKSUM_BYTES + branch.changed_bytes(|position| varint::length(position as u64));
    (5 * size <= 2 * branch.record.len()).then_some(size)
}

/// Appends the delta of a sealed branch.
pub fn put(branch: Index, out: &mut Vec<u8>) {
    for position in branch.changed() {
        varint::put(out, position as u64);
        out.extend_from_slice(&branch.record[branch.span(position)]);
    }
    out.extend_from_slice(&branch.record[branch.record.len() - CHECKSUM_BYTES..]);
}

/// The record that `delta` makes of `base`, and the positions that it changes. Neither is checked yet.
pub fn apply(delta: &[u8], base: &[u8]) -> Option<(Vec<u8>, Vec<usize>)> {
    let (mut changes, checksum) = delta.split_last_chunk::<CHECKSUM_BYTES>()?;
    let (base, _) = base.split_last_chunk::<CHECKSUM_BYTES>()?;
    let (mut record, mut changed) = (Vec::with_capacity(base.len() + delta.len()), Vec::new());
    let (mut children, mut copied) = (record::children_in(base).zip(0..), 0);
    while !changes.is_empty() {
        let position = usize::try_from(varint::take(&mut changes)?).ok()?;
        let (old, _) = children.find(|(_, at)| *at == position)?;
        let new = record::child_at(changes, 0)?.bytes;
        record.extend_from_slice(&base[copied..old.start]);
        record.extend_from_slice(new);
        (changes, copied) = (&changes[new.len()..], old.start + old.bytes.len());
        changed.push(position);
    }
    record.extend_from_slice(&base[copied..]);
    record.extend_from_slice(checksum);
    Some((record, changed))
}
