//! Which protocols the other validators' binaries have.
//!
//! A validator stops at a protocol that it lacks. So a motion for one is taken only once every validator's advert has it,
//! and from then on the chain also raises itself to it. An advert also shows a release that is too old to vote beside this one,
//! and what its sender's machine carries.

use crate::{blocks::WorkLog, env::Env};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use stepwise_consensus::Link;
use stepwise_engine::State;
use stepwise_types::{Epoch, Hash, Height, Protocol, PublicKey, encode, governance::Message};

/// Adverts share the governance link. As the length of a batch this is too large, so neither is taken for the other.
const TAG: [u8; 4] = [0xff; 4];

/// The protocols that are kept of one advert.
const MAX_PROTOCOLS: usize = 64;

/// Ends the advert of a validator that consents to no raise. Earlier releases take it for a protocol that they lack.
const KEEPS_PROTOCOL: Protocol = Protocol { version: 0, fingerprint: Hash([0; 32]) };

/// Starts the fingerprint of an advert's entry of version 0 whose other eight bytes are the capacity that its sender
/// carries. Earlier releases take that for a protocol too.
const CARRIES: &[u8; 24] = b"capacity that it carries";

/// Leaders offer a raise once in so many blocks. A validator that shows its advert to only some of them then costs few views.
const RAISE_BLOCKS: Height = 16;

/// A connected peer that has been silent for this many periods may have gone back to an older release.
const SILENT_PERIODS: u32 = 3;

/// How long a validator that is away holds a raise back. It may come back with any release, but some validator of a large
/// network may always be away.
const ABSENCE_PATIENCE: Duration = Duration::from_secs(24 * 60 * 60);

/// The oldest release that may vote beside this one, and the protocol that it brought.
const OLDEST_RELEASE: &str = "0.8.0";
const OLDEST_RELEASES_PROTOCOL: u32 = 5;

/// Tells peers which protocols this binary has, and remembers what they say.
pub struct Protocols {
    env: Arc<Env>,
    work: Arc<WorkLog>,
    adverts: Mutex<Adverts>,
    /// Whether this validator consents to a raise.
    consents: AtomicBool,
}

impl Protocols {
    pub fn new(env: Arc<Env>, work: Arc<WorkLog>) -> Self {
        Self { env, work, adverts: Mutex::default(), consents: AtomicBool::default() }
    }

    /// The raise with which this leader offers for the block after `parent`.
    pub fn raise(&self, parent: &State) -> Option<Message> {
        let is_due =
            |it: &Protocol| parent.system().protocols.may_raise_to(*it) && self.all_consent(parent, *it);
        let known = (parent.height() + 1).is_multiple_of(RAISE_BLOCKS).then(Protocol::known)?;
        known.iter().copied().rfind(is_due).map(Message::Raise)
    }

    /// Whether a raise to `protocol` stops no payment, and this node has heard for itself that no validator stands against it.
    pub fn all_consent(&self, state: &State, protocol: Protocol) -> bool {
        let Ok(rules) = protocol.rules() else { return false };
        // Such a chain goes as far as it can without suspending its members' calls. That lets it replace the module.
        let is_unchecked =
            !state.rules().holds_unchecked_modules && state.runtime().is_ok_and(|it| it.buckets().is_none());
        let is_offered = if is_unchecked { !rules.holds_unchecked_modules } else { rules.raises_itself };
        // The release that brought an earlier protocol cannot read a raise.
        let needed = if rules.raises_itself { protocol } else { Protocol::newest() };
        let (adverts, now) = (self.adverts.lock(), self.env.host.elapsed());
        let consents = |key: PublicKey| match Some(key) == self.env.identity {
            true => self.consents.load(Relaxed),
            false => adverts.allows_raise(&key, needed, now),
        };
        is_offered
            && self.env.identity.is_some()
            && rosters(state).all(|epoch| epoch.validators.iter().all(|it| consents(it.identity)))
    }

    /// The validators, and the newcomers of a pending change, that consent to no raise.
    pub fn keeping(&self, state: &State) -> BTreeSet<PublicKey> {
        let adverts = self.adverts.lock();
        let keeps = |key: &PublicKey| match Some(*key) == self.env.identity {
            true => !self.consents.load(Relaxed),
            false => adverts.has(key, KEEPS_PROTOCOL),
        };
        let keys =
            rosters(state).flat_map(|epoch| Vec::from_iter(epoch.validators.iter().map(|it| it.identity)));
        keys.filter(keeps).collect()
    }

    /// The validators, and the newcomers of a pending change, that have not said that they have `protocol`. A follower
    /// cannot tell.
    pub fn lacking(&self, state: &State, protocol: Protocol) -> Option<BTreeSet<PublicKey>> {
        self.env
            .identity
            .map(|_| rosters(state).flat_map(|epoch| self.lacking_among(&epoch, protocol)).collect())
    }

