//! Changes of protocol, and several motions at once.

use serde_json::json;
use stepwise_engine::{Ending, Fault, MessageError};
use stepwise_fixtures::ledger::{Chain, accounts, approvals, member, operator, transfer, validator};
use stepwise_types::{
    Hash, Newcomer, Phase, Protocol, RosterChange, Validator,
    governance::{Action, Motion, ProtocolChange},
    reason::in_words,
};

/// Authorizes a protocol, has some validators report ready, and gives its height.
pub fn schedule(chain: &mut Chain, protocol: Protocol, ready: u8) -> u64 {
    let (height, sequence) = (chain.state.height() + 6, chain.state.system().ballots.sequence);
    assert_eq!(
        chain.decide(Action::Protocol(ProtocolChange { protocol, height, leave_behind: false })),
        None
    );
    assert_eq!(chain.govern(chain.ready_for(sequence, 0..ready)), usize::from(ready));
    height
}

fn version(chain: &Chain) -> u32 {
    chain.state.system().rules().version
}

#[test]
fn a_protocol_starts_exactly_at_its_height_in_mid_migration() {
    let mut chain = Chain::on_first_protocol(&accounts(900, 300));
    chain.prepare("marrow-v2");
    chain.block(1, &[transfer("a1", "a2", 5)]);
    let height = schedule(&mut chain, Protocol::newest(), 3);
    while chain.state.height() < height {
        assert_eq!(version(&chain), 1);
        chain.block(1, &[transfer("a3", "a4", 5)]);
        chain.restart();
    }
    assert_eq!((version(&chain), chain.phase()), (7, Phase::Migrating));
    let protocols = &chain.state.system().protocols;
    assert_eq!([height - 1, height].map(|at| protocols.at(at).version), [1, 7]);
    assert_eq!(chain.sweep(), Phase::Finished);
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
}

#[test]
fn a_protocol_lapses_without_a_quorum_and_can_be_cancelled() {
    let mut chain = Chain::on_first_protocol(&accounts(2, 0));
    let height = schedule(&mut chain, Protocol::newest(), 2);
    chain.idle_until(height);
    let ending = |chain: &Chain| chain.state.system().protocols.change.clone().unwrap().ending;
    assert_eq!(ending(&chain), Some(Ending::Lapsed("2 validators were ready, of 3 needed".into())));

    let height = schedule(&mut chain, Protocol::newest(), 4);
    assert_eq!(chain.decide(Action::Cancel), None);
    chain.idle_until(height);
    assert_eq!((ending(&chain), version(&chain)), (Some(Ending::Cancelled), 1));
}

#[test]
fn a_binary_with_another_draft_stops_at_the_height_and_says_why() {
    let mut chain = Chain::on_first_protocol(&accounts(2, 0));
    let height = schedule(&mut chain, Protocol { fingerprint: Hash([7; 32]), ..Protocol::newest() }, 3);
    chain.idle_until(height - 1);
    let Err(fault @ Fault::Unsupported(_)) = chain.state.draft() else { panic!("the block started") };
    assert!(fault.to_string().contains("lacks protocol 7 (070707070707): install"), "{fault}");
}

#[test]
fn a_decision_voids_only_the_motions_on_its_subject_and_is_never_replayed() {
    let mut chain = Chain::new(&accounts(2, 0));
    let upgrade = stepwise_types::governance::Upgrade { height: 30, ..chain.terms("marrow-v2") };
    let [upgrade, light, heavy, cancel, member] = [
        Action::Upgrade(upgrade),
        Action::BlockWeight(9_000_000),
        Action::BlockWeight(11_000_000),
        Action::Cancel,
        Action::RemoveMembers(Vec::new()),
    ]
    .map(|action| chain.motion(action));
    assert_eq!(chain.govern([&upgrade, &light, &heavy, &cancel].map(|it| approvals(it, 0..2)).concat()), 8);
    assert_eq!(chain.govern([approvals(&heavy, 2..3), approvals(&member, 0..3)].concat()), 4);
    chain.restart();
    for void in [&light, &heavy, &member] {
        let verdict = chain.state.check_message(&approvals(void, 3..4)[0]).unwrap();
        assert!(matches!(verdict, Err(MessageError::Stale(_))), "{void:?}");
    }
    assert_eq!(chain.govern([approvals(&upgrade, 2..3), approvals(&cancel, 2..3)].concat()), 2);
    let decided = chain.state.decisions_of(&chain.history.last().unwrap().0).unwrap();
    let decided = Vec::from_iter(decided.into_iter().map(|it| (it.number, it.motion, it.refusal)));
    // Those who signed the cancellation could not have meant this upgrade.
    assert_eq!(decided, [(2, upgrade, None), (3, cancel, Some("no upgrade is pending".into()))]);
    assert_eq!(chain.state.system().block_weight, 11_000_000);
}

