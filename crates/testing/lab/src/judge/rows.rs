//! Marrow's queries and rows in a compact form. They share no code with the runtimes.

use serde::{Deserialize, Deserializer, de::Error};
use serde_json::{Value, json};
use std::{collections::HashMap, sync::Arc};
use stepwise_offline::traffic::Funds;
use stepwise_types::{Hash, PublicKey};

const ORIGINAL_CURRENCY: &str = "MRW";
const MAX_ID_BYTES: usize = 128;
const MAX_NUMBER: u128 = i64::MAX as u128;

/// Whether a call with more is admitted depends on gas, which the books do not know.
const MAX_DIGITS: usize = 200;

/// Stands for an account id or a currency code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(u32);

#[derive(Default)]
pub struct Names {
    texts: Vec<Arc<str>>,
    known: HashMap<Arc<str>, Name>,
    /// Where an account's money shows, on a ledger other than Marrow.
    pub own_funds: Option<Funds>,
}

impl Names {
    pub fn add(&mut self, text: &str) -> Name {
        self.find(text).unwrap_or_else(|| {
            let (name, text) = (Name(self.texts.len() as u32), Arc::<str>::from(text));
            self.texts.push(text.clone());
            self.known.insert(text, name);
            name
        })
    }

    pub fn find(&self, text: &str) -> Option<Name> {
        self.known.get(text).copied()
    }

    pub fn text(&self, name: Name) -> &str {
        &self.texts[name.0 as usize]
    }

    pub fn account(&mut self, id: &str) -> Option<Name> {
        (1..=MAX_ID_BYTES).contains(&id.len()).then(|| self.add(id))
    }

    pub fn currency(&mut self, code: Option<String>) -> Currency {
        match code.as_deref() {
            None => Currency::Unnamed,
            Some(ORIGINAL_CURRENCY) => Currency::Original,
            Some(code) => Currency::Other(self.add(code)),
        }
    }
}

/// A decimal string, or an integer that every JSON parser keeps exact. Only a request may have leading zeros.
#[derive(Clone, Copy)]
pub struct Number<const IS_ANSWER: bool = false>(pub u128);

type Answered = Number<true>;

impl<'de, const IS_ANSWER: bool> Deserialize<'de> for Number<IS_ANSWER> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let number = match Value::deserialize(deserializer)? {
            Value::String(text) => text.parse().ok().filter(|number: &u128| match IS_ANSWER {
                true => number.to_string() == text,
                false => text.len() <= MAX_DIGITS && !text.starts_with('+'),
            }),
            other => other.as_u64().filter(|number| *number < 1 << 53).map(u128::from),
        };
        number.map(Self).ok_or_else(|| D::Error::custom("not a whole number"))
    }
}

impl<const IS_ANSWER: bool> Number<IS_ANSWER> {
    pub fn hold(self) -> Option<u64> {
        (self.0 <= MAX_NUMBER).then_some(self.0 as u64)
    }

    pub fn amount(self, currency: Currency) -> Option<u128> {
        (self.0 <= MAX_NUMBER || currency.other().is_some()).then_some(self.0)
    }
}

/// What a call says of its currency.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Currency {
    Unnamed,
    Original,
    Other(Name),
}

impl Currency {
    pub fn other(self) -> Option<Name> {
        if let Self::Other(name) = self { Some(name) } else { None }
    }
}

/// An account, or one of its holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Item {
    pub account: Name,
    pub hold: Option<u64>,
}

