//! A member outlives its keys.

use stepwise_engine::{MessageError, Rejection, State};
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    Genesis, KeyChange, MemberKeys, Outcome, PublicKey, SecretKey, Signature, Transaction, encode,
    governance::{Action, Message},
};

pub fn key(number: u8) -> SecretKey {
    if number == 0 { member() } else { SecretKey::from_seed([100 + number; 32]) }
}

pub fn keys(numbers: impl IntoIterator<Item = u8>) -> MemberKeys {
    MemberKeys { member: member().public(), keys: numbers.into_iter().map(|it| key(it).public()).collect() }
}

fn change(chain: &Chain, by: u8, to: MemberKeys) -> Message {
    let sequence = chain.state.system().keyring.of(&to.member).sequence;
    let change =
        KeyChange { to, sequence, branch: None, key: key(by).public(), signature: Signature::default() };
    Message::Keys(KeyChange {
        signature: key(by).sign(&change.signed_bytes(chain.state.chain_id())),
        ..change
    })
}

pub fn changes(chain: &mut Chain, by: u8, to: MemberKeys) -> bool {
    chain.govern(vec![change(chain, by, to)]) == 1
}

fn payment(chain: &mut Chain, by: u8) -> Transaction {
    chain.sign(&transfer("a0", "a1", 1)).signed_by(chain.state.chain_id(), &key(by))
}

/// Which of the first three keys can move the member's money.
fn payers(chain: &mut Chain) -> [bool; 3] {
    [0, 1, 2].map(|by| {
        let sent = vec![payment(chain, by)];
        let is_admitted = chain.state.admit(sent.clone()).unwrap()[0].is_ok();
        assert_eq!(
            chain.finalize(chain.propose(0, Vec::new(), sent).block) == [Outcome::Succeeded],
            is_admitted
        );
        is_admitted
    })
}

#[test]
fn a_member_rotates_its_key_across_a_migration_a_restart_and_its_own_removal() {
    let mut chain = Chain::new(&accounts(200, 0));
    assert_eq!(payers(&mut chain), [true, false, false]);
    chain.prepare("marrow-v2");
    assert!(changes(&mut chain, 0, keys([0, 1])));
    assert_eq!(payers(&mut chain), [true, true, false]);
    chain.decide(Action::Hold(None));
    assert!(changes(&mut chain, 1, keys([1])), "no hold delays a revocation");
    chain.decide(Action::Lift(None));
    chain.restart();
    assert_eq!(payers(&mut chain), [false, true, false]);
    chain.decide(Action::RemoveMembers(vec![member().public()]));
    assert_eq!((payers(&mut chain), changes(&mut chain, 1, keys([1, 2]))), ([false; 3], false));
    chain.decide(Action::AddMembers(vec![member().public()]));
    assert_eq!(payers(&mut chain), [false, true, false]);
    chain.sweep();
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
}

#[test]
fn a_payment_that_several_keys_have_signed_runs_once() {
    let mut chain = Chain::new(&accounts(2, 0));
    assert!(changes(&mut chain, 0, keys(0..3)));
    let first = payment(&mut chain, 0);
    let [second, third] = [1, 2].map(|by| first.clone().signed_by(chain.state.chain_id(), &key(by)));
    for copies in [vec![second, first], vec![third]] {
        chain.finalize(chain.propose(0, Vec::new(), copies).block);
        assert_eq!(chain.balance("a1"), 1001);
    }
}

#[test]
fn a_block_with_a_payment_under_a_revoked_key_is_invalid() {
    let mut chain = Chain::new(&accounts(2, 0));
    assert_eq!(chain.decide(Action::MemberKeys(keys([1]))), None);
    let sent = payment(&mut chain, 1);
    let mut block = chain.propose(0, Vec::new(), vec![sent.clone()]).block;
    block.body.transactions[0] = sent.signed_by(chain.state.chain_id(), &member());
    block.header.body_hash = block.body.hash();
    let error = chain.state.draft().unwrap().apply(&block).err().unwrap();
    assert!(error.to_string().contains("does not sign for the member"), "{error}");
}

