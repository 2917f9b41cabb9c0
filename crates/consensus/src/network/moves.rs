//! How a validator that has moved tells the others its address.
//!
//! It signs the address at every start, and dials anybody until one peer has it. Every validator passes all
//! the announcements that it has to each peer that connects, so nobody stores or restarts anything.

use super::{CENSUS_PERIOD, Link, directory::parse_address};
use crate::{Error, Keys};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use stepwise_host::Host;
use stepwise_types::{Hash, PublicKey, Signature, encode};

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

pub struct Moves {
    link: Link,
    chain_id: Hash,
    announcements: BTreeMap<PublicKey, Announcement>,
    /// The connected peers that have been sent them all.
    told: BTreeSet<PublicKey>,
}

impl Moves {
    pub async fn run(host: Host, link: Link, chain_id: Hash, own: Option<Announcement>) {
        let has_moved = own.is_some();
        let announcements =
            own.into_iter().map(|announcement| (announcement.identity, announcement)).collect();
        let mut moves = Self { link, chain_id, announcements, told: BTreeSet::new() };
        loop {
            if moves.announcements.is_empty() {
                let (_, message) = moves.link.recv().await;
                moves.take(&message);
            }
            host.sleep(CENSUS_PERIOD).await;
            while let Some((_, message)) = moves.link.try_recv() {
                moves.take(&message);
            }
            moves.tell();
            moves.link.directory.lock().set_dials_all(has_moved && moves.told.is_empty());
        }
    }

    /// The first false announcement ends the message, so that a liar costs one check.
    fn take(&mut self, message: &[u8]) -> Option<()> {
        for announcement in borsh::from_slice::<Vec<Announcement>>(message).ok()? {
            let Announcement { identity, address, time_ms, signature } = &announcement;
            let is_news = self.announcements.get(identity).is_none_or(|held| held.time_ms < *time_ms);
            if is_news && self.link.directory.lock().peer(identity).is_some() {
                let is_signed = identity.signed(&announcement.signed_bytes(&self.chain_id), signature);
                (is_signed && address.len() <= MAX_ADDRESS_BYTES).then_some(())?;
                self.link.directory.lock().note_move(*identity, parse_address(identity, address).ok()?);
                tracing::info!(validator = %identity, address, "a validator gave its address");
                self.announcements.insert(*identity, announcement);
                self.told.clear();
            }
        }
        Some(())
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
