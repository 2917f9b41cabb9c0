//! Marrow goes to v2 and back, twice, while clients pay and validators fail.

use crate::harness::{Network, count, eventually, signal};
use stepwise_types::{
    Phase,
    api::{Ending, Status},
};

/// Passes a motion that names a height, and waits for that height.
fn enact(network: &Network, line: &str) -> Status {
    let ended = network.upgrade(line);
    assert_eq!(ended.ending, Ending::Enacted, "{ended}");
    network.status_when(0, "the new code", |status| status.height >= ended.height)
}

fn finished(network: &Network) -> Status {
    network.status_when(0, "the finish", |status| status.migration.progress.phase == Phase::Finished)
}

fn refusal(network: &Network, line: &str) -> String {
    let ended = network.start(line).wait();
    assert_ne!(ended.code, Some(0), "{line}");
    ended.stderr
}

/// Kills a validator, and starts it again a few blocks later.
fn crash(network: &mut Network, node: usize) {
    let height = network.status_when(0, "a status", |_| true).height;
    assert!(signal(network.pid(node), "KILL"));
    network.status_when(0, "blocks without it", |status| status.height > height + 2);
    network.manifest = network.run("devnet up --dir net");
}

#[test]
fn marrow_goes_back_in_mid_migration_and_after_it_and_then_forward_for_good() {
    let mut network = Network::up(2000);
    let (load, v1) = (network.load(), network.status_when(0, "a status", |_| true).code_hash);
    let operators = format!("--key net/operators --node {}", network.apis());
    let issuer = std::fs::read_to_string(network.path().join("genesis/keys/public.txt")).unwrap();
    let dollars = format!(
        r#"devnet call --dir net {{"add_currency":{{"currency":"USD","decimals":2,"issuer":"{}"}}}}"#,
        &issuer[..64]
    );
    assert!(refusal(&network, "devnet return --dir net").contains("no upgrade is provisional"));

    // The ceiling keeps the first migration near 40% through the return's notice.
    enact(&network, "devnet upgrade --dir net --provisional --items-per-block 50");
    network.status_when(0, "40%", |status| status.migration.permille_done >= 350);
    network.run("devnet pace --dir net --items-per-block 1");
    assert!(refusal(&network, &dollars).contains("until the operators confirm it"));
    let draft = |network: &Network, out: &str| {
        let line = format!("upgrade call --out {out} --node {}", network.api(0));
        network.start(&dollars.replace("devnet call --dir net", &line)).wait().stderr
    };
    assert!(draft(&network, "early.json").contains("no effect: the upgrade is provisional"));
    let back = enact(&network, "devnet return --dir net --items-per-block 200");
    assert!((back.code_hash, back.layout, back.provisional) == (v1, 1, None) && back.migration.is_return);
    crash(&mut network, 3);
    finished(&network);

    enact(&network, "devnet upgrade --dir net --provisional --items-per-block 300");
    crash(&mut network, 2);
    assert_eq!(finished(&network).provisional.unwrap().old_code_hash, v1);
    let decided = network.run(&format!("upgrade return --height +40 --items-per-block 300 {operators}"));
    let height = count(&decided["decision"]["motion"]["action"]["upgrade"]["height"]);
    assert!(refusal(&network, &format!("upgrade confirm {operators}")).contains("return"));
    network.status_when(0, "the lock-in", |status| status.height + 2 >= height);
    signal(network.pid(1), "STOP");
    assert_eq!(network.status_when(0, "the return", |status| status.height > height).code_hash, v1);
    signal(network.pid(1), "CONT");
    finished(&network);
    eventually("it to be ready", || network.ask(1, async |client| client.ready().await).ok());

    enact(&network, "devnet upgrade --dir net --provisional --items-per-block 300");
    // An operator who comes late signs nothing, and sees the decision.
    let [first, late] = [(); 2].map(|()| network.run(&format!("upgrade confirm {operators}")));
    assert_eq!(first["decision"], late["decision"]);
    assert!(!draft(&network, "late.json").contains("no effect"));
    network.run(&dollars);
    assert!(refusal(&network, "devnet return --dir net").contains("no upgrade is provisional"));
    finished(&network);

    let (report, audit) =
        (load.finish(), network.run(&format!("verify --snapshot genesis --node {}", network.api(0))));
    for field in ["enactment_height", "finish_height", "return_height", "ledger_root"] {
        let of = |it: &serde_json::Value| {
            Vec::from_iter((0..6).map(|index| it["migrations"][index][field].clone()))
        };
        assert_eq!(of(&report), of(&audit), "{field}");
    }
    let layouts = audit["migrations"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| (count(&it["to"]), it["finish_height"].is_u64()));
    assert_eq!(Vec::from_iter(layouts), [(2, false), (1, true), (2, true), (1, true), (2, true)]);
}

#[test]
fn a_new_layout_is_not_signed_in_mid_migration_and_afterwards_everyone_is_told_that_it_closes_the_way_back() {
    let network = Network::up(200);
    let fold = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../runtimes/dist/marrow-v3.wasm");
    let (nodes, key) = (format!("--node {}", network.apis()), "--key net/operators");
    let propose = format!("upgrade propose --code {fold} --height +100000 --out fold.json {nodes}");
    enact(&network, "devnet upgrade --dir net --provisional --items-per-block 1");
    assert!(refusal(&network, &propose).contains("A layout can change only after"));
    network.run("devnet pace --dir net --items-per-block 1000");
    finished(&network);

    let warns = |line: &str| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_stepwise"));
        let ended = command.args(line.split(' ')).current_dir(network.path()).output().unwrap();
        let text = String::from_utf8([ended.stdout, ended.stderr].concat()).unwrap();
        assert!(ended.status.success(), "{line}: {text}");
        text.contains("CLOSES THE WAY BACK")
    };
    assert!(!warns(&format!("upgrade status {nodes}")));
    assert!(warns(&propose) && warns("upgrade show fold.json"));
    assert!(warns(&format!("upgrade approve fold.json {key} --out signed.json")));
    assert!(warns(&format!("upgrade approve fold.json {key} {nodes}")));
    network.status_when(0, "the decision", |status| status.upgrade.is_some());
    for command in ["status", "upgrade status"] {
        assert!(warns(&format!("{command} --node {}", network.api(0))), "{command}");
    }
    network.run(&format!("upgrade cancel {key} {nodes}"));
    network.run(&format!("devnet upgrade --dir net --code {fold}"));
    network.status_when(0, "the fold", |status| status.layout == 3);
    assert!(refusal(&network, "devnet return --dir net").contains("closed the way back"));
}
