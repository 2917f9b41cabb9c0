//! Motions that come late, crowd each other or name what this binary lacks.

use crate::motions::schedule;
use stepwise_engine::{Ending, Fault, MessageError, Stager, State, Worked};
use stepwise_fixtures::ledger::{Chain, RUNTIMES, accounts, approvals, code, member, operator, validator};
use stepwise_types::{
    Hash, Height, Newcomer, Protocol, PublicKey, RosterChange, SecretKey, Validator,
    governance::{Action, Authorization, ChangeKind, Message, Motion, ProtocolChange, Readiness, Upgrade},
    limits::ROLL_CALL_BLOCKS,
};

const UNKNOWN: Protocol = Protocol { version: 99, fingerprint: Hash([7; 32]) };

fn refusal(chain: &Chain, message: &Message) -> MessageError {
    chain.state.check_message(message).unwrap().unwrap_err()
}

fn authorize(chain: &mut Chain, action: Action) -> u64 {
    assert_eq!(chain.decide(action), None);
    chain.state.system().ballots.sequence - 1
}

fn upgrade_at(chain: &mut Chain, height: Height) -> u64 {
    authorize(chain, Action::Upgrade(Upgrade { height, ..chain.terms("marrow-v2") }))
}

fn new_operator(height: Height) -> Action {
    Action::Roster(RosterChange { height, add_operators: vec![operator(4).public()], ..Default::default() })
}

fn keys(numbers: std::ops::Range<u32>) -> Vec<SecretKey> {
    numbers.map(|number| SecretKey::from_seed(Hash::of(&number.to_le_bytes()).0)).collect()
}

#[test]
fn a_module_is_tried_although_an_unknown_protocol_has_its_height() {
    let mut chain = Chain::on_protocol(6, &accounts(2, 0));
    let height = 20;
    authorize(&mut chain, Action::Protocol(ProtocolChange { protocol: UNKNOWN, height, leave_behind: true }));
    let upgrade = Action::Upgrade(Upgrade { height, ..chain.terms("marrow-v2") });
    assert_eq!(crate::raise::decide_as_released(&mut chain, upgrade), None);
    assert_eq!(chain.govern(vec![Message::Upload(code("marrow-v2"))]), 1);
    assert_eq!(chain.state.trial().unwrap(), None);
}

#[test]
fn the_stager_rests_before_a_protocol_that_it_lacks() {
    let mut chain = Chain::new(&accounts(900, 0));
    chain.prepare("marrow-v2");
    let height = schedule(&mut chain, UNKNOWN, 3);
    chain.idle_until(height - 1);
    let (stager, state) = (Stager::new(chain.store.clone()), &chain.state);
    assert!(state.system().open_migration().is_some() && !stager.can_stage(state));
    assert_eq!((stager.work(state, &|| ()).unwrap(), stager.staged(state).steps), (Worked::Idle, 0));
    assert!(matches!(state.draft(), Err(Fault::Unsupported(_))));
}

/// A chain on which 59 of 60 operators have each tried to start 8 motions of 8 KB, and to give each 9 approvals.
fn crowded(version: u32) -> (Chain, Vec<SecretKey>) {
    let (mut chain, mut operators) = (Chain::on_protocol(version, &accounts(2, 0)), keys(0..56));
    let add_operators = operators.iter().map(SecretKey::public).collect();
    let roster = RosterChange { height: 6, add_operators, ..Default::default() };
    let number = authorize(&mut chain, Action::Roster(roster));
    chain.govern(chain.ready_for(number, 0..4));
    chain.idle_until(6);
    operators.extend((0..4).map(operator));
    let motion = |index| Motion { expires: 30, ..chain.motion(Action::Call(format!("{index:8000}"))) };
    let motions = Vec::from_iter((0..472).map(motion));
    for round in 0..9 {
        let approve =
            |index: usize| Message::Approval(motions[index].approve(&operators[1 + (index + round) % 59]));
        for half in [0..240, 240..472] {
            chain.govern(half.map(approve).collect());
        }
    }
    (chain, operators)
}

