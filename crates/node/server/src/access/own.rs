//! Tells whether a transaction is a member's own. The node files outcomes by id alone.

use crate::{App, refusal::Refusal};
use parking_lot::Mutex;
use std::{
    collections::HashSet,
    hash::{BuildHasher, RandomState},
    mem,
};
use stepwise_chain::{Error, History};
use stepwise_types::{
    Hash, Height, PublicKey, Receipts,
    api::{Fate, TransactionStatus},
};

/// At least so many transactions are remembered, in about 20 MB.
const REMEMBERED: usize = 900_000;

/// The transactions that members have lately sent to this node in their own names, as keyed hashes.
#[derive(Default)]
pub struct Sent {
    key: RandomState,
    /// The newer ones, and the older ones.
    generations: Mutex<[HashSet<u64>; 2]>,
}

impl Sent {
    pub fn note(&self, member: &PublicKey, id: &Hash) {
        let [newer, older] = &mut *self.generations.lock();
        if newer.len() == REMEMBERED {
            *older = mem::take(newer);
        }
        newer.insert(self.key.hash_one((member, id)));
    }

    fn has(&self, member: &PublicKey, id: &Hash) -> bool {
        let mark = self.key.hash_one((member, id));
        self.generations.lock().iter().any(|marks| marks.contains(&mark))
    }

    /// The receipts of a block: all, or `only` those of one member's transactions, with no postings.
    pub fn receipts(
        history: &History,
        height: Height,
        only: Option<PublicKey>,
    ) -> Result<Option<Receipts>, Error> {
        let Some(receipts) = history.receipts(height)? else { return Ok(None) };
        let Some(member) = only else { return Ok(Some(receipts)) };
        let Some(block) = history.block(height)? else { return Ok(None) };
        let pairs = block.body.transactions.iter().zip(receipts.list);
        let list = pairs.filter(|(sent, _)| sent.signer == member).map(|(_, receipt)| receipt).collect();
        Ok(Some(Receipts { list, ..Receipts::default() }))
    }
}

impl App {
    /// The status as `member` may see it: `unknown`, unless the transaction is known to be its own.
    pub async fn own_status(
        &self,
        member: PublicKey,
        status: TransactionStatus,
    ) -> Result<TransactionStatus, Refusal> {
        let id = status.id;
        let is_own = match status.height {
            _ if self.sent.has(&member, &id) => true,
            None => false,
            Some(height) => {
                let history = self.node.history()?;
                let own = self
                    .limits
                    .turns_for(&self.limits.blocks, &history, height)
                    .read(&self.node, move || Sent::receipts(&history, height, Some(member)));
                own.await?.iter().flatten().any(|receipt| receipt.id == id)
            }
        };
        Ok(if is_own { status } else { TransactionStatus::not_run(id, Fate::Unknown) })
    }
}
