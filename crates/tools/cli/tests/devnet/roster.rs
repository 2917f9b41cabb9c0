//! Validators that are replaced or move, and a chain that is recovered under its own id.

use crate::harness::{Network, count, eventually, own_address, signal};
use std::fs;
use stepwise_consensus::{Committee, Keys};
use stepwise_home::Home;
use stepwise_lab::network::Devnet;
use stepwise_trust::RecoveryFile;
use stepwise_types::{
    Newcomer, Phase, RosterChange,
    api::{Ending, ProvenAnswer},
    encode,
    governance::{Action, Message, Readiness},
};

#[test]
fn every_validator_is_replaced_in_mid_migration_and_the_chain_id_still_proves_everything() {
    let mut network = Network::up(2000);
    let chain = network.manifest["chain_id"].as_str().unwrap().to_owned();
    network.upgrade("devnet upgrade --dir net --items-per-block 1");
    network.status_when(0, "the migration", |status| status.migration.progress.phase == Phase::Migrating);
    let load = network.load();
    network.replace_all();
    assert_eq!(network.status_when(3, "a status", |_| true).migration.progress.phase, Phase::Migrating);
    let notes = load.finish()["notes"].to_string();
    assert!((0..4).all(|node| notes.contains(&format!("followed it to {}", network.api(node)))), "{notes}");

    // A newcomer that loses its data finds the others without any founder.
    network.run("devnet down --dir net");
    for folder in ["state", "history", "consensus"] {
        fs::remove_dir_all(network.path().join("net/node0-2").join(folder)).unwrap();
    }
    network.run("devnet up --dir net");
    network.run("devnet pace --dir net");
    network.status_when(0, "the finish", |status| status.migration.progress.phase == Phase::Finished);
    let trust = format!("--node {} --chain-id {chain}", network.apis());
    network.run(&format!(r#"proof get {{"account":{{"account":"nobody"}}}} {trust}"#));
    network.run(&format!("snapshot save --out after {trust}"));
}

#[test]
fn a_fifth_validator_joins_by_the_manual_and_the_former_set_cannot_fool_a_client_that_saw_it() {
    let network = Network::up(50);
    let (address, api) = (own_address(), own_address());
    let node = format!("--node {}", network.api(0));
    let trust = format!("{node} --chain-id {}", network.manifest["chain_id"].as_str().unwrap());
    network.run(&format!("ceremony card --name Fifth --address {address} --out keys"));
    network.run(&format!(
        "node join --home fifth --keys keys --peers net/node0/config.toml --api {api} {trust}"
    ));
    let _fifth = network.start("node --home fifth");
    let (forms, founders) = (["full", "compact", "signed"], network.apis());
    for form in forms {
        network.run(&format!(
            r#"proof get {{"account":{{"account":"nobody"}}}} --form {form} --out {form} --genesis fifth/genesis.json --node {founders}"#
        ));
    }
    // On a slow machine a change may lapse, which changes nothing.
    while network.ask(0, async |client| client.governance().await).unwrap().epoch == 0 {
        let motion = "upgrade roster --height +40 --add-validator keys/card.json --key net/operators --yes";
        network.run(&format!("{motion} {node}"));
        ending(&network);
    }
    eventually("its votes", || {
        (network.start("node ready --home fifth").wait().code == Some(0)).then_some(())
    });
    let fifth = Home::open(&network.path().join("fifth")).unwrap().identity().unwrap();
    let (peers, entry) =
        (network.path().join("net/node0/peers"), encode(&(fifth, Some(address.to_string()))));
    let peers = fs::read(peers).unwrap();
    assert!(peers.starts_with(&encode(&5u32)) && peers.windows(entry.len()).any(|it| it == entry), "pinned");
    signal(network.pid(3), "KILL");
    let height = network.status_when(0, "a status", |_| true).height;
    network.status_when(0, "blocks that need the newcomer", |status| status.height > height + 3);

    network.run(&format!(r#"proof get {{"account":{{"account":"nobody"}}}} --out seen.json {trust}"#));
    let seen: ProvenAnswer =
        serde_json::from_slice(&fs::read(network.path().join("seen.json")).unwrap()).unwrap();
    // A node that catches up knows a handover before it has the blocks that lead to it.
    for form in forms {
        let path = network.path().join(form);
        let early: ProvenAnswer = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        let early = ProvenAnswer { handovers: seen.handovers.clone(), ..early };
        fs::write(path, serde_json::to_vec(&early).unwrap()).unwrap();
        network.run(&format!("proof check {form} {trust}"));
    }
    let founders = Vec::from_iter(
        (0..4).map(|node| Home::open(&network.path().join(format!("net/node{node}"))).unwrap()),
    );
    let keys = Vec::from_iter(founders.iter().filter_map(|home| home.keys().cloned()));
    let seal = Committee::new(founders[0].genesis()).unwrap().seal(&keys, &seen.header).unwrap();
    let forged = ProvenAnswer { seal, handovers: Default::default(), ..seen };
    fs::write(network.path().join("forged.json"), serde_json::to_vec(&forged).unwrap()).unwrap();
    let check =
        |words: &str| network.start(&format!("proof check {words} --genesis fifth/genesis.json")).wait().code;
    let codes = ["seen.json --since seen.json", "forged.json", "forged.json --since seen.json"].map(check);
    assert_eq!(codes, [Some(0), Some(0), Some(3)]);
}

#[test]
fn a_former_quorums_keys_fool_no_newcomer_that_has_a_checkpoint() {
    let network = Network::up(50);
    let (chain, api) = (network.manifest["chain_id"].as_str().unwrap(), own_address());
    let (node, query) = (network.api(0), r#"{"account":{"account":"nobody"}}"#);
    let founders = Vec::from_iter((0..4).map(|index| Home::open(&network.home(index)).unwrap()));
    let checkpoint =
        || network.run(&format!("status --node {node}"))["checkpoint"].as_str().unwrap().to_owned();
    assert_eq!(checkpoint(), chain);

    // This home never hears of the change, so it shows what the founders' keys could show of any later block.
    network.run(&format!("node follow --home old --upstream {node} --chain-id {chain} --api {api}"));
    let start_old =
        |upstream: &str| network.start(&format!("node --home old --api-open --upstream {upstream}"));
    let old = start_old(node);
    eventually("its blocks", || {
        (network.start("node ready --home old").wait().code == Some(0)).then_some(())
    });
    drop(old);
    network.run("devnet replace --dir net --node 3");
    let later = checkpoint();
    assert_ne!(later, chain);
    let _old = start_old(&own_address().to_string());

    let code = |line: String| network.start(&line).wait().code;
    let follow = |home: &str, upstream: &str, checkpoint: &str| {
        code(format!(
            "node follow --home {home} --upstream {upstream} --chain-id {chain} --checkpoint {checkpoint}"
        ))
    };
    let old = api.to_string();
    eventually("its answers", || (follow("unguarded", &old, chain) == Some(0)).then_some(()));
    assert_eq!([follow("refused", &old, &later), follow("new", node, &later)], [Some(3), Some(0)]);
    assert!(!network.path().join("refused").exists());
    let trust = format!("--chain-id {chain} --checkpoint {later}");
    assert_eq!(code(format!("snapshot save --out refused --node {old} {trust}")), Some(3));
    assert_eq!(network.run(&format!("snapshot save --out saved --node {node} {trust}"))["checkpoint"], later);

    assert_eq!(
        network.run(&format!("proof get {query} --out true.json --node {node} {trust}"))["checkpoint"],
        later
    );
    let proven: ProvenAnswer =
        serde_json::from_slice(&fs::read(network.path().join("true.json")).unwrap()).unwrap();
    let keys = Vec::from_iter(founders.iter().filter_map(|home| home.keys().cloned()));
    let seal = Committee::new(founders[0].genesis()).unwrap().seal(&keys, &proven.header).unwrap();
    let forged = ProvenAnswer { seal, handovers: Default::default(), ..proven };
    fs::write(network.path().join("forged.json"), serde_json::to_vec(&forged).unwrap()).unwrap();
    let check = |file: &str| code(format!("proof check {file} --node {node} {trust}"));
    assert_eq!(["true.json", "forged.json"].map(check), [Some(0), Some(3)]);
}

#[test]
fn a_validator_that_was_off_at_its_removal_may_stop_on_the_word_of_a_node_that_went_on() {
    let network = Network::up(50);
    let (address, api) = (own_address(), own_address());
    let (node, witness) = (format!("--node {}", network.api(0)), format!("--witness {}", network.api(0)));
    let chain = network.manifest["chain_id"].as_str().unwrap();
    network.run(&format!("ceremony card --name Fifth --address {address} --out keys"));
    network.run(&format!(
        "node join --home fifth --keys keys --peers net/node0/config.toml --api {api} {node} --chain-id {chain}"
    ));
    let _fifth = network.start("node --home fifth");
    let enact = |change: &str, epoch| {
        // On a slow machine a change may lapse, which changes nothing.
        while network.ask(0, async |client| client.governance().await).unwrap().epoch < epoch {
            network.run(&format!("upgrade roster --height +40 {change} --key net/operators --yes {node}"));
            ending(&network);
        }
    };
    enact("--add-validator keys/card.json", 1);
    eventually("its votes", || {
        (network.start("node ready --home fifth").wait().code == Some(0)).then_some(())
    });
    let third = Home::open(&network.home(3)).unwrap().identity().unwrap();
    signal(network.pid(3), "KILL");
    enact(&format!("--remove-validator {third}"), 2);
    let height = network.status_when(0, "a status", |_| true).height;
    network.status_when(0, "its peers to drop it", |status| status.height > height + 20);

    let _removed = network.start("node --home net/node3");
    let ask = |words: &str| network.start(&format!("node may-stop --home {words}")).wait();
    eventually("its answer", || ask("net/node3").json["reason"].as_str()?.contains("--ask").then_some(()));
    assert_eq!([ask("net/node3").code, ask(&format!("net/node3 {witness}")).code], [Some(3), Some(0)]);
}

/// Waits for the end of the pending change of roster, and gives it with the obstacles that were reported.
fn ending(network: &Network) -> (Ending, Vec<String>) {
    eventually("the change to end", || {
        let change = network.ask(0, async |client| client.governance().await).ok()?.roster_change?;
        Some((change.ending?, change.not_ready.into_iter().filter_map(|it| it.obstacle).collect()))
    })
}

#[test]
fn a_newcomer_with_a_false_vote_key_is_never_locked_in_even_if_it_reports_ready() {
    let network = Network::up(50);
    let (devnet, keys) = (Devnet::open(&network.path().join("net")).unwrap(), Keys::generate());
    let mut validator = keys.validator();
    validator.vote_key = Keys::generate().validator().vote_key;
    let height = network.status_when(0, "a status", |_| true).height + 30;
    let add_validators = vec![Newcomer { validator, address: devnet.nodes[0].api.replace("http://", "") }];
    network.ask(0, async |client| {
        let change = RosterChange { height, add_validators, ..RosterChange::default() };
        let number = devnet.decide(Action::Roster(change)).await.unwrap().number;
        let reports = [devnet.chain_id, Readiness::confirming(&devnet.chain_id)]
            .map(|scope| Message::Readiness(Readiness::sign(&scope, &keys.identity, number, None)));
        while !client
            .governance()
            .await
            .is_ok_and(|it| it.roster_change.is_some_and(|it| it.ending.is_some()))
        {
            for report in &reports {
                drop(client.govern(report).await);
            }
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    });
    let (ending, obstacles) = ending(&network);
    assert_eq!((ending, obstacles.len()), (Ending::Lapsed, 4));
    assert!(obstacles.iter().all(|obstacle| obstacle.contains("proof of possession")), "{obstacles:?}");
    network.status_when(0, "later blocks", |status| status.height > height + 2);
}

#[test]
fn a_validator_moves_to_a_new_address_and_no_other_restarts() {
    let network = Network::up(50);
    network.status_when(3, "a vote", |status| status.node.voting);
    signal(network.pid(3), "KILL");
    let address = own_address();
    let _moved = network.start(&format!("node --home net/node3 --listen {address} --address {address}"));
    network.status_when(3, "all its peers", |status| status.node.voting && status.node.peers == 3);
}

#[test]
fn a_chain_that_lost_most_disks_goes_on_under_its_id_with_every_final_block() {
    let network = Network::up(200);
    let chain = network.manifest["chain_id"].as_str().unwrap();
    let mut height = 0;
    for lost in [1..4, 0..2] {
        let before = network.status_when(3, "some blocks", |status| status.height > height + 3);
        network.run("devnet down --dir net");
        let may_lose_payments = lost.len() == 3;
        for node in lost {
            // With their marks, these validators would catch up and need no recovery.
            network.run(&format!("node release --home net/node{node}"));
            fs::remove_dir_all(network.path().join(format!("net/node{node}"))).unwrap();
        }
        let mut command = "devnet recover --dir net".to_owned();
        if may_lose_payments {
            let refusal = network.start(&command).wait().stderr;
            assert!(refusal.contains("or give --accept-loss"), "{refusal}");
            command += " --accept-loss";
        }
        let recovery = &network.run(&command)["recovery"];
        height = count(&recovery["last"]["height"]);
        assert!(height + recovery["kept"].as_array().unwrap().len() as u64 >= before.height);
        assert_eq!(recovery["may_lose_payments"], may_lose_payments);
    }
    network.run(&format!(
        r#"proof get {{"account":{{"account":"nobody"}}}} --node {} --chain-id {chain}"#,
        network.api(0)
    ));
    assert!(network.run("devnet recover --dir net")["recovery"].is_null());
}

#[test]
fn a_recovery_names_a_paused_node_and_keys_that_are_gone_and_changes_nothing() {
    let network = Network::up(50);
    signal(network.pid(3), "STOP");
    let paused = network.start("devnet recover --dir net").wait().stderr;
    assert!(paused.contains(&format!("kill -CONT {}", network.pid(3))), "{paused}");
    network.run("devnet down --dir net");
    for folder in ["node0", "node1", "key-backups/node1"] {
        fs::remove_dir_all(network.path().join("net").join(folder)).unwrap();
    }
    let keyless = network.start("devnet recover --dir net").wait().stderr;
    assert!(keyless.contains("node1 are gone"), "{keyless}");
    assert!(!network.path().join("net/node0").exists());
}

#[test]
fn a_recovery_with_every_home_lost_is_refused_before_anything_is_started() {
    let network = Network::up(50);
    network.run("devnet down --dir net");
    (0..4).for_each(|node| fs::remove_dir_all(network.home(node)).unwrap());
    let refusal = network.start("devnet recover --dir net --accept-loss").wait().stderr;
    assert!(refusal.contains("every home is lost") && !network.home(0).exists(), "{refusal}");
}

#[test]
fn operators_recover_a_chain_by_hand_only_with_enough_signatures_and_open_eyes() {
    let network = Network::up(50);
    let (chain, nodes) = (network.manifest["chain_id"].as_str().unwrap(), network.apis());
    let refusal = |line: &str| {
        let ended = network.start(line).wait();
        assert_eq!(ended.code, Some(3), "{}", ended.stderr);
        ended.stderr
    };
    let draft = format!("recover draft --node {nodes} --chain-id {chain} --out draft.json");
    let height = network.status_when(0, "some blocks", |status| status.height > 3).height;
    // A follower can begin only while a quorum answers.
    let (address, upstream) = (own_address(), network.api(0));
    network.run(&format!(
        "node follow --home follower --upstream {upstream} --chain-id {chain} --api {address}"
    ));
    let _follower = network.start("node --home follower");
    eventually("the follower", || {
        (network.start(&format!("status --node http://{address}")).wait().code == Some(0)).then_some(())
    });
    refusal(&draft);
    network.run("devnet down --dir net");
    (1..4).for_each(|node| {
        network.run(&format!("node release --home net/node{node}"));
        fs::remove_dir_all(network.path().join(format!("net/node{node}/consensus"))).unwrap();
    });
    let _running = Vec::from_iter((0..4).map(|node| network.start(&format!("node --home net/node{node}"))));
    for node in 1..4 {
        eventually("its start", || network.ask(node, async |client| client.node().await).ok());
        network.run(&format!("node release --home net/node{node} --last-witness-is-gone"));
    }
    eventually("the draft", || network.start(&draft).wait().stderr.contains("--accept-loss").then_some(()));
    eventually("a draft", || {
        (network.start(&format!("{draft} --accept-loss")).wait().code == Some(0)).then_some(())
    });

    for operator in 0..3 {
        let sign =
            format!("recover sign draft.json --key net/operators/{operator}.key --out {operator}.json");
        assert!(refusal(&sign).contains("payments may be lost"));
        network.run(&format!("{sign} --accept-loss"));
    }
    assert!(
        refusal(&format!("recover apply 0.json 1.json 1.json --node {nodes}")).contains("1 more operators")
    );
    let to_follower = eventually("the follower's word", || {
        let ended =
            network.start(&format!("recover apply 0.json 1.json 2.json --node http://{address}")).wait();
        (ended.code != Some(4)).then_some(ended)
    });
    assert!(
        to_follower.code == Some(3) && to_follower.stderr.contains("no validator"),
        "{}",
        to_follower.stderr
    );
    // The others learn it from this one.
    network.run(&format!("recover apply 0.json 1.json 2.json --node {}", network.api(1)));
    (0..4)
        .for_each(|node| drop(network.status_when(node, "more blocks", |status| status.height > height + 6)));
    let read = |file| fs::read(network.path().join(file)).unwrap();
    let signed: RecoveryFile = serde_json::from_slice(&read("0.json")).unwrap();
    assert_eq!(
        read("net/node1/kept-blocks"),
        encode(&Vec::from_iter(signed.blocks.iter().map(|block| &**block))),
        "pinned"
    );

    let feed = |from: &str| format!("feed --from {from} --node {}", network.api(1));
    let end = signed.signed.recovery.last.height;
    let next = network.run(&feed(&format!("{}.0", end + 1)))["next"].as_str().unwrap().to_owned();
    network.run(&feed(&next));
    let from_lost_blocks = network.start(&feed(&format!("{}.0", end + 2))).wait();
    assert!(from_lost_blocks.stderr.contains(&format!("after {end},")), "{}", from_lost_blocks.stderr);
}
