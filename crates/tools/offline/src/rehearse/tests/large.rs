//! An account that is too large for memory gets the same verdict as one that is not.

use super::*;
use crate::{
    ledger::{
        large::{Large, large_accounts},
        scan::{Unit, account, scan_units},
    },
    migrate::rivals::{Rivals, Verdict},
};

/// Two ledgers that differ only in the length of their memos, each at layouts 1 and 2. One of the holds is marked.
fn twins() -> [(Ledger, PathBuf); 2] {
    [1, 5000].map(|length| {
        let account =
            |id| format!("{{\"account\":\"{id}\",\"owner\":\"{}\",\"balance\":9999999}}\n", key(1).public());
        let hold = |n| {
            let (amount, memo) = (if n == 200 { 424_242 } else { 5 }, "m".repeat(length));
            format!("{{\"account\":\"a\",\"hold\":{n},\"amount\":{amount},\"memo\":\"{memo}\"}}\n")
        };
        let ledger = Ledger::import(String::from_iter(
            ["a", "b", "c"].map(account).into_iter().chain((0..300).map(hold)),
        ))
        .unwrap();
        assert_eq!(large_accounts(ledger.state().tree()).unwrap().len(), usize::from(length > 1));
        let v2 = ledger.root.path().join("v2");
        assert!(migrate(&ledger.path, MARROW_V2, Default::default(), &v2).unwrap().passed);
        (ledger, v2)
    })
}

#[test]
fn a_large_account_gets_every_check() {
    let twins = twins();
    for name in [
        "marrow-v2",
        "marrow-v3",
        "faulty/marrow-v2-lossy",
        "faulty/marrow-v2-trap-one",
        "faulty/marrow-v3-key-zero",
        "faulty/marrow-v3-same-key",
        "faulty/marrow-v3-split",
        "faulty/marrow-v3-wrong",
    ] {
        let [small, large] = twins.each_ref().map(|(ledger, v2)| {
            let snapshot = if name.contains("v3") { v2 } else { &ledger.path };
            let rate = u64::from(!name.contains("faulty"));
            let it = rehearse(snapshot, &module(name), &RehearseOptions { rate, ..options() }).unwrap();
            assert!(it.passed || rate == 0, "{name}: {it}");
            let lists = [
                it.different_fields,
                it.different_rows,
                it.different_answers,
                it.broken_invariants,
                it.conversion.failing,
            ];
            (
                it.passed,
                it.offline_root_matches,
                it.records_compared,
                it.reads.refused,
                it.changes,
                lists.map(|found| found.count),
            )
        });
        assert_eq!(small, large, "{name}");
    }
}

#[test]
fn two_folds_of_a_large_account_are_compared_in_parts_with_the_same_differences() {
    let [_, (_ledger, v2)] = twins();
    let (before, right) = (open(&v2), crate::compile(&module("marrow-v3-correction")).unwrap());
    let wrong = module("faulty/marrow-v3-wrong");
    let enacted = before.read_by(&wrong, std::slice::from_ref(&wrong)).unwrap();
    let (_, rivals) = Rivals::of(&enacted, &right).unwrap().unwrap();
    let (tree, mut converters, mut compared) = (before.tree(), rivals.converters().unwrap(), 0);
    let differences = |verdict| {
        let Verdict::Differs(results) = verdict else { panic!("the two folds differ") };
        results.differences().collect::<Result<Vec<_>, _>>()
    };
    let most_items = |units: Vec<Unit>| Ok(units.iter().map(Unit::len).max().unwrap_or(0));
    scan_units(tree, true, most_items, |large, items| {
        assert!(items <= 1, "a batch holds the large account");
        if let Some(key) = large {
            let whole = differences(converters.compare(&account(tree, "a")?.unwrap())?)?;
            assert_eq!(differences(converters.compare_large(&Large::open(tree, key)?)?)?, whole);
            compared += 1;
        }
        Ok(())
    })
    .unwrap();
    assert_eq!(compared, 1);
}
