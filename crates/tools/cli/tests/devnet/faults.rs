//! Upgrades that meet a wrong module, a crash or a bad item, under checked load.

use crate::harness::{Network, count, eventually, run, signal};
use std::{fs, time::Duration};
use stepwise_client::keys;
use stepwise_lab::network::Devnet;
use stepwise_types::{
    Hash, Phase,
    api::{Cause, Ending},
    governance::{Action, Message, Upgrade},
};

#[test]
fn code_with_one_byte_changed_never_runs_and_the_authorization_lapses() {
    let network = Network::up(200);
    let load = network.load();
    let genuine = fs::read(network.code("marrow-v2")).unwrap();
    // A changed letter in a message leaves a module that would run.
    let mut changed = genuine.clone();
    changed[genuine.windows(7).position(|bytes| bytes == b"account").unwrap()] = b'A';
    let layout = stepwise_vm::check(&changed).unwrap().layout;

    let devnet = Devnet::open(&network.path().join("net")).unwrap();
    let before = network.status_when(0, "a status", |_| true);
    let height =
        before.height + devnet.notice_blocks(&network.ask(0, async |_| devnet.governance().await).unwrap());
    let terms = Upgrade::new(Hash::of(&genuine), height, layout);
    network.ask(0, async |_| devnet.decide(Action::Upgrade(terms)).await).unwrap();
    for node in 0..4 {
        network.status_when(node, "the authorization", |status| {
            status.upgrade.is_some() || status.height > height
        });
        let upload = Message::Upload(changed.clone());
        let refusal = network.ask(node, async |client| client.govern(&upload).await).unwrap_err();
        assert!(refusal.is(Cause::BadMessage), "{refusal}");
    }

    for node in 0..4 {
        let after = network.status_when(node, "the height to pass", |status| status.height > height + 1);
        assert_eq!((after.code_hash, after.upgrade), (before.code_hash, None));
        assert_eq!(after.migration.progress.phase, Phase::None);
    }
    let ended = network.ask(0, async |client| client.governance().await).unwrap().ended.unwrap();
    assert_eq!(ended.ending, Ending::Lapsed);
    assert!(load.finish()["enactment_height"].is_null());
}

#[test]
fn a_validator_killed_mid_migration_restarts_and_the_result_is_the_offline_one() {
    let network = Network::up(3000);
    let load = network.load();
    let height = network.upgrade("devnet upgrade --dir net --items-per-block 10").upgrade.terms.height;
    let killed = network.status_when(2, "the sweep to begin", |status| status.migration.progress.swept > 0);
    signal(network.pid(2), "KILL");
    let without = network.status_when(0, "blocks without it", |status| status.height > killed.height + 6);
    assert_eq!(without.migration.progress.phase, Phase::Migrating);

    let _restarted = network.start("node --home net/node2");
    let back = network.status_when(2, "it to serve again", |_| true);
    assert!(back.height >= without.height, "it answered before it had caught up");
    let paused = count(&network.run("devnet pause --dir net")["height"]);
    let still = network.status_when(2, "a paused block", |status| status.height >= paused).migration.progress;
    network.run("devnet pace --dir net --items-per-block 1000");
    let later = network.status_when(2, "a status", |_| true).migration.progress;
    assert_eq!((later.phase, later.swept), (Phase::Paused, still.swept));
    network.run("devnet resume --dir net");
    network.status_when(2, "the finish", |status| status.migration.progress.phase == Phase::Finished);

    let report = load.finish();
    assert_eq!(report["enactment_height"], height);
    assert_eq!(report["writes"]["final"], report["writes"]["submitted"]);
    assert!(count(&report["nodes"][2]["silent_requests"]) > 0);
    let audit = network.run(&format!("verify --snapshot genesis --node {}", network.api(2)));
    assert_eq!(
        (&audit["offline_root_matches"], &audit["ledger_root"]),
        (&true.into(), &report["ledger_root"])
    );
}

