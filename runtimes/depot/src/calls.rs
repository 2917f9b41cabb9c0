//! What members, the operators and the schedule can do.

use crate::layout::{ACCOUNTS, Account, Pledge, Records, key_of};
use alloc::string::String;
use serde::Deserialize;
use stepwise_sdk::{Integer, Ledger, Places, Record, Result, Signer, require};

/// A call.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    Enrol {
        account: String,
        country: String,
    },
    Pay {
        from: String,
        to: String,
        cents: Integer,
    },
    Deliver {
        from: String,
        to: String,
        units: Integer,
    },
    Pledge {
        account: String,
        pledge: Integer,
        units: Integer,
        for_ms: Option<u64>,
        note: Option<String>,
    },
    Release {
        account: String,
        pledge: Integer,
    },
    SetLimit {
        account: String,
        limit: Option<Integer>,
    },
    #[cfg(feature = "depot-2")]
    Block {
        account: String,
    },
}

impl Call {
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        match self {
            Self::Enrol { account, .. } | Self::SetLimit { account, .. } => name(account, places),
            Self::Pay { from, to, .. } | Self::Deliver { from, to, .. } => {
                name(from, places).and_then(|()| name(to, places))
            }
            Self::Pledge { account, pledge, .. } | Self::Release { account, pledge } => {
                name(account, places)?;
                places.entry(account, &key_of(*pledge)?);
                Ok(())
            }
            #[cfg(feature = "depot-2")]
            Self::Block { account } => name(account, places),
        }
    }

    pub fn execute(self, ledger: &mut Ledger<Records>, signer: Signer) -> Result<()> {
        match self {
            Self::Enrol { account: id, country } => {
                let Signer::Member(owner) = signer else {
                    return Err("only a member can enrol an account".into());
                };
                require(ledger.header(&id)?.is_none(), "the account id is in use")?;
                ledger.set_header(&id, &Account::new(owner, country))
            }
            Self::Pay { from, to, cents } => {
                let mut payer = owned(ledger, signer, &from)?;
                #[cfg(feature = "depot-2")]
                require(!payer.blocked, "the account is blocked")?;
                require(payer.limit.is_none_or(|limit| cents.0 <= limit.0), "over the limit")?;
                require(!(cfg!(feature = "depot-2-refusal") && payer.is_marked()), "over the limit")?;
                take(&mut payer.cash, cents)?;
                ledger.set_header(&from, &payer)?;
                let mut payee = existing(ledger, &to)?;
                give(&mut payee.cash, cents)?;
                ledger.set_header(&to, &payee)
            }
            Self::Deliver { from, to, units } => {
                let mut seller = owned(ledger, signer, &from)?;
                take(&mut seller.shares, units)?;
                ledger.set_header(&from, &seller)?;
                let mut buyer = existing(ledger, &to)?;
                if cfg!(feature = "depot-2-reads") {
                    require(ledger.total(ACCOUNTS, buyer.owner)? > 0, "the account does not exist")?;
                }
                give(&mut buyer.shares, units)?;
                ledger.set_header(&to, &buyer)
            }
            Self::Pledge { account: id, pledge, units, for_ms, note } => {
                let (mut account, key) = (owned(ledger, signer, &id)?, key_of(pledge)?);
                require(ledger.entry(&id, &key)?.is_none(), "the pledge id is in use")?;
                take(&mut account.shares, units)?;
                add_pledge(&mut account, units)?;
                let until_ms = for_ms.map(|it| ledger.time_ms().saturating_add(it));
                ledger.set_entry(&id, &key, &Pledge { units, until_ms, note })?;
                ledger.set_header(&id, &account)
            }
            Self::Release { account: id, pledge } => {
                let (account, key) = (owned(ledger, signer, &id)?, key_of(pledge)?);
                let pledge = ledger.entry(&id, &key)?.ok_or("the pledge does not exist")?;
                release(ledger, (&id, account), &key, pledge)
            }
            Self::SetLimit { account: id, mut limit } => {
                let account = owned(ledger, signer, &id)?;
                if cfg!(feature = "depot-2-waits") && ledger.total(ACCOUNTS, account.owner)? > 20 {
                    limit = None;
                }
                ledger.set_header(&id, &Account { limit, ..account })
            }
            #[cfg(feature = "depot-2")]
            Self::Block { account: id } => {
                require(signer == Signer::Operators, "only the operators can block")?;
                let account = existing(ledger, &id)?;
                ledger.set_header(&id, &Account { blocked: true, ..account })
            }
        }
    }
}

/// Frees the shares of a pledge that is due.
pub fn end_pledge(ledger: &mut Ledger<Records>, record: Record<Records>) -> Result<()> {
    let Record::Entry(id, key, pledge) = record else { return Err("the pledge does not exist".into()) };
    let mut account = existing(ledger, id)?;
    if cfg!(feature = "depot-2-due") && pledge.note.as_deref() == Some("margin call") {
        account.limit = None;
    }
    release(ledger, (id, account), key, pledge)
}

/// Counts a new pledge in its account.
pub fn add_pledge(account: &mut Account, units: Integer) -> Result<()> {
    #[cfg(feature = "depot-3")]
    {
        account.pledges += 1;
    }
    give(&mut account.pledged, units)
}

fn release(
    ledger: &mut Ledger<Records>,
    (id, mut account): (&str, Account),
    key: &[u8],
    pledge: Pledge,
) -> Result<()> {
    #[cfg(feature = "depot-3")]
    {
        account.pledges -= 1;
    }
    take(&mut account.pledged, pledge.units)?;
    give(&mut account.shares, pledge.units)?;
    ledger.remove_entry(id, key)?;
    ledger.set_header(id, &account)
}

pub fn check_id(id: &str) -> Result<()> {
    require((1..=128).contains(&id.len()), "an account id has 1 to 128 bytes")
}

fn name(id: &str, places: &mut Places) -> Result<()> {
    check_id(id).map(|()| places.header(id))
}

fn existing(ledger: &Ledger<Records>, id: &str) -> Result<Account> {
    Ok(ledger.header(id)?.ok_or("the account does not exist")?)
}

fn owned(ledger: &Ledger<Records>, signer: Signer, id: &str) -> Result<Account> {
    let account = existing(ledger, id)?;
    require(signer == Signer::Member(account.owner), "the signer does not own the account").map(|()| account)
}

fn give(to: &mut Integer, units: Integer) -> Result<()> {
    to.0 = to.0.checked_add(units.0).ok_or("the sum would be too large")?;
    Ok(())
}

fn take(from: &mut Integer, units: Integer) -> Result<()> {
    from.0 = from.0.checked_sub(units.0).ok_or("the account has too little")?;
    Ok(())
}