#[test]
fn a_call_that_was_drafted_twice_stays_void_after_the_decided_draft_has_expired() {
    let mut chain = Chain::new(&accounts(2, 0));
    let first = chain.motion(Action::Call("{}".to_owned()));
    let again = Motion { expires: first.expires + 50, ..first.clone() };
    assert_eq!(chain.govern([approvals(&again, 0..2), approvals(&first, 0..3)].concat()), 5);
    chain.idle_until(first.expires + 2);
    chain.restart();
    assert_eq!(chain.govern(approvals(&again, 0..4)), 0);
    assert_eq!(chain.govern(approvals(&chain.motion(first.action), 0..3)), 3);
}

#[test]
fn under_the_first_protocol_a_decision_voids_all_and_nothing_is_held() {
    let mut chain = Chain::on_first_protocol(&accounts(2, 0));
    let waiting = chain.motion(Action::BlockWeight(9_000_000));
    assert_eq!(chain.govern(approvals(&waiting, 0..2)), 2);
    chain.decide(Action::Pause);
    assert_eq!(chain.govern(approvals(&waiting, 2..3)), 0);
    assert_eq!(chain.govern(approvals(&chain.motion(Action::Hold(None)), 0..3)), 0);
}

#[test]
fn the_newest_protocol_stores_a_lapse_as_a_code() {
    let mut chain = Chain::new(&accounts(2, 0));
    let terms = chain.terms("marrow-v2");
    chain.decide(Action::Upgrade(terms));
    chain.idle_until(terms.height);
    let Ending::Lapsed(reason) = chain.state.system().ended.clone().unwrap().ending else { panic!() };
    assert!(!reason.contains(' '));
    assert_eq!(in_words(reason), "the code was not uploaded in time");
}

/// Authorizes replacing validator 0 and operator 0 by number 4, has some report ready, and runs to its height.
pub fn replace_the_first(chain: &mut Chain, ready: &[u8]) {
    let (height, sequence) = (chain.state.height() + 6, chain.state.system().ballots.sequence);
    let keys = Validator { identity: validator(4).public(), vote_key: vec![4], possession: vec![] };
    let change = RosterChange {
        height,
        remove_validators: vec![validator(0).public()],
        add_validators: vec![Newcomer { validator: keys, address: "bank.example:7701".into() }],
        remove_operators: vec![operator(0).public()],
        add_operators: vec![operator(4).public()],
    };
    assert_eq!(chain.decide(Action::Roster(change)), None);
    let reports = ready.iter().flat_map(|index| chain.ready_for(sequence, *index..index + 1)).collect();
    assert_eq!(chain.govern(reports), ready.len());
    while chain.state.height() < height {
        assert_eq!(chain.state.system().epoch.number, 0);
        chain.block(0, &[]);
        chain.restart();
    }
}

#[test]
fn a_roster_changes_at_its_height_and_a_removed_operator_no_longer_counts() {
    let mut chain = Chain::new(&accounts(2, 0));
    replace_the_first(&mut chain, &[1, 2, 3, 4]);
    let epoch = chain.state.system().epoch.clone();
    assert_eq!((epoch.number, epoch.first_height), (1, chain.state.height()));
    assert_eq!([0, 4].map(|index| epoch.has_validator(&validator(index).public())), [false, true]);
    assert_eq!(chain.state.epoch_numbered(1).unwrap().as_ref(), Some(&*epoch));

    let motion = chain.motion(Action::BlockWeight(9_000_000));
    assert_eq!(chain.govern(approvals(&motion, 0..3)), 2);
    assert_eq!(chain.govern(approvals(&motion, 4..5)), 1);
    assert_eq!(chain.state.system().block_weight, 9_000_000);
}

#[test]
fn a_roster_lapses_without_both_quorums_and_every_newcomer() {
    for ready in [&[0, 1, 2, 3][..], &[1, 2, 4], &[0, 1, 4]] {
        let mut chain = Chain::new(&accounts(2, 0));
        replace_the_first(&mut chain, ready);
        let system = chain.state.system();
        assert!(
            matches!(system.roster_change.as_ref().unwrap().ending, Some(Ending::Lapsed(_))),
            "{ready:?}"
        );
        assert_eq!((system.epoch.number, chain.state.epoch_numbered(1).unwrap()), (0, None));
    }
}

