//! Ties a mark to the one file that it was written to, so that no copy of that file holds a mark.
//!
//! Every write makes a new file, whose inode number takes the place of the token's fixed beginning. So 0.7.0 can read
//! such a file. Its own tokens have no such beginning, and its files count as they are.

use stepwise_signer::{Mark, NAMES_WRITER};

/// How the token of a process and that of a first mark begin, each with what a file has before its number instead.
const BEGINNINGS: [([u8; 8], [u8; 4]); 2] = [(NAMES_WRITER, *b"pin:"), ([0; 8], *b"pin0")];

fn stamp(tag: [u8; 4], inode: u64) -> Vec<u8> {
    [tag, (inode as u32).to_le_bytes()].concat()
}

/// What the file with this number is to hold.
pub fn stamped(mut mark: Mark, inode: u64) -> Mark {
    if let Some((plain, tag)) = BEGINNINGS.iter().find(|(plain, _)| mark.token.starts_with(plain)) {
        mark.token[..plain.len()].copy_from_slice(&stamp(*tag, inode));
    }
    mark
}

/// The mark that was written, unless it was written to another file.
pub fn original(mut mark: Mark, inode: u64) -> Option<Mark> {
    if let Some((plain, tag)) = BEGINNINGS.iter().find(|(_, tag)| mark.token.starts_with(tag)) {
        mark.token.starts_with(&stamp(*tag, inode)).then_some(())?;
        mark.token[..plain.len()].copy_from_slice(plain);
    }
    Some(mark)
}
