//! The outcomes of long-lived transactions, so that none runs twice.
//!
//! The receipts of a short-lived one's whole life fit in memory. These outcomes are in the state instead, so every
//! snapshot and state sync brings them along. They outlast the expiry, to tell a sender what became of its transaction.
//!
//! *Copies* of a transaction differ only in their start. They are one payment, so an outcome is filed under the
//! identity that they share. Earlier protocols filed it under the id of the copy that ran.

use crate::{
    Fault, Rejection, State,
    ledger::leading,
    records::{Changes, Filed},
};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};
use stepwise_state::Tree;
use stepwise_types::{
    Hash, Height, Outcome, Receipt, Transaction,
    api::{Fate, TransactionStatus},
    limits::{EXPIRY_WINDOW, MAX_LIFE_BLOCKS, MAX_PAYMENT_LIFE_BLOCKS},
};

/// A block forgets at most so many more outcomes than it adds.
const FORGOTTEN_PER_BLOCK: usize = 4096;

/// Up to so many outcomes with one expiry are listed in memory. With more, each transaction is looked up.
const LISTED_PER_EXPIRY: u64 = 4096;

/// A search for a copy that is filed by id tries at most so many starts.
pub const SEARCHED_STARTS: usize = 256;

/// A state remembers the starts to try for so many expiries.
const REMEMBERED_EXPIRIES: usize = 1024;

/// The block in which a payment ran, and its outcome.
type Ran = (Height, Outcome);

/// The last height whose state surely has the outcome of a transaction with this life.
pub(super) fn kept_through(starts: Height, expires: Height) -> Height {
    expires.saturating_add(expires.saturating_sub(starts)).saturating_add(EXPIRY_WINDOW)
}

/// The same for the longest-lived copy that there can be.
fn kept_for_all_copies(expires: Height) -> Height {
    kept_through(expires.saturating_sub(MAX_LIFE_BLOCKS), expires)
}

/// What a state holds in memory about outcomes that are filed by identity.
#[derive(Clone, Default)]
pub(crate) struct LongLives {
    /// Whether a short-lived transaction of the next block can be a copy of one. Usually it spares each a lookup.
    may_have_short_copy: bool,
    /// If so, a [list](Filed::listed) for each expiry that it can have, once a transaction has needed that.
    expiring: Arc<[OnceLock<Option<Vec<u64>>>]>,
    /// Those of the state's own block.
    latest: Arc<[Receipt]>,
    /// Whether an earlier protocol has left any outcome that is filed by id.
    has_any_by_id: bool,
    /// What [`Copies`] has found out for each expiry.
    older_starts: Arc<Mutex<BTreeMap<Height, Arc<OlderStarts>>>>,
}

/// The starts with which a payment of one expiry may be filed by id.
struct OlderStarts {
    listed: Vec<Height>,
    /// False if there are too many to list, or if such an outcome may have been forgotten.
    are_all: bool,
}

impl LongLives {
    pub fn after(tree: &Tree, height: Height, latest: Vec<Receipt>) -> Result<Self, Fault> {
        let [first, last] = [1, 1 + EXPIRY_WINDOW].map(|ahead| kept_for_all_copies(height + ahead));
        let may_have_short_copy = Filed::ByIdentity.next_height(tree, first)?.is_some_and(|it| it <= last);
        let expiring = (0..=EXPIRY_WINDOW).filter(|_| may_have_short_copy).map(|_| OnceLock::new()).collect();
        let has_any_by_id = Filed::ById.next_height(tree, 0)?.is_some();
        Ok(Self {
            may_have_short_copy,
            expiring,
            latest: latest.into(),
            has_any_by_id,
            older_starts: Arc::default(),
        })
    }
}

/// Keeps the outcomes of the long-lived transactions in the block after `parent`, and forgets some whose time is up.
/// It gives the receipts that it has filed by identity.
pub(crate) fn record(
    changes: &mut Changes,
    parent: &State,
    transactions: &[Transaction],
    receipts: &[Receipt],
) -> Result<Vec<Receipt>, Fault> {
    let (height, mut added, mut by_identity) = (parent.height() + 1, 0, Vec::new());
    for (transaction, receipt) in transactions.iter().zip(receipts) {
        let Some(starts) = transaction.starts.filter(|_| transaction.payment_key().is_none()) else {
            continue;
        };
        added += 1;
        if let Some(id) = parent.second_name(transaction) {
            let receipt = Receipt { id, ..receipt.clone() };
            changes.outcome(Filed::ByIdentity, kept_for_all_copies(receipt.expires), height, &receipt);
            by_identity.push(receipt);
        } else {
            changes.outcome(Filed::ById, kept_through(starts, receipt.expires), height, receipt);
        }
    }
    changes.forget_outcomes(&parent.tree, height, added + FORGOTTEN_PER_BLOCK)?;
    Ok(by_identity)
}

/// Finds the outcome of whichever long-lived copy of a transaction has run.
pub struct Copies<'s> {
    state: &'s State,
    /// The last block that filed outcomes by id.
    last_by_id: Option<Height>,
}

