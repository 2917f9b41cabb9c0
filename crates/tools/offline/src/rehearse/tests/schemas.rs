//! What a rehearsal demands of a module's schema, examples and invariants.

use super::*;
use crate::fixture::{redescribed, without_schema};
use serde_json::json;
use stepwise_engine::item::Item;
use stepwise_state::Range;

fn unaccepted(report: &Rehearsal) -> Vec<&str> {
    report.changes.iter().filter(|(_, it)| !it.accepted).map(|(kind, _)| kind.as_str()).collect()
}

fn accepting(kinds: &[&str]) -> RehearseOptions {
    RehearseOptions { accepted: kinds.iter().map(ToString::to_string).collect(), ..options() }
}

/// No row or answer shows `held`, and no example has the marked balance.
#[test]
fn one_stored_field_of_one_record_that_is_not_as_declared_fails() {
    let code = redescribed(MARROW_V2, |it| {
        let declared = "old.held + (if old.available == 424242 { 1 } else { 0 })";
        it["expectations"]["conversion"]["values"]["header.original.held"] = json!(declared);
    });
    let report = rehearse(&ledger().path, &code, &options()).unwrap();
    let [finding] = &report.different_fields.listed[..] else { panic!("{report}") };
    assert!(!report.passed && finding.account == MARKED && report.records_compared == ITEMS, "{report}");
    assert_eq!((report.changes["header.original.held"].count, report.different_rows.count), (1, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_goes_fails_the_rehearsal_and_the_audit_until_it_is_back() {
    let mut chain = Chain::new();
    for name in ["marrow-v2", "marrow-v2.1"] {
        chain.authorize(&module(name));
        chain.sweep();
    }
    let snapshot = chain.save().await;
    let report = rehearse(&snapshot, MARROW_V2, &options()).unwrap();
    assert!(!report.passed && unaccepted(&report).contains(&"call.batch-gone"), "{report}");
    assert!(rehearse(&snapshot, MARROW_V2, &accepting(&unaccepted(&report))).unwrap().passed);
    for (name, passes) in [("marrow-v2", false), ("marrow-v2.1", true)] {
        chain.authorize(&module(name));
        chain.sweep();
        let audit = crate::verify(&snapshot, vec![chain.node()], &Default::default()).await.unwrap();
        assert!(audit.passed == passes && audit.to_string().contains("call.batch-gone"), "{audit}");
    }
}

#[test]
fn a_module_without_a_schema_passes_only_if_that_is_accepted_or_it_was_shipped() {
    let (ledger, code) = (ledger(), without_schema(&faulty("repair")));
    let report = rehearse(&ledger.path, &code, &options()).unwrap();
    assert!(!report.passed && unaccepted(&report) == ["no-schema"], "{report}");
    let report = rehearse(&ledger.path, &code, &accepting(&["no-schema"])).unwrap();
    assert!(report.passed && report.not_covered.contains(&"the added call `issue`".to_owned()), "{report}");
    let report = rehearse(&ledger.path, &module("../released/0.6.0/marrow-v2"), &options()).unwrap();
    assert!(report.passed && report.records_compared == ITEMS, "{report}");
}

/// The call `issue` is new in v2, and here it gives a wrong cause for a refusal.
#[test]
fn an_added_call_that_is_not_what_its_author_meant_fails() {
    let code = reworded("the signer is not the currency's issuer", "the account is closed for this currency");
    let report = rehearse(&ledger().path, &code, &options()).unwrap();
    assert!(!report.passed && report.problems[0].contains("the account is closed"), "{report}");
}

/// The query `currency` is new in v2, and here its answer lacks a field that clients need.
#[test]
fn the_first_answer_about_the_original_currency_must_describe_cents() {
    let report = rehearse(&ledger().path, &reworded("decimals", "decimalz"), &options()).unwrap();
    assert!(!report.passed && report.problems[0].contains("decimal"), "{report}");
}

#[test]
fn every_added_call_and_query_needs_an_example() {
    let code = redescribed(MARROW_V2, |it| it["expectations"]["examples"] = json!({}));
    let report = rehearse(&ledger().path, &code, &options()).unwrap();
    for kind in ["call.add_currency-unstated", "call.issue-unstated", "query.currency-unstated"] {
        assert!(!report.passed && unaccepted(&report).contains(&kind), "{report}");
    }
}

#[test]
fn invariants_are_checked_on_every_record_before_and_after_the_traffic() {
    let broken = |invariant: &str| {
        let code = redescribed(MARROW_V2, |it| {
            it["expectations"]["invariants"]["header.original.available"] = json!(invariant)
        });
        let report = rehearse(&ledger().path, &code, &options()).unwrap();
        assert!(
            report.problems.iter().any(|it| it.starts_with("records that break an invariant")),
            "{report}"
        );
        BTreeSet::from_iter(report.broken_invariants.listed.into_iter().map(|it| it.item))
    };
    let [before, after] = ["header", "header after the traffic"].map(str::to_owned);
    // Only the marked account is in this range, even if the traffic pays it a little.
    assert_eq!(broken("header.original.available / 100000 != 4"), [before, after.clone()].into());
    assert_eq!(broken("header.original.available < 1000200"), [after].into());
}

/// After the traffic, only accounts that may have lost an invariant are read again.
#[test]
fn an_invariant_over_entries_is_checked_again_after_a_payment_or_a_hold() {
    for invariant in [
        "header.original.available + entries.len() * 0 < 1000200",
        r#"entries.all(|hold| !hold.memo.starts_with("card authorization"))"#,
    ] {
        let code =
            redescribed(MARROW_V2, |it| it["expectations"]["invariants"]["header.owner"] = json!(invariant));
        let broken = rehearse(&ledger().path, &code, &options()).unwrap().broken_invariants.listed;
        assert_eq!(
            BTreeSet::from_iter(broken.iter().map(|it| &*it.item)),
            ["header after the traffic"].into()
        );
    }
}

#[test]
fn a_fold_needs_more_reads_than_another_upgrade_and_fails_on_a_disk_that_lacks_them() {
    let (ledger, fold) = (ledger(), module("marrow-v3"));
    let v2 = ledger.root.path().join("v2");
    assert!(migrate(&ledger.path, MARROW_V2, Default::default(), &v2).unwrap().passed);
    let on = |path, code: &[u8], memory| {
        let [disk_speed, disk_reads, memory] = [125, 1, memory].map(std::num::NonZeroU64::new);
        let (disk, block_time) = (NamedDisk { disk_speed, disk_reads, memory }, Some(Duration::from_secs(6)));
        let options = RehearseOptions { disk, block_time, rate: 8, ..options() };
        rehearse(path, code, &options).unwrap()
    };
    let (plain, starved, cached) = (on(&ledger.path, MARROW_V2, 1), on(&v2, &fold, 1), on(&v2, &fold, 2));
    let waits = [&plain, &starved, &cached].map(|it| it.disk.named.as_ref().unwrap().wait_blocks);
    assert!(starved.disk.reads_per_second > 4 * plain.disk.reads_per_second.max(1), "{plain}{starved}");
    assert!(waits[0] == 0 && waits[2] == 0 && cached.disk.staged_bytes > 0, "{plain}{cached}");
    assert!(starved.problems.iter().any(|it| it.contains("payments would starve")), "{starved}");
}

/// A ledger of which the trial's first piece covers only a part, and that is compared on modules which are hastened.
#[test]
fn an_accepted_difference_in_the_last_account_alone_shows_the_validators_objection() {
    let (out, recipe) = (
        tempfile::TempDir::new().unwrap(),
        crate::Recipe { profile: crate::Profile::Standin, accounts: 6000, seed: 1 },
    );
    crate::generate(recipe, &out.path().join("v1")).unwrap();
    let (key, header) =
        crate::fixture::open(&out.path().join("v1")).tree().nth(Range::Headers, 5999).unwrap().unwrap();
    let last = Item::parse(Range::Headers, &key, &header).unwrap().account().unwrap().0;
    let code = redescribed(MARROW_V2, |it| {
        it["expectations"]["conversion"]["values"]["header.original.available"] =
            json!(format!(r#"if id == "{last}" {{ 0 }} else {{ old.available }}"#));
    });
    [MARROW_V1, &code].into_iter().for_each(|code| crate::compile(code).unwrap().hasten().unwrap());
    // Such a value no longer carries the old field over, which the review would refuse.
    let mut accepted = vec!["header.original.available".to_owned(), "header.available-gone".to_owned()];
    let calls = ["transfer", "place_hold", "release_hold"];
    accepted.extend(calls.map(|call| format!("call.{call}.writes.header.original.available-unstated")));
    let ceiling = Default::default();
    let report =
        rehearse(&out.path().join("v1"), &code, &RehearseOptions { accepted, ceiling, ..options() }).unwrap();
    assert!(report.passed && report.reads.checked > report.conversion.items, "{report}");
    assert!(report.trial.unwrap().objection.unwrap().contains("header.original.available"));
}

#[test]
fn calls_on_a_large_account_of_a_fold_are_compared() {
    let ledger = ledger_with_a_large_account();
    let v2 = ledger.root.path().join("v2");
    assert!(migrate(&ledger.path, MARROW_V2, Default::default(), &v2).unwrap().passed);
    let report = rehearse(&v2, &module("marrow-v3"), &options()).unwrap();
    assert!(report.passed && report.outcomes.compared == report.outcomes.sampled, "{report}");
}

#[test]
fn an_added_limit_needs_an_example_that_misses_it_by_one() {
    let code =
        redescribed(MARROW_V2, |it| *it = it.to_string().replace(r#"\"19\""#, r#"\"25\""#).parse().unwrap());
    let [problem] = &Review::of(MARROW_V1, &code).unwrap().problems[..] else { panic!() };
    assert_eq!(problem.kind, "error.a currency may have at most 18 decimals-limit-unstated");
}

#[test]
fn requests_near_the_examples_are_compared_and_must_keep_the_invariants() {
    let kinds = |old: &[u8], new: &[u8]| {
        Vec::from_iter(Review::of(old, new).unwrap().problems.into_iter().map(|it| it.kind))
    };
    // The planted bug needs exactly 4242.
    let old = redescribed(MARROW_V2, |it| {
        let rows =
            ["ann", "bob"].map(|id| json!({"account": id, "owner": "@ann", "balance": 9000}).to_string());
        let call = json!({"transfer": {"from": "ann", "to": "bob", "amount": "4241"}}).to_string();
        it["expectations"]["examples"]["near"] =
            json!({"rows": rows, "steps": [{"signer": "ann", "call": call}]});
    });
    assert_eq!(kinds(&old, &faulty("mint-declared")), ["call.transfer.writes.header.original.available"]);

    let new = redescribed(MARROW_V2, |it| {
        it["expectations"]["invariants"]["setting.decimals"] = json!("setting.decimals == 2");
    });
    assert_eq!(kinds(MARROW_V1, &new), ["call.add_currency-breaks-invariant"]);
}
