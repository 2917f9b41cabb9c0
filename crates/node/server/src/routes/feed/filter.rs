//! Chooses the calls and postings that a reader has asked for, and may see.

use super::{Cache, cache::BothOwners};
use crate::{App, owners::Upgrades};
use serde_json::Value;
use std::sync::Arc;
use stepwise_chain::{Epochs, Error, History};
use stepwise_engine::{Fault, Owners, QueryError, State};
use stepwise_types::{
    Hash, Height, PublicKey,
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

impl Subject {
    fn goes_by_owners(&self) -> bool {
        self.reader.or(self.owner).is_some()
    }

    /// What a filter for it must know of the upgrades before protocol 6, for the blocks from `first` on. The chain's
    /// losses are in `epochs`.
    pub fn upgrades(
        &self,
        app: &App,
        (state, history, epochs): (&State, &History, &Epochs),
        first: Height,
    ) -> Result<Arc<Upgrades>, Error> {
        let shared_until = epochs.losses().iter().map(|loss| loss.end()).min().unwrap_or(Height::MAX);
        if self.goes_by_owners() {
            app.owners.upgrades(state, history, shared_until, first)
        } else {
            Ok(Arc::default())
        }
    }
}

/// A subject, in one state. A posting counts as that of whoever owned its account in its block.
pub struct Filter<'a> {
    subject: Subject,
    cache: &'a Cache,
    latest: Hash,
    owners: Owners<'a>,
    state: &'a State,
    upgrades: &'a Upgrades,
    /// Whether a call has ever changed an owner.
    has_former_owners: bool,
    /// Whether an upgrade under protocol 6 may have.
    has_handovers: bool,
    /// The block whose calls it is choosing from.
    height: Height,
    /// Whether the module has any, once it has been asked.
    has_aliases: Option<bool>,
}

impl<'a> Filter<'a> {
    /// Refuses a member alike whether the account is another's or absent.
    pub fn new(
        mut subject: Subject,
        state: &'a State,
        upgrades: &'a Upgrades,
        cache: &'a Cache,
    ) -> Result<Result<Self, Problem>, Fault> {
        let mut owners = state.owners()?;
        if let Some(account) = subject.account.as_ref().filter(|_| subject.reader.is_some())
            && owners.of(account)? != subject.reader
        {
            return Ok(Err(Problem::new(Cause::Forbidden, "the member owns no account with this id")));
        }
        subject.owner = subject.reader.or(subject.owner);
        Ok(Ok(Self {
            subject,
            cache,
            latest: state.header().hash(),
            owners,
            state,
            upgrades,
            has_former_owners: state.has_former_owners()?,
            has_handovers: state.has_handovers()?,
            height: state.height(),
            has_aliases: None,
        }))
    }

    /// Whether it lets everything through.
    pub fn is_open(&self) -> bool {
        self.subject.account.is_none() && self.subject.owner.is_none()
    }

    /// The member to whose accounts it is narrowed, unless it is narrowed to one account.
    pub fn owner(&self) -> Option<PublicKey> {
        self.subject.owner.filter(|_| self.subject.account.is_none())
    }

    /// Refuses a question about the blocks from `first` on if their owners are unknown, or if the reader's account was another's.
    pub fn covers(&self, first: Height) -> Result<Result<(), Problem>, Fault> {
        let Subject { account, owner: member @ Some(_), .. } = &self.subject else { return Ok(Ok(())) };
        let changes = account.as_ref().map(|it| self.changes_of(it)).transpose()?.unwrap_or_default();
        Ok(match changes.into_iter().rfind(|(_, former)| former != member) {
            Some((since, _)) if first < since => {
                let detail =
                    format!("the member has owned this account only from block {since} on; start there");
                Err(Problem::new(Cause::ChangedHands, detail))
            }
            _ => self.upgrades.are_known_from(first),
        })
    }

    /// Turns to a block of the feed. Unless the reader `is_warned`, it stops at one that changes the member's accounts.
    pub fn enter(&mut self, height: Height, is_warned: bool) -> Result<Result<(), Problem>, Fault> {
        self.height = height;
        if let refusal @ Err(_) = self.covers(height)?
            && (self.subject.reader.is_some() || !is_warned)
        {
            return Ok(refusal);
        }
        let Some(member) = self.owner() else { return Ok(Ok(())) };
        if is_warned {
            return Ok(self.await_correction(height));
        }
        if self.state.is_listing_handovers_of(height)? {
            let detail = format!(
                "the upgrade in block {height} changes owners, and its sweep has yet to pass every account"
            );
            return Ok(Err(Problem::new(Cause::NotYet, detail)));
        }
        let is_by_upgrade = self.is_moved_by_upgrade(member)?;
        Ok(if is_by_upgrade && self.state.system().provisional().is_some_and(|it| it.enacted_at <= height) {
            Err(undecided(height))
        } else if is_by_upgrade || self.state.changed_accounts_of(&member, height)? {
            let detail = format!(
                "block {height} gives an account to this member, or takes one from it, and no posting shows its balance. Start a \
                 copy of the member's balances again from later ones. To read on all the same, give past_corrections=true"
            );
            Err(Problem::new(Cause::ChangedHands, detail))
        } else {
            Ok(())
        })
    }

