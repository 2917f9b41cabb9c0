//! A block's verdict and result never depend on the moves by which a node got to the end of its sweep.

use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use serde_json::json;
use stepwise_engine::{ApplyError, Draft, Stager};
use stepwise_fixtures::{ledger::Chain, tally::*};
use stepwise_types::{
    Block, Header, Leg, Params, Phase, Position, Protocol,
    governance::{Action, Ceiling, Message, Mode},
    limits::bounds::BLOCK_WEIGHTS,
};

/// Several deletions fit one.
const STEP_WEIGHT: u64 = 150_000;

/// Before block H of an upgrade that builds two registers, and retires two.
fn before_h(
    protocol: u32,
    [step_weight, block_weight]: [u64; 2],
    module: impl FnOnce(Tally) -> Tally,
) -> Chain {
    let protocol = Protocol::numbered(protocol).unwrap();
    let params = Params { step_weight, block_weight, protocol, ..*Chain::new(&[]).state.params() };
    let mut chain = Chain::found(&Tally::new(1, &[BY_AMOUNT, OWED]).code(), &[], params);
    let open = |it| json!({"open": {"account": format!("b{it}"), "owner": it % 200, "cash": it}});
    chain.block(0, &Vec::from_iter(opening().into_iter().chain((0..600).map(open))));
    chain.prepare_code(module(Tally::new(2, &[BY_OWNER, POSITION])).code(), Mode::Final);
    chain
}

fn block_of(draft: &Draft) -> Block {
    draft.propose(draft.steps(), 0, Vec::new(), Vec::new(), &|| true).unwrap().block
}

/// What `draft` makes of an empty block that names this end.
fn verdict(draft: &mut Draft, end: &Position) -> Option<Header> {
    let mut block = block_of(&draft.parent().draft().unwrap());
    block.body.governance.push(Message::Sweep(end.clone()));
    match draft.result_of(&block) {
        Ok(applied) => Some(applied.state.header().clone()),
        Err(ApplyError::Invalid(_)) => None,
        Err(error) => panic!("{error}"),
    }
}

/// The ends of the next block's steps, some keys between those, and ends that no block can have.
fn ends(chain: &Chain, random: &mut SmallRng) -> Vec<Position> {
    let (mut draft, start) = (chain.state.draft().unwrap(), chain.state.position().unwrap().unwrap());
    let mut ends = vec![start];
    while draft.can_step() {
        draft.step().unwrap();
        ends.extend(draft.position_after(u32::MAX));
    }
    for mut end in ends.clone() {
        match end.leg {
            Leg::Headers | Leg::Entries => end.key = random.random::<[u8; 32]>().into(),
            Leg::Merging => {
                end.key =
                    vec![random.random_range(BY_OWNER..=POSITION), random.random_range(0..3), random.random()]
            }
            _ => end.done = end.done.saturating_add(1),
        }
        ends.push(end);
    }
    ends.push(Position { leg: Leg::Done, key: Vec::new(), done: u64::MAX, ..ends[0].clone() });
    ends.sort();
    ends
}

/// A draft that has gone towards some of these ends, as a leader or for other leaders' blocks.
fn moved(chain: &Chain, stager: &Stager, ends: &[Position], random: &mut SmallRng) -> Draft {
    let mut draft = chain.state.draft().unwrap().adopting(stager);
    let mut stops = Vec::from_iter((0..random.random_range(1..12)).filter_map(|_| ends.choose(random)));
    stops.sort();
    for end in stops {
        match random.random_range(0..4) {
            0 => draft.step().unwrap(),
            1 => draft.sweep_to(end, u32::MAX).unwrap(),
            2 => draft.adopt_to(end, u32::MAX).unwrap(),
            _ => drop(verdict(&mut draft, end)),
        }
    }
    draft
}

