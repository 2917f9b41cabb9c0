//! A decoded record, or the result of an expression.

use crate::{Items, Shape};
use ethnum::I256;
use std::{borrow::Cow, fmt, rc::Rc};

/// The bytes of a value that a message shows.
const SHOWN_BYTES: usize = 64;

/// A value without its stored form, so that a `u8` can equal an `Integer`. It is cheap to clone.
#[derive(Clone, Debug)]
pub enum Value<'a> {
    /// True or false.
    Bool(bool),
    /// Any whole number.
    Number(I256),
    /// Text, a key or other bytes.
    Bytes(Cow<'a, [u8]>),
    /// The elements of a list.
    List(Rc<[Value<'a>]>),
    /// Named fields.
    Struct(Rc<[(&'a str, Value<'a>)]>),
    /// A variant's name and content.
    Variant(&'a str, Rc<Value<'a>>),
    /// An account's entries. There may be millions, so each is decoded when it is needed.
    Entries(&'a Shape, Items<'a>),
}

impl<'a> Value<'a> {
    /// A field of a struct, or of a variant that holds one.
    pub fn field(&self, name: &str) -> Option<&Self> {
        match self {
            Self::Struct(fields) => fields.iter().find(|field| field.0 == name).map(|field| &field.1),
            Self::Variant(_, content) => content.field(name),
            _ => None,
        }
    }

    /// Its fields with their paths, with nested structs taken apart.
    pub(crate) fn fields(&self, path: &str) -> Vec<(String, Self)> {
        match self {
            Self::Struct(fields) => {
                fields.iter().flat_map(|(name, it)| it.fields(&format!("{path}.{name}"))).collect()
            }
            _ => vec![(path.to_owned(), self.clone())],
        }
    }
}

impl PartialEq for Value<'_> {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Bool(one), Self::Bool(other)) => one == other,
            (Self::Number(one), Self::Number(other)) => one == other,
            (Self::Bytes(one), Self::Bytes(other)) => one == other,
            (Self::List(one), Self::List(other)) => one == other,
            (Self::Struct(fields), Self::Struct(others)) => {
                fields.len() == others.len()
                    && others.iter().all(|(name, value)| self.field(name) == Some(value))
            }
            (Self::Variant(name, one), Self::Variant(other_name, other)) => {
                name == other_name && one == other
            }
            _ => false,
        }
    }
}

/// It is written as an expression would give it.
impl fmt::Display for Value<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bool(value) => value.fmt(f),
            Self::Number(value) => value.fmt(f),
            Self::Bytes(bytes) => {
                let more = if bytes.len() > SHOWN_BYTES { "..." } else { "" };
                let unpadded = trimmed(bytes);
                match as_text(unpadded).map(|text| &text[..text.floor_char_boundary(SHOWN_BYTES)]) {
                    Some(text) if unpadded.len() == bytes.len() => write!(f, "{text:?}{more}"),
                    Some(text) => write!(f, "{text:?}{more}.pad({})", bytes.len()),
                    None => {
                        write!(f, "hex(\"{}\"){more}", hex::encode(&bytes[..bytes.len().min(SHOWN_BYTES)]))
                    }
                }
            }
            Self::List(elements) => {
                write!(f, "[{}]", Vec::from_iter(elements.iter().map(Self::to_string)).join(", "))
            }
            Self::Struct(fields) => {
                write!(
                    f,
                    "{{{}}}",
                    Vec::from_iter(fields.iter().map(|(name, it)| format!("{name}: {it}"))).join(", ")
                )
            }
            Self::Variant(name, content) => match &**content {
                Self::Struct(fields) if fields.is_empty() => f.write_str(name),
                content => write!(f, "{name}({content})"),
            },
            Self::Entries(_, items) => write!(f, "{} entries", items.len()),
        }
    }
}

/// The bytes as text, if they can be printed.
pub(crate) fn as_text(bytes: &[u8]) -> Option<&str> {
    str::from_utf8(bytes).ok().filter(|text| !text.contains(char::is_control))
}

/// Without the zero bytes at the end.
pub(crate) fn trimmed(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1)]
}
