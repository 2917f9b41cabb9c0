//! The one way for logic to say no.

use alloc::{borrow::Cow, format, string::String, string::ToString};
use core::fmt;
use serde::de::{Expected, Unexpected};

/// The result of anything in a runtime.
pub type Result<T> = core::result::Result<T, Error>;

/// Why a call, query, row or record is refused. Its first 200 bytes reach the client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error(Cow<'static, str>);

/// Fails with `otherwise` unless `condition` holds.
#[inline]
pub fn require(condition: bool, otherwise: &'static str) -> Result<()> {
    if condition { Ok(()) } else { Err(otherwise.into()) }
}

impl Error {
    /// The message.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&'static str> for Error {
    #[inline]
    fn from(message: &'static str) -> Self {
        Self(message.into())
    }
}

impl From<String> for Error {
    fn from(message: String) -> Self {
        Self(message.into())
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl core::error::Error for Error {}

impl serde::ser::Error for Error {
    fn custom<T: fmt::Display>(message: T) -> Self {
        message.to_string().into()
    }
}

// serde's own text for an unexpected value can print a float, and the host refuses a module that
// has such code.
impl serde::de::Error for Error {
    fn custom<T: fmt::Display>(message: T) -> Self {
        message.to_string().into()
    }

    fn invalid_type(_: Unexpected, expected: &dyn Expected) -> Self {
        format!("expected {expected}").into()
    }

    fn invalid_value(unexpected: Unexpected, expected: &dyn Expected) -> Self {
        Self::invalid_type(unexpected, expected)
    }

    fn unknown_field(field: &str, _: &[&str]) -> Self {
        format!("unknown field `{}`", excerpt(field)).into()
    }

    fn unknown_variant(name: &str, expected: &[&str]) -> Self {
        format!("unknown name `{}`, expected one of: {}", excerpt(name), expected.join(", ")).into()
    }
}

fn excerpt(text: &str) -> &str {
    &text[..text.floor_char_boundary(40)]
}
