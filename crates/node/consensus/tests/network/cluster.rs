//! Toy nodes on simulated machines. Node `i` leads the views that are `i` modulo their count.

use crate::toy::{self, Behaviour, Entry, Ledger, Term, Toy};
use parking_lot::Mutex;
use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};
use stepwise_consensus::{Committee, Keys, Status, Voter, Wait};
use stepwise_host::{
    Host,
    sim::{self, DiskImage, Machine, SignedVote, Sim},
};
use stepwise_signer::MemoryWitness;
use stepwise_types::{Genesis, Hash, Height, PublicKey};

pub const BLOCK_TIME: Duration = Duration::from_secs(6);
pub const HOUR: Duration = Duration::from_secs(3600);

#[derive(Clone)]
pub struct Node {
    pub machine: Machine,
    pub keys: Keys,
    pub ledger: Ledger,
    pub witness: MemoryWitness,
    pub behaviour: Arc<Mutex<Behaviour>>,
    pub voter: Arc<Mutex<Option<Voter>>>,
    /// That of its latest start.
    pub host: Arc<Mutex<Option<Host>>>,
}

/// Both of a node's stores at one moment.
#[derive(Clone, Default)]
pub struct Backup {
    pub consensus: DiskImage,
    pub ledger: Vec<Entry>,
}

pub struct Cluster {
    pub sim: Sim,
    pub genesis: Genesis,
    pub nodes: Vec<Node>,
    pub terms: Arc<Mutex<Vec<Term>>>,
    /// The nodes that a scenario allows to vote twice.
    pub excused: Vec<usize>,
}

/// Runs a scenario, and then checks that no height has two blocks and that nobody voted twice.
pub fn run<T>(
    seed: u64,
    size: usize,
    block_time: Duration,
    scenario: impl AsyncFnOnce(&mut Cluster) -> T,
) -> T {
    let _ = tracing_subscriber::fmt()
        .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
        .with_test_writer()
        .try_init();
    sim::run(seed, |sim| async move {
        let keys = toy::keys(size);
        let genesis = toy::genesis(&keys, block_time);
        let nodes = keys.into_iter().map(|keys| Node::new(sim.machine(), keys)).collect();
        let mut cluster = Cluster { sim, genesis, nodes, terms: Arc::default(), excused: Vec::new() };
        let output = scenario(&mut cluster).await;
        cluster.check(seed);
        output
    })
}

/// Like [`run`], on a chain of 6 s blocks that has made five and on which everyone signs.
pub fn run_started<T>(seed: u64, size: usize, scenario: impl AsyncFnOnce(&mut Cluster) -> T) -> T {
    run(seed, size, BLOCK_TIME, async |cluster| {
        cluster.start(0..size);
        cluster.advance(5).await;
        cluster.all_sign().await;
        scenario(cluster).await
    })
}

impl Node {
    pub fn new(machine: Machine, keys: Keys) -> Self {
        let witness = MemoryWitness::with_first_mark();
        Self {
            machine,
            keys,
            witness,
            ledger: Ledger::default(),
            behaviour: Arc::default(),
            voter: Arc::default(),
            host: Arc::default(),
        }
    }

    pub fn height(&self) -> Height {
        self.ledger.lock().len() as Height
    }

    pub fn status(&self) -> Option<Status> {
        self.voter.lock().as_ref().map(Voter::status)
    }

    pub fn is_signing(&self) -> bool {
        self.status().is_some_and(|status| status.signing)
    }

    pub fn backup(&self) -> Backup {
        Backup { consensus: self.machine.disk_image(), ledger: self.ledger.lock().clone() }
    }

    pub fn restore(&self, backup: &Backup) {
        self.machine.restore_disk(&backup.consensus);
        *self.ledger.lock() = backup.ledger.clone();
    }
}

