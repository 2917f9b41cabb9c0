//! Each call of an envelope runs by itself and once, and each call under a payment id runs once.

use serde_json::Value;
use stepwise_engine::{PAYMENT_ID_REUSED, Rejection};
use stepwise_fixtures::ledger::{Chain, accounts, member, transfer};
use stepwise_types::{
    Block, Envelope, Height, Outcome, Transaction, api::Fate, encode, limits::MAX_PAYMENT_LIFE_BLOCKS,
};

/// Transfers from "a0" to "a1".
fn pay(amounts: &[u64]) -> Vec<Value> {
    amounts.iter().map(|amount| transfer("a0", "a1", *amount)).collect()
}

/// Offers calls to the next block, which the follower gets as bytes.
fn offer<'a>(chain: &mut Chain, calls: impl IntoIterator<Item = &'a Transaction>) -> Vec<Outcome> {
    let block = chain.propose(0, Vec::new(), calls.into_iter().cloned().collect()).block;
    chain.finalize(borsh::from_slice(&encode(&block)).unwrap())
}

/// Why a follower refuses a block with these calls.
fn refusal<'a>(chain: &Chain, calls: impl IntoIterator<Item = &'a Transaction>) -> String {
    let mut block: Block = chain.propose(0, Vec::new(), Vec::new()).block;
    block.body.transactions.extend(calls.into_iter().cloned());
    let refusal = chain.state.draft().unwrap().apply(&block).err().unwrap().to_string();
    assert!(refusal.starts_with("invalid block"), "{refusal}");
    refusal
}

/// The same envelope with another life.
fn living(chain: &Chain, calls: &[Transaction], starts: Option<Height>, expires: Height) -> Vec<Transaction> {
    let it = calls[0].envelope().unwrap();
    let envelope = Envelope::new(
        it.signer(),
        starts,
        expires,
        it.nonce(),
        it.payment_id().map(String::from),
        it.texts(),
    );
    envelope.unwrap().sign(chain.state.chain_id(), &member())
}

fn rejections(chain: &Chain, calls: &[Transaction]) -> Vec<Option<Rejection>> {
    chain.state.admit(calls.to_vec()).unwrap().into_iter().map(|it| Some(it.err()?.rejection)).collect()
}

fn ending(chain: &Chain, call: &Transaction) -> Option<(Fate, Option<Height>)> {
    chain.state.ending_of(call).unwrap().map(|ending| (ending.status, ending.height))
}

#[test]
fn each_call_has_the_outcome_and_the_postings_that_it_would_have_alone() {
    let calls =
        Vec::from_iter((0..600u64).map(|n| transfer(&format!("a{}", n % 7), &format!("a{}", n % 11), n * 3)));
    let [mut alone, mut enclosed] = [(); 2].map(|()| {
        let params = stepwise_types::Params { block_weight: 1 << 30, ..*Chain::new(&[]).state.params() };
        Chain::with_params(&accounts(11, 0), params)
    });
    let expected = alone.block(0, &calls);
    let envelopes = [0, 1].map(|half| {
        enclosed
            .enclose([None, Some("x")][half], &Vec::from_iter(calls.iter().skip(half).step_by(3).cloned()))
    });
    let singles = Vec::from_iter(calls.iter().skip(2).step_by(3).map(|call| enclosed.sign(call)));
    let mixed = Vec::from_iter((0..600).map(|n| &[&envelopes[0], &envelopes[1], &singles][n % 3][n / 3]));
    assert_eq!(offer(&mut enclosed, mixed.iter().copied()), expected);
    assert!(expected.len() == 600 && expected.iter().any(|it| *it != Outcome::Succeeded));
    let [(_, theirs, _), (_, ours, _)] = [&alone.history[0], &enclosed.history[0]];
    assert_eq!(ours.postings, theirs.postings);
    assert!(ours.iter().zip(mixed).all(|(receipt, call)| receipt.id == call.id(enclosed.state.chain_id())));
}

#[test]
fn a_block_takes_calls_by_rising_index_and_none_twice() {
    for (payment_id, starts) in [(None, None), (None, Some(1)), (Some("x"), None), (Some("x"), Some(1))] {
        let mut chain = Chain::new(&accounts(2, 0));
        let calls = chain.enclose(payment_id, &pay(&[1, 2, 4, 8]));
        let [calls, copy] =
            [starts, Some(1).filter(|_| starts.is_none())].map(|it| living(&chain, &calls, it, 90));
        assert!(refusal(&chain, [&calls[1], &calls[0]]).contains("later call"));
        assert!(refusal(&chain, [&calls[1], &copy[1]]).contains("has it already"));
        assert_eq!(offer(&mut chain, [&calls[1], &calls[0], &copy[1], &copy[3], &calls[3]]).len(), 2);
        chain.restart();
        for repeated in [&calls[1], &copy[1], &calls[3], &copy[3]] {
            assert!(refusal(&chain, [repeated]).contains("has run already"));
        }
        assert_eq!((chain.balance("a1"), offer(&mut chain, calls.iter().chain(&copy)).len()), (1010, 2));
        assert_eq!((chain.balance("a1"), offer(&mut chain, copy.iter().chain(&calls)).len()), (1015, 0));
    }
}

