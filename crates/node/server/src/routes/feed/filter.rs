//! Chooses the calls and postings that a reader has asked for, and may see.

use super::Cache;
use stepwise_engine::{Fault, Owners, State};
use stepwise_types::{
    Hash, PublicKey,
    api::{Cause, FinalCall, Problem},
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
        Ok(Ok(Self { subject, cache, latest: state.header().hash(), owners }))
    }

    /// Whether it lets everything through.
    pub fn is_open(&self) -> bool {
        self.subject.account.is_none() && self.subject.owner.is_none()
    }

    /// The member to whose accounts it is narrowed, unless it is narrowed to one account.
    pub fn owner(&self) -> Option<PublicKey> {
        self.subject.owner.filter(|_| self.subject.account.is_none())
    }

    fn wants(&mut self, account: &str) -> Result<bool, Fault> {
        Ok(match (&self.subject.account, self.subject.owner) {
            (Some(wanted), _) => wanted == account,
            (None, None) => true,
            (None, owner) => self.cache.owner(self.latest, &mut self.owners, account)? == owner,
        })
    }

    /// Narrows a call, and says whether it concerns the subject.
    pub fn keeps(&mut self, call: &mut FinalCall) -> Result<bool, Fault> {
        if self.is_open() {
            return Ok(true);
        }
        let (reader, mut fault) = (self.subject.reader, None);
        let is_signer = self.subject.account.is_none() && call.signer == self.subject.owner;
        call.narrow(
            |account| self.wants(account).map_err(|error| fault = Some(error)) == Ok(true),
            reader,
            is_signer,
        );
        fault.map_or(Ok(is_signer || call.postings.as_ref().is_some_and(|it| !it.is_empty())), Err)
    }
}
