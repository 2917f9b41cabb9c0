//! How a validator that has moved tells the others its address.
//!
//! It signs the address at every start, and also dials those who would dial it, in case they have not heard.
//! Every validator keeps the latest announcement of each, and passes them all to each peer that connects, or that
//! asks with an empty list.

use super::{
    directory::parse_address,
    link::{CENSUS_PERIOD, Link},
};
use crate::protocol::{Error, Keys};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use stepwise_host::Host;
use stepwise_types::{Hash, PublicKey, Signature, encode};
use tokio::sync::watch;

/// A validator that has moved dials everybody for this long, and then pauses for as long: dials from both ends
/// of a pair collide.
const DIALING_TURN: Duration = Duration::from_secs(3);

/// The announcements in one message, and the longest address, so that a message fits its link.
const AT_ONCE: usize = 64;
const MAX_ADDRESS_BYTES: usize = 260;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    identity: PublicKey,
    address: String,
    /// A later announcement replaces an earlier one.
    time_ms: u64,
    signature: Signature,
}

impl Announcement {
    pub fn sign(chain_id: &Hash, keys: &Keys, address: &str, time_ms: u64) -> Result<Self, Error> {
        let identity = keys.identity.public();
        parse_address(&identity, address)?;
        let announcement =
            Self { identity, address: address.to_owned(), time_ms, signature: Signature::default() };
        Ok(Self { signature: keys.identity.sign(&announcement.signed_bytes(chain_id)), ..announcement })
    }

    fn signed_bytes(&self, chain_id: &Hash) -> Vec<u8> {
        [b"stepwise-address-v1".as_slice(), &encode(&(chain_id, self.time_ms, &self.address))].concat()
    }
}

/// The announcements that a validator holds.
pub struct Moves {
    link: Link,
    chain_id: Hash,
    keys: Keys,
    /// The address in this validator's settings.
    address: Option<String>,
    announcements: BTreeMap<PublicKey, Announcement>,
    /// Fires whenever one is added.
    changes: watch::Sender<()>,
    /// The connected peers that have been sent them all.
    told: BTreeSet<PublicKey>,
    /// The peers that have been asked for theirs. One may take this process for the last, which it has told.
    asked: BTreeSet<PublicKey>,
    /// For each peer that sent an announcement of a stranger, the directory's edition at that time.
    skipped: BTreeMap<PublicKey, u64>,
}

impl Moves {
    pub fn new(link: Link, chain_id: Hash, keys: Keys, own: Option<Announcement>) -> Self {
        Self {
            link,
            chain_id,
            keys,
            address: own.as_ref().map(|own| own.address.clone()),
            announcements: own.into_iter().map(|own| (own.identity, own)).collect(),
            changes: watch::Sender::default(),
            told: BTreeSet::new(),
            asked: BTreeSet::new(),
            skipped: BTreeMap::new(),
        }
    }

    pub async fn run(moves: Arc<Mutex<Self>>, host: Host, dial_timeout: Duration) {
        loop {
            host.sleep(CENSUS_PERIOD).await;
            moves.lock().step(host.elapsed(), dial_timeout);
        }
    }

    fn step(&mut self, now: Duration, dial_timeout: Duration) {
        while let Some((peer, message)) = self.link.try_recv() {
            self.take(peer, &message);
        }
        self.ask();
        self.tell();
        let has_moved = self.announcements.contains_key(&self.keys.identity.public());
        let is_turn = (now.as_secs() / DIALING_TURN.as_secs()).is_multiple_of(2);
        let connected = self.link.peers();
        let mut directory = self.link.directory.lock();
        // A dial of the other address may be under way, and this end may dial only half of the time.
        directory.alternate(&connected, now, dial_timeout + 2 * DIALING_TURN);
        let lacks_some = self.told.len() < directory.count();
        directory.set_dials_all(has_moved && (self.told.is_empty() || lacks_some && is_turn));
    }

