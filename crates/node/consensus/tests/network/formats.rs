//! Keys, committees and seals: what is refused, and the pinned bytes.

use crate::{
    cluster::{BLOCK_TIME, run},
    toy,
};
use serde_json::json;
use std::time::Duration;
use stepwise_consensus::{Committee, Keys};
use stepwise_host::sim::DiskImage;
use stepwise_trust::{Basis, Heard, Occasion, Recovery, RecoveryFile, SignedRecovery};
use stepwise_types::{Block, Genesis, Hash, Header, Seal, SecretKey, encode};

fn chain() -> (Vec<Keys>, Genesis) {
    let keys = toy::keys(4);
    let genesis = toy::genesis(&keys, Duration::from_secs(6));
    (keys, genesis)
}

#[test]
fn keys_survive_their_text_form_and_stay_out_of_logs() {
    let keys = Keys::generate();
    let text = keys.reveal();
    assert_eq!(format!("{text}\n").parse::<Keys>().unwrap().validator(), keys.validator());
    assert!(text.split(' ').skip(1).all(|secret| !format!("{keys:?}").contains(secret)));
    for bad in ["", &text[1..], &text[..text.len() - 2], &format!("{text} 00")] {
        assert!(bad.parse::<Keys>().unwrap_err().to_string().starts_with("not a validator key"));
    }
}

#[test]
fn a_committee_refuses_keys_without_their_own_proof() {
    let refusal = |spoil: fn(&mut Genesis)| {
        let (_, mut genesis) = chain();
        spoil(&mut genesis);
        Committee::new(&genesis).err().unwrap().to_string()
    };
    assert!(refusal(|genesis| genesis.validators.truncate(3)).contains("needs 4 to"));
    assert!(refusal(|genesis| genesis.validators[1] = genesis.validators[0].clone()).contains("share a key"));
    assert!(refusal(|genesis| genesis.validators[1].vote_key.clear()).contains("vote key"));
    let swapped =
        refusal(|genesis| genesis.validators[1].possession = genesis.validators[0].possession.clone());
    assert!(swapped.contains("proof of possession"));
    let stolen =
        refusal(|genesis| genesis.validators[1].identity = Keys::from_seed([9; 32]).identity.public());
    assert!(stolen.contains("proof of possession"));
    // The point at infinity would verify its own proof, and add nothing to a sum.
    let infinite = refusal(|genesis| {
        let infinity = |length: usize| [vec![0xc0], vec![0; length - 1]].concat();
        (genesis.validators[1].vote_key, genesis.validators[1].possession) = (infinity(96), infinity(48));
    });
    assert!(infinite.contains("vote key"));
}

#[test]
fn a_seal_holds_for_one_header_on_one_chain() {
    let (keys, genesis) = chain();
    let committee = Committee::new(&genesis).unwrap();
    let header = Header { height: 9, ..toy::first_header(&genesis) };
    let seal = committee.seal(&keys[..3], &header).unwrap();
    assert!(committee.verify(&header, &seal));
    assert!(committee.seal(&keys[..2], &header).is_err());
    assert!(!committee.verify(&Header { weight: 1, ..header.clone() }, &seal));
    let other_chain = Committee::new(&toy::genesis(&keys, Duration::from_secs(5))).unwrap();
    assert!(!other_chain.verify(&header, &seal));
    for index in 0..seal.0.len() {
        let mut flipped = seal.clone();
        flipped.0[index] ^= 1;
        assert!(!committee.verify(&header, &flipped), "byte {index}");
        assert!(!committee.verify(&header, &Seal(seal.0[..index].to_vec())));
    }
    assert!(!committee.verify(&header, &Seal([&seal.0[..], &[0]].concat())));
}

#[test]
fn a_seal_holds_in_one_term_and_only_from_its_first_height() {
    let (keys, genesis) = chain();
    let header = |height| Header { height, ..toy::first_header(&genesis) };
    let chain_id = genesis.chain_id();
    let first = Committee::new(&genesis).unwrap();
    let second = first.of_epoch(1, 9, &genesis.validators).unwrap();
    let recovery = Recovery {
        chain_id,
        epoch: 1,
        number: 1,
        last: header(8),
        kept: vec![],
        may_lose_payments: false,
        occasion: None,
    };
    assert!(first.recovered(&recovery).is_err());
    let rival = second.recovered(&Recovery { may_lose_payments: true, ..recovery.clone() }).unwrap();
    let terms = [first, second.recovered(&recovery).unwrap(), rival, second];
    for (index, term) in terms.iter().enumerate() {
        let seal = |height| term.seal(&keys, &header(height)).unwrap();
        let accepting = terms.iter().enumerate().filter(|(_, other)| other.verify(&header(9), &seal(9)));
        assert_eq!(Vec::from_iter(accepting.map(|(other, _)| other)), [index]);
        assert_eq!(term.verify(&header(8), &seal(8)), index == 0);
    }
}

