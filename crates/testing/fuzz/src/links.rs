//! What one validator of four sends to a running cluster on its links.
//!
//! A cluster takes too long to start for each input, so one runs for the whole session. A failure may
//! therefore need the inputs before it.

use futures::future::{BoxFuture, pending};
use std::{
    sync::{
        Arc, LazyLock, Mutex,
        mpsc::{Receiver, Sender, channel},
    },
    thread,
    time::Duration,
};
use stepwise_consensus::{Ancestors, App, Link, Seat, StartingPoint, hooks};
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, keys, simulate};
use stepwise_types::{Block, Hash, PublicKey, Seal, encode};

const LIAR: usize = 3;

/// The simulated time for each input. It keeps within every link's quota.
const TURN: Duration = Duration::from_millis(50);

/// Where a roll call has its nonce, and where an answer repeats it.
const NONCE: std::ops::Range<usize> = 1..33;

/// A cluster on a thread of its own.
struct Session {
    /// True messages that the liar has overheard.
    seeds: Vec<Vec<u8>>,
    inputs: Sender<Vec<u8>>,
    done: Mutex<Receiver<Vec<Vec<u8>>>>,
}

/// The cluster's end of a session.
struct Turns(Receiver<Vec<u8>>, Sender<Vec<Vec<u8>>>);

impl Session {
    fn start(scenario: impl AsyncFnOnce(&mut Cluster, Turns) + Send + 'static) -> Self {
        let ((inputs, taken), (finished, done)) = (channel(), channel());
        thread::spawn(move || simulate(1, async |cluster| scenario(cluster, Turns(taken, finished)).await));
        Self { seeds: done.recv().unwrap(), inputs, done: Mutex::new(done) }
    }

    fn run(&self, input: &[u8]) {
        self.inputs.send(input.to_vec()).unwrap();
        self.done.lock().unwrap().recv().unwrap();
    }
}

impl Turns {
    async fn take(self, seeds: Vec<Vec<u8>>, turn: impl AsyncFn(Vec<u8>)) {
        self.1.send(seeds).unwrap();
        for input in self.0 {
            turn(input).await;
            self.1.send(Vec::new()).unwrap();
        }
    }
}

fn identity(cluster: &Cluster, index: usize) -> PublicKey {
    cluster.genesis.validators[index].identity
}

fn drain(link: &Link) -> Vec<Vec<u8>> {
    std::iter::from_fn(|| link.try_recv()).map(|(_, message)| message.into()).collect()
}

static LINKS: LazyLock<Session> = LazyLock::new(|| {
    Session::start(async |cluster, turns| {
        cluster.crash(LIAR).await;
        let (mut network, links) = cluster.connect(&cluster.sites[LIAR].machine.boot(), LIAR).await;
        let roll_call = hooks::roll_call(&mut network).clone();
        let links = [links.transactions, links.governance, links.pace, links.sync, roll_call];

        // A restart makes a node ask questions, and an echo of each draws its answer.
        cluster.crash(2).await;
        cluster.start(2).await;
        let mut seeds = Vec::new();
        for _ in 0..100 {
            if cluster.height(0).is_some() {
                cluster.pay(0).await;
            }
            cluster.pass(BLOCK_TIME / 5).await;
            for (number, link) in (0..).zip(&links) {
                for message in drain(link) {
                    seeds.push([&[number], &message[..]].concat());
                    link.send(identity(cluster, 0), message.into());
                }
            }
        }
        seeds.sort_by_key(|seed| (seed[0], seed.len()));
        seeds.dedup_by_key(|seed| (seed[0], seed.len()));
        // A batch of one demand.
        let demand = stepwise_types::governance::Message::Demand("a1".to_owned());
        seeds.push(encode(&(1u8, vec![demand])));
        let coverage = stepwise_types::api::TrialCoverage::default();
        seeds.push(encode(&(1u8, u32::MAX - 1, 0u64, coverage)));

        let turn = async |input: Vec<u8>| {
            let Some((&number, message)) = input.split_first() else { return };
            links[usize::from(number) % links.len()].broadcast(message.to_vec().into());
            cluster.pass(TURN).await;
            links.iter().for_each(|link| drop(drain(link)));
            // One that has halted, or has seen no block for 15 s, does not serve.
            (0..LIAR).for_each(|index| drop(cluster.node(index).serving().unwrap()));
        };
        turns.take(seeds, turn).await;
    })
});

pub fn messages() -> Vec<Vec<u8>> {
    // Random changes seldom set a whole number to its maximum.
    let extremes = LINKS.seeds.iter().flat_map(|seed| {
        (1..seed.len().saturating_sub(7).min(32))
            .map(|at| [&seed[..at], &[0xff; 8], &seed[at + 8..]].concat())
    });
    LINKS.seeds.iter().cloned().chain(extremes).collect()
}

/// The first byte picks a link. The other three validators go on finalizing and serving.
pub fn message(input: &[u8]) {
    LINKS.run(input);
}

