//! The inputs and outputs of entry points. Numbers are little-endian.
//!
//! Each `read` consumes the front of its input and gives `None` for malformed bytes. The longest
//! part of a message (a body, a call, a row) is last and has no length.

use crate::{MAX_BODY_BYTES, MAX_KEY_BYTES, MAX_NAME_BYTES};
use alloc::vec::Vec;

/// An entry point's result: where its output is, and whether that output is a reason for refusing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reply {
    /// Whether the logic said no.
    pub rejected: bool,
    /// The output's address.
    pub address: u32,
    /// The output's length, below 2^31.
    pub length: u32,
}

impl Reply {
    /// From the top: one bit for `rejected`, 31 for the length and 32 for the address.
    #[inline]
    pub fn pack(self) -> u64 {
        u64::from(self.rejected) << 63 | u64::from(self.length) << 32 | u64::from(self.address)
    }

    /// The inverse of [`Reply::pack`].
    #[inline]
    pub fn unpack(word: u64) -> Self {
        Self { rejected: word >> 63 == 1, address: word as u32, length: (word << 1 >> 33) as u32 }
    }
}

/// Who authorized a call. It precedes the call's text in the input of `execute`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signer {
    /// One member, by Ed25519 key.
    Member([u8; 32]),
    /// More than two-thirds of the operators.
    Operators,
    /// Nobody: the record that the call names is due.
    Schedule,
}

impl Signer {
    /// Appends 0 and the key, or 1, or 2.
    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Member(key) => {
                out.push(0);
                out.extend_from_slice(key);
            }
            Self::Operators => out.push(1),
            Self::Schedule => out.push(2),
        }
    }

    /// Reads a signer.
    #[inline]
    pub fn read(input: &mut &[u8]) -> Option<Self> {
        match read_array(input)? {
            [0] => read_array(input).map(Self::Member),
            [1] => Some(Self::Operators),
            [2] => Some(Self::Schedule),
            _ => None,
        }
    }
}

/// The block that a call runs in, or that a query is answered after.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Block {
    /// Its height.
    pub height: u64,
    /// Its leader's stamp, in Unix milliseconds.
    pub time_ms: u64,
}

impl Block {
    /// What the host's `block` writes to its buffer.
    pub fn encode(self) -> [[u8; 8]; 2] {
        [self.height, self.time_ms].map(u64::to_le_bytes)
    }

    /// The inverse of [`Block::encode`].
    pub fn decode(bytes: [[u8; 8]; 2]) -> Self {
        let [height, time_ms] = bytes.map(u64::from_le_bytes);
        Self { height, time_ms }
    }
}

/// What kind of item a body is. It precedes the body for `convert`, `holdings` and `export`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Item<'a> {
    /// The body's layout.
    pub layout: u16,
    /// Whether the item is in the settings account.
    pub settings: bool,
    /// An entry's sub-key, or `None` for a header.
    pub entry: Option<&'a [u8]>,
}

impl<'a> Item<'a> {
    /// Appends the layout, a flag byte and the sub-key, which is empty for a header.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        let [low, high] = self.layout.to_le_bytes();
        out.extend_from_slice(&[low, high, self.settings.into()]);
        write_short(self.entry.unwrap_or_default(), out);
    }

    /// Reads the description of an item.
    #[inline]
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let [low, high, settings] = read_array(input)?;
        Some(Self {
            layout: u16::from_le_bytes([low, high]),
            settings: settings != 0,
            entry: read_key(input)?,
        })
    }
}

/// A header or an entry. The output of `prepare` is a sequence of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place<'a> {
    /// The account's id.
    pub account: &'a str,
    /// An entry's sub-key, or `None` for the header.
    pub entry: Option<&'a [u8]>,
}

impl<'a> Place<'a> {
    /// Appends the id and the sub-key, which is empty for a header.
    pub fn write(&self, out: &mut Vec<u8>) {
        write_short(self.account.as_bytes(), out);
        write_short(self.entry.unwrap_or_default(), out);
    }

    /// Reads a place.
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        Some(Self { account: str::from_utf8(read_short(input)?).ok()?, entry: read_key(input)? })
    }
}

