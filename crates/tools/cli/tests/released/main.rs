//! Data that a release stored must open, whole, in every later version. README.md says how to add a release.

#[allow(dead_code, reason = "shared with the devnet tests")]
#[path = "../devnet/harness.rs"]
mod harness;

use harness::{Network, count, eventually, give_own_memory, own_address, run, start};
use serde_json::Value;
use std::{collections::BTreeSet, fs, path::Path, process::Command, time::Duration};
use stepwise_types::{Phase, Protocol};

/// That chain has records of payment ids, which its release's export did not mention.
const NOTE_OF_0_9_0: &str =
    r#"{"not_exported":{"kinds":["block-time","weight","way-back","payment-ids"]},"member":null}"#;

/// The member to which `make` added a key. That release's export left it out.
const KEYS_OF_0_7_0: &str = concat!(
    r#"{"member":"fa471b347a3c5f0a42d2aa8024745101a1b6014cd1be1a130dc0d4b583234511","keys":["#,
    r#""ee909981e637f543ae7069bf74d7fae2960b432985eea6e81c5c73533f508106","#,
    r#""fa471b347a3c5f0a42d2aa8024745101a1b6014cd1be1a130dc0d4b583234511"]}"#
);

macro_rules! release {
    ($module:ident, $version:literal, recorded_writes: $writes:literal) => {
        mod $module {
            #[test]
            fn a_network_killed_in_mid_migration_replays_and_goes_on_to_the_offline_root() {
                super::check_network($version);
            }

            #[test]
            fn a_snapshot_exports_the_same_rows_and_a_record_is_still_judged() {
                super::check_files($version, $writes);
            }
        }
    };
}

release!(v0_1_0, "0.1.0", recorded_writes: 188);
release!(v0_2_0, "0.2.0", recorded_writes: 66);
release!(v0_3_0, "0.3.0", recorded_writes: 66);
release!(v0_4_0, "0.4.0", recorded_writes: 66);
release!(v0_5_0, "0.5.0", recorded_writes: 66);
release!(v0_6_0, "0.6.0", recorded_writes: 66);
release!(v0_7_0, "0.7.0", recorded_writes: 66);
release!(v0_8_0, "0.8.0", recorded_writes: 66);
release!(v0_9_0, "0.9.0", recorded_writes: 66);

#[test]
fn a_ledger_of_ones_own_exports_the_same_rows_and_plays_its_own_traffic() {
    let network = Network::with_genesis(|dir| {
        unpack("0.9.0", dir);
        for folder in ["net", "genesis"] {
            fs::remove_dir_all(dir.join(folder)).unwrap();
        }
        fs::rename(dir.join("own/genesis"), dir.join("genesis")).unwrap();
        fs::rename(dir.join("own/keys"), dir.join("genesis/keys")).unwrap();
    });
    let rows = printed(network.path(), "export --snapshot own/snapshot");
    assert_eq!(rows, fs::read(network.path().join("own/rows.jsonl")).unwrap());
    let load = network.start("load --dir net --rate 20 --duration 1s").wait().sound_report();
    assert!(count(&load["writes"]["final"]) > 0 && load["writes"]["failed"] == 0, "{load}");
}

#[test]
fn a_network_that_0_4_0_founded_takes_protocol_2_and_has_every_validator_replaced() {
    check_replacements(2);
}

/// That is the last protocol under which its module runs members' calls.
#[test]
fn a_network_that_0_4_0_founded_takes_protocol_5_and_has_every_validator_replaced() {
    check_replacements(5);
}

#[test]
fn chains_of_the_first_two_protocols_take_the_newest_and_then_an_upgrade() {
    for version in ["0.1.0", "0.5.0"] {
        let network = resume(version);
        let module = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../runtimes/dist/marrow-v3.wasm");
        fs::copy(module, network.path().join("v3.wasm")).unwrap();
        let options = format!("--code v3.wasm --node {}", network.api(0));
        let propose = format!("upgrade propose --height +60 --key net/operators {options}");
        assert!(network.start(&propose).wait().stderr.contains("`stepwise upgrade protocol`"));
        take_protocol(&network, Protocol::newest().version);
        finish_migration(&network);
        while network.status_when(0, "no pending upgrade", |status| status.upgrade.is_none()).layout < 3 {
            network.run(&propose);
            network.run(&format!("upgrade upload {options}"));
        }
    }
}