    /// Takes back a record of an earlier run. Damage costs the announcements from there on, which peers send again.
    pub fn recall(&mut self, record: &[u8]) -> watch::Receiver<()> {
        let announcements = borsh::from_slice::<Vec<Announcement>>(record).unwrap_or_default();
        announcements.into_iter().try_for_each(|announcement| self.hold(announcement));
        self.changes.subscribe()
    }

    pub fn record(&self) -> Vec<u8> {
        encode(&Vec::from_iter(self.announcements.values()))
    }

    /// The first false announcement ends the message, so that a liar costs one check.
    fn take(&mut self, sender: PublicKey, message: &[u8]) -> Option<()> {
        let announcements = borsh::from_slice::<Vec<Announcement>>(message).ok()?;
        if announcements.is_empty() {
            self.told.remove(&sender);
        }
        for announcement in announcements {
            let directory = self.link.directory.lock();
            let (peer, edition) = (directory.peer(&announcement.identity), directory.edition);
            drop(directory);
            if peer.is_some() || announcement.identity == self.keys.identity.public() {
                self.hold(announcement)?;
            } else {
                self.skipped.entry(sender).or_insert(edition);
            }
        }
        Some(())
    }

    /// Keeps an announcement if it is news. It fails if that is false.
    fn hold(&mut self, mut announcement: Announcement) -> Option<()> {
        let Announcement { identity, ref address, time_ms, ref signature } = announcement;
        let is_own = identity == self.keys.identity.public();
        let is_wrong = is_own && self.address.as_ref().is_some_and(|own| own != address);
        let is_later = |held: &Announcement| held.time_ms < time_ms || held.time_ms == time_ms && is_wrong;
        if !self.announcements.get(&identity).is_none_or(is_later) {
            return Some(());
        }
        let is_signed = identity.signed(&announcement.signed_bytes(&self.chain_id), signature);
        (is_signed && address.len() <= MAX_ADDRESS_BYTES).then_some(())?;
        match &self.address {
            _ if !is_own => {
                self.link.directory.lock().note_move(identity, parse_address(&identity, address).ok()?);
                tracing::info!(validator = %identity, address, "a validator gave its address");
            }
            // The clock was ahead then, or is behind now.
            Some(own) if is_wrong => {
                announcement =
                    Announcement::sign(&self.chain_id, &self.keys, own, time_ms.checked_add(1)?).ok()?;
            }
            Some(_) => {}
            None => tracing::warn!(
                "its peers first dial this validator at {address}, which it once announced. If it is elsewhere, \
                 set `address` in config.toml"
            ),
        }
        self.announcements.insert(identity, announcement);
        self.told.clear();
        self.changes.send_replace(());
        Some(())
    }

    /// Asks each peer once, and again if a stranger whose announcement it sent may have become a peer since.
    fn ask(&mut self) {
        let edition = self.link.directory.lock().edition;
        for (peer, _) in self.skipped.extract_if(.., |_, seen| *seen != edition) {
            self.asked.remove(&peer);
        }
        for peer in self.link.peers() {
            if !self.asked.contains(&peer) && self.link.send(peer, encode(&Vec::<Announcement>::new()).into())
            {
                self.asked.insert(peer);
            }
        }
    }

    fn tell(&mut self) {
        let (link, announcements) = (&self.link, Vec::from_iter(self.announcements.values()));
        let is_told = |peer: &PublicKey| {
            self.told.contains(peer)
                || announcements.chunks(AT_ONCE).all(|some| link.send(*peer, encode(&some).into()))
        };
        self.told = link.peers().into_iter().filter(is_told).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_notice_is_pinned() {
        let keys = Keys::from_seed([1; 32]);
        let signed = [&b"stepwise-address-v1"[..], &[2; 32], b"\x07\0\0\0\0\0\0\0\x03\0\0\0a:1"].concat();
        let (identity, signature) = (keys.identity.public(), keys.identity.sign(&signed));
        assert_eq!(
            encode(&Announcement::sign(&Hash([2; 32]), &keys, "a:1", 7).unwrap()),
            encode(&(identity, b"\x03\0\0\0a:1\x07\0\0\0\0\0\0\0", signature))
        );
    }
}
