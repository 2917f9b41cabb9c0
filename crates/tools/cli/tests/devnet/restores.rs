//! Three of four homes that are put back, made again or moved, with the tools that operators use.

use crate::harness::{Network, Running, eventually};
use std::{fs, process::Command};

/// Runs a script once for each of the first three homes, whose name is `$node`.
fn for_three(network: &Network, script: &str) {
    let script = format!("for node in node0 node1 node2; do {script}; done");
    assert!(
        Command::new("sh").args(["-ec", &script]).current_dir(network.path()).status().unwrap().success()
    );
}

fn start(network: &Network, nodes: std::ops::Range<usize>) -> Vec<Running> {
    nodes.map(|node| network.start(&format!("node --home net/node{node}"))).collect()
}

/// Waits until a node gives this reason at `height` or above. It must not serve meanwhile.
fn refuses(network: &Network, node: usize, reason: &str, height: u64) {
    eventually(reason, || {
        let status = network.ask(node, async |client| client.node().await).ok()?;
        assert!(status.reason.is_some() || status.applied_height >= height, "it serves {status:?}");
        (status.reason?.contains(reason) && status.applied_height >= height).then_some(())
    });
}

/// Stops the network after some blocks, and gives its height and the identity of its last node.
fn run_a_while(network: &Network) -> (u64, String) {
    let height = network.status_when(3, "a status", |_| true).height;
    let status = network.status_when(3, "more blocks", |status| status.height > height + 3);
    network.run("devnet down --dir net");
    (status.height, status.node.identity.unwrap().to_string())
}

#[test]
fn a_diff_finds_damage_under_a_hash_that_is_the_nodes() {
    let network = Network::up(200);
    network.status_when(0, "a block", |status| status.height > 0);
    assert!(
        Command::new("cp")
            .args(["-r", "genesis", "copy"])
            .current_dir(network.path())
            .status()
            .unwrap()
            .success()
    );
    let diff = || network.start(&format!("snapshot diff --home copy --node {}", network.api(0))).wait();
    let intact = diff().json;
    assert!(intact["differences"].is_array() && intact["damage"].is_null(), "{intact}");
    for file in fs::read_dir(network.path().join("copy/state")).unwrap().map(|entry| entry.unwrap().path()) {
        let mut bytes = fs::read(&file).unwrap();
        if let Some(at) = bytes.windows(18).position(|window| window == b"100000000000000123") {
            bytes[at + 10] ^= 1;
            fs::write(file, bytes).unwrap();
        }
    }
    let damaged = diff();
    assert!(damaged.code == Some(3) && damaged.json["damage"].is_string(), "{}", damaged.stderr);
}

#[test]
fn a_quorum_that_is_put_back_reverts_nothing_and_says_why_it_waits() {
    for restore in [
        "rm -r net/$node; cp -a backup/$node net",
        "rm -r net/$node/*; tar -C backup -c $node | tar -C net -x",
        // A slow backup of a running home misses the mark that changes, and is put back around the one that lasts.
        "rm backup/$node/consensus/birthmarks/last*; mv net/$node/consensus/birthmarks/first* .; rm -r net/$node; \
         cp -a backup/$node net; mv first* net/$node/consensus/birthmarks",
        // A whole disk image, in which every file keeps the moment of its creation.
        "mv net/$node/consensus/birthmarks/first* marks/$node; rm -r net/$node; cp -a backup/$node net; \
         rm net/$node/consensus/birthmarks/*; mv marks/$node/* net/$node/consensus/birthmarks",
        "rm -r net/$node/state net/$node/history net/$node/consensus",
    ] {
        let network = Network::up(50);
        run_a_while(&network);
        for_three(&network, "mkdir -p backup marks/$node; cp -a net/$node backup");
        for_three(&network, "ln net/$node/consensus/birthmarks/last* marks/$node");
        network.run("devnet up --dir net");
        let (height, intact) = run_a_while(&network);
        for_three(&network, restore);
        if restore.ends_with("consensus") {
            for node in 0..3 {
                network.run(&format!("node seed --home net/node{node} --genesis genesis"));
            }
        }

        let _restored = start(&network, 0..3);
        for node in 0..3 {
            refuses(&network, node, &format!("later blocks: {intact}. "), 0);
            assert!(network.ask(node, async |client| client.ready().await).is_err());
        }
        let _intact = start(&network, 3..4);
        (0..4).for_each(|node| refuses(&network, node, "vote records", height));
    }
}

#[test]
fn copies_that_have_all_answered_stay_copies_after_a_restart() {
    let network = Network::up(50);
    let (height, _) = run_a_while(&network);
    for_three(&network, "cp -a net/$node moved; rm -r net/$node; mv moved net/$node");
    for _ in 0..2 {
        let _all = start(&network, 0..4);
        (0..4).for_each(|node| refuses(&network, node, "stop it and run `stepwise node vouch`", height));
        let is_intact = |node| network.ask(node, async |client| client.testimony().await).unwrap().is_intact;
        assert_eq!([0, 1, 2, 3].map(is_intact), [false, false, false, true]);
    }
}

#[test]
fn a_quorum_that_was_moved_goes_on_without_the_rest_once_operators_vouch_for_it() {
    let network = Network::up(50);
    let (height, _) = run_a_while(&network);
    for_three(&network, "cp -a net/$node moved; rm -r net/$node; mv moved net/$node");
    for node in 0..3 {
        network.run(&format!("node vouch --home net/node{node}"));
    }
    let _moved = start(&network, 0..3);
    network.status_when(2, "more blocks", |status| status.height > height + 3);
}

#[test]
fn a_restore_keeps_the_blocks_that_it_cannot_compare_and_spares_a_home_that_halted_on_two_histories() {
    let network = Network::up(50);
    network.status_when(3, "a block", |status| status.height > 0);
    assert!(crate::harness::signal(network.pid(3), "KILL"));
    let far =
        network.status_when(0, "a status", |_| true).height + stepwise_types::limits::EXPIRY_WINDOW + 30;
    network.status_when(0, "many blocks", |status| status.height > far);
    network.run(&format!("snapshot save --node {} --out later", network.api(0)));
    let (home, root) = (network.home(3), "01".repeat(32));
    let halt = serde_json::json!({
        "version": 1, "in_a_row": 1, "cause": "disagreement", "height": 1, "finalized_root": root, "our_root": null,
        "reason": "the validators have sealed two histories: block 1 is 00 here, and 11 in the other",
    });
    std::fs::write(home.join("halted.json"), halt.to_string()).unwrap();
    let restore = || network.start("snapshot restore later --home net/node3").wait();
    let refused = restore();
    assert!(refused.code == Some(1) && refused.stderr.contains("two histories"), "{}", refused.stderr);

    std::fs::remove_file(home.join("halted.json")).unwrap();
    let history = |path| {
        stepwise_chain::History::open_read_only(std::sync::Arc::new(stepwise_state::OsDisk::new(path)))
    };
    let before = history(home.join("history")).unwrap();
    let held = before.last().unwrap();
    let block = before.block(held).unwrap().unwrap();
    assert_eq!(restore().code, Some(0));
    assert_eq!(
        history(home.join(format!("history/until-{held}"))).unwrap().block(held).unwrap(),
        Some(block)
    );
}
