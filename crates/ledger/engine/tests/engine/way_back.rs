//! A provisional upgrade can be undone at any point, and every payment stands.

use serde_json::{Value, json};
use std::sync::Arc;
use stepwise_engine::{MessageError, QueryError, Stager, Worked, check_query};
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    Hash, Height, Outcome, Phase,
    correction::Correction,
    governance::{Action, Message, Mode, Upgrade},
    reason::in_words,
};

const LOSSY: &str = "faulty/marrow-v2-lossy";
const REPAIR: &str = "faulty/marrow-v2-repair";
const NO_INVERSE: &str = "../released/0.6.0/marrow-v2";

/// The faulty modules misbehave on the account "bad", and on the second hold of "holder".
fn with_bad_items() -> Vec<Account> {
    let bad = vec![("bad".into(), 424_242, vec![]), ("holder".into(), 1, vec![3, 424_242])];
    [accounts(300, 10), bad].concat()
}

/// Enacts a provisional upgrade in a block that sweeps nothing, and gives H.
fn go_forward(chain: &mut Chain, name: &str) -> Height {
    chain.prepare_as(name, Mode::Provisional);
    chain.block(0, &[]);
    chain.state.height()
}

fn go_back(chain: &mut Chain) {
    chain.prepare_as("marrow-v1", Mode::Return);
    assert_eq!(chain.state.trial().unwrap(), None);
    chain.block(0, &[]);
    assert_eq!(chain.state.header().code_hash, Hash::of(&code("marrow-v1")));
    assert_eq!(chain.state.header().migration.total, chain.old_items());
}

/// Finishes the return. The accounts must be those of a chain that ran the successful calls and never upgraded.
fn assert_as_if_never_upgraded(chain: &mut Chain, accounts: &[Account]) {
    assert_eq!((chain.sweep(), chain.old_items()), (Phase::Finished, 0));
    let mut plain = Chain::new(accounts);
    for (block, receipts, _) in chain.history.iter().filter(|(_, receipts, _)| !receipts.is_empty()) {
        let ran =
            block.body.transactions.iter().zip(receipts).filter(|(_, it)| it.outcome == Outcome::Succeeded);
        plain.block(0, &Vec::from_iter(ran.map(|(it, _)| serde_json::from_str(&it.call).unwrap())));
    }
    assert_eq!(chain.state.header().ledger_root, plain.state.header().ledger_root);
}

/// A block with a step of the sweep, and calls that write, add and delete items.
fn busy_block(chain: &mut Chain) {
    let height = chain.state.height();
    let name = |step: u64| format!("a{}", 1 + height * step % 299);
    let calls = [
        transfer(&name(7), "a0", 2),
        json!({"open": {"account": format!("new{height}")}}),
        place_hold(&name(11), height, 3),
        release_hold("a0", height % 10),
    ];
    assert_eq!(chain.block(1, &calls)[..3], [const { Outcome::Succeeded }; 3]);
}

fn failure(chain: &mut Chain, call: Value) -> Option<String> {
    match chain.block(0, &[call]).remove(0) {
        Outcome::Succeeded => None,
        Outcome::Failed(reason) => Some(in_words(reason)),
    }
}

fn add_dollars() -> Action {
    Action::Call(
        json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}}).to_string(),
    )
}

fn is_parked(chain: &Chain, account: &str) -> bool {
    matches!(
        chain.state.query(&json!({"account": {"account": account}}).to_string()),
        Err(QueryError::Parked(_))
    )
}

