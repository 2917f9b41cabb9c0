//! Payments in two phases: a hold sets the money aside, and a capture or an exchange pays it.

use super::{Payer, payer};
use crate::{Clearing, LayoutV4, Money, Reference, Terms};
use alloc::string::String;
use marrow_common::calls::{self, named_hold, owned_account, pay, prepare_money, release};
use marrow_common::{AccountId, Book, HoldId, Memo};
use marrow_v2::Code;
use serde::Deserialize;
use stepwise_sdk::{Integer, Ledger, Places, Result, Signer, require};

/// Sets money aside in one of the signer's accounts.
#[derive(Deserialize)]
pub struct PlaceHold {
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
    pub currency: Code,
    /// See [`Terms::reference`].
    pub reference: Option<Reference>,
    /// See [`Terms::to`].
    pub to: Option<AccountId>,
    /// See [`Terms::expires_ms`].
    pub expires_ms: Option<u64>,
    /// See [`Terms::price`].
    pub price: Option<Money>,
}

impl PlaceHold {
    /// Checks the amounts, and names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        places.kind("place_hold");
        self.to.iter().for_each(|to| places.header(to));
        if let Some(price) = self.price {
            require(self.to.is_some(), "a hold with a price must name its payee")?;
            prepare_money::<LayoutV4>(price.currency, price.amount, places)?;
        }
        prepare_hold(&self.account, self.hold, self.currency, self.amount, places)
    }

    /// Runs the call.
    pub fn execute<B: Clearing>(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<Payer> {
        let Self { account, hold, amount, memo, currency, reference, to, expires_ms, price } = self;
        require(expires_ms.is_none_or(|time| time > ledger.time_ms()), "the expiry has passed")?;
        if let Some(to) = &to {
            ledger.header(to)?.ok_or("the receiving account does not exist")?;
        }
        price.iter().try_for_each(|price| B::check_currency(ledger, price.currency))?;
        let (reference, to) = (reference.map(|it| it.0), to.map(|to| String::from(&*to).into()));
        let call = calls::PlaceHold::<B> { account, hold, amount, memo, currency };
        call.execute_with(ledger, signer, |hold| {
            *B::terms(hold) = Terms { reference, to, expires_ms, price }
        })?;
        let Signer::Member(owner) = signer else { return Ok(None) };
        Ok(payer(owner, None, currency, amount.0))
    }
}

/// Pays a hold, in full or in part, and releases the rest.
#[derive(Deserialize)]
pub struct Capture {
    /// The account of the hold.
    pub account: AccountId,
    /// The hold's id.
    pub hold: HoldId,
    /// The account that receives.
    pub to: AccountId,
    /// The whole hold, unless the call names less.
    pub amount: Option<Integer>,
    /// The hold's currency.
    #[serde(default)]
    pub currency: Code,
    /// If the hold has one too, they must be equal. So the call cannot take a later hold with the same id.
    pub reference: Option<Reference>,
}

impl Capture {
    /// Checks the amount, and names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        places.kind("transfer");
        places.header(&self.to);
        prepare_hold(&self.account, self.hold, self.currency, self.amount.unwrap_or_default(), places)
    }

    /// Runs the call. No limit can refuse it, since the hold has counted against that already.
    pub fn execute<B: Clearing>(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<()> {
        let Self { account: id, hold, to, amount, currency, reference } = self;
        let (account, held, terms) = take(ledger, signer, (&id, hold, currency), &to, reference)?;
        require(terms.price.is_none(), "a hold with a price can only be exchanged")?;
        let amount = amount.map_or(held, |amount| amount.0);
        require(amount <= held, "the amount is more than the hold")?;
        pay(ledger, (&id, account), &to, currency, amount).map(drop)
    }
}

/// Takes a hold and pays its price, both or neither. The payee's owner signs it, and repeats both amounts.
#[derive(Deserialize)]
pub struct Exchange {
    /// The account of the hold, which receives the price.
    pub account: AccountId,
    /// The hold's id.
    pub hold: HoldId,
    /// The signer's account, which receives the hold and pays the price.
    pub to: AccountId,
    /// The hold's amount.
    pub amount: Integer,
    /// The hold's currency.
    #[serde(default)]
    pub currency: Code,
    /// The hold's price.
    pub price: Money,
    /// See [`Capture::reference`].
    pub reference: Option<Reference>,
}

impl Exchange {
    /// Checks the amounts, and names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        places.kind("transfer");
        places.header(&self.to);
        prepare_money::<LayoutV4>(self.price.currency, self.price.amount, places)?;
        prepare_hold(&self.account, self.hold, self.currency, self.amount, places)
    }

    /// Runs the call.
    pub fn execute<B: Clearing>(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<Payer> {
        let Self { account: id, hold, to, amount: Integer(amount), currency, price, reference } = self;
        let (account, held, terms) = take(ledger, signer, (&id, hold, currency), &to, reference)?;
        require(held == amount && terms.price == Some(price), "the hold has another amount or price")?;
        pay(ledger, (&id, account), &to, currency, amount)?;
        let buyer = owned_account(ledger, &to, signer)?;
        let owner = B::owner(&buyer);
        let seller = pay(ledger, (&to, buyer), &id, price.currency, price.amount.0)?;
        let received = if currency == price.currency { amount } else { 0 };
        Ok(payer(owner, Some(seller), price.currency, price.amount.0.saturating_sub(received)))
    }
}

fn prepare_hold(
    account: &str,
    id: HoldId,
    currency: Code,
    amount: Integer,
    places: &mut Places,
) -> Result<()> {
    places.header(account);
    LayoutV4::prefetch_hold(account, &id.key(), &currency, places);
    prepare_money::<LayoutV4>(currency, amount, places)
}

/// Releases a hold that the signer may pay to `to` now. It gives the new header, and the hold's amount and terms.
fn take<B: Clearing>(
    ledger: &mut Ledger<B>,
    signer: Signer,
    (account, id, currency): (&str, HoldId, Code),
    to: &str,
    reference: Option<Reference>,
) -> Result<(B::Header, u128, Terms)> {
    let header = ledger.header(account)?.ok_or("the account does not exist")?;
    if signer != Signer::Member(B::owner(&header)) {
        // The errors below tell of the hold's terms, so for anybody but its owner and its payee it does not exist.
        owned_account(ledger, to, signer)?;
        let payee = B::find_hold(ledger, account, &id.key())?.and_then(|mut it| B::terms(&mut it).to.take());
        require(payee.is_some_and(|payee| payee.as_bytes() == to.as_bytes()), "the hold does not exist")?;
    }
    let mut hold = named_hold(ledger, account, id, currency)?;
    let terms = core::mem::take(B::terms(&mut hold));
    require(terms.expires_ms.is_none_or(|time| time > ledger.time_ms()), "the hold has expired")?;
    require(
        terms.to.as_ref().is_none_or(|payee| payee.as_bytes() == to.as_bytes()),
        "the hold has another payee",
    )?;
    let references = terms.reference.as_ref().zip(reference.as_ref());
    require(references.is_none_or(|(held, named)| *held == named.0), "the hold has another reference")?;
    Ok((release(ledger, (account, header), id, &hold)?, B::read_hold(&hold).1, terms))
}
