//! Only the authorized hash runs, from exactly the authorized height.

use serde_json::json;
use stepwise_engine::{Ending, MessageError, Runtimes, State};
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    Hash, Outcome, Phase, SecretKey,
    governance::{Action, Ceiling, Message, Motion, Readiness, Upgrade},
};

fn ending(chain: &Chain) -> Ending {
    match chain.state.system().ended.clone().unwrap().ending {
        Ending::Lapsed(reason) => Ending::Lapsed(stepwise_types::reason::in_words(reason)),
        ending => ending,
    }
}

fn assert_still_v1(chain: &mut Chain, terms: Upgrade) {
    chain.idle_until(terms.height + 1);
    assert_eq!(chain.state.header().code_hash, Hash::of(&code("marrow-v1")));
    assert_eq!(chain.phase(), Phase::None);
}

#[test]
fn new_logic_starts_exactly_at_its_height() {
    let mut chain = Chain::new(&accounts(2, 0));
    let terms = chain.terms("marrow-v2");
    let in_flight = chain.sign(&transfer("a0", "a1", 7));
    chain.prepare("marrow-v2");
    assert!(chain.history.iter().all(|(block, ..)| block.header.code_hash != terms.code_hash));

    assert_eq!(chain.finalize(chain.propose(0, Vec::new(), vec![in_flight]).block), [Outcome::Succeeded]);
    assert_eq!((chain.state.height(), chain.state.header().code_hash), (terms.height, terms.code_hash));
    assert_eq!((ending(&chain), chain.balance("a1")), (Ending::Enacted, 1007));
}

#[test]
fn code_with_one_byte_changed_never_runs() {
    let mut chain = Chain::new(&accounts(2, 0));
    let terms = chain.terms("marrow-v2");
    chain.decide(Action::Upgrade(terms));
    let mut changed = code("marrow-v2");
    *changed.last_mut().unwrap() ^= 1;
    let upload = Message::Upload(changed);
    assert!(matches!(chain.state.check_message(&upload).unwrap(), Err(MessageError::Invalid(_))));

    let mut block = chain.propose(0, Vec::new(), Vec::new()).block;
    block.body.governance.push(upload);
    assert!(chain.state.draft().unwrap().apply(&block).is_err());
    assert_eq!(chain.govern(chain.ready(0..4)), 0);
    assert_still_v1(&mut chain, terms);
    assert_eq!(ending(&chain), Ending::Lapsed("the code was not uploaded in time".into()));
}

#[test]
fn an_upgrade_lapses_without_a_quorum_ready() {
    let mut chain = Chain::new(&accounts(2, 0));
    let terms = chain.terms("marrow-v2");
    chain.decide(Action::Upgrade(terms));
    chain.govern(vec![Message::Upload(code("marrow-v2"))]);
    let report =
        |key, obstacle| Message::Readiness(Readiness::sign(chain.state.chain_id(), &key, 0, obstacle));
    let others = vec![report(validator(2), Some("no disk".into())), report(operator(0), None)];
    assert_eq!(chain.govern([chain.ready(0..2), chain.ready(0..2), others].concat()), 3);
    assert_still_v1(&mut chain, terms);
    assert_eq!(ending(&chain), Ending::Lapsed("2 validators were ready, of 3 needed".into()));
}

#[test]
fn a_module_for_another_layout_is_not_stored() {
    let mut chain = Chain::new(&accounts(2, 0));
    chain.decide(Action::Upgrade(Upgrade { layout: 1, ..chain.terms("marrow-v2") }));
    assert_eq!(chain.govern(vec![Message::Upload(code("marrow-v2"))]), 0);
}

#[test]
fn an_upgrade_can_be_cancelled_until_its_deadline_and_no_later() {
    for (blocks_late, is_cancelled) in [(0, true), (1, false)] {
        let mut chain = Chain::new(&accounts(2, 0));
        let terms = chain.terms("marrow-v2");
        chain.decide(Action::Upgrade(terms));
        chain.govern([vec![Message::Upload(code("marrow-v2"))], chain.ready(0..4)].concat());
        chain.idle_until(terms.height - chain.state.params().lead_blocks - 1 + blocks_late);
        assert_eq!(chain.decide(Action::Cancel).is_none(), is_cancelled);
        chain.idle_until(terms.height);
        assert_eq!(ending(&chain), if is_cancelled { Ending::Cancelled } else { Ending::Enacted });
    }
}

