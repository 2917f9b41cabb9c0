//! How headers and entries are keyed and stored.
//!
//! | Item | Key | Value |
//! |---|---|---|
//! | Header | SHA-256 of the id | layout, generation, id length, id, body |
//! | Amended header | The same | layout, generation with its top bit set, id length, id, amendment, body |
//! | Entry | SHA-256 of the id, generation, sub-key | layout, body |
//!
//! Layout and generation are 2 bytes each, big-endian. Only a runtime can read a body.
//!
//! In a fold, a call that writes only the header of an old account *amends* it. The account stays old, and keeps the body
//! from which its entries are to be converted. The amendment is a layout, a length of 4 bytes, and the body that the account
//! has now. Its fold gives that body in place of the one that it makes.

use crate::Fault;
use stepwise_state::Range;
use stepwise_types::{Hash, Layout};

/// Which set of an account's entries is the live one. Each fold moves the account to the next.
pub type Generation = u16;

/// The bit of a stored generation that marks an amended header. Each fold takes a new layout, so no ledger comes near it.
const AMENDED: Generation = 1 << 15;

/// The bytes of an amendment before its body.
const AMENDMENT_START_BYTES: usize = size_of::<Layout>() + size_of::<u32>();

/// The id of the account that holds the runtime's settings.
pub const SETTINGS: &str = "";

/// The SHA-256 of [`SETTINGS`], spelled out because the sweep compares every key with it.
const SETTINGS_KEY: [u8; 32] = *b"\xe3\xb0\xc4\x42\x98\xfc\x1c\x14\x9a\xfb\xf4\xc8\x99\x6f\xb9\x24\
    \x27\xae\x41\xe4\x64\x9b\x93\x4c\xa4\x95\x99\x1b\x78\x52\xb8\x55";

/// The bytes of an entry's key that come before its sub-key.
pub const ENTRY_PREFIX_BYTES: usize = 34;

/// Those bytes.
pub type EntryPrefix = [u8; ENTRY_PREFIX_BYTES];

/// The key of an account's header, and the start of its entries' keys.
pub fn account_key(account: &str) -> Hash {
    Hash::of(account.as_bytes())
}

/// The key of an entry.
pub fn entry_key(account: &Hash, generation: Generation, sub_key: &[u8]) -> Vec<u8> {
    [&account.0[..], &generation.to_be_bytes(), sub_key].concat()
}

/// The stored value of a header. The id must be at most `MAX_ACCOUNT_ID_BYTES` long.
pub fn header_value(layout: Layout, generation: Generation, account: &str, body: &[u8]) -> Vec<u8> {
    [&header_start(layout, generation, account.as_bytes())[..], account.as_bytes(), body].concat()
}

/// The bytes before the id in that value.
pub(crate) const HEADER_START_BYTES: usize = 5;

/// Those bytes.
#[inline]
pub(crate) fn header_start(
    layout: Layout,
    generation: Generation,
    account: &[u8],
) -> [u8; HEADER_START_BYTES] {
    let ([a, b], [c, d]) = (layout.to_be_bytes(), generation.to_be_bytes());
    [a, b, c, d, u8::try_from(account.len()).expect("the vm bounds account ids")]
}

/// The stored value of an entry.
pub fn entry_value(layout: Layout, body: &[u8]) -> Vec<u8> {
    [&layout.to_be_bytes()[..], body].concat()
}

/// A stored header or entry, taken apart.
#[derive(Clone, Copy, Debug)]
pub struct Item<'a> {
    /// The version of `body`.
    pub layout: Layout,
    /// The key of its account.
    pub account_key: &'a [u8; 32],
    /// The sub-key, if it is an entry.
    pub entry: Option<&'a [u8]>,
    /// The runtime's bytes.
    pub body: &'a [u8],
    /// What lies between the layout and the body: a header's generation, id length, id and amendment.
    envelope: &'a [u8],
}

impl<'a> Item<'a> {
    /// Reads an item of `Range::Headers` or `Range::Entries`.
    #[inline]
    pub fn parse(range: Range, key: &'a [u8], value: &'a [u8]) -> Result<Self, Fault> {
        Self::split(range, key, value)
            .ok_or_else(|| Fault::Inconsistent(format!("item {} is cut short", hex::encode(key))))
    }

