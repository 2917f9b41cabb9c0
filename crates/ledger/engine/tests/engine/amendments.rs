//! In a fold, a payment amends its accounts' headers, and leaves their entries to the sweep.

use serde_json::{Value, json};
use stepwise_engine::{
    Applied, Stager, Worked,
    item::{Item, account_key},
    weight::{Part, disk_prices},
};
use stepwise_fixtures::ledger::*;
use stepwise_state::Range;
use stepwise_types::{Outcome, Params, Phase, Protocol, capacity::STANDARD_TRANSFER, governance::Action};

const SUCCEEDED: [Outcome; 1] = [Outcome::Succeeded];

/// The chain at H-1, whose accounts have five holds each.
fn before(runtime: &str, accounts: usize, change: impl Fn(Params) -> Params) -> Chain {
    let ledger = Vec::from_iter((0..accounts).map(|index| (format!("a{index}"), 1000, vec![5; 5])));
    let mut chain = Chain::with_params(&ledger, change(*Chain::new(&[]).state.params()));
    chain.prepare("marrow-v2");
    chain.sweep();
    chain.prepare(runtime);
    chain
}

/// Runs a block with those of the calls that fit, and no sweep.
fn run(chain: &mut Chain, calls: &[Value]) -> Applied {
    let transactions = calls.iter().map(|call| chain.sign(call)).collect();
    let proposal = chain.propose(0, Vec::new(), transactions);
    chain.finalize(proposal.block);
    proposal.applied
}

fn is_amended(chain: &Chain, account: &str) -> bool {
    let key = account_key(account).0;
    let value = chain.state.tree().get(Range::Headers, &key).unwrap().unwrap();
    Item::parse(Range::Headers, &key, &value).unwrap().amendment().is_some()
}

fn finishes_as_offline(chain: &mut Chain) {
    assert_eq!((chain.sweep(), chain.old_items()), (Phase::Finished, 0));
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
}

#[test]
fn a_payment_moves_no_entry_and_the_next_reads_none() {
    let mut chain = before("marrow-v3", 4, |it| it);
    let entries = chain.state.tree().root(Range::Entries);
    let [first, second] = [(); 2].map(|()| run(&mut chain, &[transfer("a0", "a1", 5)]).usage);
    assert_eq!([first.folds, first.folded_bytes, second.folds, second.converted], [2, 0, 0, 0]);
    assert_eq!(chain.state.tree().root(Range::Entries), entries);
    chain.restart();
    assert_eq!((chain.balance("a0"), chain.balance("a1"), chain.old_items()), (990, 1010, 24));
    finishes_as_offline(&mut chain);
    assert_eq!((chain.balance("a1"), chain.state.header().migration.swept), (1010, 24));
}

#[test]
fn under_protocol_6_it_moves_them() {
    let protocol = Protocol::numbered(6).unwrap();
    let mut chain = before("marrow-v3", 4, |it| Params { protocol, ..it });
    assert!(run(&mut chain, &[transfer("a0", "a1", 5)]).usage.folded_bytes > 0);
    assert_eq!((chain.old_items(), is_amended(&chain, "a0")), (12, false));
    chain.raise();
    run(&mut chain, &[transfer("a0", "a2", 5)]);
    assert!(is_amended(&chain, "a2") && !is_amended(&chain, "a0"));
    finishes_as_offline(&mut chain);
}

#[test]
fn a_write_of_an_entry_moves_an_amended_account_and_pays_for_that_once() {
    let mut chain = before("marrow-v3", 4, |it| it);
    run(&mut chain, &[transfer("a0", "a1", 5)]);
    let failed = run(&mut chain, &[release_hold("a0", 99), transfer("a0", "a1", 5)]).usage;
    assert_eq!((failed.folds, failed.folded_bytes, is_amended(&chain, "a0")), (1, 0, true));

    let once = run(&mut chain, &[release_hold("a0", 0)]).usage;
    let twice = run(&mut chain, &[release_hold("a1", 0), release_hold("a1", 1)]).usage;
    assert!(once.folded_bytes > 0 && (twice.folds, twice.folded_bytes) == (1, once.folded_bytes));
    assert_eq!((chain.state.header().migration.on_access, chain.old_items()), (12, 12));
    finishes_as_offline(&mut chain);
}