#[test]
fn authorization_needs_notice_and_one_upgrade_at_a_time() {
    let mut chain = Chain::new(&accounts(500, 0));
    let hasty = Upgrade { height: chain.terms("marrow-v2").height - 1, ..chain.terms("marrow-v2") };
    assert!(chain.decide(Action::Upgrade(hasty)).unwrap().contains("notice"));

    chain.prepare("marrow-v2");
    chain.block(0, &[]);
    let next = Upgrade { layout: 3, ..chain.terms("marrow-v2") };
    assert!(chain.decide(Action::Upgrade(next)).unwrap().contains("migration is open"));
    assert!(chain.decide(Action::Upgrade(chain.terms("marrow-v1"))).unwrap().contains("older"));
    assert_eq!(chain.decide(Action::Upgrade(chain.terms("marrow-v2"))), None);
    assert!(chain.decide(Action::Upgrade(chain.terms("marrow-v2"))).unwrap().contains("pending"));
}

#[test]
fn a_motion_that_names_the_replaced_module_holds_only_while_that_runs() {
    let mut chain = Chain::new(&accounts(2, 0));
    let first = Some(chain.state.system().code_hash);
    chain.prepare("marrow-v2");
    chain.sweep();
    let after = |chain: &Chain, replaces| Action::Upgrade(Upgrade { replaces, ..chain.terms("marrow-v2.1") });
    assert!(chain.decide(after(&chain, first)).unwrap().contains("but the chain runs"));
    assert_eq!(chain.decide(after(&chain, Some(chain.state.system().code_hash))), None);

    let mut old = Chain::on_protocol(5, &accounts(2, 0));
    let motion = old.motion(Action::Upgrade(Upgrade { replaces: first, ..old.terms("marrow-v2") }));
    assert_eq!(old.govern(approvals(&motion, 0..3)), 0, "0.8.0 could not read such a block");
}

#[test]
fn only_distinct_operators_on_this_chain_count_and_no_approval_counts_twice() {
    let mut chain = Chain::new(&accounts(2, 0));
    let motion = chain.motion(Action::BlockWeight(20_000_000));
    let mut forged = motion.approve(&operator(0));
    forged.operator = operator(2).public();
    let worthless = [
        approvals(&motion, 0..2),
        approvals(&Motion { chain_id: Hash::default(), ..motion.clone() }, 0..4),
        approvals(&Motion { sequence: 1, ..motion.clone() }, 0..4),
        approvals(&Motion { expires: 0, ..motion.clone() }, 0..4),
        vec![Message::Approval(forged), Message::Approval(motion.approve(&validator(0)))],
    ];
    assert_eq!(chain.govern([approvals(&motion, 0..2), worthless.concat()].concat()), 2);
    assert_eq!(chain.state.system().block_weight, 10_000_000);

    assert_eq!(chain.govern(approvals(&motion, 2..4)), 1);
    assert_eq!(chain.state.system().block_weight, 20_000_000);
    chain.decide(Action::BlockWeight(30_000_000));
    assert_eq!(chain.govern(approvals(&motion, 0..4)), 0);
}

#[test]
fn one_operator_cannot_crowd_out_a_motion() {
    let mut chain = Chain::new(&accounts(2, 0));
    let noise = (0..50).flat_map(|weight| approvals(&chain.motion(Action::BlockWeight(weight)), 0..1));
    assert_eq!(chain.govern(noise.collect()), stepwise_types::limits::MAX_OPEN_APPROVALS);
    chain.govern(approvals(&chain.motion(Action::BlockWeight(20_000_000)), 1..4));
    assert_eq!(chain.state.system().block_weight, 20_000_000);
}

