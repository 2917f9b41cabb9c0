//! Authenticated, encrypted connections to every other validator.

mod directory;
mod door;
mod inbox;
mod link;
mod moves;
mod side;
mod terms;

pub use door::Vet;
pub(crate) use inbox::Inbox;
pub(crate) use link::Sender;
pub use link::{Link, Links};

use crate::protocol::{Committee, Error, Keys, Peer, Scheme, Timeouts, Variant, chain_namespace, to_public};
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::marshal;
use commonware_cryptography::{ChaCha20Poly1305, ed25519};
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, authenticated::lookup};
use commonware_runtime::{Clock, Network as _, Quota, Spawner, Supervisor};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{NZU32, NZUsize};
use directory::Directory;
use door::{Door, Vetting};
use inbox::SMALL;
use link::{CENSUS_PERIOD, Wire};
use moves::{Announcement, Moves};
use parking_lot::Mutex;
use side::{Sides, Switch};
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};
use stepwise_host::{Host, runtime::Context};
use stepwise_types::{Genesis, PublicKey, limits::MAX_BLOCK_BYTES};
use terms::{MOVES, ORDERS, Sorter};
use tokio::sync::watch;

/// Any clock will do. A handshake is safe against replay without its timestamp, and ours comes from the
/// steady clock, which stays wrong after the wall clock is set right.
const CLOCK_TOLERANCE: Duration = Duration::from_millis(u64::MAX);

/// Holds a whole block with its certificate, or with the node's own framing.
const LARGE: usize = MAX_BLOCK_BYTES + (64 << 10);

/// Peers beyond those known at the start, for whom the library's queues have room.
const SPARE_PEERS: usize = 64;

type Handshake = Cups<Sake<ed25519::PrivateKey>, ChaCha20Poly1305>;

/// A validator's connections. They are kept up for as long as the host runs.
pub struct Transport {
    identity: PublicKey,
    /// The validators of the genesis document.
    founders: Committee,
    pub(crate) oracle: lookup::Oracle<Peer>,
    /// The peers' addresses in the validator's settings.
    addresses: BTreeMap<PublicKey, String>,
    moves: Arc<Mutex<Moves>>,
    census: Census,
    vetting: Arc<Vetting>,
    /// For votes, certificates, their repair, shards, blocks' repair and the roll call.
    channels: [Channel; 6],
    /// As in the first term.
    pub(crate) roll_call: Link,
}

/// The channels that the library's actors use.
pub(crate) struct Channels {
    pub votes: (Sender, Inbox),
    pub certificates: (Sender, Inbox),
    pub certificate_repair: (Sender, Inbox),
    pub shards: (Sender, Inbox),
    pub orders: (Sender, Inbox),
    pub block_repair: (Sender, Inbox),
}

#[derive(Clone)]
struct Channel {
    wire: Wire,
    sorter: Sorter,
}

impl Channel {
    fn open(&self, term: u64, max_message_bytes: usize) -> (Sender, Inbox) {
        let sender = Sender::new(self.wire.clone(), term, (2 * max_message_bytes).max(8 << 20));
        (sender, self.sorter.open(term, max_message_bytes))
    }
}

/// Who is connected, sorted.
#[derive(Clone)]
struct Census {
    all: watch::Sender<Vec<PublicKey>>,
    /// Those that belong to `committee`.
    members: watch::Sender<Vec<PublicKey>>,
    committee: Arc<Mutex<Committee>>,
}

impl Census {
    fn count_members(&self) {
        let committee = self.committee.lock();
        let members = self.all.borrow().iter().copied().filter(|peer| committee.has(peer)).collect();
        self.members.send_if_modified(|known| std::mem::replace(known, members) != *known);
    }
}

