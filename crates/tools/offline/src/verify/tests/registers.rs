use super::*;
use crate::{
    Format,
    fixture::{exported, open},
    migrate::{changes, one_shot::recount},
};
use serde_json::{Value, json};
use stepwise_fixtures::tally::*;
use stepwise_state::Range;
use stepwise_types::{
    BlockTimeChange, MemberKeys,
    governance::{Ceiling, Mode},
};

fn send(chain: &mut Chain, calls: &[Value]) {
    chain.waiting = calls.iter().rev().map(Value::to_string).collect();
    chain.block(Vec::new());
}

fn opened(registers: &[u8]) -> Chain {
    let mut chain = Chain::of_code(&Tally::new(1, registers).code());
    send(&mut chain, &opening());
    chain
}

/// Enacts a module, and changes some old records before the sweep reaches them.
fn enact(chain: &mut Chain, module: &Tally, mode: Mode) {
    let number = chain.authorize_as(&module.code(), mode) % 4;
    let calls = [
        json!({"edit": {"account": "a40", "owner": number}}),
        json!({"hold": {"account": "a0", "hold": number, "amount": 0}}),
    ];
    send(chain, &calls);
}

fn giving() -> Tally {
    Tally { gives: true, ..Tally::new(2, &[BY_OWNER, POSITION, BY_AMOUNT, OWED, DUST]) }
}

#[tokio::test(flavor = "multi_thread")]
async fn registers_that_are_built_repaired_carried_returned_from_and_retired_equal_their_recount() {
    let (mut chain, fold) = (opened(&[BY_OWNER]), Tally { folds: true, ..Tally::new(3, &[POSITION, DUST]) });
    for (module, mode) in [
        (Tally { cells_trap: 1, ..giving() }, Mode::Final),
        (giving(), Mode::Final),
        (fold.clone(), Mode::Final),
        (Tally::new(4, &[BY_OWNER, POSITION, DUST]), Mode::Provisional),
        (fold, Mode::Return),
    ] {
        enact(&mut chain, &module, mode);
        chain.sweep();
    }
    send(&mut chain, &[json!({"collect": {"account": "a1", "key": 2, "extra": 0}})]);
    let accepted = ["no-schema", "account.cash", "exported-account.record"].map(String::from).into();
    let audit = verify(&chain.ledger.path, vec![chain.node()], &VerifyOptions { accepted, ..pinned(&chain) })
        .await
        .unwrap();
    assert!(audit.passed && audit.migrations.len() == 4, "{audit}");
    assert!(
        audit.migrations.iter().all(|it| it.money.as_ref().unwrap().unexplained().count() == 0),
        "{audit}"
    );

    let (tree, logic) = (chain.state.tree(), Logic::of(&chain.state).unwrap());
    let wrong = tree.apply(Range::Cells, vec![(vec![POSITION, 1], Some(vec![7]))]).unwrap();
    assert_ne!(wrong.ledger_root(), tree.ledger_root());
    assert_eq!(recount(&wrong, &logic, None).unwrap().0, tree.ledger_root());
}

