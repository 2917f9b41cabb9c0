//! The deserializer.

use super::strings;
use crate::{Error, Integer, Result, require};
use alloc::{borrow::Cow, format};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Error as _, IntoDeserializer, Visitor};

const MAX_DEPTH: u8 = 16;

pub(super) fn document<T: DeserializeOwned>(text: &str, max_integer: u128) -> Result<T> {
    let mut reader = Reader { rest: text, max_integer, depth: 0 };
    let value = T::deserialize(&mut reader)?;
    require(reader.peek().is_none(), "text follows the JSON value")?;
    Ok(value)
}

struct Reader<'a> {
    rest: &'a str,
    max_integer: u128,
    depth: u8,
}

impl<'a> Reader<'a> {
    /// The next byte that is not white space.
    #[inline]
    fn peek(&mut self) -> Option<u8> {
        loop {
            match *self.rest.as_bytes().first()? {
                b' ' | b'\t' | b'\n' | b'\r' => self.rest = &self.rest[1..],
                byte => return Some(byte),
            }
        }
    }

    fn take(&mut self, mark: u8) -> bool {
        let found = self.peek() == Some(mark);
        if found {
            self.rest = &self.rest[1..];
        }
        found
    }

    fn take_word(&mut self, word: &str) -> bool {
        self.peek();
        self.rest.strip_prefix(word).map(|rest| self.rest = rest).is_some()
    }

    fn string(&mut self) -> Result<Cow<'a, str>> {
        require(self.take(b'"'), "expected a string")?;
        strings::read(&mut self.rest)
    }

    /// Reads a field's name and its colon.
    fn name(&mut self) -> Result<Cow<'a, str>> {
        let name = self.string()?;
        require(self.take(b':'), "expected `:`").map(|()| name)
    }

    fn integer(&mut self) -> Result<u128> {
        let is_numeric = |byte: &u8| matches!(byte, b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E');
        let (digits, rest) = self.rest.split_at(self.rest.bytes().take_while(is_numeric).count());
        self.rest = rest;
        let Integer(value) = Integer::parse(digits)?;
        require(digits == "0" || !digits.starts_with('0'), "a JSON integer cannot start with 0")?;
        require(value <= self.max_integer, "an integer above 2^53-1 must be written as a decimal string")?;
        Ok(value)
    }

    fn open(&mut self, mark: u8, otherwise: &'static str) -> Result<()> {
        require(self.take(mark), otherwise)?;
        self.depth += 1;
        require(self.depth <= MAX_DEPTH, "JSON may be nested at most 16 deep")
    }

    fn close(&mut self, mark: u8, otherwise: &'static str) -> Result<()> {
        self.depth -= 1;
        require(self.take(mark), otherwise)
    }
}

impl<'de> de::Deserializer<'de> for &mut Reader<'_> {
    type Error = Error;

    /// Reads a scalar. The other methods read the rest, since they know what to expect.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.peek() {
            Some(b'"') => visitor.visit_str(&self.string()?),
            Some(b'0'..=b'9' | b'-') => match self.integer()? {
                wide if wide > u64::MAX.into() => visitor.visit_u128(wide),
                narrow => visitor.visit_u64(narrow as u64),
            },
            _ if self.take_word("true") => visitor.visit_bool(true),
            _ if self.take_word("false") => visitor.visit_bool(false),
            _ => Err(Error::invalid_type(de::Unexpected::Other(""), &visitor)),
        }
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_string(self.string()?.into_owned())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.take_word("null") { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.open(b'[', "expected a JSON array")?;
        let value = visitor.visit_seq(Members::new(self, &[]))?;
        self.close(b']', "expected `,` or `]`").map(|()| value)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.open(b'{', "expected a JSON object")?;
        let value = visitor.visit_map(Members::new(self, fields))?;
        self.close(b'}', "expected `,` or `}`").map(|()| value)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        if self.peek() == Some(b'"') {
            return visitor.visit_enum(self.string()?.as_ref().into_deserializer());
        }
        self.open(b'{', "expected a JSON object")?;
        let value = visitor.visit_enum(&mut *self)?;
        self.close(b'}', "expected `}`: this object takes exactly one name").map(|()| value)
    }

    /// A derived struct asks for this when it does not know a field.
    fn deserialize_ignored_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err("unknown field".into())
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str bytes byte_buf unit unit_struct
        tuple tuple_struct map identifier
    }
}

/// The fields of an object, or the elements of an array.
struct Members<'r, 'a> {
    reader: &'r mut Reader<'a>,
    fields: &'static [&'static str],
    name: Cow<'a, str>,
    started: bool,
}

impl<'r, 'a> Members<'r, 'a> {
    fn new(reader: &'r mut Reader<'a>, fields: &'static [&'static str]) -> Self {
        Self { reader, fields, name: "".into(), started: false }
    }

    fn has_next(&mut self, end: u8) -> bool {
        if core::mem::replace(&mut self.started, true) {
            self.reader.take(b',')
        } else {
            self.reader.peek() != Some(end)
        }
    }

    #[cold]
    fn in_field(&self, error: Error) -> Error {
        if self.fields.contains(&&*self.name) {
            format!("`{}`: {error}", self.name).into()
        } else {
            Error::unknown_field(&self.name, self.fields)
        }
    }
}

impl<'de> de::MapAccess<'de> for Members<'_, '_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        if !self.has_next(b'}') {
            return Ok(None);
        }
        self.name = self.reader.name()?;
        seed.deserialize(self.name.as_ref().into_deserializer()).map(Some)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        seed.deserialize(&mut *self.reader).map_err(|error| self.in_field(error))
    }
}

impl<'de> de::SeqAccess<'de> for Members<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        self.has_next(b']').then(|| seed.deserialize(&mut *self.reader)).transpose()
    }
}

impl<'de> de::EnumAccess<'de> for &mut Reader<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self)> {
        let variant: Result<_> = seed.deserialize(self.name()?.as_ref().into_deserializer());
        Ok((variant?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Reader<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Err("this name is written as a string, not as an object".into())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_seq(self, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&str], visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_struct(self, "", fields, visitor)
    }
}
