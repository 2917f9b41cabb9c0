//! Four validators, and a client that keeps its own books.

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};
use stepwise_chain::{Data, Disks, Options, Request, Response, Snapshot, Source, SourceError};
use stepwise_consensus::{App, Birthmarks, Keys, Links, Network, Provenance, hooks};
use stepwise_engine::{Runtimes, State, item};
use stepwise_host::{
    Host,
    sim::{self, Sim},
};
use stepwise_node::{Node, Reply, Role, Storage, TransactionStatus, Unavailable, Upstream, Validator};
use stepwise_state::{MemDisk, Range};
use stepwise_types::{
    Genesis, Hash, Height, Nonce, Params, Phase, Protocol, PublicKey, SecretKey, Transaction, encode,
    governance::{Action, Ceiling, Message, Motion, Upgrade},
};
use tempfile::TempDir;

const V1: &[u8] = include_bytes!("../../../../../runtimes/dist/marrow-v1.wasm");
const V2: &[u8] = include_bytes!("../../../../../runtimes/dist/marrow-v2.wasm");

pub const BLOCK_TIME: Duration = Duration::from_secs(2);
pub const ACCOUNTS: u64 = 400;
pub const BALANCE: u64 = 1_000_000;

static RUNTIMES: LazyLock<Runtimes> = LazyLock::new(Runtimes::default);

pub fn member() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

pub fn operators() -> [SecretKey; 2] {
    [2, 3].map(|seed| SecretKey::from_seed([seed; 32]))
}

pub fn keys() -> [Keys; 4] {
    [0, 1, 2, 3].map(keys_of)
}

pub fn keys_of(validator: usize) -> Keys {
    Keys::from_seed([4 + validator as u8; 32])
}

/// Accounts "a0" to "a399".
pub fn genesis_folder() -> (TempDir, Snapshot) {
    // A block holds about 520 transfers between the same two accounts.
    genesis_of(ACCOUNTS, 6_000_000, 1_000_000)
}

pub fn genesis_of(accounts: u64, block_weight: u64, step_weight: u64) -> (TempDir, Snapshot) {
    let dir = TempDir::new().unwrap();
    let writer = Snapshot::create(dir.path()).unwrap();
    let mut instance = RUNTIMES.compile(V1).unwrap().instance().unwrap();
    let mut headers = BTreeMap::new();
    for id in (0..accounts).map(|index| format!("a{index}")) {
        let row = json!({"account": id, "owner": member().public(), "balance": BALANCE});
        let body = instance.import(None, &row.to_string()).unwrap().result.unwrap().header;
        headers.insert(item::account_key(&id).0.to_vec(), Some(item::header_value(1, 0, &id, &body)));
    }
    let tree = writer.store().empty().apply(Range::Headers, headers.into_iter().collect()).unwrap();
    let genesis = Genesis {
        ledger_root: tree.ledger_root(),
        code_hash: Hash::of(V1),
        members: vec![member().public()],
        operators: Vec::new(),
        validators: Vec::new(),
        params: Params { block_weight, step_weight, ..Params::for_devnet(BLOCK_TIME, 1) },
    };
    writer.finish(&State::genesis(RUNTIMES.clone(), tree, &genesis, V1).unwrap()).unwrap();
    let snapshot = Snapshot::open(dir.path(), RUNTIMES.clone()).unwrap();
    (dir, snapshot)
}

/// A node's simulated disks.
#[derive(Clone, Default)]
pub struct Folders {
    pub home: MemDisk,
    pub state: MemDisk,
    pub history: MemDisk,
}

impl Folders {
    pub fn copy(&self) -> Self {
        Self { home: self.home.copy(), state: self.state.copy(), history: self.history.copy() }
    }

    pub fn storage(&self) -> Storage {
        let disks = Disks { state: Arc::new(self.state.clone()), history: Arc::new(self.history.clone()) };
        Storage {
            home: Arc::new(self.home.clone()),
            disks,
            options: Options::default(),
            runtimes: RUNTIMES.clone(),
        }
    }
}