    /// Whether an upgrade in the present block has given the member an account or taken one, and nothing has undone that.
    fn is_moved_by_upgrade(&mut self, member: PublicKey) -> Result<bool, Fault> {
        let (state, upgrades) = (self.state, self.upgrades);
        let compared = upgrades.moved_in(self.height).map(|(account, former)| Ok((account.clone(), *former)));
        let listed = self.has_handovers.then(|| state.handed_over(&member, self.height));
        for moved in compared.chain(listed.into_iter().flatten()) {
            let (account, former) = moved?;
            if (former == Some(member)) != self.wants(&account)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// No correction will stop a reader that is warned, so it must not read by owners that an unfinished one may change.
    fn await_correction(&self, height: Height) -> Result<(), Problem> {
        match &self.state.system().correction {
            Some(correction) if !correction.is_settled() && correction.terms.enactment_height <= height => {
                Err(Problem::new(
                    Cause::Parked,
                    "a correction may yet change who owns an account; wait for its end",
                ))
            }
            _ => Ok(()),
        }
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

    /// Whether a correction among `calls`, which ran under `code`, changes which accounts it lets through, or may do so.
    pub fn corrects_owners(&mut self, code: &Hash, calls: &[RanCall]) -> Result<bool, Fault> {
        let member @ Some(_) = self.owner() else { return Ok(false) };
        let corrections = calls.iter().filter(|call| call.origin == CallOrigin::Correction);
        for CorrectedHeader { account, wrong, right } in
            corrections.flat_map(|it| CorrectedHeader::all_in(&it.call))
        {
            let changes = match self.state.owner_in_body(code, &account, &wrong)? == member {
                true => self.state.owner_in_body(code, &account, &right)? != member,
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
        postings.next().map_or(Ok(self.subject.owner.is_none()), |posting| self.may_know_of(posting.account))
    }

    /// Whether a member's feed may tell what a conversion takes from an account. It is the same whoever reads it.
    pub fn may_know_of(&mut self, account: &str) -> Result<bool, Fault> {
        let member @ Some(_) = self.subject.owner else { return Ok(true) };
        Ok(self.owners_of(account)?.contains(&member))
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

    /// An account's owner in the present block, and after a return.
    fn owners_of(&mut self, id: &str) -> Result<BothOwners, Fault> {
        self.owners_in(self.height, id)
    }

    /// The same in any block. A correction or a return is no change of owner, since it takes one back.
    pub fn owners_in(&mut self, height: Height, id: &str) -> Result<BothOwners, Fault> {
        match self.changes_of(id)?.into_iter().find(|(since, _)| height < *since) {
            Some((_, former)) => Ok([former; 2]),
            None => self.cache.owners(self.latest, &mut self.owners, id),
        }
    }

    /// The blocks from which an account had a new owner, in order, each with the one before. It is nobody's in a block whose
    /// calls move it, since some of those are the business of one member, and some of the other.
    fn changes_of(&self, id: &str) -> Result<Vec<(Height, Option<PublicKey>)>, Fault> {
        let mut changes = Vec::from_iter(self.upgrades.former_owners(id));
        if self.has_handovers {
            changes.extend(self.state.handovers_of(id)?);
        }
        if self.has_former_owners {
            let by_calls = self.state.former_owners(id)?.into_iter();
            changes.extend(by_calls.flat_map(|(height, former)| [(height, former), (height + 1, None)]));
            changes.sort_by_key(|(since, _)| *since);
        }
        Ok(changes)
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
        self.height = call.height;
        for posting in call.postings.iter().flatten() {
            if self.is_undecided(&posting.account)? {
                return Ok(Err(undecided(call.height)));
            }
        }
        let is_signer = self.is_signer(call.signer);
        match call.narrow(self, self.subject.reader, is_signer) {
            Ok(()) => Ok(Ok(is_signer || call.postings.as_ref().is_some_and(|it| !it.is_empty()))),
            Err(QueryError::Fault(fault)) => Err(fault),
            // The account may be a third party's, so neither refusal names it.
            Err(QueryError::Rejected(_)) => {
                let detail = format!(
                    "the module's query `account_ids` fails for a name in a call of block {}, so it cannot tell which part \
                     of that call concerns this reader. The module needs an upgrade",
                    call.height
                );
                Ok(Err(Problem::new(Cause::Pruned, detail)))
            }
            Err(_) => {
                let detail =
                    format!("a call in block {} names an account that is not converted yet", call.height);
                Ok(Err(Problem::new(Cause::Parked, detail)))
            }
        }
    }
}

fn undecided(height: Height) -> Problem {
    let detail = format!(
        "block {height} concerns an account whose owner the provisional upgrade has changed. It waits until the operators \
         return or confirm"
    );
    Problem::new(Cause::Parked, detail)
}

impl Accounts for Filter<'_> {
    type Error = QueryError;

    fn is_wanted(&mut self, id: &str) -> Result<bool, QueryError> {
        Ok(self.wants(id)?)
    }

    fn party_fields(&mut self, call: &Value, is_signed: bool) -> Result<PartyFields, QueryError> {
        Ok(self.owners.party_fields(call, is_signed)?)
    }

    fn behind(&mut self, text: &str) -> Result<Result<Vec<String>, QueryError>, QueryError> {
        if self.has_aliases.is_none() {
            self.has_aliases = Some(self.state.has_aliases()?);
        }
        if self.has_aliases == Some(false) {
            return Ok(Ok(Vec::new()));
        }
        match self.state.account_ids(text) {
            unknown @ Err(QueryError::Rejected(_)) => Ok(unknown),
            answer => answer.map(Ok),
        }
    }
}
