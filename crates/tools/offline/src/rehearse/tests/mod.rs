mod depot;
mod fit;
mod large;
mod schemas;
mod scripts;
mod way_back;

use super::*;
use crate::{
    Format, MARROW_V1, MARROW_V2, Profile, Recipe,
    fixture::{
        Chain, ITEMS, Ledger, MARKED, exported, faulty, key, ledger, ledger_with_a_large_account, module,
        older_module, open,
    },
    generate, migrate,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
};
use stepwise_types::{Hash, PublicKey, governance::Action};

/// A minute's block with few calls, so that no machine is near the budget.
fn options() -> RehearseOptions {
    RehearseOptions {
        rate: 2,
        seed: 1,
        recorded: None,
        script: None,
        threads: NonZeroUsize::new(2),
        block_time: Some(Duration::from_secs(60)),
        real_time: false,
        provisional: false,
        ceiling: Ceiling { steps: None, items: Some(150) },
        accepted: Vec::new(),
        scratch: None,
        disk: Default::default(),
    }
}

fn files(dir: &Path) -> BTreeMap<PathBuf, Hash> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| {
            if path.is_dir() {
                files(&path)
            } else {
                [(path.clone(), Hash::of(&fs::read(path).unwrap()))].into()
            }
        })
        .collect()
}

fn rehearse_faulty(name: &str) -> Rehearsal {
    let ledger = ledger();
    let report = rehearse(&ledger.path, &faulty(name), &options()).unwrap();
    assert!(!report.passed, "{name}: {report}");
    report
}

#[test]
fn good_code_passes_and_changes_no_file() {
    let ledger = ledger();
    let before = files(ledger.root.path());
    let report = rehearse(&ledger.path, MARROW_V2, &options()).unwrap();
    assert!(report.passed && report.offline_root_matches, "{report}");
    assert_eq!(files(ledger.root.path()), before);
    assert_eq!((report.items.total, report.items.done()), (ITEMS, ITEMS));
    assert!(report.blocks >= 3 && report.items.on_access > 0, "{report}");
    assert_eq!(
        (report.writes.submitted, report.writes.finalized),
        (report.blocks * 132, report.blocks * 132)
    );
    // The ceiling binds, so a slower validator needs no more blocks.
    assert_eq!((report.planning_seconds, &report.warnings[..]), (report.migration_seconds, &[][..]));
    assert_eq!((report.headroom, report.planning_traffic_percent), (Some(20.0), 100));
    assert!(report.reads.checked > ITEMS && report.writes.failed == 0, "{report}");
}

#[test]
fn without_traffic_the_root_is_that_of_migrate() {
    let ledger = ledger();
    let report = rehearse(&ledger.path, MARROW_V2, &RehearseOptions { rate: 0, ..options() }).unwrap();
    let out = ledger.root.path().join("v2");
    let migrated = migrate(&ledger.path, MARROW_V2, Default::default(), &out).unwrap();
    assert!(report.passed && migrated.passed, "{report}\n{migrated}");
    assert!(report.to_string().contains("WARNING: there was no traffic"), "{report}");
    assert_eq!((report.headroom, report.ledger_root), (None, migrated.ledger_root));
    assert_eq!(Some(open(&out).tree().ledger_root()), migrated.ledger_root);
}

/// With the headroom that avoids the warning, each call would take under a microsecond, signature included.
#[test]
fn a_costly_conversion_under_traffic_that_no_machine_carries_is_warned_of() {
    let ledger = ledger();
    let options =
        RehearseOptions { rate: MAX_RATE, block_time: Some(Duration::from_millis(50)), ..options() };
    let report = rehearse(&ledger.path, &faulty("slow"), &options).unwrap().to_string();
    assert!(report.contains("WARNING: thin headroom") && report.contains("% of this traffic"), "{report}");
}

