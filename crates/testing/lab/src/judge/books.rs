//! A second implementation of Marrow's rules, which knows nothing of layouts or migrations.

use super::{
    calls::Op,
    rows::{Account, Currency, Hold, Issuance, Item, Name, Purse, Row},
};
use std::collections::{HashMap, HashSet};
use stepwise_types::{PublicKey, reason::in_words};

const MAX_OTHER_CURRENCIES: usize = 32;

const ACCOUNT_IN_USE: &str = "the account id is in use";
const HOLD_IN_USE: &str = "the hold id is in use";
const NO_ACCOUNT: &str = "the account does not exist";
const NO_RECEIVER: &str = "the receiving account does not exist";
const NO_HOLD: &str = "the hold does not exist";
const NO_CURRENCY: &str = "the currency does not exist";
const NOT_OWNER: &str = "the signer does not own the account";
const NO_FUNDS: &str = "insufficient funds";

/// The refusals that say what a row holds. The books can check those under any rules.
const OF_ROWS: [&str; 8] =
    [ACCOUNT_IN_USE, HOLD_IN_USE, NO_ACCOUNT, NO_RECEIVER, NO_HOLD, NO_CURRENCY, NOT_OWNER, NO_FUNDS];

/// Doubt spreads with every payment, so one such account can leave most of a run unchecked.
pub const LOST_TRACK: &str =
    "is unchecked: an account has no starting row, or changed in a way that the books could not follow";

/// Postings show what a correction or an unknown call did to money, and nothing else that it did.
pub const DOUBTFUL: &str = "differs from the books, which cannot tell what a correction or an unknown call did to its \
                            account; check that with `verify`, and start the next run from a snapshot after it";

#[derive(Default)]
pub struct Books {
    rows: HashMap<Item, Row>,
    /// Each added currency's issuer, and its supply.
    currencies: HashMap<Name, (PublicKey, u128)>,
    /// Accounts that changed in a way that the books could not follow.
    lost_track: HashSet<Name>,
    /// Accounts that a correction or an unknown call may have written. Most leave the rows as the books have them.
    doubtful: HashSet<Name>,
    /// Whether the tester has said that the module has rules that the books lack.
    pub has_own_rules: bool,
}

/// Why a call does not take effect on the books.
pub enum Stop {
    /// With Marrow's error. If several apply, every version gives the one that `changes` meets first.
    Fails(&'static str),
    Unknown,
}

type Changes = Vec<(Item, Row)>;

/// Whether a rule that the books lack could give this refusal. The node's own reasons, such as a trap, are coded.
pub fn may_be_own_rule(refusal: &str) -> bool {
    !OF_ROWS.contains(&refusal) && in_words(refusal.to_owned()) == refusal
}

impl Books {
    pub fn open(&mut self, item: Item, row: Row) {
        self.rows.insert(item, row);
    }

    pub fn open_currency(&mut self, currency: Name, Issuance { issuer, supply }: Issuance) {
        self.currencies.insert(currency, (issuer, supply.0));
    }

    pub fn has_currency(&self, currency: Name) -> bool {
        self.currencies.contains_key(&currency)
    }

    pub fn lose_track(&mut self, account: Name) {
        self.lost_track.insert(account);
    }

    pub fn doubt(&mut self, accounts: impl IntoIterator<Item = Name>) {
        self.doubtful.extend(accounts);
    }

    pub fn is_doubtful(&self, item: Item) -> bool {
        self.doubtful.contains(&item.account)
    }

    /// The item now, if the books know.
    pub fn row(&self, item: Item) -> Option<&Row> {
        self.rows.get(&item).filter(|_| !self.lost_track.contains(&item.account))
    }

    /// Takes an operators' call that succeeded. One from before the opening is in the rows already.
    pub fn decree(&mut self, op: &Op, after_opening: bool) {
        match *op {
            Op::AddCurrency { currency: Currency::Other(currency), issuer } => {
                _ = self.currencies.entry(currency).or_insert((issuer, 0))
            }
            _ if after_opening => self.lost_track.extend(op.items().map(|item| item.account)),
            _ => {}
        }
    }

    /// Runs a member's call, which the chain says `succeeded` or not. Gives what should have happened,
    /// if the books can tell.
    pub fn apply(
        &mut self,
        signer: &PublicKey,
        op: &Op,
        succeeded: bool,
    ) -> Option<Result<(), &'static str>> {
        let expected = match self.changes(signer, op) {
            Ok(changes) if succeeded => {
                self.rows.extend(changes);
                if let Op::Issue { currency, amount, .. } = *op {
                    self.currencies.entry(currency).and_modify(|(_, supply)| *supply += amount);
                }
                return Some(Ok(()));
            }
            Ok(_) => Some(Ok(())),
            Err(Stop::Fails(why)) => Some(Err(why)),
            Err(Stop::Unknown) => None,
        };
        if succeeded {
            self.lost_track.extend(op.items().map(|item| item.account));
        }
        expected
    }

