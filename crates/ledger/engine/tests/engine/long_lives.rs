//! A transaction that names its start runs once in its long life, and the state tells how it ended.

use crate::{block_times::schedule, motions};
use stepwise_engine::{Rejection, SEARCHED_BYTES, SEARCHED_STARTS, Searched, weight};
use stepwise_fixtures::ledger::{Chain, accounts, member, transfer};
use stepwise_state::Range;
use stepwise_types::{Height, Nonce, Protocol, Transaction, api::Fate, limits::MAX_LIFE_BLOCKS};

fn sign(chain: &mut Chain, starts: Height, expires: Height, amount: u64) -> Transaction {
    let brief = chain.sign(&transfer("a0", "a1", amount));
    Transaction { starts: Some(starts), expires, ..brief }.signed_by(chain.state.chain_id(), &member())
}

/// Offers them to the next block, and gives how many ran.
fn offer(chain: &mut Chain, transactions: &[&Transaction]) -> usize {
    chain.finalize(chain.propose(0, Vec::new(), transactions.iter().copied().cloned().collect()).block).len()
}

#[test]
fn it_runs_once_across_a_change_of_block_time_and_a_restart_without_its_receipt() {
    let mut chain = Chain::new(&accounts(2, 0));
    let payment = sign(&mut chain, 2, 5000, 7);
    assert_eq!([(); 3].map(|()| offer(&mut chain, &[&payment, &payment])), [0, 1, 0]);
    schedule(&mut chain, 250, 0, 3);
    chain.idle_until(150);
    chain.history.drain(..50);
    chain.restart();
    let mut block = chain.propose(0, Vec::new(), vec![payment.clone()]).block;
    assert_eq!((block.body.transactions.len(), chain.balance("a1")), (0, 1007));
    block.body.transactions.push(payment);
    assert!(
        chain.state.draft().unwrap().apply(&block).err().unwrap().to_string().contains("has run already")
    );
}

#[test]
fn the_state_tells_how_it_ended_and_never_calls_a_forgotten_one_expired() {
    let mut chain = Chain::new(&accounts(2, 0));
    let sent = [7, 9999, 8].map(|amount| sign(&mut chain, 0, 10, amount));
    let fates = |chain: &Chain| sent.each_ref().map(|it| Some(chain.state.ending_of(it).unwrap()?.status));
    let records = |chain: &Chain| chain.state.tree().totals(Range::System).items;
    let before = records(&chain);
    offer(&mut chain, &[&sent[0], &sent[1]]);
    for (height, unsent) in [(9, None), (10, Some(Fate::Expired)), (120, Some(Fate::Expired))] {
        chain.idle_until(height);
        assert_eq!(fates(&chain), [Some(Fate::Succeeded), Some(Fate::Failed), unsent]);
    }
    chain.idle_until(121);
    // The one new record is the hash of block 100.
    assert!(chain.state.link(100).unwrap().is_some());
    assert_eq!((fates(&chain), records(&chain)), ([None; 3], before + 1));
}

#[test]
fn a_life_must_be_signed_within_the_limit_and_known_to_the_protocol() {
    let refusal =
        |chain: &Chain, it| chain.state.admit(vec![it]).unwrap().remove(0).err().map(|it| it.rejection);
    let mut chain = Chain::new(&accounts(2, 0));
    for (starts, expires, expected) in [
        (1, 1 + MAX_LIFE_BLOCKS, None),
        (0, 1 + MAX_LIFE_BLOCKS, Some(Rejection::BadLife)),
        (Height::MAX, 9, Some(Rejection::BadLife)),
        (2, 9, Some(Rejection::NotStarted { next: 1 })),
    ] {
        let transaction = sign(&mut chain, starts, expires, 1);
        assert_eq!(refusal(&chain, transaction), expected);
    }
    let signed = sign(&mut chain, 1, 9, 1);
    for starts in [None, Some(0)] {
        assert_eq!(refusal(&chain, Transaction { starts, ..signed.clone() }), Some(Rejection::BadSignature));
    }
    let mut old = Chain::on_protocol(3, &accounts(2, 0));
    let early = sign(&mut old, 1, 9, 1);
    assert_eq!(refusal(&old, early), Some(Rejection::NoLongLives));
}

#[test]
fn a_long_lived_call_weighs_its_outcome() {
    for (protocol, outcome) in [(4, 0), (5, weight::OUTCOME)] {
        let mut chain = Chain::on_protocol(protocol, &accounts(2, 0));
        let payments = [chain.sign(&transfer("a0", "a1", 1)), sign(&mut chain, 1, 5000, 1)];
        let [brief, long] = payments.map(|it| chain.propose(0, Vec::new(), vec![it]).block.header.weight);
        assert_eq!(long, brief + outcome, "in protocol {protocol}");
    }
}

/// The same payment with another start.
fn copy(chain: &Chain, of: &Transaction, starts: Option<Height>) -> Transaction {
    Transaction { starts, ..of.clone() }.signed_by(chain.state.chain_id(), &member())
}

