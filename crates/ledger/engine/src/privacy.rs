//! Queries that may read only what is one member's.
//!
//! The host cannot tell what an answer means, but it sees every read. A module that has read nothing of others can
//! say nothing of them.

use crate::{Fault, Owners, item::SETTINGS, ledger::Ledger};
use bytes::Bytes;
use std::borrow::Cow;
use stepwise_types::{PublicKey, api::row_is_for};
use stepwise_vm::{
    Abort, Block, PlaceRef, Runtime,
    abi::{Register, Request},
};

/// Stops a query at its first read of something that is not the member's.
pub(crate) struct Guard<'a, 'l> {
    pub ledger: &'a mut Ledger<'l>,
    pub member: PublicKey,
    pub owners: Owners<'a>,
    pub runtime: &'a Runtime,
    /// The account that was last found to be the member's.
    pub owned: Option<String>,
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

    /// An absent account is refused too, or the refusal would show that another's exists.
    fn enter(&mut self, account: &str) -> Result<(), Abort> {
        if account != SETTINGS && self.owned.as_deref() != Some(account) {
            let is_own = self.owners.of(account).map(|owner| owner == Some(self.member));
            self.allow(is_own)?;
            self.owned = Some(account.to_owned());
        }
        Ok(())
    }

    fn names_member(&self, key: &[u8]) -> bool {
        key.windows(self.member.0.len()).any(|part| part == self.member.0)
    }

    /// Modules keep limits and positions among their settings, so a setting is closed unless it says otherwise.
    fn show_setting(&mut self, entry: Option<&[u8]>, body: &[u8]) -> Result<(), Abort> {
        let is_shown = || {
            let row = self.runtime.instance()?.export(SETTINGS, entry, body)?.result;
            Ok(row.is_ok_and(|row| row_is_for(&row, &self.member)))
        };
        let verdict = if entry.is_some_and(|key| self.names_member(key)) { Ok(true) } else { is_shown() };
        self.allow(verdict)
    }
}

impl stepwise_vm::Ledger for Guard<'_, '_> {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        self.enter(place.account)?;
        let body = self.ledger.get(place)?.map(Cow::into_owned);
        if let Some(body) = body.as_ref().filter(|_| place.account == SETTINGS) {
            self.show_setting(place.entry, body)?;
        }
        Ok(body.map(Cow::Owned))
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        self.enter(account)?;
        let found = self.ledger.next_entry(account, after)?;
        if let Some((key, body)) = found.as_ref().filter(|_| account == SETTINGS) {
            self.show_setting(Some(key), body)?;
        }
        Ok(found)
    }

    /// The host lists and counts only under the key that is asked for.
    fn register(&mut self, register: &Register, request: Request<'_>) -> Result<Option<Vec<u8>>, Abort> {
        self.allow(Ok(self.names_member(request.key)))?;
        self.ledger.register(register, request)
    }

    fn block(&self) -> Block {
        self.ledger.block()
    }
}