impl Cluster {
    pub fn start(&self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            let Node { machine, keys, ledger, witness, behaviour, voter, .. } = self.nodes[index].clone();
            let peers = self
                .nodes
                .iter()
                .map(|node| (node.keys.identity.public(), node.machine.address().to_string()));
            let host = self.nodes[index].host.lock().insert(machine.boot()).clone();
            let (terms, genesis) = (self.terms.clone(), self.genesis.clone());
            let toy = Toy {
                terms,
                epoch: 0,
                base: 0,
                host: host.clone(),
                keys,
                genesis,
                ledger,
                witness,
                behaviour,
                voter,
            };
            host.spawn("toy", toy.run(machine.address(), peers.collect()));
        }
    }

    /// Cuts the power of these machines at one instant. Their witnesses are elsewhere, and stay up.
    pub async fn crash(&self, indexes: impl IntoIterator<Item = usize>) {
        let crashes = indexes.into_iter().map(|index| async move {
            self.nodes[index].machine.crash().await;
            self.nodes[index].voter.lock().take();
        });
        futures::future::join_all(crashes).await;
    }

    /// The same for machines that are their own witnesses, and so lose their marks.
    pub async fn reboot(&self, indexes: impl IntoIterator<Item = usize> + Clone) {
        self.crash(indexes.clone()).await;
        indexes.into_iter().for_each(|index| self.nodes[index].witness.set(None));
    }

    pub async fn vouch(&self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            stepwise_signer::vouch(&self.nodes[index].witness).await.unwrap();
        }
    }

    /// Checks that no running node votes, or may serve, for this long.
    pub async fn stays_silent(&self, time: Duration) {
        let votes = self.sim.votes().len();
        self.serves_nothing(time).await;
        assert_eq!(self.sim.votes().len(), votes);
    }

    async fn serves_nothing(&self, time: Duration) {
        let end = self.now() + time;
        while self.now() < end {
            self.sleep(Duration::from_millis(250)).await;
            assert!(self.running().filter_map(Node::status).all(|it| it.tip.is_none() || it.wait.is_some()));
        }
    }

    pub fn identities(&self, nodes: Range<usize>) -> BTreeSet<PublicKey> {
        self.nodes[nodes].iter().map(|node| node.keys.identity.public()).collect()
    }

    #[track_caller]
    pub fn assert_waits(
        &self,
        nodes: Range<usize>,
        wait: fn(BTreeSet<PublicKey>) -> Wait,
        named: Range<usize>,
    ) {
        for node in &self.nodes[nodes] {
            assert_eq!(node.status().unwrap().wait, Some(wait(self.identities(named.clone()))));
        }
    }

    pub fn partition(&self, side: &[usize], other_side: &[usize]) {
        let machines =
            |side: &[usize]| side.iter().map(|&index| self.nodes[index].machine.clone()).collect::<Vec<_>>();
        self.sim.partition(&machines(side), &machines(other_side));
    }

    pub fn now(&self) -> Duration {
        self.sim.host().elapsed()
    }

    pub async fn sleep(&self, duration: Duration) {
        self.sim.host().sleep(duration).await;
    }

    /// Waits for a condition, and says how long that took in simulated time.
    pub async fn until(&self, what: &str, condition: impl Fn() -> bool) -> Duration {
        let start = self.now();
        while !condition() {
            let nodes: Vec<_> = self.nodes.iter().map(|node| (node.height(), node.status())).collect();
            assert!(self.now() - start < Duration::from_secs(600), "never happened: {what}; {nodes:?}");
            self.sleep(Duration::from_millis(50)).await;
        }
        self.now() - start
    }

    pub fn height(&self) -> Height {
        self.nodes.iter().map(Node::height).max().unwrap()
    }

    pub fn view(&self) -> u64 {
        self.nodes.iter().filter_map(Node::status).map(|status| status.view).max().unwrap()
    }

    fn running(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.machine.is_running())
    }

    /// Waits until some node has applied this many more blocks.
    pub async fn advance(&self, blocks: Height) -> Duration {
        let target = self.height() + blocks;
        self.until("more blocks", || self.height() >= target).await
    }

    /// Waits until every running node signs, and has applied the highest block so far.
    pub async fn all_sign(&self) -> Duration {
        let target = self.height();
        self.until("all sign", || self.running().all(|node| node.is_signing() && node.height() >= target))
            .await
    }

    /// Waits until `leader`'s view has just begun.
    pub async fn turn_of(&self, leader: usize) {
        let leads = || self.view() as usize % self.nodes.len() == leader;
        self.until("another's turn", || !leads()).await;
        self.until("the leader's turn", leads).await;
    }

    pub fn votes_of(&self, index: usize) -> Vec<SignedVote> {
        let signer = self.nodes[index].keys.identity.public();
        self.sim.votes().into_iter().filter(|vote| vote.signer == signer).collect()
    }

    /// The longest time between two blocks on one node, above a height.
    pub fn longest_interval(&self, index: usize, above: Height) -> Duration {
        let ledger = self.nodes[index].ledger.lock();
        ledger[above as usize - 1..]
            .windows(2)
            .map(|pair| pair[1].applied_at - pair[0].applied_at)
            .max()
            .unwrap()
    }

    /// Checks every ledger against the blocks that any node has ever applied, and adds new ones to those.
    pub fn check_final_blocks(&self, finals: &mut Vec<Hash>) {
        for node in &self.nodes {
            for (index, entry) in node.ledger.lock().iter().enumerate() {
                let hash = entry.block.header.hash();
                finals.extend((index == finals.len()).then_some(hash));
                assert_eq!(finals[index], hash, "final block {} was replaced", index + 1);
            }
        }
    }

    fn check(&self, seed: u64) {
        let excused =
            Vec::from_iter(self.excused.iter().map(|&index| self.nodes[index].keys.identity.public()));
        let mut double_votes = self.sim.double_votes();
        double_votes.retain(|(vote, _)| !excused.contains(&vote.signer));
        assert_eq!(double_votes, [], "seed {seed}");
        let longest = self.nodes.iter().max_by_key(|node| node.height()).unwrap().ledger.lock().clone();
        for node in &self.nodes {
            for (ours, theirs) in node.ledger.lock().iter().zip(&longest) {
                assert_eq!(ours.block.header, theirs.block.header, "seed {seed}");
            }
        }
        let (first, terms) = (Committee::new(&self.genesis).unwrap(), self.terms.lock());
        let committees = Vec::from_iter([&first].into_iter().chain(terms.iter().map(|term| &term.committee)));
        for (from_end, Entry { block, seal, .. }) in longest.iter().rev().enumerate() {
            let (header, height) = (&block.header, block.header.height);
            let is_last = committees.iter().any(|next| next.first_height() == height + 1);
            let committee = committees.iter().rfind(|committee| committee.first_height() <= height).unwrap();
            if from_end < 2 || is_last {
                assert!(seal.as_ref().map_or(!is_last, |seal| committee.verify(header, seal)), "seed {seed}");
            }
        }
    }
}
