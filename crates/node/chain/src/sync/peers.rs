//! Putting a question to several peers until one gives an answer that checks out.

use super::{Request, Response, lineage::Lineages, quorum::Freshness, timing::Timing};
use crate::{Data, Epochs, Error, Handover, Result};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{Arc, OnceLock},
    time::Duration,
};
use stepwise_host::Host;
use stepwise_trust::Committee;
use stepwise_types::{Genesis, Height, PublicKey};

/// The most peers that are asked one question because the others are slow.
const HEDGED_PEERS: usize = 4;

/// The peers that are asked at once for each that has said that it lacks the answer.
const WIDENING: usize = 2;

/// The most validators that are asked for a block that enough others have pruned, in case one is an archive.
/// Nodes that were named are all asked.
const ARCHIVE_SEARCH_PEERS: usize = 16;

/// Peers that lack a block this far below a final one have lost it. Nearer, they may be about to store it.
const SETTLED_BLOCKS: Height = 3;

/// How long it must be said that a block is pruned, while a peer that may hold it is silent or may be about to store it.
const LONE_WORD_PATIENCE: Duration = Duration::from_secs(30);

/// One peer, over any transport.
pub trait Source: Send + Sync {
    /// Sends a request and waits for its answer. The caller may drop the future at any time.
    fn ask(&self, request: Request) -> BoxFuture<'_, std::result::Result<Response, SourceError>>;

    /// Whether a request could reach the peer now, as far as is known without sending one.
    fn is_reachable(&self) -> bool {
        true
    }

    /// The peer's key, if it is reached as a validator. It is then a witness only while it has a seat.
    fn identity(&self) -> Option<PublicKey> {
        None
    }

    /// False if it is an operator's own archive that lacks one of these blocks. It then cannot lead back from an epoch's
    /// end, so none of that epoch's blocks is taken from it.
    fn may_hold(&self, _heights: RangeInclusive<Height>) -> bool {
        true
    }

    /// What to call the peer in messages.
    fn name(&self) -> String;
}

/// Why a request got no answer.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct SourceError(pub String);

/// Asks a peer for its genesis document. Nothing vouches for the answer but its chain id.
pub async fn fetch_genesis(source: &dyn Source) -> Result<Genesis> {
    match source.ask(Request::Genesis).await {
        Ok(Response::Genesis(genesis)) => Ok(*genesis),
        Ok(_) => Err(Error::Retry(format!("{} did not give its genesis document", source.name()))),
        Err(error) => Err(Error::Retry(format!("{}: {error}", source.name()))),
    }
}

/// Why one peer did not help.
pub(super) enum Miss {
    /// It says that it has not got that far.
    Behind,
    /// It says that it has dropped the block at this height.
    Pruned(Height),
    /// It is busy, silent or out of reach.
    Failed(String),
    /// Its answer does not check out.
    False(&'static str),
    /// No other peer could do better.
    Final(Error),
}

impl From<Error> for Miss {
    fn from(error: Error) -> Self {
        Self::Final(error)
    }
}

impl Miss {
    fn silent(patience: Duration) -> Self {
        Self::Failed(format!("no answer in {} s", patience.as_secs()))
    }

