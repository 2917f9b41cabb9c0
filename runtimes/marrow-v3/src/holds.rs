//! How holds are kept from layout 3 on.
//!
//! A hold is under its currency and its id. Calls still name it by its id alone, so a hold in an added
//! currency also has a marker: an entry under the empty currency and the id, without money or memo.
//! Finding a hold then takes at most three reads, however many currencies there are.

use alloc::{string::String, vec::Vec};
use marrow_common::{AccountId, Book};
use marrow_v2::Code;
use serde::{Deserialize, Serialize};
use stepwise_sdk::{Integer, Ledger, Places, Result, Text, json};

const ORIGINAL: &[u8] = marrow_common::ORIGINAL.as_bytes();
const MARKERS: &[u8] = b"";

/// The number of holds in each currency that has any, in order of code.
pub type Counts = Vec<(Code, u64)>;

/// Counts a hold that was placed (1) or released (-1).
#[inline]
pub fn count(counts: &mut Counts, currency: Code, change: i64) {
    let index = counts.iter().position(|(code, _)| *code == currency).unwrap_or_else(|| {
        let index = counts.partition_point(|(code, _)| *code < currency);
        counts.insert(index, (currency, 0));
        index
    });
    counts[index].1 = counts[index].1.strict_add_signed(change);
    if counts[index].1 == 0 {
        counts.remove(index);
    }
}

/// A sub-key: the code, a zero byte and the hold's id.
#[inline]
pub fn key(code: &[u8], id: &[u8]) -> Vec<u8> {
    let mut key = Vec::with_capacity(17);
    key.extend_from_slice(code);
    key.push(0);
    key.extend_from_slice(id);
    key
}

/// The id in a sub-key, if that is under `code`.
pub fn id_under<'a>(code: &[u8], key: &'a [u8]) -> Option<&'a [u8]> {
    key.strip_prefix(code)?.strip_prefix(&[0])
}

/// Gives `write` each entry that stores a hold.
#[inline]
pub fn write<B: Book<Currency = Code>>(
    id: &[u8],
    hold: &B::Entry,
    mut write: impl FnMut(&[u8], &B::Entry) -> Result<()>,
) -> Result<()> {
    let (currency, ..) = B::read_hold(hold);
    if currency != Code::ORIGINAL {
        write(&key(MARKERS, id), &B::new_hold(currency, 0, Text::default()))?;
    }
    write(&key(currency.as_bytes(), id), hold)
}

/// See [`Book::prefetch_hold`].
pub fn prefetch(account: &str, id: &[u8], currency: Code, places: &mut Places) {
    places.entry(account, &key(ORIGINAL, id));
    places.entry(account, &key(MARKERS, id));
    if currency != Code::ORIGINAL {
        places.entry(account, &key(currency.as_bytes(), id));
    }
}

/// See [`Book::find_hold`].
pub fn find<B: Book<Currency = Code>>(
    ledger: &Ledger<B>,
    account: &str,
    id: &[u8],
) -> Result<Option<B::Entry>> {
    if let Some(hold) = ledger.entry(account, &key(ORIGINAL, id))? {
        return Ok(Some(hold));
    }
    let Some(marker) = ledger.entry(account, &key(MARKERS, id))? else { return Ok(None) };
    ledger.entry(account, &key(B::read_hold(&marker).0.as_bytes(), id))
}

/// The lowest id greater than `after` that is under `code`.
pub fn next_id<B: Book>(
    ledger: &Ledger<B>,
    account: &str,
    code: &[u8],
    after: &[u8],
) -> Result<Option<Vec<u8>>> {
    let found = ledger.next_key(account, &key(code, after))?;
    Ok(found.and_then(|key| id_under(code, &key).map(<[u8]>::to_vec)))
}

/// See [`Book::next_hold`].
pub fn next<B: Book<Currency = Code>>(
    ledger: &Ledger<B>,
    account: &str,
    after: &[u8],
) -> Result<Option<(Vec<u8>, B::Entry)>> {
    let next_id = |code| next_id(ledger, account, code, after);
    let Some(id) = next_id(ORIGINAL)?.into_iter().chain(next_id(MARKERS)?).min() else { return Ok(None) };
    let hold = find(ledger, account, &id)?.ok_or("a marker has no hold")?;
    Ok(Some((id, hold)))
}

/// See [`Book::remove_hold`].
pub fn remove<B: Book>(ledger: &mut Ledger<B>, account: &str, id: &[u8], currency: Code) -> Result<()> {
    if currency != Code::ORIGINAL {
        ledger.remove_entry(account, &key(MARKERS, id))?;
    }
    ledger.remove_entry(account, &key(currency.as_bytes(), id))
}

/// Asks how many holds an account has in each currency.
#[derive(Deserialize)]
pub struct HoldCountsQuery {
    /// The account's id.
    pub account: AccountId,
}

#[derive(Serialize)]
struct CountRow {
    currency: Code,
    count: Integer,
}

impl HoldCountsQuery {
    /// The answer, as JSON. `counts` takes them out of a header.
    pub fn answer<B: Book>(self, ledger: &Ledger<B>, counts: fn(B::Header) -> Counts) -> Result<String> {
        let row = |(currency, count): (Code, u64)| CountRow { currency, count: Integer(count.into()) };
        let counts = ledger.header(&self.account)?.map(counts);
        json::to_string(&counts.map(|counts| Vec::from_iter(counts.into_iter().map(row))))
    }
}

impl crate::Account {
    /// See [`count`].
    #[inline]
    pub fn count(&mut self, currency: Code, change: i64) {
        count(&mut self.hold_counts, currency, change);
    }
}
