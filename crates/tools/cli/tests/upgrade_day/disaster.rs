//! Founding a new chain on what is left of one, as `docs/operate/disaster-recovery.md` says.

use crate::{
    harness::{Network, count, eventually, run, signal, start},
    runbook::{blocks, shell},
};
use serde_json::Value;
use std::{fs, path::Path};
use stepwise_types::Phase;

fn rows(dir: &Path, snapshot: &str) -> Vec<String> {
    let rows = run(dir, &format!("export --snapshot {snapshot}"));
    let mut rows: Vec<_> = rows.as_array().unwrap().iter().map(Value::to_string).collect();
    rows.sort();
    rows
}

/// Stops the old node if a command fails.
const CLEANUP: &str = "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n";

#[test]
fn the_page_carries_a_ledger_from_the_middle_of_a_migration_to_a_new_chain() {
    follow_the_page(|commands| commands);
}

/// One vote record cannot rule out a block that the other three made final.
#[test]
fn with_one_disk_left_the_page_needs_a_loss_to_be_accepted_and_still_loses_nothing() {
    let network = follow_the_page(|commands| {
        let unaccepted =
            "stepwise genesis from-snapshot last --out stale --node $NODES 2>refusal || [ $? = 3 ]";
        [
            ("rm -r net/node2", "rm -r net/node1 net/node2"),
            ("-om2", "-om1"),
            ("in net/node0 net/node1;", "in net/node0;"),
            ("kill $(jobs -p)", &format!("{unaccepted}\nkill $(jobs -p)")),
        ]
        .iter()
        .fold(commands, |commands, (old, new)| {
            assert!(commands.contains(old), "the page lacks `{old}`");
            commands.replace(old, new)
        })
    });
    let first = count(&network.run("snapshot status last")["height"]) + 1;
    let refusal = fs::read_to_string(network.path().join("refusal")).unwrap();
    let at_stake = refusal.split("may be lost from block ").nth(1).and_then(|rest| rest.split(' ').next());
    assert!(at_stake.and_then(|height| height.parse().ok()) >= Some(first), "{refusal}");
}

/// Runs the page's commands, after `adapt` has had those between the setup and the founding.
fn follow_the_page(adapt: impl FnOnce(String) -> String) -> Network {
    let page = blocks(include_str!("../../../../../docs/operate/disaster-recovery.md"));
    let [setup, recovery @ .., founding] = &page[..] else { panic!("the page has no commands") };
    let network = Network::with_genesis(|dir| shell(dir, setup));
    let load = network.load();
    network.outcome_of(0);
    network.status_when(0, "converted items", |status| status.migration.progress.on_access > 0);
    load.finish();
    let served = network.status_when(0, "a status", |_| true);
    // A node that is stopped between a certificate and its block rightly makes the page's command refuse.
    // So the chain stops first, and node 1 stays to give node 0 any such block.
    assert!([2, 3].iter().all(|node| signal(network.pid(*node), "KILL")));
    eventually("the end of the chain", || {
        let word = network.ask(0, async |client| client.testimony().await).ok()?;
        (word.is_stopped && !word.may_know_more && word.known_height == word.height()).then_some(())
    });
    shell(network.path(), &(CLEANUP.to_owned() + &adapt(recovery.concat())));
    let log = fs::read_to_string(network.path().join("shell.log")).unwrap();
    let backup = count(&network.run("snapshot status nightly")["height"]);
    assert!(log.contains(&format!("the snapshot is at height {backup}, and ")), "{log}");
    assert!(!network.path().join("stale").exists());

    let [last, successor] = ["last", "successor"].map(|name| network.run(&format!("snapshot status {name}")));
    assert!(count(&last["height"]) >= served.height && last["migration"]["phase"] == "migrating");
    assert_eq!((&successor["code_hash"], &successor["layout"]), (&last["code_hash"], &2.into()));
    assert_eq!(rows(network.path(), "successor"), rows(network.path(), "last"));

    // The harness stops the devnet in `net`.
    let in_place = founding.replace("--dir new", "--dir net").replace("net/keys", "old/keys");
    shell(network.path(), &format!("mv net old\n{in_place}"));
    let report = network.start("load --dir net --snapshot successor --rate 100 --duration 2s").wait();
    assert!(count(&report.sound_report()["writes"]["final"]) > 0);
    network
}

