//! What a hold may say beyond its amount.

use alloc::string::String;
use borsh::{BorshDeserialize, BorshSerialize};
use marrow_v2::Code;
use serde::{Deserialize, Serialize};
use stepwise_sdk::{Error, Integer, Result, Stored, Text, require};

/// That of an `EndToEndId` in ISO 20022.
const MAX_REFERENCE_CHARACTERS: usize = 35;

/// The payer's name for a payment: 1 to 35 characters, none of them a control character. It need not be unique.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub struct Reference(pub Text);

impl TryFrom<String> for Reference {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        let fits = (1..=MAX_REFERENCE_CHARACTERS).contains(&text.chars().count());
        require(
            fits && !text.contains(char::is_control),
            "a reference has 1 to 35 characters, and no control character",
        )?;
        Ok(Self(text.into()))
    }
}

/// An amount with its currency.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize, Stored, Serialize, Deserialize)]
pub struct Money {
    /// The original currency, unless a call names another.
    #[serde(default)]
    pub currency: Code,
    /// A count of the currency's smallest unit.
    pub amount: Integer,
}

/// The terms of a hold.
#[derive(Default, BorshSerialize, BorshDeserialize, Stored, Serialize)]
pub struct Terms {
    /// The [`Reference`] of the call that placed it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference: Option<Text>,
    /// The payee: the only account to which it can be paid, and whose owner may take it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to: Option<Text>,
    /// The first time at which nobody can take it, in Unix milliseconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_ms: Option<u64>,
    /// What the payee must give in exchange.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub price: Option<Money>,
}

impl Terms {
    /// Whether the hold is like those of earlier versions.
    pub fn is_empty(&self) -> bool {
        matches!(self, Self { reference: None, to: None, expires_ms: None, price: None })
    }
}
