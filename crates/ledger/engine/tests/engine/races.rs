//! Motions that each pass a pool's checks, and are then decided in one block or in neighbouring ones.

use serde_json::json;
use stepwise_fixtures::ledger::{Chain, accounts, approvals, member};
use stepwise_types::{
    Hash,
    correction::Correction,
    governance::{Action, Message, Motion},
};

/// A chain that holds all calls after a migration, and a correction that it could authorize.
fn held(version: u32) -> (Chain, Action) {
    let mut chain = Chain::on_protocol(version, &accounts(2, 0));
    chain.prepare("marrow-v2");
    chain.sweep();
    assert_eq!(chain.decide(Action::Hold(None)), None);
    let system = chain.state.system();
    let (enactment_height, code_hash) = (system.migration.as_ref().unwrap().enacted_at, system.code_hash);
    (chain, Action::Correct(Correction { enactment_height, code_hash, root: Hash([1; 32]), calls: 1 }))
}

fn add_currency() -> Action {
    let call = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
    Action::Call(call.to_string())
}

/// Gives each motion all approvals but the last, and returns those, which a pool would take.
fn last_approvals(chain: &mut Chain, actions: [Action; 2]) -> [Message; 2] {
    let motions: [Motion; 2] = actions.map(|action| chain.motion(action));
    assert_eq!(chain.govern(motions.iter().flat_map(|it| approvals(it, 0..2)).collect()), 4);
    let last = motions.map(|motion| approvals(&motion, 2..3).remove(0));
    assert!(last.iter().all(|it| chain.state.check_message(it).unwrap().is_ok()));
    last
}

/// Whether a leader takes the second motion's last approval behind the first's.
fn passes_both(chain: &mut Chain, actions: [Action; 2], in_one_block: bool) -> bool {
    let last = last_approvals(chain, actions);
    let blocks = last.chunks(if in_one_block { 2 } else { 1 });
    blocks.map(|messages| chain.govern(messages.to_vec())).sum::<usize>() == 2
}

#[test]
#[should_panic(expected = "known issue: a correction does not name its snapshot")]
fn known_issue_the_chain_refuses_a_correction_that_no_suspension_or_list_has_covered() {
    let (mut chain, correct) = held(stepwise_types::Protocol::newest().version);
    assert_eq!(chain.decide(Action::Lift(None)), None);
    chain.block(0, &[stepwise_fixtures::ledger::transfer("a0", "a1", 1)]);
    chain.govern(approvals(&chain.motion(correct), 0..3));
    let authorized = chain.state.system().open_correction();
    assert!(authorized.is_none(), "known issue: a correction does not name its snapshot");
}

#[test]
fn a_call_that_is_refused_for_a_correction_does_not_run() {
    let (mut chain, correct) = held(3);
    let before = chain.state.header().ledger_root;
    assert!(passes_both(&mut chain, [correct, add_currency()], true));
    let decision = chain.state.decision(chain.state.system().ballots.sequence - 1).unwrap().unwrap();
    assert!(decision.refusal.unwrap().contains("runs under the hold"));
    assert_eq!(chain.state.header().ledger_root, before);

    assert_eq!(chain.decide(Action::StopCorrection), None);
    assert_eq!(chain.decide(add_currency()), None);
    assert_ne!(chain.state.header().ledger_root, before);
}

#[test]
fn no_leader_authorizes_a_correction_behind_a_lift_or_a_call() {
    for (version, in_one_block) in [(2, true), (2, false), (3, true), (3, false)] {
        for opening in [Action::Lift(None), add_currency()] {
            let (mut chain, correct) = held(version);
            assert!(!passes_both(&mut chain, [opening, correct.clone()], in_one_block));
            assert_eq!(chain.state.system().latest_correction(), None);
            assert_eq!(chain.decide(correct), None, "one that is drafted afterwards passes");
        }
    }
}

#[test]
fn no_leader_removes_a_member_behind_a_newer_addition() {
    for (version, in_one_block) in [(2, true), (2, false), (3, true), (3, false)] {
        let (mut chain, keys) = (Chain::on_protocol(version, &accounts(2, 0)), vec![member().public()]);
        let actions = [Action::AddMembers(keys.clone()), Action::RemoveMembers(keys.clone())];
        assert!(!passes_both(&mut chain, actions, in_one_block));
        assert!(chain.state.members().contains(&keys[0]));
    }
}

#[test]
fn a_block_of_protocol_2_with_a_correction_behind_a_lift_stays_valid() {
    let (mut chain, correct) = held(2);
    let last = last_approvals(&mut chain, [Action::Lift(None), correct]);
    let mut block = chain.propose(0, Vec::new(), Vec::new()).block;
    block.body.governance = last.into();
    block.header = chain.state.draft().unwrap().result_of(&block).unwrap().state.header().clone();
    chain.finalize(block);
    assert!(chain.state.system().latest_correction().is_some());
}