impl From<Name> for Item {
    fn from(account: Name) -> Self {
        Self { account, hold: None }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum QueryText {
    Account { account: String },
    Hold { account: String, hold: Number },
}

impl Item {
    /// What a query asks for, if it is a valid one for an account or a hold.
    pub fn parse(request: &str, names: &mut Names) -> Option<Self> {
        Some(match serde_json::from_str(request).ok()? {
            QueryText::Account { account } => names.account(&account)?.into(),
            QueryText::Hold { .. } if names.own_funds.is_some() => return None,
            QueryText::Hold { account, hold } => {
                Self { account: names.account(&account)?, hold: Some(hold.hold()?) }
            }
        })
    }

    pub fn request(self, names: &Names) -> String {
        let account = names.text(self.account);
        match self.hold {
            None => json!({"account": {"account": account}}).to_string(),
            Some(hold) => json!({"hold": {"account": account, "hold": hold.to_string()}}).to_string(),
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum CurrencyQuery {
    Currency { currency: String },
}

impl Name {
    /// The currency that a query asks for.
    pub fn of_currency_query(request: &str, names: &mut Names) -> Option<Self> {
        serde_json::from_str(request).ok().map(|CurrencyQuery::Currency { currency }| names.add(&currency))
    }

    pub fn currency_query(self, names: &Names) -> String {
        json!({"currency": {"currency": names.text(self)}}).to_string()
    }
}

/// The row of an added currency.
#[derive(Deserialize)]
pub struct Issuance {
    pub issuer: PublicKey,
    pub supply: Answered,
}

/// What an item holds.
#[derive(Clone, Debug, PartialEq)]
pub enum Row {
    Absent,
    Account(Account),
    Hold(Hold),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Account {
    pub owner: PublicKey,
    /// The cents that the owner can spend.
    pub balance: u128,
    /// The other currencies in which it has money, ordered by name.
    pub purses: Vec<Purse>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Purse {
    pub currency: Name,
    pub available: u128,
    pub held: u128,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hold {
    /// Nothing for the original one.
    pub currency: Option<Name>,
    pub amount: u128,
    /// The start of the memo's hash.
    pub memo: [u8; 8],
}

#[derive(Deserialize)]
struct AccountText {
    account: String,
    owner: PublicKey,
    balance: Answered,
    #[serde(default)]
    currencies: Vec<PurseText>,
}

#[derive(Deserialize)]
struct PurseText {
    currency: String,
    available: Answered,
    held: Answered,
}

#[derive(Deserialize)]
struct HoldText {
    account: String,
    hold: Answered,
    amount: Answered,
    memo: String,
    currency: Option<String>,
    units: Option<Answered>,
}

impl Row {
    /// Reads an answer, if it is a row of `item`.
    pub fn parse(item: Item, answer: &Value, names: &mut Names) -> Option<Self> {
        if answer.is_null() {
            return Some(Self::Absent);
        }
        if let Some(Funds { field, .. }) = &names.own_funds {
            let (owner, Number(balance)) =
                (PublicKey::deserialize(&answer["owner"]).ok()?, Answered::deserialize(&answer[field]).ok()?);
            let row = Self::Account(Account { owner, balance, purses: Vec::new() });
            return (answer["account"] == names.text(item.account)).then_some(row);
        }
        if item.hold.is_none() {
            let AccountText { account, owner, balance, currencies } =
                Deserialize::deserialize(answer).ok()?;
            let purse = |text: PurseText| Purse {
                currency: names.add(&text.currency),
                available: text.available.0,
                held: text.held.0,
            };
            let mut purses: Vec<Purse> = currencies.into_iter().map(purse).collect();
            purses.sort_by_key(|purse| purse.currency);
            let row = Self::Account(Account { owner, balance: balance.0, purses });
            return (account == names.text(item.account)).then_some(row);
        }
        let HoldText { account, hold, amount, memo, currency, units } =
            Deserialize::deserialize(answer).ok()?;
        // An old client reads `amount` as cents, so it must be zero for any other currency.
        let (currency, amount) = match (currency, units, amount.0) {
            (None, None, cents) => (None, cents),
            (Some(code), Some(units), 0) => (Some(names.add(&code)), units.0),
            _ => return None,
        };
        let row = Self::Hold(Hold { currency, amount, memo: digest(&memo) });
        (account == names.text(item.account) && hold.hold() == item.hold).then_some(row)
    }

    pub fn describe(&self, names: &Names) -> String {
        match self {
            Self::Absent => "null".to_owned(),
            Self::Account(Account { owner, balance, purses }) => {
                let purse =
                    |it: &Purse| format!(", {} {} + {} held", names.text(it.currency), it.available, it.held);
                format!(
                    "(balance {balance}{}, owner {owner:.8})",
                    purses.iter().map(purse).collect::<String>()
                )
            }
            Self::Hold(Hold { currency, amount, memo }) => {
                let currency = currency.map_or(ORIGINAL_CURRENCY, |name| names.text(name));
                format!("({amount} {currency}, memo hash {:016x})", u64::from_be_bytes(*memo))
            }
        }
    }
}

pub fn digest(memo: &str) -> [u8; 8] {
    *Hash::of(memo.as_bytes()).0.first_chunk().expect("a hash has 32 bytes")
}