#[test]
fn open_motions_never_outgrow_a_record_or_keep_a_hold_out() {
    for version in [2, 3] {
        let (mut chain, operators) = crowded(version);
        let before = chain.state.system().clone();
        chain.restart();
        assert!(*chain.state.system() == before);
        let counted: usize = before.ballots.open.iter().map(|open| open.approvals.len()).sum();
        assert_eq!(counted == 472 * 9, version == 3);

        let hold = chain.motion(Action::Hold(None));
        chain.govern(operators.iter().map(|key| Message::Approval(hold.approve(key))).collect());
        assert!(chain.state.holds().all);
        chain.idle_until(30);
        chain.restart();
        assert_eq!(chain.state.system().ballots.open, []);
    }
}

#[test]
fn a_roster_never_outgrows_a_record() {
    let mut chain = Chain::new(&[]);
    let seat = |key: &SecretKey| Validator {
        identity: key.public(),
        vote_key: key.public().0.into(),
        possession: vec![],
    };
    let (mut genesis, founders) = (chain.state.genesis_document().clone(), keys(0..3466));
    genesis.validators = founders.iter().map(seat).collect();
    chain.state =
        State::genesis(RUNTIMES.clone(), chain.store.empty(), &genesis, &code("marrow-v1")).unwrap();
    let changing = |added: u32, removed: usize| {
        let newcomer = |key| Newcomer { validator: seat(&key), address: "bank.example:7701".into() };
        let add_validators = keys(5000..5000 + added).into_iter().map(newcomer).collect();
        let remove_validators = founders[..removed].iter().map(SecretKey::public).collect();
        let change = RosterChange { height: 40, add_validators, remove_validators, ..Default::default() };
        Message::Approval(chain.motion(Action::Roster(change)).approve(&operator(0)))
    };
    for fitting in [changing(1, 0), changing(2, 1)] {
        chain.state.check_message(&fitting).unwrap().unwrap();
    }
    assert!(refusal(&chain, &changing(2, 0)).to_string().contains("beyond 3467 validators"));
}

#[test]
fn the_module_of_a_cancelled_upgrade_is_freed() {
    let (mut chain, runtimes) = (Chain::new(&[]), stepwise_engine::Runtimes::default());
    let tree = chain.store.empty();
    let genesis =
        stepwise_types::Genesis { ledger_root: tree.ledger_root(), ..chain.state.genesis_document().clone() };
    chain.state = State::genesis(runtimes.clone(), tree, &genesis, &code("marrow-v1")).unwrap();
    let idle_and_free = |chain: &mut Chain| {
        chain.idle_until(chain.state.height() + 1);
        chain.state.free_unused_modules()
    };
    let module = code("marrow-v2");
    let code_hash = Hash::of(&module);
    let terms = Upgrade { code_hash, height: 20, ..chain.terms("marrow-v2") };
    authorize(&mut chain, Action::Upgrade(terms));
    assert_eq!(chain.govern(vec![Message::Upload(module)]), 1);
    assert_eq!(chain.state.trial().unwrap(), None);
    assert!((0..3).all(|_| idle_and_free(&mut chain).is_empty()), "it is still pending");
    authorize(&mut chain, Action::Cancel);
    assert_eq!(Vec::from_iter((0..3).flat_map(|_| idle_and_free(&mut chain))), [code_hash]);
    assert!(runtimes.get(&code_hash).is_none());
}

