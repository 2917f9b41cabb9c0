//! The keys and accounts of scripted tests, and their start.

use super::{Cluster, Folders, Settings};
use crate::{
    modules::{V1, runtimes},
    seeds::on_one_thread,
};
use serde_json::json;
use std::{collections::BTreeMap, time::Duration};
use stepwise_chain::{Data, Options, Snapshot};
use stepwise_consensus::Keys;
use stepwise_engine::{State, item};
use stepwise_host::sim;
use stepwise_state::Range;
use stepwise_types::{Genesis, Hash, Params, Protocol, SecretKey};
use tempfile::TempDir;

/// The block time of scripted tests.
pub const BLOCK_TIME: Duration = Duration::from_secs(2);
/// Their usual number of accounts.
pub const ACCOUNTS: u64 = 400;
/// What each account starts with.
pub const BALANCE: u64 = 1_000_000;

/// The key that owns every account.
pub fn member() -> SecretKey {
    SecretKey::from_seed([1; 32])
}

/// The operators' keys. A motion needs both.
pub fn operators() -> [SecretKey; 2] {
    [2, 3].map(|seed| SecretKey::from_seed([seed; 32]))
}

/// The keys of the four usual validators.
pub fn keys() -> [Keys; 4] {
    [0, 1, 2, 3].map(keys_of)
}

/// The keys of the validator on a machine.
pub fn keys_of(validator: usize) -> Keys {
    Keys::from_seed([4 + validator as u8; 32])
}

/// Accounts "a0" to "a399".
pub fn genesis_folder() -> (TempDir, Snapshot) {
    // A block holds about 100 transfers between the same two accounts.
    genesis_of(ACCOUNTS, 6_000_000, 1_000_000)
}

/// So many accounts, with these limits on a block and a step.
pub fn genesis_of(accounts: u64, block_weight: u64, step_weight: u64) -> (TempDir, Snapshot) {
    let dir = TempDir::new().unwrap();
    let writer = Snapshot::create(dir.path()).unwrap();
    let mut instance = runtimes().compile(V1).unwrap().instance().unwrap();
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
        member_keys: Vec::new(),
        held_calls: Default::default(),
        payment_ids: None,
    };
    writer.finish(&State::genesis(runtimes(), tree, &genesis, V1).unwrap()).unwrap();
    let snapshot = Snapshot::open(dir.path(), runtimes()).unwrap();
    (dir, snapshot)
}

/// The seeds of test number `test` of so many `tests`. That is its own number, or its share of those
/// that `variable` gives as FIRST..END.
pub fn seeds(variable: &str, test: u64, tests: u64) -> impl Iterator<Item = u64> {
    let range = std::env::var(variable).map_or(0..tests, |range| {
        let (first, end) = range.split_once("..").expect("seeds are given as FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    range.filter(move |seed| seed % tests == test)
}

/// Runs a test on four serving validators, and checks at the end that nothing went wrong.
pub fn simulate(seed: u64, test: impl AsyncFnOnce(&mut Cluster) + Send) -> String {
    simulate_with(4, seed, test)
}

/// The same, with any number of validators.
pub fn simulate_with(validators: usize, seed: u64, test: impl AsyncFnOnce(&mut Cluster) + Send) -> String {
    simulate_on(Protocol::newest(), validators, seed, test)
}

/// The same, under any protocol.
pub fn simulate_on(
    protocol: Protocol,
    validators: usize,
    seed: u64,
    test: impl AsyncFnOnce(&mut Cluster) + Send,
) -> String {
    simulate_from(genesis_folder(), protocol, validators, seed, test)
}

/// The same, from these first accounts.
pub fn simulate_from(
    accounts: (TempDir, Snapshot),
    protocol: Protocol,
    validators: usize,
    seed: u64,
    test: impl AsyncFnOnce(&mut Cluster) + Send,
) -> String {
    found_and_run(accounts, |params| Params { protocol, ..params }, (validators, None), seed, test)
}

/// The same, on validators that convert nothing before H.
pub fn simulate_unprepared(
    accounts: (TempDir, Snapshot),
    protocol: Protocol,
    validators: usize,
    seed: u64,
    test: impl AsyncFnOnce(&mut Cluster) + Send,
) -> String {
    found_and_run(accounts, |params| Params { protocol, ..params }, (validators, Some(0)), seed, test)
}

/// Like [`simulate_with`], with the usual parameters changed.
pub fn simulate_under(
    change: impl FnOnce(Params) -> Params,
    validators: usize,
    seed: u64,
    test: impl AsyncFnOnce(&mut Cluster) + Send,
) -> String {
    let change = |params| change(Params { protocol: Protocol::newest(), ..params });
    found_and_run(genesis_folder(), change, (validators, None), seed, test)
}

fn found_and_run(
    (_dir, snapshot): (TempDir, Snapshot),
    change: impl FnOnce(Params) -> Params,
    (validators, staging_bytes): (usize, Option<u64>),
    seed: u64,
    test: impl AsyncFnOnce(&mut Cluster) + Send,
) -> String {
    let genesis = Genesis {
        operators: operators().map(|key| key.public()).into(),
        validators: (0..validators).map(|index| keys_of(index).validator()).collect(),
        params: change(snapshot.genesis().params),
        ..snapshot.genesis().clone()
    };
    let seeded = Folders::default();
    let data = Data::open(seeded.storage().disks, &genesis, runtimes(), Options::default()).unwrap();
    on_one_thread(move || drop(data.found(&snapshot).unwrap()));
    let play = |sim| async move {
        let mut cluster = Cluster::new(sim, genesis);
        for _ in 0..validators {
            cluster.add(seeded.copy());
        }
        let peers = cluster.addresses(0..validators);
        for index in 0..validators {
            let options = Options { staging_bytes, ..Options::default() };
            cluster.sites[index].settings = Settings { peers: peers.clone(), options, ..Settings::default() };
            cluster.start(index).await;
        }
        cluster.reach(2, &Vec::from_iter(0..validators)).await;
        test(&mut cluster).await;
        cluster.assert_words_were_heard();
        if !cluster.has_twins {
            assert_eq!(cluster.sim.double_votes(), []);
        }
        cluster.sim.fingerprint()
    };
    on_one_thread(|| sim::run(seed, play))
}