impl Copies<'_> {
    /// How the payment has ended, if a long-lived copy of it or a repeat has run and the state still knows.
    pub fn ran(&self, transaction: &Transaction) -> Result<Option<Ran>, Fault> {
        let state = self.state;
        if transaction.payment_key().is_some() {
            return state.paid(transaction);
        }
        if let filed @ Some(_) = state.filed(transaction)? {
            return Ok(filed);
        }
        let Some(starts) = self.older_starts(transaction)? else { return Ok(None) };
        starts
            .listed
            .iter()
            .find_map(|starts| state.filed_by_id(transaction, *starts).transpose())
            .transpose()
    }

    /// Whether the rules allow only one copy, and one of an earlier protocol may have run that [`Self::ran`] misses.
    /// Only another signer than the supplied clients can have copied one that names its start, so that is let through.
    pub fn may_miss(&self, transaction: &Transaction) -> Result<bool, Fault> {
        Ok(self.state.rules().has_one_payment_identity
            && self.older_starts(transaction)?.is_some_and(|starts| !starts.are_all)
            && !transaction.names_start(self.state.chain_id()))
    }

    /// None if no earlier protocol can have run a copy.
    fn older_starts(&self, transaction: &Transaction) -> Result<Option<Arc<OlderStarts>>, Fault> {
        let (state, expires) = (self.state, transaction.expires);
        let earliest = expires.saturating_sub(MAX_LIFE_BLOCKS);
        let Some(latest) = self.last_by_id.map(|last| last.min(expires)).filter(|it| earliest <= *it) else {
            return Ok(None);
        };
        if transaction.part.is_some() {
            return Ok(None);
        }
        let remembered = &state.long_lives.older_starts;
        if let known @ Some(_) = remembered.lock().get(&expires) {
            return Ok(known.cloned());
        }
        // With an expiry, each height through which outcomes are kept gives one start.
        let [first, last] = [latest, earliest].map(|starts| kept_through(starts, expires));
        let (mut listed, mut next) = (Vec::new(), Filed::ById.next_height(&state.tree, first)?);
        while let Some(through) = next.filter(|it| *it <= last && listed.len() < SEARCHED_STARTS) {
            listed.push(earliest + (last - through));
            next = Filed::ById.next_height(&state.tree, through + 1)?;
        }
        let are_all = next.is_none_or(|through| through > last) && state.height() <= first;
        let (starts, mut remembered) = (Arc::new(OlderStarts { listed, are_all }), remembered.lock());
        if remembered.len() < REMEMBERED_EXPIRIES {
            remembered.insert(expires, starts.clone());
        }
        Ok(Some(starts))
    }
}

impl State {
    /// Checks that the next block is in a transaction's life.
    pub(crate) fn check_life(&self, transaction: &Transaction) -> Result<(), Rejection> {
        let (next, expires) = (self.height() + 1, transaction.expires);
        match transaction.starts {
            _ if transaction.part.is_some() && !self.rules().has_envelopes => Err(Rejection::NoEnvelopes),
            _ if expires < next => Err(Rejection::Expired { next }),
            None if expires > next + EXPIRY_WINDOW => {
                Err(Rejection::TooEarly { latest: next + EXPIRY_WINDOW })
            }
            Some(_) if !self.rules().has_long_lives => Err(Rejection::NoLongLives),
            Some(starts) if starts > expires || expires - starts > MAX_LIFE_BLOCKS => Err(Rejection::BadLife),
            Some(starts)
                if expires - starts > MAX_PAYMENT_LIFE_BLOCKS && transaction.payment_key().is_some() =>
            {
                Err(Rejection::PaymentLife)
            }
            Some(starts) if starts > next => Err(Rejection::NotStarted { next }),
            _ => Ok(()),
        }
    }

    /// The identity of a long-lived transaction, if the next block's rules know it by that as well as by its id.
    pub(crate) fn second_name(&self, transaction: &Transaction) -> Option<Hash> {
        (transaction.starts.is_some()
            && transaction.payment_key().is_none()
            && self.rules().has_one_payment_identity)
            .then(|| transaction.identity(self.chain_id()))
    }

    fn filed_by_id(&self, transaction: &Transaction, starts: Height) -> Result<Option<Ran>, Fault> {
        let id = transaction.id_with(Some(starts), self.chain_id());
        Filed::ById.get(&self.tree, kept_through(starts, transaction.expires), &id)
    }

    /// The outcome under the transaction's identity, or under its own id.
    fn filed(&self, transaction: &Transaction) -> Result<Option<Ran>, Fault> {
        if !self.may_have_copy(transaction) {
            return Ok(None);
        }
        let identity = transaction.identity(self.chain_id());
        let filed = Filed::ByIdentity.get(&self.tree, kept_for_all_copies(transaction.expires), &identity)?;
        match transaction.starts {
            Some(starts) if filed.is_none() && transaction.part.is_none() => {
                self.filed_by_id(transaction, starts)
            }
            _ => Ok(filed),
        }
    }