impl Transport {
    pub(crate) async fn start(
        host: &Host,
        keys: &Keys,
        genesis: &Genesis,
        listen: SocketAddr,
        peers: &BTreeMap<PublicKey, String>,
        address: Option<&str>,
    ) -> Result<(Self, Links), Error> {
        let context =
            host.context().ok_or_else(|| Error("a network needs a host from Host::run".to_owned()))?;
        let (founders, chain_id) = (Committee::new(genesis)?, genesis.chain_id());
        let announcement =
            address.map(|address| Announcement::sign(&chain_id, keys, address, host.now_ms())).transpose()?;
        let known = founders.members().iter().chain(peers.keys());
        let known: BTreeMap<_, _> = known.map(|peer| (*peer, peers.get(peer).cloned())).collect();
        let (timeouts, room) = (Timeouts::new(&founders), known.len() + SPARE_PEERS);
        let side = context.child("side").with_silence(timeouts.silence);
        let sides = Sides::new(host, side, handshake(keys), &chain_namespace(&chain_id));
        let config = config(Switch(sides.clone()), &founders, room, listen, &timeouts);
        // The library turns everybody away once its places are taken.
        let strangers = config.max_concurrent_handshakes.get() as usize / 2;
        let p2p = context.child("p2p").with_silence(timeouts.silence).with_max_strangers(strangers);
        let (network, oracle) = lookup::Network::new(p2p, config);
        let mut directory = Directory::new(
            context.child("directory"),
            oracle.clone(),
            keys.identity.public(),
            founders.clone(),
            room,
        );
        directory.set(&known)?;
        // The library would panic on a port that is taken.
        context.bind(listen).await.map_err(|_| {
            Error(format!(
                "cannot listen on {listen}: the port is taken, or the address is not this machine's"
            ))
        })?;

        let committee = Arc::new(Mutex::new(founders.clone()));
        let census = Census { all: Default::default(), members: Default::default(), committee };
        let mut builder =
            Builder { context: context.child("links"), network, validators: founders.members().len() };
        let quotas = [(0, 256), (1, 256), (2, 64), (3, 128), (4, 64), (5, 32)];
        let vetting = Arc::new(Vetting::default());
        let channels = quotas.map(|(number, per_second)| {
            builder.channel_behind(Some(Door::new(vetting.clone(), number == 5)), number, per_second)
        });
        let directory = Arc::new(Mutex::new(directory));
        sides.directory.get_or_init(|| directory.clone());
        let link = |(sender, inbox), connected: &watch::Sender<_>| Link {
            sender,
            inbox,
            directory: directory.clone(),
            connected: connected.clone(),
            sides: sides.clone(),
            rewrite: None,
        };
        let links = Links {
            transactions: link(builder.channel(7, 64).open(0, 4 << 20), &census.members),
            governance: link(builder.channel(8, 32).open(0, 4 << 20), &census.all),
            pace: link(builder.channel(9, 32).open(0, 4 << 10), &census.members),
            sync: link(builder.channel(10, 512).open(0, LARGE), &census.all),
        };
        let [.., roll_calls] = &channels;
        let moves = link(roll_calls.open(MOVES, SMALL), &census.all);
        let moves = Arc::new(Mutex::new(Moves::new(moves, chain_id, keys.clone(), announcement)));
        host.spawn("moves", Moves::run(moves.clone(), host.clone(), timeouts.silence));
        builder.start(6, census.clone());
        let network = Self {
            identity: keys.identity.public(),
            addresses: peers.clone(),
            roll_call: link(roll_calls.open(0, SMALL), &census.members),
            founders,
            oracle,
            moves,
            census,
            vetting,
            channels,
        };
        network.expect(&network.founders);
        Ok((network, links))
    }

    /// The validators of the genesis document.
    pub fn committee(&self) -> &Committee {
        &self.founders
    }

    /// The addresses that it was started with.
    pub fn addresses(&self) -> &BTreeMap<PublicKey, String> {
        &self.addresses
    }

    /// The addresses that validators have announced, for the next run's [`Self::recall_moves`].
    pub fn moves(&self) -> Vec<u8> {
        self.moves.lock().record()
    }

    /// Dials validators where an earlier run knew them to be. The answer tells of each later move.
    pub fn recall_moves(&self, record: &[u8]) -> watch::Receiver<()> {
        self.moves.lock().recall(record)
    }

    /// Connects to these peers and no others. One without an address can only dial us.
    pub fn connect(&self, peers: &BTreeMap<PublicKey, Option<String>>) -> Result<(), Error> {
        self.roll_call.directory.lock().set(peers)
    }

    /// From now on, consensus hears only the peers that pass this check.
    pub fn vet_peers(&self, vet: Vet) {
        self.vetting.vet.get_or_init(|| vet);
    }

    /// Keeps the messages of a coming term, which others may begin a moment before we do.
    pub fn expect(&self, committee: &Committee) {
        self.open(committee);
    }

