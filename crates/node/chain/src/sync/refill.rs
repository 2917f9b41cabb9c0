//! Filling the gaps in a node's archive of the history with its peers' blocks.

use super::{Part, Peers, Request, Response, peers::Miss, recall::Recalled};
use crate::{
    Data, Error, Result,
    history_archive::{Run, Unproven},
};
use futures::{FutureExt, StreamExt, TryStreamExt, future::join_all, stream};
use std::{future::ready, ops::Range};
use stepwise_types::{Block, Hash, Header, Height, Seal};

/// The blocks that are on their way at once.
const PARALLEL_BLOCKS: usize = 4;

/// The most versions of an unproven block that are kept. A forger could otherwise fill the archive.
const RIVALS: usize = 4;

/// The headers for one file.
#[derive(Default)]
struct Offered {
    headers: Vec<(Header, Option<Seal>)>,
    /// Whether only the seals of former validators support them.
    is_unproven: bool,
}

impl Offered {
    /// The height up to which these blocks from `first` on are not wanted, since they or enough rivals are kept `apart`.
    fn kept_through(&self, first: Height, apart: &[Unproven]) -> Option<Height> {
        let rivals = apart.iter().filter(|it| self.is_unproven && (it.first..=it.last).contains(&first));
        let is_offered = |file: &&Unproven| {
            self.headers.iter().any(|(it, _)| it.height == file.last && it.hash() == file.last_hash)
        };
        rivals.clone().find(is_offered).or(rivals.clone().nth(RIVALS - 1)).map(|file| file.last)
    }
}

impl Peers {
    /// Fetches what the node's archive lacks and the node cannot give it. It fills what it can of every gap, and
    /// fails if one is left.
    pub async fn fill_archive(&self, data: &Data) -> Result<()> {
        let mut outcome = Ok(());
        for gap in self.on_data(data, Data::archive_gaps).await? {
            outcome = outcome.and(self.fill_archive_gap(data, gap).await);
        }
        for file in self.on_data(data, Data::unproven_files).await? {
            outcome = outcome.and(self.release(data, file).await);
        }
        outcome.and(match self.on_data(data, Data::archive_gaps).await?.first() {
            Some(Range { start, end }) => Err(Error::Retry(format!(
                "it lacks blocks {start} to {}, and no peer gives them with a proof",
                end - 1
            ))),
            None => Ok(()),
        })
    }

    async fn fill_archive_gap(&self, data: &Data, mut gap: Range<Height>) -> Result<()> {
        let (mut outcome, apart) = (Ok(()), self.on_data(data, Data::unproven_files).await?);
        while let Some(first) = self.first_held(gap.clone()).await {
            let (mut offered, mut run) = (Offered::default(), Run::default());
            let listed = self.fetch_headers(first..gap.end, &mut offered).await;
            if let Some(last) = offered.kept_through(first, &apart) {
                gap.start = last + 1;
                continue;
            }
            let archive = if offered.is_unproven { Data::archive_unproven } else { Data::archive_run };
            let fetched = self.fetch_blocks(offered.headers, &mut run).await.and(listed);
            // What came before a failure may be pruned by the next try.
            match self.on_data(data, move |data| archive(data, run)).await? {
                Some(last) => gap.start = last + 1,
                // A peer's run may end in blocks that no seal covers, and others may come after it.
                None => (gap.start, outcome) = (first + 1, outcome.and(fetched)),
            }
        }
        outcome
    }

    /// Archives what can now be proven of a file that was kept apart. A peer may have the headers after it by now.
    async fn release(&self, data: &Data, file: Unproven) -> Result<()> {
        if !self.on_data(data, move |data| data.release(file, false)).await?
            && self.headers_after(file.last, file.last_hash).await.is_ok_and(|later| !later.is_empty())
        {
            self.on_data(data, move |data| data.release(file, true)).await?;
        }
        Ok(())
    }

