//! Imports and exports. As many authors would write it, the import ignores the fields of the other kind of record.

use crate::{
    calls::{add_pledge, check_id},
    layout::{Account, Pledge, Records, id_in, key_of},
};
use alloc::string::String;
use serde::{Deserialize, Serialize};
use stepwise_sdk::{Imported, Integer, PublicKey, Record, Result, json, require};

/// An account's row, or a pledge's.
#[derive(Default, Deserialize, Serialize)]
pub struct Row {
    account: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    owner: Option<PublicKey>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cash: Option<Integer>,
    #[serde(skip_serializing_if = "Option::is_none")]
    shares: Option<Integer>,
    #[serde(skip_serializing_if = "Option::is_none")]
    country: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    limit: Option<Integer>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pledge: Option<Integer>,
    #[serde(skip_serializing_if = "Option::is_none")]
    units: Option<Integer>,
    #[serde(skip_serializing_if = "Option::is_none")]
    until_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    note: Option<String>,
    #[cfg(feature = "depot-2")]
    #[serde(skip_serializing_if = "Option::is_none")]
    blocked: Option<bool>,
}

impl Row {
    pub fn of_account(id: &str, account: Account) -> Self {
        Self {
            account: id.into(),
            owner: Some(account.owner),
            cash: Some(account.cash),
            shares: Some(account.shares),
            country: Some(account.country).filter(|_| !cfg!(feature = "depot-terse")),
            limit: account.limit.or(cfg!(feature = "depot-2-limit").then_some(Integer(0))),
            #[cfg(feature = "depot-2")]
            blocked: Some(account.blocked),
            ..Self::default()
        }
    }

    pub fn of_pledge(id: &str, key: &[u8], Pledge { units, until_ms, note }: Pledge) -> Self {
        let (pledge, units) = (Some(id_in(key)), Some(units));
        Self { account: id.into(), pledge, units, until_ms, note, ..Self::default() }
    }

    pub fn import(self, header: Option<Account>) -> Result<Imported<Records>> {
        check_id(&self.account)?;
        let [cash, shares, units] = [self.cash, self.shares, self.units].map(|it| it.unwrap_or(Integer(0)));
        if let Some(owner) = self.owner {
            require(header.is_none(), "the account id is in use")?;
            let header = Account {
                cash,
                shares,
                limit: self.limit,
                #[cfg(feature = "depot-2")]
                blocked: self.blocked.unwrap_or(false),
                ..Account::new(owner, self.country.unwrap_or_default())
            };
            return Ok(Imported { header, entry: None });
        }
        let mut header = header.ok_or("the account does not exist")?;
        let key = key_of(self.pledge.ok_or("the pledge does not exist")?)?;
        add_pledge(&mut header, units)?;
        Ok(Imported {
            header,
            entry: Some((key, Pledge { units, until_ms: self.until_ms, note: self.note })),
        })
    }
}

/// A record's row.
pub fn export(record: Record<Records>) -> Result<String> {
    match record {
        Record::Header(id, account) => json::to_string(&Row::of_account(id, account)),
        Record::Entry(id, key, pledge) if !cfg!(feature = "depot-rowless") => {
            json::to_string(&Row::of_pledge(id, key, pledge))
        }
        Record::Entry(..) | Record::Setting(..) => Ok(String::new()),
    }
}
