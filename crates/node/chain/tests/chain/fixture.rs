//! One finalized chain with a migration in it, and nodes and peers that hold parts of it.

use futures::{FutureExt, future::BoxFuture};
use serde_json::{Value, json};
use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};
use stepwise_chain::{
    Data, Disks, Error, Options, Peers, Request, Response, Server, Snapshot, Source, SourceError,
};
use stepwise_engine::{Runtimes, State, item};
use stepwise_host::Host;
use stepwise_signer::Keys;
use stepwise_state::{MemDisk, Range, Store, Tree};
use stepwise_trust::Committee;
use stepwise_types::{
    Block, Genesis, Hash, Header, Height, Nonce, Params, Phase, Seal, SecretKey, Transaction, encode,
    governance::{Action, Ceiling, Message, Motion, Readiness, Upgrade},
};
use tempfile::TempDir;

const V1: &[u8] = include_bytes!("../../../../../runtimes/dist/marrow-v1.wasm");
const V2: &[u8] = include_bytes!("../../../../../runtimes/dist/marrow-v2.wasm");

/// The enactment height. Every third block has no seal of its own, and H-1 is one of them.
pub const H: Height = 109;
/// A sealed height at which the migration is open.
pub const MIGRATING: Height = 110;
/// The height of a block that takes two pieces.
pub const LARGE: Height = 128;
pub const LAST: Height = 130;

pub static RUNTIMES: LazyLock<Runtimes> = LazyLock::new(Runtimes::default);
pub static CHAIN: LazyLock<Chain> = LazyLock::new(Chain::run);

pub struct Chain {
    pub genesis: Genesis,
    first: Header,
    blocks: Vec<(Block, Option<Seal>)>,
}

fn member() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

pub fn operators() -> [SecretKey; 2] {
    [2, 3].map(|seed| SecretKey::from_seed([seed; 32]))
}

pub fn validators() -> [Keys; 4] {
    [4, 5, 6, 7].map(|seed| Keys::from_seed([seed; 32]))
}

/// Accounts "a0" and so on. Each has one hold with a 16 KB memo, so the state takes several chunks.
fn accounts(empty: &Tree, count: usize) -> Tree {
    let mut instance = RUNTIMES.compile(V1).unwrap().instance().unwrap();
    let mut import = |header: Option<&[u8]>, row: Value| {
        instance.import(header, &row.to_string()).unwrap().result.unwrap()
    };
    let (mut headers, mut entries) = (BTreeMap::new(), BTreeMap::new());
    for id in (0..count).map(|index| format!("a{index}")) {
        let key = item::account_key(&id);
        let header =
            import(None, json!({"account": id, "owner": member().public(), "balance": 100_000})).header;
        let imported =
            import(Some(&header), json!({"account": id, "hold": 0, "amount": 1, "memo": "m".repeat(16_000)}));
        let (sub_key, body) = imported.entry.unwrap();
        entries.insert(item::entry_key(&key, 0, &sub_key), Some(item::entry_value(1, &body)));
        headers.insert(key.0.to_vec(), Some(item::header_value(1, 0, &id, &imported.header)));
    }
    let tree = empty.apply(Range::Headers, headers.into_iter().collect()).unwrap();
    tree.apply(Range::Entries, entries.into_iter().collect()).unwrap()
}

/// Height 0 of a chain that no network has adopted.
pub fn unadopted(store: &Store) -> State {
    unadopted_with(store, 300)
}

pub fn unadopted_with(store: &Store, count: usize) -> State {
    let tree = accounts(&store.empty(), count);
    let genesis = Genesis {
        ledger_root: tree.ledger_root(),
        code_hash: Hash::of(V1),
        members: vec![member().public()],
        operators: Vec::new(),
        validators: Vec::new(),
        params: Params {
            protocol: stepwise_types::Protocol::FIRST,
            ..Params::for_devnet(Duration::from_secs(6), 1)
        },
    };
    State::genesis(RUNTIMES.clone(), tree, &genesis, V1).unwrap()
}

pub fn genesis_folder() -> (TempDir, Snapshot) {
    let dir = TempDir::new().unwrap();
    let writer = Snapshot::create(dir.path()).unwrap();
    let state = unadopted(writer.store());
    writer.finish(&state).unwrap();
    let snapshot = Snapshot::open(dir.path(), RUNTIMES.clone()).unwrap();
    (dir, snapshot)
}

