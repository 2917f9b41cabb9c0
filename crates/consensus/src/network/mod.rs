//! Authenticated, encrypted connections to every other validator.

mod inbox;
mod link;

pub(crate) use inbox::Inbox;
pub(crate) use link::Sender;
pub use link::{Link, Links};

use crate::{
    Committee, Error, Keys, Provenance,
    protocol::{Peer, Scheme, Timeouts, Variant, to_public},
};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::marshal;
use commonware_cryptography::{ChaCha20Poly1305, ed25519};
use commonware_p2p::{
    Address, AddressableManager, AddressableTrackedPeers, CheckedSender, Ingress, LimitedSender, Recipients,
    authenticated::lookup,
};
use commonware_runtime::{Clock, Network as _, Quota, Spawner, Supervisor};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{Hostname, NZU32, NZUsize, ordered::Map};
use parking_lot::Mutex;
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};
use stepwise_host::{Host, runtime::Context};
use stepwise_types::{Genesis, Hash, PublicKey, limits::MAX_BLOCK_BYTES};

/// Any clock will do. A handshake is safe against replay without its timestamp, and ours comes from the
/// steady clock, which stays wrong after the wall clock is set right.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(u64::MAX);

/// How often the list of connected peers is refreshed.
const CENSUS_PERIOD: Duration = Duration::from_millis(250);

/// Holds a whole block with its certificate, or with the node's own framing.
const LARGE: usize = MAX_BLOCK_BYTES + (64 << 10);

/// Holds a few certificates.
const SMALL: usize = 32 << 10;

type Handshake = Cups<Sake<ed25519::PrivateKey>, ChaCha20Poly1305>;

/// A validator's connections. They are kept up for as long as the host runs.
pub struct Network {
    pub(crate) host: Host,
    pub(crate) context: Context,
    pub(crate) keys: Keys,
    pub(crate) committee: Committee,
    pub(crate) oracle: lookup::Oracle<Peer>,
    pub(crate) channels: Channels,
    pub(crate) roll_call: Link,
    pub(crate) provenance: Provenance,
    /// Only a simulation sets it.
    pub(crate) wrap: Option<crate::hooks::Wrap>,
}

/// The channels that the library's actors use.
pub(crate) struct Channels {
    pub votes: (Sender, Inbox),
    pub certificates: (Sender, Inbox),
    pub certificate_repair: (Sender, Inbox),
    pub shards: (Sender, Inbox),
    pub block_repair: (Sender, Inbox),
}

impl Network {
    /// Listens, and starts connecting. `peers` gives `host:port` for every other validator.
    pub async fn start(
        host: &Host,
        keys: &Keys,
        genesis: &Genesis,
        listen: SocketAddr,
        peers: &BTreeMap<PublicKey, String>,
    ) -> Result<(Self, Links), Error> {
        let context =
            host.context().ok_or_else(|| Error("a network needs a host from Host::run".to_owned()))?;
        let committee = Committee::new(genesis)?;
        committee.signer(keys, None)?;
        let addresses = addresses(&committee, &keys.identity.public(), peers)?;
        // The library would panic on a port that is taken.
        context.bind(listen).await.map_err(|_| {
            Error(format!(
                "cannot listen on {listen}: the port is taken, or the address is not this machine's"
            ))
        })?;

        let timeouts = Timeouts::new(&committee);
        let p2p = context.child("p2p").with_silence(timeouts.silence);
        let (network, mut oracle) = lookup::Network::new(p2p, config(keys, &committee, listen, &timeouts));
        oracle.track(0, addresses);
        let mut builder = Builder {
            context: context.child("links"),
            network,
            committee: committee.clone(),
            connected: Arc::default(),
        };
        // The library would buffer a "shard" as large as a whole block from every peer.
        let shard_bytes = LARGE / (committee.faults() + 1) + SMALL;
        let channels = Channels {
            votes: builder.channel(0, 256, SMALL),
            certificates: builder.channel(1, 256, SMALL),
            certificate_repair: builder.channel(2, 64, SMALL),
            shards: builder.channel(3, 128, shard_bytes),
            block_repair: builder.channel(4, 64, LARGE),
        };
        let roll_call = builder.link(5, 32, SMALL);
        let links = Links {
            transactions: builder.link(7, 64, 4 << 20),
            governance: builder.link(8, 32, 4 << 20),
            pace: builder.link(9, 32, 4 << 10),
            sync: builder.link(10, 512, LARGE),
        };
        builder.start(6);
        let (host, context, keys) = (host.clone(), context.child("consensus"), keys.clone());
        let provenance = Provenance::default();
        Ok((
            Self { host, context, keys, committee, oracle, channels, roll_call, provenance, wrap: None },
            links,
        ))
    }

    /// Says what the validator's home knows about itself. A host's storage counts as original otherwise.
    pub fn with_provenance(self, provenance: Provenance) -> Self {
        Self { provenance, ..self }
    }

    /// The chain's validators.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// Starts the name of every partition, so that another chain's or validator's files are never taken for ours.
    pub(crate) fn prefix(&self) -> String {
        format!("v1-{:.16}", Hash::of_parts(&[&self.committee.namespace(), &self.keys.identity.public().0]))
    }
}

struct Builder {
    context: Context,
    network: lookup::Network<Context, Handshake>,
    committee: Committee,
    connected: Arc<Mutex<Vec<PublicKey>>>,
}

