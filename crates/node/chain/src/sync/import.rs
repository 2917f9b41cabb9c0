//! Fetching the chunks of a leased state, from all its holders at once.

use super::{
    Peers, Request, Response,
    flow::Flow,
    intake::{Intake, Outlook, Sink},
    offers::Lease,
    peers::{Miss, Peer},
};
use crate::{Error, Result};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use stepwise_state::{ChunkId, Importer, Tree};
use stepwise_types::Height;
use tokio::sync::Semaphore;

/// The threads that work on chunks at once. Each keeps memory of its own, and dozens would wait for a checkpoint.
const WORKERS: usize = 6;

/// How far one attempt at a download has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// The height of the state.
    pub height: Height,
    /// What this attempt has received.
    pub done_bytes: u64,
    /// That, and what is known to be missing. It shrinks when a part turns out to be held already.
    pub total_bytes: u64,
}

impl Peers {
    /// Feeds `importer` until it is done, or has taken in `max_bytes`. The end of the tree has yet to be written.
    pub(super) async fn import(
        &self,
        lease: &Lease,
        importer: Importer,
        sink: Sink,
        max_bytes: u64,
        progress: &(dyn Fn(Transfer) + Sync),
    ) -> Result<Tree> {
        self.import_while(lease, importer, sink, &|transfer| {
            progress(transfer);
            transfer.done_bytes < max_bytes
        })
        .await
    }

    /// The same, but it asks for chunks for as long as `wants_more` holds, and then takes those on their way.
    pub(super) async fn import_while(
        &self,
        lease: &Lease,
        importer: Importer,
        sink: Sink,
        wants_more: &(dyn Fn(Transfer) -> bool + Sync),
    ) -> Result<Tree> {
        let height = lease.offer.height();
        let intake = Arc::new(self.blocking(move |_| Intake::new(importer, height, sink)).await?);
        let (mut flow, mut asked) = (Flow::new(&lease.holders), BTreeSet::new());
        let workers = Semaphore::new(WORKERS);
        let mut running = FuturesUnordered::new();
        let retry = loop {
            let Outlook { mut wanted, transfer } = intake.outlook();
            let goes_on = wants_more(transfer);
            wanted.retain(|(id, _)| goes_on && !asked.contains(id));
            for wanted in wanted {
                let Some(first) = flow.take(self.host().elapsed()) else { break };
                asked.insert(wanted.0.clone());
                let (intake, workers) = (&intake, &workers);
                running.push(async move {
                    let fetched = self.fetch_chunk(lease, &wanted, first, intake, workers).await;
                    (wanted.0, first, fetched)
                });
            }
            let Some((id, first, fetched)) = running.next().await else {
                // A chunk that came from two peers may have left a checkpoint under way.
                let intake = intake.clone();
                return Ok(self.blocking(move |_| intake.release()).await);
            };
            asked.remove(&id);
            match fetched {
                Ok(_) if lease.is_provisional && self.can_improve_on(lease) => {
                    break Error::Retry("few peers hold this state, so others are asked".into());
                }
                Ok(took) => flow.give_back(first, took, self.host().elapsed()),
                Err(retry @ Error::Retry(_)) => break retry,
                Err(error) => return Err(error),
            }
        };
        // The chunks that are on their way are worth keeping.
        while running.next().await.is_some() {}
        let intake = intake.clone();
        self.blocking(move |_| intake.abandon()).await.and(Err(retry))
    }

    /// Gives the time that `first` took, unless another holder supplied the chunk.
    async fn fetch_chunk(
        &self,
        lease: &Lease,
        (id, holds_some): &(ChunkId, bool),
        first: Peer,
        intake: &Arc<Intake>,
        workers: &Semaphore,
    ) -> Result<Option<Duration>> {
        let mut marks = None;
        if *holds_some {
            let (_worker, intake, id) = (workers.acquire().await, intake.clone(), id.clone());
            marks = self.blocking(move |_| intake.marks(&id)).await?;
        }
        let (height, marks, patience) = (lease.offer.height(), &marks, self.large_patience());
        let ask = move |peer, request| async move {
            let start = self.host().elapsed();
            let chunk = match self.ask_large(peer, request, patience).await? {
                Response::Chunk(chunk) => chunk,
                Response::Unavailable => return Err(Miss::Failed("its lease has ended".into())),
                _ => return Err(Miss::False("it answered another question")),
            };
            let took = self.host().elapsed().saturating_sub(start);
            let (_worker, intake, id) = (workers.acquire().await, intake.clone(), id.clone());
            self.blocking(move |_| intake.accept(&id, &chunk)).await?;
            Ok((peer == first).then_some(took))
        };
        let attempt = |peer| async move {
            if let Some(marks) = marks {
                // If this fails, the whole chunk is asked for. The peer need not be lying: a page of ours may
                // have matched by chance.
                match ask(peer, Request::Changes(height, id.clone(), marks.clone())).await {
                    Err(Miss::Failed(_) | Miss::False(_)) => {}
                    result => return result,
                }
            }
            ask(peer, Request::Chunk(height, id.clone())).await
        };
        let mut order = self.ranked(lease.holders.clone());
        order.sort_by_key(|&peer| peer != first);
        self.require_in_order(order, |peer| attempt(peer).boxed()).await
    }
}
