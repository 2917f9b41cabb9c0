//! Holds the code to what `docs/integrate/api.md` tells the authors of other clients.

use std::collections::BTreeMap;
use stepwise_types::{Transaction, api::Cause};

const PAGE: &str = include_str!("../../../../docs/integrate/api.md");

#[test]
fn the_test_vectors_hold() {
    let vectors = PAGE.split("```text").nth(1).unwrap().split("```").next().unwrap();
    let (mut fields, mut checked) = (BTreeMap::new(), 0);
    for (name, value) in vectors.lines().filter_map(|line| line.split_once(' ')) {
        fields.insert(name, value.trim());
        if name == "signature" {
            let (chain_id, key) = (fields["chain_id"].parse().unwrap(), fields["seed"].parse().unwrap());
            let (expires, nonce) = (fields["expires"].parse().unwrap(), fields["nonce"].parse().unwrap());
            let transaction = Transaction::sign(&chain_id, &key, expires, nonce, fields["call"].to_owned());
            assert_eq!(transaction.signer.to_string(), fields["signer"]);
            assert_eq!(transaction.id(&chain_id).to_string(), fields["id"]);
            assert_eq!(transaction.signature.to_string(), fields["signature"]);
            checked += 1;
        }
    }
    assert_eq!(checked, 2);
}

#[test]
fn the_table_of_errors_is_complete() {
    let listed: Vec<_> = PAGE.lines().filter(|line| line.starts_with("| `urn:")).collect();
    assert_eq!(listed.len(), Cause::ALL.len());
    for (line, (kind, status, _)) in listed.iter().zip(Cause::ALL.iter().map(|cause| cause.describe())) {
        assert!(line.starts_with(&format!("| `{kind}` | {status} |")), "{line}");
    }
}
