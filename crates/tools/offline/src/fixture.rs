//! For tests: small ledgers, and a chain of really sealed blocks without a network.

use crate::{
    Format, export, import,
    traffic::{Traffic, sample},
};
use futures::{FutureExt, future::BoxFuture};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};
use stepwise_chain::{
    Data, Disks, Options, Request, Response, Retention, Server, Snapshot, Source, SourceError,
};
use stepwise_engine::{Applied, Proposal, State, item::account_key};
use stepwise_signer::Keys;
use stepwise_state::{Range, Tree};
use stepwise_types::{
    Genesis, Hash, Height, Newcomer, Nonce, Params, Phase, Protocol, RosterChange, SecretKey, Transaction,
    governance::{Action, Ceiling, Message, Mode, Motion, ProtocolChange, Readiness, Upgrade},
};
use tempfile::TempDir;

/// The account that the planted-bug runtimes fail on. Traffic leaves it alone.
pub const MARKED: &str = "marked";

/// The headers and entries of [`ledger`].
pub const ITEMS: u64 = 202 + 300;

const BLOCK_TIME: Duration = Duration::from_secs(60);

fn params(block_time: Duration) -> Params {
    Params::for_devnet(block_time, 2)
}

pub fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

pub fn faulty(name: &str) -> Vec<u8> {
    module(&format!("faulty/marrow-v2-{name}"))
}

/// One of the modules for tests, such as those of `runtimes/depot`.
pub fn faulty_module(name: &str) -> Vec<u8> {
    module(&format!("faulty/{name}"))
}

/// The row of an account of `runtimes/depot`.
pub fn depot_account(id: &str, country: &str) -> serde_json::Value {
    let owner = key(1).public();
    serde_json::json!({"account": id, "owner": owner, "cash": "1000000", "shares": "1000", "country": country})
}

