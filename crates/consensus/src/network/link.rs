//! Channels between validators. Delivery is best effort, and every queue is bounded in bytes.

use super::Inbox;
use crate::{
    Committee,
    protocol::{Peer, to_public},
};
use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender as _, authenticated::lookup};
use commonware_runtime::{IoBuf, IoBufs};
use parking_lot::Mutex;
use std::{sync::Arc, time::SystemTime};
use stepwise_host::runtime::Context;
use stepwise_types::PublicKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The node's channels. Each has its own quota and queue, so a flood on one leaves the others open.
pub struct Links {
    /// For forwarding transactions: messages of up to 4 MiB, 64 a second to each peer.
    pub transactions: Link,
    /// For approvals, code and readiness reports: up to 4 MiB, 32 a second.
    pub governance: Link,
    /// For pace reports: up to 4 KiB, 32 a second.
    pub pace: Link,
    /// For catching up: up to a whole block and 64 KiB, 512 a second.
    pub sync: Link,
}

/// A channel to every other validator. Clones share one quota and one queue.
#[derive(Clone)]
pub struct Link {
    pub(crate) sender: Sender,
    pub(crate) inbox: Inbox,
    pub(crate) committee: Committee,
    pub(crate) connected: Arc<Mutex<Vec<PublicKey>>>,
    /// Only a simulation sets it.
    pub(crate) rewrite: Option<crate::hooks::Rewrite>,
}

impl Link {
    /// Queues a message. `false` means that it was dropped: it is too large, the quota is spent, too
    /// much is waiting for `to`, or `to` is no validator. Even after `true` it may be lost.
    pub fn send(&self, to: PublicKey, message: Bytes) -> bool {
        let peer = self.committee.index(&to).and_then(|index| self.committee.peers().get(index));
        peer.is_some_and(|peer| self.transmit(Recipients::One(peer.clone()), message) > 0)
    }

    /// Queues a message for every connected peer whose quota allows it, and says for how many.
    pub fn broadcast(&self, message: Bytes) -> usize {
        self.transmit(Recipients::All, message)
    }

    fn transmit(&self, recipients: Recipients<Peer>, message: Bytes) -> usize {
        let message = self.rewrite.iter().fold(message, |message, rewrite| rewrite(message));
        if message.len() > self.max_bytes() {
            return 0;
        }
        self.sender.clone().send(recipients, message, false).len()
    }

    /// The next message and its authenticated sender. Dropping the future loses nothing.
    pub async fn recv(&self) -> (PublicKey, Bytes) {
        let (peer, message) = self.inbox.pop().await;
        (to_public(&peer), message.into())
    }

    /// The next message, if one is waiting.
    pub fn try_recv(&self) -> Option<(PublicKey, Bytes)> {
        self.inbox.try_pop().map(|(peer, message)| (to_public(&peer), message.into()))
    }

    /// The size limit of a message.
    pub fn max_bytes(&self) -> usize {
        self.inbox.max_message_bytes
    }

    /// The validators that were connected a moment ago, sorted.
    pub fn peers(&self) -> Vec<PublicKey> {
        self.connected.lock().clone()
    }

    /// Whether `peer` was connected a moment ago.
    pub fn is_connected(&self, peer: &PublicKey) -> bool {
        self.connected.lock().binary_search(peer).is_ok()
    }
}

type Wire = lookup::Sender<Peer, Context>;

/// A channel's way out. It bounds the bytes that wait for each peer, so that one who asks for
/// blocks and reads slowly cannot fill our memory. A broadcast is held once, and is not counted.
#[derive(Clone)]
pub(crate) struct Sender {
    wire: Wire,
    committee: Committee,
    free_bytes: Arc<[Arc<Semaphore>]>,
}

pub(crate) struct Checked<'a> {
    wire: <Wire as LimitedSender>::Checked<'a>,
    free_bytes: Option<&'a Arc<Semaphore>>,
}

/// A message that gives its room back when the connection is done with it.
struct Waiting {
    message: IoBuf,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Waiting {
    fn as_ref(&self) -> &[u8] {
        self.message.as_ref()
    }
}

impl Sender {
    pub fn new(wire: Wire, committee: Committee, bytes_per_peer: usize) -> Self {
        let free_bytes =
            committee.members().iter().map(|_| Arc::new(Semaphore::new(bytes_per_peer))).collect();
        Self { wire, committee, free_bytes }
    }
}

impl LimitedSender for Sender {
    type PublicKey = Peer;
    type Checked<'a> = Checked<'a>;

    fn check(&mut self, recipients: Recipients<Peer>) -> Result<Checked<'_>, SystemTime> {
        let free_bytes = match &recipients {
            Recipients::One(peer) => {
                self.committee.index(&to_public(peer)).map(|index| &self.free_bytes[index])
            }
            Recipients::Some(_) | Recipients::All => None,
        };
        Ok(Checked { wire: self.wire.check(recipients)?, free_bytes })
    }
}

impl CheckedSender for Checked<'_> {
    type PublicKey = Peer;

    fn recipients(&self) -> Vec<Peer> {
        self.wire.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let message = message.into();
        let Some(free_bytes) = self.free_bytes else { return self.wire.send(message, priority) };
        let Ok(_room) = free_bytes.clone().try_acquire_many_owned(message.len() as u32) else {
            return Unreliable::Rejected;
        };
        self.wire.send(Bytes::from_owner(Waiting { message: message.coalesce(), _room }), priority)
    }
}
