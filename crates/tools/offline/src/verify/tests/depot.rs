//! Audits of a ledger that is not Marrow's.

use super::*;
use crate::fixture::{depot_account, faulty_module};
use serde_json::json;

/// A chain on `old` with marked and other accounts, whose members pay and pledge while it is upgraded to `new`.
fn upgraded(old: &str, new: &str) -> Chain {
    let accounts = (0..60).map(|at| depot_account(&format!("a{at}"), if at % 3 == 0 { "NA" } else { "DE" }));
    let pledge = |at: u32| {
        let (account, units) = (format!("a{}", at / 3), (at % 3).to_string());
        json!({"account": account, "pledge": at.to_string(), "units": units, "note": "loan"})
    };
    let rows = Vec::from_iter(accounts.chain((0..180).map(pledge)));
    let mut chain = Chain::quiet_on(Ledger::of_rows(old, &rows));
    let send = |chain: &mut Chain, pledge: &str| {
        let calls = [
            json!({"pay": {"from": "a1", "to": "a2", "cents": "5"}}),
            json!({"pledge": {"account": "a4", "pledge": pledge, "units": "7", "for_ms": 1}}),
        ];
        chain.waiting.extend(calls.map(|call| call.to_string()));
        chain.block(Vec::new());
    };
    send(&mut chain, "1000");
    chain.authorize(&faulty_module(new));
    send(&mut chain, "1001");
    chain.sweep();
    chain
}

#[tokio::test(flavor = "multi_thread")]
async fn sound_upgrades_pass() {
    for (old, new) in [
        ("depot", "depot-2"),
        ("depot", "depot-2-counts"),
        ("depot", "depot-2-reads"),
        ("depot-2", "depot-3"),
    ] {
        let audit = audit_from_genesis(&upgraded(old, new)).await;
        assert!(audit.passed && audit.offline_root_matches, "{new}: {audit}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_schedule_that_is_built_anew_must_keep_its_times() {
    for (new, is_sound) in [("depot-2-relisted", true), ("depot-2-early", false)] {
        let pledge =
            json!({"account": "a0", "pledge": "1", "units": "1", "until_ms": 1u64 << 60, "note": "repo"});
        let mut chain = Chain::quiet_on(Ledger::of_rows("depot", &[depot_account("a0", "DE"), pledge]));
        chain.authorize(&faulty_module(new));
        chain.sweep();
        let audit = audit_from_genesis(&chain).await;
        let is_named = audit.to_string().contains("schedule.expiry");
        assert_eq!((audit.passed, is_named), (is_sound, !is_sound), "{new}: {audit}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_wrong_conversion_that_a_chain_completes_fails() {
    let mut passed = Vec::new();
    for (old, mistakes) in [
        ("depot", &["depot-2-drop", "depot-2-query", "depot-2-limit", "depot-2-index"][..]),
        ("depot-2", &["depot-3-drop", "depot-3-lose-note", "depot-3-miscount"]),
    ] {
        for new in mistakes {
            passed.extend(audit_from_genesis(&upgraded(old, new)).await.passed.then_some(*new));
        }
    }
    assert_eq!(passed, [""; 0]);
}
