use super::*;
use crate::{
    Format,
    fixture::{exported, open},
    migrate::one_shot::recount,
};
use serde_json::{Value, json};
use stepwise_fixtures::tally::*;
use stepwise_state::Range;
use stepwise_types::governance::{Ceiling, Mode};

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

#[tokio::test(flavor = "multi_thread")]
async fn the_one_shot_migration_an_export_and_a_successor_are_the_same_from_every_block() {
    let mut chain = opened(&[BY_OWNER]);
    let migrated = chain.ledger.root.path().join("migrated");
    let report =
        crate::migrate(&chain.save().await, &giving().code(), Default::default(), &migrated).unwrap();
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
