//! The full trial and the shadow run, on chains without a network.

use serde_json::{Value, json};
use stepwise_engine::DueShare;
use stepwise_fixtures::ledger::{Account, Chain, accounts, code, place_hold, release_hold, transfer};
use stepwise_fixtures::tally::{self, BY_OWNER, POSITION, Tally};
use stepwise_state::Range;
use stepwise_trial::{
    Log, Trial,
    notice::{self, Report},
};
use stepwise_types::{
    Outcome,
    api::{TrialCoverage, UpgradeKind},
    governance::{Action, Message, Mode, ProtocolChange, Upgrade},
};

/// The amount on which the faulty modules fail.
const MARK: u64 = 424_242;

fn authorize(chain: &mut Chain, name: &str, terms: impl FnOnce(Upgrade) -> Upgrade) {
    let terms = terms(Upgrade { height: chain.state.height() + 60, ..chain.terms(name) });
    assert_eq!(chain.decide(Action::Upgrade(terms)), None);
    assert_eq!(chain.govern(vec![Message::Upload(code(name))]), 1);
}

fn new_trial(chain: &Chain) -> Trial {
    Trial::resume(&chain.state, Log::new(chain.state.system().pending.as_ref().unwrap())).unwrap()
}

fn begin(chain: &mut Chain, name: &str) -> Trial {
    authorize(chain, name, |terms| terms);
    new_trial(chain)
}

fn convert_all(trial: &mut Trial, chain: &Chain) {
    while !trial.coverage().complete {
        trial.convert_some(&chain.state).unwrap();
    }
}

fn shadow(trial: &mut Trial, chain: &mut Chain, calls: &[Value]) {
    assert_eq!(chain.block(0, calls).len(), calls.len());
    let (block, _, parent) = chain.history.last().unwrap();
    trial.shadow(parent, block.clone(), &Default::default());
    finish(trial);
}

fn finish(trial: &mut Trial) {
    while trial.is_shadowing() {
        trial.shadow_some().unwrap();
    }
}

fn kinds(trial: &Trial) -> Vec<&str> {
    trial.log().findings.iter().map(|finding| finding.kind.as_str()).collect()
}

fn chain_before(name: &str, accounts: &[Account]) -> Chain {
    if name.contains("v3") { Chain::on_v2(accounts) } else { Chain::new(accounts) }
}

#[test]
fn a_sound_upgrade_passes_on_every_item_and_every_call() {
    for (name, mode) in
        [("marrow-v2", Mode::Final), ("marrow-v2", Mode::Provisional), ("marrow-v3", Mode::Final)]
    {
        let mut chain = chain_before(name, &accounts(500, 2500));
        // One block must hold all the calls.
        assert_eq!(chain.decide(Action::BlockWeight(100_000_000)), None);
        authorize(&mut chain, name, |terms| Upgrade { mode, ..terms });
        let mut trial = new_trial(&chain);
        convert_all(&mut trial, &chain);
        // Each call depends on what the one before it wrote.
        let mut calls =
            vec![json!({"open": {"account": "new"}}), transfer("a1", "new", 1000), transfer("a1", "a2", 1)];
        calls.extend([
            place_hold("new", 1, 9),
            place_hold("new", 2, 9),
            release_hold("new", 1),
            release_hold("new", 1),
        ]);
        calls
            .extend((2..400).map(|at| transfer(&format!("a{at}"), &format!("a{}", at + 1), 1000 * (at - 1))));
        calls.push(release_hold("a0", 7));
        shadow(&mut trial, &mut chain, &calls);
        let (items, calls) = (3000, calls.len() as u64);
        let expected = TrialCoverage {
            items,
            total_items: items,
            complete: true,
            compares: true,
            blocks: 1,
            calls,
            ..Default::default()
        };
        assert_eq!((trial.coverage(), trial.log().objection()), (expected, None), "{name}");
    }
}

