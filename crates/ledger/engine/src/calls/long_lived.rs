//! The outcomes of long-lived transactions, so that none runs twice.
//!
//! The receipts of a short-lived one's whole life fit in memory. These outcomes are in the state instead, so every
//! snapshot and state sync brings them along. They outlast the expiry, to tell a sender what became of its transaction.
//!
//! *Copies* of a transaction differ only in their start. They are one payment, so an outcome is filed under the
//! identity that they share. Earlier protocols filed it under the id of the copy that ran.

use super::{CALLS_PER_THREAD, older_outcomes::OlderOutcomes};
use crate::{
    Fault, Rejection, State,
    ledger::leading,
    records::{Changes, Filed},
};
use parking_lot::Mutex;
use rayon::prelude::*;
use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
};
use stepwise_state::Tree;
use stepwise_types::{
    Hash, Height, Outcome, Receipt, Transaction,
    api::{Fate, TransactionStatus},
    limits::{EXPIRY_WINDOW, MAX_CALL_BYTES, MAX_LIFE_BLOCKS, MAX_PAYMENT_LIFE_BLOCKS},
};

/// A block forgets at most so many more outcomes than it adds.
const FORGOTTEN_PER_BLOCK: usize = 4096;

/// Up to so many outcomes with one expiry are listed in memory. With more, each transaction is looked up.
const LISTED_PER_EXPIRY: u64 = 4096;

/// A block tries at most so many starts for a copy that is filed by id.
pub const SEARCHED_STARTS: usize = 256;

/// A pool tries more for a shorter call. It hashes up to as many bytes as a block does for the longest.
pub const SEARCHED_BYTES: usize = SEARCHED_STARTS * MAX_CALL_BYTES;

/// A state remembers the starts to try for so many expiries.
const REMEMBERED_EXPIRIES: usize = 1024;

/// The block in which a payment ran, and its outcome.
type Ran = (Height, Outcome);

/// What a thorough search for a payment's copies has found.
#[derive(Debug, PartialEq)]
pub enum Searched {
    /// One has run.
    Ran(Ran),
    /// No long-lived one has, as far as the state shows.
    NotOnRecord,
    /// A copy may have run before protocol 6. There are too many starts to try, or its outcome may be forgotten.
    Unknown,
}

impl Searched {
    /// The block and the outcome, if a copy was found.
    pub fn ran(self) -> Option<Ran> {
        match self {
            Self::Ran(ran) => Some(ran),
            Self::NotOnRecord | Self::Unknown => None,
        }
    }
}

/// The last height whose state surely has the outcome of a transaction with this life.
pub(super) fn kept_through(starts: Height, expires: Height) -> Height {
    expires.saturating_add(expires.saturating_sub(starts)).saturating_add(EXPIRY_WINDOW)
}

/// The start of a transaction with this expiry whose outcome is kept `through` that height.
fn start_of(through: Height, expires: Height) -> Height {
    expires.saturating_sub(through.saturating_sub(kept_through(expires, expires)))
}

/// The last such height for the longest-lived copy that there can be.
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
    /// The index of those outcomes, once a search has needed it.
    older_outcomes: Arc<Mutex<Option<Arc<OlderOutcomes>>>>,
}

/// The starts with which a payment of one expiry may be filed by id.
struct OlderStarts {
    /// The heights through which its outcome may be kept. Each gives one start.
    kept: RangeInclusive<Height>,
    /// The latest few.
    listed: Vec<Height>,
    are_all: bool,
}

