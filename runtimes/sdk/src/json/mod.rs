//! Strict JSON for serde, without floats.
//!
//! It reads a subset of RFC 8259, and gives it the meaning that any other parser would. Unknown and
//! duplicate fields, an array in place of an object, a second name in an enum's object and trailing
//! text are errors, whatever attributes a type has. Numbers are whole and unsigned.
//!
//! Structs, enums (externally tagged), options, sequences, strings, booleans and unsigned integers
//! are supported. Maps, `flatten` and other ways of tagging are not.

mod read;
mod strings;
mod write;

use crate::Result;
use alloc::string::String;
use serde::{Serialize, de::DeserializeOwned};

/// The largest integer that survives JavaScript and every other parser that reads numbers as doubles.
const MAX_SAFE_INTEGER: u128 = (1 << 53) - 1;

/// Reads a call or a query. An integer past 2^53-1 must be a string, since its writer may have rounded it.
pub fn from_str<T: DeserializeOwned>(text: &str) -> Result<T> {
    read::document(text, MAX_SAFE_INTEGER)
}

/// Reads a row of a file, whose integers may have any size.
pub fn from_row<T: DeserializeOwned>(text: &str) -> Result<T> {
    read::document(text, u128::MAX)
}

/// Writes a value on one line.
pub fn to_string(value: &impl Serialize) -> Result<String> {
    let mut writer = write::Writer(String::with_capacity(256));
    value.serialize(&mut writer)?;
    Ok(writer.0)
}
