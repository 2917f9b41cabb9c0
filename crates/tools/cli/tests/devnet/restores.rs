//! Three of four homes that are put back, made again or moved, with the tools that operators use.

use crate::harness::{Network, Running, eventually, give_own_memory};
use std::{fs, process::Command, time::Duration};
use stepwise_types::api::BlockSummary;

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

/// Waits until a node gives this reason at `height` or above. It must neither serve nor vote meanwhile.
fn refuses(network: &Network, node: usize, reason: &str, height: u64) {
    eventually(reason, || {
        let status = network.ask(node, async |client| client.node().await).ok()?;
        assert!(status.reason.is_some() && !status.voting, "{status:?}");
        (status.reason?.contains(reason) && status.applied_height >= height).then_some(())
    });
    assert!(network.ask(node, async |client| client.ready().await).is_err());
}

/// Stops the network after some blocks, and gives one of them.
fn run_a_while(network: &Network) -> BlockSummary {
    let height = network.status_when(3, "a status", |_| true).height;
    let height = network.status_when(3, "more blocks", |status| status.height > height + 3).height;
    let block = network.ask(3, async |client| client.block(height, Duration::ZERO).await).unwrap();
    network.run("devnet down --dir net");
    block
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

/// Runs a network past a backup of three homes, stops it, and does `restore` to them. It gives a final block.
fn restored(restore: &str) -> (Network, BlockSummary) {
    let network = Network::up(50);
    run_a_while(&network);
    for_three(&network, "mkdir -p backup; cp -a net/$node backup");
    network.run("devnet up --dir net");
    let last = run_a_while(&network);
    for_three(&network, restore);
    if restore.ends_with("consensus") {
        for node in 0..3 {
            network.run(&format!("node seed --home net/node{node} --genesis genesis"));
        }
    }
    (network, last)
}

const RESTORES: [&str; 3] = [
    "rm -r net/$node; cp -a backup/$node net",
    "rm -r net/$node/*; tar -C backup -c $node | tar -C net -x",
    "rm -r net/$node/state net/$node/history net/$node/consensus",
];

#[test]
fn a_restored_quorum_without_marks_reverts_nothing_and_says_why_it_waits() {
    for restore in RESTORES {
        let (network, last) = restored(restore);
        give_own_memory(network.path());
        let _restored = start(&network, 0..3);
        // They cannot tell this from a power cut, or from a founding.
        let remedy =
            if restore.ends_with("consensus") { "stepwise deploy found" } else { "stepwise node vouch" };
        (0..3).for_each(|node| refuses(&network, node, remedy, 0));
        let _intact = start(&network, 3..4);
        (0..4).for_each(|node| refuses(&network, node, "recovery", last.header.height));
    }
}

#[test]
fn a_restored_quorum_with_marks_waits_for_the_last_blocks_and_keeps_them() {
    for restore in RESTORES {
        let (network, last) = restored(restore);
        let _restored = start(&network, 0..3);
        (0..3).for_each(|node| refuses(&network, node, "later blocks: node3. ", 0));
        let _intact = start(&network, 3..4);
        for node in 0..4 {
            network.status_when(node, "more blocks", |status| status.height > last.header.height + 5);
            let block =
                network.ask(node, async |client| client.block(last.header.height, Duration::ZERO).await);
            assert_eq!(block.unwrap().state_root, last.state_root);
        }
    }
}

#[test]
fn homes_that_have_all_answered_still_lack_marks_after_a_restart() {
    let network = Network::up(50);
    let height = run_a_while(&network).header.height;
    let _marked = start(&network, 3..4);
    give_own_memory(network.path());
    for _ in 0..2 {
        let _rebooted = start(&network, 0..3);
        (0..4).for_each(|node| refuses(&network, node, "stepwise node vouch", height));
        let is_intact = |node| network.ask(node, async |client| client.testimony().await).unwrap().is_intact;
        assert_eq!([0, 1, 2, 3].map(is_intact), [false, false, false, true]);
    }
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
