//! A validator's connections, its signer and its consensus storage, from one term to the next.

use crate::{
    app::App,
    attendance::Attendance,
    certificates::Certificates,
    engine::{self, Anchor, LastHeight},
    gate::Gate,
    keeper::Keeper,
    network::{Links, Transport},
    pacer::{ComingParams, Pacer},
    progress::Progress,
    protocol::{Certificate, Committee, Error, Keys, Term},
    record::{Discard, Store},
    roll_call::{Absentee, Inquiry, Post, RollCall},
    voter::{Voter, Votes, invalid_seal},
    wait::Wait,
};
use commonware_runtime::{Spawner, Supervisor};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    net::SocketAddr,
    ops::Deref,
    sync::{Arc, OnceLock},
};
use stepwise_host::{Host, runtime::Context};
use stepwise_signer::{MARGIN, MemoryWitness, Signer, Witness};
use stepwise_types::{Block, Genesis, Hash, Header, Height, PublicKey, Seal};

pub(crate) type Wrap = Box<dyn Fn(Arc<dyn App>) -> Arc<dyn App> + Send + Sync>;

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
    /// The block time and the budget by which it waits for others.
    pub params: ComingParams,
    /// After a recovery, the hashes of the term's first headers, each with its block if this node has it.
    pub kept: Vec<(Hash, Option<Arc<Block>>)>,
    /// Whether the recovery that begins the term names this process. It then ran before the operators signed, so
    /// no earlier run has voted in the term.
    pub is_named: bool,
}

impl Seat {
    /// A seat in a term that has no end, and keeps no blocks.
    pub fn new(committee: Committee, start: StartingPoint) -> Self {
        let last_height = Arc::new(|| None);
        let founding = *committee.params();
        let params = Arc::new(move || founding);
        Self { committee, start, last_height, params, kept: Vec::new(), is_named: false }
    }
}

/// A validator's part in the network. It has the methods of its [`Transport`] too.
pub struct Network {
    pub(crate) transport: Transport,
    /// Only a simulation sets it.
    pub(crate) wrap: Option<Wrap>,
    host: Host,
    context: Context,
    keys: Keys,
    store: Store,
    keeper: OnceLock<Arc<Keeper>>,
    terms: Mutex<Terms>,
}

#[derive(Default)]
struct Terms {
    present: Option<Voter>,
    /// The number of the last one that was left.
    left: Option<u64>,
}

impl Deref for Network {
    type Target = Transport;

    fn deref(&self) -> &Transport {
        &self.transport
    }
}

impl Network {
    /// Listens, and starts connecting to the founders and to `peers`, which gives each one's `host:port`.
    pub async fn start(
        host: &Host,
        keys: &Keys,
        genesis: &Genesis,
        listen: SocketAddr,
        peers: &BTreeMap<PublicKey, String>,
    ) -> Result<(Self, Links), Error> {
        Self::start_at(host, keys, genesis, listen, peers, None).await
    }

    /// The same for a validator that may have moved, and tells its peers that it is now at `address`.
    pub async fn start_at(
        host: &Host,
        keys: &Keys,
        genesis: &Genesis,
        listen: SocketAddr,
        peers: &BTreeMap<PublicKey, String>,
        address: Option<&str>,
    ) -> Result<(Self, Links), Error> {
        let (transport, links) = Transport::start(host, keys, genesis, listen, peers, address).await?;
        let context = host.context().expect("the transport has one").child("consensus");
        let store = Store::new(context.child("store"), &genesis.chain_id(), &keys.identity.public());
        let (wrap, keeper, terms) = Default::default();
        let (host, keys) = (host.clone(), keys.clone());
        Ok((Self { transport, wrap, host, context, keys, store, keeper, terms }, links))
    }

    /// Names the validator's witness. Without one, every start is like one after a reboot.
    pub fn with_witness(self, witness: Arc<dyn Witness>) -> Self {
        assert!(self.keeper.set(self.start_keeper(witness)).is_ok(), "a validator has one witness");
        self
    }

    fn start_keeper(&self, witness: Arc<dyn Witness>) -> Arc<Keeper> {
        Keeper::start(&self.host, Signer::new(self.keys.clone(), self.committee().chain_id()), witness)
    }

    fn keeper(&self) -> &Arc<Keeper> {
        self.keeper.get_or_init(|| self.start_keeper(Arc::new(MemoryWitness::default())))
    }