#[test]
fn a_recount_of_what_calls_changed_equals_one_of_all_items_and_trusts_no_cell() {
    let mut chain = opened(&[BY_OWNER]);
    enact(&mut chain, &giving(), Mode::Final);
    chain.sweep();
    let (built, logic) = (chain.state.tree().clone(), Logic::of(&chain.state).unwrap());
    let calls = [
        json!({"edit": {"account": "a40", "owner": 3}}),
        json!({"hold": {"account": "a0", "hold": 9, "amount": 1}}),
        json!({"collect": {"account": "a1", "key": 2, "extra": 0}}),
    ];
    send(&mut chain, &calls);
    let (tree, money) = (chain.state.tree(), recount(&built, &logic, None).unwrap().1);
    let of = |tree| changes::recount((&built, &money), tree, &logic, None).unwrap();
    let (found, (root, after)) = (of(tree).unwrap(), recount(tree, &logic, None).unwrap());
    assert!(found.root == root && built.root(Range::Cells) != tree.root(Range::Cells));
    assert!(crate::Totals { before: found.money, after }.lines().all(|it| it.before == it.after));

    let stray = tree.apply(Range::Cells, vec![(vec![POSITION, 1], Some(vec![7]))]).unwrap();
    let stale = tree.with_range_of(Range::Cells, &built);
    assert!(of(&stray).is_none() && of(&stale).is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_one_shot_migration_an_export_and_a_successor_are_the_same_from_every_block() {
    let mut chain = opened(&[BY_OWNER]);
    let migrated = chain.ledger.root.path().join("migrated");
    let accepted = ["account.cash", "exported-account.record"].map(String::from).into();
    let options = crate::MigrateOptions { accepted, ..Default::default() };
    let report = crate::migrate(&chain.save().await, &giving().code(), options, &migrated).unwrap();
    let rows = exported(&open(&migrated), Format::JsonLines);
    assert!(
        rows.contains(r#"{"pot":"dust","key":"02","asset":"TLY","bucket":"available","amount":"56"}"#),
        "{rows}"
    );
    let cash: u32 = (500..500 + ACCOUNTS).sum::<u32>() - 180;
    assert!(
        report.conversion.totals.lines().any(|it| it.bucket == "available" && it.after == cash.to_string()),
        "{report}"
    );
    let retiring = crate::migrate(
        &migrated,
        &Tally::new(3, &[]).code(),
        Default::default(),
        &migrated.with_extension("3"),
    );
    assert!(retiring.unwrap_err().to_string().contains("still has money"));

    chain.authorize(&giving().code());
    chain.decide(Action::Pace(Ceiling { items: Some(20), steps: Some(1) }));
    let mut merging = 0;
    while let Some(migration) = chain.state.system().open_migration() {
        merging += u32::from(migration.is_filing());
        let is_near = (1..=20).contains(&migration.progress.remaining);
        if is_near {
            chain.decide(Action::Pace(Ceiling { items: Some(2), steps: None }));
        } else {
            chain.block(Vec::new());
        }
        let (snapshot, out) = (chain.save().await, migrated.with_extension(chain.state.height().to_string()));
        let snapshot = stepwise_chain::Snapshot::open(&snapshot, crate::runtimes()).unwrap();
        assert_eq!(exported(snapshot.state(), Format::JsonLines), rows);
        assert_eq!(
            Some(crate::from_snapshot(&snapshot, None, &Default::default(), &out).unwrap().ledger_root),
            report.ledger_root
        );
    }
    assert!(merging > 2);
    assert_eq!(Some(chain.state.header().ledger_root), report.ledger_root);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successor_has_the_cells_that_its_own_code_defines() {
    let mut chain = opened(&[POSITION]);
    enact(&mut chain, &Tally::new(1, &[POSITION]).rules(), Mode::Final);
    let (snapshot, out) = (chain.save().await, chain.ledger.root.path().join("successor"));
    let snapshot = stepwise_chain::Snapshot::open(&snapshot, crate::runtimes()).unwrap();
    let report = crate::from_snapshot(&snapshot, None, &Default::default(), &out).unwrap();
    let total = |key| json!({"total": {"register": POSITION, "key": key}}).to_string();
    assert_eq!(open(&out).query(&total(8)).unwrap(), chain.state.query(&total(1)).unwrap());
    assert!(report.to_string().contains("other indexes or sums"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_tool_carries_or_names_what_protocol_4_keeps() {
    use crate::Dropped::*;
    let (mut chain, root) = (opened(&[BY_OWNER]), tempfile::tempdir().unwrap());
    enact(&mut chain, &Tally::new(2, &[BY_OWNER, POSITION]), Mode::Provisional);
    chain.sweep();
    let [member, removed, new_key] = [30, 31, 32].map(|number| crate::fixture::key(number).public());
    let rotated = |member| MemberKeys { member, keys: [new_key].into() };
    chain.decide(Action::AddMembers(vec![member, removed]));
    chain.decide(Action::MemberKeys(rotated(member)));
    chain.decide(Action::MemberKeys(rotated(removed)));
    chain.decide(Action::RemoveMembers(vec![removed]));
    chain.replace_validators();
    chain.decide(Action::Hold(None));
    chain.decide(Action::BlockWeight(chain.state.system().block_weight - 1));
    let height = chain.state.height() + 50;
    chain.decide(Action::BlockTime(BlockTimeChange { height, block_time_ms: 5000 }));
    chain.block(chain.approvals(Action::Lift(None))[..1].into());

    let path = chain.save().await;
    let snapshot = stepwise_chain::Snapshot::open(&path, crate::runtimes()).unwrap();
    for name in ["successor", "migrated"] {
        let (out, code) = (root.path().join(name), Tally::new(3, &[BY_OWNER, POSITION]).code());
        let write = |drop| match name {
            "successor" => {
                let options = crate::SuccessorOptions { drop, ..Default::default() };
                crate::from_snapshot(&snapshot, None, &options, &out).map(|_| ())
            }
            _ => {
                let options = crate::MigrateOptions { drop, ..Default::default() };
                crate::migrate(&path, &code, options, &out).map(|report| assert!(report.passed, "{report}"))
            }
        };
        let all = [Changes, Motions, Weight, WayBack];
        for kept in all {
            let refusal = write(all.into_iter().filter(|it| *it != kept).collect()).unwrap_err().to_string();
            assert!(refusal.contains("--drop changes,motions,weight,way-back`"), "{refusal}");
        }
        write(all.into()).unwrap();
        let new = open(&out);
        assert_eq!(new.members(), chain.state.members());
        assert!(new.holds().all);
        assert_eq!(new.system().keyring.changed(), chain.state.system().keyring.changed());
        assert!(!new.is_member(&removed) && !new.system().keyring.signs_for(&member, &member));
        let total = json!({"total": {"register": POSITION, "key": 1}}).to_string();
        assert_eq!(new.query(&total).unwrap(), chain.state.query(&total).unwrap());
    }
    let rows = exported(&chain.state, Format::JsonLines);
    let row = rows.lines().find(|row| row.contains(&member.to_string())).unwrap();
    let refusal = crate::fixture::Ledger::import(format!("{row}\n")).map(drop).unwrap_err();
    assert!(refusal.to_string().contains("has changed its keys"), "{refusal}");
}
