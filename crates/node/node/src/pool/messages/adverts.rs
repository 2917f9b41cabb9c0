//! Which protocols the other validators' binaries have.
//!
//! A validator stops at a protocol that it lacks, and a release before 0.5.0 already at the motion. Such a release sends
//! no advert. So the motion is taken only once every validator's advert has the protocol.

use std::{collections::BTreeMap, time::Duration};
use stepwise_types::{Protocol, PublicKey, encode};

/// Adverts share the governance link. As the length of a batch this is too large, so older releases drop them.
const TAG: [u8; 4] = [0xff; 4];

/// The protocols that are kept of one advert.
const MAX_PROTOCOLS: usize = 64;

/// A connected peer that has been silent for this many periods has gone back to an older release.
const SILENT_PERIODS: u32 = 3;

struct Peer {
    protocols: Vec<Protocol>,
    /// When it last advertised.
    since: Duration,
}

/// What this node has heard and told.
#[derive(Default)]
pub struct Adverts {
    heard: BTreeMap<PublicKey, Peer>,
    told: BTreeMap<PublicKey, Duration>,
}

impl Adverts {
    /// This binary's advert.
    pub fn own() -> Vec<u8> {
        encode(&(TAG, Protocol::known()))
    }

    /// Takes a message if it is an advert.
    pub fn hear(&mut self, peer: PublicKey, message: &[u8], now: Duration) -> bool {
        let Some(list) = message.strip_prefix(&TAG) else { return false };
        let mut protocols: Vec<Protocol> = borsh::from_slice(list).unwrap_or_default();
        protocols.truncate(MAX_PROTOCOLS);
        protocols.shrink_to_fit();
        self.heard.insert(peer, Peer { protocols, since: now });
        true
    }

    /// Forgets those who are silent, or away and so may return with any release. Gives the peers to tell now:
    /// newly connected ones, and each once a period. `connected` is sorted.
    pub fn due(&mut self, connected: &[PublicKey], now: Duration, period: Duration) -> Vec<PublicKey> {
        let is_connected = |key: &PublicKey| connected.binary_search(key).is_ok();
        self.heard.retain(|key, peer| is_connected(key) && now < peer.since + period * SILENT_PERIODS);
        self.told.retain(|key, told| is_connected(key) && now < *told + period);
        let due: Vec<_> = connected.iter().filter(|key| !self.told.contains_key(key)).copied().collect();
        self.told.extend(due.iter().map(|key| (*key, now)));
        due
    }

    /// Whether a peer has said that it has `protocol`.
    pub fn has(&self, peer: &PublicKey, protocol: Protocol) -> bool {
        self.heard.get(peer).is_some_and(|peer| peer.protocols.contains(&protocol))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_advert_is_pinned() {
        let [second, third, fourth] = [1, 2, 3].map(|row| Protocol::known()[row].fingerprint.0);
        let list = [
            &b"\x04\0\0\0"[..],
            b"\x01\0\0\0",
            &[0; 32],
            b"\x02\0\0\0",
            &second,
            b"\x03\0\0\0",
            &third,
            b"\x04\0\0\0",
            &fourth,
        ]
        .concat();
        assert_eq!(Adverts::own(), [&[0xff; 4], &list[..]].concat());
    }

    #[test]
    fn a_peer_that_is_away_or_silent_does_not_count() {
        let (peer, seconds, mut adverts) = (PublicKey([1; 32]), Duration::from_secs, Adverts::default());
        assert!(!adverts.hear(peer, b"\x01\0\0\0", seconds(0)));
        assert!(adverts.hear(peer, &Adverts::own(), seconds(0)));
        assert!(!adverts.has(&peer, Protocol { fingerprint: Default::default(), ..Protocol::newest() }));
        for (connected, now, is_told, is_known) in [
            (&[peer][..], 1, true, true),
            (&[peer], 2, false, true),
            (&[], 3, false, false),
            (&[peer], 4, true, false),
        ] {
            let due = adverts.due(connected, seconds(now), seconds(10));
            assert_eq!(
                (!due.is_empty(), adverts.has(&peer, Protocol::newest())),
                (is_told, is_known),
                "{now}"
            );
        }
        adverts.hear(peer, &Adverts::own(), seconds(5));
        adverts.due(&[peer], seconds(35), seconds(10));
        assert!(!adverts.has(&peer, Protocol::newest()));
    }
}