    /// See [`Signer::defer_word`].
    pub fn defer_word(&self, defers: bool) {
        self.keeper().update(|signer| signer.defer_word(defers));
    }

    /// Ends this validator's part in the last term that it joined.
    pub fn leave(&self) {
        let mut terms = self.terms.lock();
        if let Some(voter) = terms.present.take() {
            terms.left = Some(voter.retire().number());
        }
    }

    /// Whether its witness has given it its mark.
    pub fn has_mark(&self) -> bool {
        self.keeper().read(|signer| signer.has_mark())
    }

    /// Removes storage whose damage makes [`Network::vote`] panic. It costs nothing once the chain has been
    /// seen to move without this validator.
    pub async fn discard(&self, what: Discard) -> Result<(), Error> {
        self.store.discard(what).await
    }

    /// Removes the blocks and votes of the terms after this one, which the operators have given up. The new branch
    /// uses their numbers again. It leaves the present term.
    pub async fn forget_after(&self, term: Term) -> Result<(), Error> {
        self.leave();
        self.store.forget_after(term.number()).await
    }

    /// Begins an inquiry in a term in which this node has no seat.
    pub fn inquire(&self, committee: &Committee) -> Inquiry {
        Inquiry::new(committee.clone(), self.open_roll_call(committee), self.host.random())
    }

    /// Succeeds if a node with no seat can vote from the start of the epoch after block `last`. One without a mark
    /// gets one once its inquiry is answered, so call this again after a failure.
    pub async fn stand_by(&self, inquiry: &mut Inquiry, last: Height) -> Result<(), Error> {
        let (is_open, committee) = (inquiry.is_term_open(last), inquiry.committee());
        if !self.keeper().update(|signer| signer.stand_by(committee, last, is_open, self.host.now_ms())) {
            let trouble = self.keeper().read(|signer| signer.trouble().map(|it| Wait::from(it).to_string()));
            let remedy = self.keeper().read(|signer| signer.awaited_release_to_stand_by(committee));
            return Err(Error(
                trouble
                    .or(remedy.filter(|_| is_open))
                    .unwrap_or("it has no mark, and no quorum of validators has answered it".into()),
            ));
        }
        // The record lets an operator vouch for the home, should every machine reboot as the epoch begins.
        let record = self.store.open(committee.term().number()).await.ok_or_else(|| {
            let advice = "Make the home again with `stepwise node join`";
            Error(format!("its vote record is of a later term than the chain's. {advice}"))
        })?;
        record.store(Some(MARGIN + 1), self.keeper().read(|signer| signer.joins().clone())).await;
        Ok(())
    }

    /// What the vote record and the mark say, for a validator that cannot join the term. It has none of the blocks.
    pub async fn recorded_votes(&self, committee: &Committee) -> Option<Votes> {
        if let Some(claim) = self.keeper().update(|signer| signer.reach(committee)) {
            self.keeper().until(|signer| signer.has_stored(claim) || signer.trouble().is_some()).await;
        }
        let mut certificates = Certificates::new(committee.members().len());
        let recorded = match self.store.try_open(committee.term().number()).await {
            Ok(record) => self.store.read(&record?, &mut certificates).await,
            Err(damage) => Err(damage),
        };
        let index = committee.index(&self.keys.identity.public());
        let view =
            index.and_then(|index| certificates.finalize_of(index)).map_or(0, |it| it.round.view().get());
        let votes =
            self.keeper().read(|signer| Votes::new(signer, committee, view, certificates.final_view()));
        let is_whole = recorded.is_ok_and(|recorded| recorded.gap <= view.max(votes.final_view));
        Some(Votes { is_intact: votes.is_intact && is_whole, ..votes })
    }

    /// What is wrong with the vote record, if it is damaged. [`Network::vote`] must not be called then.
    pub async fn record_damage(&self) -> Option<String> {
        self.store.read_as_left(&mut Certificates::new(0)).await.err().map(|damage| damage.0)
    }

    /// Begins to answer roll calls for a validator that cannot join the term. If it `reads_journal`, the answers show
    /// what can be read of that.
    pub async fn excuse(&self, committee: &Committee, reads_journal: bool) -> Absentee {
        let mut certificates = Certificates::new(committee.members().len());
        if reads_journal {
            self.store.read_of_term(committee.term().number(), &mut certificates).await;
        }
        Absentee::new(self.inquire(committee), certificates)
    }

