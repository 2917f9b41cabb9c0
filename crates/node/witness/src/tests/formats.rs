//! The bytes that other releases read.

use super::*;

/// A mark outlasts an update of its validator or its witness, and those may run different releases.
#[test]
fn marks_messages_and_files_keep_their_format() {
    use stepwise_signer::{Join, Past, Place};
    use stepwise_types::encode;
    use wire::{Answer, Ask, Claim, Deed, Keep, Outcome, Reply, Request};

    let (key, hash) = (SecretKey::from_seed([1; 32]), |byte| Hash([byte; 32]));
    let owner = Owner { chain_id: hash(2), identity: key.public() };
    let place = Place {
        term: hash(3),
        branch: Some(hash(4)),
        epoch: 1,
        recoveries: 2,
        voted: 5,
        finalized: 4,
        floor: 3,
        horizon: 6,
    };
    let mut held = Mark { token: [5; 16], past: Past::In(place), ..mark(7) };
    held.joins.raise(key.public(), Join::sign(&owner.chain_id, &key, 7));
    let keep = Keep { owner, challenge: hash(6), swap: Some(Swap::new(Some(&Mark::first()), Some(&held))) };
    let deed = Deed {
        notary: key.public(),
        appointment: Claim::Notary(key.public()).sign(&key),
        signature: Claim::Unused { owner, run: hash(7) }.sign(&key),
    };
    let requests = [Ask::Keep(keep.clone(), Claim::Keep(&keep).sign(&key)), Ask::Greet, Ask::Found(deed)]
        .map(|ask| Request { nonce: hash(8), ask });
    let kept = [Outcome::Holds(Some(held.clone())), Outcome::Swapped, Outcome::Conflict, Outcome::Outdated]
        .map(|outcome| Reply::new(b"", Answer::Kept { outcome, challenge: hash(9), is_peer: true }, &key));
    let greeting = Answer::Validator { chain_id: hash(2), run: hash(7), lacks_mark: true };
    assert_eq!(
        Hash::of(&encode(&(requests, kept, greeting))).to_string(),
        "3b9b0cfacc7a96a6448d6c239943fdf43bd7be9a23b2a9fb7e75895c90e9b9be"
    );

    let (machine, home) = (Machine::new(), tempdir().unwrap());
    let (identity, chain_id) = (key.public(), owner.chain_id);
    machine.memory().check().unwrap();
    for name in [format!("mark-{identity}-on-{chain_id}"), format!("by-{identity}-{identity}-on-{chain_id}")]
    {
        fs::write(machine.memory().path().join(name), encode(&held)).unwrap();
    }
    assert_eq!(slot::Slot::own(machine.memory(), owner).read(), Ok(Some(held.clone())));
    fs::write(home.path().join("witness.key"), "01".repeat(32) + "\n").unwrap();
    let read = Keep { swap: None, ..keep };
    let request = Request { nonce: hash(8), ask: Ask::Keep(read.clone(), Claim::Keep(&read).sign(&key)) };
    let reply: Reply = borsh::from_slice(&machine.desk(&home).answer(&encode(&request)).unwrap()).unwrap();
    assert!(matches!(reply.answer, Answer::Kept { outcome: Outcome::Holds(Some(it)), .. } if it == held));

    for holder in [
        serde_json::json!({ "machine": hash(1) }),
        serde_json::json!({ "node": { "url": "a", "key": identity } }),
    ] {
        let trail = serde_json::json!({ "holder": holder, "stay": hash(2), "is_released": true });
        fs::write(home.path().join("witness.json"), trail.to_string()).unwrap();
        assert_eq!(
            serde_json::to_value(
                trail::Trail::read(home.path(), &stepwise_state::OsDisk::new(home.path())).unwrap()
            )
            .unwrap(),
            trail
        );
    }
}

#[test]
fn a_word_is_pinned() {
    use stepwise_types::encode;
    let (key, run, nonce) = (SecretKey::from_seed([1; 32]), Hash([2; 32]), Hash([3; 32]));
    for (saying, tag) in [(Saying::Latest, 0u8), (Saying::Released, 1)] {
        let signature = wire::Claim::Word { saying, run, nonce }.sign(&key);
        let signed = [&b"stepwise-witness-v1\x04"[..], &[tag], &run.0, &nonce.0].concat();
        assert_eq!(
            encode(&wire::Ask::Tell { saying, nonce, signature }),
            encode(&([3, tag], nonce, key.sign(&signed)))
        );
    }
}

#[test]
fn the_last_votes_are_pinned() {
    let (home, identity) = (tempdir().unwrap(), SecretKey::from_seed([1; 32]).public());
    let (votes, chain_id) = (crate::last_votes::LastVotes::read(home.path()), Hash([2; 32]));
    let place = stepwise_signer::Place { term: Hash([3; 32]), voted: 7, finalized: 6, ..Default::default() };
    votes.note(Owner { chain_id, identity }, place);
    votes.store().unwrap();
    let expected = stepwise_types::encode(&vec![(format!("{identity}-on-{chain_id}"), place)]);
    assert_eq!(fs::read(home.path().join("last-votes")).unwrap(), expected);
}

#[test]
fn wards_a_marks_writer_and_a_trails_number_are_pinned() {
    let (home, identity) = (tempdir().unwrap(), SecretKey::from_seed([1; 32]).public());
    let (wards, chain_id) = (Wards::of(home.path()), Hash([2; 32]));
    wards.admit(identity).unwrap();
    wards.note_served(Owner { chain_id, identity }).unwrap();
    for name in [format!("wards/{identity}"), format!("wards/{identity}-on-{chain_id}")] {
        assert_eq!(fs::read(home.path().join(name)).unwrap(), b"");
    }

    assert_eq!(Mark { token: *b"run:writerrandom", ..mark(7) }.writer(), Some(*b"writer"));

    let trail = serde_json::json!({
        "holder": { "machine": chain_id }, "stay": chain_id, "is_released": false, "number": 7,
    });
    assert_eq!(serde_json::json!(serde_json::from_value::<trail::Trail>(trail.clone()).unwrap()), trail);
}