#[test]
fn queries_proofs_and_balances_show_an_amended_account_as_a_converted_one() {
    for runtime in ["marrow-v3", "faulty/marrow-v3-split"] {
        let [amended, converted] = [0, u32::MAX].map(|steps| {
            let mut chain = before(runtime, 4, |it| it);
            assert_eq!(chain.block(steps, &[transfer("a0", "a1", 5)]), SUCCEEDED);
            assert_eq!(is_amended(&chain, "a1"), steps == 0);
            let answers = ["account", "holds", "hold_counts"].map(|name| {
                let query = json!({name: {"account": "a1"}}).to_string();
                let (answer, proof) = chain.state.prove_query(&query).unwrap();
                let (genesis, header) = (chain.state.genesis_document().clone().into(), chain.state.header());
                stepwise_engine::check_query(&RUNTIMES, &genesis, header, &query, &proof)
                    .inspect(|checked| assert_eq!(*checked, answer))
                    .unwrap()
            });
            let mut balances = Vec::new();
            let keep = |account: &str, totals: Option<_>| {
                balances.extend(["a0", "a1"].contains(&account).then(|| totals.unwrap()));
                Ok::<_, stepwise_engine::Fault>(())
            };
            chain.state.balances(keep).unwrap();
            (answers, balances, chain.state.owner_of("a1").unwrap())
        });
        assert_eq!(amended, converted, "{runtime}");
    }
}

#[test]
fn a_parked_account_that_a_repair_converts_is_never_left_behind_the_cursor() {
    let mut chain = Chain::on_v2(&[accounts(2, 3), vec![("bad".into(), 1, vec![424_242])]].concat());
    chain.prepare("faulty/marrow-v3-trap-one");
    chain.block(0, &[transfer("a0", "a1", 5)]);
    assert!(is_amended(&chain, "a0"));
    assert_eq!(chain.sweep(), Phase::NeedsRepair);
    chain.prepare("faulty/marrow-v3-repair");
    assert_eq!(chain.block(0, &[transfer("a0", "bad", 5)]), SUCCEEDED);
    assert_eq!((chain.phase(), chain.balance("a0"), chain.balance("bad")), (Phase::Finished, 990, 6));
}

#[test]
fn staged_work_follows_amendments_without_folding_again() {
    let mut chain = before("marrow-v3", 300, |it| it);
    chain.block(0, &[]);
    let stager = Stager::new(chain.store.clone());
    let stage = |chain: &Chain| while stager.work(&chain.state, &|| ()).unwrap() != Worked::Idle {};
    stage(&chain);
    for round in 0..3 {
        let calls = (0..20).map(|index| transfer(&format!("a{}", 10 * round + index), "a7", 1));
        run(&mut chain, &Vec::from_iter(calls.chain([release_hold(&format!("a{round}"), 0)])));
        (round != 2).then(|| stage(&chain));
    }
    let block = chain.propose(u32::MAX, Vec::new(), Vec::new()).block;
    let mut draft = chain.state.draft().unwrap().adopting(&stager);
    draft.apply(&block).unwrap();
    assert_eq!((draft.unstaged_weight(), block.header.migration.phase), (0, Phase::Finished));
    finishes_as_offline(&mut chain);
}

#[test]
fn entries_on_the_disk_have_as_much_room_again_as_the_calls_and_no_more() {
    const ROOM: u64 = 100 * STANDARD_TRANSFER;
    let calls = Vec::from_iter((0..100).map(|it| transfer(&format!("a{it}"), &format!("a{}", 100 + it), 1)));
    let mut chain = before("marrow-v3", 200, |it| Params { cached_bytes: Some(0), ..it });
    assert_eq!(chain.decide(Action::BlockWeight(ROOM)), None);
    let Applied { usage, calls_weight, receipts, .. } = run(&mut chain, &calls);
    let (all, of_disk) = (chain.state.weigh(&usage).unwrap(), usage.at(&disk_prices(Part::Entries)));
    assert!(of_disk > ROOM && receipts.len() < calls.len());
    assert!(
        calls_weight <= ROOM && (all - ROOM).abs_diff(calls_weight) <= usage.calls,
        "{all} {calls_weight}"
    );

    chain.sweep();
    let Applied { usage, calls_weight, .. } = run(&mut chain, &[release_hold("a0", 0)]);
    assert_eq!(calls_weight, chain.state.weigh(&usage).unwrap(), "only a fold has that room");
}
