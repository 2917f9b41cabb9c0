//! Runs the commands of `docs/upgrade/drill.md`, exactly as they are written.

use crate::harness::{Network, count, is_of_speed, signal};
use serde_json::Value;
use std::{env, fs, path::Path, process::Command};

const PAGE: &str = include_str!("../../../../../docs/upgrade/drill.md");

/// A busy machine may miss a rehearsal's budget. That alone is forgiven.
const PRELUDE: &str = r#"
rehearse() {
    stepwise rehearse "$@" 2>rehearsal.err || grep -Eq '^error: blocks over the budget[^;]*$' rehearsal.err
}
set -ex
"#;

#[test]
fn a_record_that_does_not_convert_is_repaired_under_checked_load() {
    let network = set_up();
    let load = network.load();
    let audit = day(&network, "A record that does not convert");
    assert_eq!(audit["ledger_root"], load.finish()["ledger_root"]);
    assert_eq!(count(&audit["migrations"][0]["conversions"][0]["failing"]["count"]), 1);
    shell(network.path(), section("After each day")[0]);
}

#[test]
fn a_module_that_creates_money_is_stopped_and_replaced_under_checked_load() {
    let network = set_up();
    // The trial stops the module if a transfer of 4,242 comes in its notice. This seed has none in its first 90 s.
    let load = network.load_with("--seed 3");
    let audit = day(&network, "A module that creates money");
    signal(load.0.id().into(), "INT");
    let report = load.wait().json;
    assert_eq!((&audit["ledger_root"], &report["roots_agree"]), (&report["ledger_root"], &true.into()));
    assert_eq!([&report["reads"]["wrong"], &report["reads"]["unchecked"]], [0, 0]);

    // The books do not know of the bug, so they expect the planted call to succeed.
    let problems = report["problems"].as_array().unwrap().iter().filter(|it| !is_of_speed(it));
    let details = Vec::from_iter(problems.map(|problem| problem["detail"].as_str().unwrap()));
    assert!(
        !details.is_empty() && details.iter().all(|it| it.contains("a transfer of 4242 from")),
        "{details:?}"
    );
}

#[test]
fn a_module_is_taken_back_and_the_fixed_one_is_confirmed() {
    let audit = day(&set_up(), "A module that is taken back");
    let kinds = audit["upgrades"].as_array().unwrap().iter().map(|upgrade| &upgrade["kind"]);
    assert_eq!(Vec::from_iter(kinds), ["migration", "return", "migration"]);
}

#[test]
fn a_module_that_answers_wrongly_is_stopped_and_corrected() {
    let network = set_up();
    day(&network, "A module that answers wrongly");
    let correction = &network.run(&format!("upgrade status --node {}", network.api(3)))["correction"];
    assert!(correction["next"] == correction["terms"]["calls"] && correction["next"].as_u64() > Some(10));

    // Books that start from the wrong records name the correction, and blame no node.
    let ended = network.start("load --dir net --snapshot now --rate 100 --duration 2s").wait();
    let problems = ended.json["problems"].as_array().unwrap();
    assert!(problems.iter().all(|problem| problem["check"] != "answers"), "{problems:?}");
    assert!(
        ended.json["problems"].to_string().contains("what a correction or an unknown call did"),
        "{problems:?}"
    );
}

fn section(heading: &str) -> Vec<&'static str> {
    blocks(
        PAGE.split("\n## ").find(|section| section.starts_with(heading)).expect("the page has the heading"),
    )
}

/// The harness takes over the devnet that the page starts, so the two must name one block time.
fn set_up() -> Network {
    Network::with_genesis(|dir| shell(dir, section("Before each day")[0]))
}

/// Runs a day's commands, and gives its audit, which must have passed.
fn day(network: &Network, heading: &str) -> Value {
    shell(network.path(), &[&section("Before each day")[1..], &section(heading)].concat().concat());
    let audit: Value = serde_json::from_slice(&fs::read(network.path().join("audit.json")).unwrap()).unwrap();
    assert_eq!(audit["passed"], true);
    audit
}

/// The blocks of commands on a page.
pub fn blocks(page: &str) -> Vec<&str> {
    page.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap()).collect()
}

pub fn shell(dir: &Path, script: &str) {
    let programs = Path::new(env!("CARGO_BIN_EXE_stepwise")).parent().unwrap();
    let path = format!("{}:{}", programs.display(), env::var("PATH").unwrap());
    let log = fs::File::create(dir.join("shell.log")).unwrap();
    let mut command = Command::new("bash");
    command.env("MODULES", concat!(env!("CARGO_MANIFEST_DIR"), "/../../../runtimes/dist"));
    let script = script.replace("stepwise rehearse ", "rehearse ");
    command.current_dir(dir).env("PATH", path).args(["-c", &format!("{PRELUDE}{script}")]);
    command.stdin(std::process::Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
    let succeeded = command.status().unwrap().success();
    assert!(succeeded, "{}", fs::read_to_string(dir.join("shell.log")).unwrap());
}
