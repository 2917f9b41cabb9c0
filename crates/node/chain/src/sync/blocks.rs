//! Fetching the tip, headers, blocks and receipts.

use super::{
    Part, Peers, Request, Response, Sealed,
    lineage::End,
    peers::{Attempt, Miss, Peer},
    protocol::{MAX_SEALS, PIECE_BYTES},
};
use crate::{Error, Result};
use borsh::BorshDeserialize;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::try_join_all,
    stream::{self, BoxStream},
};
use std::time::Duration;
use stepwise_types::{Block, Hash, Header, Height, Receipts, Seal};

/// The blocks that are fetched ahead of the one being used.
const PREFETCHED_BLOCKS: usize = 4;

/// The fewest peers that are asked for their tip at once.
const TIP_PEERS: usize = 16;

/// What the peers know of the end of the chain.
#[derive(Clone, Debug, Default)]
pub struct Tip {
    /// The highest sealed block that any of them showed. There is none before the first is final.
    pub sealed: Option<Sealed>,
    /// How many peers answered, of those whose word counts.
    pub answers: usize,
}

impl Peers {
    /// Asks for the latest sealed block, until `enough` peers have answered or all have had their time.
    pub async fn tip(&self, enough: usize) -> Result<Tip> {
        // Validators that wait for a quorum would otherwise all ask each other, again and again.
        if self.reachable() < enough {
            return Err(Error::Retry("too few peers are connected".into()));
        }
        let mut answers = stream::iter(self.ranked(self.everyone()))
            .map(|peer| self.ask(peer, Request::Tip).map(move |answer| (peer, answer)))
            .buffer_unordered(TIP_PEERS.max(enough.saturating_mul(2)))
            .boxed();
        let (mut tip, mut reason) = (Tip::default(), String::from("there is no peer to ask"));
        while tip.answers < enough.max(1)
            && let Some((peer, answer)) = answers.next().await
        {
            let checked = self.raise_tip(&mut tip, peer, answer).await;
            if let Err(Miss::Final(error)) = checked {
                return Err(error);
            }
            reason = self.judge(peer, &checked);
        }
        if tip.answers == 0 && tip.sealed.is_none() {
            return Err(Error::Retry(format!("no peer gave its latest block ({reason})")));
        }
        self.note_final(tip.sealed.as_ref().map_or(0, |sealed| sealed.header.height));
        Ok(tip)
    }

    /// The height of the last block that each peer says that it has run, as they answer.
    pub fn heights_run(&self) -> impl futures::Stream<Item = Height> {
        let asked = stream::FuturesUnordered::from_iter(
            self.everyone().into_iter().map(|peer| self.ask(peer, Request::Ran)),
        );
        asked.filter_map(|answer| {
            std::future::ready(match answer {
                Ok(Response::Ran(height)) => Some(height),
                _ => None,
            })
        })
    }

    /// Asks every peer for its latest sealed block, so that blocks are sought up to the highest. The first to answer
    /// [`Peers::tip`] may have its own tip from the asker.
    pub async fn survey(&self) -> Result<()> {
        let ask = |peer| async move {
            let (mut tip, answer) = (Tip::default(), self.ask(peer, Request::Tip).await);
            let checked = self.raise_tip(&mut tip, peer, answer).await;
            if let Err(Miss::Final(error)) = checked {
                return Err(error);
            }
            self.judge(peer, &checked);
            self.note_final(tip.sealed.map_or(0, |sealed| sealed.header.height));
            Ok(())
        };
        try_join_all(self.everyone().into_iter().map(ask)).await.map(drop)
    }

    async fn raise_tip(&self, tip: &mut Tip, peer: Peer, answer: Attempt<Response>) -> Attempt<()> {
        let shown = match answer? {
            Response::Tip(shown) => shown,
            other => return Err(Miss::of(other, 0)),
        };
        let best = tip.sealed.as_ref().map(|best| best.header.height);
        // Validators that have left can seal any block of their epoch, so such a tip shows nothing.
        let height = shown.as_ref().map_or(0, |sealed| sealed.header.height);
        let is_outdated = height.saturating_add(1) < self.epochs().latest().epoch.first_height;
        if is_outdated && self.identity(peer).is_none() {
            return Err(Miss::Behind);
        }
        if let Some(sealed) = shown.filter(|_| !is_outdated && Some(height) > best) {
            self.check_not_outlived(&sealed.header).await?;
            self.check_seals(peer, vec![Sealed::clone(&sealed)], "its tip has a bad seal").await?;
            tip.sealed = Some(*sealed);
        }
        tip.answers += usize::from(self.is_witness(peer));
        Ok(())
    }

    /// The next finalized headers after `after`. The last has a seal, and every seal is checked. There are
    /// none if more than a third of the peers have nothing later, unless a later height is known to be final,
    /// or if nothing can [prove](Self::untraceable_end) them.
    pub async fn headers(&self, after: &Header) -> Result<Vec<(Header, Option<Seal>)>> {
        self.headers_after(after.height, after.hash()).await
    }

    /// The same after the block that has this height and hash.
    pub(super) async fn headers_after(
        &self,
        height: Height,
        ours: Hash,
    ) -> Result<Vec<(Header, Option<Seal>)>> {
        if self.untraceable_end(height + 1).is_some() {
            return Ok(Vec::new());
        }
        self.headers_towards(height, ours, &self.end_of_epoch(height + 1)).await
    }