    /// The meaning of an answer other than the one wanted, to a question about `height`.
    pub fn of(response: Response, height: Height) -> Self {
        match response {
            Response::Behind => Self::Behind,
            Response::Pruned => Self::Pruned(height),
            Response::Unavailable => Self::Failed("it cannot serve that now".into()),
            _ => Self::False("it answered another question"),
        }
    }
}

/// One peer's checked answer.
pub(super) type Attempt<T> = std::result::Result<T, Miss>;

/// A peer's position in [`Peers`].
pub(super) type Peer = usize;

/// The peers of one chain. Clones share what has been learnt about them.
#[derive(Clone)]
pub struct Peers(Arc<Shared>);

struct Shared {
    host: Host,
    genesis: Genesis,
    /// What has been learnt of the validators, unless a node's data keeps that.
    epochs: Mutex<Epochs>,
    /// Held while handovers are checked, which readers of `epochs` need not wait for.
    learning: Mutex<()>,
    data: OnceLock<Data>,
    standing: Mutex<Standing>,
    lineages: Mutex<Lineages>,
    freshness: Mutex<Freshness>,
}

struct Standing {
    /// Every peer that there has been. A question under way may still name a former one.
    sources: Vec<Arc<dyn Source>>,
    current: Vec<Peer>,
    /// Recent failures of each peer. Those with the fewest are asked first.
    strikes: Vec<u32>,
    /// Moves on with each question, to spread them over the peers in equal standing.
    turn: usize,
    timing: Timing,
    first_lie: Option<String>,
    /// The highest height that is known, by a certificate, to be final.
    final_height: Height,
    /// When too few peers first said that each of these blocks is pruned, by the steady clock.
    lone_words: BTreeMap<Height, Duration>,
}

impl Peers {
    /// Trusts `genesis`, and none of `sources`.
    pub fn new(host: Host, genesis: &Genesis, sources: Vec<Arc<dyn Source>>) -> Result<Self> {
        Ok(Self::knowing(host, genesis, Epochs::new(genesis)?, sources))
    }

    /// Like [`Peers::new`], for a caller that has checked the first validators' keys already.
    pub fn with_committee(
        host: Host,
        genesis: &Genesis,
        committee: Committee,
        sources: Vec<Arc<dyn Source>>,
    ) -> Self {
        Self::knowing(host, genesis, Epochs::starting(genesis, committee), sources)
    }

    /// Like [`Peers::new`], for a caller that has checked some of the chain's handovers already.
    pub fn knowing(host: Host, genesis: &Genesis, epochs: Epochs, sources: Vec<Arc<dyn Source>>) -> Self {
        let standing = Standing {
            current: (0..sources.len()).collect(),
            strikes: vec![0; sources.len()],
            timing: Timing::default(),
            first_lie: None,
            final_height: 0,
            lone_words: BTreeMap::new(),
            turn: usize::from(u16::from_le_bytes(host.random())),
            sources,
        };
        let (epochs, standing) = (epochs.into(), standing.into());
        Self(Arc::new(Shared {
            host,
            genesis: genesis.clone(),
            epochs,
            learning: Mutex::default(),
            data: OnceLock::new(),
            standing,
            lineages: Mutex::default(),
            freshness: Mutex::default(),
        }))
    }

    /// Replaces the peers. One whose name is known keeps its standing.
    pub fn set_sources(&self, new: Vec<Arc<dyn Source>>) {
        let Standing { sources, current, strikes, .. } = &mut *self.0.standing.lock();
        let mut known: BTreeMap<_, _> = sources.iter().map(|source| source.name()).zip(0..).collect();
        current.clear();
        for source in new {
            let peer = known.remove(&source.name()).unwrap_or(sources.len());
            match sources.get_mut(peer) {
                Some(old) => *old = source,
                None => sources.push(source),
            }
            current.push(peer);
        }
        strikes.resize(sources.len(), 0);
    }

    /// From now on, checks seals by the epochs that a node's data knows, and keeps there what it learns.
    pub fn attach(&self, data: &Data) {
        self.0.data.get_or_init(|| data.clone());
    }

    pub(super) fn data(&self) -> Option<&Data> {
        self.0.data.get()
    }

    /// Who may seal each height, as far as is known.
    pub fn epochs(&self) -> Epochs {
        self.0.data.get().map_or_else(|| self.0.epochs.lock().clone(), Data::epochs)
    }

    /// Checks handovers, oldest first, and trusts them from now on. It blocks.
    pub fn learn(&self, handovers: &[Handover]) -> Result<()> {
        if let Some(data) = self.0.data.get() {
            return data.learn(handovers);
        }
        let _learning = self.0.learning.lock();
        let extended = self.epochs().extended(handovers)?;
        *self.0.epochs.lock() = extended;
        Ok(())
    }