    fn changes(&self, signer: &PublicKey, op: &Op) -> Result<Changes, Stop> {
        let changed = |name: Name, account| (name.into(), Row::Account(account));
        match *op {
            Op::Open { account } => {
                self.vacant(account.into(), ACCOUNT_IN_USE)?;
                Ok(vec![changed(account, Account { owner: *signer, balance: 0, purses: Vec::new() })])
            }
            Op::Transfer { from, to, currency, amount } => {
                let (sender, currency) = (self.owned(from, signer)?, self.existing(currency.other())?);
                let sender = sender.adjust(currency, |free, held| Some((free.checked_sub(amount)?, held)))?;
                if from == to {
                    return Ok(Vec::new());
                }
                let receiver = self
                    .receiver(to)?
                    .adjust(currency, |free, held| Some((free.checked_add(amount)?, held)))?;
                Ok(vec![changed(from, sender), changed(to, receiver)])
            }
            Op::Batch { ref transfers, .. } => {
                let rows = op.items().filter_map(|item| Some((item, self.row(item)?.clone()))).collect();
                let mut draft = Self { rows, currencies: self.currencies.clone(), ..Self::default() };
                for transfer in transfers {
                    draft.rows.extend(draft.changes(signer, transfer)?);
                }
                Ok(draft.rows.into_iter().collect())
            }
            Op::PlaceHold { item, currency, amount, memo } => {
                let (account, currency) =
                    (self.owned(item.account, signer)?, self.existing(currency.other())?);
                self.vacant(item, HOLD_IN_USE)?;
                let set_aside =
                    |free: u128, held: u128| Some((free.checked_sub(amount)?, held.checked_add(amount)?));
                let account = account.adjust(currency, set_aside)?;
                Ok(vec![changed(item.account, account), (item, Row::Hold(Hold { currency, amount, memo }))])
            }
            Op::ReleaseHold { item, currency } => {
                let account = self.owned(item.account, signer)?;
                let hold = match self.row(item).ok_or(Stop::Unknown)? {
                    Row::Hold(hold) if hold.currency == currency.other() => hold,
                    Row::Hold(_) => {
                        return Err(Stop::Fails("the hold is in another currency, which the call must name"));
                    }
                    _ => return Err(Stop::Fails(NO_HOLD)),
                };
                let free_up = |free: u128, held: u128| {
                    Some((free.checked_add(hold.amount)?, held.saturating_sub(hold.amount)))
                };
                Ok(vec![changed(item.account, account.adjust(hold.currency, free_up)?), (item, Row::Absent)])
            }
            Op::Issue { currency, to, amount } => {
                let (issuer, supply) = self.issuance(currency)?;
                if issuer != *signer {
                    return Err(Stop::Fails("the signer is not the currency's issuer"));
                }
                let receiver = self.receiver(to)?;
                supply
                    .checked_add(amount)
                    .ok_or(Stop::Fails("a currency's supply may be at most 2^128-1"))?;
                let credit = |free: u128, held| Some((free.checked_add(amount)?, held));
                Ok(vec![changed(to, receiver.adjust(Some(currency), credit)?)])
            }
            Op::AddCurrency { .. } => Err(Stop::Fails("only the operators can add a currency")),
            Op::Unknown { .. } => Err(Stop::Unknown),
        }
    }

    fn account(&self, name: Name, if_missing: &'static str) -> Result<Account, Stop> {
        match self.row(name.into()).ok_or(Stop::Unknown)? {
            Row::Account(account) => Ok(account.clone()),
            _ => Err(Stop::Fails(if_missing)),
        }
    }

    fn receiver(&self, name: Name) -> Result<Account, Stop> {
        self.account(name, NO_RECEIVER)
    }

    fn owned(&self, name: Name, signer: &PublicKey) -> Result<Account, Stop> {
        Some(self.account(name, NO_ACCOUNT)?)
            .filter(|account| account.owner == *signer)
            .ok_or(Stop::Fails(NOT_OWNER))
    }

    fn vacant(&self, item: Item, if_taken: &'static str) -> Result<(), Stop> {
        (*self.row(item).ok_or(Stop::Unknown)? == Row::Absent).then_some(()).ok_or(Stop::Fails(if_taken))
    }

    fn existing(&self, currency: Option<Name>) -> Result<Option<Name>, Stop> {
        currency.map(|name| self.issuance(name).map(|_| name)).transpose()
    }

    fn issuance(&self, currency: Name) -> Result<(PublicKey, u128), Stop> {
        self.currencies.get(&currency).copied().ok_or(Stop::Fails(NO_CURRENCY))
    }
}

impl Account {
    /// The available and held amounts of one currency.
    pub fn purse(&self, currency: Option<Name>) -> (u128, u128) {
        let other = |name| {
            self.purses.iter().find(|it| it.currency == name).map_or((0, 0), |it| (it.available, it.held))
        };
        currency.map_or((self.balance, 0), other)
    }

    /// Maps the (available, held) amounts of one currency. Rows do not show the held cents of the
    /// original currency, so the books do not keep them.
    pub fn adjust(
        mut self,
        currency: Option<Name>,
        change: impl Fn(u128, u128) -> Option<(u128, u128)>,
    ) -> Result<Self, Stop> {
        let change = |available, held| change(available, held).ok_or(Stop::Fails(NO_FUNDS));
        let Some(currency) = currency else {
            return Ok(Self { balance: change(self.balance, 0)?.0, ..self });
        };
        let place = self.purses.binary_search_by_key(&currency, |purse| purse.currency);
        let old = place.ok().map(|index| self.purses.remove(index));
        let (available, held) = old.map_or_else(|| change(0, 0), |old| change(old.available, old.held))?;
        if (available, held) != (0, 0) {
            self.purses.insert(place.unwrap_or_else(|index| index), Purse { currency, available, held });
        }
        if self.purses.len() > MAX_OTHER_CURRENCIES {
            Err(Stop::Fails("an account may hold at most 32 currencies besides the original one"))
        } else {
            Ok(self)
        }
    }
}