#[test]
fn stored_networks_take_the_newest_protocol_by_themselves_and_hold_calls_only_under_an_unchecked_module() {
    for (version, is_unchecked) in [("0.4.0", true), ("0.5.0", false), ("0.8.0", false)] {
        let network = resume_with(version, "");
        // Later protocols would suspend the members' calls under such a module.
        let first = if is_unchecked { 5 } else { Protocol::newest().version };
        let raised = network.status_when(0, "the raise", |status| status.rules.protocol == first);
        assert_eq!(raised.rules.unchecked_module, is_unchecked);
        finish_migration(&network);
        if is_unchecked {
            network.code("marrow-v3");
            network.run("devnet upgrade --dir net --code code.wasm");
            network.status_when(0, "the upgrade", |status| !status.rules.unchecked_module);
            network.status_when(0, "the last raise", |status| {
                status.rules.protocol == Protocol::newest().version
            });
        }
        let load = network.load();
        let height = network.status_when(0, "a status", |_| true).height;
        network.status_when(0, "more blocks", |status| status.height > height + 10);
        assert!(count(&load.finish()["writes"]["final"]) > 0);
        let audit =
            format!("verify --snapshot genesis --node {} --chain-id {}", network.api(0), raised.chain_id);
        assert_eq!(network.run(&audit)["offline_root_matches"], true);
    }
}

fn take_protocol(network: &Network, protocol: u32) {
    // On a slow machine a change may lapse, which changes nothing.
    while network.status_when(0, "a status", |_| true).rules.protocol < protocol {
        let terms = format!("--version {protocol} --height +40");
        network.run(&format!("upgrade protocol {terms} --key net/operators --node {}", network.api(0)));
        network.status_when(0, "the change to end", |status| {
            status.rules.protocol_change.as_ref().is_some_and(|change| change.ending.is_some())
        });
    }
}