    /// The first answer that failed its check, and who gave it. It tells a false peer from a silent one.
    pub fn first_lie(&self) -> Option<String> {
        self.0.standing.lock().first_lie.clone()
    }

    /// Notes that a certificate shows `height` to be final. Blocks up to it are then sought on every peer,
    /// however many lack them: after a mass restore, one may be the only holder.
    pub fn note_final(&self, height: Height) {
        let mut standing = self.0.standing.lock();
        standing.final_height = standing.final_height.max(height);
    }

    /// Takes that back for the heights that a recovery has given up.
    pub fn forget_final_above(&self, height: Height) {
        let mut standing = self.0.standing.lock();
        standing.final_height = standing.final_height.min(height);
    }

    /// See [`Source::may_hold`].
    pub(super) fn may_hold(&self, heights: RangeInclusive<Height>) -> bool {
        let peers = self.everyone();
        peers.is_empty() || peers.into_iter().any(|peer| self.source(peer).may_hold(heights.clone()))
    }

    pub(super) fn final_height(&self) -> Height {
        self.0.standing.lock().final_height
    }

    pub(super) fn lineages(&self) -> MutexGuard<'_, Lineages> {
        self.0.lineages.lock()
    }

    pub(super) fn freshness(&self) -> MutexGuard<'_, Freshness> {
        self.0.freshness.lock()
    }

    pub(super) fn genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    pub(super) fn everyone(&self) -> Vec<Peer> {
        self.0.standing.lock().current.clone()
    }

    fn source(&self, peer: Peer) -> Arc<dyn Source> {
        self.0.standing.lock().sources[peer].clone()
    }

    pub(super) fn name(&self, peer: Peer) -> String {
        self.source(peer).name()
    }

    fn count(&self) -> usize {
        self.0.standing.lock().current.len()
    }

    pub(super) fn is_reachable(&self, peer: Peer) -> bool {
        self.source(peer).is_reachable()
    }

    pub(super) fn reachable(&self) -> usize {
        self.everyone().into_iter().filter(|&peer| self.is_reachable(peer)).count()
    }

    pub(super) fn identity(&self, peer: Peer) -> Option<PublicKey> {
        self.source(peer).identity()
    }

    /// Whether a peer's word counts. Validators outside the latest term are asked only for what they can prove.
    pub(super) fn is_witness(&self, peer: Peer) -> bool {
        self.identity(peer).is_none_or(|identity| self.epochs().latest().committee.has(&identity))
    }

    /// How many peers must agree before a claim that has no proof is acted on: more than a third of the other
    /// validators of the latest term, or of the nodes that were named.
    pub(super) fn witnesses(&self) -> usize {
        let others = if self.are_named() {
            self.count()
        } else {
            self.epochs().latest().committee.members().len() - 1
        };
        others / 3 + 1
    }

    /// Whether somebody chose these peers by their URLs. Otherwise they are validators.
    pub(super) fn are_named(&self) -> bool {
        let first = self.0.standing.lock().current.first().copied();
        first.and_then(|peer| self.identity(peer)).is_none()
    }

    /// Runs a check or a write off the async threads.
    pub(super) async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let peers = self.clone();
        self.0.host.blocking(move || work(&peers)).await
    }

    /// Puts a request for a few kilobytes to one peer.
    pub(super) async fn ask(&self, peer: Peer, request: Request) -> Attempt<Response> {
        let count = self.count();
        let patience = self.0.standing.lock().timing.small_patience(count);
        self.ask_within(peer, request, patience).await.unwrap_or_else(|| Err(Miss::silent(patience)))
    }

    /// How long each peer has for the next question about megabytes.
    pub(super) fn large_patience(&self) -> Duration {
        self.0.standing.lock().timing.large_patience(self.0.host.elapsed())
    }

    /// See [`Timing::note_stuck`].
    pub(super) fn note_stuck(&self, height: Height) -> bool {
        self.0.standing.lock().timing.note_stuck(height, self.0.host.elapsed())
    }

    /// Puts a request for megabytes to one peer. If it times out, later questions get longer.
    pub(super) async fn ask_large(
        &self,
        peer: Peer,
        request: Request,
        patience: Duration,
    ) -> Attempt<Response> {
        self.ask_within(peer, request, patience).await.unwrap_or_else(|| {
            self.0.standing.lock().timing.note_timeout(patience, self.0.host.elapsed());
            Err(Miss::silent(patience))
        })
    }

    async fn ask_within(
        &self,
        peer: Peer,
        request: Request,
        patience: Duration,
    ) -> Option<Attempt<Response>> {
        let answer = self.0.host.timeout(patience, self.source(peer).ask(request)).await?;
        // The text may be the peer's own, and ends up in logs and terminals.
        Some(answer.map_err(|error| Miss::Failed(error.0.replace(char::is_control, " "))))
    }

    /// `among`, in the order in which to ask them.
    pub(super) fn ranked(&self, mut among: Vec<Peer>) -> Vec<Peer> {
        let mut standing = self.0.standing.lock();
        standing.turn = standing.turn.wrapping_add(1);
        let turn = standing.turn % among.len().max(1);
        // Neighbours in a list often fail together. Multiples of the golden ratio put them far apart.
        among.sort_by_key(|&peer| (peer as u32).wrapping_mul(0x9e37_79b9));
        among.rotate_left(turn);
        among.sort_by_key(|&peer| standing.strikes[peer]);
        among
    }

    /// Notes how a peer did, and returns what to say about it if it missed.
    pub(super) fn judge<T>(&self, peer: Peer, attempt: &Attempt<T>) -> String {
        let name = self.name(peer);
        let Standing { strikes, first_lie, .. } = &mut *self.0.standing.lock();
        let strikes = &mut strikes[peer];
        let (added, reason) = match attempt {
            Ok(_) => {
                *strikes = strikes.saturating_sub(1);
                return String::new();
            }
            Err(Miss::Behind) => (0, "it has not got that far"),
            Err(Miss::Pruned(_)) => (0, "it has pruned that block"),
            Err(Miss::Final(_)) => (0, ""),
            Err(Miss::Failed(reason)) => (1, reason.as_str()),
            Err(Miss::False(reason)) => {
                tracing::warn!(peer = name, reason, "a peer gave a false answer");
                first_lie.get_or_insert_with(|| format!("{name}: {reason}"));
                (1000, *reason)
            }
        };
        *strikes = strikes.saturating_add(added);
        format!("{name}: {reason}")
    }

    /// Tries peers, in this order, until one attempt succeeds. Gives nothing if enough of them say that they have not
    /// got that far, unless the answer `exists`. A slow peer keeps its chance, while the next one is asked as
    /// well. The more of them lack the answer, the more are asked at once: it may take hundreds to be sure.
    pub(super) async fn first_answer<'a, T: Send + 'a>(
        &'a self,
        among: Vec<Peer>,
        exists: bool,
        attempt: impl Fn(Peer) -> BoxFuture<'a, Attempt<T>>,
    ) -> Result<Option<T>> {
        let enough_behind = if exists { among.len() } else { self.witnesses() };
        let (count, mut waiting) = (among.len(), among.into_iter());
        let mut running = FuturesUnordered::new();
        let mut asked = Vec::new();
        let (mut behind, mut pruned) = (Vec::new(), Vec::new());
        let mut reason = String::from("there is no peer to ask");
        // The witnesses among those that are behind, and among those that have pruned the block.
        let (mut lacking, mut claims, mut is_slow) = (0, 0, false);
        let searched = self.witnesses().max(if self.are_named() { count } else { ARCHIVE_SEARCH_PEERS });
        while lacking < enough_behind && claims < searched {
            let needed = (enough_behind - lacking).min(searched - claims);
            let width = (WIDENING * (behind.len() + pruned.len())).min(needed + needed / 2);
            let hedge = usize::from(running.len() < HEDGED_PEERS);
            // Silent peers must not use up the width.
            let counted = if std::mem::take(&mut is_slow) { 0 } else { running.len() };
            for peer in waiting.by_ref().take(width.saturating_sub(counted).max(hedge)) {
                running.push(attempt(peer).map(move |result| (peer, result)));
                asked.push((peer, self.0.host.elapsed()));
            }
            let delay = self.0.standing.lock().timing.hedge_delay();
            let Some(finished) = self.0.host.timeout(delay, running.next()).await else {
                // The question may end without them, and the next must not wait for them again.
                for &(silent, _) in &asked {
                    self.judge::<T>(silent, &Err(Miss::Failed(String::new())));
                }
                is_slow = true;
                continue;
            };
            let Some((peer, result)) = finished else { break };
            reason = self.judge(peer, &result);
            let position = asked.iter().position(|&(asked, _)| asked == peer).unwrap_or(0);
            let (_, start) = asked.remove(position);
            match result {
                Ok(answer) => {
                    self.0.standing.lock().timing.note_answer(self.0.host.elapsed().saturating_sub(start));
                    for &(overtaken, _) in &asked[..position] {
                        self.judge::<T>(overtaken, &Err(Miss::Failed(String::new())));
                    }
                    self.put_after(peer, &behind);
                    return Ok(Some(answer));
                }
                Err(Miss::Final(error)) => return Err(error),
                Err(Miss::Behind) => {
                    behind.push(peer);
                    lacking += usize::from(self.is_witness(peer));
                }
                Err(Miss::Pruned(height)) => {
                    pruned.push(height);
                    claims += usize::from(self.is_witness(peer));
                }
                Err(Miss::Failed(_) | Miss::False(_)) => {}
            }
        }
        let is_lost = |height: Height| {
            let is_settled = height + SETTLED_BLOCKS <= self.final_height();
            let is_plain = match claims {
                _ if is_settled => true,
                1 if !behind.is_empty() => false,
                _ => claims >= self.witnesses(),
            } && (pruned.len() > 1 || behind.len() + 1 == count);
            height <= self.final_height()
                && lacking + claims >= self.witnesses()
                && (is_plain || self.has_long_been_said(height))
        };
        match pruned.first() {
            Some(&height) if is_lost(height) => Err(Error::Pruned(height)),
            _ if !exists && lacking >= self.witnesses() => Ok(None),
            _ => Err(Error::Retry(format!("no peer gave a good answer ({reason})"))),
        }
    }

    /// Named nodes that lacked what `ahead` gave are asked after it from now on. They may be followers of the asker.
    fn put_after(&self, ahead: Peer, behind: &[Peer]) {
        for &peer in behind.iter().filter(|&&peer| self.identity(peer).is_none()) {
            let strikes = &mut self.0.standing.lock().strikes;
            strikes[peer] = strikes[peer].max(strikes[ahead].saturating_add(1));
        }
    }

    /// Notes a word that the block at `height` is pruned, and says whether the others have had their time.
    fn has_long_been_said(&self, height: Height) -> bool {
        let (now, words) = (self.0.host.elapsed(), &mut self.0.standing.lock().lone_words);
        words.retain(|_, first| now < *first + 10 * LONE_WORD_PATIENCE);
        now >= *words.entry(height).or_insert(now) + LONE_WORD_PATIENCE
    }

    pub(super) fn host(&self) -> &Host {
        &self.0.host
    }

    /// Asks for something that is known to exist, the peers in best standing first.
    pub(super) async fn require<'a, T: Send + 'a>(
        &'a self,
        among: Vec<Peer>,
        attempt: impl Fn(Peer) -> BoxFuture<'a, Attempt<T>>,
    ) -> Result<T> {
        self.require_in_order(self.ranked(among), attempt).await
    }

    pub(super) async fn require_in_order<'a, T: Send + 'a>(
        &'a self,
        order: Vec<Peer>,
        attempt: impl Fn(Peer) -> BoxFuture<'a, Attempt<T>>,
    ) -> Result<T> {
        let found = self.first_answer(order, true, attempt).await?;
        found.ok_or_else(|| Error::Retry("the peers are behind".into()))
    }
}