#[test]
fn decided_motions_never_outgrow_a_record_and_none_is_replayed() {
    let mut chain = Chain::new(&accounts(2, 0));
    // They are refused for their keys, but their subjects are remembered all the same.
    let adding = |chain: &Chain, index: u64| {
        let key = |key: u64| PublicKey(Hash::of(&(index * 250 + key).to_le_bytes()).0);
        let action = Action::AddMembers((0..250).map(key).collect());
        Motion { expires: 1000, ..chain.motion(action) }
    };
    let first = adding(&chain, 0);
    for block in 0..4 {
        let motions = (block * 100..block * 100 + 100).map(|index| adding(&chain, index));
        assert!(chain.govern(motions.flat_map(|motion| approvals(&motion, 0..3)).collect()) > 0);
    }
    assert!(chain.state.system().ballots.sequence * 250 * 49 > stepwise_state::MAX_VALUE_BYTES as u64);
    assert_eq!(chain.govern(approvals(&first, 0..3)), 0);
}

#[test]
fn a_cancellation_never_withdraws_another_change_than_its_own() {
    for version in [2, 3] {
        let mut chain = Chain::on_protocol(version, &accounts(2, 0));
        authorize(&mut chain, new_operator(1000));
        let decision = upgrade_at(&mut chain, 10);
        let named = Action::Withdraw(Authorization { change: ChangeKind::Upgrade, decision });
        let [bare, named] = [Action::Cancel, named].map(|action| chain.motion(action));
        chain.idle_until(10);
        assert!(matches!(refusal(&chain, &approvals(&bare, 0..1)[0]), MessageError::Stale(_)));
        assert_eq!(chain.govern([approvals(&bare, 0..4), approvals(&named, 0..4)].concat()), 0);
        assert!(chain.state.system().pending_roster().is_some());
    }
}

#[test]
fn a_cancellation_that_is_older_than_every_pending_change_takes_no_approval() {
    for version in [2, 3] {
        let mut chain = Chain::on_protocol(version, &accounts(2, 0));
        let late = chain.motion(Action::Cancel);
        assert_eq!(chain.govern(approvals(&late, 0..1)), 1);
        upgrade_at(&mut chain, 100);
        assert!(matches!(refusal(&chain, &approvals(&late, 1..2)[0]), MessageError::Stale(_)));
        assert_eq!(chain.decide(Action::Cancel), None);
    }
}

#[test]
fn an_upgrade_is_cancelled_at_its_lock_height_behind_a_change_that_is_locked_in() {
    let mut chain = Chain::new(&accounts(2, 0));
    let decision = upgrade_at(&mut chain, 21);
    let roster = authorize(&mut chain, new_operator(20));
    chain.govern(chain.ready_for(roster, 0..4));
    chain.idle_until(18);
    authorize(&mut chain, Action::Withdraw(Authorization { change: ChangeKind::Upgrade, decision }));
    let system = chain.state.system();
    assert_eq!(system.ended.as_ref().map(|it| (it.height, &it.ending)), Some((19, &Ending::Cancelled)));
    assert!(system.next_epoch.is_some());
}

/// A stated limit. Until it arrives, the chain has the same blocks as one on which nobody cancels.
#[test]
fn a_cancellation_counts_only_if_it_is_in_a_block_by_the_lock_height() {
    let is_enacted = |blocks_on_the_way: Height| {
        let mut chain = Chain::new(&accounts(2, 0));
        let decision = upgrade_at(&mut chain, 21);
        assert_eq!(chain.govern(vec![Message::Upload(code("marrow-v2"))]), 1);
        assert_eq!(chain.govern(chain.ready(0..3)), 3);
        chain.idle_until(18);
        let motion = chain.motion(Action::Withdraw(Authorization { change: ChangeKind::Upgrade, decision }));
        chain.idle_until(18 + blocks_on_the_way);
        chain.govern(approvals(&motion, 0..4));
        chain.idle_until(21);
        chain.state.header().code_hash == Hash::of(&code("marrow-v2"))
    };
    assert!(!is_enacted(0));
    assert!(is_enacted(1));
}