/// What a node's `config.toml` would say.
#[derive(Clone, Default)]
pub struct Settings {
    /// The sites that a follower reads from. A validator has none.
    pub upstream: Vec<usize>,
    /// How much later its answers reach a follower.
    pub distance: Duration,
    pub peers: BTreeMap<PublicKey, String>,
    /// Where a validator says that it has moved to.
    pub address: Option<String>,
    pub options: Options,
    /// Whether it advertises the protocols of the release before this one.
    pub seems_older: bool,
    /// Whether its inquiries go unanswered, as among validators that run 0.5.0.
    pub hears_no_assurance: bool,
}

/// Birthmarks that make a home an original once consensus renews them, as real ones do.
pub struct Marks {
    /// With the last vote.
    found: Mutex<(Provenance, u64)>,
    pub inherited_since: Mutex<Option<u64>>,
}

impl Marks {
    pub fn new(provenance: Provenance, last_vote: u64) -> Arc<Self> {
        Arc::new(Self { found: Mutex::new((provenance, last_vote)), inherited_since: Mutex::default() })
    }

    pub fn provenance(&self) -> Provenance {
        self.found.lock().0
    }
}

impl Birthmarks for Marks {
    fn last_vote(&self) -> u64 {
        self.found.lock().1
    }

    fn renew(&self, last_vote: u64) -> Result<(), String> {
        *self.found.lock() = (Provenance::Original, last_vote);
        self.inherited_since.lock().take();
        Ok(())
    }

    fn disown(&self, last_vote: u64) -> Result<(), String> {
        *self.found.lock() = (Provenance::Copy, last_vote);
        Ok(())
    }

    fn inherited_since(&self) -> Option<u64> {
        *self.inherited_since.lock()
    }
}

/// One machine. As in a real process, a run that ends is started again.
pub struct Site {
    pub machine: sim::Machine,
    pub folders: Folders,
    /// What its next process is told.
    pub failed_runs: u32,
    pub provenance: Provenance,
    /// Birthmarks, which take the place of `provenance`.
    pub marks: Option<Arc<Marks>>,
    pub settings: Settings,
    /// What stands between its next process and consensus.
    pub wrap: Option<Wrap>,
    running: Arc<Mutex<Option<Node>>>,
    has_ended: Arc<Mutex<bool>>,
}

type Wrap = Arc<dyn Fn(Node, Arc<dyn App>) -> Arc<dyn App> + Send + Sync>;

pub struct Cluster {
    pub sim: Sim,
    pub genesis: Genesis,
    /// The founders, then any followers and newcomers.
    pub sites: Vec<Site>,
    /// Every transfer that a node accepted. Each moves one cent from "a0" to "a1".
    pub accepted: Vec<Transaction>,
    /// What it takes a follower to fetch one block.
    pub fetch_time: Arc<Mutex<Duration>>,
    /// Whether node 0 leaves its followers' calls unanswered until they time out.
    pub is_silent: Arc<Mutex<bool>>,
    /// Whether upstream nodes say that they are not ready, whatever their condition.
    pub is_unready: Arc<Mutex<bool>>,
    /// A transaction that is lost whenever it is forwarded.
    pub lost: Arc<Mutex<Option<Transaction>>>,
    /// Whether copies of validators' old homes have been started, which vote again in old views.
    pub has_twins: bool,
    nonce: u128,
}

