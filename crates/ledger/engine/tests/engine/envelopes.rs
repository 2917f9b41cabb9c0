//! Each call of an envelope runs by itself and once, and each call under a payment id runs once.

use crate::keys::{changes, key, keys};
use serde_json::Value;
use stepwise_engine::{PAYMENT_ID_REUSED, Rejection, State};
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    Block, Envelope, Genesis, Height, Outcome, Params, Phase, Transaction,
    api::Fate,
    capacity::STANDARD_TRANSFER,
    encode,
    governance::{Action, Mode},
    limits::{MAX_ENVELOPE_CALLS, MAX_PAYMENT_LIFE_BLOCKS},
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
        let params = Params { block_weight: 1 << 30, ..*Chain::new(&[]).state.params() };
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

/// The envelope outweighs the block, and so does its record once enough failures are listed.
#[test]
fn the_largest_envelope_runs_whole_in_the_smallest_blocks() {
    let params = Params { block_weight: 20 * STANDARD_TRANSFER, ..*Chain::new(&[]).state.params() };
    let mut chain = Chain::with_params(&accounts(2, 0), params);
    let mut file = vec![transfer("a0", &"x".repeat(60), 1); MAX_ENVELOPE_CALLS];
    file.iter_mut().for_each(|call| call["transfer"]["memo"] = "m".repeat(130).into());
    let calls = chain.enclose(Some("x"), &file);
    let calls = living(&chain, &calls, Some(1), 5000);
    assert!(calls[0].envelope().unwrap().encoded_size() > 240 << 10);
    let mut ran = 0;
    while ran < calls.len() {
        let taken = offer(&mut chain, calls[ran..].iter().take(40)).len();
        assert!(taken >= 5.min(calls.len() - ran), "a block took {taken} calls after {ran}");
        ran += taken;
    }
    let others = Vec::from_iter((0..5).map(|_| chain.enclose(None, &file).swap_remove(0)));
    assert_eq!(offer(&mut chain, &others).len(), 3, "each takes a quarter of the block");
}

/// Offers an envelope whose middle call must wait until `release` has happened.
fn holds_back_only_the_middle_call(mut chain: Chain, waiting: Value, release: impl FnOnce(&mut Chain)) {
    let calls = chain.enclose(Some("x"), &[transfer("a1", "a2", 1), waiting, transfer("a1", "a2", 2)]);
    let calls = living(&chain, &calls, Some(1), 5000);
    let proposal = chain.propose(0, Vec::new(), calls.clone());
    assert_eq!(proposal.set_aside, [calls[1].id(chain.state.chain_id())]);
    assert_eq!((chain.finalize(proposal.block), chain.balance("a2")), (vec![Outcome::Succeeded; 2], 1003));
    release(&mut chain);
    assert_eq!((offer(&mut chain, &calls), chain.balance("a2")), (vec![Outcome::Succeeded], 1003));
    assert!(offer(&mut chain, &calls).is_empty());
    if chain.state.system().migration.is_some() {
        assert_eq!(
            (chain.sweep(), chain.offline_root()),
            (Phase::Finished, chain.state.header().ledger_root)
        );
    }
}

#[test]
fn a_hold_or_a_parked_or_folding_account_holds_back_a_call_and_not_its_envelope() {
    let mut held = Chain::new(&accounts(3, 0));
    held.decide(Action::Hold(Some("place_hold".into())));
    holds_back_only_the_middle_call(held, place_hold("a0", 1, 5), |chain| {
        _ = chain.decide(Action::Lift(None))
    });

    let mut parked = Chain::new(&[accounts(3, 0), vec![("bad".into(), 424_242, vec![])]].concat());
    parked.prepare("faulty/marrow-v2-trap-one");
    holds_back_only_the_middle_call(parked, transfer("a1", "bad", 5), |chain| {
        chain.prepare("faulty/marrow-v2-repair")
    });

    let mut folding = Chain::on_v2(&accounts(3, 1000));
    folding.prepare("marrow-v3");
    holds_back_only_the_middle_call(folding, transfer("a1", "a0", 5), |chain| _ = chain.sweep());
}