fn play(seed: u64) {
    let random = &mut SmallRng::seed_from_u64(seed);
    // Protocol 6 knows no largest weight, and its least is four steps.
    let (protocol, weights) = match seed % 2 {
        0 => (6, 4 * STEP_WEIGHT..=u64::MAX),
        _ => (Protocol::newest().version, BLOCK_WEIGHTS),
    };
    let (folds, conversion_fails) = (random.random(), random.random_range(0..2));
    let mut chain =
        before_h(protocol, [STEP_WEIGHT, *weights.end()], |sound| Tally { folds, conversion_fails, ..sound });
    let repair = Tally { folds, ..Tally::new(2, &[BY_OWNER, POSITION]) };
    chain.block(0, &[]);
    if let Some(weight) = [*weights.start(), 40 * STEP_WEIGHT].get(seed as usize / 2 % 3) {
        assert_eq!(chain.decide(Action::BlockWeight(*weight)), None);
    }
    let stager = Stager::new(chain.store.clone());
    while chain.phase() != Phase::Finished {
        if chain.phase() == Phase::NeedsRepair {
            chain.prepare_code(repair.code(), Mode::Final);
            chain.block(0, &[]);
        }
        // The new cells count as about 30 items.
        let has_items = chain.state.header().migration.remaining > 0;
        let ceilings =
            if has_items { 1..500 } else { [1..25, 26..33, 26..33].choose(random).unwrap().clone() };
        let items = random.random_ratio(7, 8).then(|| random.random_range(ceilings));
        let steps = random.random_ratio(1, 4).then(|| random.random_range(1..6));
        assert_eq!(chain.decide(Action::Pace(Ceiling { items, steps })), None);
        (0..random.random_range(0..6)).for_each(|_| _ = stager.work(&chain.state, &|| ()).unwrap());

        let ends = ends(&chain, random);
        for index in (ends.len().saturating_sub(3)..ends.len()).chain([random.random_range(0..ends.len())]) {
            let (mut split, end) = (moved(&chain, &stager, &ends[..=index], random), &ends[index]);
            assert_eq!(verdict(&mut split, end), verdict(&mut chain.state.draft().unwrap(), end), "{end:?}");
        }
        let mut leader = moved(&chain, &stager, &ends, random);
        while leader.can_step() && random.random_ratio(7, 8) {
            leader.step().unwrap();
        }
        chain.state.draft().unwrap().apply(&block_of(&leader)).unwrap();

        // The chain lingers before the registers, where the most kinds of work meet in one block.
        if has_items {
            let passed = Position { leg: Leg::Passed, key: Vec::new(), done: u64::MAX, ..ends[0].clone() };
            leader = chain.state.draft().unwrap();
            leader.sweep_to(&passed, u32::MAX).unwrap();
        }
        if has_items || random.random_ratio(1, 5) {
            chain.finalize(block_of(&leader));
        }
    }
}

#[test]
fn any_split_of_a_chunk_gets_the_verdict_of_one_move() {
    let seeds = std::env::var("HISTORIES").map_or(12, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        play(seed);
    }
}

/// Each move among the new cells could be rounded up to a whole item, which would cost the block a deletion.
#[test]
fn a_ceiling_that_runs_out_among_the_deletions_ends_every_way_there_alike() {
    let mut chain = before_h(6, [STEP_WEIGHT, 1 << 32], |sound| sound);
    let passed = Position { leg: Leg::Passed, ..chain.state.position().unwrap().unwrap() };
    let mut draft = chain.state.draft().unwrap();
    draft.sweep_to(&passed, u32::MAX).unwrap();
    chain.finalize(block_of(&draft));

    let mut legs = Vec::new();
    for items in 25..35 {
        assert_eq!(chain.decide(Action::Pace(Ceiling { items: Some(items), steps: None })), None);
        let [mut stepping, mut voter] = [(); 2].map(|()| chain.state.draft().unwrap());
        while stepping.can_step() {
            stepping.step().unwrap();
            // A rival proposal that ends there.
            voter.apply(&block_of(&stepping)).unwrap();
        }
        chain.state.draft().unwrap().apply(&block_of(&stepping)).unwrap();
        legs.push(stepping.position_after(u32::MAX).unwrap().leg);
    }
    legs.dedup();
    assert_eq!(legs, [Leg::Merging, Leg::Deleting, Leg::Done]);
}

#[test]
fn the_lightest_block_takes_a_whole_step_of_what_cannot_be_staged() {
    let (step_weight, failing) = (1 << 20, |sound| Tally { conversion_fails: 1, ..sound });
    let mut chain = before_h(Protocol::newest().version, [step_weight, 1 << 32], failing);
    assert_eq!(chain.sweep(), Phase::NeedsRepair);
    assert_eq!(chain.decide(Action::BlockWeight(4 * step_weight)), None);
    chain.prepare_code(Tally::new(2, &[BY_OWNER, POSITION]).code(), Mode::Final);
    assert!(chain.state.header().migration.parked > 1);
    let proposal = chain.propose(u32::MAX, Vec::new(), Vec::new());
    assert_eq!(proposal.block.header.migration.parked, 0);
    assert!(proposal.applied.adoption_weight <= 2 * step_weight);
    chain.finalize(proposal.block);
}