/// The usual seeds, or those that `variable` gives as FIRST..END.
pub fn seeds(variable: &str, usual: std::ops::Range<u64>) -> std::ops::Range<u64> {
    let Ok(range) = std::env::var(variable) else { return usual };
    let (first, end) = range.split_once("..").expect("seeds are given as FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Runs a test on four serving validators, and checks at the end that nothing went wrong.
pub fn simulate(seed: u64, test: impl AsyncFnOnce(&mut Cluster)) -> String {
    simulate_with(4, seed, test)
}

pub fn simulate_with(validators: usize, seed: u64, test: impl AsyncFnOnce(&mut Cluster)) -> String {
    simulate_on(Protocol::newest(), validators, seed, test)
}

pub fn simulate_on(
    protocol: Protocol,
    validators: usize,
    seed: u64,
    test: impl AsyncFnOnce(&mut Cluster),
) -> String {
    simulate_from(genesis_folder(), protocol, validators, seed, test)
}

pub fn simulate_from(
    (_dir, snapshot): (TempDir, Snapshot),
    protocol: Protocol,
    validators: usize,
    seed: u64,
    test: impl AsyncFnOnce(&mut Cluster),
) -> String {
    let genesis = Genesis {
        operators: operators().map(|key| key.public()).into(),
        validators: (0..validators).map(|index| keys_of(index).validator()).collect(),
        params: Params { protocol, ..snapshot.genesis().params },
        ..snapshot.genesis().clone()
    };
    let seeded = Folders::default();
    Data::open(seeded.storage().disks, &genesis, RUNTIMES.clone(), Options::default())
        .unwrap()
        .found(&snapshot)
        .unwrap();
    sim::run(seed, |sim| async move {
        let (sites, accepted, fetch_time, is_silent, is_unready, lost) = Default::default();
        let mut cluster = Cluster {
            sim,
            genesis,
            sites,
            accepted,
            fetch_time,
            is_silent,
            is_unready,
            lost,
            has_twins: false,
            nonce: 0,
        };
        for _ in 0..validators {
            cluster.add(seeded.copy());
        }
        let peers = cluster.addresses(0..validators);
        for index in 0..validators {
            cluster.sites[index].settings = Settings { peers: peers.clone(), ..Settings::default() };
            cluster.start(index).await;
        }
        cluster.reach(2, &Vec::from_iter(0..validators)).await;
        test(&mut cluster).await;
        if !cluster.has_twins {
            assert_eq!(cluster.sim.double_votes(), []);
        }
        cluster.sim.fingerprint()
    })
}

impl Cluster {
    /// Adds a follower of nodes 0 and 1.
    pub fn add(&mut self, folders: Folders) -> usize {
        let site = Site {
            machine: self.sim.machine(),
            folders,
            failed_runs: 0,
            provenance: Provenance::Original,
            marks: None,
            settings: Settings { upstream: vec![0, 1], ..Settings::default() },
            running: Arc::default(),
            has_ended: Arc::default(),
            wrap: None,
        };
        self.sites.push(site);
        self.sites.len() - 1
    }

    /// The data of a node that is off.
    pub fn open(&self, index: usize) -> Data {
        Data::open(
            self.sites[index].folders.storage().disks,
            &self.genesis,
            RUNTIMES.clone(),
            Options::default(),
        )
        .unwrap()
    }

    /// Where these validators are now.
    pub fn addresses(&self, validators: impl IntoIterator<Item = usize>) -> BTreeMap<PublicKey, String> {
        let address = |index: usize| self.sites[index].machine.address().to_string();
        validators.into_iter().map(|index| (keys_of(index).identity.public(), address(index))).collect()
    }

    pub fn host(&self) -> &Host {
        self.sim.host()
    }

    pub fn below(&self, limit: usize) -> usize {
        (u64::from_le_bytes(self.host().random()) % limit as u64) as usize
    }

    /// Some of these nodes, in any order.
    pub fn pick(&self, count: usize, among: &[usize]) -> Vec<usize> {
        let mut rest = among.to_vec();
        (0..count).map(|_| rest.swap_remove(self.below(rest.len()))).collect()
    }

    pub fn node(&self, index: usize) -> Node {
        self.sites[index].running.lock().clone().expect("the node runs")
    }

    pub async fn start(&self, index: usize) {
        let site = &self.sites[index];
        let host = site.machine.boot();
        let keys = site.settings.upstream.is_empty().then(|| keys_of(index));
        let identity = keys.as_ref().map(|keys| keys.identity.public());
        let storage = Storage { options: site.settings.options.clone(), ..site.folders.storage() };
        let node = Node::new(host.clone(), self.genesis.clone(), identity, storage);
        let role = match keys {
            Some(keys) => {
                let (network, mut links) = self.connect(&host, index).await;
                let mut network = match &site.marks {
                    Some(marks) => network.with_provenance(marks.provenance()).with_birthmarks(marks.clone()),
                    None => network.with_provenance(site.provenance),
                };
                if let Some((wrap, node)) = site.wrap.clone().zip(Some(node.clone())) {
                    hooks::wrap_app(&mut network, move |app| wrap(node.clone(), app));
                }
                let lost = self.lost.clone();
                hooks::rewrite_sent(&mut links.transactions, move |message| {
                    let mut batch: Vec<(Height, Transaction)> = borsh::from_slice(&message).unwrap();
                    batch.retain(|(_, transaction)| Some(transaction) != lost.lock().as_ref());
                    encode(&batch).into()
                });
                if site.settings.hears_no_assurance {
                    hooks::drop_inquiries(&mut network);
                }
                if site.settings.seems_older {
                    let (tag, known) = ([0xff_u8; 4], Protocol::known());
                    hooks::rewrite_sent(&mut links.governance, move |message| {
                        if message.starts_with(&tag) {
                            encode(&(tag, &known[..known.len() - 1])).into()
                        } else {
                            message
                        }
                    });
                }
                Role::Validator(Box::new(Validator { keys, network, links, failed_runs: site.failed_runs }))
            }
            None => {
                let direct = |index: usize| Direct {
                    running: self.sites[index].running.clone(),
                    is_unready: self.is_unready.clone(),
                    host: host.clone(),
                    distance: self.sites[index].settings.distance,
                    fetch_time: self.fetch_time.clone(),
                    is_silent: if index == 0 { self.is_silent.clone() } else { Arc::default() },
                };
                Role::Follower(
                    site.settings.upstream.iter().map(|&index| Arc::new(direct(index)) as _).collect(),
                )
            }
        };
        *site.running.lock() = Some(node.clone());
        let has_ended = site.has_ended.clone();
        host.spawn("node", async move {
            node.run(role).await;
            *has_ended.lock() = true;
        });
    }

    /// Connects a validator's machine to the others.
    pub async fn connect(&self, host: &Host, index: usize) -> (Network, Links) {
        let Site { machine, settings: Settings { peers, address, .. }, .. } = &self.sites[index];
        let (keys, listen) = (keys_of(index), machine.address());
        Network::start_at(host, &keys, &self.genesis, listen, peers, address.as_deref()).await.unwrap()
    }

    /// Cuts the power, which loses unsynced writes.
    pub async fn crash(&self, index: usize) {
        let site = &self.sites[index];
        site.running.lock().take();
        site.machine.crash().await;
        for disk in [&site.folders.home, &site.folders.state, &site.folders.history] {
            disk.crash(u64::from_le_bytes(self.host().random()));
        }
    }

    pub async fn pass(&self, time: Duration) {
        let end = self.host().elapsed() + time;
        while self.host().elapsed() < end {
            self.host().sleep(Duration::from_millis(50)).await;
            for (index, site) in self.sites.iter().enumerate() {
                if std::mem::take(&mut *site.has_ended.lock()) {
                    self.crash(index).await;
                    self.start(index).await;
                }
            }
        }
    }

    /// Waits for up to five simulated minutes.
    pub async fn until(&self, what: &str, holds: impl Fn() -> bool) {
        for _ in 0..6000 {
            if holds() {
                return;
            }
            self.pass(Duration::from_millis(50)).await;
        }
        let health: Vec<_> =
            self.sites.iter().map(|site| site.running.lock().as_ref().map(Node::health)).collect();
        panic!("never {what}: {health:#?}");
    }

    /// The height at which a node serves, if it does.
    pub fn height(&self, index: usize) -> Option<Height> {
        Some(self.node(index).serving().ok()?.height())
    }

    pub async fn reach(&self, height: Height, nodes: &[usize]) {
        let what = format!("reached {height} on {nodes:?}");
        self.until(&what, || nodes.iter().all(|&index| self.height(index) >= Some(height))).await;
    }

    /// Lets a block time pass, and checks that a node answers from no block that is over 22 s behind node 0's.
    pub async fn serves_nothing_old(&self, index: usize) {
        self.pass(BLOCK_TIME).await;
        let lag = self.height(index).map(|height| self.height(0).unwrap().saturating_sub(height));
        assert!(lag <= Some(11), "it serves {lag:?} blocks behind");
    }

    pub fn sign(&mut self, expires: Height, call: impl ToString) -> Transaction {
        self.nonce += 1;
        let void = self.sites.iter().find_map(|site| {
            let node = site.running.lock().clone()?;
            node.void_after(node.serving().ok()?.header())
        });
        let nonce = Nonce((self.nonce << if void.is_some() { 32 } else { 0 }).to_be_bytes()).after(void);
        Transaction::sign(&self.genesis.chain_id(), &member(), expires, nonce, call.to_string())
    }

    /// Sends a transfer to a node that serves.
    pub async fn pay(&mut self, index: usize) -> Hash {
        let transaction = self.sign(self.height(index).unwrap() + 90, transfer("a0", "a1", 1));
        self.accepted.push(transaction.clone());
        self.node(index).submit(vec![transaction]).await.remove(0).unwrap()
    }

    /// Sends transfers to `nodes` in turn, until each has moved on by `blocks`.
    pub async fn traffic(&mut self, blocks: u64, nodes: &[usize]) {
        let first = self.height(nodes[0]).unwrap();
        for turn in 0..600 {
            if nodes.iter().all(|&index| self.height(index) >= Some(first + blocks)) {
                return;
            }
            self.pay(nodes[turn % nodes.len()]).await;
            self.pass(BLOCK_TIME / 5).await;
        }
        panic!("the chain does not move");
    }

    /// Has the operators upgrade to v2, and gives the enactment height.
    pub async fn upgrade(&self) -> Height {
        self.authorize(V2, false).await
    }

    /// The same with no ceiling on the sweep.
    pub async fn upgrade_at_full_pace(&self) -> Height {
        self.authorize_with(V2, false, Ceiling::default()).await
    }

    /// Authorizes and uploads code that sweeps fifty items a block, and gives the enactment height.
    pub async fn authorize(&self, code: &[u8], skip_trial: bool) -> Height {
        self.authorize_with(code, skip_trial, Ceiling { steps: None, items: Some(50) }).await
    }

    async fn authorize_with(&self, code: &[u8], skip_trial: bool, ceiling: Ceiling) -> Height {
        let (node, height) = (self.node(0), self.height(0).unwrap() + 9);
        let action =
            Action::Upgrade(Upgrade { code_hash: Hash::of(code), height, layout: 2, ceiling, skip_trial });
        self.decide(action).await;
        node.govern(Message::Upload(code.to_vec())).await.unwrap();
        height
    }

    /// Passes a motion, and waits until node 0 has it.
    pub async fn decide(&self, action: Action) {
        self.decide_on([0, 1], action).await;
    }

    /// The same, where each operator goes to one of these nodes.
    pub async fn decide_on(&self, nodes: [usize; 2], action: Action) {
        let decided = || self.node(nodes[0]).serving().unwrap().system().ballots.sequence;
        let (sequence, expires) = (decided(), self.height(nodes[0]).unwrap() + 9);
        let motion = Motion { chain_id: self.genesis.chain_id(), sequence, expires, action };
        let branch = self.node(nodes[0]).present_branch();
        for (index, key) in nodes.into_iter().zip(&operators()) {
            self.node(index).govern(Message::Approval(motion.approve_on(branch, key))).await.unwrap();
        }
        self.until("decided", || decided() > sequence).await;
    }

    pub fn phase(&self, index: usize) -> Option<Phase> {
        Some(self.node(index).serving().ok()?.header().migration.phase)
    }

    /// Checks that these nodes agree, and that each accepted transfer ran exactly once.
    pub async fn settle(&self, nodes: &[usize]) {
        self.reach(0, nodes).await;
        let height = nodes.iter().filter_map(|&index| self.height(index)).max().unwrap() + 3;
        self.reach(height, nodes).await;
        let header = |index| self.node(index).history().unwrap().header(height).unwrap();
        for &index in nodes {
            assert_eq!(header(index), header(nodes[0]));
            for transaction in &self.accepted {
                let status = self.node(index).transaction(&transaction.id(&self.genesis.chain_id()));
                assert!(
                    matches!(status, Ok(TransactionStatus::Succeeded { .. })),
                    "node {index}: {status:?}"
                );
            }
            assert_eq!(self.balance(index, "a1").await, Some(BALANCE + self.accepted.len() as u64));
        }
    }

    pub async fn balance(&self, index: usize, account: &str) -> Option<u64> {
        let (_, answer) =
            self.node(index).query(json!({"account": {"account": account}}).to_string()).await.ok()?;
        Some(serde_json::from_str::<Value>(&answer).unwrap()["balance"].as_str().unwrap().parse().unwrap())
    }
}

pub fn transfer(from: &str, to: &str, amount: u64) -> Value {
    json!({"transfer": {"from": from, "to": to, "amount": amount.to_string()}})
}

/// An upstream node, called directly.
struct Direct {
    running: Arc<Mutex<Option<Node>>>,
    host: Host,
    distance: Duration,
    fetch_time: Arc<Mutex<Duration>>,
    is_silent: Arc<Mutex<bool>>,
    is_unready: Arc<Mutex<bool>>,
}

impl Direct {
    async fn node(&self) -> Result<Node, SourceError> {
        if !self.distance.is_zero() {
            self.host.sleep(self.distance).await;
        }
        if *self.is_silent.lock() {
            self.host.sleep(Duration::from_secs(10)).await;
            return Err(SourceError("it timed out".to_owned()));
        }
        self.running.lock().clone().ok_or_else(|| SourceError("it is off".to_owned()))
    }
}

impl Source for Direct {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        async move {
            if let Request::Piece { .. } = request {
                let time = *self.fetch_time.lock();
                self.host.sleep(time).await;
            }
            Ok(self.node().await?.answer(request).await)
        }
        .boxed()
    }

    fn name(&self) -> String {
        "upstream".to_owned()
    }
}

impl Upstream for Direct {
    fn ready(&self) -> BoxFuture<'_, Result<(), SourceError>> {
        async move {
            let condition = self.node().await?.serving().map(drop);
            let condition = if *self.is_unready.lock() { Err(Unavailable::Syncing) } else { condition };
            condition.map_err(|error| SourceError(error.to_string()))
        }
        .boxed()
    }

    fn submit(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Result<Vec<Reply>, SourceError>> {
        async move {
            let verdicts = self.node().await?.submit(transactions).await;
            Ok(verdicts.into_iter().map(Reply::from).collect())
        }
        .boxed()
    }

    fn govern(&self, message: Message) -> BoxFuture<'_, Result<(), SourceError>> {
        async move {
            self.node().await?.govern(message).await.map(drop).map_err(|error| SourceError(error.to_string()))
        }
        .boxed()
    }
}
