//! The live result equals the offline one, whatever the cursor does.

use proptest::prelude::*;
use serde_json::{Value, json};
use stepwise_engine::{Cursor, QueryError, Replay};
use stepwise_fixtures::ledger::*;
use stepwise_types::{Hash, Outcome, Phase, governance::Action};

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
    let holds = prop_oneof![8 => 0..6usize, 1 => 20..60usize, 1 => 100..400usize]
        .prop_flat_map(|count| prop::collection::vec(1..50u64, count));
    prop::collection::vec((0..1000u64, holds), 0..ACCOUNTS).prop_map(|accounts| {
        accounts
            .into_iter()
            .enumerate()
            .map(|(index, (balance, holds))| (format!("a{index}"), balance, holds))
            .collect()
    })
}

/// Calls that give the accounts dollars, and holds in dollars among their others.
fn dollars() -> impl Strategy<Value = Vec<Value>> {
    let in_dollars = |(account, hold): (String, u64)| {
        let mut place = place_hold(&account, hold, 3);
        place["place_hold"]["currency"] = "USD".into();
        [
            release_hold(&account, hold),
            json!({"issue": {"currency": "USD", "to": account, "amount": "5"}}),
            place,
        ]
    };
    prop::collection::vec((id(), prop_oneof![0..12u64, 0..400u64]).prop_map(in_dollars), 0..30)
        .prop_map(|calls| calls.concat())
}

/// A block's sweep steps, whether the node restarts after it, and the calls that arrive for it.
type Plan = (u32, bool, Vec<Value>);

fn plans() -> impl Strategy<Value = Vec<Plan>> {
    prop::collection::vec((0..4u32, prop::bool::weighted(0.2), prop::collection::vec(call(), 0..20)), 1..12)
}

/// What clients can read. An account that is being converted has no answer.
fn answers(chain: &Chain) -> Vec<Option<String>> {
    let queries = ["a0", "a1", "a2"]
        .map(|account| [json!({"account": {"account": account}}), json!({"holds": {"account": account}})]);
    let answer = |query: &Value| match chain.state.query(&query.to_string()) {
        Err(QueryError::Converting(_)) => None,
        answer => Some(answer.unwrap()),
    };
    queries.as_flattened().iter().map(answer).collect()
}

/// Runs the blocks after H as planned, until every call has run. A second chain converts everything first,
/// and then runs the same calls. Only a fold may delay a call or refuse a read.
fn check(before_h: impl Fn() -> Chain, plans: &[Plan], folds: bool) {
    let (mut live, mut at_once) = (before_h(), before_h());
    assert_eq!(at_once.sweep(), Phase::Finished);
    let (mut plans, mut waiting, idle) = (plans.iter(), Vec::new(), (20, false, Vec::new()));
    while let Some((steps, restarts, calls)) = plans.next().or((!waiting.is_empty()).then_some(&idle)) {
        waiting.extend(calls.iter().map(|call| live.sign(call)));
        let block = live.propose(*steps, Vec::new(), waiting.clone()).block;
        waiting.retain(|it| !block.body.transactions.contains(it));
        assert!(waiting.iter().all(|it| folds && it.expires > block.header.height));

        let ran: Vec<Value> = block.body.transactions.iter().map(|it| it.call.parse().unwrap()).collect();
        assert_eq!(live.finalize(block), at_once.block(0, &ran));
        assert_eq!(live.state.header().migration.remaining, live.old_items());
        for (given, right) in answers(&live).into_iter().zip(answers(&at_once)) {
            assert!(right.is_some() && (given == right || given.is_none() && folds));
        }
        if *restarts {
            live.restart();
        }
    }
    assert_eq!((live.sweep(), live.old_items()), (Phase::Finished, 0));
    let root = live.state.header().ledger_root;
    assert_eq!((live.offline_root(), at_once.state.header().ledger_root), (root, root));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn nothing_that_a_client_sees_depends_on_the_sweep(accounts in ledger(), plans in plans()) {
        let before_h = || {
            let mut chain = Chain::new(&accounts);
            chain.prepare("marrow-v2");
            chain
        };
        check(before_h, &plans, false);
    }

    #[test]
    fn nothing_that_a_client_sees_depends_on_the_progress_of_a_fold(
        accounts in ledger(),
        dollars in dollars(),
        plans in plans(),
    ) {
        let before_h = || {
            let mut chain = Chain::on_v2(&accounts);
            let currency = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
            assert_eq!(chain.decide(Action::Call(currency.to_string())), None);
            chain.block(0, &dollars);
            chain.prepare("marrow-v3");
            chain
        };
        check(before_h, &plans, true);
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
            chain.prepare("marrow-v3");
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
    let mut replay =
        Replay::new(before, short_of_a_cent.history.last().unwrap().2.tree().clone(), None).unwrap();
    let error = replay.apply(block, &live.state.runtime().unwrap()).unwrap_err();
    assert!(error.to_string().contains("receipts differ"));
}
