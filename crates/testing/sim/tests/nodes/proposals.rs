//! Blocks whose calls meet a bug, as every node that runs them would, or take their leader too long.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};
use stepwise_engine::{Fault, Stager, State, item};
use stepwise_fixtures::ledger::{Chain, RUNTIMES, code, transfer, validator};
use stepwise_producer::{Answer, Commit, Event, Machine, Offer, Output, Producer, Request};
use stepwise_state::Range;
use stepwise_types::{Block, Genesis, PublicKey};

struct Idle;

impl Machine for Idle {
    fn now(&self) -> Duration {
        Duration::ZERO
    }

    fn commit(&self, _: Commit<'_>) -> Option<Duration> {
        Some(Duration::ZERO)
    }
}

/// A chain whose account "odd" has bytes that no release writes, and its producer.
fn inconsistent() -> (Chain, Producer) {
    let mut chain = Chain::new(&[]);
    let unreadable = vec![(item::account_key("odd").0.to_vec(), Some(vec![1]))];
    let tree = chain.store.empty().apply(Range::Headers, unreadable).unwrap();
    let mut genesis = Genesis { ledger_root: tree.ledger_root(), ..chain.state.genesis_document().clone() };
    genesis.params.block_weight = 600_000_000;
    chain.state = State::genesis(RUNTIMES.clone(), tree, &genesis, &code("marrow-v1")).unwrap();
    let mut producer = Producer::new(&genesis, None);
    producer.settle(&Idle, Event::Start(chain.state.clone(), Stager::new(chain.store.clone())));
    (chain, producer)
}

#[test]
fn a_leader_leaves_out_a_call_that_meets_a_bug() {
    let (mut chain, mut producer) = inconsistent();
    let is_odd = |index: &usize| [0, 7, 8, 39].contains(index);
    let transactions = Vec::from_iter(
        (0..40).map(|index| chain.sign(&transfer(if is_odd(&index) { "odd" } else { "even" }, "other", 1))),
    );
    let (odd, sound): (Vec<_>, Vec<_>) =
        transactions.iter().cloned().enumerate().partition(|it| is_odd(&it.0));
    let parent = chain.state.header().hash();
    let offer = Offer { parent, time_ms: 1, governance: Vec::new(), transactions, owed: 0, late: None };
    let outputs = producer.settle(&Idle, Event::Asked(0, Request::Build(offer)));
    assert!(!outputs.iter().any(|it| matches!(it, Output::Fault(_))), "the leader halts");
    let built = outputs.into_iter().find_map(|it| match it {
        Output::Answer(_, Answer::Built(built)) => Some(built),
        _ => None,
    });
    let built = built.expect("a block");
    assert!(matches!(built.bug, Some(Fault::Inconsistent(_))));
    assert_eq!(built.block.body.transactions, Vec::from_iter(sound.into_iter().map(|it| it.1)));
    assert_eq!(built.set_aside, Vec::from_iter(odd.iter().map(|it| it.1.id(chain.state.chain_id()))));
    chain.state.draft().unwrap().apply(&built.block).unwrap();
}

/// Each look at its clock takes so long.
struct Slow(Duration, AtomicU32);

impl Machine for Slow {
    fn now(&self) -> Duration {
        self.0 * self.1.fetch_add(1, Relaxed)
    }

    fn commit(&self, _: Commit<'_>) -> Option<Duration> {
        Some(Duration::ZERO)
    }
}

#[test]
fn a_leader_stops_at_half_the_budget_and_says_so() {
    for is_slow in [false, true] {
        let (mut chain, mut producer) = inconsistent();
        let machine = Slow(chain.state.params().budget() / 100 * is_slow.into(), AtomicU32::new(0));
        let transactions = Vec::from_iter((0..3000).map(|_| chain.sign(&transfer("even", "other", 1))));
        let parent = chain.state.header().hash();
        let offer = Offer { parent, time_ms: 1, governance: Vec::new(), transactions, owed: 0, late: None };
        let mut ask = |request| producer.settle(&machine, Event::Asked(0, request)).into_iter();
        let built = ask(Request::Build(offer)).find_map(|it| match it {
            Output::Answer(_, Answer::Built(built)) => Some(Arc::new(built.block)),
            _ => None,
        });
        let stored =
            ask(Request::Commit { block: built.unwrap(), seal: None, catching_up: false }).find_map(|it| {
                match it {
                    Output::Committed { transactions, work, .. } => Some((transactions, work)),
                    _ => None,
                }
            });
        let (transactions, work) = stored.unwrap();
        assert_eq!((work.blew_fuse, transactions < 3000), (is_slow, is_slow), "{transactions}: {work:?}");
        assert!(transactions > 0 && work.execution <= chain.state.params().budget() * 6 / 10, "{work:?}");
    }
}

