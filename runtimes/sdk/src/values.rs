//! Field types that have both a JSON form and a stored form.

use alloc::{format, string::String, vec, vec::Vec};
use borsh::io::{self, ErrorKind, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use core::fmt;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// A whole number up to 2^128-1, such as an amount.
///
/// JSON gives it as a decimal string, and may also give it as an integer on the way in. It is stored
/// in as few bytes as it needs (LEB128).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Integer(pub u128);

impl Integer {
    /// Reads decimal digits and nothing else.
    pub(crate) fn parse(digits: &str) -> crate::Result<Self> {
        let plain = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
        crate::require(plain, "expected a whole number in decimal digits, without a sign or a fraction")?;
        // Wasm has no wide multiplication, so the common case stays in 64 bits.
        let value = digits.parse::<u64>().map(u128::from).or_else(|_| digits.parse());
        value.map(Self).map_err(|_| "a number may be at most 2^128-1".into())
    }
}

impl Serialize for Integer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match u64::try_from(self.0) {
            Ok(narrow) => serializer.collect_str(&narrow),
            Err(_) => serializer.collect_str(&self.0),
        }
    }
}

impl<'de> Deserialize<'de> for Integer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;
        impl de::Visitor<'_> for Visitor {
            type Value = Integer;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("a whole number as a decimal string")
            }

            fn visit_str<E: de::Error>(self, digits: &str) -> Result<Integer, E> {
                Integer::parse(digits).map_err(E::custom)
            }

            fn visit_u64<E>(self, value: u64) -> Result<Integer, E> {
                Ok(Integer(value.into()))
            }

            fn visit_u128<E>(self, value: u128) -> Result<Integer, E> {
                Ok(Integer(value))
            }
        }
        deserializer.deserialize_any(Visitor)
    }
}

impl BorshSerialize for Integer {
    #[inline(always)]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut rest = self.0;
        while rest > u64::MAX.into() {
            writer.write_all(&[rest as u8 | 0x80])?;
            rest >>= 7;
        }
        // Wasm has no wide shifts.
        let mut rest = rest as u64;
        while rest >= 0x80 {
            writer.write_all(&[rest as u8 | 0x80])?;
            rest >>= 7;
        }
        writer.write_all(&[rest as u8])
    }
}

impl BorshDeserialize for Integer {
    #[inline(always)]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut narrow = 0;
        for shift in (0..63).step_by(7) {
            let [byte] = read_array(reader)?;
            narrow |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(Self(narrow.into()));
            }
        }
        read_wide(narrow.into(), reader)
    }
}

/// Borsh's own functions pass each error through one that cannot be inlined.
#[inline(always)]
fn read_array<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

/// Continues a number after its first 63 bits.
#[inline(always)]
fn read_wide(mut value: u128, reader: &mut impl Read) -> io::Result<Integer> {
    for shift in (63..128).step_by(7) {
        let [byte] = read_array(reader)?;
        let bits = u128::from(byte & 0x7f);
        if bits.leading_zeros() < shift {
            break;
        }
        value |= bits << shift;
        if byte < 0x80 {
            return Ok(Integer(value));
        }
    }
    Err(ErrorKind::InvalidData.into())
}

/// An Ed25519 public key. JSON gives it as 64 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct PublicKey(pub [u8; 32]);

impl AsRef<[u8]> for PublicKey {
    #[inline(always)]
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl BorshDeserialize for PublicKey {
    #[inline(always)]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        read_array(reader).map(Self)
    }
}

impl Serialize for PublicKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        const DIGITS: &[u8; 16] = b"0123456789abcdef";
        let pairs = self.0.map(|byte| [DIGITS[usize::from(byte >> 4)], DIGITS[usize::from(byte & 15)]]);
        serializer.serialize_str(str::from_utf8(pairs.as_flattened()).map_err(ser::Error::custom)?)
    }
}

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <String as Deserialize>::deserialize(deserializer)?;
        parse_key(text.as_bytes()).ok_or_else(|| de::Error::custom("a key has 64 hex digits"))
    }
}

fn parse_key(text: &[u8]) -> Option<PublicKey> {
    let digits: &[u8; 64] = text.try_into().ok()?;
    let mut key = [0; 32];
    for (byte, &[high, low]) in key.iter_mut().zip(digits.as_chunks().0) {
        *byte = (char::from(high).to_digit(16)? << 4 | char::from(low).to_digit(16)?) as u8;
    }
    Some(PublicKey(key))
}

/// Text that is mostly carried along, such as a memo.
///
/// A stored `String` is checked for UTF-8 at every read, which would be most of a conversion's cost.
/// This is checked only when it is written as JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Text(Vec<u8>);

/// The same form as `Vec<u8>`. A record's size is bounded, so it can be read in one step.
impl BorshDeserialize for Text {
    #[inline(always)]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::from_le_bytes(read_array(reader)?) as usize;
        if length > stepwise_abi::MAX_BODY_BYTES {
            return Err(ErrorKind::InvalidData.into());
        }
        let mut bytes = vec![0; length];
        reader.read_exact(&mut bytes).map(|()| Self(bytes))
    }
}

impl Text {
    /// The UTF-8 bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl From<String> for Text {
    fn from(text: String) -> Self {
        Self(text.into_bytes())
    }
}

impl Serialize for Text {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let text =
            str::from_utf8(&self.0).map_err(|error| ser::Error::custom(format!("stored text: {error}")))?;
        serializer.serialize_str(text)
    }
}

impl<'de> Deserialize<'de> for Text {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <String as Deserialize>::deserialize(deserializer).map(Self::from)
    }
}
