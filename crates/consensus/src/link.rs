//! Channels between validators. Delivery is best effort, and every queue is bounded in bytes.

use crate::{Committee, committee::to_public, envelope::Peer, runtime::Context};
use bytes::Bytes;
use commonware_p2p::{Message, Receiver, Recipients, Sender as _, authenticated::lookup};
use commonware_runtime::IoBuf;
use parking_lot::Mutex;
use std::{convert::Infallible, num::NonZeroUsize, sync::Arc};
use stepwise_types::PublicKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

pub(crate) type Sender = lookup::Sender<Peer, Context>;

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
}

impl Link {
    /// Queues a message. `false` means that it was dropped: it is too large, the quota is spent, or
    /// `to` is no validator. Even after `true` it may be lost.
    pub fn send(&self, to: PublicKey, message: Bytes) -> bool {
        let peer = self.committee.index(&to).and_then(|index| self.committee.peers().get(index));
        peer.is_some_and(|peer| self.transmit(Recipients::One(peer.clone()), message) > 0)
    }

    /// Queues a message for every connected peer whose quota allows it, and says for how many.
    pub fn broadcast(&self, message: Bytes) -> usize {
        self.transmit(Recipients::All, message)
    }

    fn transmit(&self, recipients: Recipients<Peer>, message: Bytes) -> usize {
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

    /// The size limit of a message.
    pub fn max_bytes(&self) -> usize {
        self.inbox.max_message_bytes
    }

    /// The validators that were connected a moment ago, sorted.
    pub fn peers(&self) -> Vec<PublicKey> {
        self.connected.lock().clone()
    }
}

type Queued = (Message<Peer>, OwnedSemaphorePermit);

/// A channel's received messages. The library bounds only their count, and lets every channel
/// carry a whole block, so one unread channel could hold gigabytes.
#[derive(Clone, Debug)]
pub(crate) struct Inbox {
    sender: mpsc::Sender<Queued>,
    receiver: Arc<tokio::sync::Mutex<mpsc::Receiver<Queued>>>,
    free_bytes: Arc<Semaphore>,
    max_message_bytes: usize,
}

impl Inbox {
    pub fn new(max_message_bytes: usize, max_bytes: usize, max_messages: usize) -> Self {
        let (sender, receiver) = mpsc::channel(max_messages);
        let receiver = Arc::new(tokio::sync::Mutex::new(receiver));
        Self { sender, receiver, free_bytes: Arc::new(Semaphore::new(max_bytes)), max_message_bytes }
    }

    /// Queues a message, or drops it if it is too large or there is no room.
    pub fn push(&self, peer: Peer, message: IoBuf) {
        if message.len() <= self.max_message_bytes
            && let Ok(room) = self.free_bytes.clone().try_acquire_many_owned(message.len() as u32)
        {
            let _ = self.sender.try_send(((peer, message), room));
        }
    }

    async fn pop(&self) -> Message<Peer> {
        self.receiver.lock().await.recv().await.expect("the inbox holds a sender").0
    }

    /// Moves messages here as they arrive, until the network stops.
    pub async fn fill(self, mut source: lookup::Receiver<Peer>) {
        while let Ok((peer, message)) = source.recv().await {
            self.push(peer, message);
        }
    }
}

impl Receiver for Inbox {
    type Error = Infallible;
    type PublicKey = Peer;

    async fn recv(&mut self) -> Result<Message<Peer>, Infallible> {
        Ok(self.pop().await)
    }

    fn capacity(&self) -> NonZeroUsize {
        NonZeroUsize::new(self.sender.max_capacity()).expect("a channel has room")
    }
}
