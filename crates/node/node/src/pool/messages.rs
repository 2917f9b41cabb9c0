//! Governance messages that wait for a block. No flood of transactions takes their room.

use super::loss::may_predate_loss;
use crate::{
    blocks::Heads,
    chain::Chain,
    health::{Refused, Unavailable},
    life::Life,
    protocols::Protocols,
    voting::Voting,
};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    mem::{Discriminant, discriminant},
    sync::Arc,
};
use stepwise_engine::{MessageError, State};
use stepwise_host::panics::contain;
use stepwise_types::{
    Hash, PublicKey, SecretKey,
    correction::WINDOW,
    encode,
    governance::{Action, Message, Readiness},
    limits::MAX_OPEN_APPROVALS,
};

/// The messages that one operator or validator may have waiting. Only one upload is ever valid.
const PER_SIGNER: usize = 2 * MAX_OPEN_APPROVALS;

/// The changes of keys that may wait, of one member and of all. A block has room for the operators' messages beside them.
const KEY_CHANGES_PER_MEMBER: usize = 2;
const KEY_CHANGES: usize = 256;

/// The messages forwarded together.
pub const MESSAGE_BATCH: usize = 64;

/// With one more call, and an upload behind them, these still fit a message of the link.
const CORRECTION_BATCH_BYTES: usize = 512 << 10;

struct Held {
    id: Hash,
    message: Message,
    /// Whether this node forwards it.
    is_local: bool,
}

/// Messages that the next block can hold, by arrival number.
#[derive(Default)]
struct Waiting {
    held: BTreeMap<u64, Held>,
    next_number: u64,
}

impl Waiting {
    /// The next batch of this node's own messages from an arrival number on, and the number after
    /// them. An upload ends a batch, and so do many bytes of corrections.
    fn outgoing(&self, from: u64) -> (Vec<Message>, u64) {
        let (mut batch, mut next, mut bytes) = (Vec::new(), from, 0);
        for (number, held) in self.held.range(from..).filter(|(_, held)| held.is_local).take(MESSAGE_BATCH) {
            batch.push(held.message.clone());
            next = number + 1;
            if let Message::Correction(proven) = &held.message {
                bytes += proven.call.len();
            }
            if matches!(held.message, Message::Upload(_)) || bytes >= CORRECTION_BATCH_BYTES {
                break;
            }
        }
        (batch, next)
    }

    /// Drops what is on chain or can no longer be.
    fn finalized(&mut self, state: &State) {
        // The peer or client sends a message again, and the next block or read meets any fault too.
        self.held.retain(|_, Held { message, .. }| {
            matches!(
                contain(|| (state.check_message(message), state.harm_to_correction(message))),
                Ok((Ok(Ok(())), Ok(None)))
            )
        });
    }

    fn is_full_for(&self, message: &Message) -> bool {
        let key_changes = || self.held.values().filter(|it| matches!(it.message, Message::Keys(_))).count();
        let most = match message {
            Message::Correction(_) => WINDOW as usize,
            Message::Keys(_) if key_changes() >= KEY_CHANGES => 0,
            Message::Keys(_) => KEY_CHANGES_PER_MEMBER,
            _ => PER_SIGNER,
        };
        self.held.values().filter(|held| share(&held.message) == share(message)).count() >= most
    }

    fn insert(&mut self, id: Hash, message: Message, is_local: bool) -> bool {
        if self.held.values().any(|held| held.id == id && (held.is_local || !is_local)) {
            return true;
        }
        self.held.retain(|_, held| held.id != id);
        if self.is_full_for(&message) {
            return false;
        }
        self.held.insert(self.next_number, Held { id, message, is_local });
        self.next_number += 1;
        true
    }
}

/// Whose room a message takes. Uploads have their own, and so have demands and corrections.
fn share(message: &Message) -> (Discriminant<Message>, Option<PublicKey>) {
    let signer = match message {
        Message::Approval(approval) => Some(approval.operator),
        Message::Readiness(readiness) => Some(readiness.validator),
        Message::Keys(change) => Some(change.to.member),
        Message::Upload(_)
        | Message::Demand(_)
        | Message::Urge(_)
        | Message::Due(_)
        | Message::Raise(_)
        | Message::Sweep(_)
        | Message::Correction(_) => None,
    };
    (discriminant(message), signer)
}

/// The pool of governance messages. Any call but [`Self::unsent`] may block.
pub struct Messages {
    chain: Arc<Chain>,
    life: Arc<Life>,
    voting: Arc<Voting>,
    protocols: Arc<Protocols>,
    heads: Arc<Heads>,
    waiting: Mutex<Waiting>,
}

impl Messages {
    pub fn new(
        chain: Arc<Chain>,
        life: Arc<Life>,
        voting: Arc<Voting>,
        protocols: Arc<Protocols>,
        heads: Arc<Heads>,
    ) -> Self {
        Self { chain, life, voting, protocols, heads, waiting: Mutex::default() }
    }