/// Starts the messages about moves, which share the roll call's channel.
const MOVES_TAG: &[u8] = b"\xffterm\xff\x00\xff\xff\xff\xff\xff\xff\xff\xff\xff";

/// A list of one announcement by the liar, at a time and of an address of the input's choosing.
fn announced(chain_id: Hash, time_ms: u64, address: &[u8]) -> Vec<u8> {
    let key = &keys()[LIAR].identity;
    let signature = key.sign(&[b"stepwise-address-v1", &encode(&(chain_id, time_ms, address))[..]].concat());
    encode(&vec![(key.public(), address, time_ms, signature)])
}

static MOVES: LazyLock<Session> = LazyLock::new(|| {
    Session::start(async |cluster, turns| {
        cluster.crash(LIAR).await;
        let (mut network, _links) = cluster.connect(&cluster.sites[LIAR].machine.boot(), LIAR).await;
        let (link, chain_id) = (hooks::roll_call(&mut network).clone(), cluster.genesis.chain_id());
        let addresses = ["bank.example:7701", "10.0.0.1:1", "[::1]:65535"].map(|it| it.as_bytes().to_vec());
        let seeds = addresses.iter().cloned().chain([announced(chain_id, 0, &addresses[0])]).collect();
        let turn = async |input: Vec<u8>| {
            let signed = announced(chain_id, cluster.host().now_ms(), &input[..input.len().min(300)]);
            for message in [input, signed] {
                link.broadcast([MOVES_TAG, &message].concat().into());
                cluster.pass(TURN).await;
            }
            (0..LIAR).for_each(|index| drop(cluster.node(index).serving().unwrap()));
        };
        turns.take(seeds, turn).await;
    })
});

pub fn announcements() -> Vec<Vec<u8>> {
    MOVES.seeds.clone()
}

/// A message about moves, and also an address that its sender signs. The other three go on.
pub fn announcement(input: &[u8]) {
    MOVES.run(input);
}

/// Runs no block, so its validator never stops weighing answers.
struct Idle;

impl App for Idle {
    fn propose(&self, _: Ancestors, _: Hash) -> BoxFuture<'_, Option<Block>> {
        Box::pin(pending())
    }

    fn verify(&self, _: Arc<Block>, _: Ancestors) -> BoxFuture<'_, bool> {
        Box::pin(pending())
    }

    fn finalized(&self, _: Arc<Block>, _: Option<Seal>) -> BoxFuture<'_, ()> {
        Box::pin(pending())
    }

    fn entered(&self, _: u64) {}
}

static ROLL_CALL: LazyLock<Session> = LazyLock::new(|| {
    Session::start(async |cluster, turns| {
        cluster.traffic(3, &[0, 1, 2, 3]).await;
        for index in 1..=LIAR {
            cluster.crash(index).await;
        }
        cluster.pass(BLOCK_TIME).await;
        let (node, first) = (cluster.node(0).health(), cluster.node(0).history().unwrap().header(0));
        let (mut network, _links) = cluster.connect(&cluster.sites[LIAR].machine.boot(), LIAR).await;
        let link = hooks::roll_call(&mut network).clone();

        // An answer holds the caller's own votes, so a true one is asked for under the caller's key.
        let (mut network, _links) = cluster.connect(&cluster.sites[1].machine.boot(), 1).await;
        cluster.pass(5 * BLOCK_TIME).await;
        let unmarked_call = encode(&(8u8, [0u8; 32], [0u8; 4], vec![0u32; 4]));
        hooks::roll_call(&mut network).send(identity(cluster, 0), unmarked_call.clone().into());
        let seeds = vec![unmarked_call, hooks::roll_call(&mut network).recv().await.1.into()];
        cluster.crash(1).await;

        cluster.sites[1].machine.wipe_disk();
        cluster.lose_mark(1);
        let (network, _links) = cluster.connect(&cluster.sites[1].machine.boot(), 1).await;
        let seat = Seat::new(network.committee().clone(), StartingPoint::Anchor(first.unwrap().unwrap()));
        let voter = network.vote(Arc::new(Idle), seat).await.unwrap().unwrap();
        let call = link.recv().await.1;

        let turn = async |mut input: Vec<u8>| {
            input.get_mut(NONCE).into_iter().for_each(|nonce| nonce.copy_from_slice(&call[NONCE]));
            link.send(identity(cluster, 1), input.into());
            cluster.pass(TURN).await;
            drain(&link);
            let status = voter.status();
            assert!(status.tip <= Some(node.network_height), "a forged tip");
            assert!(status.view <= node.view, "a forged certificate");
            assert!(!status.dependable, "an empty disk passed for a record");
        };
        turns.take(seeds, turn).await;
    })
});

pub fn answers() -> Vec<Vec<u8>> {
    ROLL_CALL.seeds.clone()
}

/// An answer, with the right nonce, to a validator that comes back to a stalled chain with an empty disk and no mark.
pub fn answer(input: &[u8]) {
    ROLL_CALL.run(input);
}