/// Money in one item. The output of `holdings` is a sequence of these, in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding<'a> {
    /// The asset: 1 to 32 printable ASCII characters, without spaces.
    pub asset: &'a [u8],
    /// The state that the money is in, such as `available`. It is named as an asset is.
    pub bucket: &'a [u8],
    /// A count of the smallest unit that the asset had when it was created.
    pub amount: u128,
}

impl<'a> Holding<'a> {
    /// Appends both names and 16 bytes of amount.
    #[inline(always)]
    pub fn write(&self, out: &mut Vec<u8>) {
        self.write_with(out, Vec::extend_from_slice);
    }

    /// The same by another way of appending bytes.
    #[inline(always)]
    pub fn write_with(&self, out: &mut Vec<u8>, append: impl Fn(&mut Vec<u8>, &[u8])) {
        append(out, &[short_length(self.asset)]);
        append(out, self.asset);
        append(out, &[short_length(self.bucket)]);
        append(out, self.bucket);
        append(out, &self.amount.to_le_bytes());
    }

    /// Reads a holding and checks its names.
    #[inline]
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let (asset, bucket) = (read_short(input)?, read_short(input)?);
        let amount = u128::from_le_bytes(read_array(input)?);
        (is_name(asset) && is_name(bucket)).then_some(Self { asset, bucket, amount })
    }
}

/// The output of `import`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Imported<'a> {
    /// The account's header, with the row applied.
    pub header: &'a [u8],
    /// The sub-key and body of the entry that the row adds.
    pub entry: Option<(&'a [u8], &'a [u8])>,
}

impl<'a> Imported<'a> {
    /// Appends the header as an optional body, the sub-key (empty for none) and the entry's body.
    pub fn write(&self, out: &mut Vec<u8>) {
        let (key, body) = self.entry.unwrap_or_default();
        write_optional(Some(self.header), out);
        write_short(key, out);
        out.extend_from_slice(body);
    }

    /// Reads the whole output.
    pub fn read(mut input: &'a [u8]) -> Option<Self> {
        let header = read_optional(&mut input)??;
        let key = read_key(&mut input)?;
        let most = if key.is_some() { MAX_BODY_BYTES } else { 0 };
        (input.len() <= most).then_some(Self { header, entry: key.map(|key| (key, input)) })
    }
}

/// Appends up to 255 bytes, after one byte of length.
///
/// # Panics
/// If there are more.
#[inline(always)]
pub fn write_short(bytes: &[u8], out: &mut Vec<u8>) {
    out.push(short_length(bytes));
    out.extend_from_slice(bytes);
}

#[inline(always)]
pub(crate) fn short_length(bytes: &[u8]) -> u8 {
    assert!(bytes.len() <= 255, "an id, sub-key or name is longer than 255 bytes");
    bytes.len() as u8
}

/// Reads what [`write_short`] wrote.
#[inline]
pub fn read_short<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let [length] = read_array(input)?;
    input.split_off(..usize::from(length))
}

/// Appends four bytes of length and a body, or [`ABSENT`](crate::ABSENT).
pub fn write_optional(body: Option<&[u8]>, out: &mut Vec<u8>) {
    out.extend_from_slice(&body.map_or(crate::ABSENT, |body| body.len() as u32).to_le_bytes());
    out.extend_from_slice(body.unwrap_or_default());
}

/// Reads what [`write_optional`] wrote, if it is no longer than a body may be.
pub fn read_optional<'a>(input: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match u32::from_le_bytes(read_array(input)?) {
        crate::ABSENT => Some(None),
        length if length as usize <= MAX_BODY_BYTES => input.split_off(..length as usize).map(Some),
        _ => None,
    }
}

#[inline]
fn read_key<'a>(input: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    let key = read_short(input)?;
    (key.len() <= MAX_KEY_BYTES).then_some((!key.is_empty()).then_some(key))
}

#[inline]
pub(crate) fn read_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    let (array, rest) = input.split_first_chunk()?;
    *input = rest;
    Some(*array)
}

#[inline]
pub(crate) fn is_name(name: &[u8]) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len()) && name.iter().all(u8::is_ascii_graphic)
}
