//! Keeps consensus from hearing a peer that the node finds to be on another branch, where no tag can show that.
//!
//! A peer is checked before its first message, and again after each message of the roll call. The roll call is enough
//! to catch a new process: that starts no consensus until a quorum has answered it.

use super::inbox::SMALL;
use crate::protocol::{Peer, to_public};
use commonware_runtime::IoBuf;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};
use stepwise_types::PublicKey;

/// The messages of one peer that may wait behind those being checked. A roll call repeats what is dropped.
const WAITING: usize = 8;

/// Asks whether a peer is on the node's own branch. It gives nothing while there is no need to ask.
pub type Vet = Box<dyn Fn(PublicKey) -> Option<BoxFuture<'static, bool>> + Send + Sync>;

/// What the doors of all channels share.
#[derive(Default)]
pub struct Vetting {
    pub vet: OnceLock<Vet>,
    /// The peers that passed their latest check.
    passed: Mutex<BTreeSet<Peer>>,
}

/// A message with its term.
pub type Letter = (u64, IoBuf);

/// One channel's messages that wait for a check of their sender. Each gets one that began after it came.
pub struct Door {
    vetting: Arc<Vetting>,
    is_roll_call: bool,
    checks: FuturesUnordered<BoxFuture<'static, (Peer, Vec<Letter>, bool)>>,
    /// For each peer that is being checked, what has come since.
    waiting: BTreeMap<Peer, Vec<Letter>>,
}

impl Door {
    pub fn new(vetting: Arc<Vetting>, is_roll_call: bool) -> Self {
        Self { vetting, is_roll_call, checks: FuturesUnordered::new(), waiting: BTreeMap::new() }
    }

    /// Gives the message back if it needs no check.
    pub fn knock(&mut self, peer: &Peer, letter: Letter) -> Option<Letter> {
        if !self.is_roll_call && self.vetting.passed.lock().contains(peer) {
            return Some(letter);
        }
        let Some(waiting) = self.waiting.get_mut(peer) else { return self.check(peer, vec![letter]).pop() };
        if waiting.len() < WAITING && letter.1.len() <= SMALL {
            waiting.push(letter);
        }
        None
    }

    /// Gives the messages back if they need no check.
    fn check(&mut self, peer: &Peer, letters: Vec<Letter>) -> Vec<Letter> {
        let Some(check) = self.vetting.vet.get().and_then(|vet| vet(to_public(peer))) else { return letters };
        let peer = peer.clone();
        self.waiting.insert(peer.clone(), Vec::new());
        self.checks.push(check.map(|has_passed| (peer, letters, has_passed)).boxed());
        Vec::new()
    }

    /// Waits for a check to end, and gives the messages that may now be heard. Dropping the future loses nothing.
    pub async fn open(&mut self) -> (Peer, Vec<Letter>) {
        let Some((peer, mut letters, has_passed)) = self.checks.next().await else {
            return std::future::pending().await;
        };
        if has_passed {
            self.vetting.passed.lock().insert(peer.clone());
        } else {
            self.vetting.passed.lock().remove(&peer);
            letters.clear();
        }
        if let Some(later) = self.waiting.remove(&peer).filter(|later| !later.is_empty()) {
            letters.extend(self.check(&peer, later));
        }
        (peer, letters)
    }
}
