//! Ties what is kept in memory to the one file that it was written to, so that a copy of the file holds nothing.
//!
//! Every write makes a new file. Old bytes that are copied back, over that file or in its place, name another one.

use borsh::BorshDeserialize;
use std::{fs::File, io, os::unix::fs::MetadataExt, time::UNIX_EPOCH};
use stepwise_signer::{Join, Mark};
use stepwise_types::{Hash, PublicKey, encode};

/// A mark's file lists its stamp as this key's join, with the number zero. 0.8.0 reads such a file and skips that join,
/// so a validator or a witness keeps its marks on the way back to that release.
const NOBODY: PublicKey = PublicKey([0; 32]);

/// Names a file by what no copy can keep.
pub fn of(file: &File) -> io::Result<Hash> {
    let facts = file.metadata()?;
    let born = facts.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(Hash::of(&encode(&(facts.ino(), born.map(|it| it.as_nanos())))))
}

fn as_join(stamp: Hash) -> Join {
    Join::try_from_slice(&encode(&(0u32, stamp, stamp))).expect("a signature is as long as two hashes")
}

/// The bytes for the file with this stamp.
pub fn stamped(mark: &Mark, stamp: Hash) -> Vec<u8> {
    let mut mark = mark.clone();
    mark.joins.0.insert(NOBODY, as_join(stamp));
    encode(&mark)
}

/// The mark in the file with this stamp, unless it was written to another. Releases up to 0.8.0 wrote no stamp.
pub fn original(bytes: &[u8], stamp: Hash) -> io::Result<Option<Mark>> {
    let mut mark = Mark::try_from_slice(bytes)?;
    let is_original = mark.joins.0.remove(&NOBODY).is_none_or(|written| written == as_join(stamp));
    Ok(is_original.then_some(mark))
}
