//! Marrow's calls in a compact form.

use super::rows::{Currency, Item, Name, Names, Number, digest};
use serde::Deserialize;
use serde_json::Value;
use stepwise_types::PublicKey;

const MAX_MEMO_BYTES: usize = 16 << 10;
const MAX_BATCH: usize = 16;

/// A call.
#[derive(Clone, Debug)]
pub enum Op {
    Open {
        account: Name,
    },
    Transfer {
        from: Name,
        to: Name,
        currency: Currency,
        amount: u128,
    },
    PlaceHold {
        item: Item,
        currency: Currency,
        amount: u128,
        memo: [u8; 8],
    },
    ReleaseHold {
        item: Item,
        currency: Currency,
    },
    AddCurrency {
        currency: Currency,
        issuer: PublicKey,
    },
    Issue {
        currency: Name,
        to: Name,
        amount: u128,
    },
    /// Transfers that happen together or not at all.
    Batch {
        transfers: Vec<Op>,
        mentions: Vec<Name>,
    },
    /// Malformed, or of a later runtime. Any string in it may be an account's id.
    Unknown {
        mentions: Vec<Name>,
        text: Box<str>,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum CallText {
    Open {
        account: String,
    },
    Transfer(TransferText),
    Batch {
        transfers: Vec<TransferText>,
    },
    PlaceHold {
        account: String,
        hold: Number,
        amount: Number,
        #[serde(default)]
        memo: String,
        currency: Option<String>,
    },
    ReleaseHold {
        account: String,
        hold: Number,
        currency: Option<String>,
    },
    AddCurrency {
        currency: String,
        issuer: PublicKey,
        #[serde(rename = "decimals")]
        _decimals: Number,
    },
    Issue {
        currency: String,
        to: String,
        amount: Number,
    },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TransferText {
    from: String,
    to: String,
    amount: Number,
    currency: Option<String>,
}

impl Op {
    pub fn parse(call: &str, names: &mut Names) -> Self {
        let of_marrow = serde_json::from_str(call).ok().filter(|_| names.own_funds.is_none());
        of_marrow.and_then(|text| Self::known(text, names)).unwrap_or_else(|| {
            let (mut mentions, mut values) = (Vec::new(), Vec::from_iter(serde_json::from_str(call)));
            while let Some(value) = values.pop() {
                match value {
                    Value::String(text) => mentions.extend(names.account(&text)),
                    Value::Array(items) => values.extend(items),
                    Value::Object(fields) => values.extend(fields.into_values()),
                    _ => {}
                }
            }
            Self::Unknown { mentions, text: call.into() }
        })
    }

    fn known(text: CallText, names: &mut Names) -> Option<Self> {
        Some(match text {
            CallText::Open { account } => Self::Open { account: names.account(&account)? },
            CallText::Transfer(TransferText { from, to, amount, currency }) => {
                let (from, to, currency) =
                    (names.account(&from)?, names.account(&to)?, names.currency(currency));
                Self::Transfer { from, to, currency, amount: amount.amount(currency)? }
            }
            CallText::Batch { transfers } => {
                let known = transfers.into_iter().map(|text| Self::known(CallText::Transfer(text), names));
                let transfers =
                    known.collect::<Option<Vec<_>>>().filter(|it| (1..=MAX_BATCH).contains(&it.len()))?;
                let mentions = transfers.iter().flat_map(Self::items).map(|item| item.account).collect();
                Self::Batch { transfers, mentions }
            }
            CallText::PlaceHold { account, hold, amount, memo, currency } => {
                let item = Item { account: names.account(&account)?, hold: Some(hold.hold()?) };
                let (currency, memo) =
                    (names.currency(currency), (memo.len() <= MAX_MEMO_BYTES).then(|| digest(&memo))?);
                Self::PlaceHold { item, currency, amount: amount.amount(currency)?, memo }
            }
            CallText::ReleaseHold { account, hold, currency } => {
                let item = Item { account: names.account(&account)?, hold: Some(hold.hold()?) };
                Self::ReleaseHold { item, currency: names.currency(currency) }
            }
            CallText::AddCurrency { currency, issuer, .. } => {
                Self::AddCurrency { currency: names.currency(Some(currency)), issuer }
            }
            CallText::Issue { currency, to, amount } => {
                // Nodes refuse an issue of the original currency as malformed.
                let currency = names.currency(Some(currency)).other()?;
                Self::Issue { currency, to: names.account(&to)?, amount: amount.0 }
            }
        })
    }

    /// What it may read or write.
    pub fn items(&self) -> impl Iterator<Item = Item> {
        let (pair, mentions): ([Option<Item>; 2], &[Name]) = match *self {
            Self::Open { account } | Self::Issue { to: account, .. } => ([Some(account.into()), None], &[]),
            Self::Transfer { from, to, .. } => ([Some(from.into()), Some(to.into())], &[]),
            Self::PlaceHold { item, .. } | Self::ReleaseHold { item, .. } => {
                ([Some(item.account.into()), Some(item)], &[])
            }
            Self::AddCurrency { .. } => ([None; 2], &[]),
            Self::Batch { ref mentions, .. } | Self::Unknown { ref mentions, .. } => ([None; 2], mentions),
        };
        pair.into_iter().flatten().chain(mentions.iter().map(|&name| name.into()))
    }

    /// The names under which the operators can hold it, as far as they are known.
    pub fn kinds(&self) -> &'static [&'static str] {
        match self {
            Self::Open { .. } => &["open"],
            Self::Transfer { .. } => &["transfer"],
            Self::PlaceHold { .. } => &["place_hold"],
            Self::ReleaseHold { .. } => &["release_hold"],
            Self::AddCurrency { .. } => &["add_currency"],
            Self::Issue { .. } => &["issue"],
            Self::Batch { .. } => &["batch", "transfer"],
            Self::Unknown { .. } => &[],
        }
    }

    fn currency(&self) -> Option<Currency> {
        match *self {
            Self::Open { .. } => Some(Currency::Unnamed),
            Self::Transfer { currency, .. }
            | Self::PlaceHold { currency, .. }
            | Self::AddCurrency { currency, .. }
            | Self::ReleaseHold { currency, .. } => Some(currency),
            Self::Issue { currency, .. } => Some(Currency::Other(currency)),
            Self::Batch { .. } | Self::Unknown { .. } => None,
        }
    }

    /// Whether it is a well-formed call of v1, which every version must admit.
    pub fn is_valid_everywhere(&self) -> bool {
        self.currency() == Some(Currency::Unnamed)
    }

    /// Whether it is a payment or a hold that some version after v1 must admit.
    pub fn is_valid_later(&self, names: &Names) -> bool {
        let is_code = |code: &str| {
            (3..=8).contains(&code.len())
                && code.bytes().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit())
        };
        !matches!(self, Self::AddCurrency { .. } | Self::Unknown { .. })
            && self.other_currencies().all(|currency| is_code(names.text(currency)))
    }

    /// The currencies that it names, but for the original one.
    pub fn other_currencies(&self) -> impl Iterator<Item = Name> {
        let parts =
            if let Self::Batch { transfers, .. } = self { transfers } else { std::slice::from_ref(self) };
        parts.iter().filter_map(|part| part.currency()?.other())
    }

    pub fn uses_other_currency(&self) -> bool {
        self.currency().and_then(Currency::other).is_some()
    }

    pub fn describe(&self, names: &Names) -> String {
        let text = |name| format!("{:?}", names.text(name));
        match *self {
            Self::Open { account } => format!("opening {}", text(account)),
            Self::Transfer { from, to, amount, .. } => {
                format!("a transfer of {amount} from {} to {}", text(from), text(to))
            }
            Self::PlaceHold { item, amount, .. } => format!("a hold of {amount} on {}", text(item.account)),
            Self::ReleaseHold { item, .. } => format!("a release on {}", text(item.account)),
            Self::AddCurrency { currency: Currency::Other(code), .. } => format!("adding {}", text(code)),
            Self::AddCurrency { .. } => "adding the original currency".to_owned(),
            Self::Issue { to, amount, .. } => format!("issuing {amount} to {}", text(to)),
            Self::Batch { ref transfers, .. } => {
                format!("a batch that starts with {}", transfers[0].describe(names))
            }
            Self::Unknown { .. } => "an unknown call".to_owned(),
        }
    }
}
