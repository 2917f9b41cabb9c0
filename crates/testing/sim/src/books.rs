//! Marrow's rules a second time, with no runtime, layout or migration.

use serde_json::{Value, json};
use std::{collections::BTreeMap, sync::Arc};
use stepwise_types::{Outcome, PublicKey};

/// The holds that one question asks for. So few never reach the page's limit on memos.
pub const PAGE: usize = 2;

/// Layout 5 charges at this time, and every year after it. Wrong clocks can take a chain to either side of those.
const CUT_OFF_MS: u64 = 1_767_225_600_000;
const YEAR_MS: u64 = 365 * 24 * 3_600_000;

/// What a client asks the ledger to do.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the names are those of docs/reference/marrow.md")]
pub enum Call {
    Open { account: String },
    Transfer { from: String, to: String, amount: u64 },
    PlaceHold { account: String, hold: u64, amount: u64, memo: String },
    PlaceExpiring { account: String, hold: u64, amount: u64, expires_ms: u64 },
    ReleaseHold { account: String, hold: u64 },
    Merge { account: String, into: String },
}

/// What a client reads.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the names are those of docs/reference/marrow.md")]
pub enum Question {
    Account { account: String },
    Hold { account: String, hold: u64 },
    Holds { account: String, after: u64 },
}

/// Every member's account, by id, and the charges that the vault has collected.
#[derive(Clone, Default)]
pub struct Books(pub(crate) BTreeMap<String, Account>, pub(crate) u64);

#[derive(Clone, Default)]
pub struct Account {
    pub owner: PublicKey,
    pub balance: u64,
    /// The amount and memo of each hold.
    pub holds: BTreeMap<u64, (u64, Arc<str>)>,
    /// The expiry of each hold that has one.
    pub expiries: BTreeMap<u64, u64>,
    /// The cut-offs that layout 5 has charged it for, or passed over.
    pub years_charged: u64,
    /// When it becomes dormant, if that is after the first cut-off.
    pub dormant_ms: u64,
    /// The charges that have left its balance, until the vault collects them.
    pub owed: u64,
    /// Its second name, if it is older than layout 5.
    pub number: Option<String>,
    pub merged_into: Option<String>,
    /// Whether a merge has yet to look at the holds from `moves_from` on.
    pub is_moving: bool,
    pub moves_from: u64,
}

impl Call {
    pub(crate) fn text(&self) -> String {
        match self {
            Self::Open { account } => json!({"open": {"account": account}}),
            Self::Merge { account, into } => json!({"merge": {"account": account, "into": into}}),
            Self::Transfer { from, to, amount } => {
                json!({"transfer": {"from": from, "to": to, "amount": amount}})
            }
            Self::PlaceHold { account, hold, amount, memo } => {
                json!({"place_hold": {"account": account, "hold": hold, "amount": amount, "memo": memo}})
            }
            Self::PlaceExpiring { account, hold, amount, expires_ms } => {
                json!({"place_hold": {"account": account, "hold": hold, "amount": amount, "expires_ms": expires_ms}})
            }
            Self::ReleaseHold { account, hold } => {
                json!({"release_hold": {"account": account, "hold": hold}})
            }
        }
        .to_string()
    }
}

impl Question {
    pub(crate) fn account(&self) -> &str {
        let (Self::Account { account } | Self::Hold { account, .. } | Self::Holds { account, .. }) = self;
        account
    }

    pub(crate) fn text(&self) -> String {
        match self {
            Self::Account { account } => json!({"account": {"account": account}}),
            Self::Hold { account, hold } => json!({"hold": {"account": account, "hold": hold}}),
            Self::Holds { account, after } => {
                json!({"holds": {"account": account, "after": after, "limit": PAGE}})
            }
        }
        .to_string()
    }
}

impl Account {
    pub fn row(&self, id: &str) -> Value {
        json!({"account": id, "owner": self.owner, "balance": self.balance.to_string()})
    }

    pub fn hold_row(&self, id: &str, hold: u64) -> Option<Value> {
        let (amount, memo) = self.holds.get(&hold)?;
        let mut row =
            json!({"account": id, "hold": hold.to_string(), "amount": amount.to_string(), "memo": **memo});
        if let Some(time) = self.expiries.get(&hold) {
            row["terms"] = json!({"expires_ms": time});
        }
        Some(row)
    }