    /// Says which term the chain is in. Messages of earlier ones are dropped, and of this one too if we have no seat in it.
    pub fn follow(&self, committee: &Committee) {
        let first = committee.term().number() + u64::from(!committee.has(&self.identity));
        self.channels.iter().for_each(|channel| channel.sorter.close_below(first));
        *self.census.committee.lock() = committee.clone();
        self.census.count_members();
    }

    /// A term's channels, and its link for the roll call.
    pub(crate) fn open(&self, committee: &Committee) -> (Channels, Link) {
        let term = terms::key(committee);
        let [votes, certificates, certificate_repair, shards, block_repair, _] = &self.channels;
        let channels = Channels {
            votes: votes.open(term, SMALL),
            certificates: certificates.open(term, SMALL),
            certificate_repair: certificate_repair.open(term, SMALL),
            // The library would buffer a "shard" as large as a whole block from every peer.
            shards: shards.open(term, LARGE / (committee.faults() + 1) + SMALL),
            orders: shards.open(ORDERS, SMALL),
            block_repair: block_repair.open(term, LARGE),
        };
        (channels, self.open_roll_call(committee))
    }

    pub(crate) fn open_roll_call(&self, committee: &Committee) -> Link {
        let [.., roll_call] = &self.channels;
        let (sender, inbox) = roll_call.open(terms::key(committee), SMALL);
        Link { sender, inbox, ..self.roll_call.clone() }
    }
}

struct Builder {
    context: Context,
    network: lookup::Network<Context, Switch>,
    /// In the genesis document.
    validators: usize,
}

impl Builder {
    /// Channel numbers and quotas are part of the protocol.
    fn channel(&mut self, number: u64, per_second: u32) -> Channel {
        self.channel_behind(None, number, per_second)
    }

    fn channel_behind(&mut self, door: Option<Door>, number: u64, per_second: u32) -> Channel {
        // The library allocates a queue slot for each message of each peer's burst.
        let burst = (2048 / self.validators as u32).clamp(8, per_second.min(128));
        let quota = Quota::per_second(NZU32!(per_second)).allow_burst(NZU32!(burst));
        let (wire, receiver) = self.network.register(number, quota);
        let sorter = Sorter::new(NZUsize!(2 * self.validators * burst as usize));
        let filler = sorter.clone();
        self.context.child("inbox").spawn(|_| filler.fill(receiver, door));
        Channel { wire, sorter }
    }

    /// The library lists connected peers only as the recipients of a broadcast, which spends quota.
    /// So the count has a channel of its own, on which nothing is sent.
    fn start(mut self, census_channel: u64, census: Census) {
        let quota = Quota::with_period(CENSUS_PERIOD / 2).expect("the period is not zero");
        let (mut wire, _) = self.network.register(census_channel, quota);
        let network = self.network.start();
        self.context
            .child("watch")
            .spawn(|context| async move { context.watch_over(vec![("network", network)]).await });
        self.context.child("census").spawn(move |context| async move {
            loop {
                let peers = wire.check(Recipients::All).map(|all| all.recipients()).unwrap_or_default();
                let mut peers: Vec<_> = peers.iter().map(to_public).collect();
                peers.sort();
                census.all.send_if_modified(|known| std::mem::replace(known, peers) != *known);
                census.count_members();
                context.sleep(CENSUS_PERIOD).await;
            }
        });
    }
}

fn handshake(keys: &Keys) -> Handshake {
    let seed = Bytes::copy_from_slice(&keys.identity.reveal_seed());
    let handshake = Sake {
        signer: ed25519::PrivateKey::decode(seed).expect("any 32 bytes are a seed"),
        synchrony_bound: CLOCK_TOLERANCE,
        max_handshake_age: CLOCK_TOLERANCE,
        version: sake::Version::V1,
    };
    Cups::new(handshake, cups::Version::V1)
}

fn config<U: commonware_stream::Upgrader<PublicKey = Peer>>(
    upgrader: U,
    committee: &Committee,
    room: usize,
    listen: SocketAddr,
    timeouts: &Timeouts,
) -> lookup::Config<U> {
    let validators = committee.members().len();
    assert!(marshal::max_payload_size::<Variant, Scheme>(room as u32, &0) <= LARGE);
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
            upgrader,
            &chain_namespace(&committee.chain_id()),
            listen,
            NZUsize!(room + 1),
            LARGE as u32,
            NZUsize!((16_384 / validators).clamp(64, 512)),
        )
    }
}

#[cfg(test)]
mod tests;