#[test]
fn a_chain_goes_forward_back_before_f_forward_back_after_f_and_forward_for_good() {
    let accounts = accounts(600, 200);
    let mut chain = Chain::new(&accounts);
    for percent in [0, 40, 90, 100] {
        go_forward(&mut chain, "marrow-v2");
        while let progress = chain.state.header().migration
            && progress.done() * 100 < progress.total * percent
        {
            busy_block(&mut chain);
        }
        chain.restart();
        go_back(&mut chain);
        (0..3).for_each(|_| busy_block(&mut chain));
        chain.restart();
        assert_as_if_never_upgraded(&mut chain, &accounts);
    }
    let enacted_at = go_forward(&mut chain, "marrow-v2");
    let refusal = chain.decide(add_dollars()).unwrap();
    assert!(
        refusal.contains("until the operators confirm it") && refusal.contains("only the original"),
        "{refusal}"
    );
    assert_eq!([Action::Confirm(enacted_at), add_dollars()].map(|it| chain.decide(it)), [None, None]);
    assert_eq!(chain.sweep(), Phase::Finished);
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
}

#[test]
fn a_record_that_would_not_come_back_is_parked_and_a_return_frees_it_at_once() {
    for name in [LOSSY, "faulty/marrow-v2-trap-one"] {
        let mut chain = Chain::new(&with_bad_items());
        go_forward(&mut chain, name);
        assert_eq!((chain.sweep(), chain.state.parked().count()), (Phase::NeedsRepair, 2));
        let reason = chain.state.parked().next().unwrap().unwrap().reason;
        assert_eq!(reason.contains("does not give back the old record"), name == LOSSY);
        go_back(&mut chain);
        assert_eq!((chain.state.parked().count(), failure(&mut chain, transfer("bad", "a1", 5))), (0, None));
        assert_as_if_never_upgraded(&mut chain, &with_bad_items());
    }
}

#[test]
fn a_final_upgrade_checks_no_round_trip_and_no_write() {
    let mut chain = Chain::new(&with_bad_items());
    chain.prepare_code(crate::owners::declaring(LOSSY), Mode::Final);
    assert_eq!(
        (chain.sweep(), failure(&mut chain, transfer("a1", "a2", 1000 - 888))),
        (Phase::Finished, None)
    );
    let system = chain.state.system().clone();
    assert_eq!((system.way_back, system.pending_reverts, system.catalog, system.due), Default::default());
}

#[test]
fn a_converter_keeps_its_round_trip_after_confirmation_and_a_later_repair_has_none() {
    let mut chain = Chain::new(&with_bad_items());
    let enacted_at = go_forward(&mut chain, LOSSY);
    assert_eq!(chain.decide(Action::Confirm(enacted_at)), None);
    chain.restart();
    assert!(is_parked(&chain, "bad"));
    assert_eq!(chain.sweep(), Phase::NeedsRepair);
    chain.prepare_code(crate::owners::declaring(LOSSY), Mode::Final);
    assert_eq!(chain.sweep(), Phase::Finished);
}

#[test]
fn a_call_fails_if_the_inverse_of_its_write_traps_or_loses_money_whichever_rules_run() {
    for rules in [None, Some("marrow-v2.1")] {
        let accounts = accounts(300, 0);
        let mut chain = Chain::new(&accounts);
        go_forward(&mut chain, LOSSY);
        rules.into_iter().for_each(|name| chain.prepare(name));
        assert!(
            failure(&mut chain, transfer("a1", "a2", 1000 - 777))
                .unwrap()
                .contains("cannot hold the record's money")
        );
        assert!(failure(&mut chain, place_hold("a1", 1, 888)).unwrap().contains("cannot revert 888"));
        // So many calls are guessed on all cores.
        let calls = Vec::from_iter((100..300).map(|it| transfer(&format!("a{it}"), "a0", 111 + it % 2)));
        let outcomes = chain.block(0, &calls);
        assert!(
            outcomes.iter().map(|it| *it == Outcome::Succeeded).eq((0..outcomes.len()).map(|it| it % 2 == 0))
        );
        go_back(&mut chain);
        assert_as_if_never_upgraded(&mut chain, &accounts);
    }
}

