//! Stored and sent bytes. A change here breaks existing disks, snapshots or peers.

use crate::history::{append, entries};
use std::{fs, sync::Arc};
use stepwise_chain::{Difference, Differences, History, Offer, Part, Request, Response, Retention, Sealed};
use stepwise_fixtures::chain::genesis_folder;
use stepwise_state::{Disk, Importer, MemDisk, Range, Store};
use stepwise_types::{Hash, Seal, encode};

#[test]
fn history_files() {
    let disk = MemDisk::new();
    let history = History::open(Arc::new(disk.clone()), Retention::default()).unwrap();
    entries(3, 2).iter().for_each(|entry| append(&history, entry).unwrap());
    let files = disk
        .list()
        .unwrap()
        .into_iter()
        .map(|name| format!("{name} {}", Hash::of(&disk.read(&name).unwrap())));
    assert_eq!(
        Vec::from_iter(files),
        [
            "bodies-00000000000000000001.log 9246a3a6fedd610d72d8c2df964a51fdb2e6d7784b86d618e282227278c5a1a3",
            "headers-00000000000000000001.log a86503ddaff7ab77c19e3b7c2ededa3bca9a19b7200a679dcb96ca9e753ca823",
            "receipts-00000000000000000001.log 0de6af6204674621033c9f2382493f1a2049550ed56020507c2661b64a86c6d0"
        ]
    );
    let first_body = &disk.read("bodies-00000000000000000001.log").unwrap()[..43];
    assert_eq!(
        hex::encode(first_body),
        "535748495354000101000000000000000f000000e72d6f5d7b3e7117010000000102000000010100000000"
    );
}

#[test]
fn snapshot_folder() {
    let (dir, snapshot) = genesis_folder();
    let (header, chain_id) = (snapshot.state().header(), snapshot.state().chain_id());
    let manifest: serde_json::Value =
        serde_json::from_slice(&fs::read(dir.path().join("snapshot.json")).unwrap()).unwrap();
    let expected = serde_json::json!({
        "format": 1, "chain_id": chain_id, "height": 0, "state_root": header.state_root(), "ledger_root": header.ledger_root,
    });
    assert_eq!(manifest, expected);
    assert_eq!(snapshot.store().latest().1, encode(header));
    let mut names: Vec<_> =
        fs::read_dir(dir.path()).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    names.sort();
    assert_eq!(names, ["genesis.json", "history", "snapshot.json", "state"]);
}

#[test]
fn requests() {
    let empty = Store::create(Arc::new(MemDisk::new())).unwrap().empty();
    let id =
        Importer::new(empty, [Hash([1; 32]), Hash([1; 32]), Hash([1; 32]), stepwise_state::empty_root()])
            .wanted(1)
            .remove(0);
    let challenge = stepwise_trust::Challenge { term: Hash([1; 32]), nonce: Hash([2; 32]) };
    let requests = [
        (Request::Genesis, "00"),
        (Request::FirstCode, "01"),
        (Request::Tip, "02"),
        (Request::Headers { from: 7 }, "030700000000000000"),
        (Request::Window(7), "040700000000000000"),
        (Request::Piece { part: Part::Receipts, height: 7, index: 2 }, "0501070000000000000002000000"),
        (Request::Lease(Some(7)), "06010700000000000000"),
        (Request::Changes(7, id.clone(), Default::default()), "0807000000000000000000000000000000000000"),
        (Request::Handovers { epoch: 7, recoveries: 1 }, "09070000000000000001"),
        (Request::Proposal(stepwise_chain::ProposalPart::Blocks, 2), "0a0102000000"),
        (Request::Stays, "0b"),
        (Request::Leaving, "0d"),
        (Request::LeavesWith, "10"),
        (Request::Ran, "12"),
        (Request::Attest(challenge), &format!("13{}{}", "01".repeat(32), "02".repeat(32))),
        (Request::Gather(challenge), &format!("14{}{}", "01".repeat(32), "02".repeat(32))),
        (Request::NextHeld(7), "110700000000000000"),
        (Request::StaysAmong(Hash([1; 32])), &format!("0e{}", "01".repeat(32))),
        (Request::Chunk(7, id), "07070000000000000000000000000000"),
    ];
    for (request, expected) in requests {
        assert_eq!(hex::encode(encode(&request)), expected);
    }
}

#[test]
fn responses() {
    let header = entries(1, 2).remove(0).0.header;
    let sealed = Sealed { header: header.clone(), seal: Seal(vec![9]) };
    let header_hex = hex::encode(encode(&header));
    assert_eq!(
        hex::encode(encode(&Request::Show(sealed.clone().into()))),
        format!("0c{header_hex}0100000009")
    );
    assert_eq!(
        hex::encode(encode(&Request::ShowAfter(Vec::new(), sealed.clone().into()))),
        format!("0f00000000{header_hex}0100000009")
    );
    let offer = Offer {
        sealed: None,
        roots: [Hash([1; 32]), Hash([1; 32]), Hash([1; 32]), stepwise_state::empty_root()],
    };
    let responses = [
        (Response::Unavailable, "00".to_owned()),
        (Response::Behind, "01".to_owned()),
        (Response::Shown(stepwise_trust::Relation::Forked), "0b04".to_owned()),
        (Response::Pruned, "02".to_owned()),
        (Response::Ran(7), "0e0700000000000000".to_owned()),
        (Response::Attestations(Vec::new()), "0f00000000".to_owned()),
        (Response::NextHeld(7), "0d0700000000000000".to_owned()),
        (Response::Reach(vec![5]), "0c0100000005".to_owned()),
        (Response::Stays(vec![Default::default()]), format!("0a01000000{}", "00".repeat(32))),
        (Response::Tip(Some(sealed.into())), format!("0401{header_hex}0100000009")),
        (Response::Headers(vec![(header, None)]), format!("0501000000{header_hex}00")),
        (Response::Piece(vec![9]), "060100000009".to_owned()),
        (Response::Offer(offer.into()), format!("0700{}", "01".repeat(96))),
        (
            Response::Offer(Offer { sealed: None, roots: [Hash([1; 32]); 4] }.into()),
            format!("0700{}", "01".repeat(128)),
        ),
    ];
    for (response, expected) in responses {
        assert_eq!(hex::encode(encode(&response)), expected);
    }
}

#[test]
fn responses_that_carry_a_genesis_or_state() {
    let (_dir, snapshot) = genesis_folder();
    let (genesis, tree) = (snapshot.genesis(), snapshot.state().tree());
    assert_eq!(encode(&Response::Genesis(genesis.clone().into())), encode(&(3u8, genesis)));
    let empty = Store::create(Arc::new(MemDisk::new())).unwrap().empty();
    let id = Importer::new(empty, tree.roots()).wanted(1).remove(0);
    let chunk = || tree.chunk(&id).unwrap().unwrap();
    assert_eq!(encode(&Response::Chunk(chunk())), encode(&(8u8, chunk())));
}

#[test]
fn recorded_differences() {
    let (account, ours) = (Some("a".to_owned()), Some(vec![9]));
    let listed = vec![Difference { range: Range::Entries, key: vec![8], account, ours, theirs: None }];
    let differences = Differences { height: 7, listed, is_complete: true };
    let stored = b"stepwise-differences-v1\x07\0\0\0\0\0\0\0\x01\0\0\0\
        \x01\x01\0\0\0\x08\x01\x01\0\0\0a\x01\x01\0\0\0\x09\0\x01";
    assert_eq!(differences.encode(), stored);
    assert_eq!(Differences::decode(stored), Ok(differences));
    assert!(Differences::decode(&stored[1..]).is_err());
}
