//! Currencies: their codes, their settings, and the calls that add and issue them.

use alloc::string::String;
use borsh::{BorshDeserialize, BorshSerialize};
use marrow_common::{AccountId, Book};
use serde::{Deserialize, Serialize};
use stepwise_sdk::{Error, Integer, Ledger, Places, PublicKey, Result, Signer, Stored, json, require};

const MAX_DECIMALS: u128 = 18;

/// A currency's code: 3 to 8 capital letters or digits, padded with zero bytes.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Stored,
    Serialize,
    Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct Code([u8; 8]);

impl Code {
    /// The currency of v1.
    pub const ORIGINAL: Self = Self::padded(marrow_common::ORIGINAL.as_bytes());

    /// The code with this text, unchecked.
    pub const fn padded(text: &[u8]) -> Self {
        let mut code = [0; 8];
        code.split_at_mut(text.len()).0.copy_from_slice(text);
        Self(code)
    }

    pub(crate) fn parse(text: &[u8]) -> Result<Self> {
        let plain = text.iter().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
        require(
            plain && (3..=8).contains(&text.len()),
            "a currency code has 3 to 8 capital letters or digits",
        )?;
        Ok(Self::padded(text))
    }

    /// The code with its padding, as the key of a register.
    pub fn to_array(self) -> [u8; 8] {
        self.0
    }

    /// The code without its padding, which is also the key of its setting.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        let padding = u64::from_le_bytes(self.0).leading_zeros() / 8;
        &self.0[..8 - padding as usize]
    }
}

impl Default for Code {
    fn default() -> Self {
        Self::ORIGINAL
    }
}

impl TryFrom<String> for Code {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        Self::parse(text.as_bytes())
    }
}

impl From<Code> for String {
    fn from(code: Code) -> Self {
        code.as_bytes().iter().copied().map(char::from).collect()
    }
}

/// The setting of an added currency, under its code.
#[derive(BorshSerialize, BorshDeserialize, Stored)]
pub struct Currency {
    /// A whole coin is 10^decimals units. Amounts always count units.
    pub decimals: u8,
    /// The only key that may issue it.
    pub issuer: PublicKey,
    /// All that was issued. Since it fits 128 bits, so does every balance.
    pub supply: Integer,
}

#[derive(Serialize)]
pub(crate) struct CurrencyRow {
    currency: Code,
    decimals: u8,
    issuer: Option<PublicKey>,
    supply: Option<Integer>,
}

impl Currency {
    /// The setting of an added currency.
    pub fn read<B: Book<Currency = Code, Setting = Currency>>(
        ledger: &Ledger<B>,
        code: Code,
    ) -> Result<Self> {
        Ok(ledger.setting(code.as_bytes())?.ok_or("the currency does not exist")?)
    }

    pub(crate) fn row(&self, code: Code) -> CurrencyRow {
        CurrencyRow {
            currency: code,
            decimals: self.decimals,
            issuer: Some(self.issuer),
            supply: Some(self.supply),
        }
    }
}

/// Adds a currency. Only the operators can.
#[derive(Deserialize)]
pub struct AddCurrency {
    currency: Code,
    decimals: Integer,
    issuer: PublicKey,
}

impl AddCurrency {
    /// Checks what needs no state, and names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        places.kind("add_currency");
        places.setting(self.currency.as_bytes());
        require(self.decimals.0 <= MAX_DECIMALS, "a currency may have at most 18 decimals")
    }

    /// Runs the call.
    pub fn execute<B: Book<Currency = Code, Setting = Currency>>(
        self,
        ledger: &mut Ledger<B>,
        signer: Signer,
    ) -> Result<()> {
        require(signer == Signer::Operators, "only the operators can add a currency")?;
        let key = self.currency.as_bytes();
        require(
            self.currency != Code::ORIGINAL && ledger.setting(key)?.is_none(),
            "the currency code is in use",
        )?;
        ledger.set_setting(
            key,
            &Currency { decimals: self.decimals.0 as u8, issuer: self.issuer, supply: Integer(0) },
        )
    }
}

/// Creates money in an added currency. Only its issuer can.
#[derive(Deserialize)]
pub struct Issue {
    /// The currency.
    pub currency: Code,
    /// The account that receives it.
    pub to: AccountId,
    amount: Integer,
}

impl Issue {
    /// Checks what needs no state, and names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        places.kind("issue");
        places.setting(self.currency.as_bytes());
        places.header(&self.to);
        require(self.currency != Code::ORIGINAL, "the original currency cannot be issued")
    }

    /// Runs the call.
    pub fn execute<B: Book<Currency = Code, Setting = Currency>>(
        self,
        ledger: &mut Ledger<B>,
        signer: Signer,
    ) -> Result<()> {
        let Self { currency: code, to, amount: Integer(amount) } = self;
        let mut currency = Currency::read(ledger, code)?;
        require(signer == Signer::Member(currency.issuer), "the signer is not the currency's issuer")?;
        let mut receiver = ledger.header(&to)?.ok_or("the receiving account does not exist")?;
        currency.supply.0 =
            currency.supply.0.checked_add(amount).ok_or("a currency's supply may be at most 2^128-1")?;
        let purse = B::purse(&receiver, code).credit(amount);
        B::set_purse(&mut receiver, code, purse)?;
        ledger.may_change_total(code.as_bytes());
        ledger.set_setting(code.as_bytes(), &currency)?;
        ledger.set_header(&to, &receiver)
    }
}

/// Asks for a currency's row.
#[derive(Deserialize)]
pub struct CurrencyQuery {
    currency: Code,
}

impl CurrencyQuery {
    /// The answer, as JSON.
    pub fn answer<B: Book<Currency = Code, Setting = Currency>>(self, ledger: &Ledger<B>) -> Result<String> {
        json::to_string(&match self.currency {
            currency @ Code::ORIGINAL => {
                Some(CurrencyRow { currency, decimals: 2, issuer: None, supply: None })
            }
            code => ledger.setting(code.as_bytes())?.map(|currency| currency.row(code)),
        })
    }
}
