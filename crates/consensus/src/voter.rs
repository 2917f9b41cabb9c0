//! A validator's part in consensus, as the node sees it.

use crate::{
    App, Error, Network,
    comeback::{self, Attendance, Record, Wait, Witness},
    engine::{self, Anchor},
    pacer::Pacer,
    protocol::{Certificate, Gate, Marshal, Timeouts},
    shared::Shared,
};
use commonware_runtime::{Handle, Spawner, Supervisor};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};
use stepwise_types::{Header, Height, PublicKey, Seal};
use tokio::sync::{Notify, watch};

/// The block that the node has applied, above which delivery starts.
#[derive(Clone, Debug)]
pub enum Floor {
    /// Height 0, for a node that has applied no sealed block.
    Genesis(Header),
    /// The node's latest sealed, applied block.
    Sealed(Header, Seal),
}

/// Where a validator stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The current view.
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
    /// Joins consensus. The validator follows the chain at once, and signs after
    /// [`Voter::caught_up`], as soon as that is safe.
    ///
    /// Consensus keeps only recent blocks. Whenever [`Status::tip`] stays ahead of the node, the node
    /// must fetch blocks itself and call [`Voter::raise_floor`].
    pub async fn vote(self, app: Arc<dyn App>, floor: Floor) -> Result<Voter, Error> {
        let prefix = self.prefix();
        let Self { host, context, keys, committee, oracle, channels, roll_call, provenance, wrap } = self;
        let app = wrap.into_iter().fold(app, |app, wrap| wrap(app));
        let identity = keys.identity.public();
        let mut witness = Witness::new(committee.members().len());
        let record = Record::open(context.child("record"), &prefix, &committee, &mut witness).await;
        let (height, anchor) = match floor {
            Floor::Genesis(header) if header.height == 0 => (0, Anchor::Genesis(header)),
            Floor::Genesis(_) => return Err(Error("a floor above height 0 needs a seal".to_owned())),
            Floor::Sealed(header, seal) => {
                let finalization = committee.open(&header, &seal).ok_or_else(|| invalid_seal(&header))?;
                witness.sealed(&header, &seal);
                witness.certified(Certificate::Finalization(finalization.clone()));
                (header.height, Anchor::Final(finalization))
            }
        };
        let (gate, timeouts) = (Arc::new(Gate::default()), Timeouts::new(&committee));
        let scheme = committee.signer(&keys, Some(gate.clone()))?;
        let index = committee.index(&identity).expect("the keys were checked");
        let shared = Arc::new(Shared {
            pacer: Pacer::new(host.clone(), timeouts, index),
            attendance: Mutex::new(Attendance::new(committee.members().len())),
            awaited: Mutex::default(),
            has_lost_record: AtomicBool::new(false),
            index,
            host,
            committee,
            timeouts,
            gate,
            witness: Mutex::new(witness),
            roll_call,
            certificates: channels.certificates.1.clone(),
            applied: watch::Sender::new(height),
            answered: watch::Sender::new(false),
            caught_up: AtomicBool::new(false),
            covered: AtomicBool::new(false),
            changed: Notify::new(),
        });
        let parts = engine::Parts { shared: shared.clone(), app, scheme, oracle, prefix, anchor };
        let (ready, marshal) = tokio::sync::oneshot::channel();
        let engine = context.child("engine").spawn(|context| parts.run(context, channels, ready));
        // Storage that cannot be opened is a panic, which stops the host and this task with it.
        let Ok(marshal) = marshal.await else { return std::future::pending().await };
        shared.host.spawn("roll call", comeback::run(shared.clone(), record, provenance));
        Ok(Voter { shared, marshal, engine: Arc::new(engine) })
    }
}

fn invalid_seal(header: &Header) -> Error {
    Error(format!("the seal of block {} is not valid on this chain", header.height))
}

impl Voter {
    /// Says that the node has applied this block by itself. Delivery goes on with its child, once
    /// the block has been fetched from a peer. If peers have pruned it, a later floor is needed.
    pub fn raise_floor(&self, header: Header, seal: Seal) {
        if header.height <= *self.shared.applied.borrow() {
            return;
        }
        let Some(finalization) = self.shared.committee.open(&header, &seal) else {
            return tracing::error!("floor not raised: {}", invalid_seal(&header));
        };
        self.shared.raise_applied(header.height);
        self.marshal.set_floor(finalization.clone());
        let certificate = Certificate::Finalization(finalization);
        self.shared.introduce(&certificate);
        let mut witness = self.shared.witness.lock();
        witness.sealed(&header, &seal);
        witness.certified(certificate);
    }

    /// Says that the node has applied [`Status::tip`], so signing may start. Call it even if the chain
    /// is not moving: it may be waiting for this validator.
    pub fn caught_up(&self) {
        if !self.shared.caught_up.swap(true, Ordering::SeqCst) {
            self.shared.changed.notify_one();
        }
    }

    /// Where the validator stands.
    pub fn status(&self) -> Status {
        let shared = &self.shared;
        let (view, _) = shared.pacer.view();
        let answered = *shared.answered.borrow();
        Status {
            view,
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
}