#[test]
fn a_bug_on_one_item_is_named_by_rehearse_and_by_migrate() {
    for (name, reason) in [
        ("trap-one", "cannot convert 424242 cents"),
        ("loop-one", "out of gas"),
        ("lose-cent", "holdings: MRW available was 424242, and is 424241"),
    ] {
        let report = rehearse_faulty(name);
        let [finding] = &report.conversion.failing.listed[..] else { panic!("{report}") };
        assert!(finding.account == MARKED && finding.reason.contains(reason), "{finding}");
        assert_eq!(
            (report.items.phase, report.items.parked, report.finish_height),
            (Phase::NeedsRepair, 1, None)
        );

        let ledger = ledger();
        let out = ledger.root.path().join("v2");
        let migrated = migrate(&ledger.path, &faulty(name), Default::default(), &out).unwrap();
        assert!(!migrated.passed && !out.exists());
        assert_eq!(migrated.conversion.failing.listed, std::slice::from_ref(finding));
    }
}

#[test]
fn a_bug_on_many_items_is_counted_in_full() {
    assert_eq!(rehearse_faulty("fail-all").conversion.failing.count, ITEMS);
    assert_eq!(rehearse_faulty("swap-buckets").conversion.failing.count, 202);
}

#[test]
fn a_bug_that_keeps_the_money_shows_in_the_answers() {
    let report = rehearse_faulty("hand-over");
    assert_eq!(report.conversion.failing.count, 0);
    assert!(report.different_answers.count >= 202 && report.different_outcomes.count > 0, "{report}");
    assert!(report.different_answers.listed[0].reason.starts_with("`owner` was"), "{report}");
}

#[test]
fn intended_changes_pass_only_if_every_kind_is_accepted() {
    let ledger = ledger();
    let accepting = |kinds: &[&str]| {
        let accepted = kinds.iter().map(|kind| kind.to_string()).collect();
        rehearse(&ledger.path, &faulty("hand-over"), &RehearseOptions { accepted, ..options() }).unwrap()
    };
    let mut kinds = [
        "account.owner",
        "after-calls.owner",
        "exported-account.owner",
        "fails: the signer does not own the account",
        "header.owner",
    ];
    let report = accepting(&kinds);
    assert!(report.passed, "{report}");
    assert_eq!(report.changes["exported-account.owner"], Change { count: 202, accepted: true });
    assert_eq!(report.changes[kinds[3]].count, report.blocks * 132);
    for _ in 0..kinds.len() {
        kinds.rotate_left(1);
        // With every call left out, no account is asked for after them.
        assert_eq!(accepting(&kinds[1..]).passed, kinds[0] == "after-calls.owner", "without {}", kinds[0]);
    }
}

#[test]
fn a_rehearsal_shows_what_validators_would_object_to_whatever_it_accepts() {
    let (ledger, accepted) = (ledger(), vec!["{}".to_owned()]);
    let options = RehearseOptions { accepted, ceiling: Ceiling::default(), ..options() };
    for (code, objects) in [(MARROW_V2.to_vec(), false), (faulty("hand-over"), true)] {
        let report = rehearse(&ledger.path, &code, &options).unwrap();
        assert_eq!(report.to_string().contains("WOULD LAPSE"), objects, "{report}");
        let trial = report.trial.unwrap();
        assert_eq!(trial.objection.is_some_and(|it| it.contains("header.owner")), objects);
        assert!(trial.notice_blocks > 3, "{}", trial.notice_blocks);
    }
}

#[test]
fn a_trap_in_transfers_is_shown_with_its_message() {
    let report = rehearse_faulty("trap-transfer");
    assert_eq!(report.traps.count, report.blocks * 120);
    assert!(report.traps.listed[0].reason.contains("planted bug in transfer"), "{report}");
}

#[test]
fn traffic_that_does_not_run_fails_the_rehearsal() {
    let owner = crate::fixture::key(1).public();
    let rows =
        (0..20).map(|it| format!("{{\"account\": \"a{it}\", \"owner\": \"{owner}\", \"balance\": 0}}\n"));
    let penniless = crate::fixture::Ledger::import(String::from_iter(rows)).unwrap();
    let code = crate::fixture::module("marrow-v2");
    let report = rehearse(&penniless.path, &code, &options()).unwrap();
    let is_named = |it: &String| it.contains("the traffic does not run") && it.contains("insufficient funds");
    assert!(!report.passed && report.problems.iter().all(is_named), "{report}");
    assert!(rehearse(&penniless.path, &code, &RehearseOptions { rate: 0, ..options() }).unwrap().passed);
}