fn check_replacements(protocol: u32) {
    let mut network = resume("0.4.0");
    let load = network.load();
    take_protocol(&network, protocol);
    network.replace_all();
    finish_migration(&network);
    assert_eq!(network.status_when(0, "a status", |_| true).rules.protocol, protocol);
    assert!(count(&load.finish()["writes"]["final"]) > 0);

    let chain = network.manifest["chain_id"].as_str().unwrap();
    let trust = format!("--node {} --chain-id {chain}", network.apis());
    let proven = network.run(&format!(r#"proof get {{"account":{{"account":"giant"}}}} {trust}"#));
    assert_eq!(proven["result"]["account"], "giant");
    assert_eq!(network.ask(0, async |client| client.governance().await).unwrap().epoch, 4);
}

fn unpack(version: &str, dir: &Path) {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/released/{version}.tar.xz"));
    assert!(Command::new("tar").arg("xf").arg(archive).current_dir(dir).status().unwrap().success());
}

/// The devnet's old ports may be taken. Each home also gets the `settings`.
fn move_to_free_ports(dir: &Path, settings: &str) {
    let mut files = vec![dir.join("net/devnet.json")];
    let folders = fs::read_dir(dir.join("net")).unwrap().map(|entry| entry.unwrap().path());
    files.extend(folders.map(|folder| folder.join("config.toml")).filter(|file| file.exists()));
    let mut texts: Vec<String> = files.iter().map(|file| fs::read_to_string(file).unwrap()).collect();
    let port = |rest: &str| rest.chars().take_while(char::is_ascii_digit).collect();
    let old: BTreeSet<String> = texts.concat().split("127.0.0.1:").skip(1).map(port).collect();
    for port in old {
        let new = own_address().to_string();
        texts.iter_mut().for_each(|text| *text = text.replace(&format!("127.0.0.1:{port}"), &new));
    }
    texts[1..].iter_mut().for_each(|config| config.insert_str(0, settings));
    files.iter().zip(texts).for_each(|(file, text)| fs::write(file, text).unwrap());
}

/// The network stays on its protocol until a motion changes that.
fn resume(version: &str) -> Network {
    resume_with(version, "keep_protocol = true\n")
}

/// It runs on the build's disk, where a sync is real. CI may keep the other tests' folders in memory.
fn resume_with(version: &str, settings: &str) -> Network {
    Network::in_folder(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), |dir| {
        unpack(version, dir);
        move_to_free_ports(dir, settings);
        give_own_memory(dir);
        // Earlier releases left no marks.
        run(dir, "devnet up --dir net --vouch");
    })
}

/// Few items are left, so it may have ended under its ceiling.
fn finish_migration(network: &Network) {
    let paced = network.start("devnet pace --dir net").wait();
    assert!(paced.code == Some(0) || paced.stderr.contains("no migration is open"), "{}", paced.stderr);
    network.status_when(0, "the finish", |status| status.migration.progress.phase == Phase::Finished);
}

fn check_network(version: &str) {
    let network = resume(version);
    let last: Value = serde_json::from_slice(&fs::read(network.path().join("status.json")).unwrap()).unwrap();
    assert_eq!(last["migration"]["phase"], "migrating");
    for node in 0..4 {
        network.status_when(node, "its old height", |status| status.height >= count(&last["height"]));
        let block = network.ask(node, async |it| it.block(count(&last["height"]), Duration::ZERO).await);
        assert_eq!(block.unwrap().state_root.to_string(), last["state_root"]);
    }
    if network.path().join("paid.json").exists() {
        check_paid_file(&network);
    }
    let load = network.load();
    finish_migration(&network);
    load.finish();
    // The audit runs every block from the genesis on, the release's too, and holds each to its header.
    let audit = network.run(&format!(
        "verify --snapshot genesis --node {} --chain-id {}",
        network.api(0),
        last["chain_id"].as_str().unwrap()
    ));
    assert_eq!(audit["offline_root_matches"], true);
    assert!(count(&audit["blocks_replayed"]) > count(&last["height"]));
    for node in 0..4 {
        let log = fs::read_to_string(network.home(node).join("node.log")).unwrap();
        assert!(!log.contains("halted"), "node {node} could not use its own data:\n{log}");
    }
    if network.path().join("net/follower").exists() {
        check_follower(&network);
    }
}

/// Sending the file again gives the outcomes of the release's own run.
fn check_paid_file(network: &Network) {
    let paid: Value = serde_json::from_slice(&fs::read(network.path().join("paid.json")).unwrap()).unwrap();
    let file = "--file salaries.csv --decimals 0 --payment-id june";
    let again =
        network.start(&format!("tx send {file} --key genesis/keys/0.key --node {}", network.apis())).wait();
    assert_eq!(again.json, paid, "{}", again.stderr);
}

fn check_follower(network: &Network) {
    let file = fs::read(network.path().join("statement.json")).unwrap();
    let (given, api) = (serde_json::from_slice::<Value>(&file).unwrap(), own_address());
    assert!(!given["calls"].as_array().unwrap().is_empty());
    let _follower = network.start(&format!("node --home net/follower --statements --api {api}"));
    let ask = format!("statement giant --from {} --to {} --node {api}", given["from"], given["to"]);
    let again =
        eventually("the statement", || Some(network.start(&ask).wait()).filter(|it| it.code == Some(0)));
    for part in ["opening", "calls", "closing"] {
        assert_eq!(again.json[part], given[part]);
    }
    if network.path().join("balance.json").exists() {
        check_closed_period_and_owners(network, &api.to_string());
    }
    network
        .run(&format!("archive check blocks --chain-id {}", network.manifest["chain_id"].as_str().unwrap()));
}

/// The feed begins before an upgrade that skipped the trial, so only the stored comparison of owners allows it.
fn check_closed_period_and_owners(network: &Network, api: &str) {
    let [balance, feed]: [Value; 2] = ["balance.json", "feed.json"]
        .map(|name| serde_json::from_slice(&fs::read(network.path().join(name)).unwrap()).unwrap());
    let ask = |command: String| {
        let attempt = || network.start(&format!("{command} --node {api}")).wait();
        eventually(&command, || Some(attempt()).filter(|it| it.code == Some(0))).json
    };
    let again = ask(format!("balance giant --at {}", balance["at"].as_str().unwrap()));
    for part in ["height", "block_hash", "balances"] {
        assert_eq!(again[part], balance["answer"][part]);
    }
    let (owner, first) = (feed["owner"].as_str().unwrap(), count(&feed["calls"][0]["height"]));
    assert_eq!(ask(format!("feed --owner {owner} --from {first} --limit 5"))["calls"], feed["calls"]);
}

fn printed(dir: &Path, line: &str) -> Vec<u8> {
    Command::new(env!("CARGO_BIN_EXE_stepwise"))
        .args(line.split(' '))
        .current_dir(dir)
        .output()
        .unwrap()
        .stdout
}

fn check_files(version: &str, writes: u64) {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    unpack(version, dir);
    run(dir, "snapshot status snapshot");
    // Earlier releases did not mark the first and the last row with tabs. A value's own tabs are escaped.
    let mark = if version < "0.8.0" { "" } else { "\t" };
    let rows = |text: &[u8]| -> BTreeSet<String> {
        str::from_utf8(text).unwrap().lines().map(|row| row.replace('\t', mark)).collect()
    };
    let mut right = rows(&fs::read(dir.join("rows.jsonl")).unwrap());
    right.extend((version == "0.7.0").then(|| KEYS_OF_0_7_0.to_owned()));
    right.extend((version == "0.9.0").then(|| NOTE_OF_0_9_0.to_owned()));
    // These chains have a changed block time and a way back, which blanks in the first row have noted since 0.9.0.
    let note = format!("{}\t}}\n", " ".repeat(if matches!(version, "0.7.0" | "0.8.0") { 8 + 32 } else { 0 }));
    let exported = String::from_utf8(printed(dir, "export --snapshot snapshot")).unwrap();
    assert!(exported.split_inclusive('\n').next().unwrap().ends_with(&note));
    assert_eq!(rows(exported.replacen(&note, "\t}\n", 1).as_bytes()), right);
    if let Ok(balances) = fs::read(dir.join("balances.jsonl")) {
        assert_eq!(rows(&printed(dir, "snapshot balances snapshot")), rows(&balances));
    }
    assert_eq!(start(dir, "load --judge record.jsonl").wait().sound_report()["writes"]["final"], writes);
}