fn governance(state: &State) -> Vec<Message> {
    let ceiling = Ceiling { steps: None, items: Some(150) };
    let upgrade = Upgrade { code_hash: Hash::of(V2), height: H, layout: 2, ceiling, skip_trial: false };
    let motion =
        Motion { chain_id: *state.chain_id(), sequence: 0, expires: H, action: Action::Upgrade(upgrade) };
    let ready = |keys: Keys| Message::Readiness(Readiness::sign(state.chain_id(), &keys.identity, 0, None));
    match H.saturating_sub(state.height() + 1) {
        7 => operators().map(|key| Message::Approval(motion.approve(&key))).into(),
        6 => vec![Message::Upload(V2.to_vec())],
        5 => validators().map(ready).into(),
        _ => Vec::new(),
    }
}

fn transactions(state: &State) -> Vec<Transaction> {
    let height = state.height() + 1;
    let transfer = json!({"transfer": {"from": format!("a{height}"), "to": "a0", "amount": "1"}});
    let failing =
        json!({"place_hold": {"account": "a0", "hold": "0", "amount": "1", "memo": "m".repeat(16_000)}});
    let calls = [transfer].into_iter().chain(vec![failing; if height == LARGE { 420 } else { 0 }]);
    let sign = |(call, nonce): (Value, u128)| {
        Transaction::sign(
            state.chain_id(),
            &member(),
            height + 100,
            Nonce(nonce.to_be_bytes()),
            call.to_string(),
        )
    };
    calls.zip(0..).map(sign).collect()
}

impl Chain {
    fn run() -> Self {
        let founder = unadopted(&Store::create(Arc::new(MemDisk::new())).unwrap());
        let genesis = Genesis {
            operators: operators().map(|key| key.public()).into(),
            validators: validators().map(|keys| keys.validator()).into(),
            ..founder.genesis_document().clone()
        };
        let committee = Committee::new(&genesis).unwrap();
        let mut state = State::genesis(RUNTIMES.clone(), founder.tree().clone(), &genesis, V1).unwrap();
        let mut chain = Self { genesis, first: state.header().clone(), blocks: Vec::new() };
        for height in 1..=LAST {
            let mut draft = state.draft().unwrap();
            draft.step().unwrap();
            let proposal =
                draft.propose(1, height, governance(&state), transactions(&state), &|| true).unwrap();
            let seal =
                (height % 3 != 0).then(|| committee.seal(&validators(), &proposal.block.header).unwrap());
            chain.blocks.push((proposal.block, seal));
            state = proposal.applied.state;
        }
        assert_eq!(chain.header(MIGRATING).migration.phase, Phase::Migrating);
        assert_eq!(chain.header(LAST).migration.phase, Phase::Finished);
        chain
    }

    pub fn header(&self, height: Height) -> &Header {
        if height == 0 { &self.first } else { &self.block(height).0.header }
    }

    pub fn block(&self, height: Height) -> &(Block, Option<Seal>) {
        &self.blocks[height as usize - 1]
    }
}

/// A node's two simulated disks.
#[derive(Clone, Default)]
pub struct Machine {
    pub state: MemDisk,
    pub history: MemDisk,
}

impl Machine {
    /// A stopped node that has applied the chain up to `height`.
    pub fn at(height: Height) -> Self {
        static HELD: LazyLock<BTreeMap<Height, Machine>> = LazyLock::new(|| {
            let machine = Machine::default();
            let data = machine.open().unwrap();
            data.found(&genesis_folder().1).unwrap();
            let copy = |height| advance(&data, height).map(|()| (height, machine.copy())).unwrap();
            [0, 100, MIGRATING, LAST].map(copy).into()
        });
        let machine = HELD.range(..=height).next_back().unwrap().1.copy();
        advance(&machine.open().unwrap(), height).unwrap();
        machine
    }

    pub fn copy(&self) -> Self {
        Self { state: self.state.copy(), history: self.history.copy() }
    }

    pub fn disks(&self) -> Disks {
        Disks { state: Arc::new(self.state.clone()), history: Arc::new(self.history.clone()) }
    }

    pub fn open(&self) -> Result<Data, Error> {
        self.open_with(Options::default())
    }

    pub fn open_with(&self, options: Options) -> Result<Data, Error> {
        Data::open(self.disks(), &CHAIN.genesis, RUNTIMES.clone(), options)
    }

    /// Runs `job` once for each write that it makes, failing that write and then cutting the power.
    /// `check` gets what is left, and whether the job had succeeded. Returns the number of runs.
    pub fn crash_at_every_write(&self, job: impl Fn(&Self) -> bool, check: impl Fn(&Self, bool)) -> u64 {
        let mut runs = 0;
        for is_state in [true, false] {
            for writes in 0.. {
                let machine = self.copy();
                if is_state { &machine.state } else { &machine.history }.fail_after(Some(writes));
                let has_succeeded = job(&machine);
                runs += 1;
                machine.state.crash(runs);
                machine.history.crash(runs);
                check(&machine, has_succeeded);
                if has_succeeded {
                    break;
                }
                assert!(writes < 2000, "the job fails for another reason");
            }
        }
        runs
    }
}