    /// The lowest of `heights` at which a peer has a block.
    async fn first_held(&self, heights: Range<Height>) -> Option<Height> {
        let found = self.bisect_held(heights.clone()).await;
        let mut height = heights.start;
        while height < found.unwrap_or(heights.end) {
            if self.is_held(height).await {
                return Some(height);
            }
            height = self.next_held(height).await.unwrap_or(heights.end);
        }
        found
    }

    /// The lowest height above `height` at which a peer says that it may have a block.
    async fn next_held(&self, height: Height) -> Option<Height> {
        let ask = |peer| self.ask(peer, Request::NextHeld(height));
        let named = |answer| match answer {
            Ok(Response::NextHeld(next)) if next > height => Some(next),
            _ => None,
        };
        join_all(self.everyone().into_iter().map(ask)).await.into_iter().filter_map(named).min()
    }

    /// One of `heights` at which a run of the peers' blocks begins. An archive cannot name one.
    async fn bisect_held(&self, heights: Range<Height>) -> Option<Height> {
        let (mut lacked, mut held) = (heights.start, heights.last()?);
        if self.is_held(lacked).await {
            return Some(lacked);
        }
        if !self.is_held(held).await {
            return None;
        }
        while lacked + 1 < held {
            let middle = lacked.midpoint(held);
            *if self.is_held(middle).await { &mut held } else { &mut lacked } = middle;
        }
        Some(held)
    }

    async fn is_held(&self, height: Height) -> bool {
        // A piece beyond a block's end is empty.
        let ask = |peer| self.ask(peer, Request::Piece { part: Part::Body, height, index: u32::MAX });
        let answers = stream::FuturesUnordered::from_iter(self.everyone().into_iter().map(ask));
        answers.any(|answer| ready(matches!(answer, Ok(Response::Piece(_))))).await
    }

    /// Adds headers from the start of `heights`, until they reach the end of a file or of `heights`.
    async fn fetch_headers(&self, heights: Range<Height>, offered: &mut Offered) -> Result<()> {
        let end = Run::usual_end(heights.start).min(heights.end - 1);
        let mut after = (heights.start - 1, self.claimed_parent(heights.start).await?);
        while after.0 < end {
            let (mut headers, is_unproven) = match self.headers_after(after.0, after.1).await {
                // No peer has the headers up to their epoch's end.
                Err(Error::Pruned(_)) => (self.headers_towards(after.0, after.1, &None).await?, true),
                headers => (headers?, false),
            };
            let last = headers.iter().position(|(header, seal)| seal.is_some() && header.height >= end);
            headers.truncate(last.map_or(usize::MAX, |last| last + 1));
            let Some((last, _)) = headers.last() else { break };
            (after, offered.is_unproven) = ((last.height, last.hash()), is_unproven);
            offered.headers.extend(headers);
        }
        Ok(())
    }

    /// Adds the blocks of `headers`, until they fill a file.
    async fn fetch_blocks(&self, headers: Vec<(Header, Option<Seal>)>, run: &mut Run) -> Result<()> {
        let chain_id = self.genesis().chain_id();
        let fetch = |(header, seal)| async move { self.recall_one(header).await.map(|it| (it, seal)) };
        let mut blocks = stream::iter(headers).map(fetch).buffered(PARALLEL_BLOCKS).boxed();
        while !run.is_full
            && let Some((Recalled { header, body, receipts }, seal)) = blocks.try_next().await?
        {
            let block = Block { header, body: body.expect("only height 0 has no body") };
            let mut taken = std::mem::take(run);
            let push = move |_: &Self| taken.push(chain_id, block, &receipts, seal).map(|()| taken);
            *run = self.blocking(push).await?;
        }
        Ok(())
    }

    /// What some peer says is the parent of the block at `height`. The seal that follows shows whether it is.
    async fn claimed_parent(&self, height: Height) -> Result<Hash> {
        let attempt = |peer| async move {
            match self.ask(peer, Request::Headers { from: height }).await? {
                Response::Headers(headers) if !headers.is_empty() => Ok(headers[0].0.parent),
                other => Err(Miss::of(other, height)),
            }
        };
        self.require(self.everyone(), |peer| attempt(peer).boxed()).await
    }
}
