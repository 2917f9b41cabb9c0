//! A validator's part in consensus, as the node sees it.

use crate::{
    protocol::{Certificate, Committee, Error, Marshal, Term},
    rebuild::{SealedRun, as_proposed},
    roll_call::{Post, RollCall, diagnose, only_abstains},
    wait::Wait,
};
use commonware_consensus::{Reporter, Viewable, marshal::Identifier, simplex::types::Activity};
use commonware_runtime::Handle;
use std::{collections::BTreeSet, sync::Arc};
use stepwise_signer::{Signer, Standing};
use stepwise_types::{Block, Header, Height, PublicKey, Seal};

/// What a validator can tell a recovery of its own votes.
#[derive(Clone)]
pub struct Votes {
    /// The term that the views are of.
    pub term: Term,
    /// Whether its mark proves that the record holds its last vote to finalize, and that it has voted in no later term.
    pub is_intact: bool,
    /// Whether that mark comes from an operator's word which too few validators have checked.
    pub rests_on_word: bool,
    /// The join number of that mark.
    pub join: u32,
    /// The join numbers that it knows. A mark with a lower one is void.
    pub joins: Vec<(PublicKey, u32)>,
    /// The highest view in which it voted to finalize a block.
    pub view: u64,
    /// The highest view that a certificate shows to be final.
    pub final_view: u64,
    /// Whether `blocks` lacks none.
    pub is_whole: bool,
    /// That block and its ancestors, oldest first, as far as they are not known to be final.
    pub blocks: Vec<Arc<Block>>,
}

impl Votes {
    /// Without any blocks.
    pub(crate) fn new(signer: &Signer, committee: &Committee, view: u64, final_view: u64) -> Self {
        Self {
            term: committee.term(),
            is_intact: signer.is_intact(committee, view, final_view),
            rests_on_word: signer.rests_on_word(),
            join: signer.number(),
            joins: signer.joins().0.iter().map(|(validator, join)| (*validator, join.number)).collect(),
            view,
            final_view,
            is_whole: view == 0,
            blocks: Vec::new(),
        }
    }
}

/// Where a validator stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The current view, as [`Committee::chain_view`] numbers it.
    pub view: u64,
    /// The highest final height heard of. `None` until enough validators have answered since the start
    /// to rule out a higher one.
    pub tip: Option<Height>,
    /// Whether a quorum has answered that holds certificates for all its votes. Until then the tip may be too low.
    pub is_current: bool,
    /// Whether it votes in the current view.
    pub signing: bool,
    /// Whether the others can count on it: it votes, or would if the chain stalled. One that has lost
    /// its mark cannot until the chain has moved on without it.
    pub dependable: bool,
    /// The other validators that are connected.
    pub connected: BTreeSet<PublicKey>,
    /// Those of them that vote. One that halts or restarts leaves at once, and a frozen one within two views.
    pub voters: BTreeSet<PublicKey>,
    /// How many of the term's validators, this one included, say that their witness is on another machine.
    pub remotely_witnessed: usize,
    /// Why the chain cannot go on, or may be further on than this validator knows.
    pub wait: Option<Wait>,
    /// Whether it waits only for its witness, and may answer clients on the word of a quorum of the others.
    pub only_abstains: bool,
}

/// Controls a running validator. Dropping it changes nothing.
#[derive(Clone)]
pub struct Voter {
    post: Arc<Post>,
    roll_call: RollCall,
    marshal: Marshal,
    engine: Arc<Handle<()>>,
}

pub fn invalid_seal(header: &Header) -> Error {
    Error(format!("the seal of block {} is not valid in this term", header.height))
}

impl Voter {
    pub(crate) fn new(post: Post, roll_call: RollCall, marshal: Marshal, engine: Handle<()>) -> Self {
        Self { post: Arc::new(post), roll_call, marshal, engine: Arc::new(engine) }
    }

    /// Ends all its tasks, and gives its term.
    pub(crate) fn retire(&self) -> Term {
        self.stop_unless_voted_above(u64::MAX);
        self.engine.abort();
        self.roll_call.end();
        self.post.committee.term()
    }

    /// Says that the node has applied this block by itself. Delivery goes on with its child, once
    /// the block has been fetched from a peer. If peers have pruned it, a later starting point is needed.
    pub fn raise_floor(&self, header: Header, seal: Seal) {
        let Post { committee, progress, .. } = &*self.post;
        if header.height <= progress.applied() {
            return;
        }
        let Some(finalization) = committee.open(&header, &seal) else {
            // The node has gone on to a later term.
            return tracing::debug!("starting point not moved: {}", invalid_seal(&header));
        };
        progress.raise_applied(header.height);
        self.marshal.set_floor(finalization.clone());
        progress.certificates().sealed(&header, &finalization);
        let certificate = Certificate::Finalization(finalization);
        progress.introduce(&certificate);
        progress.certificates().certified(certificate);
    }

    /// Has the block that it last voted to finalize delivered, if this is its seal.
    pub fn deliver_if_voted_for(&self, header: &Header, seal: &Seal) {
        let Some(voted) = self.post.progress.certificates().finalize_of(self.post.index) else { return };
        if let Some(finalization) = self.post.committee.open(header, seal)
            && finalization.proposal.payload == voted.payload
        {
            self.post.progress.begin_delivery();
            self.marshal.clone().report(Activity::Finalization(finalization));
        }
    }

