//! Whose account something is, in one state.

use crate::{
    Conversion, Fault, QueryError, State,
    item::{Item, SETTINGS, account_key},
    ledger::{Halted, Ledger},
    migration::conversion::record,
    migration::inverse::Reverter,
    migration::owner_check::OwnerReader,
    records,
};
use serde_json::Value;
use stepwise_state::Range;
use stepwise_types::{Hash, PublicKey, api::PartyFields};
use stepwise_vm::{Block, Instance, Ledger as _, PlaceRef};

/// Looks up owners in one state.
pub struct Owners<'a> {
    state: &'a State,
    conversion: Option<Conversion>,
    instance: Instance,
    reader: OwnerReader,
    reverter: Option<Reverter>,
}

impl State {
    /// Whether an account exists. None is ever deleted.
    pub fn has_account(&self, account: &str) -> Result<bool, Fault> {
        Ok(self.tree.get(Range::Headers, &account_key(account).0)?.is_some())
    }

    /// The member that owns an account. Nobody owns one that is absent, or whose header names no key.
    pub fn owner_of(&self, account: &str) -> Result<Option<PublicKey>, Fault> {
        self.owners()?.of(account)
    }

    /// Whether the module answers [`Self::account_ids`].
    pub fn has_aliases(&self) -> Result<bool, QueryError> {
        match self.account_ids("") {
            Err(QueryError::Rejected(_)) => Ok(false),
            answer => answer.map(|_| true),
        }
    }

    /// The ids that a name has stood for, oldest first, as the module's query `account_ids` gives them.
    pub fn account_ids(&self, name: &str) -> Result<Vec<String>, QueryError> {
        let ids = self.query(&serde_json::json!({"account_ids": name}).to_string())?;
        serde_json::from_str(&ids)
            .map_err(|_| QueryError::Rejected("the answer is no list of ids".to_owned()))
    }

    /// The owner in a header's bytes, if the module with this hash can read them.
    pub fn owner_in_body(&self, code: &Hash, account: &str, body: &[u8]) -> Result<Option<PublicKey>, Fault> {
        OwnerReader::new(&self.compiled(code)?)?.owner(account, body)
    }

    /// [`Self::owner_of`] for many accounts.
    pub fn owners(&self) -> Result<Owners<'_>, Fault> {
        Ok(Owners {
            state: self,
            conversion: self.conversion()?,
            instance: self.runtime()?.instance()?,
            reader: OwnerReader::new(&self.owner_reader()?)?,
            reverter: None,
        })
    }
}

impl Owners<'_> {
    /// The fields of a call whose accounts `prepare` names. An earlier module speaks for a signed call that the present
    /// one no longer takes.
    pub fn party_fields(&mut self, call: &Value, is_signed: bool) -> Result<PartyFields, Fault> {
        let ask = |instance: &mut Instance| {
            PartyFields::find(call, |text| {
                let places = instance.prepare(text)?.result.ok();
                Ok::<_, Fault>(places.map(|places| places.iter().map(|it| it.account.to_owned()).collect()))
            })
        };
        if let Some(fields) = ask(&mut self.instance)? {
            return Ok(fields);
        }
        if is_signed {
            for hash in records::modules(&self.state.tree) {
                if let Some(fields) = ask(&mut self.state.compiled(&hash?)?.instance()?)? {
                    return Ok(fields);
                }
            }
        }
        Ok(PartyFields::default())
    }

    /// See [`State::owner_of`]. An account that cannot be converted yet keeps its old owner.
    pub fn of(&mut self, account: &str) -> Result<Option<PublicKey>, Fault> {
        let key = account_key(account);
        let Some(value) = self.state.tree.get(Range::Headers, &key.0)? else { return Ok(None) };
        self.of_header(account, &Item::parse(Range::Headers, &key.0, &value)?)
    }

    /// An account's owner now, and after a return. They differ if a provisional upgrade has given it away.
    pub fn now_and_after_return(&mut self, account: &str) -> Result<[Option<PublicKey>; 2], Fault> {
        let now = self.of(account)?;
        if self.reverter.is_none() {
            self.reverter = self.state.inverse()?.map(|inverse| inverse.reverter()).transpose()?;
        }
        let Some(reverter) = &mut self.reverter else { return Ok([now; 2]) };
        let key = account_key(account);
        let Some(value) = self.state.tree.get(Range::Headers, &key.0)? else { return Ok([now; 2]) };
        let (header, mut body) = (Item::parse(Range::Headers, &key.0, &value)?, Vec::new());
        if header.layout != self.state.system.layout {
            body.extend(header.body);
        } else if reverter.revert(record(&header, header.body), &mut body)?.failure.is_some() {
            return Ok([now; 2]);
        }
        Ok([now, self.in_old_layout(account, &body)?])
    }

    /// [`Self::of`] for a caller that has the account's stored header.
    pub(crate) fn of_header(&mut self, account: &str, header: &Item<'_>) -> Result<Option<PublicKey>, Fault> {
        if account == SETTINGS {
            return Ok(None);
        } else if header.layout == self.state.system.layout {
            return self.reader.owner(account, header.body);
        }
        let mut ledger = Ledger::new(self.state.stored(self.conversion.as_ref()), Block::default());
        if let Ok(converted) = ledger.get(PlaceRef { account, entry: None }) {
            return converted.map_or(Ok(None), |body| self.reader.owner(account, &body));
        }
        match ledger.halted() {
            Halted::Fault(fault) => Err(fault),
            Halted::Blocked(..) | Halted::Building(_) => self.in_old_layout(account, header.body),
        }
    }

    /// The owner in a header of the layout that the latest migration replaced.
    fn in_old_layout(&self, account: &str, body: &[u8]) -> Result<Option<PublicKey>, Fault> {
        let Some(migration) = &self.state.system.migration else { return Ok(None) };
        self.state.owner_in_body(&migration.ownership.old_reader.unwrap_or(migration.old_code), account, body)
    }
}
