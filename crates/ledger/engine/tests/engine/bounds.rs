//! Every number in a motion and in a genesis has bounds, and a chain goes on at both ends of each.

use crate::{block_times::schedule, raise::decide_as_released};
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    BlockTimeChange, Genesis, Hash, Outcome, Params, Phase, Protocol, RosterChange,
    capacity::{CapacityChange, capacities},
    correction::Correction,
    governance::{Action, Authorization, Ceiling, ChangeKind, Motion, ProtocolChange, Upgrade},
    limits::{BLOCK_TIMES_MS, bounds::*},
};

fn ledger() -> Vec<Account> {
    accounts(12, 70)
}

fn on_v2(protocol: u32) -> Chain {
    let mut chain = Chain::on_protocol(protocol, &ledger());
    migrate(&mut chain, "marrow-v2");
    chain
}

fn migrate(chain: &mut Chain, runtime: &str) {
    chain.prepare(runtime);
    assert_eq!(chain.sweep(), Phase::Finished);
    assert_eq!(chain.offline_root(), chain.state.header().ledger_root);
    assert_eq!(chain.block(0, &[transfer("a1", "a2", 1)]), [Outcome::Succeeded]);
}

/// A motion for each height or count that a motion can have, with that one at `number`.
fn motions(chain: &Chain, number: u64) -> Vec<Motion> {
    let (height, upgrade) = (number, chain.terms("marrow-v3"));
    let ceiling = Ceiling { steps: None, items: Some(number) };
    let correction = Correction {
        enactment_height: chain.state.system().migration.as_ref().unwrap().enacted_at,
        code_hash: chain.state.system().code_hash,
        root: Hash([1; 32]),
        calls: 1,
    };
    let roster = RosterChange {
        height,
        remove_validators: Vec::new(),
        add_validators: Vec::new(),
        remove_operators: Vec::new(),
        add_operators: vec![operator(7).public()],
    };
    let protocol = Protocol { version: u32::MAX, ..Protocol::newest() };
    let actions = [
        Action::Upgrade(Upgrade { height, ..upgrade }),
        Action::Upgrade(Upgrade { ceiling, ..upgrade }),
        Action::Pace(ceiling),
        Action::Protocol(ProtocolChange { protocol, height, leave_behind: true }),
        Action::Roster(roster),
        Action::BlockTime(BlockTimeChange { block_time_ms: 100, height }),
        Action::Capacity(CapacityChange { capacity: 1000, height }),
        Action::Confirm(height),
        Action::Correct(Correction { calls: number, ..correction }),
        Action::Correct(Correction { enactment_height: number, ..correction }),
    ];
    let lasting = Motion { expires: number.max(chain.state.height() + 1), ..chain.motion(Action::Pause) };
    actions.into_iter().map(|action| chain.motion(action)).chain([lasting]).collect()
}

#[test]
fn no_pool_or_leader_takes_a_number_past_its_bound_and_from_protocol_7_on_no_block() {
    for protocol in [6, Protocol::newest().version] {
        let mut chain = on_v2(protocol);
        let weights = [BLOCK_WEIGHTS.end() + 1, u64::MAX].map(|it| chain.motion(Action::BlockWeight(it)));
        for motion in [motions(&chain, MAX_NUMBER + 1), motions(&chain, u64::MAX), weights.into()].concat() {
            let messages = approvals(&motion, 0..1);
            let refusal = chain.state.check_message(&messages[0]).unwrap().unwrap_err();
            assert!(refusal.to_string().contains("at most"), "{refusal}");
            let mut block = chain.propose(0, messages.clone(), Vec::new()).block;
            assert_eq!(std::mem::replace(&mut block.body.governance, messages), []);
            assert_eq!(chain.state.draft().unwrap().result_of(&block).is_ok(), protocol == 6, "{motion:?}");
        }
        let target = Action::Withdraw(Authorization { change: ChangeKind::Upgrade, decision: u64::MAX });
        for motion in [chain.motion(target), Motion { sequence: u64::MAX, ..chain.motion(Action::Pause) }] {
            assert!(motion.check_bounds().is_err());
            assert_eq!(chain.govern(approvals(&motion, 0..3)), 0);
        }
    }
}

#[test]
fn a_chain_goes_on_after_each_height_and_count_at_both_ends() {
    for number in [0, 1, MAX_NUMBER] {
        for index in 0.. {
            let mut chain = on_v2(Protocol::newest().version);
            let Some(motion) = motions(&chain, number).into_iter().nth(index) else { break };
            assert_eq!(chain.govern(approvals(&motion, 0..3)), 3, "{motion:?}");
            chain.restart();
            assert_eq!(chain.block(0, &[transfer("a1", "a2", 1)]), [Outcome::Succeeded], "{motion:?}");
            for action in [Action::Cancel, Action::StopCorrection] {
                chain.decide(action);
            }
            migrate(&mut chain, "marrow-v3");
        }
    }
}

#[test]
fn a_migration_ends_at_both_ends_of_its_ceiling_and_of_the_block_weight() {
    for weight in [*BLOCK_WEIGHTS.start(), *BLOCK_WEIGHTS.end()] {
        for (steps, items) in [(1, 1), (1, MAX_NUMBER), (u32::MAX, 1), (u32::MAX, MAX_NUMBER)] {
            let mut chain = Chain::new(&ledger());
            assert!(chain.decide(Action::BlockWeight(BLOCK_WEIGHTS.start() - 1)).is_some());
            assert_eq!(chain.decide(Action::BlockWeight(weight)), None);
            for runtime in ["marrow-v2", "marrow-v3", "marrow-v4"] {
                chain.prepare(runtime);
                let ceiling = Ceiling { steps: Some(steps), items: Some(items) };
                assert_eq!(chain.decide(Action::Pace(ceiling)), None);
                assert_eq!(chain.sweep(), Phase::Finished);
            }
        }
    }
}

