//! Whom a validator connects to, at which addresses, and which end dials.

use crate::protocol::{Committee, Error, Peer, to_peer};
use commonware_p2p::{Address, AddressableManager, AddressableTrackedPeers, Ingress, authenticated::lookup};
use commonware_utils::{Hostname, ordered::Map};
use std::{collections::BTreeMap, net::SocketAddr, time::Duration};
use stepwise_host::runtime::Context;
use stepwise_types::{Hash, PublicKey};

/// Stands for the address of a peer that can only dial us.
const NOWHERE: ([u8; 4], u16) = ([0; 4], 0);

/// An address that its owner has announced. Nothing shows whether the one that this validator was given is newer.
struct Move {
    address: Address,
    /// Whether it is the given address's turn.
    is_doubted: bool,
    /// Since when the address in use has brought no link.
    failing_since: Option<Duration>,
}

pub struct Directory {
    context: Context,
    oracle: lookup::Oracle<Peer>,
    me: PublicKey,
    founders: Committee,
    /// The most peers that the library has room for.
    pub room: usize,
    peers: BTreeMap<PublicKey, (Peer, Option<Address>)>,
    moved: BTreeMap<PublicKey, Move>,
    /// How often the peers have been replaced.
    pub edition: u64,
    dials_all: bool,
    changes: u64,
}

impl Directory {
    pub fn new(
        context: Context,
        oracle: lookup::Oracle<Peer>,
        me: PublicKey,
        founders: Committee,
        room: usize,
    ) -> Self {
        let (peers, moved) = Default::default();
        Self { context, oracle, me, founders, room, peers, moved, edition: 0, dials_all: false, changes: 0 }
    }

    pub fn peer(&self, identity: &PublicKey) -> Option<Peer> {
        self.peers.get(identity).map(|(peer, _)| peer.clone())
    }

    /// A peer and the address in use for it, if there is one.
    pub fn address(&self, identity: &PublicKey) -> Option<(Peer, Address)> {
        let (peer, given) = self.peers.get(identity)?;
        let moved = self.moved.get(identity).filter(|moved| !moved.is_doubted || given.is_none());
        Some((peer.clone(), moved.map(|moved| &moved.address).or(given.as_ref())?.clone()))
    }

    pub fn count(&self) -> usize {
        self.peers.len()
    }

    /// Replaces the peers, or changes nothing if one is malformed or they are too many.
    pub fn set(&mut self, given: &BTreeMap<PublicKey, Option<String>>) -> Result<(), Error> {
        let read = |(identity, text): (&PublicKey, &Option<String>)| {
            let peer = self.peer(identity).or_else(|| to_peer(identity));
            let peer = peer.ok_or_else(|| Error(format!("peer {identity} is not a usable key")))?;
            let address = text.as_deref().map(|text| parse_address(identity, text)).transpose()?;
            Ok((*identity, (peer, address)))
        };
        let others = given.iter().filter(|(identity, _)| **identity != self.me);
        let peers: BTreeMap<_, _> = others.map(read).collect::<Result<_, Error>>()?;
        if peers.len() > self.room {
            let advice = "list the newcomers under [peers] in config.toml, and restart it";
            return Err(Error(format!("it has room for {} peers, not {}: {advice}", self.room, peers.len())));
        }
        (self.peers, self.edition) = (peers, self.edition + 1);
        self.track();
        Ok(())
    }

    pub fn note_move(&mut self, identity: PublicKey, address: Address) {
        self.moved.insert(identity, Move { address, is_doubted: false, failing_since: None });
        self.track();
    }

    /// Tries a peer's announced address and its given one for a `turn` each, until it is `connected`.
    pub fn alternate(&mut self, connected: &[PublicKey], now: Duration, turn: Duration) {
        let mut has_changed = false;
        for (identity, moved) in &mut self.moved {
            let given = self.peers.get(identity).and_then(|(_, given)| given.as_ref());
            if connected.binary_search(identity).is_ok() || given.is_none_or(|it| *it == moved.address) {
                moved.failing_since = None;
            } else if now >= *moved.failing_since.get_or_insert(now) + turn {
                (moved.is_doubted, moved.failing_since, has_changed) = (!moved.is_doubted, None, true);
            }
        }
        if has_changed {
            self.track();
        }
    }

    /// A validator whose address some do not know yet has to dial even those that would dial it.
    pub fn set_dials_all(&mut self, dials_all: bool) {
        if std::mem::replace(&mut self.dials_all, dials_all) != dials_all {
            self.track();
        }
    }

    fn track(&mut self) {
        let (mut dialed, mut awaited) = (Vec::new(), Vec::new());
        for (identity, (peer, _)) in &self.peers {
            match self.address(identity).map(|(_, address)| address) {
                Some(address) if self.dials_all || self.dials(identity) => {
                    dialed.push((peer.clone(), address))
                }
                address => awaited.push((peer.clone(), address.unwrap_or(SocketAddr::from(NOWHERE).into()))),
            }
        }
        self.context
            .expect_callers(dialed.iter().chain(&awaited).map(|(_, address)| host_of(address)).collect());
        let peers = AddressableTrackedPeers::new(Map::from_iter_dedup(dialed), Map::from_iter_dedup(awaited));
        self.oracle.track(self.changes, peers);
        self.changes += 1;
    }

    /// One end of each pair dials. A peer that is dialing refuses the incoming dial, so two distant peers
    /// that both dial collide again and again. The choice must not depend on who else is a validator now.
    fn dials(&self, other: &PublicKey) -> bool {
        let is_even = match (self.founders.index(&self.me), self.founders.index(other)) {
            (Some(mine), Some(theirs)) => (mine + theirs).is_multiple_of(2),
            _ => Hash::of_parts(&[&self.me.min(*other).0, &self.me.max(*other).0]).0[0].is_multiple_of(2),
        };
        (*other < self.me) == is_even
    }
}

fn host_of(address: &Address) -> String {
    match address.ingress() {
        Ingress::Socket(socket) => socket.ip().to_string(),
        Ingress::Dns { host, .. } => host.to_string(),
    }
}

/// A name is looked up again at every dial.
pub fn parse_address(identity: &PublicKey, text: &str) -> Result<Address, Error> {
    let named = || {
        let (host, port) = text.rsplit_once(':')?;
        let ingress = Ingress::Dns { host: Hostname::new(host).ok()?, port: port.parse().ok()? };
        Some(Address::Asymmetric { ingress, egress: NOWHERE.into() })
    };
    let address = text.parse::<SocketAddr>().ok().map(Address::from).or_else(named);
    address.ok_or_else(|| Error(format!("the address {text:?} of validator {identity} is not host:port")))
}
