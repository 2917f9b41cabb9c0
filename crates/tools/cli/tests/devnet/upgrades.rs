//! One network through every shipped runtime, under checked load and faults.

use crate::harness::{Network, Running, count, eventually, own_address, signal};
use serde_json::Value;
use std::time::Duration;
use stepwise_client::Client;
use stepwise_types::{Phase, api::Status};

/// The busiest account has a tenth as many holds, which makes it large on any machine.
const ACCOUNTS: u64 = 45_000;

/// Enacts a runtime while `paused` stands still, and gives H.
fn upgrade(network: &Network, runtime: &str, options: &str, paused: usize) -> u64 {
    network.code(runtime);
    let height =
        count(&network.run(&format!("devnet upgrade --dir net --code code.wasm {options}"))["height"]);
    network.status_when(0, "the lock-in", |status| status.height + 2 >= height);
    signal(network.pid(paused), "STOP");
    network.status_when(0, "the enactment", |status| status.height >= height);
    signal(network.pid(paused), "CONT");
    network.status_when(paused, "it to catch up", |status| status.height >= height);
    eventually("it to be ready", || network.ask(paused, async |client| client.ready().await).ok());
    height
}

fn finished(network: &Network) -> Status {
    network.status_when(0, "the finish", |status| status.migration.progress.phase == Phase::Finished)
}

fn verify(network: &Network, snapshot: &str, node: &str) -> Value {
    let audit = network.run(&format!("verify --snapshot {snapshot} --node {node}"));
    assert_eq!([&audit["passed"], &audit["offline_root_matches"]], [true, true]);
    audit
}

#[test]
fn neither_a_stale_node_nor_another_homes_follower_gives_a_pass() {
    let network = Network::up(50);
    upgrade(&network, "marrow-v2", "", 1);
    let end =
        network.status_when(0, "the finish", |status| status.migration.progress.phase == Phase::Finished);
    network.status_when(0, "later blocks", |status| status.height > end.height + 3);
    let (api, upstream, chain_id) = (own_address(), network.api(0), end.chain_id);
    for home in ["first", "second"] {
        network.run(&format!(
            "node follow --home {home} --upstream {upstream} --chain-id {chain_id} --api {api}"
        ));
    }
    let _first = network.start("node --home first");
    eventually("the first", || {
        (network.start("node ready --home first").wait().code == Some(0)).then_some(())
    });
    let ready = network.start("node ready --home second").wait();
    assert!(ready.code == Some(3) && ready.json.to_string().contains("another node"), "{}", ready.json);

    (1..4).for_each(|node| assert!(signal(network.pid(node), "KILL")));
    eventually("it to go stale", || network.ask(0, async |client| client.governance().await).err());
    let line = format!("verify --snapshot genesis --node {},{}", network.api(0), network.api(1));
    let stale = network.start(&line).wait();
    assert!(
        stale.code == Some(3) && stale.json["problems"].to_string().contains("--until"),
        "{}",
        stale.json
    );
    assert!(stale.json["warnings"].to_string().contains(network.api(1)), "{}", stale.json);
    network.run(&format!("{line} --until {}", end.height));
}

/// Starts a follower, from the genesis folder if it is an archive, and waits until it has `status`'s block.
fn follow(network: &Network, home: &str, is_archive: bool, status: &Status) -> (Running, String) {
    let api = own_address();
    let (upstream, chain_id, archive) =
        (network.api(0), status.chain_id, if is_archive { "--archive" } else { "" });
    network.run(&format!(
        "node follow --home {home} --upstream {upstream} --chain-id {chain_id} --api {api} {archive}"
    ));
    if is_archive {
        network.run(&format!("snapshot restore genesis --home {home}"));
    }
    let (follower, url) = (network.start(&format!("node --home {home}")), format!("http://{api}"));
    let ask = async |_| Client::new(&url).unwrap().status().await.ok();
    let own = eventually("the follower", || network.ask(0, ask).filter(|own| own.height >= status.height));
    let theirs =
        network.ask(0, async |client| client.block(own.height, Duration::from_secs(60)).await).unwrap();
    assert_eq!((own.state_root, own.layout), (theirs.state_root, 3));
    (follower, url)
}

#[test]
fn a_network_goes_through_v2_new_rules_and_a_fold_and_newcomers_follow_it() {
    let network = Network::up(ACCOUNTS);
    let load = network.load();
    let save = |name: &str| network.run(&format!("snapshot save --node {} --out {name}", network.api(0)));

    let v2 = upgrade(&network, "marrow-v2", "", 1);
    finished(&network);
    assert_eq!(verify(&network, "genesis", network.api(1))["enactment_height"], v2);

    save("before-rules");
    let rules = upgrade(&network, "marrow-v2.1", "", 2);
    assert_eq!(verify(&network, "before-rules", network.api(2))["upgrades"][0]["height"], rules);

    // Traffic has the busiest account converted even while the sweep barely moves.
    save("before-v3");
    let v3 = upgrade(&network, "marrow-v3", "--steps-per-block 1 --items-per-block 10", 3);
    signal(network.pid(1), "KILL");
    network
        .status_when(0, "the busiest account", |status| status.migration.progress.on_access > ACCOUNTS / 10);
    let _restarted = network.start("node --home net/node1");
    let back = network.status_when(1, "it to serve again", |_| true);
    assert_eq!(back.migration.progress.phase, Phase::Migrating);
    network.run("devnet pace --dir net --items-per-block 20000");
    let last = finished(&network);
    assert_eq!(verify(&network, "before-v3", network.api(1))["enactment_height"], v3);

    let report = load.finish();
    assert_eq!(report["writes"]["final"], report["writes"]["submitted"]);
    for node in [0, 2, 3] {
        let home = network.path().join(format!("net/node{node}"));
        assert_eq!(stepwise_home::running_pid(&home).unwrap().map(u64::from), Some(network.pid(node)));
    }

    let _newcomer = follow(&network, "newcomer", false, &last);
    let (_archive, url) = follow(&network, "archive", true, &last);
    let audit = verify(&network, "genesis", &url);
    let heights = audit["upgrades"].as_array().unwrap().iter().map(|upgrade| count(&upgrade["height"]));
    assert_eq!(Vec::from_iter(heights), [v2, rules, v3]);
    for height in [v2, v3] {
        verify(&network, &format!("archive/archive/{}", height - 1), &url);
    }
}

#[test]
fn a_load_that_begins_before_a_large_account_is_converted_checks_everything() {
    let network = Network::up(ACCOUNTS);
    upgrade(&network, "marrow-v2", "", 1);
    finished(&network);
    upgrade(&network, "marrow-v3", "--steps-per-block 1 --items-per-block 10", 1);
    network.run(&format!("snapshot save --node {} --out mid-fold", network.api(0)));
    let converted = |status: &Status| status.migration.progress.on_access + status.migration.progress.swept;
    assert!(converted(&network.status_when(0, "a status", |_| true)) < ACCOUNTS / 10);

    let mut load = network.start("load --dir net --snapshot mid-fold --rate 100 --until-finished");
    load.wait_for("block ");
    network.status_when(0, "the busiest account", |status| converted(status) > ACCOUNTS / 10);
    network.run("devnet pace --dir net --items-per-block 20000");
    let report = load.wait().sound_report();
    assert!(report["finality_ms"]["giant_during_p99"].is_number(), "no call met the busiest account");
}
