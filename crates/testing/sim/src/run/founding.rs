//! The keys, the first accounts and the disks at height 0.

use crate::{
    Books, Scenario,
    books::Account,
    cluster::Folders,
    modules::{MARK, V1, runtimes},
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, sync::Arc};
use stepwise_chain::History;
use stepwise_consensus::Keys;
use stepwise_engine::{State, item};
use stepwise_state::{Range, Store, Tree};
use stepwise_types::{Genesis, Hash, SecretKey, encode};

/// The account with most of the holds, which is also the busiest.
pub const GIANT: usize = 0;

/// The account that a faulty runtime cannot convert.
pub const MARKED: usize = 5;

/// The giant's hold that a faulty runtime cannot convert.
pub const MARKED_HOLD: u64 = 70;

/// Everything that exists before the first block.
pub struct Founding {
    pub genesis: Genesis,
    /// Each machine's keys.
    pub validators: Vec<Keys>,
    /// The operators' keys. The last is a spare, which replaces one of the others in some runs.
    pub operators: Vec<SecretKey>,
    pub members: Vec<SecretKey>,
    pub books: Books,
    pub state: State,
    /// To be copied for each machine.
    pub folders: Folders,
}

pub fn account_id(index: usize) -> String {
    format!("a{index}")
}

impl Founding {
    pub fn new(scenario: &Scenario, random: &mut ChaCha8Rng) -> anyhow::Result<Self> {
        let validators: Vec<_> = (0..scenario.cast.len()).map(|_| Keys::from_seed(random.random())).collect();
        let mut keys = |count| (0..count).map(|_| SecretKey::from_seed(random.random())).collect::<Vec<_>>();
        let (mut operators, members) = (keys(4), keys(3));
        let books = draw_accounts(scenario, &members, random);

        let folders = Folders::default();
        let store = Store::create(Arc::new(folders.state.clone()))?;
        let tree = import(&books, store.empty())?;
        let genesis = Genesis {
            ledger_root: tree.ledger_root(),
            code_hash: Hash::of(V1),
            members: members.iter().map(SecretKey::public).collect(),
            operators: operators.iter().map(SecretKey::public).collect(),
            validators: validators[..scenario.founders].iter().map(Keys::validator).collect(),
            params: scenario.params,
            member_keys: Vec::new(),
            held_calls: Default::default(),
            payment_ids: None,
        };
        operators.push(SecretKey::from_seed(genesis.chain_id().0));
        let state = State::genesis(runtimes(), tree, &genesis, V1)?;
        store.commit(state.tree(), &encode(state.header()))?;
        let history = History::open(Arc::new(folders.history.clone()), scenario.retention)?;
        history.append_header(state.header(), &Default::default(), None)?;
        Ok(Self { genesis, validators, operators, members, books, state, folders })
    }

    /// The key that owns an account.
    pub fn owner(&self, account: usize) -> &SecretKey {
        &self.members[account % self.members.len()]
    }
}

fn draw_accounts(scenario: &Scenario, members: &[SecretKey], random: &mut ChaCha8Rng) -> Books {
    let account = |index: usize| {
        let count = if index == GIANT { scenario.giant_holds } else { 24 / index as u64 };
        let hold = |hold| {
            let is_marked =
                (index, hold) == (GIANT, MARKED_HOLD) || scenario.folds() && (index, hold) == (MARKED, 1);
            let amount = if is_marked { MARK } else { random.random_range(0..500) };
            (hold, (amount, "m".repeat(random.random_range(0..scenario.longest_memo)).into()))
        };
        let holds = (0..count).map(hold).collect();
        let balance = if index == MARKED { MARK } else { random.random_range(0..3000) };
        (
            account_id(index),
            Account { owner: members[index % members.len()].public(), balance, holds, ..Account::default() },
        )
    };
    Books((0..scenario.accounts).map(account).collect(), 0)
}

fn import(books: &Books, empty: Tree) -> anyhow::Result<Tree> {
    let mut instance = runtimes().compile(V1)?.instance()?;
    let mut import = |header: Option<&[u8]>, row: serde_json::Value| {
        instance.import(header, &row.to_string())?.result.map_err(|failure| anyhow::anyhow!("{failure}"))
    };
    let (mut headers, mut entries) = (BTreeMap::new(), BTreeMap::new());
    for (id, account) in &books.0 {
        let (key, mut header) = (item::account_key(id), import(None, account.row(id))?.header);
        for row in account.holds.keys().filter_map(|&hold| account.hold_row(id, hold)) {
            let imported = import(Some(&header), row)?;
            header = imported.header;
            if let Some((sub_key, body)) = imported.entry {
                entries.insert(item::entry_key(&key, 0, &sub_key), Some(item::entry_value(1, &body)));
            }
        }
        headers.insert(key.0.to_vec(), Some(item::header_value(1, 0, id, &header)));
    }
    let tree = empty.apply(Range::Headers, headers.into_iter().collect())?;
    Ok(tree.apply(Range::Entries, entries.into_iter().collect())?)
}
