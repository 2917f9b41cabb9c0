//! Postings: the changes of money that each call of a block made, in the compact form that the header commits to.
//!
//! Numbers are LEB128, and a *string* is a length and that many bytes. Each call, in the order in which it ran, has:
//!
//! 1. Its [`Origin`]. Any but a member's is followed by the text and the outcome, in Borsh.
//! 2. A string with its pairs of asset and bucket, each as two strings. It is empty if they are the last that were given.
//! 3. A string with its postings, as [`CallPostings::push`] writes them.

use crate::Outcome;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use smallvec::{Array, SmallVec};
use std::io;

/// An account's id is stored as a place in the call's text, if it stands in quotes within this many bytes of the start.
const SEARCHED_BYTES: usize = 1024;

const FALLS: u128 = 1;
const IN_ENTRY: u128 = 2;
const FLAG_BITS: u32 = 2;

/// One change of the money in one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PostingRef<'a> {
    /// The account's id.
    pub account: &'a str,
    /// The sub-key, unless the record is the account's header.
    pub entry: Option<&'a [u8]>,
    /// The asset's name.
    pub asset: &'a [u8],
    /// The bucket's name.
    pub bucket: &'a [u8],
    /// The amount before the call.
    pub before: u128,
    /// The amount after it, which is another.
    pub after: u128,
}

/// On whose authority a call ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Origin {
    /// A member's. It is the block's next transaction.
    Member,
    /// The operators', by a motion or in a correction.
    Operators,
    /// The rules' own, because its time had come.
    Schedule,
}

/// The postings of one call. Those of a transfer need no allocation.
#[derive(Clone, Debug, Default)]
pub struct CallPostings {
    names: SmallVec<[u8; 16]>,
    lines: SmallVec<[u8; 32]>,
    last_change: u128,
}

impl CallPostings {
    /// Whether the call has moved no money.
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// Adds a posting of the call with this text. It writes the pair's number with two flags, the id's length, the id's
    /// place in the text or else 0 and the id, any sub-key, the amount before, and the change, or 0 for the same again.
    #[inline]
    pub fn push(&mut self, call: &str, posting: PostingRef<'_>) {
        let PostingRef { account, entry, asset, bucket, before, after } = posting;
        let known = pairs(&self.names).position(|pair| pair == (asset, bucket));
        let pair = known.unwrap_or_else(|| {
            let count = pairs(&self.names).count();
            put_string(&mut self.names, asset);
            put_string(&mut self.names, bucket);
            count
        });
        let (out, id, change) = (&mut self.lines, account.as_bytes(), before.abs_diff(after));
        let flags = u128::from(after < before) * FALLS + u128::from(entry.is_some()) * IN_ENTRY;
        put(out, (pair as u128) << FLAG_BITS | flags);
        put(out, id.len() as u128);
        let place = quoted_place(call.as_bytes(), id);
        put(out, place.unwrap_or(0) as u128);
        if place.is_none() {
            out.extend_from_slice(id);
        }
        entry.into_iter().for_each(|key| put_string(out, key));
        put(out, before);
        put(out, if std::mem::replace(&mut self.last_change, change) == change { 0 } else { change });
    }

    /// The postings, sorted by account, sub-key, asset and bucket. `call` is the call's text.
    pub fn iter<'a>(
        &'a self,
        call: &'a str,
    ) -> impl Iterator<Item = Result<PostingRef<'a>, MalformedPostings>> {
        let (names, mut change) = (&self.names[..], 0);
        let next = move |rest: &mut &'a [u8]| {
            let (head, length, place) = (take(rest)?, take_length(rest)?, take_length(rest)?);
            let (asset, bucket) = pairs(names).nth((head >> FLAG_BITS).try_into().ok()?)?;
            let account = match place {
                0 => str::from_utf8(rest.split_off(..length)?).ok()?,
                _ => call.get(place..)?.get(..length)?,
            };
            let entry = if head & IN_ENTRY == 0 { None } else { Some(take_string(rest)?) };
            let before = take(rest)?;
            change = Some(take(rest)?).filter(|change| *change != 0).unwrap_or(change);
            let after =
                if head & FALLS == 0 { before.checked_add(change) } else { before.checked_sub(change) };
            Some(PostingRef { account, entry, asset, bucket, before, after: after? })
        };
        take_all(&self.lines, next)
    }
}