    /// Checks a message against `state`, and holds it.
    pub fn admit(&self, state: &State, message: Message, is_local: bool) -> Result<Hash, Refused> {
        contain(|| self.check_and_hold(state, message, is_local)).map_err(Unavailable::from)?
    }

    fn check_and_hold(&self, state: &State, message: Message, is_local: bool) -> Result<Hash, Refused> {
        // Where blocks are not bound to the branch, only the node that a client sends an approval to can check that.
        let is_from_client = is_local && matches!(message, Message::Approval(_));
        let branch =
            if is_from_client { self.chain.present_branch() } else { self.chain.bound_branch(state) };
        if branch.is_some() && !message.is_bound_to(branch.as_ref()) {
            let reason = "it may have been signed for blocks that the operators gave up; draft it again with this release";
            return Err(Refused::Stale(reason.to_owned()));
        }
        state.check_message(&message).map_err(|fault| self.life.refuse(fault))?.map_err(
            |error| match error {
                MessageError::Invalid(reason) => Refused::Rejected(reason),
                MessageError::Early(reason) => Refused::Early(reason),
                MessageError::Stale(reason) => Refused::Stale(reason),
            },
        )?;
        if let Some(harm) = state.harm_to_correction(&message).map_err(|fault| self.life.refuse(fault))? {
            return Err(Refused::Rejected(harm));
        }
        self.check_protocol(state, &message)?;
        let id = message.id();
        let (mut waiting, latest) = (self.waiting.lock(), self.life.state());
        // The pool may be a block behind, and what that block holds takes no room.
        if let Some(latest) = latest.filter(|_| waiting.is_full_for(&message)) {
            waiting.finalized(&latest);
        }
        waiting.insert(id, message, is_local).then_some(id).ok_or(Refused::Full)
    }

    /// The messages that the next block can hold, if its votes are bound to `branch`.
    pub fn candidates(&self, branch: Option<Hash>) -> Vec<Message> {
        let waiting = self.waiting.lock();
        waiting.held.values().filter_map(|held| held.message.clone().bound_to(branch.as_ref())).collect()
    }

    /// Encodes messages for other validators, who may be unable to read a signature that no block needs.
    pub fn encode_for_peers(&self, batch: Vec<Message>) -> Vec<u8> {
        let is_bound = self.heads.get().is_some_and(|head| self.chain.bound_branch(&head.state).is_some());
        let batch = batch.into_iter().filter_map(|it| if is_bound { Some(it) } else { it.bound_to(None) });
        encode(&Vec::from_iter(batch))
    }

    /// Signs a validator's report of readiness, for the present branch too.
    pub fn report(&self, scope: &Hash, key: &SecretKey, sequence: u64, obstacle: Option<String>) -> Message {
        let report = Readiness::sign(scope, key, sequence, obstacle);
        Message::Readiness(report.on_branch(self.chain.present_branch(), key))
    }

    /// The next batch of this node's own messages from an arrival number on, and the number after them. While the
    /// messages are checked against a block there are none, since a thread that carries votes must not wait for that.
    pub fn unsent(&self, from: u64) -> (Vec<Message>, u64) {
        self.waiting.try_lock().map_or((Vec::new(), from), |waiting| waiting.outgoing(from))
    }

    /// Drops what is on chain or can no longer be.
    pub fn finalized(&self, state: &State) {
        self.waiting.lock().finalized(state);
    }

    /// Drops every message.
    pub fn empty(&self) {
        self.waiting.lock().held.clear();
    }

    /// Keeps a motion for a protocol out of blocks while some validator lacks it, unless the motion says to leave those
    /// behind.
    fn check_protocol(&self, state: &State, message: &Message) -> Result<(), Refused> {
        let Message::Approval(approval) = message else { return Ok(()) };
        let terms = match &approval.motion.action {
            Action::Protocol(terms) if !terms.leave_behind => terms,
            _ => return Ok(()),
        };
        let Some(lacking) = self.protocols.lacking(state, terms.protocol) else {
            return Err(Refused::Rejected(
                "a follower cannot tell who has the protocol; send this to a validator".into(),
            ));
        };
        match lacking.first() {
            None => Ok(()),
            Some(first) => Err(Refused::Early(format!(
                "{} of the validators, such as {first}, have not said that they have {}; install it there, or draft \
                 the motion with --leave-behind",
                lacking.len(),
                terms.protocol
            ))),
        }
    }

    /// Takes what a peer forwarded. It sends again whatever is dropped here.
    pub fn admit_forwarded(&self, peer: PublicKey, mut batch: Vec<Message>) {
        if may_predate_loss(&self.chain, &self.voting, &peer) {
            // A newcomer reports without a vote.
            batch.retain(|message| matches!(message, Message::Readiness(_)));
        }
        let Some(head) = self.heads.get() else { return };
        let branch = self.chain.bound_branch(&head.state);
        for message in batch.into_iter().filter_map(|message| message.bound_to(branch.as_ref())) {
            let _ = self.admit(&head.state, message, false);
        }
    }
}
