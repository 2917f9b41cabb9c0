//! The inputs and outputs of `fold_begin`, `fold_step` and `fold_finish`.

use crate::{MAX_BODY_BYTES, MAX_KEY_BYTES, read_optional, read_short, wire::short_length};
use alloc::vec::Vec;

/// The new entries that one call of a fold may give.
pub const MAX_FOLD_ENTRIES: usize = 8;

/// An entry that a fold gives. The output of each of its calls is a list of these, a zero byte, and
/// the accumulator or, at the finish, the header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewEntry<'a> {
    /// The sub-key.
    pub key: &'a [u8],
    /// The body.
    pub body: &'a [u8],
}

impl<'a> NewEntry<'a> {
    /// Appends the sub-key as a short and the body as an optional.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        self.write_with(out, Vec::extend_from_slice);
    }

    /// The same by another way of appending bytes.
    #[inline(always)]
    pub fn write_with(&self, out: &mut Vec<u8>, append: impl Fn(&mut Vec<u8>, &[u8])) {
        append(out, &[short_length(self.key)]);
        append(out, self.key);
        append(out, &(self.body.len() as u32).to_le_bytes());
        append(out, self.body);
    }

    /// Reads an entry and checks its sizes.
    #[inline]
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let key = read_short(input).filter(|key| (1..=MAX_KEY_BYTES).contains(&key.len()))?;
        Some(Self { key, body: read_optional(input)?? })
    }
}

/// The output of one call of a fold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Folded<'a> {
    /// Well-formed [`NewEntry`] values, one after another.
    pub entries: &'a [u8],
    /// The accumulator or the header.
    pub state: &'a [u8],
}

impl<'a> Folded<'a> {
    /// Reads the whole output, or says which limit it breaks.
    #[inline]
    pub fn read(output: &'a [u8]) -> Result<Self, &'static str> {
        let mut rest = output;
        for _ in 0..=MAX_FOLD_ENTRIES {
            if let [0, state @ ..] = rest {
                if state.len() > MAX_BODY_BYTES {
                    return Err("an accumulator or a header may have at most 65536 bytes");
                }
                return Ok(Self { entries: &output[..output.len() - rest.len()], state });
            }
            NewEntry::read(&mut rest)
                .ok_or("a new entry needs a sub-key of 1 to 64 bytes and a body of at most 65536")?;
        }
        Err("one call of a fold may give at most 8 entries")
    }
}
