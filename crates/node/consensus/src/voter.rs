//! A validator's part in consensus, as the node sees it.

use crate::{
    App, Committee, Error, Network, Provenance,
    comeback::{self, Attendance, Record, Wait, Witness, term_prefix},
    engine::{self, Anchor, LastHeight},
    pacer::Pacer,
    protocol::{Certificate, Gate, Marshal, Timeouts},
    shared::Shared,
};
use commonware_consensus::{Reporter, Viewable, simplex::types::Activity};
use commonware_runtime::{Handle, Spawner, Supervisor};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};
use stepwise_types::{Block, Hash, Header, Height, PublicKey, Seal};
use tokio::sync::{Notify, watch};

/// The block that the node has applied, above which delivery starts.
#[derive(Clone, Debug)]
pub enum StartingPoint {
    /// The block that the term follows, for a node that has applied no sealed block of the term.
    Anchor(Header),
    /// The node's latest sealed, applied block.
    Sealed(Header, Seal),
}

/// A validator's place in one term.
pub struct Seat {
    /// The term's validators.
    pub committee: Committee,
    /// Where this node stands in it.
    pub start: StartingPoint,
    /// The height of the epoch's last block, on the branch that the node follows, once that is known. The app
    /// must refuse any child of that block.
    pub last_height: LastHeight,
    /// After a recovery, the hashes of the term's first headers, each with its block if this node has it.
    pub kept: Vec<(Hash, Option<Arc<Block>>)>,
    /// Whether the recovery that begins the term names this process. It then ran before the operators signed, so
    /// no earlier run has voted in the term.
    pub is_named: bool,
}

impl Seat {
    /// A seat in a term that has no end, and keeps no blocks.
    pub fn new(committee: Committee, start: StartingPoint) -> Self {
        Self { committee, start, last_height: Arc::new(|| None), kept: Vec::new(), is_named: false }
    }
}

/// What a validator can tell a recovery of its own votes.
#[derive(Clone)]
pub struct Votes {
    /// The term that the views are of.
    pub term: crate::Term,
    /// Whether its record holds every vote that it cast above its last final block.
    pub is_intact: bool,
    /// See [`crate::Testimony::is_inherited`].
    pub is_inherited: bool,
    /// The highest view in which it voted to finalize a block.
    pub view: u64,
    /// The highest view that a certificate shows to be final.
    pub final_view: u64,
    /// Whether `blocks` lacks none.
    pub is_whole: bool,
    /// That block and its ancestors, oldest first, as far as they are not known to be final.
    pub blocks: Vec<Arc<Block>>,
}

/// What a process carries from one term to the next.
#[derive(Default)]
pub(crate) struct Past {
    voter: Option<Voter>,
    /// The last term that was left.
    left: Option<u64>,
    /// The key has cast no vote in this term or a later one, but in this process.
    unused_from: Option<u64>,
    /// Held by whoever has the vote record open.
    record: Arc<tokio::sync::Mutex<()>>,
}

/// Where a validator stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The current view, as [`Committee::chain_view`] numbers it.
    pub view: u64,
    /// The highest final height heard of. `None` until enough validators have answered since the start
    /// to rule out a higher one.
    pub tip: Option<Height>,
    /// Whether it votes in the current view.
    pub signing: bool,
    /// Whether the others can count on it: it votes, or would if the chain stalled. One that has lost
    /// its vote record cannot until the chain has moved on without it.
    pub dependable: bool,
    /// The other validators that are connected.
    pub connected: BTreeSet<PublicKey>,
    /// Those of them that vote. One that halts or restarts leaves at once, and a frozen one within two views.
    pub voters: BTreeSet<PublicKey>,
    /// Why the chain cannot go on, or may be further on than this validator knows.
    pub wait: Option<Wait>,
}

/// Controls a running validator. Dropping it changes nothing.
#[derive(Clone)]
pub struct Voter {
    shared: Arc<Shared>,
    marshal: Marshal,
    engine: Arc<Handle<()>>,
}

