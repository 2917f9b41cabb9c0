//! The outcomes of long-lived transactions, so that none runs twice.
//!
//! The receipts of a short-lived one's whole life fit in memory. These outcomes are in the state instead, so every
//! snapshot and state sync brings them along. Each stays for as long again as its life, to tell a sender what became of it.

use crate::{
    Fault, Rejection, State,
    records::{self, Changes},
};
use stepwise_state::Tree;
use stepwise_types::{
    Hash, Height, Receipt, Transaction,
    api::{Fate, TransactionStatus},
    limits::{EXPIRY_WINDOW, MAX_LIFE_BLOCKS},
};

/// A block forgets at most so many more outcomes than it adds.
const FORGOTTEN_PER_BLOCK: usize = 4096;

/// The last height whose state surely has the transaction's outcome, if it is long-lived and has run.
fn kept_through(transaction: &Transaction) -> Option<Height> {
    let life = transaction.expires.saturating_sub(transaction.starts?);
    Some(transaction.expires.saturating_add(life).saturating_add(EXPIRY_WINDOW))
}

/// Keeps the outcomes of the long-lived transactions in block `height`, and forgets some whose time is up.
pub(crate) fn record(
    changes: &mut Changes,
    tree: &Tree,
    height: Height,
    transactions: &[Transaction],
    receipts: &[Receipt],
) -> Result<(), Fault> {
    let mut added = 0;
    for (transaction, receipt) in transactions.iter().zip(receipts) {
        if let Some(through) = kept_through(transaction) {
            changes.outcome(through, height, receipt);
            added += 1;
        }
    }
    changes.forget_outcomes(tree, height, added + FORGOTTEN_PER_BLOCK)
}

impl State {
    /// Checks that the next block is in a transaction's life.
    pub(crate) fn check_life(&self, transaction: &Transaction) -> Result<(), Rejection> {
        let (next, expires) = (self.height() + 1, transaction.expires);
        match transaction.starts {
            _ if expires < next => Err(Rejection::Expired { next }),
            None if expires > next + EXPIRY_WINDOW => {
                Err(Rejection::TooEarly { latest: next + EXPIRY_WINDOW })
            }
            Some(_) if !self.rules().has_long_lives => Err(Rejection::NoLongLives),
            Some(starts) if starts > expires || expires - starts > MAX_LIFE_BLOCKS => Err(Rejection::BadLife),
            Some(starts) if starts > next => Err(Rejection::NotStarted { next }),
            _ => Ok(()),
        }
    }

    /// Whether the transaction with this `id` has run. Only reliable until it expires.
    pub(crate) fn try_has_run(&self, id: &Hash, transaction: &Transaction) -> Result<bool, Fault> {
        Ok(match kept_through(transaction) {
            Some(through) => records::outcome(&self.tree, through, id)?.is_some(),
            None => self.recent.contains(id, transaction.expires),
        })
    }

    /// The same for a pool. One that cannot be looked up counts as run, so that it is never called expired.
    pub fn has_run(&self, id: &Hash, transaction: &Transaction) -> bool {
        self.try_has_run(id, transaction).unwrap_or(true)
    }

    /// How a long-lived transaction has ended, if it has and this state still knows.
    pub fn ending_of(&self, transaction: &Transaction) -> Result<Option<TransactionStatus>, Fault> {
        let Some(through) = kept_through(transaction) else { return Ok(None) };
        let id = transaction.id(self.chain_id());
        Ok(match records::outcome(&self.tree, through, &id)? {
            Some((height, outcome)) => Some(TransactionStatus::ran(id, height, outcome)),
            None => (transaction.expires..=through)
                .contains(&self.height())
                .then(|| TransactionStatus::not_run(id, Fate::Expired)),
        })
    }
}
