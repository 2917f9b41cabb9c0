//! The fields of calls and rows, which cannot be read past their limits.

use alloc::string::String;
use core::ops::Deref;
use serde::{Deserialize, Serialize};
use stepwise_sdk::{Error, Integer, Result, Text, require};

const MAX_ID_BYTES: usize = 128;
const MAX_MEMO_BYTES: usize = 16 << 10;

/// The limit of one amount in cents and of a hold id, so that a signed 64-bit integer holds them.
const MAX_NUMBER: u128 = i64::MAX as u128;

/// Checks one amount in the original currency. A balance is a sum of these, and may be larger.
pub fn check_cents(amount: Integer) -> Result<()> {
    require(amount.0 <= MAX_NUMBER, "an amount may be at most 9223372036854775807 (2^63-1)")
}

/// 1 to 128 bytes of UTF-8, compared exactly.
#[derive(Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct AccountId(String);

impl TryFrom<String> for AccountId {
    type Error = Error;

    fn try_from(id: String) -> Result<Self> {
        require((1..=MAX_ID_BYTES).contains(&id.len()), "an account id must have 1 to 128 bytes")
            .map(|()| Self(id))
    }
}

impl Deref for AccountId {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

/// A hold's number within its account, from 0 to 2^63-1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Integer", into = "Integer")]
pub struct HoldId(u64);

impl HoldId {
    /// The hold's sub-key. It is big-endian, so holds sort by id.
    pub fn key(self) -> [u8; 8] {
        self.0.to_be_bytes()
    }

    /// The inverse of [`HoldId::key`].
    pub fn from_key(key: &[u8]) -> Result<Self> {
        Ok(Self(u64::from_be_bytes(key.try_into().map_err(|_| "a hold's sub-key has 8 bytes")?)))
    }
}

impl TryFrom<Integer> for HoldId {
    type Error = Error;

    fn try_from(Integer(id): Integer) -> Result<Self> {
        require(id <= MAX_NUMBER, "a hold id may be at most 9223372036854775807 (2^63-1)")
            .map(|()| Self(id as u64))
    }
}

impl From<HoldId> for Integer {
    fn from(id: HoldId) -> Self {
        Self(id.0.into())
    }
}

/// Up to 16 KiB of UTF-8.
#[derive(Debug, Default, Deserialize)]
#[serde(try_from = "Text")]
pub struct Memo(pub Text);

impl TryFrom<Text> for Memo {
    type Error = Error;

    fn try_from(text: Text) -> Result<Self> {
        require(text.as_bytes().len() <= MAX_MEMO_BYTES, "a memo may have at most 16384 bytes")
            .map(|()| Self(text))
    }
}