/// A module that the SDK of an earlier release built.
pub fn older_module(name: &str) -> Vec<u8> {
    fs::read(format!("{}/fixtures/{name}.wasm", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

pub fn module(name: &str) -> Vec<u8> {
    fs::read(format!("{}/../../../runtimes/dist/{name}.wasm", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

/// Where the section with a module's schema begins. It is the last one.
pub fn schema_start(code: &[u8]) -> usize {
    let mut section = Vec::new();
    stepwise_inspect::embed(&mut section, &stepwise_inspect::describe(code).unwrap().unwrap());
    assert!(code.ends_with(&section));
    code.len() - section.len()
}

/// A module as an older SDK would have built it. An empty section keeps it from being a shipped one.
pub fn without_schema(code: &[u8]) -> Vec<u8> {
    [&code[..schema_start(code)], &[0, 2, 1, b'-']].concat()
}

/// A module whose author wrote other expectations.
pub fn redescribed(code: &[u8], edit: impl FnOnce(&mut serde_json::Value)) -> Vec<u8> {
    let mut json = serde_json::to_value(stepwise_inspect::describe(code).unwrap()).unwrap();
    edit(&mut json);
    let description = stepwise_inspect::Description::from_json(json.to_string().as_bytes()).unwrap();
    let mut code = code[..schema_start(code)].to_vec();
    stepwise_inspect::embed(&mut code, &description);
    code
}

/// A genesis folder inside a temporary one.
pub struct Ledger {
    pub root: TempDir,
    pub path: PathBuf,
}

impl Ledger {
    pub fn import(rows: impl AsRef<[u8]>) -> Result<Self, crate::Error> {
        let root = tempfile::tempdir().unwrap();
        let (file, path) = (root.path().join("rows"), root.path().join("genesis"));
        fs::write(&file, rows).unwrap();
        let imported = import(&file, &path, &Default::default());
        assert_eq!(path.exists(), imported.is_ok(), "a failed import leaves nothing behind");
        imported.map(|_| Self { root, path })
    }

    /// The same for any module.
    pub fn import_for(code: &[u8], rows: &str) -> Result<Self, crate::Error> {
        let root = tempfile::tempdir().unwrap();
        let (file, path) = (root.path().join("rows"), root.path().join("genesis"));
        fs::write(&file, rows).unwrap();
        crate::import_for((code, &Default::default()), &file, &path, &Default::default())?;
        Ok(Self { root, path })
    }

    /// These rows under one of the modules for tests.
    pub fn of_rows(name: &str, rows: &[serde_json::Value]) -> Self {
        let lines = String::from_iter(rows.iter().map(|row| format!("{row}\n")));
        Self::import_for(&faulty_module(name), &lines).unwrap()
    }

    pub fn state(&self) -> State {
        open(&self.path)
    }
}

pub fn open(path: &Path) -> State {
    Snapshot::open(path, crate::runtimes()).unwrap().state().clone()
}

pub fn exported(state: &State, format: Format) -> String {
    let mut out = Vec::new();
    export(state, format, &mut out).unwrap();
    String::from_utf8(out).unwrap()
}

/// 200 busy accounts, 300 holds, and two accounts of another owner: [`MARKED`] and `quiet`.
pub fn ledger() -> Ledger {
    ledger_with("")
}

/// The holds that [`ledger_with_a_large_account`] adds to `a0`.
pub const MORE_HOLDS: u64 = 6000;

/// The same, with an account that a fold cannot convert at once. Its last hold is marked.
pub fn ledger_with_a_large_account() -> Ledger {
    let hold = |n| {
        let amount = if n == MORE_HOLDS { 424_242 } else { 5 };
        format!("{{\"account\":\"a0\",\"hold\":{},\"amount\":{amount},\"memo\":\"\"}}\n", 1000 + n)
    };
    ledger_with(&(1..=MORE_HOLDS).map(hold).collect::<String>())
}

fn ledger_with(more_rows: &str) -> Ledger {
    let account = |id: &str, owner: u8, balance: u64| {
        format!("{{\"account\":\"{id}\",\"owner\":\"{}\",\"balance\":{balance}}}\n", key(owner).public())
    };
    let accounts = (0..200).map(|n| account(&format!("a{n}"), 1, 1_000_000 + n));
    let holds = (0..300)
        .map(|n| format!("{{\"account\":\"a{}\",\"hold\":{n},\"amount\":5,\"memo\":\"m{n}\"}}\n", n % 7));
    Ledger::import(
        accounts.chain(holds).collect::<String>()
            + &account(MARKED, 2, 424_242)
            + &account("quiet", 2, 77)
            + more_rows,
    )
    .unwrap()
}

/// `tree` with one cent less in the account `quiet`, in either layout.
pub fn lose_a_cent(tree: &Tree) -> Tree {
    let key = account_key("quiet").0.to_vec();
    let mut value = tree.get(Range::Headers, &key).unwrap().unwrap().to_vec();
    let owner = self::key(2).public().0;
    let start = value.windows(32).position(|window| window == owner).unwrap();
    let mut places = (0..value.len()).filter(|at| value[*at] == 77 && !(start..start + 32).contains(at));
    let (Some(balance), None) = (places.next(), places.next()) else { panic!("the balance is not one byte") };
    value[balance] -= 1;
    tree.apply(Range::Headers, vec![(key, Some(value))]).unwrap()
}

/// Four validators and three operators who agree on everything.
pub struct Chain {
    pub ledger: Ledger,
    pub state: State,
    pub data: Data,
    validators: Vec<Keys>,
    traffic: Traffic,
    sent: u128,
    /// Calls of `key(1)` that go first in the next block.
    pub waiting: Vec<String>,
    /// Whether blocks have no other calls.
    pub is_quiet: bool,
    /// Whether each block's calls come in an envelope, whose payment id is the block's height.
    pub encloses: bool,
}

impl Chain {
    pub fn new() -> Self {
        Self::on(ledger(), Options::default(), params(BLOCK_TIME))
    }

    /// One whose founders have chosen other terms.
    pub fn with_params(choose: impl FnOnce(Params) -> Params) -> Self {
        Self::on(ledger(), Options::default(), choose(params(BLOCK_TIME)))
    }

    /// A quiet chain without accounts, under any code.
    pub fn of_code(code: &[u8]) -> Self {
        let (root, members) = (tempfile::tempdir().unwrap(), ledger());
        let path = root.path().join("genesis");
        let writer = Snapshot::create(&path).unwrap();
        let empty = writer.store().empty();
        crate::genesis::finish(writer, empty, crate::genesis::Carried::from(&members.state(), &[]), code)
            .unwrap();
        Self::quiet_on(Ledger { root, path })
    }

    /// A quiet chain on any ledger.
    pub fn quiet_on(ledger: Ledger) -> Self {
        Self { is_quiet: true, ..Self::on(ledger, Options::default(), params(BLOCK_TIME)) }
    }

    /// As 0.4.0 founds one.
    pub fn on_first_protocol() -> Self {
        Self::on_protocol(1)
    }

    pub fn on_protocol(version: usize) -> Self {
        let protocol = Protocol::known()[version - 1];
        Self::on(ledger(), Options::default(), Params { protocol, ..params(BLOCK_TIME) })
    }

    /// As 0.5.0 founds one. It still enacts the modules of older SDKs.
    pub fn on_second_protocol() -> Self {
        Self::on(
            ledger(),
            Options::default(),
            Params { protocol: Protocol::known()[1], ..params(BLOCK_TIME) },
        )
    }

    /// Served by an archive follower that keeps as little other history as it can.
    pub fn archived() -> Self {
        let ledger = ledger();
        let snapshots = Some(ledger.root.path().join("archive"));
        let history_archive = Some(stepwise_fixtures::objects::MemObjects::archive(&Default::default()));
        let retention = Retention { max_bytes: 1, min_blocks: 2 };
        Self::on(
            ledger,
            Options { retention, snapshots, history_archive, ..Options::default() },
            params(BLOCK_TIME),
        )
    }

    /// With a large account, after the whole migration to v2.
    pub fn on_v2() -> Self {
        Self::on_v2_at(BLOCK_TIME)
    }

    /// The same. Shorter blocks have smaller steps.
    pub fn on_v2_at(block_time: Duration) -> Self {
        let step_weight =
            params(BLOCK_TIME).step_weight / (BLOCK_TIME.as_millis() / block_time.as_millis()) as u64;
        let params = Params { step_weight, ..params(block_time) };
        let mut chain = Self::on(ledger_with_a_large_account(), Options::default(), params);
        chain.authorize(crate::MARROW_V2);
        chain.decide(Action::Pace(Ceiling::default()));
        chain.sweep();
        chain
    }

    pub fn with_history_archive(archive: stepwise_chain::HistoryArchive) -> Self {
        Self::on(
            ledger(),
            Options { history_archive: Some(archive), ..Options::default() },
            params(BLOCK_TIME),
        )
    }

    fn on(ledger: Ledger, options: Options, params: Params) -> Self {
        let snapshot = Snapshot::open(&ledger.path, crate::runtimes()).unwrap();
        let validators: Vec<_> = (20..24).map(|number| Keys::from_seed([number; 32])).collect();
        let genesis = Genesis {
            operators: (10..13).map(|number| key(number).public()).collect(),
            validators: validators.iter().map(Keys::validator).collect(),
            params,
            ..snapshot.genesis().clone()
        };
        let disks = Disks::at(&ledger.root.path().join("node")).unwrap();
        let data = Data::open(disks, &genesis, crate::runtimes(), options).unwrap();
        let state = data.found(&snapshot).unwrap();
        // Only Marrow's accounts get traffic, so any sample will do for the others.
        let is_marrow = state.system().code_hash == Hash::of(crate::MARROW_V1);
        let sampled = if !is_marrow || state.tree().totals(Range::Headers).items == 0 {
            self::ledger().state()
        } else {
            state.clone()
        };
        let traffic = Traffic::new(1, sample(&sampled, 1000, &|owner| *owner == key(1).public()).unwrap());
        Self {
            ledger,
            state,
            data,
            validators,
            traffic,
            sent: 0,
            waiting: Vec::new(),
            is_quiet: false,
            encloses: false,
        }
    }

    /// The next block, with all the sweep steps allowed and 33 calls.
    pub fn propose(&mut self, governance: Vec<Message>) -> Proposal {
        let mut draft = self.state.draft().unwrap();
        while draft.can_step() {
            draft.step().unwrap();
        }
        let count = if self.is_quiet { self.waiting.len() } else { 33 };
        let call = |_| {
            self.sent += 1;
            let call = self
                .waiting
                .pop()
                .unwrap_or_else(|| self.traffic.next_call().to_json(self.traffic.accounts()));
            Transaction::sign(
                self.state.chain_id(),
                &key(1),
                self.state.height() + 5,
                Nonce(self.sent.to_be_bytes()),
                call,
            )
        };
        let (mut calls, messages) = (Vec::from_iter((0..count).map(call)), governance.len());
        if let Some(&Transaction { signer, expires, nonce, .. }) = calls.first().filter(|_| self.encloses) {
            let (id, texts) = ((self.state.height() + 1).to_string(), calls.iter().map(|it| &it.call));
            let envelope =
                stepwise_types::Envelope::new(signer, None, expires, nonce, Some(id), texts).unwrap();
            calls = envelope.sign(self.state.chain_id(), &key(1));
        }
        let proposal = draft.propose(draft.steps(), 0, governance, calls, &|| true).unwrap();
        let is_given = |message: &&Message| {
            !matches!(message, Message::Demand(_) | Message::Urge(_) | Message::Sweep(_))
        };
        assert_eq!(proposal.block.body.governance.iter().filter(is_given).count(), messages);
        proposal
    }

    pub fn commit(&mut self, Proposal { block, applied, .. }: Proposal, is_sealed: bool) {
        let committee = self.data.epochs().after(self.state.height()).committee.clone();
        let seal = is_sealed.then(|| committee.seal(&self.validators, &block.header).unwrap());
        self.data.commit(&block, &applied, seal.as_ref()).unwrap();
        while self.data.archive_history(false).unwrap() {}
        self.data.prune().unwrap();
        self.state = applied.state;
    }

    pub fn block(&mut self, governance: Vec<Message>) {
        let proposal = self.propose(governance);
        self.commit(proposal, true);
    }

    /// A block that every validator gets wrong in the same way, and seals.
    pub fn block_that_loses_a_cent(&mut self) {
        let mut proposal = self.propose(Vec::new());
        let tree = lose_a_cent(proposal.applied.state.tree());
        let header = &mut proposal.block.header;
        header.ledger_root = tree.ledger_root();
        let window = (1..=header.height).map(|height| (height, Default::default()));
        let state = State::open(crate::runtimes(), tree, header.clone(), window).unwrap();
        proposal.applied = Applied { state, ..proposal.applied };
        self.commit(proposal, true);
    }

    /// A block in which no member has signed the last call, and which every validator seals.
    pub fn block_with_forged_call(&mut self) {
        let mut proposal = self.propose(Vec::new());
        proposal.block.body.transactions.last_mut().unwrap().signature.0[0] ^= 1;
        proposal.applied = self.state.draft().unwrap().result_of(&proposal.block).unwrap();
        proposal.block.header = proposal.applied.state.header().clone();
        self.commit(proposal, true);
    }

    pub fn approvals(&self, action: Action) -> Vec<Message> {
        let sequence = self.state.system().ballots.sequence;
        let motion =
            Motion { chain_id: *self.state.chain_id(), sequence, expires: self.state.height() + 5, action };
        (10..13).map(|number| Message::Approval(motion.approve(&key(number)))).collect()
    }

    /// Passes a motion, and says why it had no effect.
    pub fn refusal_of(&mut self, action: Action) -> Option<String> {
        let sequence = self.state.system().ballots.sequence;
        // As a leader of 0.5.0 would, it takes the approvals whatever harm they do.
        let mut proposal = self.propose(Vec::new());
        proposal.block.body.governance.splice(..0, self.approvals(action));
        proposal.applied = self.state.draft().unwrap().result_of(&proposal.block).unwrap();
        proposal.block.header = proposal.applied.state.header().clone();
        self.commit(proposal, true);
        self.state.decision(sequence).unwrap().unwrap().refusal
    }

    pub fn decide(&mut self, action: Action) {
        assert_eq!(self.refusal_of(action), None);
    }

    /// Takes `code` through governance up to H-1, and returns H. The sweep passes 100 items a block.
    pub fn authorize(&mut self, code: &[u8]) -> Height {
        self.authorize_as(code, Mode::Final)
    }

    /// The same for an upgrade of any mode.
    pub fn authorize_as(&mut self, code: &[u8], mode: Mode) -> Height {
        let (height, sequence) = (self.state.height() + 6, self.state.system().ballots.sequence);
        let (layout, ceiling) =
            (stepwise_vm::check(code).unwrap().layout, Ceiling { steps: None, items: Some(100) });
        self.decide(Action::Upgrade(Upgrade {
            ceiling,
            skip_trial: true,
            mode,
            ..Upgrade::new(Hash::of(code), height, layout)
        }));
        self.block(Vec::from_iter((mode != Mode::Return).then(|| Message::Upload(code.to_vec()))));
        self.get_ready(sequence, height)
    }

    /// The same for a protocol.
    pub fn change_protocol(&mut self, version: u32) -> Height {
        let (height, sequence) = (self.state.height() + 6, self.state.system().ballots.sequence);
        self.decide(Action::Protocol(ProtocolChange {
            protocol: Protocol::numbered(version).unwrap(),
            height,
            leave_behind: false,
        }));
        self.get_ready(sequence, height)
    }

    /// Replaces every validator, and gives the former ones' keys.
    pub fn replace_validators(&mut self) -> Vec<Keys> {
        let (height, sequence) = (self.state.height() + 6, self.state.system().ballots.sequence);
        let newcomers = Vec::from_iter((0..4).map(|_| Keys::generate()));
        let newcomer =
            |keys: &Keys| Newcomer { validator: keys.validator(), address: "bank.example:7701".into() };
        self.decide(Action::Roster(RosterChange {
            height,
            remove_validators: self.validators.iter().map(|keys| keys.identity.public()).collect(),
            add_validators: newcomers.iter().map(newcomer).collect(),
            ..RosterChange::default()
        }));
        self.block(self.reports(&newcomers, sequence));
        self.get_ready(sequence, height);
        std::mem::replace(&mut self.validators, newcomers)
    }

    fn reports(&self, validators: &[Keys], sequence: u64) -> Vec<Message> {
        let ready = |keys: &Keys| {
            Message::Readiness(Readiness::sign(self.state.chain_id(), &keys.identity, sequence, None))
        };
        validators.iter().map(ready).collect()
    }

    fn get_ready(&mut self, sequence: u64, height: Height) -> Height {
        self.block(self.reports(&self.validators, sequence));
        while self.state.height() + 1 < height {
            self.block(Vec::new());
        }
        height
    }

    /// Runs blocks until the sweep stops. The last of them is final only through one more.
    pub fn sweep(&mut self) -> Height {
        loop {
            let proposal = self.propose(Vec::new());
            let goes_on = proposal.block.header.migration.phase == Phase::Migrating;
            self.commit(proposal, goes_on);
            if !goes_on {
                self.block(Vec::new());
                return self.state.height() - 1;
            }
        }
    }

    /// Saves the latest state, as `snapshot save` does.
    pub async fn save(&self) -> PathBuf {
        let path = self.ledger.root.path().join(format!("snapshot-{}", self.state.height()));
        let (host, genesis) = (stepwise_host::Host::current(), self.state.genesis_document());
        let peers = stepwise_chain::Peers::new(host, genesis, vec![self.node()]).unwrap();
        peers.save(&path, crate::runtimes(), &|_| {}).await.unwrap();
        path
    }

    pub fn node(&self) -> Arc<dyn Source> {
        self.lying_node(|_, _| {})
    }

    /// A node that has every header, but only the last two blocks and those of migrations, as archives of 0.8.0 do.
    pub fn node_of_migrations(&self) -> Arc<dyn Source> {
        let (history, tip) = (self.data.whole_history(), self.state.height());
        let is_open =
            move |height| history.header(height).unwrap().is_some_and(|it| it.migration.phase.is_open());
        self.lying_node(move |request, response| match *request {
            Request::Piece { height, .. }
                if height + 2 <= tip && !is_open(height) && !is_open(height - 1) =>
            {
                *response = Response::Pruned;
            }
            _ => {}
        })
    }

    /// A node whose answers pass through `tamper`.
    pub fn lying_node(
        &self,
        tamper: impl Fn(&Request, &mut Response) + Send + Sync + 'static,
    ) -> Arc<dyn Source> {
        let now = SystemTime::now() + BLOCK_TIME * self.state.height() as u32;
        Arc::new(Node { server: Server::new(self.data.clone()), now, tamper: Box::new(tamper) })
    }
}

type Tamper = dyn Fn(&Request, &mut Response) + Send + Sync;

struct Node {
    server: Server,
    /// It goes on with the blocks, so that leases of earlier states end.
    now: SystemTime,
    tamper: Box<Tamper>,
}

impl Source for Node {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        let mut response = self.server.answer(&request, self.now).unwrap();
        (self.tamper)(&request, &mut response);
        async { Ok(response) }.boxed()
    }

    fn name(&self) -> String {
        "the test node".to_owned()
    }
}