#[test]
fn an_old_removal_never_undoes_a_newer_addition_of_its_member() {
    for version in [2, 3] {
        let mut chain = Chain::on_protocol(version, &accounts(2, 0));
        let [one, other] = [validator(8), member()].map(|key| vec![key.public()]);
        let [old, unrelated] = [&one, &other].map(|keys| chain.motion(Action::RemoveMembers(keys.clone())));
        authorize(&mut chain, Action::AddMembers(one));
        assert!(matches!(refusal(&chain, &approvals(&old, 0..1)[0]), MessageError::Stale(_)));
        assert_eq!(chain.state.check_message(&approvals(&unrelated, 0..1)[0]).unwrap(), Ok(()));
        assert_eq!(chain.govern(approvals(&old, 0..4)), 0);
    }
}

#[test]
fn a_module_whose_totals_nothing_checks_is_not_stored() {
    let (mut chain, name) = (Chain::new(&accounts(2, 0)), "../released/marrow-v2");
    assert_eq!(chain.decide(Action::Upgrade(chain.terms(name))), None);
    let upload = Message::Upload(code(name));
    assert!(refusal(&chain, &upload).to_string().contains("stepwise-buckets"));
    assert_eq!(chain.govern(vec![upload]), 0);
}

#[test]
fn a_sound_module_without_buckets_issues_money_and_declares_none() {
    let mut chain = Chain::on_protocol(2, &accounts(2, 0));
    chain.prepare("../released/marrow-v2");
    chain.sweep();
    assert!(chain.state.runtime().unwrap().manifest().buckets.is_none());
    let issuer = stepwise_fixtures::ledger::member().public();
    let add = serde_json::json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": issuer}});
    assert_eq!(chain.decide(Action::Call(add.to_string())), None);
    let issue = serde_json::json!({"issue": {"currency": "USD", "to": "a1", "amount": "4242"}});
    assert_eq!(chain.block(0, &[issue]), [stepwise_types::Outcome::Succeeded]);
}

#[test]
fn a_change_of_roster_counts_only_those_who_confirm_shortly_before_it_locks_in() {
    for (confirming, epoch) in [(0..4, 0), (0..5, 1)] {
        let mut chain = Chain::new(&accounts(2, 0));
        let keys = Validator { identity: validator(4).public(), vote_key: vec![4], possession: vec![] };
        let add_validators = vec![Newcomer { validator: keys, address: "bank.example:7701".into() }];
        let number = authorize(
            &mut chain,
            Action::Roster(RosterChange { height: 40, add_validators, ..Default::default() }),
        );
        let early = chain.ready_for(number, 0..5);
        assert_eq!(chain.govern(early.clone()), 5);
        chain.idle_until(38 - ROLL_CALL_BLOCKS);
        assert_eq!(chain.govern(early), 0);

        let scope = Readiness::confirming(chain.state.chain_id());
        let confirm = |index| Message::Readiness(Readiness::sign(&scope, &validator(index), number, None));
        assert_eq!(chain.govern(confirming.clone().map(confirm).collect()), confirming.len());
        let system = chain.state.system();
        let (reports, next) = (&system.pending_roster().unwrap().reports, system.proposed_epoch().unwrap());
        assert_eq!(reports.missing_for(&system.epoch, &next), 5 - confirming.len());
        chain.idle_until(40);
        assert_eq!(chain.state.system().epoch.number, epoch);
    }
}

#[test]
fn in_a_migration_only_new_code_gets_the_notice_of_a_repair() {
    let mut chain = Chain::new(&accounts(900, 0));
    chain.prepare("marrow-v2");
    let soon = |chain: &Chain| chain.state.height() + 1 + chain.state.params().repair_notice_blocks;
    assert!(chain.decide(new_operator(soon(&chain))).unwrap().contains("the notice is 5 blocks"));
    let protocol = ProtocolChange { protocol: UNKNOWN, height: soon(&chain), leave_behind: true };
    assert!(chain.decide(Action::Protocol(protocol)).unwrap().contains("the notice is 5 blocks"));
    let height = soon(&chain);
    upgrade_at(&mut chain, height);
}
