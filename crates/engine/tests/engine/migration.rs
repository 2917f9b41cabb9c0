//! The live result equals the offline one, whatever the cursor does.

use crate::chain::*;
use proptest::prelude::*;
use serde_json::{Value, json};
use stepwise_engine::{Cursor, Replay, item::Item};
use stepwise_state::Range;
use stepwise_types::{Hash, Outcome, Phase};

const ACCOUNTS: usize = 40;

fn id() -> impl Strategy<Value = String> {
    prop_oneof![Just(0), 0..ACCOUNTS + 3].prop_map(|index| format!("a{index}"))
}

fn call() -> impl Strategy<Value = Value> {
    prop_oneof![
        (id(), id(), 1..600u64).prop_map(|(from, to, amount)| transfer(&from, &to, amount)),
        (id(), 0..12u64, 1..300u64).prop_map(|(account, hold, amount)| place_hold(&account, hold, amount)),
        (id(), 0..12u64).prop_map(|(account, hold)| release_hold(&account, hold)),
        id().prop_map(|account| json!({"open": {"account": account}})),
    ]
}

fn ledger() -> impl Strategy<Value = Vec<Account>> {
    let holds = prop_oneof![9 => 0..6usize, 1 => 100..400usize]
        .prop_flat_map(|count| prop::collection::vec(1..50u64, count));
    prop::collection::vec((0..1000u64, holds), 0..ACCOUNTS).prop_map(|accounts| {
        accounts
            .into_iter()
            .enumerate()
            .map(|(index, (balance, holds))| (format!("a{index}"), balance, holds))
            .collect()
    })
}

fn old_items(chain: &Chain) -> u64 {
    let count = |range| {
        let items = chain.state.tree().items(range, &[]).map(Result::unwrap);
        items.filter(|(key, value)| Item::parse(range, key, value).unwrap().layout == 1).count() as u64
    };
    count(Range::Headers) + count(Range::Entries)
}

/// Runs the blocks after H and sweeps to the end. Gives the outcomes, the answers and the last root.
fn run(accounts: &[Account], blocks: &[(u32, bool, Vec<Value>)]) -> (Vec<Outcome>, Vec<String>, Hash) {
    let mut chain = Chain::new(accounts);
    chain.prepare("marrow-v2");
    let (mut outcomes, mut answers) = (Vec::new(), Vec::new());
    for (steps, restarts, calls) in blocks {
        outcomes.extend(chain.block(*steps, calls));
        assert_eq!(chain.state.header().migration.remaining, old_items(&chain));
        for account in ["a0", "a1", "a2"] {
            for query in [json!({"account": {"account": account}}), json!({"holds": {"account": account}})] {
                answers.push(chain.state.query(&query.to_string()).unwrap());
            }
        }
        if *restarts {
            chain.restart();
        }
    }
    assert_eq!((chain.sweep(), old_items(&chain)), (Phase::Finished, 0));
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
    (outcomes, answers, chain.state.header().ledger_root)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn nothing_that_a_client_sees_depends_on_the_sweep(
        accounts in ledger(),
        blocks in prop::collection::vec((0..3u32, prop::bool::weighted(0.2), prop::collection::vec(call(), 0..20)), 1..12),
    ) {
        let at_once: Vec<_> = blocks.iter().map(|(_, _, calls)| (u32::MAX, false, calls.clone())).collect();
        prop_assert_eq!(run(&accounts, &blocks), run(&accounts, &at_once));
    }
}

#[test]
fn the_cursor_stops_inside_a_giant_account_and_resumes_there() {
    let mut chain = Chain::new(&accounts(3, 5000));
    chain.prepare("marrow-v2");
    chain.block(20, &[]);
    let migration = chain.state.system().migration.clone().unwrap();
    assert!(matches!(&migration.cursor, Cursor::Entries(key) if key.starts_with(&Hash::of(b"a0").0)));

    chain.restart();
    let calls = [transfer("a0", "a1", 1), release_hold("a0", 0), release_hold("a0", 4999)];
    assert_eq!(chain.block(0, &calls), [const { Outcome::Succeeded }; 3]);
    chain.sweep();
    let progress = chain.state.header().migration;
    assert_eq!((progress.total, progress.swept, progress.on_access, progress.deleted), (5003, 5002, 0, 1));
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
}

#[test]
fn the_thread_count_changes_no_header() {
    let last_header = |threads| {
        rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| {
            let mut chain = Chain::new(&accounts(3000, 3000));
            chain.prepare("marrow-v2");
            let calls: Vec<_> = (0..80).map(|index| transfer(&format!("a{index}"), "a7", 1)).collect();
            chain.block(25, &calls);
            chain.sweep();
            chain.state.header().clone()
        })
    };
    assert_eq!(last_header(1), last_header(7));
}

#[test]
fn the_offline_reference_notices_other_accounts() {
    let run = |balance| {
        let mut chain = Chain::new(&[("a".into(), balance, vec![]), ("b".into(), 0, vec![])]);
        chain.prepare("marrow-v2");
        chain.sweep();
        chain.block(0, &[transfer("a", "b", 10)]);
        chain
    };
    let (live, short_of_a_cent) = (run(10), run(9));
    let (block, _, before) = live.history.last().unwrap();
    let mut replay = Replay::new(before, short_of_a_cent.history.last().unwrap().2.tree().clone(), None);
    let error = replay.apply(block, &live.state.runtime().unwrap()).unwrap_err();
    assert!(error.to_string().contains("receipts differ"));
}
