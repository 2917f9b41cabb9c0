//! Making sure of a later state before a node gives up its own.
//!
//! If no honest node has a later state, a recovery needs this one. A few peers may all be Byzantine, and serve any part
//! of theirs but the last. So unless over a third of all peers offer one, it is fetched whole, beside the node's own.

use super::{Peers, Transfer, download::Depth, intake::Sink, recall::Recalled};
use crate::{Data, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use stepwise_engine::State;
use stepwise_state::{Importer, Tree};
use stepwise_trust::Sealed;
use stepwise_types::{Height, encode};

/// Shows that a node will get a later state.
pub enum Supply {
    /// So many peers offer one that one of them is honest. [`Peers::sync`] fetches it.
    Offered,
    /// The node has all of it. [`Peers::adopt`] puts it in the place of its own.
    Fetched(Box<Fetched>),
}

/// A state, and the blocks that go with it.
pub struct Fetched {
    sealed: Sealed,
    tree: Tree,
    blocks: Vec<Recalled>,
}

impl Peers {
    /// Makes sure of a state at `least` or above, and gives up nothing. After [`Error::Retry`] it goes on from where it
    /// stopped, for as long as the node's own state stays the same.
    pub async fn secure(
        &self,
        data: &Data,
        least: Height,
        progress: &(dyn Fn(Transfer) + Sync),
    ) -> Result<Supply> {
        self.learn_terms().await?;
        self.confirm().await?;
        if self.honestly_offer_state_from(least).await {
            return Ok(Supply::Offered);
        }
        let lease = self.lease(data.height_beside(), least).await?.into_last_resort();
        let sealed = lease.offer.sealed.clone().filter(|it| it.header.height >= least);
        let sealed = sealed.ok_or_else(|| Error::Retry("the peers' state is too old".into()))?;
        self.check_is_linked(data, &sealed.header).await?;
        let (data, height) = (data.clone(), sealed.header.height);
        let open = move |_: &Self| data.beside(height).map(|it| (it.clone(), it.lock().tree().clone()));
        let (beside, tree) = self.blocking(open).await?;
        let importer = Importer::new(tree, lease.offer.roots);
        let tree = self.import(&lease, importer, Sink::Beside(beside.clone()), u64::MAX, progress).await?;
        let tree = self.blocking(move |_| Sink::Beside(beside).write(&tree, &[]).map(|_| tree)).await?;
        let blocks = self.blocks_before(&sealed, Depth::Gap).await?.try_collect().await?;
        Ok(Supply::Fetched(Fetched { sealed, tree, blocks }.into()))
    }

    /// Replaces a node's state with one that it has fetched. No peer is asked.
    pub async fn adopt(&self, data: &Data, Fetched { sealed, tree, blocks }: Fetched) -> Result<State> {
        let (own, note) = (data.clone(), encode(&sealed.header));
        let replace = move |_: &Self| {
            let store = own.give_up_state()?;
            store.commit(&tree, &note)?;
            own.history().set_aside().map(|()| store)
        };
        let store = self.blocking(replace).await?;
        self.store_blocks(&[sealed], stream::iter(blocks).map(Ok).boxed(), &data.history()).await?;
        self.finish(data, store).await
    }
}
