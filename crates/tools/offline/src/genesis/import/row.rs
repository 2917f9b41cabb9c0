//! The fields of a row, and the checks that do not depend on the file's format.

use super::{
    escapes::{Escape, decode},
    marks::Spelling,
};
use crate::export::members::{MEMBER, NOT_IMPORTED};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use std::{borrow::Cow, fmt};
use stepwise_types::{PublicKey, limits::MAX_ACCOUNT_ID_BYTES};

/// How databases and data frames write a missing value.
const NULL_WORDS: [&str; 7] = ["null", "\\N", "n/a", "#n/a", "na", "nan", "none"];

/// A field that a row may have.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Field {
    Account,
    Owner,
    Balance,
    Hold,
    Amount,
    Memo,
}

impl Field {
    pub const ALL: [Self; 6] =
        [Self::Account, Self::Owner, Self::Balance, Self::Hold, Self::Amount, Self::Memo];

    pub fn name(self) -> &'static str {
        ["account", "owner", "balance", "hold", "amount", "memo"][self as usize]
    }

    /// The field with this name, in any case.
    pub fn named(name: &str) -> Option<Self> {
        let name = name.trim();
        Self::ALL.into_iter().find(|field| field.name().eq_ignore_ascii_case(name))
    }

    /// Whether every byte of the value counts.
    pub fn is_text(self) -> bool {
        matches!(self, Self::Account | Self::Memo)
    }

    pub fn is_number(self) -> bool {
        matches!(self, Self::Balance | Self::Hold | Self::Amount)
    }
}

/// A row's values as the file spells them, indexed by [`Field`].
#[derive(Default)]
pub struct Values<'a>(pub [Option<Cow<'a, str>>; 6]);

/// A checked row.
pub struct Row<'a> {
    pub account: Cow<'a, str>,
    pub kind: Kind<'a>,
}

pub enum Kind<'a> {
    Account { owner: PublicKey, balance: u64 },
    Hold { id: u64, amount: u64, memo: Cow<'a, str> },
}

impl<'a> Values<'a> {
    /// Reads one line of JSON Lines. A null counts as a missing field.
    pub fn from_json(line: &'a str) -> Result<Self, String> {
        let pairs = members(line).map_err(|error| {
            let cause = error.to_string().replace(" at line 1 column", " at column");
            format!("it is not one whole JSON object ({cause})")
        })?;
        let mut values = Self::default();
        let mut seen = [false; 6];
        for (name, raw) in pairs {
            let field = Field::named(&name).ok_or_else(|| match &*name {
                MEMBER => NOT_IMPORTED.to_owned(),
                name => unknown("field", name),
            })?;
            if std::mem::replace(&mut seen[field as usize], true) {
                return Err(format!("`{}` appears twice", field.name()));
            }
            values.0[field as usize] = match raw.get() {
                "null" => None,
                text if text.starts_with('"') => Some(
                    unquoted(text)
                        .map_err(|_| format!("`{}` holds an escape that is no character", field.name()))?,
                ),
                number if field.is_number() => Some(number.into()),
                other => {
                    return Err(format!("`{}` must be a JSON string, not {}", field.name(), shown(other)));
                }
            };
        }
        Ok(values)
    }

    /// Takes `escapes` out of a memo that has this spelling. An export's memo has none, since it is the ledger's own.
    pub fn unescaped(mut self, spelling: Option<Spelling>, escapes: &[Escape]) -> Result<Self, String> {
        let spelling = spelling.filter(|_| !escapes.is_empty());
        if let Some((memo, spelling)) = self.0[Field::Memo as usize].as_mut().zip(spelling) {
            *memo = decode(memo, spelling, escapes)?.into();
        }
        Ok(self)
    }

