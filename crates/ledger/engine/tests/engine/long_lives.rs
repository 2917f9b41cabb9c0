//! A transaction that names its start runs once in its long life, and the state tells how it ended.

use crate::block_times::schedule;
use stepwise_engine::{Rejection, weight};
use stepwise_fixtures::ledger::{Chain, accounts, member, transfer};
use stepwise_state::Range;
use stepwise_types::{Height, Transaction, api::Fate, limits::MAX_LIFE_BLOCKS};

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
fn its_outcome_counts_among_what_a_block_writes() {
    let mut chain = Chain::new(&accounts(2, 0));
    let payments = [chain.sign(&transfer("a0", "a1", 1)), sign(&mut chain, 1, 5000, 1)];
    let [brief, long] = payments.map(|it| chain.propose(0, Vec::new(), vec![it]).applied.written_bytes);
    assert!(long >= brief + Range::System.page_bytes(), "{brief} {long}");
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
