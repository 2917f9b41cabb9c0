//! Queries that may read only what is one member's.
//!
//! The host cannot tell what an answer means, but it sees every read. A module that has read nothing of others can
//! say nothing of them.

use crate::{Fault, Owners, item::SETTINGS, ledger::Ledger};
use bytes::Bytes;
use serde_json::{Map, Value};
use std::borrow::Cow;
use stepwise_types::{PublicKey, api::row_is_for};
use stepwise_vm::{
    Abort, Block, Ledger as _, PlaceRef, Runtime,
    abi::{Ask, Listed, Register, Request},
};

/// Stops a query at its first read of something that is not the member's.
pub(crate) struct Guard<'a, 'l> {
    pub ledger: &'a mut Ledger<'l>,
    pub member: PublicKey,
    pub owners: Owners<'a>,
    pub runtime: &'a Runtime,
    /// The account that was last found to be the member's.
    pub owned: Option<String>,
    /// Set once no setting has proved closed.
    pub sees_all_settings: bool,
    /// Set once it has stopped the query, with the fault if that was why.
    pub stopped: Option<Result<(), Fault>>,
}

impl Guard<'_, '_> {
    fn allow(&mut self, verdict: Result<bool, Fault>) -> Result<(), Abort> {
        if matches!(verdict, Ok(true)) {
            return Ok(());
        }
        self.stopped = Some(verdict.map(drop));
        Err(Abort)
    }

    /// An absent account is refused too, or the refusal would show that another's exists. But a module may make sure that
    /// no account has the member's alias for its id.
    fn enter(&mut self, account: &str) -> Result<(), Abort> {
        if account != SETTINGS && self.owned.as_deref() != Some(account) {
            let owner = self.owners.of(account);
            if matches!(owner, Ok(None)) && self.is_alias(account)? {
                let is_absent = self.ledger.get(PlaceRef { account, entry: None })?.is_none();
                return self.allow(Ok(is_absent));
            }
            self.allow(owner.map(|owner| owner == Some(self.member)))?;
            self.owned = Some(account.to_owned());
        }
        Ok(())
    }

    /// Whether a name stands in the row of the account that was last found to be the member's.
    fn is_alias(&mut self, name: &str) -> Result<bool, Abort> {
        let Some(account) = &self.owned.clone() else { return Ok(false) };
        let place = PlaceRef { account, entry: None };
        let body = self.ledger.get(place)?.unwrap_or_default().into_owned();
        let fields: Map<String, Value> = serde_json::from_str(&self.row(place, &body)?).unwrap_or_default();
        Ok(fields.values().any(|value| value == name))
    }

    /// A record's exported row, which is empty if it has none.
    fn row(&mut self, place: PlaceRef<'_>, body: &[u8]) -> Result<String, Abort> {
        let export = || {
            Ok(self.runtime.instance()?.export(place.account, place.entry, body)?.result.unwrap_or_default())
        };
        export().or_else(|fault| self.allow(Err(fault)).map(|()| String::new()))
    }

    fn names_member(&self, key: &[u8]) -> bool {
        key.windows(self.member.0.len()).any(|part| part == self.member.0)
    }

    /// Modules keep limits and positions among their settings, so a setting is closed unless it says otherwise.
    fn show_setting(&mut self, entry: Option<&[u8]>, body: &[u8]) -> Result<(), Abort> {
        let is_shown = entry.is_some_and(|key| self.names_member(key))
            || row_is_for(&self.row(PlaceRef { account: SETTINGS, entry }, body)?, &self.member);
        self.allow(Ok(is_shown))
    }

    /// Where any setting is closed, so is the lack of one at or after `key`. Otherwise the refusals would show which exist.
    fn show_lack(&mut self, key: &[u8]) -> Result<(), Abort> {
        let mut after = Vec::new();
        while !self.names_member(key) && !self.sees_all_settings {
            match self.ledger.next_entry(SETTINGS, &after)? {
                Some((next, body)) => self.show_setting(Some(&next), &body).map(|()| after = next)?,
                None => self.sees_all_settings = true,
            }
        }
        Ok(())
    }

    /// Allows a key under which an index lists just one record, which is the member's.
    fn enter_by_alias(&mut self, index: &Register, request: Request<'_>) -> Result<(), Abort> {
        let first = self.ledger.register(index, Request { ask: Ask::Next(None), ..request })?;
        let Some(first) = first.as_deref().and_then(|mut bytes| Listed::read(&mut bytes)) else {
            return self.allow(Ok(false));
        };
        self.enter(first.place.account)?;
        let second = self.ledger.register(index, Request { ask: Ask::Next(Some(first)), ..request })?;
        self.allow(Ok(second.is_none()))
    }
}

impl stepwise_vm::Ledger for Guard<'_, '_> {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        self.enter(place.account)?;
        let body = self.ledger.get(place)?.map(Cow::into_owned);
        match (place.account, &body, place.entry) {
            (SETTINGS, Some(body), entry) => self.show_setting(entry, body)?,
            (SETTINGS, None, Some(key)) => self.show_lack(key)?,
            _ => {}
        }
        Ok(body.map(Cow::Owned))
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        self.enter(account)?;
        let found = self.ledger.next_entry(account, after)?;
        if account == SETTINGS {
            self.show_lack(after)?;
            found.iter().try_for_each(|(key, body)| self.show_setting(Some(key), body))?;
        }
        Ok(found)
    }

    /// The host lists and counts only under the key that is asked for.
    fn register(&mut self, register: &Register, request: Request<'_>) -> Result<Option<Vec<u8>>, Abort> {
        match request.ask {
            _ if self.names_member(request.key) => {}
            Ask::Next(_) => self.enter_by_alias(register, request)?,
            _ => self.allow(Ok(false))?,
        }
        self.ledger.register(register, request)
    }

    fn block(&self) -> Block {
        self.ledger.block()
    }
}