#[test]
fn of_a_payments_copies_only_the_first_runs() {
    let pairs = [(Some(0), Some(1)), (Some(1), None), (None, Some(1))];
    for ((first, second), shares_block) in pairs.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut chain = Chain::new(&accounts(2, 0));
        let payment = sign(&mut chain, 0, 90, 7);
        let [first, second] = [first, second].map(|starts| copy(&chain, &payment, starts));
        let mut block = chain.propose(0, Vec::new(), vec![first.clone(), second.clone()]).block;
        if !shares_block {
            chain.finalize(block);
            chain.restart();
            block = chain.propose(0, Vec::new(), vec![second.clone()]).block;
        }
        let mut false_block = block.clone();
        false_block.body.transactions.push(second);
        let refusal = chain.state.draft().unwrap().apply(&false_block).err().unwrap();
        assert!(refusal.to_string().contains("has run already"), "{refusal}");
        chain.finalize(block);
        assert_eq!(chain.balance("a1"), 1007);
    }
}

#[test]
fn every_copy_has_the_first_outcome_for_as_long_as_its_own_life_promises() {
    let mut chain = Chain::new(&accounts(2, 0));
    let first = sign(&mut chain, 149, 150, 7);
    let copies = [None, Some(0)].map(|starts| copy(&chain, &first, starts));
    chain.idle_until(149);
    assert_eq!(offer(&mut chain, &[&first]), 1);
    chain.idle_until(400);
    for copy in copies {
        let ending = chain.state.ending_of(&copy).unwrap().unwrap();
        assert_eq!((ending.status, ending.height), (Fate::Succeeded, Some(150)));
        assert_eq!(ending.id, copy.id(chain.state.chain_id()));
    }
}

#[test]
fn under_protocol_5_each_copy_ran() {
    let mut chain = Chain::on_protocol(5, &accounts(2, 0));
    let first = sign(&mut chain, 0, 90, 7);
    let [second, third] = [Some(1), None].map(|starts| copy(&chain, &first, starts));
    assert_eq!((offer(&mut chain, &[&first, &second]), offer(&mut chain, &[&third])), (2, 1));
}

/// Whether a node finds the last of so many payments of protocol 5, each with its own life, by its copy with no start.
fn finds_a_payment_of_protocol_5_among(lives: usize) -> bool {
    let mut chain = Chain::on_protocol(5, &accounts(2, 0));
    let payments = Vec::from_iter((0..lives as u64).map(|life| sign(&mut chain, 1, 900 + life, 1)));
    assert_eq!(offer(&mut chain, &Vec::from_iter(&payments)), lives);
    let height = motions::schedule(&mut chain, Protocol::newest(), 4);
    chain.idle_until(height);
    assert_eq!(offer(&mut chain, &[&payments[0]]), 0);
    let again = copy(&chain, &payments[lives - 1], None);
    chain.state.copies().unwrap().ran(&again).unwrap().is_some()
}

#[test]
fn a_long_lived_payment_of_an_earlier_protocol_is_found_without_its_start() {
    assert!(finds_a_payment_of_protocol_5_among(1) && finds_a_payment_of_protocol_5_among(SEARCHED_STARTS));
}

#[test]
fn a_payment_of_an_earlier_protocol_is_found_among_any_number_of_lives() {
    assert!(finds_a_payment_of_protocol_5_among(SEARCHED_STARTS + 1));
}

/// A chain that has left protocol 5, under which it ran one payment for each of so many starts, with one expiry.
fn raised_after(starts: u64) -> (Chain, Vec<Transaction>) {
    let mut chain = Chain::on_protocol(5, &accounts(2, 0));
    chain.idle_until(starts);
    let payments = Vec::from_iter((0..starts).map(|start| sign(&mut chain, start, starts + 90, 1)));
    assert_eq!(offer(&mut chain, &Vec::from_iter(&payments)), payments.len());
    chain.raise();
    (chain, payments)
}

#[test]
fn a_pool_takes_no_copy_of_a_payment_of_protocol_5_however_many_starts_it_may_have_had() {
    for starts in [SEARCHED_STARTS, SEARCHED_STARTS + 9] {
        let (mut chain, payments) = raised_after(starts as u64);
        let copies = Vec::from_iter(payments.iter().map(|it| copy(&chain, it, Some(chain.state.height()))));
        assert!(copies.iter().all(|copy| chain.state.may_repeat_older(copy)));

        let new = sign(&mut chain, 0, payments[0].expires, 2);
        assert!(!chain.state.may_repeat_older(&new));
        assert_eq!(chain.state.copies().unwrap().search(&new).unwrap(), Searched::NotOnRecord);
        let enclosed = chain.enclose(None, &[transfer("a0", "a1", 2)]).remove(0);
        assert!(!chain.state.may_repeat_older(&enclosed));
    }
}