/// Applies and commits the chain's blocks up to `height`.
pub fn advance(data: &Data, height: Height) -> Result<(), Error> {
    for height in data.state().unwrap().height() + 1..=height {
        let (block, seal) = CHAIN.block(height);
        let applied = data.state().unwrap().draft().unwrap().apply(block).unwrap();
        data.commit(block, &applied, seal.as_ref())?;
        data.prune()?;
    }
    Ok(())
}

/// Checks that `state` is the chain's at `height`, down to every page and the ids that have run.
pub fn assert_state(state: &State, height: Height) {
    assert_eq!(state.header(), CHAIN.header(height));
    for range in Range::ALL {
        assert_eq!(
            state.tree().items(range, &[]).map(Result::unwrap).count() as u64,
            state.tree().totals(range).items
        );
    }
    for (block, _) in (height.saturating_sub(99).max(1)..=height).map(|height| CHAIN.block(height)) {
        let transaction = &block.body.transactions[0];
        assert!(state.has_run(&transaction.id(state.chain_id()), transaction.expires));
    }
}

/// Changes a peer's answer, or withholds it for ever.
pub type Conduct = dyn Fn(&Request, Response) -> Option<Response> + Send + Sync;

struct Peer {
    host: Host,
    server: Server,
    /// What a piece of a block takes. Everything else takes 10 ms.
    delay: Duration,
    conduct: Box<Conduct>,
}

impl Source for Peer {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        async move {
            let request = Request::decode(&encode(&request)).unwrap();
            let response = (self.conduct)(&request, self.server.answer(&request, self.host.now()).unwrap());
            let is_piece = matches!(request, Request::Piece { .. });
            self.host.sleep(if is_piece { self.delay } else { Duration::from_millis(10) }).await;
            match response {
                Some(response) => {
                    Response::decode(&encode(&response)).map_err(|error| SourceError(error.to_string()))
                }
                None => std::future::pending().await,
            }
        }
        .boxed()
    }

    fn name(&self) -> String {
        "peer".into()
    }
}

pub fn peer(
    host: &Host,
    data: &Data,
    conduct: impl Fn(&Request, Response) -> Option<Response> + Send + Sync + 'static,
) -> Arc<dyn Source> {
    delayed(host, data, Duration::from_millis(10), Box::new(conduct))
}

pub fn delayed(host: &Host, data: &Data, delay: Duration, conduct: Box<Conduct>) -> Arc<dyn Source> {
    Arc::new(Peer { host: host.clone(), server: Server::new(data.clone()), delay, conduct })
}

pub fn honest(host: &Host, data: &Data) -> Arc<dyn Source> {
    peer(host, data, |_, response| Some(response))
}

pub fn silent(host: &Host, data: &Data) -> Arc<dyn Source> {
    peer(host, data, |_, _| None)
}

/// Picks requests.
pub type Target = fn(&Request) -> bool;

/// Inverts one bit of each answer that `is_target` picks, at `position` per mille of its length.
pub fn garbling(host: &Host, data: &Data, position: usize, is_target: Target) -> Arc<dyn Source> {
    peer(host, data, move |request, response| {
        let mut bytes = encode(&response);
        let index = (bytes.len() - 1) * position / 1000;
        bytes[index] ^= if is_target(request) { 1 } else { 0 };
        Some(Response::decode(&bytes).unwrap_or(Response::Unavailable))
    })
}

pub fn peers(host: &Host, sources: impl IntoIterator<Item = Arc<dyn Source>>) -> Peers {
    Peers::new(host.clone(), &CHAIN.genesis, sources.into_iter().collect()).unwrap()
}

/// Runs `test` on a simulated clock.
pub fn simulate<T>(seed: u64, test: impl AsyncFnOnce(&Host) -> T) -> T {
    stepwise_host::sim::run(seed, |sim| async move { test(sim.host()).await })
}

/// A snapshot of the chain at a sealed `height`.
pub fn saved(height: Height) -> (TempDir, Snapshot) {
    let (dir, source) = (TempDir::new().unwrap(), Machine::at(height).open().unwrap());
    let save = async |host: &Host| {
        peers(host, [honest(host, &source)]).save(dir.path(), RUNTIMES.clone(), &|_| {}).await
    };
    let snapshot = simulate(0, save).unwrap();
    (dir, snapshot)
}