/// A recovery as 0.6.0 drafts it, at block 8 of `term`.
fn drafted(genesis: &Genesis, term: &Committee, runs: u8, may_lose_payments: bool) -> Recovery {
    Recovery {
        chain_id: genesis.chain_id(),
        epoch: term.term().epoch,
        number: term.term().recoveries + 1,
        last: Header { height: 8, ..toy::first_header(genesis) },
        kept: Vec::new(),
        may_lose_payments,
        occasion: Some(Occasion {
            runs: Hash([runs; 32]),
            follows: vec![term.id()],
            time_ms: 5,
            is_bound: false,
        }),
    }
}

#[test]
fn no_seal_and_no_recovery_of_one_branch_holds_on_another() {
    let (keys, genesis) = chain();
    let (first, header) =
        (Committee::new(&genesis).unwrap(), Header { height: 9, ..toy::first_header(&genesis) });
    let recover =
        |term: &Committee, runs, may_lose| term.recovered(&drafted(&genesis, term, runs, may_lose)).unwrap();
    let change = |term: &Committee| term.of_epoch(term.term().epoch + 1, 9, &genesis.validators).unwrap();
    let branches = [first.clone(), recover(&first, 1, true), recover(&first, 2, true)];
    let later = |term: Committee| [change(&term), change(&change(&recover(&term, 3, false))), term];
    let terms = Vec::from_iter(branches.into_iter().flat_map(later));
    for (index, term) in terms.iter().enumerate() {
        let (seal, next) = (term.seal(&keys, &header).unwrap(), drafted(&genesis, term, 4, true));
        for (other, of_other) in terms.iter().enumerate() {
            assert_eq!(of_other.verify(&header, &seal), other == index);
            assert_eq!(of_other.recovered(&next).is_ok(), other == index);
        }
        assert_eq!(term.recovered(&Recovery { occasion: None, ..next }).is_ok(), index < 3);
    }
    // A node may pass the end of an epoch without hearing of a recovery that lost nothing.
    assert_eq!(change(&recover(&first, 1, false)).id(), change(&first).id());
}

#[test]
fn a_recovery_with_an_occasion_and_the_epochs_after_it_are_pinned() {
    let (_, genesis) = chain();
    let (first, chain_id) = (Committee::new(&genesis).unwrap(), genesis.chain_id());
    let namespace =
        |rest: &[u8]| Hash::of(&[b"stepwise-consensus-v1".as_slice(), &chain_id.0, rest].concat());
    let recovery = drafted(&genesis, &first, 7, true);
    let bytes = |flags: u8| {
        encode(&(chain_id, 0u64, 1u8, &recovery.last, 0u32, flags, [7u8; 32], 1u32, namespace(&[]), 5u64))
    };
    assert_eq!(encode(&recovery), bytes(3));
    assert_eq!(borsh::from_slice::<Recovery>(&bytes(2)).unwrap(), drafted(&genesis, &first, 7, false));
    assert!([0, 1, 4, 5, 8, 11].iter().all(|&flags| borsh::from_slice::<Recovery>(&bytes(flags)).is_err()));
    assert_eq!(
        json!(recovery)["occasion"],
        json!({"runs": "07".repeat(32), "follows": [first.id()], "time_ms": 5})
    );
    let next = first.recovered(&recovery).unwrap().of_epoch(1, 9, &genesis.validators).unwrap();
    assert_eq!(next.id(), namespace(&[&1u64.to_be_bytes()[..], &recovery.hash().0].concat()));
}

