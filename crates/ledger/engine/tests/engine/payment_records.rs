//! A payment id's records last as long as its list's latest, and as any repeat that a node has answered.

use stepwise_engine::Rejection;
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    Envelope, Height, Nonce, Transaction,
    api::Fate,
    limits::{MAX_PAYMENT_LIFE_BLOCKS, PAYMENT_ID_BLOCKS, PAYMENT_ID_MS},
    payment_list::Mark,
};

/// An envelope of one transfer from "a0" to "a1", which starts with the next block.
fn signed(chain: &Chain, id: &str, amount: u64, nonce: Nonce, life: Height) -> Transaction {
    let (starts, call) = (chain.state.height() + 1, transfer("a0", "a1", amount).to_string());
    let envelope =
        Envelope::new(member().public(), Some(starts), starts + life, nonce, Some(id.into()), [call]);
    envelope.unwrap().sign(chain.state.chain_id(), &member()).remove(0)
}

/// The nonce of a list of two envelopes, which pay 1 and 2.
fn marked(chain: &Chain) -> Nonce {
    let digests =
        [1, 2].map(|amount| *signed(chain, "x", amount, Nonce::default(), 1).envelope().unwrap().digest());
    Nonce([Mark::of(&digests).unwrap().0; 2].concat().try_into().unwrap())
}

/// Makes a block with this stamp, and says how many of the calls have run.
fn offer(chain: &mut Chain, time_ms: u64, calls: &[&Transaction]) -> usize {
    let calls = calls.iter().copied().cloned().collect();
    chain.state =
        chain.state.draft().unwrap().propose(0, time_ms, Vec::new(), calls, &|| true).unwrap().applied.state;
    chain.state.payment_keys().len()
}

fn idle_until(chain: &mut Chain, time_ms: u64, height: Height) {
    while chain.state.height() < height {
        offer(chain, time_ms, &[]);
    }
}

fn rejection(chain: &Chain, call: &Transaction) -> Option<Rejection> {
    Some(chain.state.admit(vec![call.clone()]).unwrap().remove(0).err()?.rejection)
}

fn kept<const N: usize>(chain: &Chain, ids: [&str; N]) -> [bool; N] {
    ids.map(|id| chain.state.payment(&member().public(), id).unwrap().is_some())
}

#[test]
fn a_record_outlasts_its_lists_latest_and_every_repeat_that_it_has_answered() {
    let mut chain = Chain::new(&accounts(2, 0));
    let (mark, other, late) = (marked(&chain), Nonce([7; 16]), PAYMENT_ID_MS - 1);
    let first = [("list", 1, mark), ("one", 4, other), ("one#1", 8, other)];
    let first = first.map(|(id, amount, nonce)| signed(&chain, id, amount, nonce, 50));
    assert_eq!(offer(&mut chain, 1, &first.each_ref()), 3);

    idle_until(&mut chain, late, PAYMENT_ID_BLOCKS + 10);
    let rest = signed(&chain, "list#1", 2, mark, 50);
    assert_eq!(offer(&mut chain, late, &[&rest]), 1);
    let repeat = signed(&chain, "one", 4, other, MAX_PAYMENT_LIFE_BLOCKS);
    assert_eq!(rejection(&chain, &repeat), None);

    // The first records' time is up.
    let (now, lapsed_at) = (PAYMENT_ID_MS + 1, chain.state.height() + 1);
    for height in [lapsed_at + 1, repeat.expires - 1, repeat.expires + MAX_PAYMENT_LIFE_BLOCKS] {
        idle_until(&mut chain, now, height);
        assert_eq!(offer(&mut chain, now, &[&repeat]), 0);
        assert_eq!(chain.state.ending_of(&repeat).unwrap().unwrap().status, Fate::Succeeded);
    }
    let too_late = signed(&chain, "one", 4, other, 200);
    assert_eq!(rejection(&chain, &too_late), Some(Rejection::OutlivesRecord));
    assert_eq!(chain.state.ending_of(&too_late).unwrap(), None);

    idle_until(&mut chain, now, too_late.expires);
    assert_eq!(kept(&chain, ["list", "list#1", "one", "one#1"]), [true, true, false, false]);
    assert_eq!(chain.state.ending_of(&repeat).unwrap(), None);
    assert_eq!(chain.balance("a1"), 1015);
}

