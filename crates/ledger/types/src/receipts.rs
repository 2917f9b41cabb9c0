//! What a block's calls came to, and the hash by which its header commits to that.

use crate::{Hash, Receipt, encode_large, postings::Postings};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{
    io::{self, Read},
    ops::Deref,
};

/// Stands before the postings. No list of receipts begins so, since no block has that many.
const POSTINGS_FOLLOW: [u8; 4] = [0xff; 4];

/// A block's receipts and postings. Without postings it is encoded and hashed as the list alone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipts {
    /// One for each transaction, in order.
    pub list: Vec<Receipt>,
    /// What every call did to money.
    pub postings: Postings,
}

impl Deref for Receipts {
    type Target = [Receipt];

    fn deref(&self) -> &[Receipt] {
        &self.list
    }
}

impl From<Vec<Receipt>> for Receipts {
    fn from(list: Vec<Receipt>) -> Self {
        Self { list, postings: Postings::default() }
    }
}

impl IntoIterator for Receipts {
    type Item = Receipt;
    type IntoIter = std::vec::IntoIter<Receipt>;

    fn into_iter(self) -> Self::IntoIter {
        self.list.into_iter()
    }
}

impl<'a> IntoIterator for &'a Receipts {
    type Item = &'a Receipt;
    type IntoIter = std::slice::Iter<'a, Receipt>;

    fn into_iter(self) -> Self::IntoIter {
        self.list.iter()
    }
}

impl BorshSerialize for Receipts {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.postings.0.is_empty() {
            (POSTINGS_FOLLOW, &self.postings).serialize(writer)?;
        }
        self.list.serialize(writer)
    }
}

impl BorshDeserialize for Receipts {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let start = <[u8; 4]>::deserialize_reader(reader)?;
        if start != POSTINGS_FOLLOW {
            return Vec::deserialize_reader(&mut start.chain(reader)).map(Self::from);
        }
        let (postings, list) = <(Postings, _)>::deserialize_reader(reader)?;
        if postings.0.is_empty() {
            return Err(io::Error::other("empty postings are never written out"));
        }
        Ok(Self { list, postings })
    }
}

/// Covers a block's receipts, in order, and its postings.
pub fn receipts_hash(receipts: &Receipts) -> Hash {
    joined_hash(&encode_large(&receipts.list), Some(&*receipts.postings.0).filter(|it| !it.is_empty()))
}

/// [`receipts_hash`] of encoded receipts.
pub fn encoded_receipts_hash(bytes: &[u8]) -> Hash {
    let split = || {
        let (length, rest) = bytes.strip_prefix(&POSTINGS_FOLLOW)?.split_first_chunk()?;
        rest.split_at_checked(u32::from_le_bytes(*length) as usize)
    };
    match split() {
        Some((postings, list)) => joined_hash(list, Some(postings)),
        None => joined_hash(bytes, None),
    }
}

fn joined_hash(list: &[u8], postings: Option<&[u8]>) -> Hash {
    match postings {
        Some(postings) => Hash::of_parts(&[b"stepwise-receipts-v2", &Hash::of(postings).0, list]),
        None => Hash::of_parts(&[b"stepwise-receipts-v1", list]),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipts_with_postings_are_pinned() {
        let receipts = Receipts { list: Vec::new(), postings: Postings(vec![7]) };
        let bytes = crate::encode(&receipts);
        assert_eq!(hex::encode(&bytes), "ffffffff010000000700000000");
        let hashes = [receipts_hash(&receipts), encoded_receipts_hash(&bytes)];
        assert_eq!(
            hashes.map(|it| it.to_string()),
            ["3b46e89ffdc09ff66683b0a17cc0a99d8e616a0d54262c8e784c4b6f948f115a"; 2]
        );
    }
}
