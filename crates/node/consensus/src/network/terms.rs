//! Keeps the messages of different terms apart on one channel.
//!
//! A message of a later term than the first starts with a tag. Those of the first term have none, and
//! are as they were before chains had terms. The tag names a recovery's term or a branch too, so that another term with the
//! same number is not heard. Its signatures would look forged, and its validators would be banned.

use super::{
    door::{Door, Letter},
    inbox::Inbox,
};
use crate::protocol::{Committee, Peer};
use bytes::Bytes;
use commonware_p2p::{Receiver, authenticated::lookup};
use commonware_runtime::IoBuf;
use parking_lot::Mutex;
use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc};

/// Announcements of new addresses share the roll call's channel, tagged with this number, which no term reaches.
pub const MOVES: u64 = u64::MAX;

/// Orders for shards share the shards' channel in the same way. 0.9.0 drops them, as it does any other term's messages.
pub const ORDERS: u64 = u64::MAX - 1;

const MARKER: &[u8; 8] = b"\xffterm\xff\x00\xff";
const TAG_BYTES: usize = MARKER.len() + size_of::<u64>();

/// What a term's tag holds: its number, below the first bytes of its distinction.
pub fn key(committee: &Committee) -> u64 {
    let name = committee.distinction().and_then(|hash| hash.0.first_chunk().copied()).unwrap_or_default();
    u64::from(u32::from_be_bytes(name)) << u32::BITS | committee.term().number()
}

pub fn tag(term: u64) -> Option<IoBuf> {
    (term > 0).then(|| Bytes::from([*MARKER, term.to_be_bytes()].concat()).into())
}

fn untag(message: IoBuf) -> (u64, IoBuf) {
    match message.as_ref().strip_prefix(MARKER).and_then(<[u8]>::first_chunk) {
        Some(term) => (u64::from_be_bytes(*term), message.slice(TAG_BYTES..)),
        None => (0, message),
    }
}

/// An inbox for each term that is open. Any other term's messages are dropped.
#[derive(Clone)]
pub struct Sorter {
    inboxes: Arc<Mutex<BTreeMap<u64, Inbox>>>,
    max_messages: NonZeroUsize,
}

impl Sorter {
    pub fn new(max_messages: NonZeroUsize) -> Self {
        Self { inboxes: Arc::default(), max_messages }
    }

    /// The term's inbox, with what has come since it was first opened.
    pub fn open(&self, term: u64, max_message_bytes: usize) -> Inbox {
        let new = || Inbox::new(max_message_bytes, (8 * max_message_bytes).max(32 << 20), self.max_messages);
        let mut inboxes = self.inboxes.lock();
        let inbox = inboxes.entry(term).or_insert_with(new);
        // A change that lapsed may have expected another number of validators in this term.
        if inbox.max_message_bytes != max_message_bytes {
            *inbox = new();
        }
        inbox.clone()
    }

    pub fn close_below(&self, term: u64) {
        self.inboxes.lock().retain(|open, _| u64::from(*open as u32) >= term);
    }

    /// Moves messages here as they arrive, until the network stops.
    pub async fn fill(self, mut source: lookup::Receiver<Peer>, mut door: Option<Door>) {
        loop {
            let opened = async {
                let Some(door) = &mut door else { return std::future::pending().await };
                door.open().await
            };
            let received = tokio::select! {
                biased;
                (peer, letters) = opened => {
                    letters.into_iter().for_each(|letter| self.deliver(peer.clone(), letter));
                    continue;
                }
                received = source.recv() => received,
            };
            let Ok((peer, message)) = received else { return };
            let letter @ (term, _) = untag(message);
            let letter = match &mut door {
                Some(door) if term != MOVES && self.inboxes.lock().contains_key(&term) => {
                    door.knock(&peer, letter)
                }
                _ => Some(letter),
            };
            letter.into_iter().for_each(|letter| self.deliver(peer.clone(), letter));
        }
    }

    fn deliver(&self, peer: Peer, (term, message): Letter) {
        if let Some(inbox) = self.inboxes.lock().get(&term) {
            inbox.push(peer, message);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Term;

    #[test]
    fn a_terms_tag_is_pinned() {
        let term = Term { epoch: 2, recoveries: 3 }.number();
        assert_eq!(tag(term).unwrap().as_ref(), b"\xffterm\xff\0\xff\0\0\0\0\0\0\x02\x03");
        assert_eq!(untag(tag(term).unwrap()).0, term);
        assert!(tag(0).is_none());
    }
}
