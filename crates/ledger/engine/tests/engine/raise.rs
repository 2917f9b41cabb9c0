//! A chain schedules a newer protocol by itself.

use serde_json::json;
use stepwise_engine::{Ending, MessageError};
use stepwise_fixtures::ledger::{Chain, accounts, approvals, member, transfer};
use stepwise_types::{
    BlockTimeChange, Phase, Protocol,
    governance::{Action, Message, ProtocolChange, Upgrade},
};

fn offer(chain: &mut Chain, protocol: Protocol) -> bool {
    chain.govern(vec![Message::Raise(protocol)]) == 1
}

fn ending(chain: &Chain) -> Option<Ending> {
    chain.state.system().protocols.change.clone().unwrap().ending
}

#[test]
fn every_earlier_protocol_is_raised_in_mid_migration_with_the_full_notice() {
    for version in 1..Protocol::newest().version {
        let mut chain = Chain::on_protocol(version, &accounts(900, 300));
        chain.prepare("marrow-v2");
        chain.block(1, &[transfer("a1", "a2", 5)]);
        assert!(offer(&mut chain, Protocol::newest()));
        let change = chain.state.system().protocols.pending().unwrap().clone();
        assert_eq!(change.height, chain.state.height() + chain.state.params().notice_blocks);
        let decisions = chain.state.decisions_of(&chain.history.last().unwrap().0).unwrap();
        assert_eq!(Vec::from_iter(decisions.iter().map(|it| (it.number, it.approvals.len()))), [(1, 0)]);
        assert!(!offer(&mut chain, Protocol::newest()));
        assert_eq!(chain.govern(chain.ready_for(change.sequence, 0..3)), 3);
        while chain.state.height() < change.height {
            assert_eq!(chain.state.system().rules().version, version);
            chain.block(1, &[transfer("a3", "a4", 5)]);
            chain.restart();
        }
        assert_eq!(
            (chain.state.system().protocols.current, chain.phase()),
            (Protocol::newest(), Phase::Migrating)
        );
        assert!(!offer(&mut chain, Protocol::newest()));
        assert_eq!(chain.sweep(), Phase::Finished);
        assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
    }
}

#[test]
fn a_raise_that_lapses_comes_again_and_one_that_is_cancelled_does_not() {
    for version in 1..Protocol::newest().version {
        let (mut chain, newest) = (Chain::on_protocol(version, &accounts(2, 0)), Protocol::newest());
        assert!(offer(&mut chain, newest));
        chain.idle_until(10);
        assert!(matches!(ending(&chain), Some(Ending::Lapsed(_))));

        assert!(offer(&mut chain, newest));
        assert_eq!(chain.govern(chain.ready_for(1, 0..4)), 4);
        assert_eq!(chain.decide(Action::Cancel), None);
        chain.idle_until(20);
        assert!(!offer(&mut chain, newest));
        assert_eq!((ending(&chain), chain.state.rules().version), (Some(Ending::Cancelled), version));

        let protocols = &chain.state.system().protocols;
        assert!(protocols.may_raise_to(Protocol { version: newest.version + 1, ..newest }));
        let height = crate::motions::schedule(&mut chain, newest, 3);
        chain.idle_until(height);
        assert_eq!(chain.state.system().protocols.current, newest);
    }
}

#[test]
fn a_raise_leaves_the_operators_own_change_alone_and_comes_from_no_pool() {
    let (mut chain, protocol) = (Chain::on_protocol(2, &accounts(2, 0)), Protocol::numbered(3).unwrap());
    let raise = Message::Raise(Protocol::newest());
    assert!(matches!(chain.state.check_message(&raise).unwrap(), Err(MessageError::Invalid(_))));
    assert!(serde_json::from_value::<Message>(json!({"raise": Protocol::newest()})).is_err());
    let terms = ProtocolChange { protocol, height: 50, leave_behind: false };
    assert_eq!(chain.decide(Action::Protocol(terms)), None);
    assert!(!offer(&mut chain, Protocol::newest()));
}

