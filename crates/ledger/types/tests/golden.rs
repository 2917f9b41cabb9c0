//! Pins the signed and hashed encodings. A change here forks every chain.

use std::time::Duration;
use stepwise_types::{correction::*, governance::*, *};

fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn hash(byte: u8) -> Hash {
    Hash([byte; 32])
}

fn transaction(seed: u8) -> Transaction {
    Transaction::sign(&hash(1), &key(seed), 258, Nonce([3; 16]), r#"{"open":{"account":"é"}}"#.into())
}

fn genesis() -> Genesis {
    let validator =
        |seed| Validator { identity: key(seed).public(), vote_key: vec![seed], possession: vec![9] };
    Genesis {
        ledger_root: hash(1),
        code_hash: hash(2),
        members: vec![key(1).public()],
        operators: vec![key(2).public(), key(3).public()],
        validators: (4..8).map(validator).collect(),
        params: Params {
            block_time_ms: 6000,
            budget_ms: 2000,
            block_weight: 400,
            step_weight: 100,
            notice_blocks: 5,
            repair_notice_blocks: 3,
            lead_blocks: 2,
            epoch_blocks: 1000,
            protocol: stepwise_types::Protocol::FIRST,
            cached_bytes: None,
        },
        member_keys: Vec::new(),
        held_calls: Default::default(),
        payment_ids: None,
    }
}

fn approve(action: Action) -> Message {
    Message::Approval(Motion { chain_id: hash(1), sequence: 3, expires: 8, action }.approve(&key(2)))
}

fn messages() -> Vec<Message> {
    let ceiling = Ceiling { steps: Some(4), items: None };
    let actions = [
        Action::Upgrade(Upgrade { ceiling, ..Upgrade::new(hash(2), 9, 2) }),
        Action::Cancel,
        Action::Pause,
        Action::Resume,
        Action::Pace(ceiling),
        Action::BlockWeight(7),
        Action::AddMembers(vec![key(1).public()]),
        Action::RemoveMembers(vec![key(1).public()]),
        Action::Call("{}".into()),
    ];
    let report = Readiness::sign(&hash(1), &key(4), 3, Some("no".into()));
    [&actions.map(approve)[..], &[Message::Upload(vec![1, 2]), Message::Readiness(report)]].concat()
}

#[test]
fn hashes_of_every_encoded_form_are_pinned() {
    let governance = messages();
    let receipts = [Outcome::Succeeded, Outcome::Failed("no".into())].map(|outcome| Receipt {
        id: hash(5),
        expires: 6,
        outcome,
    });
    let header = Header {
        height: 1,
        parent: genesis().chain_id(),
        time_ms: 2,
        sweep_steps: 3,
        body_hash: Body { governance, transactions: vec![transaction(1)] }.hash(),
        receipts_hash: receipts_hash(&receipts.to_vec().into()),
        system_root: hash(6),
        ledger_root: hash(7),
        code_hash: hash(8),
        weight: 4,
        migration: Progress {
            phase: Phase::NeedsRepair,
            total: 15,
            swept: 1,
            on_access: 2,
            deleted: 3,
            parked: 4,
            remaining: 5,
        },
    };
    let hashes = [header.parent, header.body_hash, header.receipts_hash, header.state_root(), header.hash()];
    assert_eq!(
        hashes.map(|hash| hash.to_string()),
        [
            "a6a364909d1157a5032e3eeedfee3b2ad9119eff874ab3dc1f261a011013f033",
            "6495222662630b66b75764de4ee71ada270a824a106d73964549e0f88388fc90",
            "622d957c2ea44e1fe416c83a7fb4de9ef529eb36936fc41019d08ee1aa18f418",
            "3465565cfe15cf58c8ccc5ed7463c3a207cd0b61f929031956c4a640b1f8e4a9",
            "d0b97ab81a19df5851aafd347159db921bb636a4e5dc4a9211ee5913ef312e72"
        ]
    );
}

#[test]
fn demands_and_phases_are_pinned() {
    assert_eq!(encode(&Message::Demand("a".into())), b"\x03\x01\0\0\0a");
    assert_eq!(encode(&Message::Urge("a".into())), b"\x05\x01\0\0\0a");
    let protocol = stepwise_types::Protocol { version: 6, fingerprint: Hash([7; 32]) };
    assert_eq!(encode(&Message::Raise(protocol)), [&b"\x0a\x06\0\0\0"[..], &[7; 32]].concat());
    let phases = [Phase::None, Phase::Migrating, Phase::Paused, Phase::NeedsRepair, Phase::Finished];
    assert_eq!(encode(&phases), [0, 1, 2, 3, 4]);
}

/// As a `genesis.json`, a proposal, an approval file and a signed transaction hold them.
#[test]
fn the_json_forms_are_pinned() {
    let (text, values) = (include_str!("golden.json"), (genesis(), messages(), transaction(1)));
    assert_eq!(serde_json::from_str::<(Genesis, Vec<Message>, Transaction)>(text).unwrap(), values);
    assert_eq!(serde_json::to_value(values).unwrap(), text.parse::<serde_json::Value>().unwrap());
}

fn roster_change() -> RosterChange {
    let validator = Validator { identity: key(8).public(), vote_key: vec![8], possession: vec![9] };
    RosterChange {
        height: 9,
        remove_validators: vec![key(4).public()],
        add_validators: vec![Newcomer { validator, address: "bank.example:8700".into() }],
        remove_operators: vec![key(2).public()],
        add_operators: vec![key(9).public()],
    }
}

/// What 0.5.0 added: a genesis that names its protocol, the new messages, and the records of an epoch and a correction.
#[test]
fn the_forms_of_protocol_2_are_pinned() {
    let protocol = Protocol { version: 2, fingerprint: hash(3) };
    let founded = Genesis { params: Params { protocol, ..genesis().params }, ..genesis() };
    let mut leaves = Leaves::default();
    ["a", "b", "c"].into_iter().for_each(|call| leaves.push(call));
    let tree = leaves.finish();
    let terms =
        Correction { enactment_height: 7, code_hash: hash(2), root: tree.root(), calls: tree.calls() };
    let actions = [
        Action::Protocol(ProtocolChange { protocol, height: 9, leave_behind: true }),
        Action::Hold(Some("transfer".into())),
        Action::Lift(None),
        Action::Roster(roster_change()),
        Action::Correct(terms),
        Action::StopCorrection,
    ];
    let messages = [&actions.map(approve)[..], &[Message::Correction(tree.prove(2, "c".into()))]].concat();
    let epoch = Epoch::first(&founded).changed(&roster_change()).unwrap();
    let failure = Some(CorrectionFailure { index: 1, code_hash: hash(2), reason: "no".into() });
    let correcting = Correcting { terms, next: 1, ahead: [2].into(), is_stopped: true, failure };
    let hashes = [encode(&messages), encode(&epoch), encode(&correcting)].map(|bytes| Hash::of(&bytes));
    assert_eq!(
        [&[founded.chain_id(), tree.root()][..], &hashes]
            .concat()
            .iter()
            .map(Hash::to_string)
            .collect::<Vec<_>>(),
        [
            "f1b066db283d54a7613dc730f629d32a4b6c26c29e6aa844ade5f71d4e6f619b",
            "710d06e5ab7966554a4332d7ec30604be4fa7c1428aad35f02e3ffbdf2b58189",
            "9603bd6bc88871083d2b2188eb54841346d1aec4af20380e4d36e123a1f8c983",
            "13356899f3196244997c057a633da5713d4635cfb17c5f854571bb92f8c6dada",
            "865f08e8a57e00d5d342ee3dca0a72648ca0dd56559676b75bd004f8c9e37d6f"
        ]
    );

    let (text, values) = (include_str!("golden-2.json"), (founded.params, messages));
    assert_eq!(serde_json::from_str::<(Params, Vec<Message>)>(text).unwrap(), values);
    assert_eq!(serde_json::to_value(values).unwrap(), text.parse::<serde_json::Value>().unwrap());
}

#[test]
fn the_forms_of_protocol_3_are_pinned() {
    let action = Action::Withdraw(Authorization { change: ChangeKind::Roster, decision: 7 });
    assert_eq!(encode(&action), b"\x0f\x02\x07\0\0\0\0\0\0\0");
    assert_eq!(serde_json::to_string(&action).unwrap(), r#"{"withdraw":{"change":"roster","decision":7}}"#);
    assert_eq!(
        Readiness::confirming(&hash(1)),
        Hash::of(&[&b"stepwise-roll-call-v1"[..], &hash(1).0].concat())
    );
}

#[test]
fn the_stated_size_of_a_transaction_is_its_encoded_size() {
    assert_eq!(transaction(1).encoded_size(), encode(&transaction(1)).len());
}

#[test]
fn keys_that_anyone_or_nobody_can_sign_for_are_unsound() {
    let starting = |byte| PublicKey(std::array::from_fn(|index| if index == 0 { byte } else { 0 }));
    let (order_four, identity, not_a_point) = (starting(0), starting(1), starting(2));
    assert!(![order_four, identity, not_a_point].iter().any(PublicKey::is_sound));
    assert!(key(1).public().is_sound());
}

#[test]
fn a_genesis_that_one_key_could_govern_or_that_shares_keys_is_refused() {
    assert!(genesis().check().is_ok());
    assert!(
        Genesis { params: Params::for_devnet(Duration::from_millis(200), 1), ..genesis() }.check().is_ok()
    );
    assert!(Genesis { operators: vec![key(2).public()], ..genesis() }.check().is_err());
    assert!(Genesis { members: vec![key(4).public()], ..genesis() }.check().is_err());
}

#[test]
fn hex_is_read_in_either_case_and_at_exactly_its_length() {
    let text = "aB".repeat(32);
    assert_eq!(text.parse::<Hash>().unwrap().to_string(), text.to_lowercase());
    for bad in [format!("0x{text}"), format!("0x{}", &text[2..]), format!("{text}00"), text[1..].to_owned()] {
        assert!(bad.parse::<Hash>().is_err(), "{bad}");
    }
}

#[test]
fn the_account_without_an_id_is_called_the_settings() {
    assert_eq!(["", "a\n"].map(account_in_words), ["the runtime's settings", r#"account "a\n""#]);
}

#[test]
fn a_long_lived_transaction_and_a_change_of_block_time_are_pinned() {
    let (brief, long) = (transaction(1), Transaction { starts: Some(7), ..transaction(1) });
    let signed = brief.signed_bytes(&hash(1));
    let expected = [b"stepwise-tx-v2", &signed[14..78], &7u64.to_be_bytes(), &signed[78..]].concat();
    assert_eq!(long.signed_bytes(&hash(1)), expected);

    let mut stored = [&encode(&brief)[..], &7u64.to_le_bytes()].concat();
    stored[59] |= 0x40;
    assert_eq!((encode(&long), long.encoded_size()), (stored.clone(), stored.len()));
    assert_eq!(borsh::from_slice(&stored).ok(), Some(long));

    let change = Action::BlockTime(BlockTimeChange { block_time_ms: 500, height: 9 });
    assert_eq!(encode(&change), encode(&(18u8, 500u64, 9u64)));
}

#[test]
fn a_genesis_with_held_calls_has_its_own_id_and_one_encoding() {
    let plain = Genesis { params: Params::for_devnet(Duration::from_secs(1), 1), ..genesis() };
    let held = Genesis {
        held_calls: stepwise_types::Held { all: true, kinds: ["a".into()].into() },
        ..plain.clone()
    };
    let member_keys =
        vec![stepwise_types::MemberKeys { member: key(1).public(), keys: [key(2).public()].into() }];
    let keyed = |genesis: &Genesis| Genesis { member_keys: member_keys.clone(), ..genesis.clone() };
    assert_eq!(encode(&held), [encode(&plain), vec![0, 0, 0, 0, 1, 1, 0, 0, 0, 1, 0, 0, 0, b'a']].concat());
    let paid = |genesis: &Genesis| Genesis { payment_ids: Some(hash(7)), ..genesis.clone() };
    assert_eq!(encode(&paid(&plain)), [encode(&plain), vec![0; 9], vec![7; 32]].concat());
    for genesis in [paid(&held), paid(&plain), keyed(&held), keyed(&plain), held.clone(), plain] {
        assert_eq!(borsh::from_slice::<Genesis>(&encode(&genesis)).unwrap(), genesis);
        for zeros in [4, 5, 9] {
            assert!(borsh::from_slice::<Genesis>(&[encode(&genesis), vec![0; zeros]].concat()).is_err());
        }
    }
    let params = Params { protocol: Protocol::FIRST, ..held.params };
    assert!(held.check().is_ok() && Genesis { params, ..held }.check().is_err());
}