    /// False if only a transaction with the same id can have run in its place. It reads no page.
    pub fn may_have_copy(&self, transaction: &Transaction) -> bool {
        transaction.starts.is_some()
            || transaction.payment_key().is_some()
            || self.long_lives.may_have_short_copy
            || transaction.expires <= self.height()
    }

    /// False if a list shows that no copy of this transaction is filed. The id of a short-lived one is its identity.
    fn may_be_filed(
        &self,
        id: &Hash,
        Transaction { starts, expires, .. }: &Transaction,
    ) -> Result<bool, Fault> {
        let ahead = expires.checked_sub(self.height() + 1).filter(|_| starts.is_none());
        let Some(list) = ahead.and_then(|ahead| self.long_lives.expiring.get(ahead as usize)) else {
            return Ok(true);
        };
        if list.get().is_none() {
            _ = list.set(Filed::ByIdentity.listed(
                &self.tree,
                kept_for_all_copies(*expires),
                LISTED_PER_EXPIRY,
            )?);
        }
        Ok(list.wait().as_ref().is_none_or(|names| names.binary_search(&leading(id)).is_ok()))
    }

    /// Whether the next block must leave out the transaction with this `id` as a repeat.
    pub(crate) fn try_has_run(&self, id: &Hash, transaction: &Transaction) -> Result<bool, Fault> {
        let searches = self.long_lives.has_any_by_id && self.rules().keeps_payment_records;
        Ok(self.is_on_record(id, transaction)? || searches && self.try_may_repeat_older(transaction)?)
    }

    /// Whether it has run, or a copy that is found without trying starts. Only reliable until it expires.
    fn is_on_record(&self, id: &Hash, transaction: &Transaction) -> Result<bool, Fault> {
        if let Some(part) = transaction.part.as_ref().filter(|_| transaction.payment_key().is_some()) {
            return Ok(self.record_of(&part.envelope)?.is_some_and(|record| record.bars(part)));
        }
        Ok(self.has_run_lately(id, transaction)
            || self.may_be_filed(id, transaction)? && self.filed(transaction)?.is_some())
    }

    /// The part of that which is in memory. [`Copies::ran`] finds the rest.
    pub fn has_run_lately(&self, id: &Hash, transaction: &Transaction) -> bool {
        self.recent.contains(&self.second_name(transaction).unwrap_or(*id), transaction.expires)
    }

    /// The same for a pool. One that cannot be looked up counts as run, so that it is never called expired.
    pub fn has_run(&self, id: &Hash, transaction: &Transaction) -> bool {
        self.is_on_record(id, transaction).unwrap_or(true)
    }

    /// The receipts of this block's long-lived transactions, as their copies with no start would have had them.
    pub fn receipts_by_identity(&self) -> &Arc<[Receipt]> {
        &self.long_lives.latest
    }

    /// Prepares to look for copies.
    pub fn copies(&self) -> Result<Copies<'_>, Fault> {
        let last_by_id = self.last_block_under(|it| it.has_long_lives && !it.has_one_payment_identity)?;
        Ok(Copies { state: self, last_by_id })
    }

    /// Whether a copy of a transaction that has not expired may have run under an earlier protocol.
    fn try_may_repeat_older(&self, transaction: &Transaction) -> Result<bool, Fault> {
        if !self.long_lives.has_any_by_id || !self.rules().has_one_payment_identity {
            return Ok(false);
        }
        let copies = self.copies()?;
        let Some(starts) = copies.older_starts(transaction)? else { return Ok(false) };
        Ok(copies.may_miss(transaction)? || !starts.listed.is_empty() && copies.ran(transaction)?.is_some())
    }

    /// The same for a pool. One that cannot be looked up counts as such.
    pub fn may_repeat_older(&self, transaction: &Transaction) -> bool {
        self.try_may_repeat_older(transaction).unwrap_or(true)
    }

    /// How a payment has ended, if this state knows. It is `expired` if the transaction is long-lived and no long-lived
    /// copy has run. Only the blocks of its last [`EXPIRY_WINDOW`] show whether the copy with no start has. A payment id's
    /// record shows every copy.
    pub fn ending_of(&self, transaction: &Transaction) -> Result<Option<TransactionStatus>, Fault> {
        let (id, expires) = (transaction.id(self.chain_id()), transaction.expires);
        let copies = self.copies()?;
        Ok(match copies.ran(transaction)? {
            Some((height, outcome)) => Some(TransactionStatus::ran(id, height, outcome)),
            None if copies.may_miss(transaction)? => None,
            None if expires <= self.height() && self.has_record_for(transaction)? => {
                Some(TransactionStatus::not_run(id, Fate::Expired))
            }
            None => (transaction.starts.or(transaction.payment_key().map(|_| *transaction.life().start())))
                .filter(|starts| (expires..=kept_through(*starts, expires)).contains(&self.height()))
                .map(|_| TransactionStatus::not_run(id, Fate::Expired)),
        })
    }
}