#[test]
fn another_key_finishes_an_envelope_and_another_member_has_its_own_ids() {
    let mut chain = Chain::new(&accounts(2, 0));
    let calls = chain.enclose(Some("x"), &pay(&[1, 2, 4]));
    let resigned = calls[0].envelope().unwrap().sign(chain.state.chain_id(), &key(1));
    assert!(changes(&mut chain, 0, keys([0, 1])));
    assert_eq!(offer(&mut chain, [&calls[0], &resigned[0], &resigned[1]]).len(), 2);
    assert!(changes(&mut chain, 1, keys([1])) && offer(&mut chain, &calls).is_empty());
    assert_eq!((offer(&mut chain, &resigned).len(), chain.balance("a1")), (1, 1007));

    let (rival, open) = (key(2), [r#"{"open":{"account":"new"}}"#]);
    chain.decide(Action::AddMembers(vec![rival.public()]));
    assert_eq!(chain.state.payment(&rival.public(), "x").unwrap(), None);
    let theirs = Envelope::new(rival.public(), None, 50, calls[0].nonce, Some("x".into()), open).unwrap();
    let theirs = theirs.sign(chain.state.chain_id(), &rival);
    assert_eq!(offer(&mut chain, &theirs), [Outcome::Succeeded]);
}

#[test]
fn a_payment_id_outlasts_an_upgrade_a_return_and_a_new_chain() {
    let (mut chain, file) = (Chain::new(&accounts(2, 0)), pay(&[1, 2, 4, 8]));
    let send = |chain: &mut Chain, rows: usize| {
        let calls = chain.enclose(Some("june"), &file);
        (offer(chain, &calls[..rows]).len(), chain.balance("a1"))
    };
    assert_eq!(send(&mut chain, 1), (1, 1001));
    chain.prepare_as("marrow-v2", Mode::Provisional);
    assert_eq!(send(&mut chain, 2), (1, 1003));
    chain.prepare_as("marrow-v1", Mode::Return);
    assert_eq!((send(&mut chain, 3), chain.sweep()), ((1, 1007), Phase::Finished));

    let (tree, payment_ids) = chain.state.carry_payment_ids(chain.state.tree()).unwrap();
    let genesis =
        Genesis { ledger_root: tree.ledger_root(), payment_ids, ..chain.state.genesis_document().clone() };
    let found = |tree| State::genesis(RUNTIMES.clone(), tree, &genesis, &code("marrow-v1"));
    assert!(found(tree.cleared(stepwise_state::Range::System)).is_err());
    chain.state = found(found(tree).unwrap().tree().clone()).unwrap();
    assert_eq!([4, 4].map(|rows| send(&mut chain, rows)), [(1, 1015), (0, 1015)]);
}

#[test]
fn the_feed_gives_each_call_with_its_place_in_the_envelope() {
    let mut chain = Chain::new(&accounts(2, 0));
    let (calls, single) = (chain.enclose(Some("x"), &pay(&[1, 2])), chain.sign(&pay(&[4])[0]));
    offer(&mut chain, [&single, &calls[1]]);
    let (block, receipts, _) = chain.history[0].clone();
    let stored = encode(&chain.state.calls_of(block, receipts).unwrap());
    let ran: Vec<stepwise_types::api::RanCall> = borsh::from_slice(&stored).unwrap();
    let [first, second] = [0, 1].map(|index| ran[index].at(1, index, 0));
    let (envelope, chain_id) = (second.envelope.unwrap(), chain.state.chain_id());
    assert_eq!((first.envelope, second.id, second.postings.unwrap().len()), (None, calls[1].id(chain_id), 2));
    assert_eq!((envelope.id, envelope.index), (calls[0].envelope().unwrap().id(chain_id), 1));
    assert_eq!(envelope.payment_id.unwrap(), "x");
}

#[test]
fn the_record_of_a_payment_id_is_pinned() {
    let mut chain = Chain::new(&accounts(2, 0));
    let calls = chain.enclose(Some("x"), &pay(&[1, 9999, 2]));
    _ = [&calls[1..], &calls].map(|calls| offer(&mut chain, calls));
    let (envelope, member) = (calls[0].envelope().unwrap(), member().public());
    let (id, digest, key) =
        (envelope.id(chain.state.chain_id()), envelope.digest(), stepwise_types::payment_key(&member, "x"));
    let Outcome::Failed(error) = chain.history[0].1[0].outcome.clone() else { panic!("it lacks the money") };
    let runs = vec![(1u64, id, vec![0b110u8], vec![(1u16, error)]), (2, id, vec![1], vec![])];
    let records = chain.state.tree().items(stepwise_state::Range::System, b"payment-").map(Result::unwrap);
    assert_eq!(
        Vec::from_iter(
            records.take_while(|it| it.0.starts_with(b"payment-")).map(|(key, value)| (key, value.to_vec()))
        ),
        [
            (
                [b"payment-id/", &key.0[..]].concat(),
                encode(&(digest, envelope.nonce(), 3u16, 2u64, 6000u64, runs))
            ),
            ([b"payment-queue/", &2u64.to_be_bytes()[..], &key.0].concat(), encode(&6000u64)),
        ]
    );
    assert_eq!(key, stepwise_types::Hash::of(&[b"stepwise-payment-id-v1", &member.0[..], b"x"].concat()));
}
