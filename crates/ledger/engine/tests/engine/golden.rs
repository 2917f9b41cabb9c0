//! Whole chains with pinned headers, which commit to every system record, weight and counter. They take the
//! paths that released data does not: lapses, pauses, parked items and repairs. A change here forks a chain.

use crate::motions::{replace_the_first, schedule};
use serde_json::json;
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    Hash, Outcome, Params, Phase, Protocol, RosterChange,
    correction::{Correcting, Correction, Leaves},
    governance::{Action, Authorization, Ceiling, ChangeKind, Message, Readiness, Upgrade},
    reason::Reason,
};

/// The amount on which the faulty runtimes misbehave.
const TRIGGER: u64 = 424_242;

fn chain() -> Chain {
    chain_under(Protocol::FIRST)
}

fn chain_under(protocol: Protocol) -> Chain {
    let bad = [("bad", TRIGGER, vec![]), ("small", 9, vec![3, TRIGGER]), ("large", 9, vec![1; 300])];
    let mut bad = bad.map(|(id, balance, holds)| (id.to_owned(), balance, holds));
    bad[2].2.push(TRIGGER);
    let params = Params {
        block_time_ms: 6000,
        budget_ms: 2000,
        block_weight: 10_000_000,
        step_weight: 50_000,
        notice_blocks: 5,
        repair_notice_blocks: 3,
        lead_blocks: 2,
        epoch_blocks: 1000,
        protocol,
        cached_bytes: None,
    };
    Chain::with_params(&[&accounts(200, 200)[..], &bad].concat(), params)
}

/// Each header names its parent, so the last one pins them all.
#[track_caller]
fn check(chain: &Chain, pinned: &str) {
    assert_eq!(chain.state.header().hash().to_string(), pinned);
}

fn traffic(chain: &mut Chain, steps: u32) {
    let calls =
        [transfer("a1", "a2", 5), transfer("a3", "a4", 5000), place_hold("a5", chain.state.height(), 1)];
    assert_eq!(chain.block(steps, &calls).len(), 3);
}

#[test]
fn governance_is_pinned() {
    let mut chain = chain();
    chain.govern(approvals(&chain.motion(Action::Pause), 0..1));
    assert!(chain.decide(Action::Resume).is_some());
    chain.decide(Action::AddMembers(vec![validator(9).public()]));
    chain.decide(Action::RemoveMembers(vec![validator(9).public()]));
    chain.decide(Action::BlockWeight(20_000_000));
    assert_eq!(chain.decide(Action::Upgrade(chain.terms("../released/marrow-v2"))), None);
    assert_eq!(chain.decide(Action::Cancel), None);

    let terms = chain.terms("../released/marrow-v2");
    chain.decide(Action::Upgrade(terms));
    chain.govern(vec![Message::Upload(code("../released/marrow-v2"))]);
    let sequence = chain.state.system().pending.as_ref().unwrap().sequence;
    let report = Readiness::sign(chain.state.chain_id(), &validator(0), sequence, Some("no".into()));
    assert_eq!(chain.govern(vec![Message::Readiness(report)]), 1);
    chain.idle_until(terms.height);
    assert_eq!(chain.state.system().layout, 1);
    check(&chain, "6004e1c151ac84c467509be893f4b14d71425e64975bffbced1c43858cbe3a00");
}

#[test]
fn a_sweep_that_parks_items_and_its_repair_are_pinned() {
    let mut chain = chain();
    chain.prepare("../released/faulty/marrow-v2-trap-one");
    traffic(&mut chain, 1);
    chain.decide(Action::Pause);
    chain.decide(Action::Pace(Ceiling { steps: Some(3), items: Some(100) }));
    chain.decide(Action::Resume);
    traffic(&mut chain, 2);
    check(&chain, "111d6f0a7b82253bc91642901ca21fadd29ae269434b8b17d7a65041a4cb777b");

    let (_, proof) =
        chain.state.prove_query(&json!({"hold": {"account": "a0", "hold": "7"}}).to_string()).unwrap();
    assert_eq!(
        Hash::of(&proof).to_string(),
        "03a8f8320b42dc8289e648af7cfb7bb05287e37d64263fbf6d153fda37a4c305"
    );

    assert_eq!(chain.sweep(), Phase::NeedsRepair);
    chain.prepare("../released/faulty/marrow-v2-repair");
    chain.block(0, &[transfer("a1", "bad", 5)]);
    assert_eq!(chain.sweep(), Phase::Finished);
    check(&chain, "690df83d6f4804299d109118b64e7f5f6e81cfcdd6b4a9ee0b1c865c14045975");
}

#[test]
fn a_sweep_that_pauses_itself_is_pinned() {
    let mut chain = Chain::with_params(&accounts(1100, 0), *chain().state.params());
    chain.prepare("../released/faulty/marrow-v2-fail-all");
    assert_eq!(chain.sweep(), Phase::Paused);
    check(&chain, "482ec3294ac02052354195c26770e3ad47d5494388c2868e26359afe4971509c");
}