#[test]
fn a_leaders_fuse_keeps_out_no_call_with_a_reserved_place() {
    for owed in [2000, 5000] {
        let (mut chain, mut producer) = inconsistent();
        let machine = Slow(chain.state.params().budget(), AtomicU32::new(0));
        let transactions = Vec::from_iter((0..5500).map(|_| chain.sign(&transfer("even", "other", 1))));
        let parent = chain.state.header().hash();
        let offer = Offer { parent, time_ms: 1, governance: Vec::new(), transactions, owed, late: None };
        let outputs = producer.settle(&machine, Event::Asked(0, Request::Build(offer)));
        let taken = outputs.into_iter().find_map(|it| match it {
            Output::Answer(_, Answer::Built(built)) => Some(built.block.body.transactions.len()),
            _ => None,
        });
        assert_eq!(taken, Some(owed));
    }
}

#[test]
fn only_a_final_block_halts_a_node_over_inconsistent_state() {
    let (mut chain, mut producer) = inconsistent();
    let empty = chain.propose(0, Vec::new(), Vec::new()).block;
    let mut signed = empty.clone();
    signed.body.transactions.push(chain.sign(&transfer("odd", "other", 1)));
    let mut forged = signed.clone();
    forged.body.transactions[0].signature.0[0] ^= 1;
    let [empty, signed, forged] = [empty, signed, forged].map(|mut block| {
        block.header.body_hash = block.body.hash();
        Arc::new(block)
    });

    let mut ask = |request| producer.settle(&Idle, Event::Asked(0, request));
    for (block, words) in [(forged, "signature"), (signed.clone(), "inconsistent state")] {
        let refuses = |it: &_| matches!(it, Output::Answer(_, Answer::Invalid(why)) if why.contains(words));
        assert!(ask(Request::Verify(block)).iter().any(refuses), "{words}");
    }
    assert!(ask(Request::Verify(empty)).iter().any(|it| matches!(it, Output::Answer(_, Answer::Ran(_)))));
    let outputs = ask(Request::Commit { block: signed, seal: None, catching_up: false });
    assert!(outputs.iter().any(|it| matches!(it, Output::Fault(Fault::Inconsistent(_)))));
}

/// What a new node makes of a block: that it holds, that it holds by its seal, or why it does not.
fn verdict(chain: &Chain, identity: Option<PublicKey>, request: Request) -> String {
    let mut producer = Producer::new(chain.state.genesis_document(), identity);
    producer.settle(&Idle, Event::Start(chain.state.clone(), Stager::new(chain.store.clone())));
    let verdict = producer.settle(&Idle, Event::Asked(0, request)).into_iter().find_map(|it| match it {
        Output::Committed { work, .. } if work.trusted_seal => Some("sealed".to_owned()),
        Output::Committed { .. } | Output::Answer(_, Answer::Ran(_)) => Some("holds".to_owned()),
        Output::Answer(_, Answer::Invalid(why)) => Some(why),
        _ => None,
    });
    verdict.unwrap()
}

#[test]
fn only_a_validator_that_catches_up_leaves_signatures_to_the_seal() {
    let mut chain = Chain::new(&[]);
    let call = chain.sign(&transfer("one", "other", 1));
    let signed = chain.propose(0, Vec::new(), vec![call]).block;
    let mut altered = signed.clone();
    altered.body.transactions[0].signature.0[0] ^= 1;
    let header = chain.state.draft().unwrap().result_of(&altered).unwrap().state.header().clone();
    let forged = Block { header, ..altered.clone() };
    let [signed, altered, forged] = [signed, altered, forged].map(Arc::new);

    let commit =
        |block: &Arc<Block>, catching_up| Request::Commit { block: block.clone(), seal: None, catching_up };
    let (validator, follower) = (Some(validator(0).public()), None);
    for (identity, request, words) in [
        (validator, commit(&signed, true), "sealed"),
        (validator, commit(&forged, true), "sealed"),
        // A header vouches for every byte of the signatures.
        (validator, commit(&altered, true), "header"),
        (validator, commit(&signed, false), "holds"),
        (validator, commit(&forged, false), "signature"),
        (validator, Request::Verify(forged.clone()), "signature"),
        (follower, commit(&signed, true), "holds"),
        (follower, commit(&forged, true), "signature"),
    ] {
        let verdict = verdict(&chain, identity, request);
        assert!(verdict.contains(words), "{verdict}, and not {words}");
    }
}
