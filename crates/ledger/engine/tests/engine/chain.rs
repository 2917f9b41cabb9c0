//! A chain without a network: a leader proposes each block, and a follower must reproduce it.

use serde_json::{Value, json};
use std::{collections::BTreeMap, sync::Arc, sync::LazyLock, time::Duration};
use stepwise_engine::{Conversion, Proposal, Replay, Runtimes, State, Unit, item, item::Item};
use stepwise_state::{MemDisk, Range, Store, Tree};
use stepwise_types::{
    Block, Genesis, Hash, Nonce, Outcome, Params, Phase, Receipt, SecretKey, Transaction, Validator,
    governance::{Action, Ceiling, Message, Motion, Readiness, Upgrade},
};

pub static RUNTIMES: LazyLock<Runtimes> = LazyLock::new(Runtimes::default);

pub fn code(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/../../../runtimes/dist/{name}.wasm", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

pub fn member() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

pub fn operator(index: u8) -> SecretKey {
    SecretKey::from_seed([10 + index; 32])
}

pub fn validator(index: u8) -> SecretKey {
    SecretKey::from_seed([20 + index; 32])
}

pub fn transfer(from: &str, to: &str, amount: u64) -> Value {
    json!({"transfer": {"from": from, "to": to, "amount": amount.to_string()}})
}

pub fn place_hold(account: &str, hold: u64, amount: u64) -> Value {
    json!({"place_hold": {"account": account, "hold": hold.to_string(), "amount": amount.to_string(), "memo": "m"}})
}

pub fn release_hold(account: &str, hold: u64) -> Value {
    json!({"release_hold": {"account": account, "hold": hold.to_string()}})
}

/// An account's id, balance and the amounts of its holds, whose ids count from 0.
pub type Account = (String, u64, Vec<u64>);

/// Accounts "a0", "a1" and so on with 1,000 cents each. The first has `holds` holds.
pub fn accounts(count: usize, holds: usize) -> Vec<Account> {
    (0..count).map(|index| (format!("a{index}"), 1000, vec![5; if index == 0 { holds } else { 0 }])).collect()
}

pub struct Chain {
    pub disk: MemDisk,
    pub store: Store,
    pub state: State,
    /// Each block, with its receipts and the state before it.
    pub history: Vec<(Block, Vec<Receipt>, State)>,
    nonce: u128,
}

impl Chain {
    /// A step passes about 60 small items, and a block has up to 150 steps.
    pub fn new(accounts: &[Account]) -> Self {
        let params = Params::for_devnet(Duration::from_secs(6), 1);
        Self::with_params(accounts, Params { step_weight: 50_000, block_weight: 10_000_000, ..params })
    }

    /// A chain that 0.4.0 could have founded.
    pub fn on_first_protocol(accounts: &[Account]) -> Self {
        Self::on_protocol(1, accounts)
    }

    pub fn on_protocol(version: u32, accounts: &[Account]) -> Self {
        let protocol = stepwise_types::Protocol::numbered(version).unwrap();
        Self::with_params(accounts, Params { protocol, ..*Self::new(&[]).state.params() })
    }

    /// The same accounts after the whole migration to v2.
    pub fn on_v2(accounts: &[Account]) -> Self {
        let mut chain = Self::new(accounts);
        chain.prepare("marrow-v2");
        assert_eq!(chain.sweep(), Phase::Finished);
        chain
    }

    pub fn with_params(accounts: &[Account], params: Params) -> Self {
        let disk = MemDisk::new();
        let store = Store::create(Arc::new(disk.clone())).unwrap();
        let tree = import(store.latest().0, accounts);
        let validators = (0..4).map(|index| Validator {
            identity: validator(index).public(),
            vote_key: vec![],
            possession: vec![],
        });
        let genesis = Genesis {
            ledger_root: tree.ledger_root(),
            code_hash: Hash::of(&code("marrow-v1")),
            members: vec![member().public()],
            operators: (0..4).map(|index| operator(index).public()).collect(),
            validators: validators.collect(),
            params,
        };
        let state = State::genesis(RUNTIMES.clone(), tree, &genesis, &code("marrow-v1")).unwrap();
        store.commit(state.tree(), &[]).unwrap();
        Self { disk, store, state, history: Vec::new(), nonce: 0 }
    }

    pub fn sign(&mut self, call: &Value) -> Transaction {
        self.nonce += 1;
        let (expires, nonce) = (self.state.height() + 50, Nonce(self.nonce.to_be_bytes()));
        Transaction::sign(self.state.chain_id(), &member(), expires, nonce, call.to_string())
    }

    pub fn propose(&self, steps: u32, governance: Vec<Message>, transactions: Vec<Transaction>) -> Proposal {
        let mut draft = self.state.draft().unwrap();
        while draft.steps() < steps && draft.can_step() {
            draft.step().unwrap();
        }
        draft.propose(steps, self.state.height() * 6000, governance, transactions, &|| true).unwrap()
    }

    /// Has a follower run the block, and commits the follower's result.
    pub fn finalize(&mut self, block: Block) -> Vec<Outcome> {
        let applied = self.state.draft().unwrap().apply(&block).unwrap();
        let progress = block.header.migration;
        assert_eq!(progress.total, progress.done() + progress.parked + progress.remaining);
        let (system, chunk) = (self.state.system(), applied.sweep_weight);
        assert!(block.header.weight <= system.block_weight + chunk.min(system.allowance(Unit::Item)));
        self.store.commit(applied.state.tree(), &[]).unwrap();
        let before = std::mem::replace(&mut self.state, applied.state);
        let outcomes = applied.receipts.iter().map(|receipt| receipt.outcome.clone()).collect();
        self.history.push((block, applied.receipts, before));
        outcomes
    }

    pub fn block(&mut self, steps: u32, calls: &[Value]) -> Vec<Outcome> {
        let transactions = calls.iter().map(|call| self.sign(call)).collect();
        self.finalize(self.propose(steps, Vec::new(), transactions).block)
    }

    /// A block of governance messages alone. Gives how many it took.
    pub fn govern(&mut self, messages: Vec<Message>) -> usize {
        let block = self.propose(0, messages, Vec::new()).block;
        let taken = block.body.governance.len();
        self.finalize(block);
        taken
    }

    pub fn motion(&self, action: Action) -> Motion {
        let (chain_id, sequence) = (*self.state.chain_id(), self.state.system().ballots.sequence);
        Motion { chain_id, sequence, expires: self.state.height() + 20, action }
    }

    /// Passes a motion in one block, and gives the reason if its action was refused.
    pub fn decide(&mut self, action: Action) -> Option<String> {
        let motion = self.motion(action);
        assert_eq!(self.govern(approvals(&motion, 0..3)), 3);
        self.state.decision(motion.sequence).unwrap().unwrap().refusal
    }

    /// The terms for enacting a module as soon as the notice allows.
    pub fn terms(&self, name: &str) -> Upgrade {
        let code = code(name);
        Upgrade {
            code_hash: Hash::of(&code),
            height: self.state.height() + 1 + self.state.params().notice_blocks,
            layout: stepwise_vm::check(&code).unwrap().layout,
            ceiling: Ceiling::default(),
            skip_trial: false,
        }
    }

    pub fn ready(&self, validators: std::ops::Range<u8>) -> Vec<Message> {
        self.ready_for(self.state.system().pending.as_ref().unwrap().sequence, validators)
    }

    pub fn ready_for(&self, sequence: u64, validators: std::ops::Range<u8>) -> Vec<Message> {
        let report = |index| Readiness::sign(self.state.chain_id(), &validator(index), sequence, None);
        validators.map(|index| Message::Readiness(report(index))).collect()
    }

    /// Goes through an upgrade up to the block before its height.
    pub fn prepare(&mut self, name: &str) {
        let terms = self.terms(name);
        assert_eq!(self.decide(Action::Upgrade(terms)), None);
        assert_eq!(self.govern(vec![Message::Upload(code(name))]), 1);
        assert_eq!(self.govern(self.ready(0..3)), 3);
        self.idle_until(terms.height - 1);
    }

    pub fn idle_until(&mut self, height: u64) {
        while self.state.height() < height {
            self.block(0, &[]);
        }
    }

    /// Sweeps, at least one block, for as long as the sweep goes on.
    pub fn sweep(&mut self) -> Phase {
        for _ in 0..2000 {
            self.block(u32::MAX, &[]);
            if self.phase() != Phase::Migrating {
                return self.phase();
            }
        }
        panic!("the sweep does not end");
    }

    pub fn phase(&self) -> Phase {
        self.state.header().migration.phase
    }

    /// The items that a scan finds in another layout than the current one.
    pub fn old_items(&self) -> u64 {
        let count = |range| {
            let items = self.state.tree().items(range, &[]).map(Result::unwrap);
            let layouts = items.map(|(key, value)| Item::parse(range, &key, &value).unwrap().layout);
            layouts.filter(|layout| *layout != self.state.system().layout).count() as u64
        };
        count(Range::Headers) + count(Range::Entries)
    }

    pub fn balance(&self, account: &str) -> u64 {
        let answer = self.state.query(&json!({"account": {"account": account}}).to_string()).unwrap();
        serde_json::from_str::<Value>(&answer).unwrap()["balance"].as_str().unwrap().parse().unwrap()
    }

    /// Opens the state again from a copy of the disk, as after a crash.
    pub fn restart(&mut self) {
        self.disk = self.disk.copy();
        self.store = Store::open(Arc::new(self.disk.clone())).unwrap();
        let window = self.history.iter().map(|(block, receipts, _)| (block.header.height, receipts.clone()));
        self.state =
            State::open(RUNTIMES.clone(), self.store.latest().0, self.state.header().clone(), window)
                .unwrap();
    }

    /// The ledger root of the offline reference, from the state before H to the latest block.
    pub fn offline_root(&self) -> Hash {
        let migration = self.state.system().migration.as_ref().unwrap();
        let blocks = &self.history[migration.enacted_at as usize - 1..];
        let before = &blocks[0].2;
        let converted = convert_all(before.tree(), &self.state.conversion_of(migration).unwrap());
        let mut replay = Replay::new(before, converted, None);
        for (block, ..) in blocks {
            replay.apply(block, &self.state.compiled(&block.header.code_hash).unwrap()).unwrap();
        }
        replay.tree().ledger_root()
    }
}

pub fn approvals(motion: &Motion, operators: std::ops::Range<u8>) -> Vec<Message> {
    operators.map(|index| Message::Approval(motion.approve(&operator(index)))).collect()
}

fn import(tree: Tree, accounts: &[Account]) -> Tree {
    let mut instance = RUNTIMES.compile(&code("marrow-v1")).unwrap().instance().unwrap();
    let mut import = |header: Option<&[u8]>, row: Value| {
        instance.import(header, &row.to_string()).unwrap().result.unwrap()
    };
    let (mut headers, mut entries) = (BTreeMap::new(), BTreeMap::new());
    for (id, balance, holds) in accounts {
        let key = item::account_key(id);
        let mut header =
            import(None, json!({"account": id, "owner": member().public(), "balance": balance})).header;
        for (hold, amount) in holds.iter().enumerate() {
            let imported =
                import(Some(&header), json!({"account": id, "hold": hold, "amount": amount, "memo": ""}));
            let (sub_key, body) = imported.entry.unwrap();
            entries.insert(item::entry_key(&key, 0, &sub_key), Some(item::entry_value(1, &body)));
            header = imported.header;
        }
        headers.insert(key.0.to_vec(), Some(item::header_value(1, 0, id, &header)));
    }
    let tree = tree.apply(Range::Headers, headers.into_iter().collect()).unwrap();
    tree.apply(Range::Entries, entries.into_iter().collect()).unwrap()
}

fn convert_all(old: &Tree, conversion: &Conversion) -> Tree {
    let mut converter = conversion.converter().unwrap();
    let mut tree = Store::create(Arc::new(MemDisk::new())).unwrap().latest().0;
    if conversion.folds() {
        for (key, value) in old.items(Range::Headers, &[]).map(Result::unwrap) {
            let entries = old.items(Range::Entries, &key).map(Result::unwrap);
            let entries: Vec<_> = entries.take_while(|entry| entry.0.starts_with(&key)).collect();
            let header = Item::parse(Range::Headers, &key, &value).unwrap();
            let folded = converter.fold(&header, &entries, u64::MAX).unwrap().1.unwrap();
            let entries = folded.entries.into_iter().map(|(key, value)| (key, Some(value.into()))).collect();
            tree = tree.apply(Range::Entries, entries).unwrap();
            tree = tree.apply(Range::Headers, vec![(key, Some(folded.header))]).unwrap();
        }
        return tree;
    }
    for range in [Range::Headers, Range::Entries] {
        let items = old.items(range, &[]).map(Result::unwrap).map(|(key, value)| {
            let mut new = Vec::new();
            let converted = converter.convert(&Item::parse(range, &key, &value).unwrap(), &mut new).unwrap();
            assert_eq!(converted.failure, None);
            (key, Some(new))
        });
        tree = tree.apply(range, items.collect()).unwrap();
    }
    tree
}