impl BorshSerialize for CallPostings {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(&self.names[..], &self.lines[..]), writer)
    }
}

impl BorshDeserialize for CallPostings {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (names, lines) = <(Vec<u8>, Vec<u8>)>::deserialize_reader(reader)?;
        Ok(Self { names: names.into(), lines: lines.into(), last_change: 0 })
    }
}

/// The postings of all calls of a block. They are empty before protocol 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Postings(
    #[serde(serialize_with = "crate::api::in_hex", deserialize_with = "hex::deserialize")] pub Vec<u8>,
);

/// One call, as [`Postings`] have it.
#[derive(Clone, Debug)]
pub struct Posted {
    /// Who authorized it.
    pub origin: Origin,
    /// Its text and outcome, unless a transaction and its receipt have them.
    pub unsigned: Option<(String, Outcome)>,
    /// What it did to money.
    pub postings: CallPostings,
}

/// Bytes that no block's postings have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("its postings are malformed")]
pub struct MalformedPostings;

impl Postings {
    /// Whether the block has no call, or is older than protocol 4.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The calls in the order in which they ran.
    pub fn calls<'a>(&'a self) -> impl Iterator<Item = Result<Posted, MalformedPostings>> {
        let mut last_names = &[][..];
        take_all(&self.0, move |rest: &mut &'a [u8]| {
            let origin = Origin::deserialize(rest).ok()?;
            let unsigned =
                (origin != Origin::Member).then(|| BorshDeserialize::deserialize(rest)).transpose().ok()?;
            last_names = Some(take_string(rest)?).filter(|names| !names.is_empty()).unwrap_or(last_names);
            let lines = SmallVec::from_slice(take_string(rest)?);
            let names = SmallVec::from_slice(if lines.is_empty() { &[] } else { last_names });
            Some(Posted { origin, unsigned, postings: CallPostings { names, lines, last_change: 0 } })
        })
    }
}

/// Collects a block's postings.
#[derive(Debug, Default)]
pub struct PostingsWriter {
    bytes: SmallVec<[u8; 0]>,
    last_names: Vec<u8>,
}

impl PostingsWriter {
    /// No more bytes than this would be there after [`Self::push`].
    #[inline]
    pub fn bytes_with(&self, origin: Origin, call: &str, postings: &CallPostings) -> usize {
        const FRAMING: usize = 32 + crate::limits::MAX_ERROR_BYTES;
        let text = if origin == Origin::Member { 0 } else { call.len() };
        self.bytes.len() + FRAMING + text + postings.names.len() + postings.lines.len()
    }

    /// Adds the block's next call.
    #[inline]
    pub fn push(&mut self, origin: Origin, call: &str, outcome: &Outcome, postings: &CallPostings) {
        self.bytes.push(origin as u8);
        if origin != Origin::Member {
            self.bytes.extend(crate::encode(&(call, outcome)));
        }
        if postings.names.is_empty() || *postings.names == *self.last_names {
            self.bytes.push(0);
        } else {
            put_string(&mut self.bytes, &postings.names);
            postings.names[..].clone_into(&mut self.last_names);
        }
        put_string(&mut self.bytes, &postings.lines);
    }

    /// All that it has collected.
    pub fn finish(self) -> Postings {
        Postings(self.bytes.into_vec())
    }
}

