//! The writes of one call, in buffers that the next call uses again.

use crate::{Place, PlaceRef, Record, Writes};
use std::ops::Range;

/// New bodies, and `None` for deletions, sorted by place. A deleted entry may never have existed.
#[derive(Default)]
pub struct WriteSet {
    writes: Vec<Write>,
    accounts: String,
    pub(crate) bytes: Vec<u8>,
    /// Where its guards and takings are in `bytes`.
    pub(crate) requests: Vec<Range<usize>>,
    pub(crate) held: Held,
}

/// The holdings of the written items, before and after, as the check of totals found them.
#[derive(Default)]
pub(crate) struct Held {
    pub sides: [Vec<u8>; 2],
    /// Each write's part of both.
    pub spans: Vec<[Range<usize>; 2]>,
}

/// One write, with what the check of totals found. Every further check on written records starts from these.
#[derive(Clone, Copy)]
pub struct Audited<'a> {
    /// Where it writes.
    pub place: PlaceRef<'a>,
    /// What it leaves there, unless it deletes.
    pub record: Option<Record<'a>>,
    /// The item's holdings before the call, for [`decode_holdings`](crate::decode_holdings).
    pub held_before: &'a [u8],
    /// The same after it.
    pub held_after: &'a [u8],
}

struct Write {
    account: Range<usize>,
    entry: Option<Range<usize>>,
    body: Option<Range<usize>>,
}

impl WriteSet {
    /// Each place and its new body.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (PlaceRef<'_>, Option<&[u8]>)> {
        self.writes.iter().map(|write| (self.place(write), self.part(&write.body)))
    }

    /// Each write with its holdings. There are none unless the call's totals were checked.
    #[inline]
    pub fn audited(&self) -> impl Iterator<Item = Audited<'_>> {
        let Held { sides, spans } = &self.held;
        self.iter().zip(spans).map(|((place, body), [before, after])| {
            let record = body.map(|body| Record::at(place, body));
            Audited {
                place,
                record,
                held_before: &sides[0][before.clone()],
                held_after: &sides[1][after.clone()],
            }
        })
    }

    /// A copy that outlives the call.
    pub fn owned(&self) -> Writes {
        self.iter().map(|(place, body)| (Place::from(place), body.map(<[u8]>::to_vec))).collect()
    }

    /// What was written to a place, if anything was.
    #[inline]
    pub(crate) fn get(&self, place: PlaceRef<'_>) -> Option<Option<&[u8]>> {
        self.position(place).ok().map(|index| self.part(&self.writes[index].body))
    }

    /// The account's first entry past `after` that was given a body.
    pub(crate) fn next_entry(&self, account: &str, after: &[u8]) -> Option<(&[u8], &[u8])> {
        let found = self.position(PlaceRef { account, entry: Some(after) });
        let later = &self.writes[found.map_or_else(|index| index, |index| index + 1)..];
        (later.iter().take_while(|write| self.place(write).account == account))
            .find_map(|write| self.part(&write.entry).zip(self.part(&write.body)))
    }

    pub(crate) fn put(&mut self, place: PlaceRef<'_>, body: Option<&[u8]>) {
        let body = body.map(|body| self.append(body));
        match self.position(place) {
            Ok(index) => self.writes[index].body = body,
            Err(index) => {
                let account = self.accounts.len()..self.accounts.len() + place.account.len();
                self.accounts.push_str(place.account);
                let entry = place.entry.map(|key| self.append(key));
                self.writes.insert(index, Write { account, entry, body });
            }
        }
    }

    pub(crate) fn clear(&mut self) {
        self.writes.clear();
        self.requests.clear();
        self.accounts.clear();
        self.bytes.clear();
        self.held.sides.iter_mut().for_each(Vec::clear);
        self.held.spans.clear();
    }

    #[inline]
    fn position(&self, wanted: PlaceRef<'_>) -> Result<usize, usize> {
        self.writes.binary_search_by(|write| {
            let PlaceRef { account, entry } = self.place(write);
            (account, entry).cmp(&(wanted.account, wanted.entry))
        })
    }

    #[inline]
    fn place(&self, write: &Write) -> PlaceRef<'_> {
        PlaceRef { account: &self.accounts[write.account.clone()], entry: self.part(&write.entry) }
    }

    #[inline]
    fn part(&self, range: &Option<Range<usize>>) -> Option<&[u8]> {
        range.clone().map(|range| &self.bytes[range])
    }

    pub(crate) fn append(&mut self, bytes: &[u8]) -> Range<usize> {
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }
}
