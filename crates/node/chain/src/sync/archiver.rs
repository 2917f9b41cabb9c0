//! Keeping a node's archive of the history whole: with its own blocks, and with its peers' where it has none.

use super::{Part, Peers, Request, Response, peers::Miss, recall::Recalled};
use crate::{Data, Error, Result, history_archive::Run};
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{join, join_all},
    stream,
};
use std::{
    convert::Infallible,
    future::{pending, ready},
    ops::Range,
    time::Duration,
};
use stepwise_types::{Block, Hash, Height};

/// How often the node looks for work.
const PAUSE: Duration = Duration::from_secs(2);

/// How long the archive is left alone after a failure, and a gap that nobody could fill.
const REST: Duration = Duration::from_secs(10);

/// Blocks that fill no file are archived once no other has come for so many block times, and for [`REST`].
const STILL_BLOCKS: u32 = 3;

/// A large archive is listed less often, so that this takes at most one part in so many of the time.
const SURVEY_SHARE: u32 = 100;

/// How often an archive without a gap is listed whole, to notice files that have gone.
const SURVEY_PAUSE: Duration = Duration::from_secs(600);

/// The blocks that are on their way at once.
const PARALLEL_BLOCKS: usize = 4;

impl Peers {
    /// Keeps copying blocks to the node's archive of the history, if it has one.
    pub async fn archive_history(&self, data: &Data) -> Infallible {
        if let Err(error) = data.note_archive() {
            tracing::error!("cannot note which archive the node has: {error}");
        }
        if data.history_archive().is_none() {
            return pending().await;
        }
        join(self.keep_archiving(data), self.keep_filling(data)).await.0
    }

    async fn keep_archiving(&self, data: &Data) -> Infallible {
        // If this fails, so does the next step.
        let survey = || self.on_data(data, Data::survey_archive).map(drop);
        survey().await;
        let (mut last, mut since) = (data.history().last(), self.host().elapsed());
        loop {
            if last != data.history().last() {
                (last, since) = (data.history().last(), self.host().elapsed());
            }
            let patience = data.state().map_or(REST, |it| REST.max(it.params().block_time() * STILL_BLOCKS));
            let has_stopped = self.host().elapsed() >= since + patience;
            match self.on_data(data, move |data| data.archive_history(has_stopped)).await {
                Ok(true) => {}
                Ok(false) => self.host().sleep(PAUSE).await,
                Err(error) => {
                    // A file's final blocks must be safe before the operator hears of it, and moves it.
                    if matches!(error, Error::Damaged(_)) {
                        survey().await;
                    }
                    let blocks = data.unarchived_blocks();
                    tracing::error!(blocks, "blocks cannot be archived, and so are not pruned: {error}");
                    self.host().sleep(REST).await;
                    // The operator may have moved or replaced a file.
                    survey().await;
                }
            }
        }
    }

    async fn keep_filling(&self, data: &Data) -> Infallible {
        let (mut left, mut tried, mut listing) = (Vec::new(), self.host().elapsed(), Duration::ZERO);
        loop {
            self.host().sleep(PAUSE).await;
            let Ok(gaps) = self.on_data(data, Data::archive_gaps).await else { continue };
            let rest = if gaps.is_empty() { SURVEY_PAUSE } else { REST }.max(listing * SURVEY_SHARE);
            if gaps == left && self.host().elapsed() < tried + rest {
                continue;
            }
            // Another writer may have filled them.
            let start = self.host().elapsed();
            let mut filled = self.on_data(data, Data::survey_archive).await;
            if filled.is_ok() {
                listing = self.host().elapsed().saturating_sub(start);
                filled = self.fill_archive(data).await;
            }
            if let Err(error) = filled {
                tracing::error!("the archive of the history cannot be made whole: {error}");
            }
            (left, tried) = (gaps, self.host().elapsed());
        }
    }

    /// Fetches what the node's archive lacks and the node cannot give it. It fills what it can of every gap, and
    /// fails if one is left.
    pub async fn fill_archive(&self, data: &Data) -> Result<()> {
        let mut outcome = Ok(());
        for gap in self.on_data(data, Data::archive_gaps).await? {
            outcome = outcome.and(self.fill_archive_gap(data, gap).await);
        }
        outcome.and(match self.on_data(data, Data::archive_gaps).await?.first() {
            Some(Range { start, end }) => {
                Err(Error::Retry(format!("it lacks blocks {start} to {}, and no peer gives them", end - 1)))
            }
            None => Ok(()),
        })
    }

    async fn fill_archive_gap(&self, data: &Data, mut gap: Range<Height>) -> Result<()> {
        let mut outcome = Ok(());
        while let Some(first) = self.first_held(gap.clone()).await {
            let mut run = Run::default();
            let fetched = self.fetch_run(first..gap.end, &mut run).await;
            // What came before a failure may be pruned by the next try.
            match self.on_data(data, |data| data.archive_run(run)).await? {
                Some(last) => gap.start = last + 1,
                // A peer's run may end in blocks that no seal covers, and others may come after it.
                None => (gap.start, outcome) = (first + 1, outcome.and(fetched)),
            }
        }
        outcome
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

    /// One of `heights` at which a run of the peers' blocks begins. Peers of 0.7.0 cannot name one.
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

    /// Adds blocks from the start of `heights`, until they fill a file or a seal covers their end.
    async fn fetch_run(&self, heights: Range<Height>, run: &mut Run) -> Result<()> {
        let chain_id = self.genesis().chain_id();
        let mut after = (heights.start - 1, self.claimed_parent(heights.start).await?);
        loop {
            let headers = match self.headers_after(after.0, after.1).await {
                // No peer may have the headers up to their epoch's end. Readers of an archive go by its seals too.
                Err(Error::Pruned(_)) => self.headers_towards(after.0, after.1, &None).await?,
                headers => headers?,
            };
            let Some((last, _)) = headers.last() else { return Ok(()) };
            after = (last.height, last.hash());
            let fetch = |(header, seal)| async move { self.recall_one(header).await.map(|it| (it, seal)) };
            let mut blocks = stream::iter(headers).map(fetch).buffered(PARALLEL_BLOCKS).boxed();
            while let Some((Recalled { header, body, receipts }, seal)) = blocks.try_next().await? {
                let is_last = seal.is_some() && header.height + 1 >= heights.end;
                let block = Block { header, body: body.expect("only height 0 has no body") };
                let mut taken = std::mem::take(run);
                let push = move |_: &Self| taken.push(chain_id, block, &receipts, seal).map(|()| taken);
                *run = self.blocking(push).await?;
                if run.is_full || is_last {
                    return Ok(());
                }
            }
        }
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

    async fn on_data<T: Send + 'static>(
        &self,
        data: &Data,
        work: impl FnOnce(&Data) -> T + Send + 'static,
    ) -> T {
        let data = data.clone();
        self.blocking(move |_| work(&data)).await
    }
}