#[test]
fn many_lives_of_protocol_5_shut_out_no_new_payment_of_any_expiry() {
    let (mut chain, _) = raised_after(SEARCHED_STARTS as u64 + 9);
    for _ in 0..3 {
        let next = chain.state.height() + 1;
        let lives =
            Vec::from_iter((next..next + 100).step_by(9).map(|expires| sign(&mut chain, 0, expires, 1)));
        let new = Vec::from_iter(lives.iter().map(|it| copy(&chain, it, None)));
        assert!(!new.iter().any(|it| chain.state.may_repeat_older(it)));
        assert_eq!(offer(&mut chain, &Vec::from_iter(&new)), new.len());
    }
}

#[test]
fn a_blocks_search_finds_the_same_copies_with_and_without_a_pools_index() {
    let (chain, payments) = raised_after(SEARCHED_STARTS as u64 + 9);
    let copies = Vec::from_iter(payments.iter().map(|it| copy(&chain, it, None)));
    let found = || Vec::from_iter(copies.chunks(1).map(|it| chain.state.finds_older_copy(it).unwrap()));
    let without = found();
    assert_eq!(without.iter().filter(|it| **it).count(), SEARCHED_STARTS);
    assert!(chain.state.may_repeat_older(&copies[0]));
    assert_eq!(found(), without);
}

#[test]
fn a_pool_refuses_a_payment_whose_starts_it_cannot_all_try() {
    let (chain, payments) = raised_after(SEARCHED_STARTS as u64 + 9);
    let long = Transaction { call: " ".repeat(SEARCHED_BYTES / SEARCHED_STARTS), ..payments[0].clone() };
    assert_eq!(chain.state.copies().unwrap().search(&long).unwrap(), Searched::Unknown);
    assert!(chain.state.may_repeat_older(&long));
}

#[test]
#[should_panic(expected = "known issue: a lying leader runs the copy")]
fn known_issue_no_block_holds_a_copy_of_a_payment_of_protocol_5_among_many_starts() {
    let (mut chain, payments) = raised_after(SEARCHED_STARTS as u64 + 9);
    let again = copy(&chain, &payments[0], None);
    assert_eq!(offer(&mut chain, &[&again]), 0, "known issue: a lying leader runs the copy");
}

/// Whether a pool takes a payment that names its start, after so many of protocol 5 and then its copy have run.
fn takes_a_named_payment_whose_copy_ran_after(others: u64) -> bool {
    let mut chain = Chain::on_protocol(5, &accounts(2, 0));
    chain.idle_until(others + 1);
    let mut named = sign(&mut chain, others + 1, others + 90, 7);
    named.nonce.0[..8].copy_from_slice(&Nonce::naming(chain.state.chain_id(), &named.signer, named.starts));
    let mut ran = Vec::from_iter((1..=others).map(|start| sign(&mut chain, start, others + 90, 1)));
    ran.push(copy(&chain, &named, Some(0)));
    assert_eq!(offer(&mut chain, &Vec::from_iter(&ran)), ran.len());
    chain.raise();
    !chain.state.may_repeat_older(&copy(&chain, &named, named.starts))
}

#[test]
fn a_pool_takes_no_payment_that_names_its_start_after_a_copy_of_protocol_5() {
    assert!(
        !takes_a_named_payment_whose_copy_ran_after(0) && !takes_a_named_payment_whose_copy_ran_after(20)
    );
}

#[test]
fn a_named_payment_is_refused_after_its_copy_among_many_starts() {
    assert!(!takes_a_named_payment_whose_copy_ran_after(SEARCHED_STARTS as u64 + 9), "it would run again");
}

#[test]
fn no_copy_of_a_payment_of_protocol_5_is_called_expired() {
    for starts in [20, SEARCHED_STARTS + 9] {
        let (mut chain, payments) = raised_after(starts as u64);
        let copies =
            [(&payments[0], 1), (&payments[starts - 1], 0)].map(|(of, at)| copy(&chain, of, Some(at)));
        while chain.state.height() < 2 * payments[0].expires + 100 {
            chain.block(0, &[]);
            let mut endings = copies.iter().filter_map(|copy| chain.state.ending_of(copy).unwrap());
            assert!(endings.all(|it| it.status == Fate::Succeeded), "at {}", chain.state.height());
        }
    }
}

/// How many copies of a payment of protocol 5 a block of this protocol takes from a leader that has no pool.
fn copies_in_a_block_of(protocol: Protocol) -> usize {
    let mut chain = Chain::on_protocol(5, &accounts(2, 0));
    let payment = sign(&mut chain, 0, 90, 1);
    assert_eq!(offer(&mut chain, &[&payment]), 1);
    let height = motions::schedule(&mut chain, protocol, 4);
    chain.idle_until(height - 1);
    let copies = [None, Some(1)].map(|starts| copy(&chain, &payment, starts));
    offer(&mut chain, &copies.each_ref())
}

#[test]
fn no_block_holds_a_copy_of_a_payment_of_protocol_5() {
    assert_eq!(copies_in_a_block_of(Protocol::newest()), 0);
}

/// That protocol is frozen, so validators withhold their votes instead.
#[test]
fn a_block_of_protocol_6_can_hold_a_copy_of_a_payment_of_protocol_5() {
    assert_ne!(copies_in_a_block_of(Protocol::numbered(6).unwrap()), 0);
}
