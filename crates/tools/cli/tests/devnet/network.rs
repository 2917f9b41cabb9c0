//! Bringing a devnet up and down.

use crate::harness::{Network, count, eventually, signal, start};
use std::fs;

#[test]
fn down_stops_a_node_restarted_by_hand_and_no_stranger_and_up_resumes() {
    let network = Network::up(100);
    let before = network.status_when(0, "a few blocks", |status| status.height >= 3);

    signal(network.pid(1), "KILL");
    eventually("the node to end", || network.ask(1, async |client| client.node().await.err()));
    let by_hand = network.start("node --home net/node1");
    network.status_when(1, "the restarted node", |_| true);

    // The system has given the dead node's pid to another program.
    let mut stranger = network.start("genesis import /dev/stdin --out unused");
    let mut manifest = network.manifest.clone();
    manifest["nodes"][1]["pid"] = stranger.0.id().into();
    fs::write(network.path().join("net/devnet.json"), manifest.to_string()).unwrap();

    assert_eq!(network.run("devnet down --dir net")["stopped"], 4);
    assert_eq!(by_hand.wait().code, Some(0));
    assert!(stranger.0.try_wait().unwrap().is_none());
    assert_eq!(network.run("devnet down --dir net")["stopped"], 0);
    assert!(network.start("devnet pause --dir net").wait().stderr.contains("not running"));
    assert!(network.start("devnet up --dir net --validators 5").wait().stderr.contains("4 validators"));

    let resumed = network.run("devnet up --dir net");
    assert_eq!(resumed["nodes"][0]["api"], network.api(0));
    assert_ne!(count(&resumed["nodes"][0]["pid"]), network.pid(0));
    network.status_when(0, "the same chain to go on", |status| {
        status.chain_id == before.chain_id && status.height > before.height + 3
    });
}

#[test]
fn a_devnet_that_cannot_be_made_leaves_the_folder_as_it_was() {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir_all(dir.path().join("taken/keys")).unwrap();
    for (options, why) in [
        ("--dir net --validators 3", "from 4"),
        ("--dir net --block-time 0s", "block time"),
        ("--dir net --genesis nowhere", "nowhere"),
        ("--dir taken", "in the way"),
    ] {
        let ended = start(dir.path(), &format!("devnet up {options}")).wait();
        assert!(ended.code == Some(1) && ended.stderr.contains(why), "{options}: {}", ended.stderr);
    }
    assert!(!dir.path().join("net").exists() && dir.path().join("taken/keys").exists());
}

#[test]
fn a_node_reads_its_state_into_memory_before_any_payment_needs_it() {
    let network = Network::up(100_000);
    let files = fs::read_dir(network.path().join("net/node0/state")).unwrap();
    let state_bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(state_bytes > 10 << 20, "{state_bytes}");
    eventually("the state to be read", || {
        let counts = fs::read_to_string(format!("/proc/{}/io", network.pid(0))).unwrap();
        let read_bytes: u64 = counts.lines().next()?.strip_prefix("rchar: ")?.parse().unwrap();
        (read_bytes >= state_bytes).then_some(())
    });
}