#[test]
fn a_repair_extends_the_inverse_before_or_after_f_and_never_overrules_it() {
    for is_finished in [false, true] {
        let mut chain = Chain::new(&accounts(300, 0));
        go_forward(&mut chain, LOSSY);
        is_finished.then(|| chain.sweep());
        chain.prepare_as(REPAIR, Mode::Provisional);
        let calls = [transfer("a1", "a2", 1000 - 777), transfer("a3", "a4", 1000 - 888)];
        assert_eq!(chain.block(0, &calls), [const { Outcome::Succeeded }; 2]);
        let refusal = failure(&mut chain, place_hold("a5", 1, 999));
        assert!(refusal.is_some(), "the first inverse counts, and it changes this memo");
        go_back(&mut chain);
        assert_eq!((chain.sweep(), chain.balance("a1"), chain.balance("a3")), (Phase::Finished, 777, 888));
    }
}

#[test]
fn what_a_repair_has_converted_returns_too() {
    let mut chain = Chain::new(&with_bad_items());
    go_forward(&mut chain, LOSSY);
    chain.sweep();
    chain.prepare(REPAIR);
    assert_eq!(chain.sweep(), Phase::Finished);
    go_back(&mut chain);
    assert_as_if_never_upgraded(&mut chain, &with_bad_items());
}

#[test]
fn a_repair_without_an_inverse_closes_the_way_and_so_does_the_next_layout() {
    for (next, is_finished, stays_open) in
        [(NO_INVERSE, false, false), (NO_INVERSE, true, true), ("marrow-v3", true, false)]
    {
        let mut chain = Chain::new(&accounts(100, 0));
        go_forward(&mut chain, "marrow-v2");
        is_finished.then(|| chain.sweep());
        chain.prepare(next);
        chain.block(0, &[]);
        let back = Upgrade { mode: Mode::Return, ..chain.terms("marrow-v1") };
        assert_eq!(chain.decide(Action::Upgrade(back)).is_none(), stays_open, "{next}");
    }
}

#[test]
fn motions_that_do_not_fit_are_refused() {
    let mut chain = Chain::new(&accounts(300, 0));
    let refused = |chain: &mut Chain, action, words: &str| {
        let refusal = chain.decide(action).unwrap_or_default();
        assert!(refusal.contains(words), "{refusal:?} lacks {words:?}");
    };
    let upgrade = |chain: &mut Chain, name, mode, words| {
        refused(chain, Action::Upgrade(Upgrade { mode, ..chain.terms(name) }), words)
    };
    let correct = |chain: &mut Chain| {
        let (code_hash, migration) =
            (chain.state.system().code_hash, chain.state.system().migration.as_ref());
        let terms = Correction {
            enactment_height: migration.unwrap().enacted_at,
            code_hash,
            calls: 1,
            root: code_hash,
        };
        refused(chain, Action::Correct(terms), "only a final or confirmed")
    };
    upgrade(&mut chain, "marrow-v1", Mode::Return, "no upgrade is provisional");
    upgrade(&mut chain, "marrow-v1", Mode::Provisional, "only a change of layout");

    let enacted_at = go_forward(&mut chain, "marrow-v2");
    chain.block(2, &[]);
    upgrade(&mut chain, "marrow-v1", Mode::Final, "older than the current");
    upgrade(&mut chain, "marrow-v2.1", Mode::Return, "a return must name");
    refused(&mut chain, Action::Confirm(enacted_at - 1), "was enacted at height");
    correct(&mut chain);

    let height = chain.state.height() + 1 + chain.state.params().notice_blocks;
    let back = chain.state.system().provisional().unwrap().terms(height);
    assert_eq!(chain.decide(Action::Upgrade(back)), None);
    chain.govern(chain.ready(0..3));
    refused(&mut chain, Action::Confirm(enacted_at), "a return is pending");
    chain.idle_until(height);

    refused(&mut chain, Action::Confirm(enacted_at), "no upgrade is provisional");
    upgrade(&mut chain, "marrow-v2", Mode::Return, "no upgrade is provisional");
    upgrade(&mut chain, "marrow-v2", Mode::Provisional, "migration is open");
    correct(&mut chain);
}

