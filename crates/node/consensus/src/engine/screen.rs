//! Withholds the vote to notarize from a block that this validator could not run in its budget.
//!
//! Verdicts on a notarized block must agree, so the first vote is the only one that may go by what a machine can take.
//! The library casts it on a shard alone. While the app [screens](App::screens), it waits for the block here.
//! A block that is passed over runs only if a quorum notarizes it all the same.

use crate::{
    app::App,
    protocol::{Commitment, Envelope, Origin, Peer},
};
use commonware_consensus::{Automaton, CertifiableAutomaton, Handoff, types::Round};
use commonware_cryptography::{Digestible, sha256::Digest};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use stepwise_host::Host;
use stepwise_types::Height;
use tokio::sync::{oneshot, watch};

/// The proposals that are remembered. An older one may run.
const REMEMBERED: usize = 64;

/// How far a proposal has been let through.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    #[default]
    Held,
    /// It needs no vote from this validator any more.
    MayRun,
    GetsVote,
}

pub struct Screen {
    app: Arc<dyn App>,
    host: Host,
    /// How many validators may be faulty.
    faults: usize,
    /// Whether each proposal has been let through, by its view and its envelope.
    passes: Mutex<BTreeMap<(u64, Digest), watch::Sender<Pass>>>,
    /// The leaders whose blocks of one height were too heavy.
    too_heavy: Mutex<(Height, BTreeSet<Peer>)>,
}

/// The library's automaton, with its first vote behind a [`Screen`].
#[derive(Clone)]
pub struct Screened<Inner> {
    pub inner: Inner,
    pub screen: Arc<Screen>,
}

impl Screen {
    pub fn new(app: Arc<dyn App>, host: Host, faults: usize) -> Self {
        Self { app, host, faults, passes: Mutex::default(), too_heavy: Mutex::default() }
    }

    /// Returns once a proposal may run. One that a recovery keeps always may.
    pub async fn pass(&self, origin: &Origin, envelope: &Envelope, is_kept: bool) {
        let key = (origin.round.view().get(), envelope.digest());
        let Some(pass) = self.passes.lock().get(&key).cloned() else { return };
        let header = &envelope.block.header;
        let is_light =
            async || self.app.can_take(header).await || self.gives_in(header.height, &origin.leader);
        if is_kept || is_light().await && self.app.is_harmless(&envelope.block).await {
            pass.send_replace(Pass::GetsVote);
        } else {
            let (height, steps) = (header.height, header.sweep_steps);
            tracing::warn!(
                height,
                steps,
                "withheld a vote from a block with a wrong timestamp, a harmful motion, a void or repeated call, or unstaged steps"
            );
            drop(pass.subscribe().wait_for(|pass| *pass >= Pass::MayRun).await);
        }
    }

    /// Of over f leaders one is honest. Then this machine is too slow, and must not hold the chain up.
    fn gives_in(&self, height: Height, leader: &Peer) -> bool {
        let (at, leaders) = &mut *self.too_heavy.lock();
        if std::mem::replace(at, height) != height {
            leaders.clear();
        }
        leaders.insert(leader.clone());
        leaders.len() > self.faults
    }

    fn open(&self, round: Round, commitment: Commitment) -> watch::Receiver<Pass> {
        let mut passes = self.passes.lock();
        if passes.len() >= REMEMBERED
            && let Some((_, oldest)) = passes.pop_first()
        {
            oldest.send_replace(Pass::MayRun);
        }
        passes.entry((round.view().get(), commitment.block())).or_default().subscribe()
    }
}

impl<Inner: Automaton<Context = Origin, Digest = Commitment>> Automaton for Screened<Inner> {
    type Context = Origin;
    type Digest = Commitment;

    async fn propose(&mut self, origin: Origin) -> oneshot::Receiver<Commitment> {
        self.inner.propose(origin).await
    }

    async fn verify(&mut self, origin: Origin, commitment: Commitment) -> oneshot::Receiver<bool> {
        // A term's last block is proposed again after it has run.
        if commitment == origin.parent.1 || !self.screen.app.screens() {
            return self.inner.verify(origin, commitment).await;
        }
        let mut pass = self.screen.open(origin.round, commitment);
        let has_shard = self.inner.verify(origin, commitment).await;
        let vote = async move {
            let has_shard = has_shard.await.ok()?;
            pass.wait_for(|pass| *pass == Pass::GetsVote || !has_shard).await.ok().map(|_| has_shard)
        };
        let (mut sender, receiver) = oneshot::channel();
        self.screen.host.spawn("screen", async move {
            let vote = tokio::select! {
                biased;
                () = sender.closed() => None,
                vote = vote => vote,
            };
            vote.map(|vote| sender.send(vote))
        });
        receiver
    }
}

impl<Inner: CertifiableAutomaton<Context = Origin, Digest = Commitment>> CertifiableAutomaton
    for Screened<Inner>
{
    async fn prepare(&mut self, origin: Origin) -> oneshot::Receiver<Handoff<Commitment>> {
        self.inner.prepare(origin).await
    }

    async fn certify(&mut self, round: Round, commitment: Commitment) -> oneshot::Receiver<bool> {
        if let Some(pass) = self.screen.passes.lock().get(&(round.view().get(), commitment.block())) {
            pass.send_modify(|pass| *pass = Pass::MayRun.max(*pass));
        }
        self.inner.certify(round, commitment).await
    }
}