    /// Sets aside what layout 5 charges by this time: a thousandth each year, or all of a small dormant balance.
    pub fn assess(&mut self, time_ms: u64, signer: Option<&PublicKey>) {
        let Some(years) = time_ms.checked_sub(CUT_OFF_MS).map(|since| since / YEAR_MS + 1) else { return };
        let is_dormant = time_ms >= self.dormant_ms;
        let charge = match years > self.years_charged {
            _ if is_dormant && self.balance < 500 && self.holds.is_empty() => self.balance,
            true => self.balance / 1000,
            false => 0,
        };
        if is_dormant || signer == Some(&self.owner) {
            self.dormant_ms = self.dormant_ms.max(time_ms + YEAR_MS);
        }
        self.years_charged = self.years_charged.max(years);
        self.balance -= charge;
        self.owed += charge;
    }

    pub fn release(&mut self, hold: u64) -> Option<()> {
        self.balance += self.holds.remove(&hold)?.0;
        self.expiries.remove(&hold);
        Some(())
    }
}

impl Books {
    /// The right answer, or nothing if the question must be refused.
    pub(crate) fn answer(&self, question: &Question) -> Option<Value> {
        let id = &self.id_of(question.account())?;
        let answer = match *question {
            Question::Account { .. } => self.holder(id, None).map(|(id, found)| found.row(id)),
            Question::Hold { hold, .. } => {
                self.holder(id, Some(hold)).and_then(|(id, found)| found.hold_row(id, hold))
            }
            Question::Holds { after, .. } => self.0.contains_key(id).then(|| self.page(id, after)),
        };
        Some(answer.unwrap_or_default())
    }

    /// Holds that share an id, as they may after a merge, stay on one page.
    fn page(&self, id: &str, after: u64) -> Value {
        let mut later = Vec::from_iter(self.path(id).flat_map(|(id, account)| {
            account
                .holds
                .range(after + 1..)
                .take(PAGE + 1)
                .map(|(hold, _)| (*hold, account.hold_row(id, *hold)))
        }));
        later.sort_by_key(|(hold, _)| *hold);
        let last = later.get(PAGE - 1).map_or(u64::MAX, |(hold, _)| *hold);
        let rows = Vec::from_iter(later.iter().filter(|(hold, _)| *hold <= last).map(|(_, row)| row));
        json!({"holds": rows, "next": (later.len() > rows.len()).then(|| last.to_string())})
    }

    /// Runs a call, and says whether `outcome` is the right one.
    pub(crate) fn confirms(&mut self, signer: &PublicKey, call: &Call, outcome: &Outcome) -> bool {
        self.run(signer, call).is_some() == (*outcome == Outcome::Succeeded)
    }

    /// Gives nothing, and changes nothing, if the call must fail.
    pub(crate) fn run(&mut self, signer: &PublicKey, call: &Call) -> Option<()> {
        match call {
            Call::Open { account } => {
                (!self.0.contains_key(account)).then_some(())?;
                self.0.insert(account.clone(), Account { owner: *signer, ..Account::default() });
            }
            Call::Merge { account, into } => {
                self.owned(into, signer).filter(|_| account != into)?;
                let account = self.owned(account, signer)?;
                (account.merged_into, account.is_moving) = (Some(into.clone()), true);
            }
            Call::Transfer { from, to, amount } => {
                self.0.get(to)?;
                let sender = self.owned(from, signer)?;
                sender.balance = sender.balance.checked_sub(*amount)?;
                self.0.get_mut(to)?.balance += amount;
            }
            Call::PlaceHold { account, hold, amount, memo } => {
                let account = self.owned(account, signer).filter(|found| !found.holds.contains_key(hold))?;
                account.balance = account.balance.checked_sub(*amount)?;
                account.holds.insert(*hold, (*amount, memo.as_str().into()));
            }
            Call::ReleaseHold { account, hold } => {
                let account = self.owned(account, signer)?;
                account.release(*hold)?;
            }
            &Call::PlaceExpiring { ref account, hold, amount, expires_ms } => {
                self.run(
                    signer,
                    &Call::PlaceHold { account: account.clone(), hold, amount, memo: String::new() },
                )?;
                self.0.get_mut(account)?.expiries.insert(hold, expires_ms);
            }
        }
        Some(())
    }

    fn owned(&mut self, account: &str, signer: &PublicKey) -> Option<&mut Account> {
        self.0.get_mut(account).filter(|account| account.owner == *signer)
    }
}
