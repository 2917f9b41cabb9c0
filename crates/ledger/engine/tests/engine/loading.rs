//! A block reads little more than its weight pays for, whatever its candidates name.

use std::{collections::BTreeMap, sync::Arc};
use stepwise_engine::{State, item};
use stepwise_fixtures::ledger::*;
use stepwise_state::{Range, Store};
use stepwise_types::Genesis;

#[test]
fn a_leader_does_not_read_the_entries_of_all_its_candidates() {
    const HOLDS: usize = 4096;
    const BYTES: usize = 16 << 10;
    let mut chain = Chain::new(&accounts(1, HOLDS));
    let padded = |(key, _)| (key, Some(item::entry_value(1, &[0; BYTES])));
    let holds =
        BTreeMap::from_iter(chain.state.tree().items(Range::Entries, &[]).map(|it| padded(it.unwrap())));
    assert_eq!(holds.len(), HOLDS);
    let tree = chain.state.tree().apply(Range::Entries, holds.into_iter().collect()).unwrap();
    chain.store.commit(&tree, &[]).unwrap();

    let tree = Store::open_read_only(Arc::new(chain.disk.clone())).unwrap().latest().0;
    let genesis = Genesis { ledger_root: tree.ledger_root(), ..chain.state.genesis_document().clone() };
    chain.state = State::genesis(RUNTIMES.clone(), tree, &genesis, &code("marrow-v1")).unwrap();
    let releases = (0..HOLDS as u64).map(|hold| chain.sign(&release_hold("a0", hold))).collect();
    let before = chain.disk.read_bytes();
    let block = chain.propose(0, Vec::new(), releases).block;
    let read = (chain.disk.read_bytes() - before) as usize / BYTES;
    assert!((100..1000).contains(&block.body.transactions.len()), "{}", block.body.transactions.len());
    assert!(read < HOLDS / 2, "it read {read} entries for {} calls", block.body.transactions.len());
    chain.state.draft().unwrap().apply(&block).unwrap();
}