#[test]
fn a_repeat_runs_only_what_has_never_run_and_gets_the_first_outcomes() {
    let (mut chain, file) = (Chain::new(&accounts(2, 0)), pay(&[1, 9999, 4]));
    let first = chain.enclose(Some("june"), &file);
    assert_eq!(offer(&mut chain, &first[..2]).len(), 2);
    assert_eq!(chain.state.payment_keys(), [*first[0].payment_key().unwrap()]);
    chain.idle_until(160);
    chain.history.drain(..60);
    chain.restart();
    let again = chain.enclose(Some("june"), &file);
    assert_eq!(
        again.iter().map(|it| ending(&chain, it)).collect::<Vec<_>>(),
        [Some((Fate::Succeeded, Some(1))), Some((Fate::Failed, Some(1))), None]
    );
    assert_eq!((offer(&mut chain, &again), chain.balance("a1")), (vec![Outcome::Succeeded], 1005));
    assert_eq!(ending(&chain, &again[2]), Some((Fate::Succeeded, Some(161))));
    assert_eq!(ending(&chain, &first[2]), Some((Fate::Expired, None)));

    let (record, chain_id) =
        (chain.state.payment(&member().public(), "june").unwrap().unwrap(), chain.state.chain_id());
    assert_eq!(record.envelope(), first[0].envelope().unwrap().id(chain_id));
    assert_eq!(
        [0, 1, 2].map(|at| record.ran(at).unwrap().0),
        [&first[0], &first[1], &again[2]].map(|it| it.id(chain_id))
    );
}

#[test]
fn other_calls_under_a_payment_id_never_run() {
    let mut chain = Chain::new(&accounts(2, 0));
    let [first, other] = [[1, 2], [1, 4]].map(|amounts| chain.enclose(Some("june"), &pay(&amounts)));
    assert!(refusal(&chain, [&first[0], &other[1]]).contains("other calls"));
    assert_eq!(offer(&mut chain, [&first[0], &other[1]]).len(), 1);
    refusal(&chain, [&other[1]]);
    assert_eq!(rejections(&chain, &other), vec![Some(Rejection::PaymentIdReused); 2]);
    assert_eq!(chain.state.ending_of(&other[1]).unwrap().unwrap().error.unwrap(), PAYMENT_ID_REUSED);
    assert_eq!((offer(&mut chain, [&other[1], &first[1]]).len(), chain.balance("a1")), (1, 1003));
}

#[test]
fn admission_checks_the_signature_the_life_and_the_protocol() {
    let mut chain = Chain::new(&accounts(2, 0));
    let good = chain.enclose(Some("x"), &pay(&[1, 2]));
    offer(&mut chain, &good[..1]);
    // A forgery must not tell whether the id is taken.
    let other = chain.enclose(Some("x"), &pay(&[3, 4]));
    let forged = Vec::from_iter(other[0].envelope().unwrap().calls(None, good[0].signature));
    let mixed = [&forged[0], &good[0], &forged[1], &good[1]].map(Clone::clone);
    assert_eq!(
        rejections(&chain, &mixed),
        [Some(Rejection::BadSignature), None, Some(Rejection::BadSignature), None]
    );
    let resigned = good[1].clone().with_signature(member().public(), other[0].signature);
    assert!(refusal(&chain, [&good[0], &resigned]).contains("signature"));

    let longest =
        [0, 1].map(|more| living(&chain, &good, Some(1), 1 + MAX_PAYMENT_LIFE_BLOCKS + more).remove(0));
    assert_eq!(rejections(&chain, &longest), [None, Some(Rejection::PaymentLife)]);
    let mut old = Chain::on_protocol(5, &accounts(2, 0));
    let early = old.enclose(None, &pay(&[1]));
    assert_eq!(rejections(&old, &early), [Some(Rejection::NoEnvelopes)]);
    assert!(refusal(&old, &early).contains("protocol 6"));
}

#[test]
fn the_first_call_in_each_block_weighs_the_envelope_and_the_record() {
    let mut chain = Chain::new(&accounts(2, 0));
    let calls = chain.enclose(Some("x"), &pay(&[1; 40]));
    for part in calls.chunks(20) {
        let proposal = chain.propose(0, Vec::new(), part.to_vec());
        let (usage, weights) = (proposal.applied.usage, &proposal.applied.weights);
        assert_eq!((usage.calls, usage.payment_ids, usage.outcomes), (20, 1, 0));
        assert_eq!(usage.call_bytes as usize, calls[0].envelope().unwrap().encoded_size());
        assert!(weights[0] > 2 * weights[1] && encode(&proposal.block.body).len() < 4000);
        chain.finalize(proposal.block);
    }
}