    /// The same for headers that must lead to `end`. With none, a seal is enough.
    pub(super) async fn headers_towards(
        &self,
        height: Height,
        ours: Hash,
        end: &Option<End>,
    ) -> Result<Vec<(Header, Option<Seal>)>> {
        let from = height + 1;
        if let Some((last, _)) = end {
            self.trace_back(last, from).await?;
        }
        // Hundreds may answer together, and one good answer is enough.
        let checking = &futures::lock::Mutex::new(());
        let attempt = |peer| async move {
            let headers = match self.ask(peer, Request::Headers { from }).await? {
                Response::Headers(headers) => headers,
                other => return Err(Miss::of(other, from)),
            };
            let _turn = checking.lock().await;
            let (sealed, headers) = self.blocking(move |_| (seals_of_run(from, &headers), headers)).await;
            let sealed = sealed?;
            let last = sealed.last().cloned();
            self.check_seals(peer, sealed, "one of its headers has a bad seal").await?;
            let is_early =
                move |peers: &Self| last.is_some_and(|it| peers.epochs().latest().must_seal_again(&it));
            if self.blocking(is_early).await {
                return Err(Miss::Behind);
            }
            let headers = match end {
                Some(last) => self.leading_to(last, headers)?,
                None => headers,
            };
            if headers[0].0.parent != ours {
                self.check_is_no_twin(peer).await?;
            }
            self.note_final(height + headers.len() as u64);
            match &headers[0].0 {
                first if first.parent == ours => Ok(headers),
                first => {
                    let (theirs, evidence) = (Some(first.parent), first.clone().into());
                    Err(Error::Conflict { height, ours, theirs, is_given_up: false, evidence }.into())
                }
            }
        };
        let exists = from <= self.final_height();
        let found =
            self.first_answer(self.ranked(self.everyone()), exists, |peer| attempt(peer).boxed()).await?;
        Ok(found.unwrap_or_default())
    }

    /// The finalized blocks after `after`, in order, up to the peers' tip. Stop at the first error.
    pub fn blocks(&self, after: Header) -> BoxStream<'static, Result<(Block, Option<Seal>)>> {
        let peers = self.clone();
        let fetch = move |next: Result<(Header, Option<Seal>)>| {
            let peers = peers.clone();
            async move {
                let (header, seal) = next?;
                let body = peers.part(Part::Body, &header).await?;
                Ok((Block { header, body }, seal))
            }
        };
        self.all_headers(after).map(fetch).buffered(PREFETCHED_BLOCKS).boxed()
    }

    /// The finalized headers after `after`, in order, up to the peers' tip.
    pub(super) fn all_headers(&self, after: Header) -> BoxStream<'static, Result<(Header, Option<Seal>)>> {
        let batches = stream::try_unfold((self.clone(), after), |(peers, after)| async move {
            let headers = peers.headers(&after).await?;
            let last = headers.last().map(|(header, _)| header.clone());
            Ok::<_, Error>(last.map(|last| (stream::iter(headers).map(Ok), (peers, last))))
        });
        batches.try_flatten().boxed()
    }

    /// The receipts of a finalized block.
    pub async fn receipts(&self, header: &Header) -> Result<Receipts> {
        self.part(Part::Receipts, header).await
    }

    pub(super) async fn part<T: BorshDeserialize + Send + 'static>(
        &self,
        part: Part,
        header: &Header,
    ) -> Result<T> {
        let patience = self.large_patience();
        let attempt = |peer| async move {
            let request = |index| Request::Piece { part, height: header.height, index };
            let bytes = self.pieces(peer, request, header.height, part.max_bytes(), patience).await?;
            let header = header.clone();
            // The hash comes first, because hostile bytes could decode to many times their size.
            let decode =
                move |_: &Self| part.belongs_to(&header, &bytes).then(|| borsh::from_slice(&bytes).ok());
            self.blocking(decode)
                .await
                .flatten()
                .ok_or(Miss::False("its bytes are not those that the header names"))
        };
        self.require(self.everyone(), |peer| attempt(peer).boxed()).await
    }

    /// Reads pieces until one is short.
    pub(super) async fn pieces(
        &self,
        peer: Peer,
        request: impl Fn(u32) -> Request,
        height: Height,
        max_bytes: usize,
        patience: Duration,
    ) -> Attempt<Vec<u8>> {
        let mut bytes = Vec::new();
        for index in 0..=(max_bytes / PIECE_BYTES) as u32 {
            match self.ask_large(peer, request(index), patience).await? {
                Response::Piece(piece) if piece.len() == PIECE_BYTES => bytes.extend(piece),
                Response::Piece(piece) if bytes.is_empty() => return Ok(piece),
                Response::Piece(piece) => return Ok([bytes, piece].concat()),
                other => return Err(Miss::of(other, height)),
            }
        }
        Err(Miss::False("it sent more than a block can hold"))
    }
}

/// The sealed ones among `headers`, if they are a linked run from `from` that ends in a seal.
fn seals_of_run(from: Height, headers: &[(Header, Option<Seal>)]) -> Attempt<Vec<Sealed>> {
    let (Some((first, _)), Some((_, Some(_)))) = (headers.first(), headers.last()) else {
        return Err(Miss::False("its headers do not end in a seal"));
    };
    let is_linked = headers.windows(2).all(|pair| pair[1].0.parent == pair[0].0.hash());
    let sealed = headers
        .iter()
        .filter_map(|(header, seal)| Some(Sealed { seal: seal.clone()?, header: header.clone() }));
    let sealed = Vec::from_iter(sealed.take(MAX_SEALS + 1));
    if first.height != from || !is_linked || sealed.len() > MAX_SEALS {
        return Err(Miss::False("its headers are not the run that was asked for"));
    }
    Ok(sealed)
}