#[test]
fn a_roster_that_no_network_could_run_on_is_refused() {
    let mut chain = Chain::new(&accounts(2, 0));
    let none = RosterChange { height: 100, ..RosterChange::default() };
    for (change, reason) in [
        (RosterChange { remove_validators: vec![validator(0).public()], ..none.clone() }, "at least 4"),
        (RosterChange { remove_operators: vec![operator(9).public()], ..none.clone() }, "not on the roster"),
        (RosterChange { add_operators: vec![validator(0).public()], ..none.clone() }, "a validator's"),
    ] {
        assert!(chain.decide(Action::Roster(change)).unwrap().contains(reason));
    }
}

#[test]
fn an_older_motion_to_add_a_member_never_undoes_a_removal() {
    let mut chain = Chain::new(&accounts(2, 0));
    let [one, other] = [8, 9].map(|index| vec![validator(index).public()]);
    let waiting = chain.motion(Action::AddMembers(one.clone()));
    assert_eq!(chain.govern(approvals(&waiting, 0..1)), 1);
    chain.decide(Action::AddMembers(other));
    assert_eq!(chain.govern(approvals(&waiting, 1..2)), 1);
    chain.decide(Action::RemoveMembers(one));
    assert_eq!(chain.govern(approvals(&waiting, 0..4)), 0);
}

#[test]
fn a_leader_passes_only_one_of_two_drafts_of_a_call() {
    for (protocol, is_in_one_block) in [(2, true), (4, false), (5, true), (5, false)] {
        let mut chain = Chain::on_protocol(protocol, &accounts(3, 0));
        let call = transfer("a1", "a2", 5);
        let [first, twin, other] =
            [format!("{call}"), format!("{call:#}"), transfer("a1", "a2", 6).to_string()]
                .map(|call| chain.motion(Action::Call(call)));
        let beside = approvals(&twin, 0..if is_in_one_block { 3 } else { 0 });
        assert_eq!(chain.govern([approvals(&first, 0..3), beside].concat()), 3);
        assert_eq!(chain.govern(approvals(&twin, 0..3)), 0);
        let refusal = chain.state.check_message(&approvals(&twin, 0..1)[0]).unwrap();
        assert!(matches!(refusal, Err(MessageError::Stale(why)) if why.contains("the same call")));
        assert_eq!(chain.govern(approvals(&other, 0..3)), 3);
        assert_eq!(chain.govern(approvals(&chain.motion(twin.action), 0..3)), 3, "a later draft is a repeat");
    }
}

#[test]
fn a_lying_leader_passes_only_one_of_two_drafts_of_a_call() {
    let mut chain = Chain::on_v2(&accounts(3, 0));
    let call = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
    let [first, twin] = [format!("{call}"), format!("{call:#}")].map(|call| chain.motion(Action::Call(call)));
    assert_eq!(chain.govern([approvals(&twin, 3..4), approvals(&first, 0..3)].concat()), 4);
    assert_eq!(chain.state.decision(first.sequence).unwrap().unwrap().refusal, None);
    assert_eq!(chain.state.system().ballots.open, []);
    let mut block = chain.propose(0, Vec::new(), Vec::new()).block;
    block.body.governance = approvals(&twin, 0..3);
    let Ok(result) = chain.state.draft().unwrap().result_of(&block) else { return };
    block.header = result.state.header().clone();
    chain.finalize(block);
    // A call is decided by running it.
    let second = chain.state.decision(first.sequence + 1).unwrap();
    assert!(second.is_none(), "the call ran twice");
}

#[test]
#[should_panic(expected = "known issue: unrelated-call-voids-open-motion")]
fn known_issue_a_motion_outlasts_the_expiry_of_an_unrelated_decision() {
    let mut chain = Chain::on_v2(&accounts(3, 0));
    let removal = Motion { expires: 100_000, ..chain.motion(Action::RemoveMembers(vec![member().public()])) };
    assert_eq!(chain.govern(approvals(&removal, 0..2)), 2);
    let call = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
    assert_eq!(chain.decide(Action::Call(call.to_string())), None);
    assert_eq!(chain.state.system().ballots.open.len(), 1);
    chain.idle_until(chain.state.height() + 30);
    assert_eq!(chain.govern(approvals(&removal, 2..3)), 1, "known issue: unrelated-call-voids-open-motion");
}
