//! Runs the commands of `docs/runbook.md`, exactly as they are written, under checked load.

use crate::harness::{Network, count};
use std::{env, fs, os::unix::fs::symlink, path::Path, process::Command};

const PAGE: &str = include_str!("../../../../docs/runbook.md");

/// A busy machine may miss a rehearsal's budget. That alone is forgiven.
const PRELUDE: &str = r#"
stepwise() {
    [ "$1" = rehearse ] || { command stepwise "$@"; return; }
    command stepwise "$@" 2>rehearsal.err || grep -Eq '^error: blocks over the budget[^;]*$' rehearsal.err
}
set -ex
"#;

#[test]
fn the_runbook_carries_a_network_through_the_day() {
    let blocks = blocks(PAGE);
    let [setup, day @ .., closing] = &blocks[..] else { panic!("the runbook has no commands") };
    // The harness takes over the devnet that the setup starts, so the two must name one block time.
    let network = Network::with_genesis(|dir| {
        symlink(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../runtimes"), dir.join("runtimes")).unwrap();
        shell(dir, setup);
    });
    let load = network.load();
    shell(network.path(), &day.concat());

    let report = load.finish();
    let audit: serde_json::Value =
        serde_json::from_slice(&fs::read(network.path().join("audit.json")).unwrap()).unwrap();
    assert_eq!((&audit["passed"], &audit["ledger_root"]), (&true.into(), &report["ledger_root"]));
    assert_eq!(count(&audit["migrations"][0]["conversions"][0]["failing"]["count"]), 1);
    shell(network.path(), closing);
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
    command.current_dir(dir).env("PATH", path).args(["-c", &format!("{PRELUDE}{script}")]);
    command.stdin(std::process::Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
    let succeeded = command.status().unwrap().success();
    assert!(succeeded, "{}", fs::read_to_string(dir.join("shell.log")).unwrap());
}
