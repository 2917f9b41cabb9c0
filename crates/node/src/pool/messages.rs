//! Governance messages that wait for a block. No flood of transactions takes their room.

use crate::{Node, Refused};
use std::{
    collections::BTreeMap,
    mem::{Discriminant, discriminant},
};
use stepwise_engine::{MessageError, State};
use stepwise_types::{Hash, PublicKey, governance::Message, limits::MAX_OPEN_APPROVALS};

/// The messages that one operator or validator may have waiting. Only one upload is ever valid.
const PER_SIGNER: usize = 2 * MAX_OPEN_APPROVALS;

/// The messages forwarded together.
pub const MESSAGE_BATCH: usize = 64;

struct Held {
    id: Hash,
    message: Message,
    /// Whether this node forwards it.
    is_local: bool,
}

/// Messages that the next block can hold, by arrival number.
#[derive(Default)]
pub struct Messages {
    held: BTreeMap<u64, Held>,
    next_number: u64,
}

impl Messages {
    pub fn candidates(&self) -> Vec<Message> {
        self.held.values().map(|held| held.message.clone()).collect()
    }

    /// The next batch of this node's own messages from an arrival number on, and the number after
    /// them. An upload ends a batch.
    pub fn outgoing(&self, from: u64) -> (Vec<Message>, u64) {
        let (mut batch, mut next) = (Vec::new(), from);
        for (number, held) in self.held.range(from..).filter(|(_, held)| held.is_local).take(MESSAGE_BATCH) {
            batch.push(held.message.clone());
            next = number + 1;
            if matches!(held.message, Message::Upload(_)) {
                break;
            }
        }
        (batch, next)
    }

    /// Drops what is on chain or can no longer be.
    pub fn finalized(&mut self, state: &State) {
        // The peer or client sends a message again, and the next block or read meets any fault too.
        self.held.retain(|_, held| matches!(state.check_message(&held.message), Ok(Ok(()))));
    }

    fn insert(&mut self, id: Hash, message: Message, is_local: bool) -> bool {
        if self.held.values().any(|held| held.id == id && (held.is_local || !is_local)) {
            return true;
        }
        self.held.retain(|_, held| held.id != id);
        if self.held.values().filter(|held| share(&held.message) == share(&message)).count() >= PER_SIGNER {
            return false;
        }
        self.held.insert(self.next_number, Held { id, message, is_local });
        self.next_number += 1;
        true
    }
}

/// Whose room a message takes. Uploads have their own, and so have demands.
fn share(message: &Message) -> (Discriminant<Message>, Option<PublicKey>) {
    let signer = match message {
        Message::Approval(approval) => Some(approval.operator),
        Message::Readiness(readiness) => Some(readiness.validator),
        Message::Upload(_) | Message::Demand(_) => None,
    };
    (discriminant(message), signer)
}

impl Node {
    /// Checks a message against `state`, and holds it.
    pub(crate) fn admit_message(
        &self,
        state: &State,
        message: Message,
        is_local: bool,
    ) -> Result<Hash, Refused> {
        state.check_message(&message).map_err(|fault| self.fault(fault))?.map_err(|error| match error {
            MessageError::Invalid(reason) => Refused::Rejected(reason),
            MessageError::Early(reason) => Refused::Early(reason),
            MessageError::Stale(reason) => Refused::Stale(reason),
        })?;
        let id = message.id();
        self.messages.lock().insert(id, message, is_local).then_some(id).ok_or(Refused::Full)
    }

    /// Takes what a peer forwarded. It sends again whatever is dropped here.
    pub(crate) fn admit_forwarded_messages(&self, batch: Vec<Message>) {
        let Some(head) = self.head.borrow().clone() else { return };
        for message in batch {
            let _ = self.admit_message(&head.state, message, false);
        }
    }
}
