//! Keeps the blocks that the feed has lately read, since many pages and readers share each.

use parking_lot::Mutex;
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};
use stepwise_chain::{Error, History};
use stepwise_engine::{Fault, Owners, State};
use stepwise_types::{
    Hash, Header, PublicKey,
    api::{CallOrigin, RanCall},
};

/// The latest block to be read is kept whatever its size.
const KEPT_BYTES: usize = 64 << 20;
const KEPT_BLOCKS: usize = 64;
const KEPT_OWNERS: usize = 200_000;

/// An account's owner now, and after a return.
pub type BothOwners = [Option<PublicKey>; 2];

/// A block's calls.
pub struct Listing {
    pub calls: Vec<RanCall>,
    /// Whether it is older than protocol 4 and has calls of a correction, which are left out.
    pub hides_correction: bool,
    bytes: usize,
}

#[derive(Default)]
pub struct Cache {
    /// By their hashes, the least recently used first.
    blocks: Mutex<VecDeque<(Hash, Arc<Listing>)>>,
    /// The owners of accounts, and the block after which they were.
    owners: Mutex<(Hash, HashMap<String, BothOwners>)>,
}

impl Cache {
    /// The calls of a block that `state` has reached, unless it is pruned.
    pub fn block(
        &self,
        state: &State,
        history: &History,
        header: &Header,
    ) -> Result<Option<Arc<Listing>>, Error> {
        let hash = header.hash();
        let kept =
            self.blocks.lock().iter().find(|(its, _)| *its == hash).map(|(_, listing)| listing.clone());
        let listing = match kept {
            Some(listing) => listing,
            None => {
                let Some((block, receipts)) =
                    history.block(header.height)?.zip(history.receipts(header.height)?)
                else {
                    return Ok(None);
                };
                let (posted, mut calls) = (receipts.postings.0.len(), state.calls_of(block, receipts)?);
                let is_hidden =
                    |it: &mut RanCall| it.origin == CallOrigin::Correction && it.postings.is_none();
                let hides_correction = calls.extract_if(.., is_hidden).count() > 0;
                let bytes =
                    posted + size_of_val(&*calls) + calls.iter().map(|it| it.call.len()).sum::<usize>();
                Arc::new(Listing { calls, hides_correction, bytes })
            }
        };
        let mut blocks = self.blocks.lock();
        blocks.retain(|(its, _)| *its != hash);
        while blocks.len() >= KEPT_BLOCKS || blocks.iter().map(|(_, it)| it.bytes).sum::<usize>() > KEPT_BYTES
        {
            blocks.pop_front();
        }
        blocks.push_back((hash, listing.clone()));
        Ok(Some(listing))
    }

    /// An account's owners after the block `latest`, whose state `owners` reads.
    pub fn owners(&self, latest: Hash, owners: &mut Owners<'_>, account: &str) -> Result<BothOwners, Fault> {
        if let (its, known) = &*self.owners.lock()
            && let Some(owner) = known.get(account).filter(|_| *its == latest)
        {
            return Ok(*owner);
        }
        let owner = owners.now_and_after_return(account)?;
        let (its, known) = &mut *self.owners.lock();
        if std::mem::replace(its, latest) != latest || known.len() >= KEPT_OWNERS {
            known.clear();
        }
        known.insert(account.to_owned(), owner);
        Ok(owner)
    }
}