#[test]
fn an_item_that_cannot_convert_is_parked_and_everyone_else_is_served_until_its_repair() {
    // The faulty module traps on an account with exactly 424242 cents.
    let network = Network::with_genesis(|dir| {
        run(dir, "keys new --count 1 --out keys");
        let owner = fs::read_to_string(dir.join("keys/public.txt")).unwrap();
        let mut rows = format!("account,owner,balance\nPOISON,{},424242\n", keys::generate().public());
        rows.extend((0..100).map(|number| format!("a{number},{},9000000\n", owner.trim())));
        fs::write(dir.join("rows.csv"), rows).unwrap();
        run(dir, "genesis import rows.csv --out genesis");
        fs::rename(dir.join("keys"), dir.join("genesis/keys")).unwrap();
    });
    network.code("faulty/marrow-v2-trap-one");
    network.upgrade("devnet upgrade --dir net --code code.wasm --skip-trial");
    network.status_when(0, "the enactment", |status| status.layout == 2);
    let load = network.load();
    let stuck = network
        .status_when(0, "the sweep to end", |status| status.migration.progress.phase == Phase::NeedsRepair);

    let parked = network.ask(0, async |client| client.parked().await).unwrap().items;
    assert_eq!(parked.iter().map(|item| &*item.account).collect::<Vec<_>>(), ["POISON"]);
    let read = || network.ask(0, async |client| client.query(r#"{"account":{"account":"POISON"}}"#, 0).await);
    let refusal = read().unwrap_err();
    assert!(refusal.is(Cause::Parked) && refusal.is_retryable(), "{refusal}");
    let mut height = stuck.height;
    eventually("payments to go on", || {
        height += 1;
        let block =
            network.ask(0, async |client| client.block(height, Duration::from_secs(60)).await).unwrap();
        (block.transactions > block.failed).then_some(())
    });

    network.upgrade("devnet upgrade --dir net");
    network.status_when(0, "the repair", |status| status.migration.progress.phase == Phase::Finished);
    assert!(read().unwrap().result.get().contains("POISON"));
    let report = load.finish();
    assert_eq!(report["writes"]["final"], report["writes"]["submitted"]);
}

#[test]
fn a_wrong_conversion_that_every_validator_agrees_on_is_caught_by_the_books() {
    let network = Network::up(200);
    let load = network.load();
    network.code("faulty/marrow-v2-hand-over");
    let height =
        network.upgrade("devnet upgrade --dir net --code code.wasm --skip-trial").upgrade.terms.height;
    let (mut next, mut calls) = (height, 0);
    eventually("traffic on the new code", || {
        calls += network
            .ask(0, async |client| client.block(next, Duration::from_secs(1)).await)
            .ok()?
            .transactions;
        next += 1;
        (calls > 100).then_some(())
    });
    signal(load.0.id().into(), "INT");
    let ended = load.wait();
    assert_eq!((ended.code, &ended.json["roots_agree"]), (Some(3), &true.into()));
    assert!(count(&ended.json["reads"]["wrong"]) > 0 && count(&ended.json["writes"]["wrong"]) > 0);
}

#[test]
fn every_disk_can_be_replaced_in_turn_by_waiting_for_readiness_alone() {
    let network = Network::up(50);
    network.status_when(0, "a block", |status| status.height > 0);
    let mut restarted = Vec::new();
    for node in 0..4 {
        let home = network.path().join(format!("net/node{node}"));
        signal(network.pid(node), "KILL");
        eventually("it to end", || stepwise_home::running_pid(&home).unwrap().is_none().then_some(()));
        for folder in ["state", "history", "consensus"] {
            fs::remove_dir_all(home.join(folder)).unwrap();
        }
        restarted.push(network.start(&format!("node --home net/node{node}")));
        eventually("it to be ready", || network.ask(node, async |client| client.ready().await).ok());
    }
    let height = network.status_when(3, "a status", |_| true).height;
    network.status_when(0, "more blocks", |status| status.height > height + 3);
    network.ask(3, async |client| client.block(1, Duration::ZERO).await).unwrap();
}
