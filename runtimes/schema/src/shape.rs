//! Stored types, and how their Borsh bytes are read.

use crate::Value;
use ethnum::I256;
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, fmt, ops::Range};

/// A stored type, as the SDK's `Stored` describes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    /// One byte, 0 or 1.
    Bool,
    /// A little-endian number of so many bytes.
    Unsigned(u8),
    /// The same in two's complement.
    Signed(u8),
    /// The SDK's `Integer`, in LEB128.
    Integer,
    /// Elements, after a count of four bytes unless their number is fixed.
    List(Option<u32>, Box<Shape>),
    /// Named fields, in order. Those of a tuple are named by their position.
    Struct(Vec<(String, Shape)>),
    /// A byte that selects one of these variants, and its content.
    Enum(Vec<(u8, String, Shape)>),
}

/// The most values that a record may have, with all their parts.
pub(crate) const MAX_VALUES: usize = 16 * stepwise_abi::MAX_BODY_BYTES;

/// Is told the bytes that each part of a record takes.
pub(crate) type Spans<'s, 'a> = dyn FnMut(&'a Shape, Range<usize>) + 's;

impl Shape {
    /// Reads a whole record.
    pub fn decode<'a>(&'a self, body: &'a [u8]) -> Result<Value<'a>, String> {
        self.decode_with(body, &mut |_, _| {})
    }

    pub(crate) fn decode_with<'a>(
        &'a self,
        body: &'a [u8],
        spans: &mut Spans<'_, 'a>,
    ) -> Result<Value<'a>, String> {
        Reader::all(self, body, Cow::Borrowed, spans)
            .ok_or_else(|| "the stored bytes do not match the module's schema".to_owned())
    }

    /// Reads a record that the value will outlive.
    pub(crate) fn decode_copy(&self, body: &[u8]) -> Option<Value<'_>> {
        Reader::all(self, body, |bytes| bytes.to_vec().into(), &mut |_, _| {})
    }

    /// Text, a key or other bytes, which count as one value.
    pub(crate) fn is_bytes(&self) -> bool {
        matches!(self, Self::List(_, element) if **element == Self::Unsigned(1))
    }

    pub(crate) fn is_number(&self) -> bool {
        matches!(self, Self::Unsigned(_) | Self::Signed(_) | Self::Integer)
    }

    pub(crate) fn is_unit(&self) -> bool {
        matches!(self, Self::Struct(fields) if fields.is_empty())
    }

    /// Its direct parts, each with its path.
    pub(crate) fn parts(&self, path: &str) -> Vec<(String, &Self)> {
        match self {
            Self::List(_, element) if !self.is_bytes() => vec![(format!("{path}[]"), element)],
            Self::Struct(fields) => fields.iter().map(|(name, it)| (format!("{path}.{name}"), it)).collect(),
            Self::Enum(variants) => {
                variants.iter().map(|(_, name, it)| (format!("{path}.{name}"), it)).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Itself and all that it contains.
    pub(crate) fn walk(&self, path: &str) -> Vec<(String, &Self)> {
        let inner = self.parts(path).into_iter().flat_map(|(path, part)| part.walk(&path));
        [(path.to_owned(), self)].into_iter().chain(inner).collect()
    }

    /// Its fields, with nested structs taken apart.
    pub(crate) fn fields(&self, path: &str) -> Vec<(String, &Self)> {
        match self {
            Self::Struct(_) => {
                self.parts(path).into_iter().flat_map(|(path, part)| part.fields(&path)).collect()
            }
            _ => vec![(path.to_owned(), self)],
        }
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bool => f.write_str("bool"),
            Self::Unsigned(bytes) => write!(f, "u{}", u32::from(*bytes) * 8),
            Self::Signed(bytes) => write!(f, "i{}", u32::from(*bytes) * 8),
            Self::Integer => f.write_str("Integer"),
            Self::List(None, element) => write!(f, "[{element}]"),
            Self::List(Some(length), element) => write!(f, "[{element}; {length}]"),
            Self::Struct(fields) => {
                write!(
                    f,
                    "{{{}}}",
                    Vec::from_iter(fields.iter().map(|(name, it)| format!("{name}: {it}"))).join(", ")
                )
            }
            Self::Enum(variants) => {
                let variant = |(_, name, it): &(u8, String, Self)| {
                    if it.is_unit() { name.clone() } else { format!("{name}({it})") }
                };
                f.write_str(&Vec::from_iter(variants.iter().map(variant)).join(" | "))
            }
        }
    }
}

struct Reader<'s, 'a, 'b> {
    body: &'b [u8],
    keep: fn(&'b [u8]) -> Cow<'a, [u8]>,
    position: usize,
    /// Elements may take no bytes, so the body's length does not bound their number.
    values_left: usize,
    spans: &'s mut Spans<'s, 'a>,
}

impl<'s, 'a, 'b> Reader<'s, 'a, 'b> {
    fn all(
        shape: &'a Shape,
        body: &'b [u8],
        keep: fn(&'b [u8]) -> Cow<'a, [u8]>,
        spans: &'s mut Spans<'s, 'a>,
    ) -> Option<Value<'a>> {
        let mut reader = Self { body, keep, position: 0, values_left: MAX_VALUES, spans };
        reader.read(shape).filter(|_| reader.position == body.len())
    }

    fn read(&mut self, shape: &'a Shape) -> Option<Value<'a>> {
        self.values_left = self.values_left.checked_sub(1)?;
        let start = self.position;
        let value = match shape {
            Shape::Bool => Value::Bool(*[false, true].get(self.unsigned(1)? as usize)?),
            Shape::Unsigned(bytes) => Value::Number(self.unsigned(*bytes)?.into()),
            Shape::Signed(bytes) => {
                let unused = 256u32.saturating_sub(8 * u32::from(*bytes));
                Value::Number(I256::from(self.unsigned(*bytes)?).checked_shl(unused)? >> unused)
            }
            Shape::Integer => Value::Number(self.leb128()?),
            Shape::List(length, element) => {
                let length = length.map(u128::from).or_else(|| self.unsigned(4))? as usize;
                match shape.is_bytes() {
                    true => Value::Bytes((self.keep)(self.take(length)?)),
                    false => Value::List((0..length).map(|_| self.read(element)).collect::<Option<_>>()?),
                }
            }
            Shape::Struct(fields) => {
                // A list of known length is collected in one allocation.
                let mut is_whole = true;
                let mut read = |field| {
                    let value = is_whole.then(|| self.read(field)).flatten();
                    is_whole = value.is_some();
                    value.unwrap_or(Value::Bool(false))
                };
                let fields = fields.iter().map(|(name, field)| (name.as_str(), read(field))).collect();
                is_whole.then_some(Value::Struct(fields))?
            }
            Shape::Enum(variants) => {
                let tag = self.take(1)?[0];
                let (_, name, content) = variants.iter().find(|variant| variant.0 == tag)?;
                Value::Variant(name, self.read(content)?.into())
            }
        };
        (self.spans)(shape, start..self.position);
        Some(value)
    }

    fn take(&mut self, length: usize) -> Option<&'b [u8]> {
        let bytes = self.body[self.position..].get(..length)?;
        self.position += length;
        Some(bytes)
    }

    fn unsigned(&mut self, length: u8) -> Option<u128> {
        let mut bytes = [0; 16];
        bytes.get_mut(..length.into())?.copy_from_slice(self.take(length.into())?);
        Some(u128::from_le_bytes(bytes))
    }

    fn leb128(&mut self) -> Option<I256> {
        let last = self.body[self.position..].iter().take(19).position(|byte| *byte < 0x80)?;
        Some(self.take(last + 1)?.iter().rfold(I256::ZERO, |high, byte| high << 7 | I256::from(byte & 0x7f)))
    }
}