    /// The same, with nothing for an item that is cut short.
    #[inline(always)]
    pub(crate) fn split(range: Range, key: &'a [u8], value: &'a [u8]) -> Option<Self> {
        let (layout, rest) = value.split_first_chunk()?;
        let (entry, envelope_bytes) = match range {
            Range::Headers => {
                let (&[high, low, id_length], _) = rest.split_first_chunk()?;
                let mut bytes = 3 + usize::from(id_length);
                if Generation::from_be_bytes([high, low]) & AMENDED != 0 {
                    let length = rest.get(bytes + size_of::<Layout>()..)?.first_chunk()?;
                    bytes += AMENDMENT_START_BYTES + u32::from_be_bytes(*length) as usize;
                }
                (None, bytes)
            }
            _ => (Some(key.get(ENTRY_PREFIX_BYTES..)?), 0),
        };
        let (envelope, body) = rest.split_at_checked(envelope_bytes)?;
        Some(Self {
            layout: Layout::from_be_bytes(*layout),
            account_key: key.first_chunk()?,
            entry,
            body,
            envelope,
        })
    }

    /// A header's live generation.
    #[inline]
    pub(crate) fn generation(&self) -> Result<Generation, Fault> {
        let generation =
            self.envelope.first_chunk().map(|bytes| Generation::from_be_bytes(*bytes) & !AMENDED);
        generation.ok_or_else(|| self.no_account())
    }

    fn no_account(&self) -> Fault {
        Fault::Inconsistent(format!("no account id at {}", hex::encode(self.account_key)))
    }

    /// A header's account id and live generation.
    pub fn account(&self) -> Result<(&'a str, Generation), Fault> {
        Ok((str::from_utf8(self.id()).map_err(|_| self.no_account())?, self.generation()?))
    }

