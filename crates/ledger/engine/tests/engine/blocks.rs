//! What a follower accepts, and that a transaction runs at most once.

use serde_json::{Value, json};
use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};
use stepwise_engine::{ApplyError, Rejection, weight::of_typical_transaction};
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    Block, Hash, Nonce, Outcome, Params, Phase, Protocol, SecretKey, Transaction,
    governance::{Action, Ceiling},
    limits::{EXPIRY_WINDOW, MAX_CALL_BYTES},
};

fn refusal(chain: &Chain, block: &Block) -> String {
    match chain.state.draft().unwrap().apply(block) {
        Err(ApplyError::Invalid(reason)) => reason,
        other => panic!("expected an invalid block, got {:?}", other.err()),
    }
}

fn holding(chain: &Chain, transactions: Vec<Transaction>) -> Block {
    let mut block = chain.propose(0, Vec::new(), Vec::new()).block;
    block.body.transactions = transactions;
    block
}

#[test]
fn a_call_that_is_admitted_has_gas_left_to_run() {
    for mut chain in [Chain::new(&accounts(2, 0)), Chain::on_v2(&accounts(2, 0))] {
        assert_eq!(chain.decide(Action::BlockWeight(50_000_000)), None);
        let padded =
            |zeros| json!({"transfer": {"from": "a0", "to": "a1", "amount": "0".repeat(zeros) + "1"}});
        let memo = "\u{1}".repeat(16_384);
        let longest = json!({"place_hold": {"account": "a0", "hold": "1", "amount": "1", "memo": memo}});
        let calls = [longest].into_iter().chain((1..=12).map(|step| padded(step * 10_000)));
        let signed = Vec::from_iter(calls.map(|call| chain.sign(&call)));
        let verdicts = chain.state.admit(signed).unwrap();
        assert!(verdicts[..2].iter().all(Result::is_ok));
        for checked in verdicts.iter().flatten() {
            let block = chain.propose(0, Vec::new(), vec![Transaction::clone(checked)]).block;
            assert_eq!(chain.finalize(block), [Outcome::Succeeded]);
        }
    }
}

#[test]
fn a_header_that_misstates_any_result_is_a_mismatch() {
    let mut chain = Chain::new(&accounts(2, 0));
    let transaction = chain.sign(&transfer("a0", "a1", 1));
    let good = chain.propose(0, Vec::new(), vec![transaction]).block;
    let lies: [fn(&mut Block); 7] = [
        |block| block.header.ledger_root = Hash::default(),
        |block| block.header.system_root = Hash::default(),
        |block| block.header.receipts_hash = Hash::default(),
        |block| block.header.code_hash = Hash::default(),
        |block| block.header.body_hash = Hash::default(),
        |block| block.header.weight += 1,
        |block| block.header.migration.swept += 1,
    ];
    for lie in lies {
        let mut block = good.clone();
        lie(&mut block);
        let result = chain.state.draft().unwrap().apply(&block);
        assert!(matches!(result, Err(ApplyError::Mismatch { ours, .. }) if *ours == good.header));
    }
}

#[test]
fn an_id_runs_once_within_a_block_across_blocks_and_after_a_restart() {
    let mut chain = Chain::new(&accounts(2, 0));
    let mut transaction = chain.sign(&transfer("a0", "a1", 7));
    transaction = Transaction::sign(
        chain.state.chain_id(),
        &member(),
        1 + EXPIRY_WINDOW,
        transaction.nonce,
        transaction.call,
    );
    let twice = vec![transaction.clone(), transaction.clone()];
    assert!(refusal(&chain, &holding(&chain, twice.clone())).contains("run already"));
    assert_eq!(chain.finalize(chain.propose(0, Vec::new(), twice).block), [Outcome::Succeeded]);

    chain.idle_until(EXPIRY_WINDOW);
    chain.restart();
    assert!(refusal(&chain, &holding(&chain, vec![transaction.clone()])).contains("run already"));
    chain.block(0, &[]);
    assert!(refusal(&chain, &holding(&chain, vec![transaction])).contains("past its expiry"));
    assert_eq!(chain.balance("a1"), 1007);
}