#[test]
fn pause_resume_and_pace_take_effect_in_the_next_block() {
    let mut chain = Chain::new(&accounts(1000, 0));
    chain.prepare("marrow-v2");
    chain.decide(Action::Pause);
    assert_eq!(chain.block(u32::MAX, &[transfer("a1", "a2", 1)]), [Outcome::Succeeded]);
    let progress = chain.state.header().migration;
    assert_eq!((progress.phase, progress.swept, progress.on_access), (Phase::Paused, 0, 2));

    chain.decide(Action::Pace(Ceiling { steps: None, items: Some(100) }));
    chain.decide(Action::Resume);
    chain.block(u32::MAX, &[]);
    assert!((98..=100).contains(&chain.state.header().migration.swept));
    assert!(chain.decide(Action::Pace(Ceiling { steps: Some(0), items: None })).is_some());
}

#[test]
fn members_come_and_go_by_motion() {
    let mut chain = Chain::new(&accounts(2, 0));
    let transaction = [chain.sign(&transfer("a0", "a1", 1))];
    chain.decide(Action::RemoveMembers(vec![member().public()]));
    assert!(chain.state.admit(transaction.to_vec()).unwrap()[0].is_err());
    chain.decide(Action::AddMembers(vec![member().public(), SecretKey::from_seed([2; 32]).public()]));
    assert!(chain.state.admit(transaction.to_vec()).unwrap()[0].is_ok());
    assert!(chain.decide(Action::AddMembers(vec![Default::default()])).is_some());
}

#[test]
fn a_second_currency_works_mid_migration_and_in_the_offline_reference() {
    let mut chain = Chain::new(&accounts(500, 0));
    let add = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
    assert!(chain.decide(Action::Call(add.to_string())).is_some());
    chain.prepare("marrow-v2");
    assert!(matches!(chain.block(1, std::slice::from_ref(&add))[..], [Outcome::Failed(_)]));
    assert_eq!(chain.decide(Action::Call(add.to_string())), None);

    let issue = json!({"issue": {"to": "a1", "currency": "USD", "amount": "50"}});
    let pay = json!({"transfer": {"from": "a1", "to": "a2", "currency": "USD", "amount": "20"}});
    assert_eq!(chain.block(1, &[issue, pay]), [Outcome::Succeeded, Outcome::Succeeded]);
    assert_eq!((chain.balance("a1"), chain.balance("a2")), (1000, 1000));
    assert_eq!(chain.sweep(), Phase::Finished);
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
}

#[test]
fn a_node_that_starts_just_before_the_enactment_leaves_no_compiling_to_that_block() {
    let mut chain = Chain::new(&accounts(3, 1));
    chain.prepare("marrow-v2");
    let window = chain.history.iter().map(|(block, receipts, _)| (block.header.height, receipts.clone()));
    let (runtimes, hash) = (Runtimes::default(), Hash::of(&code("marrow-v2")));
    let state =
        State::open(runtimes.clone(), chain.store.latest().0, chain.state.header().clone(), window).unwrap();
    assert!(runtimes.get(&hash).is_none());
    state.compile_ahead().unwrap();
    assert!(runtimes.get(&hash).is_some());
}

#[test]
fn an_objection_withdraws_a_report_for_good_until_the_deadline() {
    for (protocol, blocks_late, counts) in [(4, 0, true), (4, 1, false), (3, 0, false)] {
        let mut chain = Chain::on_protocol(protocol, &accounts(2, 0));
        chain.decide(Action::Upgrade(Upgrade { height: 20, ..chain.terms("marrow-v2") }));
        chain.govern(vec![Message::Upload(code("marrow-v2"))]);
        let report = |text: &str| {
            Message::Readiness(Readiness::sign(chain.state.chain_id(), &validator(0), 0, Some(text.into())))
        };
        let (passing, objection, ready) =
            (report("its disk is full"), report("objects: a payment"), chain.ready(0..3));
        assert_eq!(chain.govern([vec![passing.clone()], ready.clone(), vec![passing]].concat()), 4);
        chain.idle_until(20 - chain.state.params().lead_blocks - 1 + blocks_late);
        assert_eq!(chain.govern([vec![objection.clone(), objection], ready].concat()), usize::from(counts));
        chain.idle_until(20);
        assert_eq!(ending(&chain) != Ending::Enacted, counts);
    }
}
