//! The serializer.

use super::strings;
use crate::{Error, Result};
use alloc::string::String;
use core::fmt::{self, Display, Write};
use serde::ser::{self, Impossible, Serialize};

pub(super) struct Writer(pub String);

/// Formatting into a `Writer` gives the inside of a JSON string.
impl Write for Writer {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        strings::escape(text, &mut self.0);
        Ok(())
    }
}

impl Writer {
    fn bare(&mut self, value: &dyn Display) -> Result<()> {
        write!(self, "{value}").map_err(|_| "a value could not be formatted".into())
    }

    fn string(&mut self, text: &str) {
        self.0.push('"');
        strings::escape(text, &mut self.0);
        self.0.push('"');
    }

    /// Starts a member of an object or array.
    fn separate(&mut self) {
        if !self.0.ends_with(['{', '[']) {
            self.0.push(',');
        }
    }

    fn name(&mut self, name: &str) {
        self.separate();
        self.string(name);
        self.0.push(':');
    }

    fn put(&mut self, text: &str) -> Result<()> {
        self.0.push_str(text);
        Ok(())
    }
}

macro_rules! bare {
    ($($method:ident: $type:ty),*) => {$(
        fn $method(self, value: $type) -> Result<()> {
            self.bare(&value)
        }
    )*};
}

macro_rules! unsupported {
    ($($method:ident($($type:ty),*) -> $output:ty;)*) => {$(
        fn $method(self, $(_: $type),*) -> Result<$output> {
            Err(concat!("JSON in a runtime does not support `", stringify!($method), "`").into())
        }
    )*};
}

type Never = Impossible<(), Error>;

impl ser::Serializer for &mut Writer {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;
    type SerializeMap = Never;
    type SerializeTuple = Never;
    type SerializeTupleStruct = Never;
    type SerializeTupleVariant = Never;

    bare!(serialize_bool: bool, serialize_u8: u8, serialize_u16: u16, serialize_u32: u32, serialize_u64: u64);

    unsupported! {
        serialize_i8(i8) -> ();
        serialize_i16(i16) -> ();
        serialize_i32(i32) -> ();
        serialize_i64(i64) -> ();
        serialize_f32(f32) -> ();
        serialize_f64(f64) -> ();
        serialize_bytes(&[u8]) -> ();
        serialize_map(Option<usize>) -> Never;
        serialize_tuple(usize) -> Never;
        serialize_tuple_struct(&str, usize) -> Never;
        serialize_tuple_variant(&str, u32, &str, usize) -> Never;
    }

    fn serialize_str(self, text: &str) -> Result<()> {
        self.string(text);
        Ok(())
    }

    fn serialize_char(self, character: char) -> Result<()> {
        self.collect_str(&character)
    }

    fn collect_str<T: Display + ?Sized>(self, value: &T) -> Result<()> {
        self.put("\"")?;
        self.bare(&value)?;
        self.put("\"")
    }

    fn serialize_none(self) -> Result<()> {
        self.put("null")
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        value.serialize(self)
    }

    fn serialize_unit(self) -> Result<()> {
        self.serialize_none()
    }

    fn serialize_unit_struct(self, _: &str) -> Result<()> {
        self.serialize_none()
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Result<()> {
        self.serialize_str(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<()> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        _: u32,
        variant: &str,
        value: &T,
    ) -> Result<()> {
        self.put("{")?;
        self.name(variant);
        value.serialize(&mut *self)?;
        self.put("}")
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Self> {
        self.put("[").map(|()| self)
    }

    fn serialize_struct(self, _: &str, _: usize) -> Result<Self> {
        self.put("{").map(|()| self)
    }

    fn serialize_struct_variant(self, _: &str, _: u32, variant: &str, _: usize) -> Result<Self> {
        self.put("{")?;
        self.name(variant);
        self.put("{").map(|()| self)
    }
}

impl ser::SerializeSeq for &mut Writer {
    type Ok = ();
    type Error = Error;

    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        self.separate();
        value.serialize(&mut **self)
    }

    fn end(self) -> Result<()> {
        self.put("]")
    }
}

impl ser::SerializeStruct for &mut Writer {
    type Ok = ();
    type Error = Error;

    fn serialize_field<T: Serialize + ?Sized>(&mut self, name: &'static str, value: &T) -> Result<()> {
        self.name(name);
        value.serialize(&mut **self)
    }

    fn end(self) -> Result<()> {
        self.put("}")
    }
}

impl ser::SerializeStructVariant for &mut Writer {
    type Ok = ();
    type Error = Error;

    fn serialize_field<T: Serialize + ?Sized>(&mut self, name: &'static str, value: &T) -> Result<()> {
        ser::SerializeStruct::serialize_field(self, name, value)
    }

    fn end(self) -> Result<()> {
        self.put("}}")
    }
}