#[test]
fn a_discarded_fork_leaves_no_trace() {
    let mut chain = Chain::new(&accounts(2, 0));
    let transaction = chain.sign(&transfer("a0", "a1", 7));
    drop(chain.propose(0, Vec::new(), vec![transaction.clone()]));
    chain.block(0, &[]);
    assert_eq!(chain.balance("a1"), 1000);
    assert_eq!(chain.finalize(chain.propose(0, Vec::new(), vec![transaction]).block), [Outcome::Succeeded]);
}

#[test]
fn admission_and_blocks_refuse_the_same_envelopes() {
    let mut chain = Chain::new(&accounts(2, 0));
    let (good, id) = (chain.sign(&transfer("a0", "a1", 1)), *chain.state.chain_id());
    let stranger = SecretKey::from_seed([99; 32]);
    let sign = |key: &SecretKey, expires, call: &str| {
        Transaction::sign(&id, key, expires, Nonce::default(), call.into())
    };
    let cases = [
        (Transaction { expires: 9, ..good.clone() }, Rejection::BadSignature),
        (
            Transaction::sign(&Hash::default(), &member(), 9, good.nonce, good.call.clone()),
            Rejection::BadSignature,
        ),
        (sign(&stranger, 9, &good.call), Rejection::NotMember(stranger.public())),
        (sign(&member(), 0, &good.call), Rejection::Expired { next: 1 }),
        (sign(&member(), u64::MAX, &good.call), Rejection::TooEarly { latest: 1 + EXPIRY_WINDOW }),
        (sign(&member(), 9, &" ".repeat(MAX_CALL_BYTES + 1)), Rejection::TooLarge),
    ];
    let admit = |transactions| {
        let verdicts = chain.state.admit(transactions).unwrap().into_iter();
        Vec::from_iter(verdicts.map(|it| it.map(|checked| checked.id()).map_err(|it| it.rejection)))
    };
    for (bad, rejection) in cases {
        let pair = vec![bad, good.clone()];
        assert_eq!(admit(pair.clone()), [Err(rejection), Ok(good.id(&id))]);
        refusal(&chain, &holding(&chain, pair));
    }
    let unknown = admit(vec![sign(&member(), 9, r#"{"mint":{}}"#)]);
    assert!(matches!(unknown[..], [Err(Rejection::Malformed(_))]));
}

#[test]
fn a_block_may_not_sweep_past_the_ceiling() {
    let mut chain = Chain::new(&accounts(2000, 0));
    let mut early = chain.propose(0, Vec::new(), Vec::new()).block;
    early.header.sweep_steps = 1;
    assert!(refusal(&chain, &early).contains("may have 0"));

    chain.prepare("marrow-v2");
    assert_eq!(chain.decide(Action::Pace(Ceiling { steps: Some(2), items: None })), None);
    let mut block = chain.propose(9, Vec::new(), Vec::new()).block;
    assert_eq!(block.header.sweep_steps, 2);
    block.header.sweep_steps = u32::MAX;
    assert!(refusal(&chain, &block).contains("may have 2"));
}

/// The blocks that a migration takes at 10 items each, if each also has calls that add so many items. It gives up at 40.
fn blocks_under_ceiling(protocol: u32, steps: Option<u32>, added: u64, add: fn(u64) -> Value) -> Option<u64> {
    blocks_to_finish(under_ceiling(protocol, steps), added, add)
}

fn under_ceiling(protocol: u32, steps: Option<u32>) -> Chain {
    let params =
        Params { protocol: Protocol::numbered(protocol).unwrap(), ..*Chain::new(&[]).state.params() };
    let accounts = Vec::from_iter((0..40).map(|index| (format!("a{index}"), 10_000, vec![5])));
    let mut chain = Chain::with_params(&accounts, params);
    chain.prepare("marrow-v2");
    assert_eq!(chain.decide(Action::Pace(Ceiling { steps, items: Some(10) })), None);
    chain
}

fn blocks_to_finish(mut chain: Chain, added: u64, add: fn(u64) -> Value) -> Option<u64> {
    (1..=40).find(|block| {
        let swept = chain.state.header().migration.swept;
        let calls = Vec::from_iter((0..added).map(|index| add(100 * block + index)));
        assert!(chain.block(u32::MAX, &calls).iter().all(|it| *it == Outcome::Succeeded));
        assert!(chain.state.header().migration.swept <= swept + 10);
        chain.phase() == Phase::Finished
    })
}

#[test]
fn a_migration_ends_though_calls_add_more_items_than_both_ceilings_pass() {
    let blocks = |protocol, added| {
        blocks_under_ceiling(protocol, Some(1), added, |number| place_hold("a5", number, 1))
    };
    assert_eq!([2, 60].map(|added| blocks(3, added).is_some()), [true, false]);
    assert_eq!([2, 60].map(|added| blocks(4, added).is_some()), [true, true]);
}

#[test]
fn new_items_do_not_outrun_a_ceiling_that_was_set_below_protocol_4() {
    let (mut chain, add) = (under_ceiling(3, Some(1)), |number| place_hold("a5", number, 1));
    chain.raise();
    blocks_to_finish(chain, 60, add).expect("it never ends");
}

#[test]
fn a_migration_ends_though_calls_add_more_items_than_its_ceiling() {
    let blocks_to_end = |protocol, added, add| blocks_under_ceiling(protocol, None, added, add);
    let hold: fn(u64) -> Value = |number| place_hold("a5", number, 1);
    let account = |number| json!({"open": {"account": format!("new{number}")}});
    assert_eq!(blocks_to_end(3, 0, hold), Some(8));
    for add in [hold, account] {
        assert_eq!([2, 60].map(|added| blocks_to_end(2, added, add).is_some()), [true, false]);
        let blocks = [2, 12, 60].map(|added| blocks_to_end(3, added, add));
        assert!(blocks.iter().all(|blocks| blocks.is_some_and(|blocks| blocks <= 16)), "{blocks:?}");
    }
}

#[test]
fn under_the_first_protocol_transactions_go_before_the_sweep_and_both_stay_within_the_weight() {
    let params = Params { protocol: Protocol::FIRST, ..*Chain::new(&[]).state.params() };
    let mut chain = Chain::with_params(&accounts(20_000, 0), params);
    chain.prepare("marrow-v2");
    let limit = chain.state.params().block_weight;
    let idle = chain.propose(u32::MAX, Vec::new(), Vec::new()).block.header;
    let flood: Vec<_> = (0..600).map(|index| chain.sign(&transfer(&format!("a{index}"), "a0", 1))).collect();
    let busy = chain.propose(u32::MAX, Vec::new(), flood.clone()).block;

    assert!(idle.sweep_steps > 100 && idle.weight <= limit);
    assert_eq!(busy.header.sweep_steps, 1);
    assert!(busy.header.weight <= limit && busy.header.weight > limit / 10 * 9);
    assert_eq!(busy.body.transactions, flood[..busy.body.transactions.len()]);
    assert!(refusal(&chain, &holding(&chain, flood)).contains("does not fit"));
    chain.finalize(busy);
}

#[test]
fn a_leader_stops_for_good_once_it_was_out_of_time() {
    let mut chain = Chain::with_params(&accounts(2, 0), Params::for_devnet(Duration::from_secs(6), 1));
    let transactions = Vec::from_iter((0..9000).map(|_| chain.sign(&transfer("a0", "a1", 1))));
    let looks = std::sync::atomic::AtomicU32::new(0);
    let in_time = || looks.fetch_add(1, std::sync::atomic::Ordering::Relaxed) != 10;
    let draft = chain.state.draft().unwrap();
    let untimed =
        draft.propose(0, 0, Vec::new(), transactions.clone(), &|| false).unwrap().applied.receipts.len();
    let proposal = draft.propose(0, 0, Vec::new(), transactions, &in_time).unwrap();
    assert!(untimed >= 500);
    assert_eq!(chain.finalize(proposal.block).len(), untimed + 10);
}

#[test]
fn late_calls_join_a_block_as_if_they_had_been_offered_at_once() {
    let mut chain = Chain::with_params(&accounts(300, 0), Params::for_devnet(Duration::from_secs(6), 1));
    chain.prepare("marrow-v2");
    let pay = |index: u64| transfer(&format!("a{}", index % 7), &format!("a{}", index % 293 + 7), index);
    let calls = Vec::from_iter((1..900).map(|index| chain.sign(&pay(index))));
    let draft = chain.state.draft().unwrap();
    let in_parts = |in_time: &(dyn Fn() -> bool + Sync)| {
        // The batches overlap, and so repeat some calls.
        let late = [&calls[190..600], &calls[590..]].map(<[_]>::to_vec).into_iter();
        draft.propose_with_late(0, 0, Vec::new(), calls[..200].to_vec(), late, (in_time, None)).unwrap().block
    };
    assert_eq!(in_parts(&|| false).body.transactions, calls[..200]);
    let block = in_parts(&|| true);
    assert_eq!(block, draft.propose(0, 0, Vec::new(), calls.clone(), &|| true).unwrap().block);
    assert_eq!(chain.finalize(block).len(), calls.len());
}

#[test]
fn calls_see_earlier_writes_though_their_items_were_read_ahead() {
    let mut chain = Chain::with_params(&accounts(9000, 0), Params::for_devnet(Duration::from_secs(6), 1));
    chain.prepare("marrow-v2");
    // Only what the call before brought lets each call succeed, through three batches.
    let pay = |from: u64, to: u64| json!({"transfer": {"from": format!("a{from}"), "to": format!("a{to}"), "currency": "USD", "amount": "5"}});
    let issue = json!({"issue": {"to": "a0", "currency": "USD", "amount": "5"}});
    let calls =
        [issue].into_iter().chain((0..9000).map(|from| pay(from, (from + 1) % 9000))).chain([pay(0, 1)]);
    let transactions: Vec<_> = calls.map(|call| chain.sign(&call)).collect();
    // The operators' call writes the currency before any batch names it.
    let add = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
    let messages = approvals(&chain.motion(Action::Call(add.to_string())), 0..3);

    let late = chain.state.draft().unwrap().propose(0, 0, messages.clone(), transactions.clone(), &|| false);
    let (last, late) = late.map(|it| (*it.applied.weights.last().unwrap(), it.block)).unwrap();
    let untimed = late.body.transactions.len();
    assert_eq!(late.body.transactions, transactions[..untimed]);
    let least = 500 * of_typical_transaction(chain.state.rules());
    assert!((least..least + last).contains(&late.header.weight), "{}", late.header.weight);
    // Past those, a block ends with the call in which its time runs out, and others can run it.
    let (mut draft, looks) = (chain.state.draft().unwrap(), AtomicU32::new(0));
    let in_time = || looks.fetch_add(1, Relaxed) < 100;
    let cut = draft.propose(0, 0, messages.clone(), transactions.clone(), &in_time).unwrap().block;
    assert_eq!(cut.body.transactions, transactions[..untimed + 100]);
    draft.apply(&cut).unwrap();
    let outcomes = chain.finalize(chain.propose(0, messages, transactions).block);
    assert_eq!(outcomes, vec![Outcome::Succeeded; 9002]);
    assert_eq!(chain.sweep(), Phase::Finished);
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
}

#[test]
fn a_leader_that_is_out_of_time_takes_few_dear_calls() {
    let mut chain = Chain::with_params(&accounts(1, 0), Params::for_devnet(Duration::from_secs(6), 1));
    let hold = |id: u64| json!({"place_hold": {"account": "a0", "hold": id, "amount": 1, "memo": "\t".repeat(16_000)}});
    let holds = Vec::from_iter((0..200).map(|id| chain.sign(&hold(id))));
    let late =
        chain.state.draft().unwrap().propose(0, 0, Vec::new(), holds.clone(), &|| false).unwrap().block;
    assert!(
        !late.body.transactions.is_empty()
            && late.header.weight < 550 * of_typical_transaction(chain.state.rules())
    );
    assert_eq!(chain.finalize(chain.propose(0, Vec::new(), holds).block), vec![Outcome::Succeeded; 200]);
}
