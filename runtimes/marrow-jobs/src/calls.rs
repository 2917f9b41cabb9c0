//! The calls of v4.1, with what the jobs need before and after each.

use crate::changeover::{self, EURO, KUNA};
use crate::merges::{self, Merge};
use crate::{CUT_OFF_MS, Records, TREASURY, VAULT, charges, numbers};
use alloc::{string::String, vec, vec::Vec};
use marrow_common::{AccountId, HoldId, calls::ReleaseHold};
use marrow_v2::{AddCurrency, Code, Issue};
use marrow_v4::calls::{Batch, Capture, Exchange, Open, PlaceHold, Redeem, SetLimit, Transfer};
use marrow_v4_1::respect_limit;
use serde::Deserialize;
use stepwise_sdk::{Ledger, Places, Result, Signer, require};

/// What a member or the operators can ask for.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Open(Open),
    Merge(Merge),
    Transfer(Transfer),
    Batch(Batch),
    PlaceHold(PlaceHold),
    ReleaseHold(ReleaseHold<Records>),
    Capture(Capture),
    Exchange(Exchange),
    AddCurrency(AddCurrency),
    Issue(Issue),
    Redeem(Redeem),
    SetLimit(SetLimit),
    PayOut(charges::PayOut),
}

/// What a call means by an account's name.
#[derive(Clone, Copy)]
enum Role {
    /// The account, or the one that it has become part of.
    Whole,
    /// The account that has this hold.
    Holder(HoldId),
    /// A hold's payee. The hold's terms have its id, so that stays after a merge.
    Payee,
    /// The same as `Whole` or `Holder`, where the signer must own it. An id that the signer owns then has one meaning,
    /// so no other member can lock its money in by getting that id as a number.
    Own(Option<HoldId>),
}

impl Role {
    fn hold(self) -> Option<HoldId> {
        match self {
            Self::Holder(hold) => Some(hold),
            Self::Own(hold) => hold,
            Self::Whole | Self::Payee => None,
        }
    }

    /// The stored id that `name` means in this role.
    fn find(self, ledger: &Ledger<Records>, name: &str, signer: Signer) -> Result<String> {
        let is_own_id = matches!(self, Self::Own(_))
            && numbers::parse(name).is_some()
            && ledger.header(name)?.is_some_and(|it| signer == Signer::Member(it.money.owner));
        let id = if is_own_id { name.into() } else { stored_id(ledger, name)? };
        if let Self::Payee = self { Ok(id) } else { merges::follow(ledger, id, self.hold()) }
    }
}