#[test]
fn one_bad_item_that_the_sample_misses_is_named() {
    for (name, holds, named) in [
        (
            "marrow-v2-trap-one",
            3000,
            r#"account "a0", entry 0x0000000000000bb7: convert: the runtime trapped"#,
        ),
        (
            "marrow-v2-lose-cent",
            900,
            r#"account "a0", entry 0x0000000000000383: the conversion changes the item's"#,
        ),
        ("marrow-v3-trap-one", 900, r#"account "a0": step: the runtime trapped"#),
        ("marrow-v3-trap-one", 3000, r#"account "a0": step: the runtime trapped"#),
        ("marrow-v3-lose-cent", 3000, r#"account "a0": the conversion changes the account's holdings"#),
        ("marrow-v3-key-zero", 3000, r#"account "a0": the conversion gives two entries the same key"#),
    ] {
        let mut accounts = accounts(50, holds);
        accounts[0].2[holds - 1] = MARK;
        let mut chain = chain_before(name, &accounts);
        let mut trial = begin(&mut chain, &format!("faulty/{name}"));
        assert_eq!(chain.state.trial().unwrap(), None, "{name}");
        convert_all(&mut trial, &chain);
        let objection = trial.log().objection().unwrap_or_default();
        assert!(objection.contains(named), "{name}: {objection}");
    }
}

#[test]
fn a_wrong_field_that_keeps_the_money_is_found() {
    for (name, kind) in
        [("marrow-v2-hand-over", "header.owner"), ("marrow-v3-half", "invariant.header.hold_counts")]
    {
        let mut chain = chain_before(name, &accounts(5, 3));
        let mut trial = begin(&mut chain, &format!("faulty/{name}"));
        convert_all(&mut trial, &chain);
        assert!(kinds(&trial) == [kind] && trial.log().objection().is_some(), "{:?}", trial.log().findings);
    }
}

#[test]
fn a_bad_item_that_is_written_after_the_full_trial_is_found_with_its_call() {
    let mut chain = Chain::new(&[("a0".to_owned(), MARK + 1, vec![]), ("a1".to_owned(), 0, vec![])]);
    let mut trial = begin(&mut chain, "faulty/marrow-v2-trap-one");
    convert_all(&mut trial, &chain);
    assert_eq!(trial.log().objection(), None);
    shadow(&mut trial, &mut chain, &[transfer("a0", "a1", 1)]);
    assert_eq!(kinds(&trial), ["conversion-fails"]);
}

/// The coverage and the findings of the last block, which must be the same with what that block has read and without.
fn shadowed_both_ways(chain: &Chain) -> Trial {
    let (block, _, parent) = chain.history.last().unwrap();
    let [first, second] = [(); 2].map(|()| {
        let mut trial = new_trial(chain);
        // Only the first gets the block's reads.
        trial.shadow(parent, block.clone(), &Default::default());
        finish(&mut trial);
        trial
    });
    assert_eq!((first.coverage(), &first.log().findings), (second.coverage(), &second.log().findings));
    first
}

#[test]
fn what_a_block_has_read_changes_no_finding() {
    for (name, failures) in
        [("marrow-v2", 0), ("marrow-v3", 0), ("faulty/marrow-v3-split", 0), ("faulty/marrow-v3-trap-one", 2)]
    {
        // More than are converted ahead at once, with up to a few pages of holds.
        let account = |at: usize| (format!("a{at}"), 2 * MARK, vec![5; [0, 1, 3, 0, 150][at % 5]]);
        let mut accounts = Vec::from_iter((0..200).map(account));
        accounts[141].2[0] = MARK;
        let mut chain = chain_before(name, &accounts);
        assert_eq!(chain.decide(Action::BlockWeight(400_000_000)), None);
        authorize(&mut chain, name, |terms| terms);
        let mut calls = Vec::new();
        for at in (0..200).step_by(2) {
            calls.push(transfer(&format!("a{at}"), &format!("a{}", at + 1), 1));
            calls.push(match at % 3 {
                0 => place_hold("a2", 1000 - at, 7),
                1 => release_hold("a2", 1004 - at),
                _ => release_hold(&format!("a{at}"), 0),
            });
        }
        calls.extend([place_hold("a0", 9, MARK), transfer("a1", "nobody", 1)]);
        assert_eq!(chain.block(0, &calls).len(), calls.len());
        let coverage = shadowed_both_ways(&chain).coverage();
        assert_eq!((coverage.calls, coverage.findings), (calls.len() as u64, failures), "{name}");
    }
}

#[test]
fn a_block_keeps_its_reads_only_in_a_notice_and_for_its_own_parent() {
    let mut chain = Chain::new(&accounts(3, 2));
    chain.block(0, &[transfer("a0", "a1", 1)]);
    assert_eq!(chain.history.last().unwrap().2.take_reads().headers().count(), 0);

    authorize(&mut chain, "marrow-v2", |terms| terms);
    chain.block(0, &[transfer("a0", "a1", 1), release_hold("a0", 1), place_hold("a0", 7, 1)]);
    assert_eq!(chain.state.take_reads().headers().count(), 0);
    let parent = &chain.history.last().unwrap().2;
    let (reads, stored) = (parent.take_reads(), |range, key: &[u8]| parent.tree().get(range, key).unwrap());
    assert_eq!((reads.headers().count(), reads.entries().count()), (2, 2));
    assert!(reads.headers().all(|(key, value)| stored(Range::Headers, key).as_deref() == Some(value)));
    assert!(reads.entries().all(|(key, value)| stored(Range::Entries, key).as_deref() == value));
}

#[test]
fn a_fold_finds_the_entries_that_come_and_go_around_its_full_trial() {
    let owners = || (0..120).map(|at| (at, format!("a{at}")));
    let accounts = Vec::from_iter(owners().map(|(at, id)| (id, 1000, vec![5; usize::from(at % 6 == 0)])));
    let mut chain = Chain::on_v2(&accounts);
    assert_eq!(chain.decide(Action::BlockWeight(400_000_000)), None);
    let mut trial = begin(&mut chain, "marrow-v3");
    let (first, each) = (chain.history.len(), |rest: u64, call: &dyn Fn(&str) -> Value| {
        Vec::from_iter(owners().filter(|(at, _)| at % 6 == rest).map(|(_, id)| call(&id)))
    });
    let (place, release) = (|id: &str| place_hold(id, 0, 5), |id: &str| release_hold(id, 0));
    // The full trial meets none of these holds: one kind goes before it, one comes and goes, and one comes after it.
    let run = |chain: &mut Chain, calls: Vec<Value>| {
        assert!(chain.block(0, &calls).iter().all(|it| *it == Outcome::Succeeded));
    };
    run(&mut chain, each(1, &place));
    run(&mut chain, [each(0, &release), each(1, &release), each(2, &place)].concat());
    convert_all(&mut trial, &chain);
    run(&mut chain, each(3, &place));
    run(&mut chain, [each(2, &release), each(3, &release), each(4, &place)].concat());

    // A release whose hold the fork lacks would fail under the candidate alone.
    for (block, _, parent) in &chain.history[first..] {
        trial.shadow(parent, block.clone(), &Default::default());
        finish(&mut trial);
    }
    assert_eq!((trial.coverage().calls, kinds(&trial)), (160, vec![]));
}

#[test]
fn a_resumed_fold_reads_the_entries_of_accounts_that_it_has_not_passed_itself() {
    let accounts =
        Vec::from_iter((0..20_000).map(|at| (format!("a{at}"), 1000, vec![5; usize::from(at < 40)])));
    let mut chain = Chain::on_v2(&accounts);
    let mut trial = begin(&mut chain, "marrow-v3");
    trial.convert_some(&chain.state).unwrap();
    let mut trial = Trial::resume(&chain.state, trial.log().clone()).unwrap();
    trial.convert_some(&chain.state).unwrap();
    assert!(!trial.coverage().complete);
    shadow(&mut trial, &mut chain, &Vec::from_iter((0..40).map(|at| release_hold(&format!("a{at}"), 0))));
    assert_eq!((trial.coverage().calls, kinds(&trial)), (40, vec![]));
}

#[test]
fn a_difference_in_an_envelope_names_its_call() {
    let mut chain = Chain::new(&[("a0".to_owned(), 5000, vec![]), ("a1".to_owned(), 0, vec![])]);
    let mut trial = begin(&mut chain, "faulty/marrow-v2-mint");
    let calls = chain.enclose(Some("x"), &[1, 4242, 2].map(|amount| transfer("a0", "a1", amount)));
    chain.finalize(chain.propose(0, Vec::new(), calls).block);
    let (block, receipts, parent) = chain.history.last().unwrap();
    trial.shadow(parent, block.clone(), &Default::default());
    while trial.is_shadowing() {
        trial.shadow_some().unwrap();
    }
    assert!(trial.log().objection().unwrap().contains(&format!("transaction {} of block 3", receipts[1].id)));
    assert_eq!(trial.coverage().findings, 1);
}

#[test]
fn one_undeclared_difference_names_its_payment_and_spreads_to_no_other() {
    for (name, kind) in [("mint", "fails: "), ("mint-declared", "header.original.available-diverges")] {
        let mut chain = Chain::new(&[("a0".to_owned(), 5000, vec![]), ("a1".to_owned(), 0, vec![])]);
        let mut trial = begin(&mut chain, &format!("faulty/marrow-v2-{name}"));
        // The last two would end otherwise after the candidate's version of the second.
        let calls = [("a0", "a1", 1), ("a0", "a1", 4242), ("a0", "a1", 1000), ("a1", "a0", 4000)];
        shadow(&mut trial, &mut chain, &calls.map(|(from, to, amount)| transfer(from, to, amount)));
        let id = chain.history.last().unwrap().1[1].id;
        assert!(trial.log().objection().unwrap().contains(&format!("transaction {id} of block 3")));
        assert!(
            kinds(&trial)[0].starts_with(kind) && trial.coverage().findings == 1,
            "{:?}",
            trial.log().findings
        );
    }
}

#[test]
fn a_member_provokes_no_difference_by_added_calls_or_by_a_mended_bug() {
    let mut chain = Chain::new(&accounts(3, 1));
    let mut trial = begin(&mut chain, "marrow-v2");
    let early = [
        json!({"nonsense": {}}),
        json!({"issue": {"currency": "USD", "to": "a0", "amount": "1"}}),
        json!({"transfer": {"from": "a0", "to": "a1", "amount": "1", "currency": "MRW"}}),
        json!({"transfer": {"from": "a0", "to": "a1", "amount": "1", "currency": "USD"}}),
    ];
    shadow(&mut trial, &mut chain, &early);
    assert_eq!((kinds(&trial), trial.coverage().skipped_calls), (vec![], 4));

    for (running, amount) in [("trap-transfer", 1), ("mint", 4242)] {
        let mut chain = Chain::new(&[("a0".to_owned(), 5000, vec![]), ("a1".to_owned(), 0, vec![])]);
        chain.prepare(&format!("faulty/marrow-v2-{running}"));
        chain.sweep();
        let mut trial = begin(&mut chain, "marrow-v2.1");
        convert_all(&mut trial, &chain);
        shadow(&mut trial, &mut chain, &[transfer("a0", "a1", amount), place_hold("a0", 1, 1)]);
        let TrialCoverage { items, calls, skipped_calls, findings, .. } = trial.coverage();
        assert_eq!([items, calls, skipped_calls, findings], [2, 1, 1, 0], "{running}");
    }
}

/// Shadows one call of a module whose error quotes the block, after an edit of its schema's text.
fn with_varying_error(edit: impl FnOnce(&mut Value)) -> Trial {
    let mut module = code("faulty/marrow-v2-clock");
    let described = stepwise_inspect::describe(&module).unwrap().unwrap();
    let (mut section, mut description) = (Vec::new(), json!(described));
    stepwise_inspect::embed(&mut section, &described);
    module.truncate(module.len() - section.len());
    edit(&mut description);
    if let Ok(description) = stepwise_inspect::Description::from_json(description.to_string().as_bytes()) {
        stepwise_inspect::embed(&mut module, &description);
    }
    let mut chain = Chain::new(&accounts(1, 0));
    chain.decide(Action::Upgrade(Upgrade::new(stepwise_types::Hash::of(&module), 60, 2)));
    chain.govern(vec![Message::Upload(module)]);
    let mut trial = new_trial(&chain);
    shadow(&mut trial, &mut chain, &[json!({"open": {"account": "when"}})]);
    trial
}

#[test]
fn a_difference_blocks_unless_it_is_declared_or_cannot_be() {
    let accepting = |kind: &str| {
        with_varying_error(|it| {
            it["expectations"]["changes"] = json!({"from": ["marrow-v1"], "accept": [kind]})
        })
    };
    assert_eq!(kinds(&accepting("fails: block {} at {}")), [""; 0]);
    for other in ["fails: block", "block {} at {}", "fails: block {} at"] {
        assert!(accepting(other).log().objection().is_some(), "{other}");
    }
    let without_schema = with_varying_error(|it| *it = Value::Null);
    assert_eq!(
        (kinds(&without_schema), without_schema.log().objection()),
        (vec!["fails: block 3 at 12000"], None)
    );
}

#[test]
fn a_trial_goes_on_from_its_stored_log_while_the_ledger_changes() {
    let mut chain = Chain::on_v2(&accounts(12_000, 8000));
    let mut trial = begin(&mut chain, "marrow-v3");
    trial.convert_some(&chain.state).unwrap();
    let (stored, before) = (trial.log().encode(), trial.log().coverage);
    assert!(before.items > 0 && before.percent() < 50, "{before}");
    let mut trial = Trial::resume(&chain.state, Log::decode(&stored).unwrap()).unwrap();
    for hold in 0.. {
        if trial.coverage().complete {
            break;
        }
        chain.block(0, &[release_hold("a0", hold), place_hold("a0", 9000 + hold, 1)]);
        trial.convert_some(&chain.state).unwrap();
    }
    assert_eq!((trial.coverage().items, kinds(&trial)), (20_000, vec![]));
    for at in 0..stored.len() {
        let mut damaged = stored.clone();
        damaged[at] ^= 1;
        assert_eq!(Log::decode(&damaged), None);
    }
}

#[test]
fn a_report_waits_for_the_full_trial_however_near_the_lock_height_is() {
    let complete = TrialCoverage { complete: true, ..Default::default() };
    let coverages = [TrialCoverage::default(), complete, TrialCoverage { blocks: 20, ..complete }];
    for (protocol, skip_trial, early) in
        [(4, false, [false, true, true]), (3, false, [false, false, true]), (4, true, [true; 3])]
    {
        let mut chain = Chain::on_protocol(protocol, &accounts(1, 0));
        authorize(&mut chain, "marrow-v2", |terms| Upgrade { skip_trial, ..terms });
        let last = chain.state.system().pending.as_ref().unwrap().deadline - 1;
        for (height, expected) in [(last - 20, early), (last, [skip_trial, true, true])] {
            chain.idle_until(height);
            assert_eq!(coverages.map(|it| notice::is_time_to_report(&chain.state, it)), expected);
        }
    }
}

#[test]
fn a_call_that_waits_for_a_confirmation_blocks_no_upgrade() {
    let mut chain = Chain::new(&accounts(3, 0));
    chain.prepare_as("faulty/marrow-v2-lossy", Mode::Provisional);
    chain.sweep();
    let mut trial = begin(&mut chain, "marrow-v3");
    shadow(&mut trial, &mut chain, &[transfer("a1", "a2", 1000 - 777)]);
    assert_eq!((kinds(&trial), trial.coverage().skipped_calls), (vec![], 1));
}

#[test]
fn a_member_cannot_keep_an_earlier_module_from_coming_back() {
    let mut chain = Chain::on_v2(&accounts(3, 0));
    chain.prepare("marrow-v2.1");
    chain.block(0, &[]);
    let mut trial = begin(&mut chain, "marrow-v2");
    shadow(&mut trial, &mut chain, &[json!({"batch": {"transfers": [transfer("a1", "a2", 1)["transfer"]]}})]);
    assert_eq!(trial.log().objection(), None);
    assert_eq!(trial.coverage().findings, 1, "operators still see the difference");
}

#[test]
fn a_member_cannot_keep_out_a_module_that_protocol_4_replaced() {
    let mut chain = Chain::on_protocol(4, &accounts(3, 0));
    for module in ["marrow-v2", "marrow-v2.1"] {
        chain.prepare(module);
        chain.block(u32::MAX, &[]);
    }
    let mut trial = begin(&mut chain, "marrow-v2");
    shadow(&mut trial, &mut chain, &[json!({"batch": {"transfers": [transfer("a1", "a2", 1)["transfer"]]}})]);
    assert_eq!(trial.log().objection(), None);
}

#[test]
fn protocol_4_keeps_no_sign_of_whether_earlier_rules_ran_or_lapsed() {
    let roots = [0, 4].map(|ready| {
        let mut chain = Chain::on_protocol(4, &accounts(3, 0));
        chain.prepare("marrow-v2");
        chain.sweep();
        authorize(&mut chain, "faulty/marrow-v2-logic", |terms| terms);
        let pending = chain.state.system().pending.clone().unwrap();
        assert_eq!(chain.govern(chain.ready_for(pending.sequence, 0..ready)), usize::from(ready));
        chain.idle_until(pending.upgrade.height);
        assert_eq!(chain.state.system().code_hash == pending.upgrade.code_hash, ready > 0);
        chain.prepare("marrow-v2.1");
        chain.block(0, &[]);
        chain.state.header().state_root()
    });
    assert_eq!(roots[0], roots[1]);
}

#[test]
fn a_module_that_has_only_lapsed_is_no_rollback() {
    let mut chain = Chain::on_v2(&accounts(3, 0));
    for _ in 0..2 {
        let mut trial = begin(&mut chain, "faulty/marrow-v2-trap-transfer");
        shadow(&mut trial, &mut chain, &[transfer("a1", "a2", 1)]);
        assert!(trial.log().objection().is_some());
        chain.idle_until(chain.state.height() + 60);
    }
}

#[test]
fn calls_on_a_large_account_take_a_bounded_part_of_the_shadow_run() {
    let pieces = [40, 80].map(|calls| {
        let mut chain = Chain::on_v2(&accounts(2, 1000));
        let mut trial = begin(&mut chain, "marrow-v3");
        assert_eq!(chain.block(0, &vec![transfer("a0", "a1", 1); calls]).len(), calls);
        let (block, _, parent) = chain.history.last().unwrap();
        trial.shadow(parent, block.clone(), &Default::default());
        let pieces = (1..).find(|_| trial.shadow_some().map(|()| !trial.is_shadowing()).unwrap()).unwrap();
        let coverage = trial.coverage();
        assert!(coverage.calls > 0 && coverage.calls + coverage.skipped_calls == calls as u64, "{coverage}");
        pieces
    });
    assert!(pieces[1] <= pieces[0] + 1, "{pieces:?}");
}

#[test]
fn the_trial_checks_the_invariants_of_a_large_account() {
    let mut chain = Chain::on_v2(&accounts(1, 3000));
    let mut trial = begin(&mut chain, "faulty/marrow-v3-half");
    convert_all(&mut trial, &chain);
    assert!(trial.log().objection().is_some());
    assert!(kinds(&trial).iter().all(|kind| kind.starts_with("invariant.")), "{:?}", kinds(&trial));
}

/// A chain of `tally` with a position for each owner, and the trial of `next` on it.
fn tally_trial(next: &Tally) -> (Chain, Trial) {
    let (mut chain, code) =
        (Chain::of_code(&Tally { needs: true, ..Tally::new(1, &[POSITION]) }.code()), next.code());
    tally::opening().chunks(70).for_each(|calls| drop(chain.block(0, calls)));
    chain.decide(Action::Upgrade(Upgrade::new(stepwise_types::Hash::of(&code), 60, next.layout)));
    assert_eq!(chain.govern(vec![Message::Upload(code)]), 1);
    let trial = new_trial(&chain);
    (chain, trial)
}

#[test]
fn the_shadow_reads_carried_registers_judges_guards_and_skips_calls_on_new_ones() {
    let (mut chain, mut trial) =
        tally_trial(&Tally { needs: true, cells_trap: 9, ..Tally::new(2, &[BY_OWNER, POSITION]) });
    let observe = |index| json!({"observe": {"account": "a1", "owner": 1, "index": index}});
    let pay = |floor| json!({"pay": {"account": "a9", "to": "a2", "amount": 400, "floor": floor}});
    shadow(&mut trial, &mut chain, &[observe(false), pay(u32::MAX), pay(0)]);
    assert_eq!((trial.coverage().calls, kinds(&trial)), (3, vec![]));
    shadow(&mut trial, &mut chain, &[observe(true), json!({"edit": {"account": "a1", "tag": 9}})]);
    assert_eq!(trial.coverage().skipped_calls, 1);
    assert!(kinds(&trial)[0].starts_with("fails: cells: the runtime trapped"), "{:?}", kinds(&trial));
}

#[test]
fn the_full_trial_finds_a_conversion_that_changes_a_carried_sum() {
    let (chain, mut trial) = tally_trial(&Tally { conversion_steals: 1, ..Tally::new(2, &[POSITION]) });
    convert_all(&mut trial, &chain);
    assert!(trial.log().objection().unwrap().contains("a register that is carried on"));
}

#[test]
fn rules_that_count_a_register_in_another_way_fail_the_sample_and_the_full_trial() {
    let (chain, mut trial) = tally_trial(&Tally::new(1, &[POSITION]).rules());
    convert_all(&mut trial, &chain);
    for objection in [chain.state.trial().unwrap(), trial.log().objection()] {
        assert!(objection.unwrap().contains("other cells"));
    }
}

fn on_v3() -> Chain {
    let mut chain = Chain::on_v2(&accounts(3, 0));
    chain.prepare("marrow-v3");
    chain.sweep();
    chain
}

#[test]
fn a_declared_refusal_may_come_before_an_older_one() {
    let mut chain = on_v3();
    let (mut trial, open) = (begin(&mut chain, "marrow-v4"), json!({"open": {"account": "a\tb"}}));
    shadow(&mut trial, &mut chain, &[open.clone(), open]);
    assert_eq!((trial.coverage().calls, trial.log().objection()), (2, None));
}

#[test]
fn the_shadow_repeats_scheduled_calls() {
    let (mut chain, time_ms) = (on_v3(), 1_800_000_000_000);
    chain.prepare("marrow-v4");
    chain.sweep();
    chain
        .block(0, &[json!({"place_hold": {"account": "a1", "hold": 1, "amount": 0, "expires_ms": time_ms}})]);
    let mut trial = begin(&mut chain, "marrow-jobs");

    let (draft, share) = (chain.state.draft().unwrap(), Some(DueShare::of_weight(0)));
    let limits = (&(|| true) as _, share);
    let made =
        draft.propose_with_late(1, time_ms, Vec::new(), Vec::new(), std::iter::empty(), limits).unwrap();
    trial.shadow(&chain.state, made.block, &made.applied.receipts.postings);
    trial.shadow_some().unwrap();
    assert_eq!((trial.coverage().calls, trial.log().objection()), (1, None));
}

#[test]
fn validators_object_to_a_return_that_changes_a_field() {
    for (name, objects) in
        [("faulty/marrow-v2-mirrored", true), ("marrow-v2", false), ("marrow-v2-recoded", false)]
    {
        let mut chain = Chain::on_protocol(4, &accounts(50, 50));
        chain.prepare_as(name, Mode::Provisional);
        chain.block(0, &[]);
        let calls = [json!({"open": {"account": "new"}}), place_hold("a0", 99, 1)];
        chain.block(0, &calls[..if objects { 1 } else { 2 }]);
        let terms = chain.state.system().provisional().unwrap().terms(chain.state.height() + 60);
        assert_eq!(chain.decide(Action::Upgrade(terms)), None);
        assert!(notice::has_trial(&chain.state), "{name}");
        assert!(notice::is_time_to_report(&chain.state, TrialCoverage::default()), "a return never waits");
        let mut trial = new_trial(&chain);
        shadow(&mut trial, &mut chain, &[json!({"open": {"account": "new"}})]);
        convert_all(&mut trial, &chain);
        assert_eq!(kinds(&trial), Vec::from_iter(objects.then_some("header.owner")), "{name}");
        assert_eq!(trial.log().objection().is_some_and(|it| it.contains(r#"account "new""#)), objects);
    }
}

#[test]
fn validators_object_to_a_return_that_garbles_a_record_written_after_their_full_trial() {
    for (name, objects) in [("faulty/marrow-v2-mirrored", true), ("marrow-v2", false)] {
        let mut chain = Chain::on_protocol(4, &accounts(3, 0));
        chain.prepare_as(name, Mode::Provisional);
        chain.block(0, &[]);
        let terms = chain.state.system().provisional().unwrap().terms(chain.state.height() + 60);
        assert_eq!(chain.decide(Action::Upgrade(terms)), None);
        let mut trial = new_trial(&chain);
        convert_all(&mut trial, &chain);
        assert_eq!(trial.log().objection(), None, "{name}");
        shadow(&mut trial, &mut chain, &[json!({"open": {"account": "new"}})]);
        assert_eq!((trial.coverage().calls, trial.log().objection().is_some()), (1, objects), "{name}");
    }
}

#[test]
fn a_repair_is_tried_on_the_parked_items() {
    for (broken, repair, objects) in [
        ("v2-trap-one", "faulty/marrow-v2-repair", false),
        ("v2-trap-one", "faulty/marrow-v2-loop-one", false),
        ("v2-trap-one", "faulty/marrow-v2-lossy", true),
        ("v3-trap-one", "faulty/marrow-v3-repair", false),
        ("v3-trap-one", "faulty/marrow-v3-half", true),
    ] {
        let mut accounts = accounts(3, 3000);
        accounts[0].2.push(MARK);
        let mut chain = chain_before(broken, &accounts);
        chain.prepare(&format!("faulty/marrow-{broken}"));
        chain.sweep();
        assert_eq!(chain.state.parked().count(), 1, "{broken}");
        authorize(&mut chain, repair, |terms| terms);
        let objection = stepwise_trial::objection_to_repair(&chain.state).unwrap();
        assert_eq!(
            objection.as_ref().is_some_and(|it| it.contains(r#"account "a0""#)),
            objects,
            "{repair}: {objection:?}"
        );
    }
}

#[test]
fn validators_object_to_a_way_back_on_which_a_field_could_change_unseen() {
    // No row shows the counts of holds. In the shipped module an invariant says that they repeat the entries.
    let (shipped, mut section) = (code("marrow-v4"), Vec::new());
    let description = stepwise_inspect::describe(&shipped).unwrap().unwrap();
    stepwise_inspect::embed(&mut section, &description);
    let bare = shipped.strip_suffix(&section[..]).unwrap().to_vec();
    let (mut json, mut free) = (serde_json::to_value(description).unwrap(), bare.clone());
    json["expectations"]["invariants"].as_object_mut().unwrap().remove("header.hold_counts").unwrap();
    let description = stepwise_inspect::Description::from_json(json.to_string().as_bytes()).unwrap();
    stepwise_inspect::embed(&mut free, &description);

    for (code, mode, objection) in [
        (&shipped, Mode::Provisional, None),
        (&free, Mode::Final, None),
        (&free, Mode::Provisional, Some("`header.hold_counts")),
        (&bare, Mode::Provisional, Some("no schema")),
    ] {
        let mut chain = on_v3();
        let terms = Upgrade::new(stepwise_types::Hash::of(code), chain.state.height() + 60, 4);
        assert_eq!(chain.decide(Action::Upgrade(Upgrade { mode, ..terms })), None);
        assert_eq!(chain.govern(vec![Message::Upload(code.clone())]), 1);
        let found = new_trial(&chain).log().objection();
        assert_eq!(found.is_some(), objection.is_some(), "{found:?}");
        assert!(found.iter().zip(objection).all(|(found, words)| found.contains(words)), "{found:?}");
    }
}

#[test]
fn validators_object_to_a_way_back_under_a_protocol_that_compares_no_rows() {
    let mut chain = Chain::on_protocol(4, &accounts(3, 0));
    authorize(&mut chain, "faulty/marrow-v2-mirrored", |terms| Upgrade { mode: Mode::Provisional, ..terms });
    assert_eq!(kinds(&new_trial(&chain)), ["return-unchecked"]);
}

#[test]
fn a_return_garbles_no_record_that_is_written_after_its_lock_height() {
    let mut chain = Chain::on_protocol(4, &accounts(3, 0));
    chain.prepare_as("faulty/marrow-v2-mirrored", Mode::Provisional);
    chain.block(0, &[]);
    // Validators of this release move a chain to the newest protocol.
    let (sequence, height) = (chain.state.system().ballots.sequence, chain.state.height() + 10);
    let raise = ProtocolChange { protocol: stepwise_types::Protocol::newest(), height, leave_behind: false };
    assert_eq!(chain.decide(Action::Protocol(raise)), None);
    chain.govern(chain.ready_for(sequence, 0..4));
    chain.idle_until(height);
    let terms = chain.state.system().provisional().unwrap().terms(chain.state.height() + 60);
    assert_eq!(chain.decide(Action::Upgrade(terms)), None);
    let pending = chain.state.system().pending.clone().unwrap();
    chain.govern(chain.ready_for(pending.sequence, 0..4));
    chain.idle_until(pending.deadline);
    chain.block(0, &[json!({"open": {"account": "new"}})]);
    let owner = |chain: &Chain| {
        let answer = chain.state.query(r#"{"account": {"account": "new"}}"#).unwrap();
        serde_json::from_str::<Value>(&answer).unwrap()["owner"].take()
    };
    let before = owner(&chain);
    chain.idle_until(terms.height);
    assert_eq!(owner(&chain), before, "a return garbles a late record");
}

#[test]
fn each_bad_item_among_many_sound_ones_is_found_once() {
    for name in ["marrow-v2-trap-one", "marrow-v2-lose-cent", "marrow-v3-trap-one", "marrow-v3-lose-cent"] {
        let mut accounts = accounts(6000, 1500);
        for (at, (_, _, holds)) in accounts.iter_mut().enumerate().skip(1) {
            holds.extend((0..at % 4).map(|hold| if at % 100 == 3 && hold == 1 { MARK } else { 5 }));
        }
        let items: usize = accounts.iter().map(|(_, _, holds)| 1 + holds.len()).sum();
        let mut chain = chain_before(name, &accounts);
        let mut trial = begin(&mut chain, &format!("faulty/{name}"));
        convert_all(&mut trial, &chain);
        assert_eq!((trial.coverage().items, trial.coverage().findings), (items as u64, 60), "{name}");
    }
}

#[test]
fn a_heavier_module_and_a_larger_ledger_need_a_longer_notice() {
    let [small, large] = [10, 20_000].map(|count| Chain::new(&accounts(count, 0)).state);
    let time = notice::time_for_trial;
    assert!(time(&small, 0) < time(&large, 0) && time(&large, 0) < time(&large, 1 << 30));
    let params = large.params();
    assert!(notice::blocks_for(time(&large, 1 << 40), params) > notice::blocks_for_trial(&large));
    assert!(notice::blocks_for_trial(&small) > params.lead_blocks);
}

#[test]
fn a_fold_and_a_new_register_need_a_longer_notice() {
    let manifest = |name: String| stepwise_vm::check(&code(&name)).unwrap();
    let pairs = [("v1", "v2"), ("v2", "v3"), ("v3", "v4"), ("v4", "v4")];
    let kinds = pairs.map(|(old, new)| {
        notice::kind_of(&manifest(format!("marrow-{old}")), &manifest(format!("marrow-{new}")))
    });
    assert_eq!(
        kinds,
        [UpgradeKind::Records, UpgradeKind::Fold, UpgradeKind::Registers, UpgradeKind::Records]
    );

    let state = Chain::new(&accounts(20_000, 0)).state;
    let [records, fold, registers, _] = kinds.map(|kind| notice::time_until_staged(&state, 0, kind));
    assert!(notice::time_for_trial(&state, 0) < records && records < fold && fold < registers);
}

#[test]
fn a_validator_that_is_behind_is_not_ready_and_takes_its_word_back_before_the_lock_height() {
    let mut chain = Chain::new(&accounts(3, 0));
    let mut trial = begin(&mut chain, "marrow-v2");
    convert_all(&mut trial, &chain);
    shadow(&mut trial, &mut chain, &[transfer("a1", "a2", 1)]);
    let reports =
        |trial: &Trial, chain: &Chain| [false, true].map(|it| notice::report(&chain.state, trial.log(), it));
    assert_eq!(reports(&trial, &chain), [Report::Ready, Report::Ready]);

    let deadline = chain.state.system().pending.as_ref().unwrap().deadline;
    chain.idle_until(deadline - 10);
    assert_eq!(reports(&trial, &chain), [Report::Nothing, Report::Nothing]);
    chain.idle_until(deadline - 2);
    assert!(matches!(reports(&trial, &chain), [Report::Nothing, Report::Objection(_)]));

    let waiting = chain.history.iter().filter(|it| Some(it.0.header.height) > trial.log().shadowed);
    for (block, _, parent) in Vec::from_iter(waiting) {
        trial.shadow(parent, block.clone(), &Default::default());
    }
    finish(&mut trial);
    assert_eq!(reports(&trial, &chain), [Report::Ready, Report::Ready]);
    assert!(trial.coverage().has_every_call());
}

/// A trial that has just ended a late block, whose second transfer shows a difference.
fn after_a_late_block() -> (Chain, Trial) {
    let mut chain = Chain::new(&[("a0".to_owned(), 50_000, vec![]), ("a1".to_owned(), 0, vec![])]);
    assert_eq!(chain.decide(Action::BlockWeight(400_000_000)), None);
    let mut trial = begin(&mut chain, "faulty/marrow-v2-mint");
    convert_all(&mut trial, &chain);
    let mut calls = vec![transfer("a0", "a1", 1); 300];
    (calls[1], calls[3]) = (transfer("a0", "a1", 4242), place_hold("a0", 1, 1));
    assert_eq!(chain.block(0, &calls).len(), 300);
    let (block, _, parent) = chain.history.last().unwrap();
    trial.shadow(parent, block.clone(), &Default::default());
    compared_in_a_hurry(&mut trial, &mut chain);
    (chain, trial)
}

#[test]
#[should_panic(expected = "known issue: a late validator is ready on a sample of the common calls")]
fn known_issue_a_validator_that_has_put_off_a_wrong_call_is_not_ready() {
    let (chain, trial) = after_a_late_block();
    let report = notice::report(&chain.state, trial.log(), false);
    assert!(
        report != Report::Ready,
        "known issue: a late validator is ready on a sample of the common calls"
    );
}

#[test]
fn a_late_block_has_its_rare_calls_compared_at_once_and_the_rest_in_idle_time() {
    let (_, mut trial) = after_a_late_block();
    // Those are the hold and every other transfer.
    let TrialCoverage { calls, uncompared_calls, findings, .. } = trial.coverage();
    assert_eq!([calls, uncompared_calls, findings], [151, 149, 0]);
    finish(&mut trial);
    assert!(trial.coverage().has_every_call() && trial.log().objection().is_some());
    assert_eq!((trial.coverage().calls, trial.coverage().skipped_calls), (300, 0));
}

/// Repeats a block that has waited long, and gives the calls that it has compared at once.
fn compared_in_a_hurry(trial: &mut Trial, chain: &mut Chain) -> u64 {
    chain.idle_until(chain.state.height() + 3);
    trial.keep_up_with(&chain.state);
    while trial.coverage().blocks == 0 {
        trial.shadow_some().unwrap();
    }
    trial.coverage().calls
}

#[test]
fn a_late_block_has_a_sample_of_each_of_two_kinds_that_alternate() {
    let mut chain = Chain::new(&[("a0".to_owned(), 5_000_000, vec![]), ("a1".to_owned(), 0, vec![])]);
    assert_eq!(chain.decide(Action::BlockWeight(400_000_000)), None);
    let mut trial = begin(&mut chain, "faulty/marrow-v2-mint");
    convert_all(&mut trial, &chain);
    let calls = Vec::from_iter((0..300).flat_map(|at| [place_hold("a0", at, 1), transfer("a0", "a1", 4242)]));
    assert_eq!(chain.block(0, &calls).len(), 600);
    let (block, _, parent) = chain.history.last().unwrap();
    trial.shadow(parent, block.clone(), &Default::default());
    assert_eq!(compared_in_a_hurry(&mut trial, &mut chain), 300);
    assert!(trial.log().objection().is_some());
}

#[test]
fn a_restart_forgets_no_block_that_waits_for_a_count() {
    let mut chain = Chain::of_code(&code("faulty/depot"));
    let open = |at: usize| json!({"enrol": {"account": format!("a{at}"), "country": "DE"}});
    chain.block(0, &Vec::from_iter((0..21).map(open)));
    let mut trial = authorize_code(&mut chain, code("faulty/depot-2-waits"), 2);
    convert_all(&mut trial, &chain);
    chain.block(0, &[json!({"set_limit": {"account": "a1", "limit": "5"}})]);
    let (block, _, parent) = chain.history.last().unwrap();
    trial.shadow(parent, block.clone(), &Default::default());
    trial.shadow_some().unwrap();
    assert_eq!(notice::report(&chain.state, trial.log(), false), Report::Nothing);

    let mut trial = Trial::resume(&chain.state, Log::decode(&trial.log().encode()).unwrap()).unwrap();
    trial.shadow_some().unwrap();
    assert_eq!(notice::report(&chain.state, trial.log(), false), Report::Nothing);
    assert_eq!(trial.log().shadowed, Some(parent.height()));
    trial.shadow(&chain.state, block.clone(), &Default::default());
    finish(&mut trial);
    assert_eq!((kinds(&trial), trial.log().awaits_count), (vec!["header.limit-diverges"], None));
}

#[test]
fn a_block_without_its_parent_state_is_compared_and_counts_as_skipped() {
    let mut chain = Chain::new(&[("a0".to_owned(), 50_000, vec![]), ("a1".to_owned(), 0, vec![])]);
    let mut trial = begin(&mut chain, "faulty/marrow-v2-mint");
    chain.block(0, &[transfer("a0", "a1", 4242)]);
    trial.shadow(&chain.state, chain.history.last().unwrap().0.clone(), &Default::default());
    finish(&mut trial);
    assert!(trial.log().objection().is_some() && !trial.coverage().has_every_call());
}

#[test]
fn a_members_heavy_calls_hide_no_call_of_another_kind() {
    let mut chain = Chain::on_v2(&accounts(2, 1000));
    let mut trial = begin(&mut chain, "marrow-v3");
    shadow(&mut trial, &mut chain, &vec![transfer("a0", "a1", 1); 40]);
    let alone = trial.coverage();
    assert!(alone.uncompared_calls > 0 && alone.uncompared_calls == alone.skipped_calls, "{alone}");
    shadow(
        &mut trial,
        &mut chain,
        &[vec![transfer("a0", "a1", 1); 40], vec![release_hold("a0", 7)]].concat(),
    );
    assert_eq!(trial.coverage().calls, 2 * alone.calls + 1);
    assert_eq!(Log::decode(&trial.log().encode()).unwrap().coverage, trial.coverage());
}

fn authorize_code(chain: &mut Chain, code: Vec<u8>, layout: u16) -> Trial {
    let terms = Upgrade::new(stepwise_types::Hash::of(&code), chain.state.height() + 60, layout);
    assert_eq!(chain.decide(Action::Upgrade(terms)), None);
    assert_eq!(chain.govern(vec![Message::Upload(code)]), 1);
    new_trial(chain)
}

#[test]
fn a_call_that_reads_a_new_register_is_compared_with_its_count_at_that_call() {
    let open = |at: usize| json!({"enrol": {"account": format!("a{at}"), "country": "DE"}});
    let limit = || json!({"set_limit": {"account": "a1", "limit": "5"}});
    // The module drops the limit once the owner has over 20 accounts.
    for blocks in [vec![vec![open(20), limit()]], vec![vec![open(20)], vec![limit()]]] {
        let mut chain = Chain::of_code(&code("faulty/depot"));
        chain.block(0, &Vec::from_iter((0..20).map(open)));
        let mut trial = authorize_code(&mut chain, code("faulty/depot-2-waits"), 2);
        shadow(&mut trial, &mut chain, &[limit()]);
        let TrialCoverage { calls, skipped_calls, uncompared_calls, findings, .. } = trial.coverage();
        assert_eq!([calls, skipped_calls, uncompared_calls, findings], [1, 0, 0, 0]);
        blocks.iter().for_each(|calls| shadow(&mut trial, &mut chain, calls));
        assert_eq!(kinds(&trial), ["header.limit-diverges"]);
        assert!(trial.log().objection().is_some());
    }
}

#[test]
fn a_schedule_that_is_built_anew_keeps_the_times_of_stored_and_of_written_records() {
    let pledge = |id: usize, note: &str| json!({"pledge": {"account": "a0", "pledge": id.to_string(), "units": "0", "for_ms": 86_400_000, "note": note}});
    for (name, expected) in [("depot-2-relisted", None), ("depot-2-early", Some("schedule.expiry"))] {
        for (others, is_stored) in [(0, false), (0, true), (1100, true)] {
            let mut chain = Chain::of_code(&code("faulty/depot"));
            chain.block(0, &[json!({"enrol": {"account": "a0", "country": "DE"}})]);
            let stored =
                (0..others).map(|id| pledge(id, "loan")).chain(is_stored.then(|| pledge(others, "repo")));
            for calls in Vec::from_iter(stored).chunks(50) {
                assert_eq!(chain.block(0, calls).len(), calls.len());
            }
            let mut trial = authorize_code(&mut chain, code(&format!("faulty/{name}")), 2);
            convert_all(&mut trial, &chain);
            if !is_stored {
                shadow(&mut trial, &mut chain, &[pledge(0, "repo")]);
            }
            assert_eq!(kinds(&trial), Vec::from_iter(expected), "{name} among {others}");
            assert_eq!(trial.log().objection().is_some(), expected.is_some());
        }
    }
}

#[test]
fn the_fold_of_a_large_account_is_held_to_every_declaration() {
    let module = code("marrow-v3");
    let (described, mut section) = (stepwise_inspect::describe(&module).unwrap().unwrap(), Vec::new());
    stepwise_inspect::embed(&mut section, &described);
    let lost = r#"old.currency.trim() + "\0" + (if old.amount == 424242 { key + key } else { key })"#;
    for (place, declared, kind) in [
        ("/expectations/conversion/entry_key", json!(lost), "entry-gone"),
        (
            "/expectations/conversion/added_count",
            json!("old_entries.count(|it| it.amount == 424242)"),
            "entry-added",
        ),
        (
            "/expectations/conversion/values",
            json!({"header.money": "old", "header.hold_counts": "[]"}),
            "header.hold_counts",
        ),
    ] {
        let (mut json, mut code) = (json!(described), module.strip_suffix(&section[..]).unwrap().to_vec());
        *json.pointer_mut(place).unwrap() = declared;
        let description = stepwise_inspect::Description::from_json(json.to_string().as_bytes()).unwrap();
        stepwise_inspect::embed(&mut code, &description);
        let mut accounts = accounts(1, 3000);
        accounts[0].2[5] = MARK;
        let mut chain = Chain::on_v2(&accounts);
        let mut trial = authorize_code(&mut chain, code, 3);
        convert_all(&mut trial, &chain);
        assert!(
            kinds(&trial).contains(&kind) && trial.log().objection().is_some(),
            "{:?}",
            trial.log().findings
        );
    }
}

#[test]
fn a_fold_that_gives_an_entry_only_with_the_next_passes_in_parts() {
    let mut chain = Chain::on_v2(&accounts(1, 3000));
    let mut trial = begin(&mut chain, "faulty/marrow-v3-split");
    convert_all(&mut trial, &chain);
    assert_eq!(kinds(&trial), [""; 0]);
}

#[test]
fn only_a_validator_whose_report_no_quorum_counts_on_puts_off_its_shadow_run() {
    let mut chain = Chain::new(&accounts(1, 0));
    authorize(&mut chain, "marrow-v2", |terms| terms);
    let sequence = chain.state.system().pending.as_ref().unwrap().sequence;
    for (ready, putting_off) in [(0..2, 0), (2..3, 1), (3..4, 0)] {
        chain.govern(chain.ready_for(sequence, ready));
        let validators = chain.state.epoch().validators.iter();
        assert_eq!(
            validators.filter(|it| notice::may_put_off_shadow(&chain.state, Some(it.identity))).count(),
            putting_off
        );
    }
}

#[test]
#[should_panic(expected = "known issue: a call on a giant account stays uncompared")]
fn known_issue_a_call_on_a_giant_account_is_compared_in_a_fold() {
    let mut chain = Chain::on_v2(&accounts(2, 17_000));
    let mut trial = begin(&mut chain, "marrow-v3");
    shadow(&mut trial, &mut chain, &[release_hold("a0", 7)]);
    assert!(trial.coverage().has_every_call(), "known issue: a call on a giant account stays uncompared");
}

#[test]
#[should_panic(expected = "known issue: a motion need not name the module that it replaces")]
fn known_issue_an_upgrade_that_names_no_replaced_module_is_refused() {
    let mut chain = Chain::new(&accounts(1, 0));
    let refusal = chain.decide(Action::Upgrade(Upgrade { replaces: None, ..chain.terms("marrow-v2") }));
    assert!(refusal.is_some(), "known issue: a motion need not name the module that it replaces");
}