impl LongLives {
    pub fn after(
        parent: Option<&State>,
        tree: &Tree,
        height: Height,
        latest: Vec<Receipt>,
    ) -> Result<Self, Fault> {
        let [first, last] = [1, 1 + EXPIRY_WINDOW].map(|ahead| kept_for_all_copies(height + ahead));
        let may_have_short_copy = Filed::ByIdentity.next_height(tree, first)?.is_some_and(|it| it <= last);
        let expiring = (0..=EXPIRY_WINDOW).filter(|_| may_have_short_copy).map(|_| OnceLock::new()).collect();
        let has_any_by_id = Filed::ById.next_height(tree, 0)?.is_some();
        let same_table = parent.filter(|it| has_any_by_id && it.rules().has_one_payment_identity);
        Ok(Self {
            may_have_short_copy,
            expiring,
            latest: latest.into(),
            has_any_by_id,
            older_starts: Arc::default(),
            older_outcomes: same_table.map(|it| it.long_lives.older_outcomes.clone()).unwrap_or_default(),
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
    /// How the payment has ended, if a long-lived copy of it or a repeat has run and a few lookups find that.
    pub fn ran(&self, transaction: &Transaction) -> Result<Option<Ran>, Fault> {
        if transaction.payment_key().is_some() {
            return self.state.paid(transaction);
        }
        if let filed @ Some(_) = self.state.filed(transaction)? {
            return Ok(filed);
        }
        self.ran_with_listed_start(transaction)
    }

    /// The same with every start, if the rules allow only one copy.
    pub fn search(&self, transaction: &Transaction) -> Result<Searched, Fault> {
        let state = self.state;
        let starts = match state.rules().has_one_payment_identity {
            true => self.older_starts(transaction)?,
            false => None,
        };
        let is_indexed = starts.as_ref().is_some_and(|starts| !starts.are_all);
        let found = if is_indexed { state.filed(transaction)? } else { self.ran(transaction)? };
        match (found, starts) {
            (Some(ran), _) => Ok(Searched::Ran(ran)),
            (None, Some(starts)) if is_indexed => self.search_index(transaction, &starts.kept),
            (None, Some(starts)) if state.height() > *starts.kept.start() => Ok(Searched::Unknown),
            (None, _) => Ok(Searched::NotOnRecord),
        }
    }

    fn ran_with_listed_start(&self, transaction: &Transaction) -> Result<Option<Ran>, Fault> {
        let Some(starts) = self.older_starts(transaction)? else { return Ok(None) };
        let index = self.state.long_lives.older_outcomes.try_lock().and_then(|known| known.clone());
        // It only spares lookups, and is of no use if it may have missed outcomes that this state has.
        let index = index.filter(|index| index.height <= *starts.kept.start());
        let may_be_filed = |starts: &&Height| {
            index.as_ref().is_none_or(|index| {
                let through = kept_through(**starts, transaction.expires);
                let id = transaction.id_with(Some(**starts), self.state.chain_id());
                index.kept_through(through..=through).iter().any(|group| index.may_have(group, &id))
            })
        };
        let filed = |starts: &Height| self.state.filed_by_id(transaction, *starts).transpose();
        starts.listed.iter().filter(may_be_filed).find_map(filed).transpose()
    }

    fn search_index(
        &self,
        transaction: &Transaction,
        kept: &RangeInclusive<Height>,
    ) -> Result<Searched, Fault> {
        let (state, index) = (self.state, self.older_outcomes()?);
        let groups = index.kept_through(kept.clone()).iter();
        let mut possible = groups
            .map(|group| (start_of(group.through, transaction.expires), group))
            .filter(|(starts, group)| *starts <= group.last_ran);
        let most = SEARCHED_STARTS.max(SEARCHED_BYTES / transaction.encoded_size());
        for (starts, group) in possible.by_ref().take(most) {
            if index.may_have(group, &transaction.id_with(Some(starts), state.chain_id()))
                && let Some(ran) = state.filed_by_id(transaction, starts)?
            {
                return Ok(Searched::Ran(ran));
            }
        }
        let is_sure = possible.next().is_none() && state.height().max(index.height) <= *kept.start();
        Ok(if is_sure { Searched::NotOnRecord } else { Searched::Unknown })
    }

    fn older_outcomes(&self) -> Result<Arc<OlderOutcomes>, Fault> {
        let mut known = self.state.long_lives.older_outcomes.lock();
        if let Some(index) = &*known {
            return Ok(index.clone());
        }
        Ok(known.insert(Arc::new(OlderOutcomes::read(&self.state.tree, self.state.height())?)).clone())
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
        let [first, last] = [latest, earliest].map(|starts| kept_through(starts, expires));
        let (mut listed, mut next) = (Vec::new(), Filed::ById.next_height(&state.tree, first)?);
        while let Some(through) = next.filter(|it| *it <= last && listed.len() < SEARCHED_STARTS) {
            listed.push(start_of(through, expires));
            next = Filed::ById.next_height(&state.tree, through + 1)?;
        }
        let are_all = next.is_none_or(|through| through > last);
        let starts = Arc::new(OlderStarts { kept: first..=last, listed, are_all });
        let mut remembered = remembered.lock();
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
        Ok(self.is_on_record(id, transaction)? || searches && self.repeats_listed(transaction)?)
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

    /// Whether the few starts that a block tries show that a copy has run under an earlier protocol.
    fn repeats_listed(&self, transaction: &Transaction) -> Result<bool, Fault> {
        Ok(self.copies()?.ran_with_listed_start(transaction)?.is_some())
    }

    /// Whether the rules allow only one copy of a payment, but let a block hold one that has run under an earlier protocol.
    pub fn lets_older_copies_run(&self) -> bool {
        let rules = self.rules();
        self.long_lives.has_any_by_id && rules.has_one_payment_identity && !rules.keeps_payment_records
    }

    /// Whether the search that later protocols make in a block finds such a copy among these `transactions`.
    pub fn finds_older_copy(&self, transactions: &[Transaction]) -> Result<bool, Fault> {
        let alone = transactions.par_iter().with_min_len(CALLS_PER_THREAD).filter(|it| it.part.is_none());
        let found = alone.map(|it| self.repeats_listed(it)).find_first(|it| !matches!(it, Ok(false)));
        found.unwrap_or(Ok(false))
    }

    /// Whether a copy of a transaction that has not expired may have run under an earlier protocol. One that cannot be
    /// looked up counts as such.
    pub fn may_repeat_older(&self, transaction: &Transaction) -> bool {
        let search = || {
            let copies = self.copies()?;
            let is_possible = copies.older_starts(transaction)?.is_some_and(|it| !it.listed.is_empty());
            Ok::<_, Fault>(is_possible && copies.search(transaction)? != Searched::NotOnRecord)
        };
        self.long_lives.has_any_by_id && self.rules().has_one_payment_identity && search().unwrap_or(true)
    }

    /// How a payment has ended, if this state knows. It is `expired` if the transaction is long-lived and no long-lived
    /// copy has run. Only the blocks of its last [`EXPIRY_WINDOW`] show whether the copy with no start has. A payment id's
    /// record shows every copy.
    pub fn ending_of(&self, transaction: &Transaction) -> Result<Option<TransactionStatus>, Fault> {
        let (id, expires) = (transaction.id(self.chain_id()), transaction.expires);
        Ok(match self.copies()?.search(transaction)? {
            Searched::Ran((height, outcome)) => Some(TransactionStatus::ran(id, height, outcome)),
            Searched::Unknown => None,
            Searched::NotOnRecord if expires <= self.height() && self.has_record_for(transaction)? => {
                Some(TransactionStatus::not_run(id, Fate::Expired))
            }
            Searched::NotOnRecord => {
                (transaction.starts.or(transaction.payment_key().map(|_| *transaction.life().start())))
                    .filter(|starts| (expires..=kept_through(*starts, expires)).contains(&self.height()))
                    .map(|_| TransactionStatus::not_run(id, Fate::Expired))
            }
        })
    }
}