#[test]
fn no_change_counts_that_is_replayed_forged_or_could_lock_its_member_out() {
    let mut chain = Chain::new(&accounts(2, 0));
    let adding = change(&chain, 0, keys([0, 1]));
    assert_eq!(
        chain.govern(vec![adding.clone(), change(&chain, 0, keys([0, 2]))]),
        1,
        "one for each sequence number"
    );
    assert!(changes(&mut chain, 0, keys([0])));
    let Message::Keys(true_one) = change(&chain, 0, keys([0])) else { unreachable!() };
    let with = |other| MemberKeys { keys: [member().public(), other].into(), ..keys([]) };
    let mut wrong =
        vec![adding, Message::Keys(KeyChange { to: keys([0, 2]), ..true_one }), change(&chain, 1, keys([1]))];
    let sets = [keys([1]), keys([]), keys(0..17), with(PublicKey::default()), with(operator(0).public())];
    wrong.extend(sets.map(|to| change(&chain, 0, to)));
    wrong.push(change(&chain, 2, MemberKeys { member: key(2).public(), ..keys([1, 2]) }));
    assert_eq!(chain.govern(wrong), 0);
    assert!(!change(&chain, 0, keys([0, 1])).is_bound_to(Some(chain.state.chain_id())), "it predates a loss");
}

#[test]
fn a_motion_takes_a_member_back_from_a_thief_who_keeps_changing_its_keys() {
    let mut chain = Chain::new(&accounts(2, 0));
    let motion = chain.motion(Action::MemberKeys(keys([2])));
    let rival = chain.motion(Action::MemberKeys(keys([0])));
    assert!(changes(&mut chain, 0, keys([0, 1])) && changes(&mut chain, 1, keys([1])));
    let prepared = change(&chain, 1, keys([0, 1]));
    assert_eq!(chain.govern([approvals(&motion, 0..3), approvals(&rival, 0..3), vec![prepared]].concat()), 3);
    assert_eq!(payers(&mut chain), [false, false, true]);
    let mistyped = chain.motion(Action::MemberKeys(MemberKeys { member: key(2).public(), ..keys([3]) }));
    let verdict = chain.state.check_message(&approvals(&mistyped, 0..1)[0]).unwrap();
    assert!(matches!(verdict, Err(MessageError::Invalid(_))));
}

#[test]
fn protocol_3_takes_no_change_of_keys() {
    let mut chain = Chain::on_protocol(3, &accounts(2, 0));
    assert!(!changes(&mut chain, 0, keys([0, 1])));
    assert_eq!(chain.govern(approvals(&chain.motion(Action::MemberKeys(keys([1]))), 0..3)), 0);
    assert_eq!(payers(&mut chain), [true, false, false]);
}

#[test]
fn a_successor_chain_keeps_revoked_keys_out() {
    let mut chain = Chain::new(&accounts(2, 0));
    let genesis = Genesis { member_keys: vec![keys([1])], ..chain.state.genesis_document().clone() };
    chain.state =
        State::genesis(RUNTIMES.clone(), chain.state.tree().clone(), &genesis, &code("marrow-v1")).unwrap();
    assert_eq!(*chain.state.genesis_document(), genesis);
    let [old, new] = [0, 1].map(|by| payment(&mut chain, by)).map(|it| chain.state.check_signer(&it));
    assert!(matches!((old, new), (Err(Rejection::NotItsKey { .. }), Ok(()))));
}

#[test]
fn a_later_key_follows_the_released_bytes_and_has_one_encoding() {
    let later = payment(&mut Chain::new(&[]), 1);
    let mut bytes = [encode(&Transaction { key: None, ..later.clone() }), key(1).public().0.into()].concat();
    bytes[59] |= 0x80;
    assert_eq!((encode(&later), later.encoded_size()), (bytes.clone(), bytes.len()));
    assert_eq!(borsh::from_slice(&bytes).ok(), Some(later));
    *bytes.last_chunk_mut().unwrap() = member().public().0;
    assert!(borsh::from_slice::<Transaction>(&bytes).is_err());
}

#[test]
fn a_rehearsal_runs_the_calls_of_a_member_that_has_revoked_its_first_key() {
    let mut chain = Chain::new(&accounts(2, 0));
    let keys = MemberKeys { member: member().public(), keys: [operator(99).public()].into() };
    assert_eq!(chain.decide(Action::MemberKeys(keys)), None);
    assert_eq!(chain.block(0, &[transfer("a0", "a1", 1)]), []);
    chain.state = chain.state.unhindered(*chain.state.params()).unwrap();
    for _ in 0..2 {
        let call = chain.sign(&transfer("a0", "a1", 1));
        let made = chain.propose(0, Vec::new(), vec![call]);
        assert_eq!(made.block.body.transactions.len(), 1);
        chain.state = made.applied.state;
    }
}