impl Network {
    /// Ends this validator's part in the last term that it joined.
    pub fn leave(&self) {
        let past = &mut *self.past.lock();
        let Some(Voter { shared, engine, .. }) = past.voter.take() else { return };
        past.left = Some(shared.committee.term().number());
        if shared.gate.has_bound() && !shared.is_doubted.load(Ordering::SeqCst) {
            past.unused_from = Some(shared.committee.term().number() + 1);
        }
        shared.gate.lock_shut();
        engine.abort();
        shared.is_retired.store(true, Ordering::SeqCst);
        shared.changed.notify_one();
    }

    /// Gives a vote record to a node that has no seat in this term, so that it can vote from the start of the
    /// next. No later term may have begun before this run, which [`crate::Inquiry`] can show. It says whether it
    /// did: a disk that has gone on to a later term gets none.
    pub async fn stand_by(&self, committee: &Committee) -> bool {
        let term = committee.term().number();
        let Some(record) = self.open_record(term).await else { return false };
        record.mark(Some(comeback::MARGIN + 1)).await;
        self.origin.renew_in(committee);
        self.past.lock().unused_from = Some(term + 1);
        true
    }

    /// Gives only the record, to an original. It has cast no vote that it lacks, but still holds a roll call.
    /// A founder gets none if it has none, since the ceremony may have made an original of its keys' second home.
    pub async fn begin_record(&self, committee: &Committee) -> bool {
        let is_founder = self.committee().has(&self.keys.identity.public());
        let record = self.open_record(committee.term().number()).await;
        let Some(record) = record.filter(|it| !is_founder || it.memory.complete_from.is_some()) else {
            return false;
        };
        record.mark(Some(comeback::MARGIN + 1)).await;
        true
    }

    /// What the vote record alone says, for a validator that cannot join the term. It has none of the blocks.
    pub async fn recorded_votes(&self, committee: &Committee) -> Option<Votes> {
        let term = committee.term();
        let mut record = self.open_record(term.number()).await?;
        let (prefix, mut witness) =
            (term_prefix(&self.prefix(), term.number()), Witness::new(committee.members().len()));
        record.read(self.context.child("recorded"), &prefix, committee, &mut witness).await;
        record.compare(committee.own_view(self.origin.last_vote()));
        let (view, final_view) =
            (record.finalize.as_ref().map_or(0, |it| it.view().get()), witness.final_view());
        let is_inherited = self.origin.is_inherited();
        let is_intact =
            self.is_original() && !is_inherited && is_complete(record.memory.complete_from, final_view);
        Some(Votes {
            term,
            is_intact,
            is_inherited,
            view,
            final_view,
            is_whole: view == 0,
            blocks: Vec::new(),
        })
    }

    pub(crate) async fn open_record(&self, term: u64) -> Option<Record> {
        let turn = self.past.lock().record.clone();
        Record::open(self.context.child("marks"), &self.prefix(), term, turn.lock_owned().await).await
    }