#[test]
fn a_return_has_the_notice_of_a_repair_even_after_f_and_one_that_lapses_leaves_the_way_open() {
    let params = stepwise_types::Params {
        notice_blocks: 12,
        repair_notice_blocks: 6,
        ..*Chain::new(&[]).state.params()
    };
    let mut chain = Chain::with_params(&accounts(10, 0), params);
    go_forward(&mut chain, "marrow-v2");
    chain.sweep();
    for (notice, is_taken) in [(5, false), (6, true)] {
        let terms = chain.state.system().provisional().unwrap().terms(chain.state.height() + 1 + notice);
        assert_eq!(chain.decide(Action::Upgrade(terms)).is_none(), is_taken);
    }
    chain.idle_until(chain.state.height() + 6);
    assert!(chain.state.system().pending.is_none() && chain.state.system().layout == 2);
    go_back(&mut chain);
}

#[test]
fn only_protocol_4_takes_these_motions_and_only_for_a_module_with_an_inverse() {
    let old = Chain::on_protocol(3, &[]);
    let terms = |mode| Action::Upgrade(Upgrade { mode, ..old.terms(NO_INVERSE) });
    for action in [terms(Mode::Provisional), terms(Mode::Return), Action::Confirm(1)] {
        let checked = old.state.check_message(&approvals(&old.motion(action), 0..1)[0]).unwrap();
        assert!(matches!(checked, Err(MessageError::Invalid(why)) if why.contains("has no such motion")));
    }
    let mut chain = Chain::new(&[]);
    assert_eq!(chain.decide(terms(Mode::Provisional)), None);
    let checked = chain.state.check_message(&Message::Upload(code(NO_INVERSE))).unwrap();
    assert!(matches!(checked, Err(MessageError::Invalid(why)) if why.contains("has no inverse")));
}

#[test]
fn staged_work_and_proofs_hold_in_both_directions() {
    let mut chain = Chain::new(&with_bad_items());
    let (stager, genesis) =
        (Stager::new(chain.store.clone()), Arc::new(chain.state.genesis_document().clone()));
    for (name, mode) in [(LOSSY, Mode::Provisional), ("marrow-v1", Mode::Return)] {
        chain.prepare_as(name, mode);
        while stager.work(&chain.state, &|| ()).unwrap() != Worked::Idle {}
        let mut draft = chain.state.draft().unwrap().adopting(&stager);
        (0..if mode == Mode::Return { 1 } else { 4 }).for_each(|_| draft.step().unwrap());
        assert!(draft.adopted_weight() > 0);
        chain.finalize(draft.propose(draft.steps(), 0, Vec::new(), Vec::new(), &|| true).unwrap().block);
        assert_eq!(chain.phase(), Phase::Migrating);

        // This checker has only the modules that the proofs bring.
        let checker = Default::default();
        for account in 1..20 {
            let request = json!({"account": {"account": format!("a{account}")}}).to_string();
            let (answer, proof) = chain.state.prove_query(&request).unwrap();
            assert_eq!(check_query(&checker, &genesis, chain.state.header(), &request, &proof), Ok(answer));
        }
    }
}

#[test]
fn neither_a_pause_nor_a_hold_on_one_kind_keeps_the_first_module_from_returning() {
    let mut chain = Chain::new(&accounts(300, 0));
    go_forward(&mut chain, "faulty/marrow-v2-trap-transfer");
    chain.block(2, &[]);
    assert_eq!(
        [Action::Pause, Action::Hold(Some("transfer".into()))].map(|it| chain.decide(it)),
        [None, None]
    );
    chain.prepare_as("marrow-v1", Mode::Return);
    assert_eq!((chain.state.obstacle_of_holds().unwrap(), chain.sweep()), (None, Phase::Finished));
}