    /// Gives consensus the node's last sealed block, which `read` ends with, if it lacks that. After a restore no
    /// validator may have it to hand out.
    pub async fn restore<Read: Future<Output = Option<SealedRun>>>(
        &self,
        header: &Header,
        seal: &Seal,
        read: impl FnOnce(Height) -> Read,
    ) {
        let committee = &self.post.committee;
        // It may have later blocks, and still wait for this one.
        let in_term =
            commonware_consensus::types::Height::new(header.height.saturating_sub(committee.base()));
        if header.height > committee.base()
            && self.marshal.get_info(Identifier::Height(in_term)).await.is_none()
            && let Some(sealed) = committee.open(header, seal)
            && let Some(run) = read(committee.base()).await
            && let Some(block) = as_proposed(committee, run, &sealed).await
            && self.marshal.verified(sealed.proposal.round, block).await
        {
            tracing::info!(height = header.height, "gave consensus the last block from the history");
        }
    }

    /// Says that the node has applied [`Status::tip`], so signing may start. Call it even if the chain
    /// is not moving: it may be waiting for this validator.
    pub fn caught_up(&self) {
        if !self.post.gate.read(Signer::has_caught_up) {
            self.post.gate.update(Signer::caught_up);
            self.roll_call.wake();
        }
    }

    /// Says at which height a pending change of roster ends the term. Call it before [`Voter::caught_up`].
    pub fn expect_end(&self, end: Option<Height>) {
        self.roll_call.expect_end(end);
    }

    /// See [`Signer::attest`].
    pub fn attest(&self, challenge: &stepwise_trust::Challenge) -> Option<stepwise_trust::Attestation> {
        self.post.gate.read(|signer| signer.attest(challenge))
    }

    /// See [`Signer::word_refusal`].
    pub fn word_refusal(&self) -> Option<stepwise_signer::Refusal> {
        self.post.gate.keeper.read(Signer::word_refusal)
    }

    /// How long its witness has lately taken to record a vote, if that is on another machine.
    pub fn witness_time(&self) -> Option<std::time::Duration> {
        let keeper = &self.post.gate.keeper;
        keeper.write_time().filter(|_| keeper.is_remote())
    }

    /// Where the validator stands.
    pub fn status(&self) -> Status {
        let Post { committee, gate, pacer, progress, attendance, .. } = &*self.post;
        let (findings, (view, _)) = (*self.roll_call.findings.borrow(), pacer.view());
        let is_confirmed = gate.read(|signer| signer.has_quorum() && !signer.has_stopped());
        Status {
            view: committee.chain_view(view),
            tip: findings.is_answered.then(|| progress.certificates().height()),
            is_current: findings.is_current,
            signing: gate.is_open(view),
            dependable: is_confirmed && self.post.standing() > Standing::Joining,
            connected: attendance.connected().into_iter().collect(),
            voters: attendance.voters(),
            remotely_witnessed: attendance.remotely_witnessed() + usize::from(gate.keeper.is_remote()),
            wait: diagnose(&self.post, &findings),
            only_abstains: only_abstains(&self.post, &findings),
        }
    }

    /// Stops signing at once and for good, and stops calling the app. The links stay up.
    pub fn stop(&self) {
        self.stop_unless_voted_above(u64::MAX);
        self.engine.abort();
        self.post.say_stopped();
    }

    /// Stops signing for good, unless it has voted to finalize a view above this one.
    pub fn stop_unless_voted_above(&self, view: u64) -> bool {
        !self.post.gate.update(|signer| !signer.stop_unless_finalized_above(view))
    }

    /// The highest final height that its storage or its peers have shown, even while [`Status::tip`] is unknown.
    pub fn known_height(&self) -> Height {
        self.post.progress.certificates().height()
    }

    /// Whether it holds a certificate that makes a block final, above the highest sealed header that it has seen.
    pub fn has_later_certificate(&self) -> bool {
        let certificates = self.post.progress.certificates();
        certificates.final_view() > certificates.tip_view()
    }

    /// The same as [`Self::votes`], after [`Self::suspend_votes`] and the delivery of its stored blocks.
    pub async fn testify(&self) -> Votes {
        self.suspend_votes();
        self.deliver_stored().await;
        self.votes().await
    }

    /// Votes to finalize nothing until a quorum with marks has answered anew.
    pub fn suspend_votes(&self) {
        self.post.gate.update(Signer::testify);
        self.roll_call.wake();
    }

    /// A recovery must see every final block, even if no peer has answered.
    async fn deliver_stored(&self) {
        let Post { host, committee, pacer, progress, .. } = &*self.post;
        if progress.begin_delivery()
            && let Some((last, _)) = self.marshal.get_info(Identifier::Latest).await
        {
            let (mut applied, last) = (progress.watch_applied(), committee.base() + last.get());
            let has_all = async { applied.wait_for(|applied| *applied >= last).await.is_ok() };
            host.timeout(pacer.timeouts().view(), has_all).await;
        }
    }

    /// What it knows of its votes in this term.
    pub async fn votes(&self) -> Votes {
        let Post { committee, index, gate, progress, .. } = &*self.post;
        let (finalize, applied) = (progress.certificates().finalize_of(*index), progress.applied());
        let (mut wanted, mut blocks) =
            (finalize.as_ref().map(|proposal| proposal.payload.block()), Vec::new());
        let mut is_whole = true;
        while let Some(digest) = wanted.take() {
            match self.marshal.get_block(&digest).await {
                Some(coded) if coded.inner().block.header.height > applied => {
                    let envelope = coded.inner();
                    blocks.insert(0, envelope.block.clone());
                    wanted = (envelope.block.header.height > applied + 1)
                        .then(|| envelope.origin.parent.1.block());
                }
                Some(_) => {}
                None => is_whole = false,
            }
        }
        let (view, final_view) =
            (finalize.map_or(0, |it| it.view().get()), progress.certificates().final_view());
        Votes {
            is_whole,
            blocks,
            ..gate.keeper.read(|signer| Votes::new(signer, committee, view, final_view))
        }
    }
}