impl Call {
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        match self {
            Self::Open(call) => {
                require(numbers::parse(&call.0.account).is_none(), "the id has the form of a new number")?;
                call.prepare(places)
            }
            Self::Merge(call) => {
                places.header(&call.account);
                places.header(&call.into);
                Ok(())
            }
            Self::Transfer(call) => call.prepare(places),
            Self::Batch(call) => call.prepare(places),
            Self::PlaceHold(call) => call.prepare(places),
            Self::ReleaseHold(call) => call.prepare(places),
            Self::Capture(call) => call.prepare(places),
            Self::Exchange(call) => call.prepare(places),
            Self::AddCurrency(call) => call.prepare(places),
            Self::Issue(call) => call.prepare(places),
            Self::Redeem(call) => call.prepare(places),
            Self::SetLimit(call) => call.prepare(places),
            Self::PayOut(call) => {
                places.header(TREASURY);
                places.header(VAULT);
                places.header(&call.to);
                Ok(())
            }
        }
    }

    pub fn execute(mut self, ledger: &mut Ledger<Records>, signer: Signer) -> Result<()> {
        // It only adds euros, so the account's kuna can wait.
        let is_issue = matches!(self, Self::Issue(_));
        let (names, currencies) = self.parts();
        let is_changed_over = ledger.time_ms() >= CUT_OFF_MS;
        require(!is_changed_over || !currencies.contains(&KUNA), "the euro has replaced the kuna")?;
        let converts = is_changed_over && currencies.contains(&EURO) && !is_issue;
        let update = |ledger: &mut Ledger<Records>, id: &str, hold: Option<HoldId>| {
            charges::assess(ledger, id, Some(signer))?;
            if converts { changeover::convert(ledger, id, hold.as_slice()) } else { Ok(()) }
        };
        let mut ids = Vec::new();
        for (name, role) in names {
            let id = role.find(ledger, name, signer)?;
            update(ledger, &id, role.hold())?;
            *name = id.clone().try_into()?;
            ids.push(id);
        }
        match &mut self {
            Self::Capture(call) => merges::name_payee(ledger, &call.account, call.hold, &mut call.to)?,
            Self::Exchange(call) => {
                merges::name_payee(ledger, &call.account, call.hold, &mut call.to)?;
                if converts {
                    changeover::convert_price(ledger, &call.account, call.hold)?;
                }
                let whole = merges::follow(ledger, String::from(&*call.to), None)?;
                if whole != *call.to {
                    update(ledger, &whole, None)?;
                    merges::lend(ledger, &whole, &call.to, call.price)?;
                }
            }
            // It declares the euro, so the host no longer sets converted kuna off against that.
            Self::Redeem(_) if converts => {
                ledger.may_change_total(KUNA.as_bytes());
                ledger.may_change_total("rounding");
            }
            _ => {}
        }
        if let Self::Capture(Capture { to, .. }) | Self::Exchange(Exchange { to, .. }) = &self {
            ids.push(String::from(&**to));
        }
        self.run(ledger, signer)?;
        ids.iter().try_for_each(|id| merges::forward(ledger, id))
    }

    fn run(self, ledger: &mut Ledger<Records>, signer: Signer) -> Result<()> {
        let payer = match self {
            Self::Transfer(call) => call.execute(ledger, signer)?,
            Self::Batch(call) => call.execute(ledger, signer)?,
            Self::PlaceHold(call) => call.execute(ledger, signer)?,
            Self::Exchange(call) => call.execute(ledger, signer)?,
            Self::Open(call) => return call.execute(ledger, signer),
            Self::Merge(call) => return call.execute(ledger, signer),
            Self::ReleaseHold(call) => return call.execute(ledger, signer),
            Self::Capture(call) => return call.execute(ledger, signer),
            Self::AddCurrency(call) => return call.execute(ledger, signer),
            Self::Issue(call) => return call.execute(ledger, signer),
            Self::Redeem(call) => return call.execute(ledger, signer),
            Self::SetLimit(call) => return call.execute(ledger, signer),
            Self::PayOut(call) => return call.execute(ledger, signer),
        };
        respect_limit(ledger, payer);
        Ok(())
    }

    /// The accounts and the currencies that it names.
    fn parts(&mut self) -> (Vec<(&mut AccountId, Role)>, Vec<Code>) {
        use Role::{Holder, Own, Payee, Whole};
        match self {
            Self::Open(_) | Self::AddCurrency(_) => Default::default(),
            // Two balances of kuna are rounded before they become one.
            Self::Merge(call) => (vec![(&mut call.account, Own(None)), (&mut call.into, Whole)], vec![EURO]),
            Self::Transfer(call) => {
                (vec![(&mut call.from, Own(None)), (&mut call.to, Whole)], vec![call.currency])
            }
            Self::Batch(Batch { transfers }) => {
                let currencies = transfers.iter().map(|it| it.currency).collect();
                (
                    transfers
                        .iter_mut()
                        .flat_map(|it| [(&mut it.from, Own(None)), (&mut it.to, Whole)])
                        .collect(),
                    currencies,
                )
            }
            Self::PlaceHold(call) => (
                call.to
                    .iter_mut()
                    .map(|to| (to, Payee))
                    .chain([(&mut call.account, Own(Some(call.hold)))])
                    .collect(),
                call.price.iter().map(|price| price.currency).chain([call.currency]).collect(),
            ),
            Self::ReleaseHold(call) => (vec![(&mut call.account, Own(Some(call.hold)))], vec![call.currency]),
            Self::Capture(call) => {
                (vec![(&mut call.account, Holder(call.hold)), (&mut call.to, Payee)], vec![call.currency])
            }
            Self::Exchange(call) => (
                vec![(&mut call.account, Holder(call.hold)), (&mut call.to, Payee)],
                vec![call.currency, call.price.currency],
            ),
            Self::Issue(call) => (vec![(&mut call.to, Whole)], vec![call.currency]),
            Self::Redeem(call) => (vec![(&mut call.from, Own(None))], vec![call.currency]),
            // A merged account keeps its part of the limit.
            Self::SetLimit(call) => (vec![(&mut call.account, Payee)], vec![]),
            Self::PayOut(call) => (vec![(&mut call.to, Whole)], vec![]),
        }
    }
}

/// The id of the account that has this new number, or else the name itself.
pub fn stored_id(ledger: &Ledger<Records>, name: &str) -> Result<String> {
    Ok(numbers::find(ledger, name)?.unwrap_or_else(|| name.into()))
}

/// Replaces a name by the stored id of the account that now has its money, or this hold of it.
pub fn resolve(ledger: &Ledger<Records>, name: &mut AccountId, hold: Option<HoldId>) -> Result<()> {
    *name = merges::follow(ledger, stored_id(ledger, name)?, hold)?.try_into()?;
    Ok(())
}