    /// Joins a term of consensus, and leaves any earlier one. The validator follows the chain at once, and
    /// signs after [`Voter::caught_up`], as soon as that is safe. `None` means that it has voted in a later
    /// term, so that the node has yet to catch up.
    ///
    /// Consensus keeps only recent blocks. Whenever [`Status::tip`] stays ahead of the node, the node
    /// must fetch blocks itself and call [`Voter::raise_floor`].
    pub async fn vote(&self, app: Arc<dyn App>, seat: Seat) -> Result<Option<Voter>, Error> {
        let Seat { committee, start, last_height, kept, is_named } = seat;
        let term = committee.term().number();
        self.leave();
        self.follow(&committee);
        let Some(mut record) = self.open_record(term).await else { return Ok(None) };
        // The actors of a term that has just been left may still be writing.
        let left = self.past.lock().left;
        self.forget_before(left.unwrap_or(term)).await?;
        let Self { host, keys, oracle, .. } = self;
        let context = self.context.child("term").with_attribute("number", term);
        let (prefix, (channels, roll_call)) = (term_prefix(&self.prefix(), term), self.open(&committee));
        let app = self.wrap.iter().fold(app, |app, wrap| wrap(app));
        let identity = keys.identity.public();
        let mut witness = Witness::new(committee.members().len());
        witness.heard_of(committee.base());
        record.read(context.child("journal"), &prefix, &committee, &mut witness).await;
        if is_named {
            self.origin.forget_from(&committee);
        }
        let last_vote = committee.own_view(self.origin.last_vote());
        record.compare(last_vote);
        let (StartingPoint::Anchor(last) | StartingPoint::Sealed(last, _)) = &start;
        let may_be_backup = self.origin.was_marked_after(last);
        let (height, anchor) = match start {
            StartingPoint::Anchor(header) if header.height == committee.base() => {
                (header.height, Anchor::Genesis(header))
            }
            StartingPoint::Anchor(_) => {
                return Err(Error("a starting point inside a term needs a seal".to_owned()));
            }
            StartingPoint::Sealed(header, seal) => {
                let finalization = committee.open(&header, &seal).ok_or_else(|| invalid_seal(&header))?;
                witness.sealed(&header, &seal);
                witness.certified(Certificate::Finalization(finalization.clone()));
                (header.height, Anchor::Final(finalization))
            }
        };
        let (gate, timeouts) = (Arc::new(Gate::default()), Timeouts::new(&committee));
        let scheme = committee.signer(keys, Some(gate.clone()))?;
        let index = committee.index(&identity).expect("the keys were checked");
        let shared = Arc::new(Shared {
            pacer: Pacer::new(host.clone(), timeouts, index),
            attendance: Mutex::new(Attendance::new(committee.members().len())),
            awaited: Mutex::default(),
            has_lost_record: AtomicBool::new(false),
            origin: self.origin.clone(),
            is_original: AtomicBool::new(self.is_original()),
            is_doubted: AtomicBool::new(false),
            complete_from: Mutex::new(record.memory.complete_from),
            finalize: Mutex::new(record.finalize.take()),
            is_retired: AtomicBool::new(false),
            index,
            host: host.clone(),
            committee,
            timeouts,
            gate,
            witness: Mutex::new(witness),
            roll_call,
            certificates: channels.certificates.1.clone(),
            applied: watch::Sender::new(height),
            answered: watch::Sender::new(false),
            caught_up: AtomicBool::new(false),
            end: Mutex::default(),
            covered: AtomicBool::new(false),
            changed: Notify::new(),
        });
        let parts = engine::Parts {
            shared: shared.clone(),
            app,
            scheme,
            oracle: oracle.clone(),
            prefix,
            anchor,
            kept,
            last_height,
        };
        let (ready, marshal) = tokio::sync::oneshot::channel();
        let engine = context.child("engine").spawn(|context| parts.run(context, channels, ready));
        // Storage that cannot be opened is a panic, which stops the host and this task with it.
        let Ok(marshal) = marshal.await else { return std::future::pending().await };
        let past = &mut *self.past.lock();
        let is_unused = past.unused_from.is_some_and(|from| from <= term) && last_vote == Some(0);
        let is_recovered = is_named && height == shared.committee.base();
        let provenance = match self.origin.provenance() {
            _ if is_unused || is_recovered => Provenance::Original,
            // A home that took part in an earlier term has a record, so this one may be its key's second. Blocks that
            // a backup fetches may hide that it is one.
            provenance
                if provenance.looks_original()
                    && (may_be_backup || term > 0 && record.memory.complete_from.is_none()) =>
            {
                self.origin.disown(self.origin.last_vote());
                Provenance::Copy
            }
            _ if last_vote.is_none() => Provenance::Copy,
            // Only the first term can be begun a second time from the genesis document, and 0.4.0 had no other.
            Provenance::Replacement | Provenance::Unmarked if term > 0 => Provenance::Copy,
            provenance => provenance,
        };
        comeback::start(shared.clone(), record, provenance, is_unused);
        Ok(Some(past.voter.insert(Voter { shared, marshal, engine: Arc::new(engine) }).clone()))
    }
}

/// Whether a record has every vote above the last final view.
fn is_complete(complete_from: Option<u64>, final_view: u64) -> bool {
    complete_from.is_some_and(|from| from <= final_view.max(comeback::MARGIN) + 1)
}

fn invalid_seal(header: &Header) -> Error {
    Error(format!("the seal of block {} is not valid in this term", header.height))
}

