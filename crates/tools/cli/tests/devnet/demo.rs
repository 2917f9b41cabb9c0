//! The main job from start to finish.

use crate::harness::{BLOCK_TIME, count, eventually, run, signal, start};
use serde_json::{Value, json};
use std::{fs, path::Path};

fn assert_migrated(report: &Value, least: u64) {
    let items = &report["items"];
    assert_eq!(report["offline_root_matches"], true);
    assert_eq!([&items["parked"], &items["remaining"]], [0, 0]);
    assert_eq!(
        count(&items["total"]),
        count(&items["swept"]) + count(&items["on_access"]) + count(&items["deleted"])
    );
    assert!(count(&items["total"]) >= least, "{items}");
    assert_eq!(report["writes"]["final"], report["writes"]["submitted"]);
    assert!(count(&report["reads"]["checked"]) > 0 && count(&report["other_currency_writes"]) > 0);
}

fn is_empty(dir: &Path) -> bool {
    fs::read_dir(dir).unwrap().next().is_none()
}

#[test]
fn the_demo_proves_a_migration_and_leaves_nothing_behind() {
    let dir = tempfile::tempdir().unwrap();
    let line = format!(
        "demo --accounts 2000 --rate 100 --block-time {BLOCK_TIME} --items-per-block 400 --scratch ."
    );
    let report = start(dir.path(), &line).wait().sound_report();
    assert_migrated(&report, 2000);
    assert!(count(&report["finish_height"]) >= count(&report["enactment_height"]) + 5);
    assert!(count(&report["items"]["on_access"]) > 0 && count(&report["writes"]["failed"]) > 0);
    let fields = "/migration_seconds /block_ms/p50 /block_ms/p99 /block_ms/max /over_budget_blocks /writes/refused \
        /finality_ms/before_p99 /finality_ms/during_p99 /reads/refused /peak_rss_bytes /peak_disk_bytes";
    for field in fields.split_whitespace() {
        assert!(report.pointer(field).is_some_and(Value::is_number), "{field} is missing");
    }
    assert!(is_empty(dir.path()));
}

#[test]
fn the_demo_runs_on_an_imported_file_with_some_or_none_of_the_owners_keys() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    run(dir, "keys new --count 2 --out ours");
    run(dir, "keys new --count 1 --out theirs");
    let public = ["ours", "theirs"]
        .map(|name| fs::read_to_string(dir.join(name).join("public.txt")).unwrap())
        .concat();
    let owners: Vec<&str> = public.lines().collect();
    let mut rows = String::new();
    for number in 0..300_u64 {
        let account = format!(" Kö\"nto\\{number}");
        let hold = json!({"account": account, "hold": i64::MAX as u64 - number, "amount": number + 1, "memo": "a\nb"});
        let balance = [0, 7, 1_000_000, i64::MAX - 400][number as usize % 4].to_string();
        let header = json!({"account": account, "owner": owners[number as usize % 3], "balance": balance});
        rows += &format!("{hold}\n{header}\n");
    }
    fs::write(dir.join("rows.jsonl"), rows).unwrap();
    run(dir, "genesis import rows.jsonl --out genesis");

    for (keys, caveat) in [("--keys ours", "only some accounts"), ("", "own no account")] {
        let line =
            format!("demo --genesis genesis {keys} --rate 100 --block-time {BLOCK_TIME} --scratch scratch");
        let report = start(dir, &line).wait().sound_report();
        assert_migrated(&report, 600);
        assert!(report["notes"].to_string().contains(caveat), "{}", report["notes"]);
    }
}

#[test]
fn an_interrupted_or_killed_demo_leaves_no_node_running() {
    for how in ["INT", "KILL"] {
        let dir = tempfile::tempdir().unwrap();
        let mut demo = start(
            dir.path(),
            &format!("demo --accounts 100 --rate 10 --block-time {BLOCK_TIME} --scratch ."),
        );
        demo.wait_for("Traffic is flowing");
        let folder = fs::read_dir(dir.path()).unwrap().next().unwrap().unwrap().path();
        let devnet = stepwise_lab::network::Devnet::open(&folder).unwrap();
        assert_eq!(devnet.running().unwrap().len(), 4);
        signal(demo.0.id().into(), how);
        assert_ne!(demo.wait().code, Some(0));
        if how == "INT" {
            assert!(is_empty(dir.path()));
            assert!(!devnet.nodes.iter().any(|node| signal(node.pid.unwrap().into(), "0")));
        } else {
            eventually("the orphans to end", || devnet.running().unwrap().is_empty().then_some(()));
        }
    }
}