impl Builder {
    /// Channel numbers and quotas are part of the protocol.
    fn channel(&mut self, number: u64, per_second: u32, max_message_bytes: usize) -> (Sender, Inbox) {
        // The library allocates a queue slot for each message of each peer's burst.
        let validators = self.committee.members().len();
        let burst = (2048 / validators as u32).clamp(8, per_second.min(128));
        let quota = Quota::per_second(NZU32!(per_second)).allow_burst(NZU32!(burst));
        let (sender, receiver) = self.network.register(number, quota);
        let sender = Sender::new(sender, self.committee.clone(), (2 * max_message_bytes).max(8 << 20));
        let max_messages = NZUsize!(2 * validators * burst as usize);
        let inbox = Inbox::new(max_message_bytes, (8 * max_message_bytes).max(32 << 20), max_messages);
        let filler = inbox.clone();
        self.context.child("inbox").spawn(|_| filler.fill(receiver));
        (sender, inbox)
    }

    fn link(&mut self, number: u64, per_second: u32, max_message_bytes: usize) -> Link {
        let (sender, inbox) = self.channel(number, per_second, max_message_bytes);
        let (committee, connected) = (self.committee.clone(), self.connected.clone());
        Link { sender, inbox, committee, connected, rewrite: None }
    }

    /// The library lists connected peers only as the recipients of a broadcast, which spends quota.
    /// So the count has a channel of its own, on which nothing is sent.
    fn start(mut self, census_channel: u64) {
        let quota = Quota::with_period(CENSUS_PERIOD / 2).expect("the period is not zero");
        let (mut census, _) = self.network.register(census_channel, quota);
        let network = self.network.start();
        self.context
            .child("watch")
            .spawn(|context| async move { context.watch_over(vec![("network", network)]).await });
        self.context.child("census").spawn(move |context| async move {
            loop {
                let peers = census.check(Recipients::All).map(|all| all.recipients()).unwrap_or_default();
                let mut peers: Vec<_> = peers.iter().map(to_public).collect();
                peers.sort();
                *self.connected.lock() = peers;
                context.sleep(CENSUS_PERIOD).await;
            }
        });
    }
}

fn config(
    keys: &Keys,
    committee: &Committee,
    listen: SocketAddr,
    timeouts: &Timeouts,
) -> lookup::Config<Handshake> {
    let validators = committee.members().len();
    let seed = Bytes::copy_from_slice(&keys.identity.reveal_seed());
    let handshake = Sake {
        signer: ed25519::PrivateKey::decode(seed).expect("any 32 bytes are a seed"),
        synchrony_bound: CLOCK_TOLERANCE,
        max_handshake_age: CLOCK_TOLERANCE,
        version: sake::Version::V1,
    };
    assert!(marshal::max_payload_size::<Variant, Scheme>(validators as u32, &()) <= LARGE);
    // Validators may share an address. Half of them dial us, twice a second at most.
    let per_second = (validators as u32).max(64);
    let handshakes = Quota::per_second(NZU32!(per_second));
    lookup::Config {
        allow_private_ips: true,
        // A peer proves its key. Its source address is unknown behind a name or a gateway.
        bypass_ip_check: true,
        allowed_handshake_rate_per_ip: handshakes,
        allowed_handshake_rate_per_subnet: handshakes,
        // More than one address can hold open until they time out.
        max_concurrent_handshakes: NZU32!(per_second * (timeouts.silence.as_secs() as u32 + 2)),
        tracked_peer_sets: NZUsize!(1),
        dial_frequency: Duration::from_millis(20),
        peer_connection_cooldown: Duration::from_millis(500),
        handshake_timeout: timeouts.silence,
        dial_timeout: timeouts.silence,
        ping_frequency: timeouts.silence / 3,
        block_duration: timeouts.ban,
        ..lookup::Config::recommended(
            Cups::new(handshake, cups::Version::V1),
            &committee.namespace(),
            listen,
            NZUsize!(validators),
            LARGE as u32,
            NZUsize!((16_384 / validators).clamp(64, 512)),
        )
    }
}

/// Splits the peers into those that we dial and those that dial us. A peer that is dialing refuses
/// the incoming dial, so two distant peers that both dial collide again and again.
fn addresses(
    committee: &Committee,
    me: &PublicKey,
    given: &BTreeMap<PublicKey, String>,
) -> Result<AddressableTrackedPeers<Peer>, Error> {
    if let Some(stranger) = given.keys().find(|key| committee.index(key).is_none()) {
        return Err(Error(format!("peer {stranger} is not a validator in this genesis")));
    }
    let my_index = committee.index(me).expect("the keys were checked");
    let (mut dialed, mut awaited) = (Vec::new(), Vec::new());
    for (index, peer) in committee.peers().iter().enumerate().filter(|(index, _)| *index != my_index) {
        let identity = to_public(peer);
        let text =
            given.get(&identity).ok_or_else(|| Error(format!("no address for validator {identity}")))?;
        let address = parse_address(text)
            .ok_or_else(|| Error(format!("the address {text:?} of validator {identity} is not host:port")))?;
        let we_dial = (index < my_index) == (index + my_index).is_multiple_of(2);
        if we_dial { &mut dialed } else { &mut awaited }.push((peer.clone(), address));
    }
    Ok(AddressableTrackedPeers::new(Map::from_iter_dedup(dialed), Map::from_iter_dedup(awaited)))
}

/// A name is looked up again at every dial.
fn parse_address(text: &str) -> Option<Address> {
    if let Ok(socket) = text.parse::<SocketAddr>() {
        return Some(socket.into());
    }
    let (host, port) = text.rsplit_once(':')?;
    let ingress = Ingress::Dns { host: Hostname::new(host).ok()?, port: port.parse().ok()? };
    Some(Address::Asymmetric { ingress, egress: SocketAddr::from(([0; 4], 0)) })
}

#[cfg(test)]
mod tests;