/// Passes a motion as a leader of 0.9.0 would, whatever else is pending. It gives the reason if the action was refused.
pub fn decide_as_released(chain: &mut Chain, action: Action) -> Option<String> {
    let (motion, mut block) = (chain.motion(action), chain.propose(0, Vec::new(), Vec::new()).block);
    block.body.governance = approvals(&motion, 0..3);
    block.header = chain.state.draft().unwrap().result_of(&block).unwrap().state.header().clone();
    chain.finalize(block);
    chain.state.decision(motion.sequence).unwrap().unwrap().refusal
}

/// Whether a block with these messages is valid, and whether it is harmless.
fn judge(chain: &Chain, messages: Vec<Message>) -> (bool, bool) {
    let mut block = chain.propose(0, Vec::new(), Vec::new()).block;
    block.body.governance = messages;
    let draft = || chain.state.draft().unwrap();
    (draft().result_of(&block).is_ok(), draft().is_harmless(&block).unwrap())
}

#[test]
fn the_raise_waits_for_an_upgrade_that_is_pending_or_is_decided_in_its_block() {
    for version in 1..Protocol::newest().version {
        let mut chain = Chain::on_protocol(version, &accounts(2, 0));
        let (terms, raise) = (chain.terms("marrow-v2"), Message::Raise(Protocol::newest()));
        let decision = approvals(&chain.motion(Action::Upgrade(terms)), 0..3);
        // Stored history may hold such blocks.
        assert_eq!(judge(&chain, [&decision[..], std::slice::from_ref(&raise)].concat()), (true, false));
        assert_eq!(chain.govern(decision), 3);
        assert_eq!(judge(&chain, vec![raise]), (true, false));
        assert!(!offer(&mut chain, Protocol::newest()));
        chain.idle_until(terms.height);
        assert!(offer(&mut chain, Protocol::newest()));
    }
}

#[test]
fn no_change_of_protocol_or_block_time_lands_between_an_upgrades_decision_and_its_height() {
    let slower = |height| Action::BlockTime(BlockTimeChange { block_time_ms: 12_000, height });
    let newer = |height| {
        Action::Protocol(ProtocolChange { protocol: Protocol::newest(), height, leave_behind: false })
    };
    for (version, change) in [(6, &slower as &dyn Fn(u64) -> Action), (6, &newer), (7, &slower)] {
        let (is_old, found) = (version == 6, || Chain::on_protocol(version, &accounts(2, 0)));
        let upgrade = |chain: &Chain, height| Action::Upgrade(Upgrade { height, ..chain.terms("marrow-v2") });
        let judged = |chain: &Chain, action| judge(chain, approvals(&chain.motion(action), 0..3));

        let mut chain = found();
        assert_eq!(chain.decide(upgrade(&chain, 50)), None);
        assert_eq!([50, 51].map(|height| judged(&chain, change(height))), [(is_old, false), (true, true)]);

        let mut chain = found();
        assert_eq!(chain.decide(change(50)), None);
        assert_eq!(
            [50, 49].map(|height| judged(&chain, upgrade(&chain, height))),
            [(is_old, false), (true, true)]
        );
        chain.idle_until(50);
        assert_eq!(chain.decide(upgrade(&chain, 90)), None);
    }
}

#[test]
fn a_call_that_was_decided_before_the_raise_voids_its_twin_after_it() {
    let mut chain = Chain::on_protocol(5, &accounts(3, 0));
    chain.prepare("marrow-v2");
    chain.sweep();
    let call = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
    let [first, twin] = [format!("{call}"), format!("{call:#}")].map(|call| chain.motion(Action::Call(call)));
    assert_eq!(chain.govern(approvals(&first, 0..3)), 3);
    let runs = |chain: &Chain| {
        let mut block = chain.propose(0, Vec::new(), Vec::new()).block;
        block.body.governance = approvals(&twin, 0..3);
        chain.state.draft().unwrap().result_of(&block).map(drop).map_err(|error| error.to_string())
    };
    // Stored history may hold such a block.
    assert_eq!(runs(&chain), Ok(()));
    chain.raise();
    assert!(runs(&chain).unwrap_err().contains("has settled the same call"));
}
