//! Runs the commands of `docs/correction.md`, exactly as they are written.

use crate::{
    harness::Network,
    runbook::{blocks, shell},
};
use std::{os::unix::fs::symlink, path::Path};

#[test]
fn the_page_corrects_a_wrong_conversion_on_a_running_network() {
    let page = blocks(include_str!("../../../../docs/correction.md"));
    let [setup, day @ .., closing] = &page[..] else { panic!("the page has no commands") };
    let network = Network::with_genesis(|dir| {
        symlink(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../runtimes"), dir.join("runtimes")).unwrap();
        shell(dir, setup);
    });
    shell(network.path(), &day.concat());
    let correction = &network.run(&format!("upgrade status --node {}", network.api(3)))["correction"];
    assert!(correction["next"] == correction["terms"]["calls"] && correction["next"].as_u64() > Some(10));
    shell(network.path(), closing);
}
