//! What the host keeps across accounts: each member's accounts and position, and the holds that expire.

use crate::{Clearing, Terms};
use alloc::{string::String, vec::Vec};
use marrow_common::{AccountId, HoldId, calls::release, queries::page_size};
use serde::{Deserialize, Serialize};
use stepwise_sdk::{Cells, Integer, Layout, Ledger, Listed, PublicKey, Record, Register, Result, json};

/// The accounts of each owner.
pub const BY_OWNER: Register = Register::index(1, "by_owner", 32);

/// The cents of each owner, by [`Part`].
pub const POSITION: Register = Register::sum(2, "position", 33);

/// The holds that have an expiry.
pub const EXPIRY: Register = Register::index(3, "expiry", 8).of_entries().starts_empty().due();

/// A figure in a member's position.
#[derive(Clone, Copy)]
pub enum Part {
    /// What is available, less the floor. A payment changes only this.
    Headroom,
    /// What is held.
    Held,
    /// What must stay available.
    Floor,
}

impl Part {
    /// Its key in [`POSITION`].
    #[inline(always)]
    pub fn of(self, owner: PublicKey) -> [u8; 33] {
        let mut key = [self as u8; 33];
        key[..32].copy_from_slice(&owner.0);
        key
    }
}

/// The cells of an account.
#[inline(always)]
pub fn header_cells(money: &marrow_v2::Account, floor: Integer, cells: &mut Cells) {
    let (owner, available) = (money.owner, money.original.available.0);
    cells.list(BY_OWNER, owner);
    cells.add(POSITION, Part::Headroom.of(owner), available.saturating_sub(floor.0));
    cells.subtract(POSITION, Part::Headroom.of(owner), floor.0.saturating_sub(available));
    cells.add(POSITION, Part::Held.of(owner), money.original.held.0);
    cells.add(POSITION, Part::Floor.of(owner), floor.0);
}

/// The cells of a hold.
#[inline(always)]
pub fn entry_cells(terms: &Terms, cells: &mut Cells) {
    if let Some(time) = terms.expires_ms {
        cells.list(EXPIRY, time.to_be_bytes());
    }
}

/// The scheduled call of [`EXPIRY`], which releases the hold.
pub fn expire<B: Clearing>(ledger: &mut Ledger<B>, record: Record<B>) -> Result<()> {
    let Record::Entry(id, key, hold) = record else { return Err("the hold does not exist".into()) };
    let account = ledger.header(id)?.ok_or("the account does not exist")?;
    release(ledger, (id, account), HoldId::from_key(&key[key.len() - 8..])?, &hold).map(drop)
}

/// Asks for a page of an owner's accounts.
#[derive(Deserialize)]
pub struct AccountsQuery {
    owner: PublicKey,
    after: Option<AccountId>,
    limit: Option<Integer>,
}

#[derive(Serialize)]
struct Page<'a> {
    accounts: &'a [String],
    next: Option<&'a String>,
}

impl AccountsQuery {
    /// The answer, as JSON.
    pub fn answer(self, ledger: &Ledger<impl Layout>) -> Result<String> {
        let (size, mut accounts) = (page_size(self.limit)?, Vec::new());
        let listed =
            |id: AccountId| Listed { key: self.owner.0.into(), account: String::from(&*id), entry: None };
        let mut last = self.after.map(listed);
        // Reading one account past the page tells whether there is a next one.
        while let Some(next) = ledger.next_in(BY_OWNER, self.owner, last.as_ref()) {
            if accounts.len() == size {
                return json::to_string(&Page { accounts: &accounts, next: accounts.last() });
            }
            accounts.push(last.insert(next).account.clone());
        }
        json::to_string(&Page { accounts: &accounts, next: None })
    }
}

/// Asks for the totals of an owner's accounts, in the original currency.
#[derive(Deserialize)]
pub struct PositionQuery {
    owner: PublicKey,
}

#[derive(Serialize)]
struct Position {
    accounts: Integer,
    available: Integer,
    held: Integer,
    #[serde(skip_serializing_if = "Option::is_none")]
    floor: Option<Integer>,
}

impl PositionQuery {
    /// The answer, as JSON.
    pub fn answer(self, ledger: &Ledger<impl Layout>) -> Result<String> {
        let floor = ledger.total(POSITION, Part::Floor.of(self.owner))?;
        let headroom = ledger.net_total(POSITION, Part::Headroom.of(self.owner))?;
        json::to_string(&Position {
            accounts: Integer(ledger.total(BY_OWNER, self.owner)?),
            available: Integer(floor.strict_add_signed(headroom)),
            held: Integer(ledger.total(POSITION, Part::Held.of(self.owner))?),
            floor: (floor > 0).then_some(Integer(floor)),
        })
    }
}