#[test]
fn a_chain_goes_on_at_both_ends_of_the_capacity_and_then_of_the_block_time() {
    for capacity in [*capacities(6000).start(), *capacities(6000).end()] {
        let mut chain = Chain::new(&ledger());
        let (height, sequence) = (chain.terms("marrow-v2").height, chain.state.system().ballots.sequence);
        assert_eq!(chain.decide(Action::Capacity(CapacityChange { capacity, height })), None);
        chain.govern(chain.ready_for(sequence, 0..3));
        chain.idle_until(height);
        for (time, runtime) in [(BLOCK_TIMES_MS.end(), "marrow-v2"), (BLOCK_TIMES_MS.start(), "marrow-v3")] {
            let height = schedule(&mut chain, *time, 0, 3);
            chain.idle_until(height + 1);
            migrate(&mut chain, runtime);
        }
    }
}

#[test]
fn a_genesis_is_refused_past_each_bound_and_migrates_at_it() {
    let usual = *Chain::new(&[]).state.params();
    let is_valid =
        |params| Genesis { params, ..Chain::new(&[]).state.genesis_document().clone() }.check().is_ok();
    let (lightest, heaviest) = (*BLOCK_WEIGHTS.start(), *BLOCK_WEIGHTS.end());
    let short = Params { block_time_ms: 100, budget_ms: 100, ..usual };
    let long = Params { block_time_ms: 600_000, budget_ms: 1, ..usual };
    for params in [
        Params { block_time_ms: 99, budget_ms: 1, ..usual },
        Params { block_time_ms: 600_001, ..usual },
        Params { budget_ms: 0, ..usual },
        Params { budget_ms: 101, ..short },
        Params { block_weight: lightest - 1, ..usual },
        Params { block_weight: heaviest + 1, ..short },
        Params { block_weight: heaviest * 6000 + 1, ..long },
        Params { step_weight: MIN_STEP_WEIGHT - 1, ..usual },
        Params { step_weight: usual.block_weight / 4 + 1, ..usual },
        Params { notice_blocks: MAX_NOTICE_BLOCKS + 1, ..usual },
        Params { repair_notice_blocks: MAX_NOTICE_BLOCKS + 1, ..usual },
        Params { lead_blocks: 0, ..usual },
        Params { lead_blocks: usual.repair_notice_blocks, ..usual },
        Params { epoch_blocks: MAX_NUMBER + 1, ..usual },
    ] {
        assert!(!is_valid(params), "{params:?}");
    }

    // The block time at the other end multiplies or divides the weights by 6,000.
    for (params, later) in [(short, 600_000), (long, 100)] {
        let most = heaviest * (params.block_time_ms / 100);
        for (block_weight, step_weight) in
            [(lightest, MIN_STEP_WEIGHT), (lightest, lightest / 4), (most, MIN_STEP_WEIGHT), (most, most / 4)]
        {
            let params = Params { block_weight, step_weight, ..params };
            assert!(is_valid(params), "{params:?}");
            let Params { block_weight, step_weight, .. } = params.at_block_time(later);
            let rescaled = Params { block_weight: block_weight.max(lightest), step_weight, ..usual };
            for params in [params, rescaled] {
                let mut chain = Chain::with_params(&ledger(), params);
                migrate(&mut chain, "marrow-v2");
                migrate(&mut chain, "marrow-v3");
            }
        }

        let notices = [MAX_NOTICE_BLOCKS, MAX_NOTICE_BLOCKS, MAX_NOTICE_BLOCKS - 1];
        let [notice_blocks, repair_notice_blocks, lead_blocks] = notices;
        let patient =
            Params { notice_blocks, repair_notice_blocks, lead_blocks, epoch_blocks: MAX_NUMBER, ..params };
        assert!(is_valid(patient));
        let mut chain = Chain::with_params(&ledger(), patient);
        schedule(&mut chain, later, 0, 0);
        let height = chain.state.height() + 1 + chain.state.notice_blocks(false);
        assert_eq!(chain.decide(Action::Upgrade(Upgrade { height, ..chain.terms("marrow-v2") })), None);
    }
}

#[test]
fn a_chain_that_has_passed_a_huge_weight_migrates_and_gets_a_bounded_one_with_protocol_7() {
    for protocol in [5, 6] {
        for weight in [1 << 60, i64::MAX as u64, u64::MAX] {
            let mut chain = Chain::on_protocol(protocol, &ledger());
            decide_as_released(&mut chain, Action::BlockWeight(weight));
            migrate(&mut chain, "marrow-v2");
            let height = schedule(&mut chain, 600_000, 0, 3);
            chain.idle_until(height);
            migrate(&mut chain, "marrow-v3");
            assert_eq!(chain.state.system().block_weight, u64::MAX);
            chain.raise();
            assert_eq!(chain.state.system().block_weight, *BLOCK_WEIGHTS.end());
            migrate(&mut chain, "marrow-v4");
        }
    }
}

#[test]
fn a_change_that_was_authorized_for_the_highest_height_can_be_withdrawn() {
    let mut chain = Chain::on_protocol(6, &ledger());
    let (terms, decision) = (chain.terms("marrow-v2"), chain.state.system().ballots.sequence);
    decide_as_released(&mut chain, Action::Upgrade(Upgrade { height: u64::MAX, ..terms }));
    let action = Action::Withdraw(Authorization { change: ChangeKind::Upgrade, decision });
    let expires = chain.state.system().pending.as_ref().unwrap().deadline;
    assert_eq!(chain.govern(approvals(&Motion { expires, ..chain.motion(action) }, 0..3)), 3);
    migrate(&mut chain, "marrow-v2");
}