#[test]
fn keys_and_seals_are_pinned() {
    let (keys, genesis) = chain();
    assert_eq!(
        Hash::of(keys[0].reveal().as_bytes()).to_string(),
        "d779eab694915e78d26fe95e4ee106eb8e1cd49ca4cfe706e62337a044edcb25"
    );
    assert_eq!(
        Hash::of(&encode(&genesis.validators)).to_string(),
        "029306c064dc55bd7aa72470e20f86ab2f83a9780a59922bc6ac001a19e85b31"
    );
    let seal = Committee::new(&genesis).unwrap().seal(&keys[..3], &toy::first_header(&genesis)).unwrap();
    assert_eq!(
        (seal.0.len(), Hash::of(&seal.0).to_string().as_str()),
        (161, "7243b89609bbdca1affae0aaf38a91a2ca08950d39483ee0bc9bb83f0ff21220")
    );
}

/// The file is what `recover sign` writes. The seals are of a later epoch, and of its term after the recovery.
#[test]
fn a_recovery_and_the_seals_of_later_terms_are_pinned() {
    let ((keys, genesis), operator) = (chain(), SecretKey::from_seed([9; 32]));
    let (chain_id, last) = (genesis.chain_id(), Header { height: 8, ..toy::first_header(&genesis) });
    let kept = Block { header: Header { height: 9, ..last.clone() }, body: Default::default() };
    let recovery = Recovery {
        chain_id,
        epoch: 1,
        number: 1,
        last,
        kept: vec![kept.header.hash()],
        may_lose_payments: true,
        occasion: None,
    };
    let epoch = Committee::new(&genesis).unwrap().of_epoch(1, 9, &genesis.validators).unwrap();
    let seals =
        [epoch.recovered(&recovery).unwrap(), epoch].map(|it| it.seal(&keys[..3], &kept.header).unwrap());
    let mut signed = SignedRecovery { recovery, approvals: Vec::new() };
    signed.approve(&operator);
    assert_eq!(
        [encode(&signed), encode(&seals)].map(|bytes| Hash::of(&bytes).to_string()),
        [
            "237c497c793b0a7cdd694c5301d16f0f7ad515e46028d24061f95ae5f74f3e7a",
            "5d82e4feee6238ec08b6499d5b0881ca0c73568d2fa47494b5253a270036a235"
        ]
    );

    let file = RecoveryFile {
        signed,
        operators: vec![operator.public()],
        basis: None,
        assurance: None,
        blocks: vec![kept.into()],
    };
    let text = include_str!("recovery.json");
    assert_eq!(serde_json::from_str::<RecoveryFile>(text).unwrap(), file);
    assert_eq!(serde_json::to_string_pretty(&file).unwrap(), text.trim_end());

    let heard = Heard { identity: operator.public(), run: Hash([1; 32]), view: 6, is_intact: true };
    let basis = Basis { view: 5, known_height: 9, heard: vec![heard], approvals: Vec::new() };
    let facts = encode(&(5u64, 9u64, 1u32, operator.public(), [1u8; 32], 6u64, true));
    assert_eq!(encode(&basis), [&facts[..], &[0; 4]].concat());
    let parts: [&[u8]; 3] = [b"stepwise-recovery-basis-v1", &file.signed.recovery.hash().0, &facts];
    assert_eq!(basis.hash(&file.signed.recovery), Hash::of_parts(&parts));
    let heard = json!({"identity": operator.public(), "run": "01".repeat(32), "view": 6, "is_intact": true});
    assert_eq!(json!(basis), json!({"view": 5, "known_height": 9, "heard": [heard], "approvals": []}));
}

/// The file holds the consensus storage of three validators that lost power after two blocks. They
/// can only go on if they still read their blocks, seals and vote records. Never write it again.
#[test]
fn storage_of_the_first_format_still_opens() {
    let images: Vec<DiskImage> = borsh::from_slice(include_bytes!("storage-v1.bin")).unwrap();
    run(2, 4, BLOCK_TIME, async |cluster| {
        cluster.nodes.iter().zip(&images).for_each(|(node, image)| node.machine.restore_disk(image));
        cluster.nodes.iter().for_each(|node| node.witness.set(None));
        cluster.vouch(0..3).await;
        // The fourth only answers, since it has neither a record nor a mark.
        cluster.start(0..4);
        cluster.advance(4).await;
        let second = cluster.nodes[0].ledger.lock()[1].block.header.hash();
        assert_eq!(second.to_string(), "e9877693de0bc80e8d7830f2f3a41a9d04e6d7a2ad03b2b17c490cb9783cd485");
    });
}