#[test]
fn a_fold_that_parks_accounts_and_its_repair_are_pinned() {
    let mut chain = chain();
    chain.prepare("../released/marrow-v2");
    chain.sweep();
    chain.prepare("../released/faulty/marrow-v3-lose-cent");
    traffic(&mut chain, 1);
    assert_eq!(chain.govern(["a0", "large"].map(|id| Message::Demand(id.into())).into()), 2);
    (0..4).for_each(|_| traffic(&mut chain, 3));
    check(&chain, "477ad046cfab2a735e9e5ab738ce5501ddc022287396cea31dc042fa5f004db2");

    assert_eq!(chain.sweep(), Phase::NeedsRepair);
    chain.prepare("../released/faulty/marrow-v3-repair");
    chain.block(0, &[transfer("a1", "small", 5)]);
    assert_eq!(chain.sweep(), Phase::Finished);
    check(&chain, "9fd14d2b533f3ce6c6f33a35750f0abb168d3adaef4a6500fd165dd5eb3ae819");
}

/// A chain of protocol 1 that takes protocol 2, fails and stops a correction, and changes its roster.
fn reformed() -> Chain {
    let mut chain = chain();
    chain.prepare("../released/marrow-v2");
    traffic(&mut chain, 1);
    let height = schedule(&mut chain, Protocol::known()[1], 4);
    chain.idle_until(height);
    traffic(&mut chain, 1);

    let mut leaves = Leaves::default();
    leaves.push("{}");
    let (tree, system) = (leaves.finish(), chain.state.system());
    let (enactment_height, code_hash) = (system.migration.as_ref().unwrap().enacted_at, system.code_hash);
    let terms = Correction { enactment_height, code_hash, root: tree.root(), calls: 1 };
    assert_eq!(chain.decide(Action::Correct(terms)), None);
    assert_eq!(chain.govern(vec![Message::Correction(tree.prove(0, "{}".into()))]), 1);
    assert_eq!(chain.decide(Action::StopCorrection), None);
    replace_the_first(&mut chain, &[1, 2, 3, 4]);
    assert_eq!(chain.state.system().epoch.number, 1);
    chain
}

/// Protocol 2 is released. A change of its rules belongs in a new version.
#[test]
fn protocol_2_is_pinned_with_its_fingerprint() {
    let mut chain = chain_under(Protocol::known()[1]);
    assert!(chain.decide(Action::Resume).is_some());
    for (faulty, repair) in [("v2-trap-one", "v2-repair"), ("v3-lose-cent", "v3-repair")] {
        chain.prepare(&format!("../released/faulty/marrow-{faulty}"));
        traffic(&mut chain, 1);
        chain.govern(vec![Message::Demand("a0".into())]);
        (0..4).for_each(|_| traffic(&mut chain, 3));
        assert_eq!(chain.decide(Action::Hold(Some("transfer".into()))), None);
        assert_eq!(chain.sweep(), Phase::NeedsRepair);
        assert_eq!(chain.decide(Action::Lift(None)), None);
        chain.prepare(&format!("../released/faulty/marrow-{repair}"));
        assert_eq!(chain.sweep(), Phase::Finished);
    }
    let [founded, reformed] = [chain, reformed()].map(|chain| chain.state.header().hash());
    let pins = [Protocol::known()[1].fingerprint, founded, reformed].map(|hash| hash.to_string());
    assert_eq!(
        pins,
        [
            "48501dbb843142ba37dfa2daf10e084d07c5b82ed80c8b2e4183335bb979a0b3",
            "b620c365f599150f9a73a33d0cf2060cb365bbc2c6fd59acdf8b3487d6833802",
            "82f95f5d722bf5cf90394f0541edcd13ddd6ec9964d9a932884015706695e614"
        ]
    );
}

/// The motion and the messages of a correction whose calls add these currencies.
fn correction(chain: &Chain, currencies: &[&str]) -> (Action, Vec<Message>) {
    let call = |code| json!({"add_currency": {"currency": code, "decimals": 2, "issuer": member().public()}});
    let (calls, mut leaves) =
        (Vec::from_iter(currencies.iter().map(|it| call(it).to_string())), Leaves::default());
    calls.iter().for_each(|call| leaves.push(call));
    let system = chain.state.system();
    let tree = leaves.finish().following(system.latest_correction().map(Correcting::mark));
    let (enactment_height, code_hash) = (system.migration.as_ref().unwrap().enacted_at, system.code_hash);
    let action =
        Action::Correct(Correction { enactment_height, code_hash, root: tree.root(), calls: tree.calls() });
    (action, (0..).zip(calls).map(|(index, call)| Message::Correction(tree.prove(index, call))).collect())
}