#[test]
fn a_final_block_that_only_a_consensus_folder_holds_rules_out_the_snapshot() {
    let network = Network::up(100);
    network.status_when(0, "a block", |status| status.height > 0);
    network.run("devnet down --dir net");
    shell(network.path(), "mkdir early; cp -a net/node0/state net/node0/history early");
    network.run("devnet up --dir net");
    let height = network.status_when(0, "a status", |_| true).height;
    network.status_when(0, "later blocks", |status| status.height > height + 3);
    let height =
        count(&network.run(&format!("snapshot save --node {} --out last", network.api(0)))["height"]);
    network.status_when(0, "later blocks", |status| status.height > height + 3);
    network.run("devnet down --dir net");
    shell(network.path(), "rm -r net/node0/state net/node0/history; mv early/* net/node0");

    let found =
        |options: &str| start(network.path(), &format!("genesis from-snapshot last {options}")).wait();
    let stopped = found("--out new --home net/node0");
    assert!(stopped.code == Some(3) && stopped.stderr.contains("consensus folder"), "{}", stopped.stderr);
    let accepted = found("--out lossy --home net/node0 --accept-loss");
    assert!(accepted.code == Some(0) && accepted.stderr.contains("Payments may be lost"));

    // It is refused at every moment of the node's start, whether or not the node can apply those blocks.
    let _node = network.start("node --home net/node0");
    eventually("the later block to be named", || {
        let running = found(&format!("--out new --node {}", network.api(0)));
        assert!(running.code != Some(0) && !network.path().join("new").exists());
        running.stderr.contains("would revert payments").then_some(())
    });
}

#[test]
fn a_parked_item_needs_a_repair_and_a_stopped_home_rules_out_an_older_snapshot() {
    let network = Network::up(3000);
    let save = |name| network.run(&format!("snapshot save --node {} --out {name}", network.api(0)));
    network.code("faulty/marrow-v2-fail-all");
    network.upgrade("devnet upgrade --dir net --code code.wasm --skip-trial");
    network.status_when(0, "parked items", |status| status.migration.progress.phase == Phase::Paused);
    let height = count(&save("stuck")["height"]);
    network.status_when(1, "a later block", |status| status.height > height);
    network.run("devnet down --dir net");

    let unchecked = start(network.path(), "genesis from-snapshot stuck --out new").wait();
    let at_stake = format!("payments may be lost from block {} on", height + 1);
    assert!(unchecked.code == Some(3) && unchecked.stderr.contains(&at_stake), "{}", unchecked.stderr);
    let refusal = |options: &str| {
        let line = format!("genesis from-snapshot stuck --out new --accept-loss {options}");
        let ended = start(network.path(), &line).wait();
        assert!(!network.path().join("new").exists());
        (ended.code, ended.stderr)
    };
    assert!(matches!(refusal(""), (Some(1), text) if text.contains("give a repair with --code")));
    network.code("faulty/marrow-v2-repair");
    let older = refusal("--code code.wasm --home net/node1");
    assert!(matches!(older, (Some(3), text) if text.contains("would revert payments")));
    shell(network.path(), "rm -r net/node1/state net/node1/history");
    let unreadable = refusal("--code code.wasm --home net/node1");
    assert!(matches!(unreadable, (Some(1), text) if text.contains("holds no block that can be read")));

    let founded = network.run("genesis from-snapshot stuck --out new --code code.wasm --accept-loss");
    let migrated = network.run("migrate --snapshot genesis --code code.wasm --out migrated");
    assert_eq!(founded["ledger_root"], migrated["ledger_root"]);
    // The same accounts, code and members still found another chain.
    let chain_id = |name| network.run(&format!("snapshot status {name}"))["chain_id"].clone();
    assert_ne!(chain_id("new"), chain_id("migrated"));
    let again = network.run("genesis from-snapshot new --out again --accept-loss");
    assert_eq!(again["ledger_root"], founded["ledger_root"]);
}