/// Takes one thing after another, and ends after the first that is malformed.
fn take_all<'a, T>(
    mut rest: &'a [u8],
    mut take: impl FnMut(&mut &'a [u8]) -> Option<T>,
) -> impl Iterator<Item = Result<T, MalformedPostings>> {
    std::iter::from_fn(move || {
        let taken = (!rest.is_empty()).then(|| take(&mut rest).ok_or(MalformedPostings))?;
        Some(taken.inspect_err(|_| rest = &[]))
    })
}

/// Where `id` first stands between quotes.
#[inline]
fn quoted_place(call: &[u8], id: &[u8]) -> Option<usize> {
    let text = &call[..call.len().min(SEARCHED_BYTES)];
    memchr::memchr_iter(*id.first().unwrap_or(&b'"'), text).find(|&place| {
        text[..place].ends_with(b"\"")
            && text.get(place + id.len()) == Some(&b'"')
            && text[place..].starts_with(id)
    })
}

fn pairs(mut names: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || Some((take_string(&mut names)?, take_string(&mut names)?)))
}

#[inline]
fn put(out: &mut SmallVec<impl Array<Item = u8>>, number: u128) {
    match number {
        ..0x80 => out.push(number as u8),
        _ => out.extend_from_slice(unsigned_varint::encode::u128(number, &mut [0; _])),
    }
}

#[inline]
fn put_string(out: &mut SmallVec<impl Array<Item = u8>>, bytes: &[u8]) {
    put(out, bytes.len() as u128);
    out.extend_from_slice(bytes);
}

#[inline]
fn take(input: &mut &[u8]) -> Option<u128> {
    let number;
    (number, *input) = unsigned_varint::decode::u128(input).ok()?;
    Some(number)
}

#[inline]
fn take_length(input: &mut &[u8]) -> Option<usize> {
    take(input)?.try_into().ok()
}

#[inline]
fn take_string<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_length(input)?;
    input.split_off(..length)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALL: &str = r#"{"transfer":{"from":"ann","to":"bé","amount":"300"}}"#;

    fn posting(account: &str, before: u128, after: u128) -> PostingRef<'_> {
        PostingRef { account, entry: None, asset: b"MRW", bucket: b"available", before, after }
    }

    fn written(calls: &[(Origin, Vec<PostingRef<'_>>)]) -> Postings {
        let mut writer = PostingsWriter::default();
        for (origin, postings) in calls {
            let mut call = CallPostings::default();
            postings.iter().for_each(|posting| call.push(CALL, *posting));
            let bound = writer.bytes_with(*origin, CALL, &call);
            writer.push(*origin, CALL, &Outcome::Succeeded, &call);
            assert!(writer.bytes.len() <= bound);
        }
        writer.finish()
    }

    #[test]
    fn the_bytes_of_two_transfers_are_pinned() {
        let transfer = (Origin::Member, vec![posting("ann", 1000, 700), posting("bé", 0, 300)]);
        let (names, lines) = ("0e034d525709617661696c61626c65", "0c010315e807ac020003200000");
        assert_eq!(
            hex::encode(written(&[transfer.clone(), transfer]).0),
            format!("00{names}{lines}0000{lines}")
        );
    }

    #[test]
    fn every_kind_of_posting_reads_back() {
        let hold = PostingRef { entry: Some(b"\0\x07"), bucket: b"hold", ..posting("ann", u128::MAX, 0) };
        let calls = [
            (Origin::Operators, vec![posting("not in the text", 0, u128::MAX), posting("", 5, 4), hold]),
            (Origin::Member, vec![posting("bé", 1, 2)]),
            (Origin::Member, vec![]),
            (Origin::Schedule, vec![posting("an", 2, 1)]),
        ];
        let postings = written(&calls);
        let read =
            |it: Posted| format!("{:?}", (it.origin, Vec::from_iter(it.postings.iter(CALL).flatten())));
        assert_eq!(Vec::from_iter(postings.calls().flatten().map(read)), calls.map(|it| format!("{it:?}")));
    }
}