    /// Joins a term of consensus, and leaves any earlier one. The validator follows the chain once a quorum has
    /// answered, and signs after [`Voter::caught_up`], as soon as that is safe. `None` means that its home has gone on
    /// to a later term, so that the node has yet to catch up.
    ///
    /// Consensus keeps only recent blocks. Whenever [`crate::Status::tip`] stays ahead of the node, the node
    /// must fetch blocks itself and call [`Voter::raise_floor`].
    pub async fn vote(&self, app: Arc<dyn App>, seat: Seat) -> Result<Option<Voter>, Error> {
        let Seat { committee, start, last_height, params, kept, is_named } = seat;
        let term = committee.term().number();
        self.leave();
        self.follow(&committee);
        let Some(record) = self.store.open(term).await else { return Ok(None) };
        // The actors of a term that has just been left may still be writing.
        let left = self.terms.lock().left;
        self.store.forget_before(left.unwrap_or(term)).await?;
        let mut certificates = Certificates::new(committee.members().len());
        certificates.heard_of(committee.base());
        let recorded =
            self.store.read(&record, &mut certificates).await.expect("the vote journal is damaged");
        let (height, anchor) = anchor(&committee, start, &mut certificates)?;

        let gate = Gate::new(self.keeper().clone(), committee.clone());
        let scheme = committee.signer(&self.keys, Some(Arc::new(gate.clone())))?;
        let index = committee.index(&self.keys.identity.public()).expect("the keys were checked");
        gate.keeper.update(|signer| signer.enter(&committee, recorded, is_named));
        let (host, (channels, link)) = (self.host.clone(), self.open(&committee));
        let inbox = (channels.certificates.1.clone(), committee.peers()[index].clone());
        let pacer = Arc::new(Pacer::new(host.clone(), &committee, index, params));
        let progress = Arc::new(Progress::new(pacer.clone(), certificates, height, inbox));
        let attendance =
            Arc::new(Attendance::new(host.clone(), committee.clone(), link.clone(), pacer.clone()));
        let parts = engine::Parts {
            host: host.clone(),
            committee: committee.clone(),
            index,
            gate: gate.clone(),
            pacer: pacer.clone(),
            progress: progress.clone(),
            attendance: attendance.clone(),
            app: self.wrap.iter().fold(app, |app, wrap| wrap(app)),
            scheme,
            oracle: self.oracle.clone(),
            prefix: self.store.term_prefix(term),
            anchor,
            kept,
            last_height,
        };
        let (ready, marshal) = tokio::sync::oneshot::channel();
        let context = self.context.child("term").with_attribute("number", term);
        let engine = context.child("engine").spawn(|context| parts.run(context, channels, ready));
        // Storage that cannot be opened is a panic, which stops the host and this task with it.
        let Ok((marshal, start)) = marshal.await else { return std::future::pending().await };
        let post = Post { host, committee, index, link, gate, pacer, progress, attendance };
        let roll_call = RollCall::start(post.clone(), record);
        let (mut findings, progress) = (roll_call.findings.clone(), post.progress.clone());
        // Before that, views would only time out, and a recovery may have ended the term.
        self.host.spawn("simplex start", async move {
            findings.wait_for(|findings| findings.is_answered).await.ok()?;
            progress.begin_delivery();
            start.send(()).ok()
        });
        Ok(Some(self.terms.lock().present.insert(Voter::new(post, roll_call, marshal, engine)).clone()))
    }
}

fn anchor(
    committee: &Committee,
    start: StartingPoint,
    seen: &mut Certificates,
) -> Result<(Height, Anchor), Error> {
    match start {
        StartingPoint::Anchor(header) if header.height == committee.base() => {
            Ok((header.height, Anchor::Genesis(header)))
        }
        StartingPoint::Anchor(_) => Err(Error("a starting point inside a term needs a seal".to_owned())),
        StartingPoint::Sealed(header, seal) => {
            let finalization = committee.open(&header, &seal).ok_or_else(|| invalid_seal(&header))?;
            seen.sealed(&header, &finalization);
            seen.certified(Certificate::Finalization(finalization.clone()));
            Ok((header.height, Anchor::Final(finalization)))
        }
    }
}