    /// A header's account id, unchecked. It is empty for an entry.
    #[inline]
    pub(crate) fn id(&self) -> &'a [u8] {
        self.envelope.get(3..self.id_end()).unwrap_or_default()
    }

    #[inline]
    fn id_end(&self) -> usize {
        self.envelope.get(2).map_or(0, |length| 3 + usize::from(*length))
    }

    /// The bytes of its stored value that are an amendment.
    #[inline]
    pub(crate) fn amendment_bytes(&self) -> usize {
        self.envelope.len() - self.id_end()
    }

    /// Of an amended header: the layout and the body that calls have given it.
    #[inline]
    pub fn amendment(&self) -> Option<(Layout, &'a [u8])> {
        let (start, body) = self.envelope[self.id_end()..].split_first_chunk::<AMENDMENT_START_BYTES>()?;
        Some((Layout::from_be_bytes([start[0], start[1]]), body))
    }

    /// The item as calls last wrote it. An amended header then has another layout than its account's entries.
    pub fn latest(self) -> Self {
        self.amendment().map_or(self, |(layout, body)| Self { layout, body, ..self.unamended() })
    }

    /// Of an amended header: the stored value that its fold gives.
    pub fn amended_value(&self) -> Result<Option<Vec<u8>>, Fault> {
        let (Some((layout, body)), mut value) = (self.amendment(), Vec::new()) else { return Ok(None) };
        self.write_folded(layout, body, &mut value).map(|()| Some(value))
    }

    /// The item as it was before any amendment.
    #[inline]
    pub fn unamended(self) -> Self {
        Self { envelope: &self.envelope[..self.id_end()], ..self }
    }

    /// Whether two headers differ in their amendments at most.
    pub(crate) fn has_origin_of(&self, other: &Self) -> bool {
        let origin = |it: &Self| (it.layout, it.generation().ok(), it.id(), it.body);
        origin(self) == origin(other)
    }

    /// Appends the stored value of this old header with a new amendment.
    pub(crate) fn write_amended(&self, layout: Layout, body: &[u8], out: &mut Vec<u8>) -> Result<(), Fault> {
        let start = header_start(self.layout, self.generation()? | AMENDED, self.id());
        let length = (body.len() as u32).to_be_bytes();
        for part in [&start, self.id(), &layout.to_be_bytes(), &length, body, self.body] {
            out.extend_from_slice(part);
        }
        Ok(())
    }

    /// Of a header: the start of its entries' keys, this many generations on.
    pub fn entry_prefix(&self, later: Generation) -> Result<Vec<u8>, Fault> {
        self.entry_start(later).map(Vec::from)
    }

    /// The same with no allocation.
    #[inline]
    pub fn entry_start(&self, later: Generation) -> Result<EntryPrefix, Fault> {
        let mut prefix = [0; ENTRY_PREFIX_BYTES];
        let (account, generation) = prefix.split_at_mut(self.account_key.len());
        account.copy_from_slice(self.account_key);
        generation.copy_from_slice(&self.generation()?.wrapping_add(later).to_be_bytes());
        Ok(prefix)
    }

    /// Whether it belongs to the runtime's settings.
    #[inline]
    pub fn is_settings(&self) -> bool {
        *self.account_key == SETTINGS_KEY
    }

    /// Appends the stored value that a fold makes of a header, in the next generation. An amendment replaces the `body`.
    #[inline]
    pub(crate) fn write_folded(&self, layout: Layout, body: &[u8], out: &mut Vec<u8>) -> Result<(), Fault> {
        let (id, body) = (self.id(), self.amendment().map_or(body, |(_, body)| body));
        out.reserve(HEADER_START_BYTES + id.len() + body.len());
        out.extend_from_slice(&header_start(layout, self.generation()? + 1, id));
        out.extend_from_slice(id);
        out.extend_from_slice(body);
        Ok(())
    }

    /// The length of its stored value without the body.
    pub(crate) fn envelope_bytes(&self) -> usize {
        size_of::<Layout>() + self.envelope.len()
    }

    /// Appends all of its stored value but the body, under another layout.
    #[inline]
    pub(crate) fn write_envelope(&self, layout: Layout, out: &mut Vec<u8>) {
        out.extend_from_slice(&layout.to_be_bytes());
        if self.entry.is_none() {
            out.extend_from_slice(self.envelope);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_settings_key_is_the_hash_of_the_empty_id() {
        assert_eq!(account_key(SETTINGS).0, SETTINGS_KEY);
    }

    #[test]
    fn stored_forms_are_pinned() {
        assert_eq!(header_value(1, 2, "ab", b"x"), b"\0\x01\0\x02\x02abx");
        assert_eq!(entry_value(258, b"x"), b"\x01\x02x");
        assert_eq!(entry_key(&Hash([7; 32]), 2, b"k")[31..], *b"\x07\0\x02k");
    }

    #[test]
    fn an_amended_header_is_pinned_and_folds_to_its_amendment() {
        let (old, mut amended, mut folded) = (header_value(1, 2, "ab", b"x"), Vec::new(), Vec::new());
        let old = Item::parse(Range::Headers, &[0; 32], &old).unwrap();
        old.write_amended(7, b"yz", &mut amended).unwrap();
        assert_eq!(amended, b"\0\x01\x80\x02\x02ab\0\x07\0\0\0\x02yzx");
        let item = Item::parse(Range::Headers, &[0; 32], &amended).unwrap();
        assert!(item.has_origin_of(&old) && item.account().unwrap() == ("ab", 2));
        assert_eq!([old, item].map(|it| it.amendment()), [None, Some((7, &b"yz"[..]))]);
        item.write_folded(7, b"made", &mut folded).unwrap();
        assert_eq!(folded, header_value(7, 3, "ab", b"yz"));
        assert!(
            (0..amended.len() - 1).all(|end| Item::parse(Range::Headers, &[0; 32], &amended[..end]).is_err())
        );
    }

    #[test]
    fn a_short_item_is_a_fault() {
        assert!(Item::parse(Range::Headers, &[0; 32], b"\0\x01\0\0\x05ab").is_err());
        assert!(Item::parse(Range::Entries, &[0; 33], b"\0\x01").is_err());
    }
}
