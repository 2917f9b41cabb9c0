//! A block reads little more than its weight pays for, whatever its candidates name.

use std::{collections::BTreeMap, sync::Arc};
use stepwise_engine::{
    State,
    item::{self, Item},
};
use stepwise_fixtures::ledger::*;
use stepwise_state::{Range, Store};
use stepwise_types::{Genesis, Params, Transaction, capacity::STANDARD_TRANSFER};

fn roomy(accounts: &[Account]) -> Chain {
    Chain::with_params(
        accounts,
        Params { block_weight: 400 * STANDARD_TRANSFER, ..*Chain::new(&[]).state.params() },
    )
}

/// Founds the chain again, with other values in one range.
fn padded(mut chain: Chain, range: Range, pad: impl Fn(Item<'_>) -> Option<Vec<u8>>) -> Chain {
    let mut values = BTreeMap::new();
    for (key, value) in chain.state.tree().items(range, &[]).map(Result::unwrap) {
        values.extend(pad(Item::parse(range, &key, &value).unwrap()).map(|value| (key, Some(value))));
    }
    let tree = chain.state.tree().apply(range, values.into_iter().collect()).unwrap();
    chain.store.commit(&tree, &[]).unwrap();

    let tree = Store::open_read_only(Arc::new(chain.disk.clone())).unwrap().latest().0;
    let genesis = Genesis { ledger_root: tree.ledger_root(), ..chain.state.genesis_document().clone() };
    chain.state = State::genesis(RUNTIMES.clone(), tree, &genesis, &code("marrow-v1")).unwrap();
    chain
}

/// How many of these calls a leader's block takes, and the bytes that it reads.
fn build(chain: &Chain, candidates: Vec<Transaction>) -> (usize, usize) {
    let before = chain.disk.read_bytes();
    let block = chain.propose(0, Vec::new(), candidates).block;
    let read = (chain.disk.read_bytes() - before) as usize;
    chain.state.draft().unwrap().apply(&block).unwrap();
    (block.body.transactions.len(), read)
}

#[test]
fn a_leader_does_not_read_the_entries_of_all_its_candidates() {
    const HOLDS: usize = 4096;
    const BYTES: usize = 16 << 10;
    let pad = |_: Item<'_>| Some(item::entry_value(1, &[0; BYTES]));
    let chain = &mut padded(roomy(&accounts(1, HOLDS)), Range::Entries, pad);
    assert_eq!(chain.state.tree().items(Range::Entries, &[]).count(), HOLDS);
    let releases = (0..HOLDS as u64).map(|hold| chain.sign(&release_hold("a0", hold))).collect();
    let (calls, read) = build(chain, releases);
    assert!((100..1000).contains(&calls), "{calls}");
    assert!(read / BYTES < HOLDS / 2, "it read {} entries for {calls} calls", read / BYTES);
}

#[test]
fn a_leader_does_not_read_the_large_headers_of_all_its_candidates() {
    const ACCOUNTS: usize = 8192;
    const BYTES: usize = 32 << 10;
    let chain = &mut padded(roomy(&accounts(ACCOUNTS, 0)), Range::Headers, |header| {
        (!header.is_settings()).then(|| item::header_value(1, 0, header.account().unwrap().0, &[0; BYTES]))
    });
    let pay = |payer| chain.sign(&transfer(&format!("a{payer}"), &format!("a{}", payer + 1), 1));
    let payments = (0..ACCOUNTS).step_by(2).map(pay).collect();
    let (calls, read) = build(chain, payments);
    assert!((100..1000).contains(&calls), "{calls}");
    assert!(read / BYTES < ACCOUNTS / 2, "it read {} headers for {calls} calls", read / BYTES);
}
