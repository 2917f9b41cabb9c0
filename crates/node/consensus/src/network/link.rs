//! Channels between validators. Delivery is best effort, and every queue is bounded in bytes.

use super::{directory::Directory, inbox::Inbox, side::Sides, terms::tag};
use crate::protocol::{Peer, to_public};
use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender as _, authenticated::lookup};
use commonware_runtime::{IoBuf, IoBufs};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};
use stepwise_host::{runtime::Context, sim::in_order};
use stepwise_types::PublicKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

/// How often the list of connected peers is refreshed.
pub(super) const CENSUS_PERIOD: Duration = Duration::from_millis(250);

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
    pub(crate) directory: Arc<Mutex<Directory>>,
    pub(crate) connected: watch::Sender<Vec<PublicKey>>,
    pub(crate) sides: Arc<Sides>,
    /// Only a simulation sets it.
    pub(crate) rewrite: Option<Arc<dyn Fn(Bytes) -> Bytes + Send + Sync>>,
}

impl Link {
    /// Queues a message. `false` means that it was dropped: it is too large, the quota is spent, too
    /// much is waiting for `to`, or `to` is no peer. Even after `true` it may be lost.
    pub fn send(&self, to: PublicKey, message: Bytes) -> bool {
        let peer = self.directory.lock().peer(&to);
        peer.is_some_and(|peer| self.transmit(Recipients::One(peer), message) > 0)
    }

    /// Queues a message for every connected peer whose quota allows it, and says for how many.
    pub fn broadcast(&self, message: Bytes) -> usize {
        self.transmit(Recipients::All, message)
    }

    /// Asks for a large answer over a side connection, where it delays no vote. There is none if no such connection is
    /// open yet, or if it breaks. All links share these connections, so only the sync link uses them.
    pub async fn ask_aside(&self, peer: PublicKey, question: Bytes) -> Option<Bytes> {
        self.sides.ask(peer, self.rewritten(question))?.await.ok()
    }

    /// The next question from a side connection, its authenticated sender, and a function that sends the answer.
    pub async fn recv_aside(&self) -> (PublicKey, Bytes, impl FnOnce(Bytes) + Send) {
        let (peer, question, reply) = self.sides.question().await;
        (peer, question, |answer| drop(reply.send(self.rewritten(answer))))
    }

    fn rewritten(&self, message: Bytes) -> Bytes {
        self.rewrite.iter().fold(message, |message, rewrite| rewrite(message))
    }

    fn transmit(&self, recipients: Recipients<Peer>, message: Bytes) -> usize {
        let message = self.rewritten(message);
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

    /// The validators that were connected a moment ago, sorted. On the sync and governance links, that includes
    /// peers that are about to be validators or have just been.
    pub fn peers(&self) -> Vec<PublicKey> {
        self.connected.borrow().clone()
    }

    /// Whether `peer` was connected a moment ago.
    pub fn is_connected(&self, peer: &PublicKey) -> bool {
        self.connected.borrow().binary_search(peer).is_ok()
    }

    /// Waits until it is not. A peer that is back within a moment may go unnoticed.
    pub async fn disconnected(&self, peer: &PublicKey) {
        let mut connected = self.connected.subscribe();
        in_order(async { drop(connected.wait_for(|peers| peers.binary_search(peer).is_err()).await) }).await;
    }
}

pub(super) type Wire = lookup::Sender<Peer, Context>;

/// A channel's way out. It bounds the bytes that wait for each peer, so that one who asks for
/// blocks and reads slowly cannot fill our memory. A broadcast is held once, and is not counted.
#[derive(Clone)]
pub(crate) struct Sender {
    wire: Wire,
    tag: Option<IoBuf>,
    bytes_per_peer: usize,
    free_bytes: Arc<Mutex<BTreeMap<Peer, Arc<Semaphore>>>>,
}

pub(crate) struct Checked<'a> {
    wire: <Wire as LimitedSender>::Checked<'a>,
    tag: Option<IoBuf>,
    free_bytes: Option<Arc<Semaphore>>,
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
    pub fn new(wire: Wire, term: u64, bytes_per_peer: usize) -> Self {
        Self { wire, tag: tag(term), bytes_per_peer, free_bytes: Arc::default() }
    }
}

impl LimitedSender for Sender {
    type PublicKey = Peer;
    type Checked<'a> = Checked<'a>;

    fn check(&mut self, recipients: Recipients<Peer>) -> Result<Checked<'_>, SystemTime> {
        let free_bytes = match &recipients {
            Recipients::One(peer) => {
                let new = || Arc::new(Semaphore::new(self.bytes_per_peer));
                Some(self.free_bytes.lock().entry(peer.clone()).or_insert_with(new).clone())
            }
            Recipients::Some(_) | Recipients::All => None,
        };
        Ok(Checked { wire: self.wire.check(recipients)?, tag: self.tag.clone(), free_bytes })
    }
}

impl CheckedSender for Checked<'_> {
    type PublicKey = Peer;

    fn recipients(&self) -> Vec<Peer> {
        self.wire.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let mut message = message.into();
        self.tag.into_iter().for_each(|tag| message.prepend(tag));
        let Some(free_bytes) = self.free_bytes else { return self.wire.send(message, priority) };
        let Ok(_room) = free_bytes.try_acquire_many_owned(message.len() as u32) else {
            return Unreliable::Rejected;
        };
        self.wire.send(Bytes::from_owner(Waiting { message: message.coalesce(), _room }), priority)
    }
}