    /// The validators of `epoch` that have not said that they have `protocol`.
    pub fn lacking_among(&self, epoch: &Epoch, protocol: Protocol) -> BTreeSet<PublicKey> {
        let adverts = self.adverts.lock();
        let has = |key: &PublicKey| {
            if Some(*key) == self.env.identity {
                protocol.rules().is_ok()
            } else {
                adverts.has(key, protocol)
            }
        };
        epoch.validators.iter().map(|it| it.identity).filter(|key| !has(key)).collect()
    }

    /// The newest protocol that a peer has lately said that it has.
    pub fn newest_of(&self, peer: &PublicKey) -> Option<u32> {
        self.adverts.lock().heard.get(peer)?.protocols.iter().map(|it| it.version).max()
    }

    /// The capacity that a validator has lately said that its machine carries, or that this one's does.
    pub fn carries(&self, validator: &PublicKey) -> Option<u64> {
        match Some(*validator) == self.env.identity {
            true => self.work.carries(),
            false => self.adverts.lock().carries(validator),
        }
    }

    /// Takes a message from the governance link if it is an advert.
    pub fn hear(&self, peer: PublicKey, message: &[u8]) -> bool {
        let was_too_old = self.is_too_old(&peer);
        let is_advert = self.adverts.lock().hear(peer, message, self.env.host.elapsed());
        if !was_too_old && self.is_too_old(&peer) {
            tracing::error!(
                validator = %peer,
                "refusing the votes of a validator that runs a release before {OLDEST_RELEASE}. Update every validator \
                 to {OLDEST_RELEASE} before any to this release"
            );
        }
        is_advert
    }

    /// Whether a peer's advert is that of a release which this one cannot vote beside.
    pub fn is_too_old(&self, peer: &PublicKey) -> bool {
        let is_old = |peer: &Peer| peer.protocols.iter().all(|it| it.version < OLDEST_RELEASES_PROTOCOL);
        self.adverts.lock().heard.get(peer).is_some_and(is_old)
    }

    /// Tells each peer which protocols this binary has. A large network repeats that less often.
    pub async fn advertise(&self, link: &Link, keeps_protocol: bool) -> Infallible {
        self.consents.store(!keeps_protocol, Relaxed);
        loop {
            let connected = link.peers();
            let period = self.env.block_time() * (2 + connected.len() as u32 / 20);
            let due = self.adverts.lock().due(&connected, self.env.host.elapsed(), period);
            let carries = self.work.carries();
            for peer in due {
                link.send(peer, Adverts::own(keeps_protocol, carries).into());
            }
            self.env.rest(self.env.block_time() / 4).await;
        }
    }
}

/// The epoch of the next block, and the one that a pending change would start.
pub fn rosters(state: &State) -> impl Iterator<Item = Arc<Epoch>> {
    let next = state.system().proposed_epoch().filter(|next| next.number > state.epoch().number);
    [state.epoch().clone()].into_iter().chain(next.map(Arc::new))
}

struct Peer {
    protocols: Vec<Protocol>,
    /// When it last advertised.
    since: Duration,
}

/// What this node has heard and told.
#[derive(Default)]
struct Adverts {
    heard: BTreeMap<PublicKey, Peer>,
    /// The connected peers, with when each was last told.
    told: BTreeMap<PublicKey, Duration>,
    /// When this node began to listen.
    since: Option<Duration>,
    /// When each peer was last connected and had not said that it has this binary's newest protocol.
    outdated: BTreeMap<PublicKey, Duration>,
    /// The peers whose last advert consented to no raise, however long ago that was.
    keeping: BTreeSet<PublicKey>,
}

impl Adverts {
    /// This binary's advert.
    fn own(keeps_protocol: bool, carries: Option<u64>) -> Vec<u8> {
        let carries = carries.map(|capacity| {
            let bytes = [&CARRIES[..], &capacity.to_le_bytes()].concat();
            Protocol { version: 0, fingerprint: Hash(bytes.try_into().expect("they are 32")) }
        });
        let keeps = keeps_protocol.then_some(KEEPS_PROTOCOL);
        encode(&(TAG, [Protocol::known(), carries.as_slice(), keeps.as_slice()].concat()))
    }

    fn carries(&self, peer: &PublicKey) -> Option<u64> {
        let mut entries = self.heard.get(peer)?.protocols.iter();
        entries.find_map(|it| it.fingerprint.0.strip_prefix(CARRIES)?.try_into().ok()).map(u64::from_le_bytes)
    }

    /// Takes a message if it is an advert.
    fn hear(&mut self, peer: PublicKey, message: &[u8], now: Duration) -> bool {
        let Some(list) = message.strip_prefix(&TAG) else { return false };
        let mut protocols: Vec<Protocol> = borsh::from_slice(list).unwrap_or_default();
        protocols.truncate(MAX_PROTOCOLS);
        protocols.shrink_to_fit();
        if protocols.contains(&KEEPS_PROTOCOL) {
            self.keeping.insert(peer);
        } else {
            self.keeping.remove(&peer);
        }
        if protocols.contains(&Protocol::newest()) {
            self.outdated.remove(&peer);
        }
        self.heard.insert(peer, Peer { protocols, since: now });
        true
    }