    /// Decides what kind of row this is, and reads its numbers.
    pub fn check(self) -> Result<Row<'a>, String> {
        let [account, rest @ ..] = self.0;
        let account = account.filter(|id| !id.is_empty()).ok_or("`account` is missing or empty")?;
        if account.len() > MAX_ACCOUNT_ID_BYTES {
            return Err(format!("the account id is too long: {} bytes", account.len()));
        }
        let spelled_null = Field::ALL[1..].iter().zip(&rest).find_map(|(field, value)| {
            let word = value.as_deref()?.trim();
            NULL_WORDS.iter().any(|null| null.eq_ignore_ascii_case(word)).then(|| (field.name(), shown(word)))
        });
        Self::kind(rest).map(|kind| Row { account, kind }).map_err(|cause| match spelled_null {
            Some((name, word)) => {
                format!("`{name}` is {word}; leave a cell empty if it has no value ({cause})")
            }
            None => cause,
        })
    }

    fn kind([owner, balance, hold, amount, memo]: [Option<Cow<'a, str>>; 5]) -> Result<Kind<'a>, String> {
        let filled = |value: Option<Cow<'a, str>>| value.filter(|text| !text.trim().is_empty());
        let memo = memo.filter(|memo| !memo.is_empty());
        Ok(match (filled(owner), filled(balance), filled(hold), filled(amount), memo) {
            (Some(owner), Some(balance), None, None, None) => Kind::Account {
                owner: (owner.trim().parse())
                    .map_err(|_| format!("`owner` must be 64 hex digits, not {}", shown(&owner)))?,
                balance: number(Field::Balance, &balance)?,
            },
            (None, None, Some(hold), Some(amount), memo) => Kind::Hold {
                id: number(Field::Hold, &hold)?,
                amount: number(Field::Amount, &amount)?,
                memo: memo.unwrap_or_default(),
            },
            (Some(_), None, None, None, None) => {
                return Err("`balance` is missing or empty; write 0 for an account without money".to_owned());
            }
            (owner, balance, hold, amount, memo) => {
                let fields = Field::ALL[1..].iter().zip([owner, balance, hold, amount, memo]);
                let given = fields.filter_map(|(field, value)| value.map(|_| field.name()));
                return Err(format!(
                    "an account needs `owner` and `balance`, and a hold needs `hold` and `amount` and may \
                     have `memo`; this row has {}",
                    std::iter::once("account").chain(given).collect::<Vec<_>>().join(", ")
                ));
            }
        })
    }
}

impl Row<'_> {
    /// The one spelling that the runtime is given, written over `out`.
    pub fn to_json<'a>(&self, out: &'a mut Vec<u8>) -> &'a str {
        out.clear();
        append(out, r#"{"account":"#, &self.account);
        match &self.kind {
            Kind::Account { owner, balance } => {
                let mut digits = [0; 2 * size_of::<PublicKey>()];
                hex::encode_to_slice(owner.0, &mut digits).expect("there are two digits a byte");
                out.extend(br#","owner":""#);
                out.extend(digits);
                append(out, r#"","balance":""#, balance);
                out.extend(br#""}"#);
            }
            Kind::Hold { id, amount, memo } => {
                append(out, r#","hold":""#, id);
                append(out, r#"","amount":""#, amount);
                append(out, r#"","memo":"#, memo);
                out.push(b'}');
            }
        }
        str::from_utf8(out).expect("JSON is text")
    }
}

fn append(out: &mut Vec<u8>, before: &str, value: &impl serde::Serialize) {
    out.extend(before.as_bytes());
    serde_json::to_writer(out, value).expect("strings and numbers have a JSON form");
}

/// The text in an object's field, if that is a string.
pub fn text_field<'a>(fields: &[(Cow<str>, &'a RawValue)], name: &str) -> Option<Cow<'a, str>> {
    let (_, value) = fields.iter().find(|(it, _)| it == name)?;
    unquoted(Some(value.get()).filter(|it| it.starts_with('"'))?).ok()
}

/// The text of a JSON string, which has been read as one already.
pub fn unquoted(string: &str) -> serde_json::Result<Cow<'_, str>> {
    match string.contains('\\') {
        true => serde_json::from_str(string).map(Cow::Owned),
        false => Ok(string[1..string.len() - 1].into()),
    }
}

/// Digits only. `12.00` may be euros and `1,000` may be one, so neither is guessed at.
fn number(field: Field, text: &str) -> Result<u64, String> {
    let (name, digits) = (field.name(), text.trim());
    if !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        if field == Field::Balance && digits.starts_with(['-', '(', '\u{2212}']) {
            return Err(format!(
                "`balance` is {}, and the ledger has no overdrafts; write the whole number of cents that the owner \
                 can spend, which is the balance plus its credit line, and book that line to the bank that grants it",
                shown(text)
            ));
        }
        let unit = if field == Field::Hold { "" } else { " of cents" };
        return Err(format!(
            "`{name}` is {}; write a whole number{unit} in digits, with no sign, separator, decimals or exponent",
            shown(text)
        ));
    }
    digits.parse().map_err(|_| format!("`{name}` is over the limit of 2^63-1: {}", shown(text)))
}

/// How another program seems to have changed an id on its way into the file.
pub fn damage(id: &str) -> Option<&'static str> {
    let is_blank = |it: char| it.is_whitespace() || matches!(it, '\u{200b}' | '\u{feff}' | '\0');
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let is_rounded = |(mantissa, exponent): (&str, &str)| {
        is_digits(&mantissa.replacen(['.', ','], "", 1)) && exponent.strip_prefix('+').is_some_and(is_digits)
    };
    if id.starts_with(is_blank) || id.ends_with(is_blank) {
        Some("is padded with spaces or other blanks, so a payment to the bare id would not find it")
    } else if id.split_once(['E', 'e']).is_some_and(is_rounded) {
        Some("is in scientific notation, as a spreadsheet writes a long number after rounding it")
    } else {
        None
    }
}

/// The refusal of a field or column that would otherwise be lost.
pub fn unknown(what: &str, name: &str) -> String {
    format!("unknown {what} {}; a row has {}", shown(name), Field::ALL.map(Field::name).join(", "))
}

/// A user's value in a message: quoted, escaped and short.
pub fn shown(text: &str) -> String {
    let start: String = text.chars().take(70).collect();
    format!("{start:?}{}", if start.len() < text.len() { "..." } else { "" })
}

/// An object's members as written, keeping repeats and the spelling of numbers.
pub fn members(object: &str) -> serde_json::Result<Vec<(Cow<'_, str>, &RawValue)>> {
    let mut reader = serde_json::Deserializer::from_str(object);
    reader.deserialize_map(Pairs).and_then(|pairs| reader.end().map(|()| pairs))
}

/// The object with these members, whose values are JSON.
pub fn object<'a>(members: impl IntoIterator<Item = (Cow<'a, str>, String)>) -> String {
    let pairs = members.into_iter().map(|(name, value)| format!("{}:{value}", serde_json::Value::from(name)));
    format!("{{{}}}", Vec::from_iter(pairs).join(","))
}

struct Pairs;

impl<'de> Visitor<'de> for Pairs {
    type Value = Vec<(Cow<'de, str>, &'de RawValue)>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut pairs = Vec::new();
        while let Some((name, value)) = map.next_entry::<&RawValue, _>()? {
            pairs.push((unquoted(name.get()).map_err(serde::de::Error::custom)?, value));
        }
        Ok(pairs)
    }
}