/// A new chain that checks totals, runs two corrections, withdraws a change of roster and makes another.
fn founded_on_protocol_3() -> Chain {
    let mut chain = chain_under(Protocol::known()[2]);
    traffic(&mut chain, 0);
    chain.prepare("../released/faulty/marrow-v2-mint");
    let funded = ["a10", "a11", "a12", "a13", "a14"].map(|from| transfer(from, "a9", 1000));
    chain.block(1, &funded);
    assert_eq!(
        chain.block(1, &[transfer("a9", "a2", 4242)]),
        [Outcome::Failed(Reason::Creates.with(&[&"MRW"]))]
    );

    assert_eq!(chain.decide(Action::Hold(None)), None);
    let (first, calls) = correction(&chain, &["AAA", "BBB"]);
    assert_eq!(chain.decide(first.clone()), None);
    assert_eq!(chain.govern(calls[1..].to_vec()), 1);
    let (rival, _) = correction(&chain, &["CCC"]);
    assert!([Action::Lift(None), rival].into_iter().all(|action| chain.decide(action).is_some()));
    assert_eq!([Action::StopCorrection, first].map(|action| chain.decide(action)), [None, None]);
    assert_eq!(chain.govern(calls), 1);
    let (second, calls) = correction(&chain, &["CCC"]);
    assert_eq!((chain.decide(second), chain.govern(calls)), (None, 1));
    assert_eq!(chain.decide(Action::Lift(None)), None);

    let (height, decision) = (chain.state.height() + 30, chain.state.system().ballots.sequence);
    let roster = RosterChange { height, add_operators: vec![validator(7).public()], ..Default::default() };
    assert_eq!(chain.decide(Action::Roster(roster.clone())), None);
    assert_eq!(chain.govern(chain.ready_for(decision, 0..4)), 4);
    assert_eq!(chain.decide(Action::AddMembers(vec![validator(8).public()])), None);
    chain.idle_until(height - 10);
    let confirming = Readiness::confirming(chain.state.chain_id());
    assert_eq!(
        chain.govern(vec![Message::Readiness(Readiness::sign(&confirming, &validator(0), decision, None))]),
        1
    );
    assert_eq!(chain.decide(Action::Withdraw(Authorization { change: ChangeKind::Roster, decision })), None);
    let soon = RosterChange { height: chain.state.height() + 4, ..roster };
    assert!(chain.decide(Action::Roster(soon)).is_some());
    assert_eq!(chain.govern(approvals(&chain.motion(Action::Pause), 0..2)), 2);
    let parts = chain.state.tree().get(stepwise_state::Range::System, b"motions/\0\0\0\0").unwrap().unwrap();
    assert_eq!(parts, stepwise_types::encode(&chain.state.system().ballots.open));

    replace_the_first(&mut chain, &[1, 2, 3, 4]);
    assert_eq!((chain.state.system().epoch.number, chain.sweep()), (1, Phase::Finished));
    chain
}

/// A chain of protocol 2 that takes protocol 3 in a paused fold, where a payment urges an account to its repair.
fn folding_into_protocol_3() -> Chain {
    let mut chain = chain_under(Protocol::known()[1]);
    chain.prepare("../released/marrow-v2");
    chain.sweep();
    chain.prepare("../released/faulty/marrow-v3-lose-cent");
    let payment = [transfer("a1", "large", 5)];
    chain.block(0, &payment);
    assert_eq!(chain.decide(Action::Pause), None);
    chain.block(u32::MAX, &[]);
    assert!(chain.state.header().migration.parked > 0);

    let repair = "../released/faulty/marrow-v3-repair";
    let terms = Upgrade { height: chain.state.height() + 15, ..chain.terms(repair) };
    assert_eq!(chain.decide(Action::Upgrade(terms)), None);
    assert_eq!(chain.govern([vec![Message::Upload(code(repair))], chain.ready(0..3)].concat()), 4);
    assert!(schedule(&mut chain, Protocol::known()[2], 4) < terms.height);
    chain.idle_until(terms.height);
    assert_eq!(chain.govern(vec![Message::Demand("a0".into())]), 1);
    assert!((0..3).any(|_| chain.block(u32::MAX, &payment) == [Outcome::Succeeded]));
    assert_eq!((chain.phase(), chain.decide(Action::Resume)), (Phase::Paused, None));
    assert_eq!(chain.sweep(), Phase::Finished);
    chain
}

/// The fingerprint covers only the table, so this holds protocol 3 to what its rules do.
#[test]
fn protocol_3_is_pinned_with_its_fingerprint() {
    let [founded, folded] =
        [founded_on_protocol_3(), folding_into_protocol_3()].map(|chain| chain.state.header().hash());
    let pins = [Protocol::known()[2].fingerprint, founded, folded].map(|hash| hash.to_string());
    assert_eq!(
        pins,
        [
            "4c5c93f28581360521a3407548536de874864f377886a466f336dc193e3284dc",
            "a4c21d66c775cc373ff68054defb838b0b46069456fcea56e0c49b0c8ed4a01d",
            "9400582693f077b6b8505440c47e5fb67f70631c471808643f14119030033867"
        ]
    );
}