#[test]
fn the_bytes_of_a_confirmation_and_of_the_stored_way_back_are_pinned() {
    assert_eq!(stepwise_types::encode(&Action::Confirm(9)), [16, 9, 0, 0, 0, 0, 0, 0, 0]);
    let mut chain = Chain::on_protocol(5, &accounts(1, 0));
    let enacted_at = go_forward(&mut chain, "marrow-v2").to_le_bytes();
    let [old, new] = ["marrow-v1", "marrow-v2"].map(|name| Hash::of(&code(name)).0);
    let record = chain.state.tree().get(stepwise_state::Range::System, b"system-v1").unwrap().unwrap();
    // The later fields of protocol 4 follow, and are empty.
    let later = &[0; 4];
    assert!(
        record
            .ends_with(&[&[1], &enacted_at[..], &old, &[1, 0], &[1, 0, 0, 0], &new, &[1, 0], later].concat())
    );
}

#[test]
fn a_wrong_inverse_changes_no_owner_and_no_memo() {
    for next in [None, Some("marrow-v2.1"), Some(REPAIR)] {
        let accounts = accounts(30, 0);
        let mut chain = Chain::new(&accounts);
        go_forward(&mut chain, LOSSY);
        next.into_iter().for_each(|name| chain.prepare(name));
        for call in [transfer("a1", "a2", 1000 - 999), place_hold("a3", 1, 999)] {
            assert!(failure(&mut chain, call).unwrap().contains("a return would change a record"));
        }
        go_back(&mut chain);
        assert_eq!(failure(&mut chain, transfer("a1", "a2", 5)), None);
        assert_as_if_never_upgraded(&mut chain, &accounts);
    }
}

#[test]
fn no_call_writes_an_account_that_would_return_to_another_owner() {
    let open = |protocol| {
        let mut chain = Chain::on_protocol(protocol, &accounts(2, 0));
        go_forward(&mut chain, "faulty/marrow-v2-mirrored");
        chain.block(0, &[json!({"open": {"account": "new"}})]).remove(0)
    };
    assert_eq!(open(4), Outcome::Succeeded);
    assert!(
        matches!(open(5), Outcome::Failed(why) if in_words(why.clone()).contains("a return would change"))
    );
}

/// The conversion and the inverse of `marrow-v2-recoded` both reverse a memo.
#[test]
fn a_return_garbles_no_memo_that_is_written_after_its_lock_height() {
    for (module, memo, runs) in [
        ("marrow-v2", "rent", true),
        ("marrow-v2-recoded", "rent", false),
        ("marrow-v2-recoded", "noon", true),
    ] {
        for next in [None, Some("marrow-v2.1"), Some(REPAIR)] {
            let mut chain = Chain::new(&accounts(2, 0));
            go_forward(&mut chain, module);
            next.into_iter().for_each(|name| chain.prepare(name));
            chain.block(0, &[]);
            let terms = chain.state.system().provisional().unwrap().terms(chain.state.height() + 60);
            assert_eq!(chain.decide(Action::Upgrade(terms)), None);
            chain.govern(chain.ready(0..4));
            chain.idle_until(chain.state.system().pending.as_ref().unwrap().deadline);
            let call = json!({"place_hold": {"account": "a1", "hold": 1, "amount": 5, "memo": memo}});
            let failure = failure(&mut chain, call);
            chain.idle_until(terms.height);
            assert_eq!(chain.state.header().code_hash, terms.code_hash);
            let hold = chain.state.query(r#"{"holds": {"account": "a1"}}"#).unwrap();
            assert_eq!((failure.is_none(), hold.contains(memo)), (runs, runs), "{module} {next:?}: {hold}");
            assert!(failure.is_none_or(|why| why.contains("a return would change a record")));
        }
    }
}

#[test]
fn a_members_balances_are_unknown_while_a_return_would_change_its_accounts() {
    for (module, keeps_owners) in [("marrow-v2", true), ("faulty/marrow-v2-mirrored", false)] {
        let (mut chain, mut known) = (Chain::new(&accounts(3, 0)), Vec::new());
        chain.prepare_as(module, Mode::Provisional);
        chain.block(0, &[]);
        let note = |_: &str, totals: Option<_>| {
            known.push(totals.is_some());
            Ok::<_, stepwise_engine::Fault>(())
        };
        chain.state.balances_between((&[], None), Some(member().public()), note).unwrap();
        assert_eq!(known, [keeps_owners; 3]);
    }
}
