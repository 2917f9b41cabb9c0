//! The feed, as the witnesses give it.

use crate::{Client, Error, Nodes};
use std::{
    collections::BTreeMap,
    sync::{Mutex, PoisonError},
    time::Duration,
};
use stepwise_types::{
    Hash,
    api::{Cursor, FeedPage, FeedRequest, Issuer},
};

impl Nodes {
    /// A page that the witnesses give alike, with a latest height that they have reached.
    pub async fn feed(&self, chain_id: Option<Hash>, paging: &FeedRequest) -> Result<FeedPage, Error> {
        let chain_id = match chain_id {
            Some(named) => named,
            None => self.implied_chain(paging.from).await?,
        };
        let ask = async |nodes: Self| nodes.equal_pages(chain_id, paging).await;
        let pages = self.seconded(Some(chain_id), ask, |_| true).await?.swap_remove(0);
        let lowest = pages.iter().min_by_key(|page| page.height).expect("the nodes have concurred");
        let mut page = lowest.clone();
        // Either side may lie about whether more blocks follow.
        if page.height <= page.complete_height && pages.iter().any(|it| it.height > page.complete_height) {
            page.height = self.tip(|served| *served == chain_id).await?.height.max(page.height);
        }
        self.cover(page.complete_height).await;
        Ok(page)
    }

    /// Honest pages differ in length if a node lags or has a gap. So one that goes further than the witnesses' do is read again, cut to theirs.
    async fn equal_pages(&self, chain_id: Hash, paging: &FeedRequest) -> Result<Vec<Vec<FeedPage>>, Error> {
        let ends = Mutex::new(BTreeMap::new());
        let shared_end = |client: &Client, page: &FeedPage| {
            let mut ends = ends.lock().unwrap_or_else(PoisonError::into_inner);
            let own = (page.complete_height, page.next.last_read());
            ends.insert(client.url().to_owned(), own);
            let mut ends = Vec::from_iter(ends.values().copied());
            ends.sort_unstable();
            let end @ (height, _) = ends.into_iter().nth_back(self.witnesses() - 1)?;
            (end < own && paging.from.height <= height).then_some(height)
        };
        let read = async |client: Client| {
            let client = client.on_chain(chain_id);
            let page = client.feed(paging, Duration::ZERO).await?;
            let until @ Some(_) = shared_end(&client, &page) else { return Ok(page) };
            Ok(client.feed(&FeedRequest { until, ..paging.clone() }, Duration::ZERO).await.unwrap_or(page))
        };
        self.concur(&read, |page| FeedPage { height: 0, ..page.clone() }, false).await
    }

    /// The nodes' chain, unless the cursor could as well be meant for the chain that it has replaced.
    async fn implied_chain(&self, from: Cursor) -> Result<Hash, Error> {
        let chain_id = self.tip(|_| true).await?.chain_id;
        let is_bare = from.issuer == Issuer::Client && from.after.is_none() && from.height > 1;
        let is_successor =
            async |client: Client| Ok(client.on_chain(chain_id).genesis().await?.params.is_successor());
        if is_bare && self.agree(is_successor).await? {
            return Err(Error::Address(format!(
                "the nodes serve chain {chain_id}, which has replaced another and uses its heights again. Say which chain \
                 height {from} is of with --chain-id"
            )));
        }
        Ok(chain_id)
    }
}