#[test]
fn under_protocol_6_a_node_refuses_a_repeat_that_could_outlive_its_record() {
    let mut chain = Chain::on_protocol(6, &accounts(2, 0));
    let repeat = |chain: &Chain, life| signed(chain, "one", 4, Nonce([7; 16]), life);
    let first = repeat(&chain, 50);
    offer(&mut chain, 1, &[&first]);
    assert_eq!(rejection(&chain, &repeat(&chain, MAX_PAYMENT_LIFE_BLOCKS)), None);
    idle_until(&mut chain, 2, PAYMENT_ID_BLOCKS - 10);
    assert_eq!(
        [50, 500].map(|life| rejection(&chain, &repeat(&chain, life))),
        [None, Some(Rejection::OutlivesRecord)]
    );
    offer(&mut chain, PAYMENT_ID_MS - 1, &[]);
    assert_eq!(rejection(&chain, &repeat(&chain, 50)), Some(Rejection::OutlivesRecord));
}

#[test]
fn a_list_that_has_begun_keeps_the_ids_of_its_later_envelopes() {
    let mut chain = Chain::new(&accounts(2, 0));
    let (mark, other) = (marked(&chain), Nonce([7; 16]));
    let first = signed(&chain, "list", 1, mark, 50);
    offer(&mut chain, 1, &[&first]);
    let verdicts = [("list#1", mark), ("list#1", other), ("list#2", other)]
        .map(|(id, nonce)| rejection(&chain, &signed(&chain, id, 2, nonce, 50)));
    assert_eq!(verdicts, [None, Some(Rejection::PaymentIdOfList), None]);
}

/// A plain transaction, and the same signer, life, nonce and call under a payment id.
fn in_both_forms(chain: &Chain) -> [Transaction; 2] {
    let named = signed(chain, "one", 4, Nonce([7; 16]), 50);
    [Transaction { part: None, ..named.clone() }.signed_by(chain.state.chain_id(), &member()), named]
}

#[test]
fn a_retry_that_adds_a_payment_id_is_refused() {
    let mut chain = Chain::new(&accounts(2, 0));
    let [plain, named] = in_both_forms(&chain);
    assert_eq!(rejection(&chain, &named), None);
    offer(&mut chain, 1, &[&plain]);
    assert_eq!(rejection(&chain, &named), Some(Rejection::OtherForm));
}

#[test]
#[should_panic(expected = "it has paid twice")]
fn known_issue_a_retry_that_drops_its_payment_id_runs_once() {
    let mut chain = Chain::new(&accounts(2, 0));
    let [plain, named] = in_both_forms(&chain);
    offer(&mut chain, 1, &[&named]);
    if rejection(&chain, &plain).is_none() {
        offer(&mut chain, 2, &[&plain]);
    }
    assert_eq!(chain.balance("a1"), 1004, "it has paid twice");
}

#[test]
#[should_panic(expected = "it has paid twice")]
fn known_issue_under_protocol_6_no_leap_of_the_clock_runs_a_repeat_again() {
    let mut chain = Chain::on_protocol(6, &accounts(2, 0));
    let first = signed(&chain, "one", 4, Nonce([7; 16]), 50);
    offer(&mut chain, 1, &[&first]);
    idle_until(&mut chain, 2, PAYMENT_ID_BLOCKS);
    let repeat = signed(&chain, "one", 4, Nonce([8; 16]), 50);
    assert_eq!(rejection(&chain, &repeat), None);
    for _ in 0..2 {
        offer(&mut chain, 2 * PAYMENT_ID_MS, &[&repeat]);
    }
    assert_eq!(chain.balance("a1"), 1004, "it has paid twice");
}