    /// Forgets those who are silent, or away and so may return with any release. Gives the peers to tell now:
    /// newly connected ones, and each once a period. `connected` is sorted.
    fn due(&mut self, connected: &[PublicKey], now: Duration, period: Duration) -> Vec<PublicKey> {
        let is_connected = |key: &PublicKey| connected.binary_search(key).is_ok();
        self.heard.retain(|key, peer| is_connected(key) && now < peer.since + period * SILENT_PERIODS);
        self.told.retain(|key, told| is_connected(key) && now < *told + period);
        let due: Vec<_> = connected.iter().filter(|key| !self.told.contains_key(key)).copied().collect();
        self.told.extend(due.iter().map(|key| (*key, now)));
        self.since.get_or_insert(now);
        let outdated = Vec::from_iter(connected.iter().filter(|key| !self.has(key, Protocol::newest())));
        self.outdated.extend(outdated.into_iter().map(|key| (*key, now)));
        due
    }

    /// Whether a peer has `protocol` and consents, or is away and has long given no sign of the opposite.
    fn allows_raise(&self, peer: &PublicKey, protocol: Protocol, now: Duration) -> bool {
        let doubted = self.outdated.get(peer).copied().or(self.since).unwrap_or(now);
        let is_long_gone = !self.told.contains_key(peer) && now >= doubted + ABSENCE_PATIENCE;
        !self.keeping.contains(peer) && (self.has(peer, protocol) || is_long_gone)
    }

    /// Whether a peer has said that it has `protocol`.
    fn has(&self, peer: &PublicKey, protocol: Protocol) -> bool {
        self.heard.get(peer).is_some_and(|peer| peer.protocols.contains(&protocol))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_advert_is_pinned() {
        let [second, third, fourth, fifth, sixth, seventh] =
            [1, 2, 3, 4, 5, 6].map(|row| Protocol::known()[row].fingerprint.0);
        let list = [
            &b"\x01\0\0\0"[..],
            &[0; 32],
            b"\x02\0\0\0",
            &second,
            b"\x03\0\0\0",
            &third,
            b"\x04\0\0\0",
            &fourth,
            b"\x05\0\0\0",
            &fifth,
            b"\x06\0\0\0",
            &sixth,
            b"\x07\0\0\0",
            &seventh,
        ]
        .concat();
        assert_eq!(Adverts::own(false, None), [&[0xff; 4], b"\x07\0\0\0", &list[..]].concat());
        assert_eq!(Adverts::own(true, None), [&[0xff; 4], b"\x08\0\0\0", &list[..], &[0; 36]].concat());
    }

    #[test]
    fn an_advert_tells_what_a_machine_carries_and_changes_no_consent() {
        let (peer, mut adverts) = (PublicKey([1; 32]), Adverts::default());
        for carries in [Some(0), Some(7_000), None] {
            adverts.hear(peer, &Adverts::own(false, carries), Duration::ZERO);
            assert_eq!(adverts.carries(&peer), carries);
            assert!(adverts.has(&peer, Protocol::newest()) && !adverts.has(&peer, KEEPS_PROTOCOL));
        }
    }

    #[test]
    fn a_validator_that_is_away_holds_a_raise_back_for_a_day_and_one_that_keeps_the_protocol_for_good() {
        let [unheard, updated, outdated, keeping, connected] = [1, 2, 3, 4, 5].map(|it| PublicKey([it; 32]));
        let (hours, mut adverts) = (|count: u64| Duration::from_secs(count * 3600), Adverts::default());
        adverts.due(&[], hours(0), hours(1));
        adverts.hear(updated, &Adverts::own(false, None), hours(10));
        adverts.hear(keeping, &Adverts::own(true, None), hours(10));
        adverts.due(&[updated, outdated, keeping], hours(10), hours(1));
        for (now, allowed) in [
            (23, [false, false, false, false, false]),
            (24, [true, true, false, false, false]),
            (34, [true, true, true, false, false]),
        ] {
            adverts.due(&[connected], hours(now), hours(1));
            let allows = |peer| adverts.allows_raise(&peer, Protocol::newest(), hours(now));
            assert_eq!([unheard, updated, outdated, keeping, connected].map(allows), allowed, "{now}");
        }
    }

    #[test]
    fn a_peer_that_is_away_or_silent_does_not_count() {
        let (peer, seconds, mut adverts) = (PublicKey([1; 32]), Duration::from_secs, Adverts::default());
        assert!(!adverts.hear(peer, b"\x01\0\0\0", seconds(0)));
        assert!(adverts.hear(peer, &Adverts::own(false, None), seconds(0)));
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
        adverts.hear(peer, &Adverts::own(false, None), seconds(5));
        adverts.due(&[peer], seconds(35), seconds(10));
        assert!(!adverts.has(&peer, Protocol::newest()));
    }
}
