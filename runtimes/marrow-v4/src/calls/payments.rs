//! The calls that touch only headers and settings.

use super::{Payer, payer};
use crate::{Clearing, LayoutV4, Reference};
use alloc::vec::Vec;
use marrow_common::calls::{self, owned_account, pay, prepare_money};
use marrow_common::{AccountId, batch::check_count, check_cents};
use marrow_v2::{Code, Currency};
use serde::Deserialize;
use stepwise_sdk::{Integer, Ledger, Places, Result, Signer, require};

/// Creates an empty account. Ids from before v4 keep working, whatever they contain.
#[derive(Deserialize)]
pub struct Open(pub calls::Open);

impl Open {
    /// Checks the id, and names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        require(
            !self.0.account.contains(char::is_control),
            "a new account id may not contain a control character",
        )?;
        self.0.prepare(places)
    }

    /// Runs the call.
    pub fn execute<B: Clearing>(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<()> {
        self.0.execute(ledger, signer)
    }
}

/// Moves money from one of the signer's accounts to any account.
#[derive(Deserialize)]
pub struct Transfer {
    /// The account that pays.
    pub from: AccountId,
    /// The account that receives.
    pub to: AccountId,
    /// A count of the currency's smallest unit.
    pub amount: Integer,
    /// The original currency, unless the call names another.
    #[serde(default)]
    pub currency: Code,
    /// It is not stored. The feed and statements have it, as part of the signed call.
    pub reference: Option<Reference>,
}

impl Transfer {
    /// Checks the amount, and names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        places.kind("transfer");
        places.header(&self.from);
        places.header(&self.to);
        prepare_money::<LayoutV4>(self.currency, self.amount, places)
    }

    /// Runs the call.
    pub fn execute<B: Clearing>(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<Payer> {
        let sender = owned_account(ledger, &self.from, signer)?;
        let owner = B::owner(&sender);
        let receiver = pay(ledger, (&self.from, sender), &self.to, self.currency, self.amount.0)?;
        Ok(payer(owner, Some(receiver), self.currency, self.amount.0))
    }
}

/// Runs several transfers in order. If one fails, none happens.
#[derive(Deserialize)]
pub struct Batch {
    /// 1 to 16 of them.
    pub transfers: Vec<Transfer>,
}

impl Batch {
    /// Checks each transfer, and names what it reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        check_count(self.transfers.len())?;
        self.transfers.iter().try_for_each(|transfer| transfer.prepare(places))
    }

    /// Runs the call.
    pub fn execute<B: Clearing>(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<Payer> {
        self.transfers
            .into_iter()
            .try_fold(None, |payer, transfer| Ok(payer.or(transfer.execute(ledger, signer)?)))
    }
}

/// Destroys money of an added currency, in an account of its issuer.
#[derive(Deserialize)]
pub struct Redeem {
    /// The currency.
    pub currency: Code,
    /// The issuer's account.
    pub from: AccountId,
    /// A count of the currency's smallest unit.
    pub amount: Integer,
    /// See [`Transfer::reference`].
    pub reference: Option<Reference>,
}

impl Redeem {
    /// Checks the currency, and names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        places.kind("redeem");
        places.setting(self.currency.as_bytes());
        places.header(&self.from);
        require(self.currency != Code::ORIGINAL, "the original currency cannot be redeemed")
    }

    /// Runs the call.
    pub fn execute<B: Clearing>(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<()> {
        let Self { currency: code, from, amount: Integer(amount), .. } = self;
        let mut currency = Currency::read(ledger, code)?;
        require(signer == Signer::Member(currency.issuer), "the signer is not the currency's issuer")?;
        let mut account = owned_account(ledger, &from, signer)?;
        let purse = B::purse(&account, code).debit(amount)?;
        B::set_purse(&mut account, code, purse)?;
        currency.supply.0 = currency.supply.0.checked_sub(amount).ok_or("insufficient funds")?;
        ledger.may_change_total(code.as_bytes());
        ledger.set_setting(code.as_bytes(), &currency)?;
        ledger.set_header(&from, &account)
    }
}

/// Sets an account's part of the cents that its owner must keep available. Only the operators can.
///
/// The limit is in a header, and so in the same sum as the money. A payment then needs to read nothing to respect it.
#[derive(Deserialize)]
pub struct SetLimit {
    /// Any account of the member, such as its settlement account.
    pub account: AccountId,
    /// In cents.
    pub floor: Integer,
}

impl SetLimit {
    /// Checks the amount, and names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        places.header(&self.account);
        check_cents(self.floor)
    }

    /// Runs the call.
    pub fn execute<B: Clearing>(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<()> {
        require(signer == Signer::Operators, "only the operators can set a limit")?;
        let mut account = ledger.header(&self.account)?.ok_or("the account does not exist")?;
        *B::floor(&mut account) = self.floor;
        ledger.set_header(&self.account, &account)
    }
}
