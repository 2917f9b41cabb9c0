//! The four calls of v1. Each has a check without state, `prepare`, and its rules, `execute`.

use crate::{AccountId, Book, HoldId, Memo, check_cents};
use serde::Deserialize;
use stepwise_sdk::{Integer, Ledger, Places, PublicKey, Result, Signer, require};

/// Creates an empty account that the signer owns.
#[derive(Deserialize)]
pub struct Open {
    /// An id that is not in use.
    pub account: AccountId,
}

impl Open {
    /// Names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        places.kind("open");
        places.header(&self.account);
        Ok(())
    }

    /// Runs the call.
    pub fn execute<B: Book>(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<()> {
        let Signer::Member(owner) = signer else { return Err("only a member can open an account".into()) };
        require(ledger.header(&self.account)?.is_none(), "the account id is in use")?;
        ledger.set_header(&self.account, &B::new_account(owner))
    }
}

/// Moves money from one of the signer's accounts to any account.
#[derive(Deserialize)]
#[serde(bound = "")]
pub struct Transfer<B: Book> {
    /// The account that pays.
    pub from: AccountId,
    /// The account that receives.
    pub to: AccountId,
    /// A count of the currency's smallest unit.
    pub amount: Integer,
    /// The original currency, unless the call names another.
    #[serde(default)]
    pub currency: B::Currency,
}

impl<B: Book> Transfer<B> {
    /// Checks the amount and names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        places.kind("transfer");
        places.header(&self.from);
        places.header(&self.to);
        prepare_money::<B>(self.currency, self.amount, places)
    }

    /// Runs the call.
    pub fn execute(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<()> {
        let sender = owned_account(ledger, &self.from, signer)?;
        pay(ledger, (&self.from, sender), &self.to, self.currency, self.amount.0).map(drop)
    }
}

/// Moves money out of an account whose header was just read, and gives the owner of the one that receives it.
#[inline(always)]
pub fn pay<B: Book>(
    ledger: &mut Ledger<B>,
    (from, mut sender): (&str, B::Header),
    to: &str,
    currency: B::Currency,
    amount: u128,
) -> Result<PublicKey> {
    B::check_currency(ledger, currency)?;
    let debited = B::purse(&sender, currency).debit(amount)?;
    if from == to {
        return Ok(B::owner(&sender));
    }
    let mut receiver = ledger.header(to)?.ok_or("the receiving account does not exist")?;
    let credited = B::purse(&receiver, currency).credit(amount);
    B::set_purse(&mut sender, currency, debited)?;
    B::set_purse(&mut receiver, currency, credited)?;
    ledger.set_header(from, &sender)?;
    ledger.set_header(to, &receiver)?;
    Ok(B::owner(&receiver))
}

/// Sets money aside in one of the signer's accounts.
#[derive(Deserialize)]
#[serde(bound = "")]
pub struct PlaceHold<B: Book> {
    /// The account of the hold.
    pub account: AccountId,
    /// The hold's id.
    pub hold: HoldId,
    /// A count of the currency's smallest unit.
    pub amount: Integer,
    /// The owner's note.
    #[serde(default)]
    pub memo: Memo,
    /// The original currency, unless the call names another.
    #[serde(default)]
    pub currency: B::Currency,
}

impl<B: Book> PlaceHold<B> {
    /// Checks the amount and names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        places.kind("place_hold");
        places.header(&self.account);
        B::prefetch_hold(&self.account, &self.hold.key(), &self.currency, places);
        prepare_money::<B>(self.currency, self.amount, places)
    }

    /// Runs the call.
    pub fn execute(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<()> {
        self.execute_with(ledger, signer, |_| ())
    }

    /// The same, for a hold that has more fields. `complete` sets those.
    pub fn execute_with(
        self,
        ledger: &mut Ledger<B>,
        signer: Signer,
        complete: impl FnOnce(&mut B::Entry),
    ) -> Result<()> {
        let Self { account: id, hold, amount: Integer(amount), memo, currency } = self;
        let mut account = owned_account(ledger, &id, signer)?;
        B::check_currency(ledger, currency)?;
        require(B::find_hold(ledger, &id, &hold.key())?.is_none(), "the hold id is in use")?;
        let purse = B::purse(&account, currency).hold(amount)?;
        B::set_purse(&mut account, currency, purse)?;
        B::store_counted(ledger, &id, &mut account, currency, 1)?;
        let mut entry = B::new_hold(currency, amount, memo.0);
        complete(&mut entry);
        B::store_hold(ledger, &id, &hold.key(), &entry)
    }
}

/// Deletes a hold and makes its money available again.
#[derive(Deserialize)]
#[serde(bound = "")]
pub struct ReleaseHold<B: Book> {
    /// The account of the hold.
    pub account: AccountId,
    /// The hold's id.
    pub hold: HoldId,
    /// The original currency, unless the call names another.
    #[serde(default)]
    pub currency: B::Currency,
}

impl<B: Book> ReleaseHold<B> {
    /// Names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        places.kind("release_hold");
        places.header(&self.account);
        B::prefetch_hold(&self.account, &self.hold.key(), &self.currency, places);
        Ok(())
    }

    /// Runs the call.
    pub fn execute(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<()> {
        let account = owned_account(ledger, &self.account, signer)?;
        let hold = named_hold(ledger, &self.account, self.hold, self.currency)?;
        release(ledger, (&self.account, account), self.hold, &hold).map(drop)
    }
}

/// A hold, if it is in this currency.
pub fn named_hold<B: Book>(
    ledger: &Ledger<B>,
    account: &str,
    id: HoldId,
    currency: B::Currency,
) -> Result<B::Entry> {
    let hold = B::find_hold(ledger, account, &id.key())?.ok_or("the hold does not exist")?;
    // A client that knows only the original currency must not free money that it cannot see.
    require(B::read_hold(&hold).0 == currency, "the hold is in another currency, which the call must name")?;
    Ok(hold)
}

/// Deletes a hold of an account whose header was just read, makes its money available, and gives the new header.
pub fn release<B: Book>(
    ledger: &mut Ledger<B>,
    (account, mut header): (&str, B::Header),
    id: HoldId,
    hold: &B::Entry,
) -> Result<B::Header> {
    let (currency, amount, _) = B::read_hold(hold);
    let purse = B::purse(&header, currency).release(amount);
    B::set_purse(&mut header, currency, purse)?;
    B::store_counted(ledger, account, &mut header, currency, -1)?;
    B::remove_hold(ledger, account, &id.key(), currency).map(|()| header)
}

/// Checks an amount, and names what the check of its currency reads.
pub fn prepare_money<B: Book>(currency: B::Currency, amount: Integer, places: &mut Places) -> Result<()> {
    B::prefetch_currency(currency, places);
    if currency == B::Currency::default() { check_cents(amount) } else { Ok(()) }
}

/// An account's header, if the signer owns it.
pub fn owned_account<B: Book>(ledger: &Ledger<B>, id: &str, signer: Signer) -> Result<B::Header> {
    let account = ledger.header(id)?.ok_or("the account does not exist")?;
    require(signer == Signer::Member(B::owner(&account)), "the signer does not own the account")?;
    Ok(account)
}
