//! Chooses the calls and postings that a reader has asked for, and may see.

use super::{Cache, cache::BothOwners};
use serde_json::Value;
use stepwise_engine::{Fault, Owners, QueryError, State};
use stepwise_types::{
    Hash, PublicKey,
    api::{Accounts, CallOrigin, Cause, FinalCall, PartyFields, Problem, RanCall},
    correction::CorrectedHeader,
};

/// What a request is about.
#[derive(Clone, Default)]
pub struct Subject {
    /// Only the calls that post to this account.
    pub account: Option<String>,
    /// Only the calls that post to this member's accounts, or that it signed.
    pub owner: Option<PublicKey>,
    /// The member that asks, unless the client may see everything.
    pub reader: Option<PublicKey>,
}

/// A subject, in one state. An account's whole history counts as that of its present owner.
pub struct Filter<'a> {
    subject: Subject,
    cache: &'a Cache,
    latest: Hash,
    owners: Owners<'a>,
    state: &'a State,
    /// Whether the module has any, once it has been asked.
    has_aliases: Option<bool>,
}

impl<'a> Filter<'a> {
    /// Refuses a member alike whether the account is another's or absent.
    pub fn new(
        mut subject: Subject,
        state: &'a State,
        cache: &'a Cache,
    ) -> Result<Result<Self, Problem>, Fault> {
        let mut owners = state.owners()?;
        if let Some(account) = subject.account.as_ref().filter(|_| subject.reader.is_some())
            && owners.of(account)? != subject.reader
        {
            return Ok(Err(Problem::new(Cause::Forbidden, "the member owns no account with this id")));
        }
        subject.owner = subject.reader.or(subject.owner);
        Ok(Ok(Self { subject, cache, latest: state.header().hash(), owners, state, has_aliases: None }))
    }

    /// Whether it lets everything through.
    pub fn is_open(&self) -> bool {
        self.subject.account.is_none() && self.subject.owner.is_none()
    }

    /// The member to whose accounts it is narrowed, unless it is narrowed to one account.
    pub fn owner(&self) -> Option<PublicKey> {
        self.subject.owner.filter(|_| self.subject.account.is_none())
    }

    /// Whether it would keep a call. That takes far less work than making the call that it narrows.
    pub fn concerns(&mut self, call: &RanCall) -> Result<bool, Fault> {
        if self.is_open() || self.is_signer(call.signer) {
            return Ok(true);
        }
        for posting in call.postings.iter().flat_map(|it| it.iter(&call.call).flatten()) {
            if self.wants(posting.account)? || self.is_undecided(posting.account)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a correction among `calls` changes which accounts it lets through, or may do so.
    pub fn changes_hands(&mut self, calls: &[RanCall]) -> Result<bool, Fault> {
        let member @ Some(_) = self.owner() else { return Ok(false) };
        let corrections = calls.iter().filter(|call| call.origin == CallOrigin::Correction);
        for CorrectedHeader { account, wrong, right } in
            corrections.flat_map(|it| CorrectedHeader::all_in(&it.call))
        {
            let changes = match self.owners.of_body(&account, &wrong)? == member {
                true => self.owners.of_body(&account, &right)? != member,
                false => self.wants(&account)?,
            };
            if changes {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the reader may know that a conversion took place. That an account gave money tells of its balance.
    pub fn may_count(&mut self, conversion: &RanCall) -> Result<bool, Fault> {
        let mut postings = conversion.postings.iter().flat_map(|it| it.iter(&conversion.call).flatten());
        postings.next().map_or(Ok(self.subject.reader.is_none()), |posting| self.may_know_of(posting.account))
    }

    /// Whether the reader may know what a conversion takes from an account.
    pub fn may_know_of(&mut self, account: &str) -> Result<bool, Fault> {
        let Some(reader) = self.subject.reader else { return Ok(true) };
        Ok(self.owners_of(account)?.contains(&Some(reader)))
    }

    fn is_signer(&self, signer: Option<PublicKey>) -> bool {
        self.subject.account.is_none() && signer == self.subject.owner
    }

    fn wants(&mut self, id: &str) -> Result<bool, Fault> {
        Ok(match (&self.subject.account, self.subject.owner) {
            (Some(wanted), _) => wanted == id,
            (None, None) => true,
            (None, owner) => self.owners_of(id)?[0] == owner,
        })
    }

    fn owners_of(&mut self, id: &str) -> Result<BothOwners, Fault> {
        self.cache.owners(self.latest, &mut self.owners, id)
    }

    /// Whether a return from the provisional upgrade would give the account to the member, or take it away.
    fn is_undecided(&mut self, id: &str) -> Result<bool, Fault> {
        let member @ Some(_) = self.state.system().provisional().and(self.owner()) else { return Ok(false) };
        let [now, returned] = self.owners_of(id)?;
        Ok((now == member) != (returned == member))
    }

    /// Narrows a call, and says whether it concerns the subject.
    pub fn keeps(&mut self, call: &mut FinalCall) -> Result<Result<bool, Problem>, Fault> {
        if self.is_open() {
            return Ok(Ok(true));
        }
        for posting in call.postings.iter().flatten() {
            if self.is_undecided(&posting.account)? {
                let detail = format!(
                    "a call in block {} posts to an account whose owner the provisional upgrade has changed. It waits \
                     until the operators return or confirm",
                    call.height
                );
                return Ok(Err(Problem::new(Cause::Parked, detail)));
            }
        }
        let is_signer = self.is_signer(call.signer);
        match call.narrow(self, self.subject.reader, is_signer) {
            Ok(()) => Ok(Ok(is_signer || call.postings.as_ref().is_some_and(|it| !it.is_empty()))),
            Err(QueryError::Fault(fault)) => Err(fault),
            // The account may be a third party's, so it is not named.
            Err(_) => {
                let detail =
                    format!("a call in block {} names an account that is not converted yet", call.height);
                Ok(Err(Problem::new(Cause::Parked, detail)))
            }
        }
    }
}

impl Accounts for Filter<'_> {
    type Error = QueryError;

    fn is_wanted(&mut self, id: &str) -> Result<bool, QueryError> {
        Ok(self.wants(id)?)
    }

    fn party_fields(&mut self, call: &Value, is_signed: bool) -> Result<PartyFields, QueryError> {
        Ok(self.owners.party_fields(call, is_signed)?)
    }

    fn behind(&mut self, text: &str) -> Result<Vec<String>, QueryError> {
        if self.has_aliases.is_none() {
            self.has_aliases = Some(self.state.account_ids("")?.is_some());
        }
        let ids = if self.has_aliases == Some(true) { self.state.account_ids(text)? } else { None };
        Ok(ids.unwrap_or_default())
    }
}