#[test]
fn code_that_does_not_fit_is_refused() {
    let ledger = ledger();
    let refusal = |code: &[u8]| rehearse(&ledger.path, code, &options()).unwrap_err().to_string();
    assert!(refusal(b"not a module").contains("the module is refused"));
    assert!(refusal(&faulty("logic")).contains("does not convert from layout 1"));
    let same =
        migrate(&ledger.path, MARROW_V1, Default::default(), &ledger.root.path().join("v1")).unwrap_err();
    assert!(same.to_string().contains("nothing to convert"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_half_migrated_snapshot_exports_migrates_and_rehearses_a_repair() {
    let mut chain = Chain::new();
    chain.authorize(&faulty("trap-one"));
    chain.block(Vec::new());
    chain.decide(Action::Pause);
    chain.decide(Action::Hold(None));
    let (snapshot, out) = (chain.save().await, chain.ledger.root.path().join("v2"));
    let refusal = migrate(&snapshot, MARROW_V2, Default::default(), &out).unwrap_err();
    assert!(refusal.to_string().contains("--drop pause`"), "{refusal}");
    let drop = vec![crate::Dropped::Pause];
    let dropping = crate::MigrateOptions { drop, ..Default::default() };
    assert!(!migrate(&snapshot, &faulty("trap-one"), dropping.clone(), &out).unwrap().passed);
    assert!(migrate(&snapshot, MARROW_V2, dropping, &out).unwrap().passed);

    // The original currency's rows are the same in both layouts, so even the parked item's matches.
    let [half, whole] = [&snapshot, &out].map(|path| exported(&open(path), Format::JsonLines));
    assert!(half == whole && half.contains(MARKED));

    let report = rehearse(&snapshot, MARROW_V2, &options()).unwrap();
    assert!(report.passed && report.items.phase == Phase::Finished, "{report}");
    assert_eq!(report.writes.refused, 0, "the suspension is lifted, so that the calls are tried");
}

#[test]
fn a_fold_reports_its_longest_wait_and_names_an_account_that_fails() {
    let ledger = ledger_with_a_large_account();
    let [v2, v3] = ["v2", "v3"].map(|name| ledger.root.path().join(name));
    assert!(migrate(&ledger.path, MARROW_V2, Default::default(), &v2).unwrap().passed);
    let report = rehearse(&v2, &module("marrow-v3"), &options()).unwrap();
    assert!(report.passed && report.offline_root_matches, "{report}");
    assert_eq!(report.longest_wait, Some(Wait { account: "a0".into(), blocks: 2 }));
    assert!(report.writes.refused + report.writes.failed == 0 && report.reads.checked > 6000, "{report}");

    let report = rehearse(&v2, &module("faulty/marrow-v3-key-zero"), &options()).unwrap();
    let [finding] = &report.conversion.failing.listed[..] else { panic!("{report}") };
    assert!(!report.passed && finding.account == "a0" && finding.reason.contains("same key"), "{report}");

    // Where a fold emits its entries makes no difference.
    let idle = rehearse(&v2, &module("faulty/marrow-v3-split"), &RehearseOptions { rate: 0, ..options() });
    let migrated = migrate(&v2, &module("marrow-v3"), Default::default(), &v3).unwrap();
    assert!(migrated.passed && migrated.ledger_root == idle.unwrap().ledger_root, "{migrated}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_from_inside_a_job_exports_and_migrates_as_if_it_were_done() {
    let mut chain = Chain::on_v2();
    chain.authorize(&module("marrow-v3"));
    let entries = |chain: &Chain| chain.state.tree().totals(stepwise_state::Range::Entries).items;
    let before = entries(&chain);
    while entries(&chain) < before + 50 {
        let mut draft = chain.state.draft().unwrap();
        draft.step().unwrap();
        chain.commit(draft.propose(1, 0, Vec::new(), Vec::new(), &|| true).unwrap(), true);
    }
    let (snapshot, out) = (chain.save().await, chain.ledger.root.path().join("v3"));
    assert!(migrate(&snapshot, &module("marrow-v3"), Default::default(), &out).unwrap().passed);
    let [half, whole] = [&snapshot, &out].map(|path| {
        let mut rows = Vec::from_iter(exported(&open(path), Format::JsonLines).lines().map(str::to_owned));
        rows.sort();
        rows
    });
    assert!(half == whole && half.len() as u64 == 202 + before);
}

#[tokio::test(flavor = "multi_thread")]
async fn recorded_blocks_are_the_traffic() {
    let mut chain = Chain::new();
    (0..2).for_each(|_| chain.block(Vec::new()));
    let options = RehearseOptions { rate: 0, recorded: Some(chain.node()), ..options() };
    let report = tokio::task::block_in_place(|| rehearse(&chain.ledger.path, MARROW_V2, &options)).unwrap();
    assert!(report.passed, "{report}");
    assert_eq!((report.writes.finalized, report.writes.failed), (66, 0));
}

#[test]
fn the_ceiling_stays_below_any_block_that_overran() {
    let cost = |(steps, total_ms)| BlockCost { steps, total_ms, ..BlockCost::default() };
    let proposed =
        |blocks: &[(u32, f64)]| ceiling(&blocks.iter().copied().map(cost).collect::<Vec<_>>(), 100.0).steps;
    assert_eq!(proposed(&[(4, 50.0), (9, 90.0), (2, 30.0)]), Some(9));
    assert_eq!(proposed(&[(4, 50.0), (9, 90.0), (7, 120.0)]), Some(6));
    assert_eq!(proposed(&[(0, 50.0)]), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn by_default_a_large_machine_stands_in_for_the_chains_validators() {
    let mut chain = Chain::new();
    chain.block(Vec::new());
    let options = RehearseOptions { threads: None, block_time: None, ..options() };
    let cores = std::thread::available_parallelism().unwrap().get();
    assert_eq!(rehearse(&chain.save().await, MARROW_V2, &options).unwrap().threads, cores.min(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fix_for_a_conversion_that_succeeds_fails_wherever_the_cursor_is() {
    let mut chain = Chain::new();
    chain.authorize(&faulty("hand-over"));
    chain.block(Vec::new());
    let snapshot = chain.save().await;
    let mut seen = std::collections::BTreeSet::new();
    while chain.state.header().migration.phase != Phase::Finished {
        chain.block(Vec::new());
        let found = crate::overruled(&chain.state, MARROW_V2).unwrap().unwrap();
        assert_eq!((found.repaired, found.converted.count, found.problem().is_some()), (0, 202, true));
        seen.insert((chain.state.header().migration.phase.is_open(), found.remaining.count > 0));
    }
    assert_eq!(seen.len(), 3, "among the headers, past them, and finished");
    let report = rehearse(&snapshot, MARROW_V2, &options()).unwrap();
    assert!(!report.passed && report.problems[0].contains("will NOT be used"), "{report}");
    assert!(
        !migrate(&snapshot, MARROW_V2, Default::default(), &chain.ledger.root.path().join("v2"))
            .unwrap()
            .passed
    );
    // With those owners no member has an account, so there can be no traffic.
    let same = rehearse(&snapshot, &faulty("hand-over"), &RehearseOptions { rate: 0, ..options() }).unwrap();
    assert!(same.passed && same.to_string().contains("repairs      0 "), "{same}");
}

#[tokio::test(flavor = "multi_thread")]
async fn running_code_that_cannot_export_a_setting_does_not_keep_its_fix_from_a_rehearsal() {
    let mut chain = Chain::on_second_protocol();
    let broken = older_module("limits-broken-export");
    chain.authorize(&broken);
    chain.decide(Action::Call(r#"{"roll_day":{"day":1}}"#.to_owned()));
    chain.sweep();
    let snapshot = chain.save().await;
    // Another block time would bring the newest protocol, which enacts neither module.
    let options = || RehearseOptions { block_time: None, accepted: vec!["no-schema".into()], ..options() };
    let report = rehearse(&snapshot, &older_module("limits-merge-bug"), &options()).unwrap();
    assert!(report.passed && report.warnings[0].contains("running code, not the new one"), "{report}");
    let report = rehearse(&snapshot, &broken, &options()).unwrap();
    assert!(!report.passed && report.problems[0].contains("the new code's `export` fails"), "{report}");
}

/// Rehearses on `quiet` empty blocks, and then one with `call`, if that is not empty.
async fn rehearse_recorded(mut chain: Chain, quiet: usize, call: &str, code: &[u8]) -> Rehearsal {
    chain.is_quiet = true;
    chain.block(Vec::new());
    let snapshot = chain.save().await;
    (0..quiet).for_each(|_| chain.block(Vec::new()));
    chain.waiting = Vec::from_iter((!call.is_empty()).then(|| call.to_owned()));
    chain.block(Vec::new());
    let options = RehearseOptions { rate: 0, recorded: Some(chain.node()), ..options() };
    tokio::task::block_in_place(|| rehearse(&snapshot, code, &options)).unwrap()
}

/// `marrow-v2` with other words of the same length in its code, and its examples as they were.
fn reworded(was: &str, is: &str) -> Vec<u8> {
    let (mut code, end) = (MARROW_V2.to_vec(), crate::fixture::schema_start(MARROW_V2));
    while let Some(start) = code[..end].windows(was.len()).position(|window| window == was.as_bytes()) {
        code[start..][..was.len()].copy_from_slice(is.as_bytes());
    }
    code
}

const OVERDRAFT: &str = r#"{"transfer":{"from":"a1","to":"a2","amount":"99999999"}}"#;
const PAYMENT: &str = r#"{"transfer":{"from":"a1","to":"a2","amount":"1"}}"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_the_host_fails_is_a_problem_even_if_the_comparison_lets_it_pass() {
    let mut chain = Chain::on_protocol(3);
    chain.is_quiet = true;
    chain.waiting.push(PAYMENT.replace(r#""1""#, r#""4242""#));
    chain.block(Vec::new());
    let run = |accepted| {
        let options = RehearseOptions { rate: 0, recorded: Some(chain.node()), accepted, ..options() };
        tokio::task::block_in_place(|| rehearse(&chain.ledger.path, &faulty("mint"), &options)).unwrap()
    };
    let report = run(run(Vec::new()).changes.into_keys().collect());
    assert!(matches!(&report.problems[..], [only] if only.contains("would create MRW")), "{report}");
    assert_eq!(
        (report.traps.count, report.different_outcomes.count, report.offline_root_matches),
        (1, 0, true)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn recorded_calls_are_compared_however_late_they_come() {
    for quiet in [1, 12] {
        let report = rehearse_recorded(Chain::new(), quiet, PAYMENT, &faulty("hand-over")).await;
        assert_eq!(report.different_outcomes.count, 1, "{report}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rehearsal_that_was_to_compare_calls_and_compared_none_fails() {
    let report = rehearse_recorded(Chain::new(), 1, "", MARROW_V2).await;
    assert!(!report.passed && report.problems[0].contains("no recorded call"), "{report}");
    let frozen = format!("account,owner,balance\na,{},5\n", "0".repeat(64));
    let report = rehearse(&Ledger::import(frozen).unwrap().path, MARROW_V2, &options()).unwrap();
    assert!(!report.passed && report.problems[0].contains("no call was compared"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn other_words_for_an_error_are_a_change() {
    let (was, is) = ("insufficient funds", "account is blocked");
    let code = reworded(was, is);
    let report = rehearse_recorded(Chain::new(), 0, OVERDRAFT, &code).await;
    assert!(!report.passed && report.changes.contains_key(&format!("error: {was} -> {is}")), "{report}");
    assert!(rehearse_recorded(Chain::new(), 0, OVERDRAFT, MARROW_V2).await.passed);
}

#[tokio::test(flavor = "multi_thread")]
async fn held_calls_are_compared() {
    let mut chain = Chain::new();
    chain.decide(Action::Hold(None));
    let report = rehearse(&chain.save().await, &faulty("hand-over"), &options()).unwrap();
    assert!(report.different_outcomes.count >= 132, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn on_the_last_block_before_an_upgrade_the_old_code_is_the_one_that_ran_it() {
    let mut chain = Chain::new();
    chain.authorize(&faulty("trap-transfer"));
    let snapshot = chain.save().await;
    let right = rehearse(&snapshot, MARROW_V2, &options()).unwrap();
    assert!(right.passed, "{right}");
    let wrong = rehearse(&snapshot, &faulty("trap-transfer"), &options()).unwrap();
    assert!(wrong.different_outcomes.count >= 120, "{wrong}");
}

#[test]
fn only_members_send() {
    let account = |n: u8| format!("a{n},{},1000000\n", [key(1).public(), PublicKey([0; 32])][n as usize % 2]);
    let ledger =
        Ledger::import("account,owner,balance\n".to_owned() + &String::from_iter((0..50).map(account)));
    let report = rehearse(&ledger.unwrap().path, MARROW_V2, &options()).unwrap();
    assert!(report.passed && report.writes.finalized == report.writes.submitted, "{report}");
}

#[test]
fn a_block_that_rewrites_a_whole_small_ledger_damages_nothing() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("genesis");
    generate(Recipe { profile: Profile::Marrow, accounts: 10, seed: 1 }, &path).unwrap();
    let options = RehearseOptions { rate: 100, ceiling: Ceiling::default(), ..options() };
    assert!(rehearse(&path, MARROW_V2, &options).unwrap().offline_root_matches);
}

/// Each account counts twice: after its conversion, and after the traffic.
#[test]
fn counts_that_a_fold_adds_must_match_its_rows() {
    let ledger = ledger();
    let v2 = ledger.root.path().join("v2");
    assert!(migrate(&ledger.path, MARROW_V2, Default::default(), &v2).unwrap().passed);
    let report = rehearse(&v2, &module("faulty/marrow-v3-half"), &options()).unwrap();
    assert!(!report.passed && report.changes["invariant.header.hold_counts"].count == 7 + 7, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_counts_of_an_account_that_a_repair_converts_must_match_its_rows() {
    let mut chain = Chain::on_v2();
    chain.authorize(&module("faulty/marrow-v3-key-zero"));
    chain.sweep();
    let snapshot = chain.save().await;
    let options = RehearseOptions { rate: 0, ..options() };
    let right = rehearse(&snapshot, &module("faulty/marrow-v3-repair"), &options).unwrap();
    assert!(right.passed, "{right}");
    let wrong = rehearse(&snapshot, &module("faulty/marrow-v3-half"), &options).unwrap();
    assert!(!wrong.passed && wrong.changes["invariant.header.hold_counts"].count == 1 + 1, "{wrong}");
}

/// The module's calls add up what each account has spent, and its conversion starts that at zero.
#[tokio::test(flavor = "multi_thread")]
async fn an_added_field_must_be_the_same_whether_calls_precede_or_follow_the_upgrade() {
    let mut chain = Chain::on_second_protocol();
    chain.block(Vec::new());
    let (snapshot, code) = (chain.save().await, older_module("limits-merge-bug"));
    let options = || RehearseOptions { block_time: None, ..options() };
    let report = rehearse(&snapshot, &code, &options()).unwrap();
    assert!(!report.passed && report.changes.contains_key("account.spent-diverges"), "{report}");
    let accepted = Vec::from_iter(report.changes.into_keys());
    assert!(
        accepted
            .iter()
            .all(|kind| kind == "no-schema" || kind.starts_with("account.") && kind.ends_with("-diverges")),
        "{accepted:?}"
    );
    let report = rehearse(&snapshot, &code, &RehearseOptions { accepted, ..options() }).unwrap();
    assert!(report.passed && report.not_covered.concat().contains("added fields [\"account."), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn another_block_time_lets_in_no_code_that_the_chains_protocol_refuses() {
    let mut chain = Chain::on_first_protocol();
    chain.block(Vec::new());
    let refusal = rehearse(&chain.save().await, &faulty("clock"), &options()).unwrap_err();
    assert!(refusal.to_string().contains("upgrade protocol"), "{refusal}");
}

#[test]
fn a_genesis_folder_takes_the_code_that_the_chain_founded_on_it_would() {
    let ledger = ledger();
    let unchecked = rehearse(&ledger.path, &module("../released/marrow-v2"), &options()).unwrap_err();
    assert!(unchecked.to_string().contains("stepwise-buckets"), "{unchecked}");
    assert!(rehearse(&ledger.path, &faulty("clock"), &options()).unwrap().passed);
}

#[test]
fn migrate_refuses_a_conversion_that_changes_every_owner() {
    let ledger = ledger();
    let out = ledger.root.path().join("v2");
    let report = migrate(&ledger.path, &faulty("hand-over"), Default::default(), &out).unwrap();
    assert!(!report.passed && !out.exists(), "{report}");
    let accepted = Vec::from_iter(report.meaning.unwrap().changes.into_keys());
    assert!(accepted.contains(&"header.owner".to_owned()), "{accepted:?}");
    let options = crate::MigrateOptions { accepted, ..Default::default() };
    assert!(migrate(&ledger.path, &faulty("hand-over"), options, &out).unwrap().passed);
}