impl Voter {
    /// Says that the node has applied this block by itself. Delivery goes on with its child, once
    /// the block has been fetched from a peer. If peers have pruned it, a later starting point is needed.
    pub fn raise_floor(&self, header: Header, seal: Seal) {
        if header.height <= *self.shared.applied.borrow() {
            return;
        }
        let Some(finalization) = self.shared.committee.open(&header, &seal) else {
            // The node has gone on to a later term.
            return tracing::debug!("starting point not moved: {}", invalid_seal(&header));
        };
        self.shared.raise_applied(header.height);
        self.marshal.set_floor(finalization.clone());
        let certificate = Certificate::Finalization(finalization);
        self.shared.introduce(&certificate);
        let mut witness = self.shared.witness.lock();
        witness.sealed(&header, &seal);
        witness.certified(certificate);
    }

    /// Has the block that it last voted to finalize delivered, if this is its seal.
    pub fn deliver_if_voted_for(&self, header: &Header, seal: &Seal) {
        let Some(voted) = self.shared.finalize.lock().clone() else { return };
        if let Some(finalization) = self.shared.committee.open(header, seal)
            && finalization.proposal.payload == voted.payload
        {
            self.marshal.clone().report(Activity::Finalization(finalization));
        }
    }

    /// Says that the node has applied [`Status::tip`], so signing may start. Call it even if the chain
    /// is not moving: it may be waiting for this validator.
    pub fn caught_up(&self) {
        if !self.shared.caught_up.swap(true, Ordering::SeqCst) {
            self.shared.changed.notify_one();
        }
    }

    /// Says at which height a pending change of roster ends the term. Call it before [`Voter::caught_up`]. `None` must
    /// come from a final state of this term: it shows that an earlier change has lapsed or was cancelled.
    pub fn expect_end(&self, end: Option<Height>) {
        if end.is_none() {
            self.shared.is_doubted.store(false, Ordering::SeqCst);
        }
        if std::mem::replace(&mut *self.shared.end.lock(), end) != end {
            self.shared.changed.notify_one();
        }
    }

    /// Where the validator stands.
    pub fn status(&self) -> Status {
        let shared = &self.shared;
        let (view, _) = shared.pacer.view();
        let answered = *shared.answered.borrow();
        Status {
            view: shared.committee.chain_view(view),
            tip: answered.then(|| shared.witness.lock().height()),
            signing: shared.gate.is_open(view),
            dependable: shared.gate.is_open(view) || shared.covered.load(Ordering::SeqCst),
            connected: shared.roll_call.peers().into_iter().collect(),
            voters: shared.voters(),
            wait: shared.wait(),
        }
    }

    /// Stops signing at once and for good, and stops calling the app. The links stay up.
    pub fn stop(&self) {
        self.shared.gate.lock_shut();
        self.engine.abort();
        comeback::say_stopped(&self.shared);
    }

    /// Stops signing for good, unless it has voted to finalize a view above this one.
    pub fn stop_unless_voted_above(&self, view: u64) -> bool {
        self.shared.gate.shut_unless_finalized_above(view)
    }

    /// The highest final height that its storage or its peers have shown, even while [`Status::tip`] is unknown.
    pub fn known_height(&self) -> Height {
        self.shared.witness.lock().height()
    }

    /// Whether it holds a certificate that makes a block final, above the highest sealed header that it has seen.
    pub fn has_later_certificate(&self) -> bool {
        let (tip, final_view) = {
            let witness = self.shared.witness.lock();
            (witness.tip().cloned(), witness.final_view())
        };
        let sealed = tip.and_then(|(header, seal)| self.shared.committee.open(&header, &seal));
        final_view > sealed.map_or(0, |finalization| finalization.view().get())
    }

    /// What it knows of its votes in this term.
    pub async fn votes(&self) -> Votes {
        let shared = &self.shared;
        let (finalize, applied) = (shared.finalize.lock().clone(), *shared.applied.borrow());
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
            (finalize.map_or(0, |it| it.view().get()), shared.witness.lock().final_view());
        let is_original = shared.is_original.load(Ordering::SeqCst);
        let is_inherited = shared.origin.is_inherited();
        let has_record = is_complete(*shared.complete_from.lock(), final_view);
        Votes {
            term: shared.committee.term(),
            is_intact: is_original && has_record && !is_inherited,
            is_inherited,
            view,
            final_view,
            is_whole,
            blocks,
        }
    }
}
