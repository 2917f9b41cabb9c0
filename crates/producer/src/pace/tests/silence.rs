//! Validators that do not report, and must run the blocks all the same.

use super::*;
use std::ops::Range;
use stepwise_types::{Height, PublicKey};

const NOBODY: Range<usize> = 0..0;

/// Seven machines, of which the first leads.
struct Network {
    machines: Vec<Machine>,
    peers: Peers,
    height: Height,
    /// What a step takes, before a machine's `slowness`. Without one, nothing migrates.
    step: Option<Step>,
}

fn key(index: usize) -> PublicKey {
    PublicKey([index as u8; 32])
}

fn no_memory() -> Peers {
    Peers::new(Some(key(0)), (0..7).map(key))
}

impl Network {
    /// They have carried this traffic for a while.
    fn new(slowness: [u32; 7], waiting: u32, step: Option<Step>) -> Self {
        let machines = slowness.map(|it| Machine { call_us: 4, ..Machine::new(it, 400) }).into();
        let mut network = Self { machines, peers: no_memory(), height: 0, step };
        (0..16).for_each(|_| _ = network.block(waiting, NOBODY));
        network
    }

    /// The last takes 1.7 times as long as the median, and half its budget for the usual traffic.
    fn unequal(step: Option<Step>) -> Self {
        Self::new([6, 6, 7, 7, 8, 8, 12], USUAL, step)
    }

    /// Gives the slowest machine's time. One that is away replays the block a fifth more slowly.
    fn block(&mut self, waiting: u32, away: Range<usize>) -> (Plan, Duration) {
        self.height += 1;
        let (height, step) = (self.height, self.step);
        let data = &|_| step.unwrap_or_default();
        for (index, machine) in self.machines.iter().enumerate().filter(|(index, _)| !away.contains(index)) {
            let steps = if step.is_some() { machine.sweep_ahead(data) } else { Vec::new() };
            let report = Report { height, time_ms: 0, capacity: machine.pace.capacity(&steps) };
            self.peers.hear(key(index), report);
        }
        let own = &self.machines[0];
        let plan =
            own.pace.capacity(&own.sweep_ahead(data)).plan(&self.peers.capacities(height), 2, waiting, 0);
        let times = self.machines.iter_mut().enumerate().map(|(index, machine)| {
            machine.run(plan, data) * if away.contains(&index) { 12 } else { 10 } / 10
        });
        (plan, times.max().unwrap())
    }

    fn stays_in_budget(&mut self, blocks: usize, waiting: u32, away: Range<usize>) {
        for _ in 0..blocks {
            let (plan, time) = self.block(waiting, away.clone());
            assert!(plan.steps > 0 && time < BUDGET * 9 / 10, "{}: {plan:?} took {time:?}", self.height);
        }
    }
}

#[test]
fn a_slow_validator_that_is_cut_off_can_replay_the_blocks_that_it_missed() {
    for (waiting, away) in [(USUAL, 6..7), (USUAL / 2, 5..7), (9 * USUAL, 5..7)] {
        Network::unequal(Some(step(4, 0))).stays_in_budget(MEMORY_BLOCKS, waiting, away);
    }
}

#[test]
fn it_can_replay_a_migration_that_began_while_it_was_away() {
    let mut network = Network::unequal(None);
    network.stays_in_budget(2, USUAL, 5..7);
    network.step = Some(step(4, 0));
    network.stays_in_budget(8, USUAL, 5..7);
}

#[test]
fn it_can_replay_steps_that_got_dearer_while_it_was_away() {
    let mut network = Network::unequal(Some(step(2, 0)));
    network.step = Some(step(6, 0));
    network.stays_in_budget(8, USUAL, 6..7);
}

#[test]
fn on_an_idle_chain_only_its_steps_show_that_it_is_slow() {
    Network::new([6, 6, 7, 7, 8, 8, 12], 0, Some(step(4, 0))).stays_in_budget(8, 0, 6..7);
}

#[test]
fn the_fast_side_of_a_split_does_not_take_itself_for_the_whole() {
    for waiting in [USUAL, 9 * USUAL] {
        Network::new([6, 6, 6, 10, 10, 11, 11], USUAL, Some(step(4, 0))).stays_in_budget(4, waiting, 3..7);
    }
}

#[test]
fn a_leader_that_has_just_started_takes_those_that_it_has_not_heard_for_slow() {
    let mut network = Network::unequal(Some(step(4, 0)));
    network.peers = no_memory();
    network.stays_in_budget(10, 9 * USUAL, 6..7);
}

#[test]
fn the_blocks_after_a_stall_leave_room_for_taking_in_its_backlog() {
    let mut network = Network::unequal(Some(step(4, 0)));
    let full = network.block(9 * USUAL, NOBODY).0;
    for ahead in 1..=4 {
        let mut machines = network.machines.clone();
        if ahead == 1 {
            network.peers.stall(network.height + 1);
        }
        let plan = network.block(9 * USUAL, NOBODY).0;
        machines[6].call_us = 6;
        let time = machines[6].run(plan, &|_| step(4, 0));
        match ahead {
            4 => assert!(plan.transactions > full.transactions * 95 / 100, "{plan:?} after {full:?}"),
            _ => assert!(time < BUDGET * 9 / 10, "{plan:?} took {time:?}"),
        }
    }
}

#[test]
fn a_dead_validator_costs_nothing_unless_it_was_among_the_slowest_and_then_not_for_long() {
    let steps = |slowness, dead: Range<usize>| {
        let mut network = Network::new(slowness, USUAL, Some(step(4, 0)));
        let alive = network.block(USUAL, NOBODY).0.steps;
        (alive, [(); MEMORY_BLOCKS + 1].map(|()| network.block(USUAL, dead.clone()).0.steps))
    };
    let (alive, after) = steps([6, 6, 7, 7, 8, 8, 12], 3..5);
    assert!(after.iter().all(|&steps| steps >= alive), "{after:?} after {alive}");
    let (alive, after) = steps([7; 7], 6..7);
    assert!(after[0] > alive * 2 / 3 && after[MEMORY_BLOCKS] >= alive, "{after:?} after {alive}");
}

#[test]
fn a_liar_gains_nothing_by_falling_silent() {
    let lie = Capacity { transactions: 0, floor: 0, beside_step: vec![u32::MAX, 0] };
    let mut network = Network::new([7; 7], USUAL, Some(step(4, 0)));
    let mut lying = Plan { steps: 0, transactions: 0 };
    for _ in 0..8 {
        let report = Report { height: network.height + 1, time_ms: 0, capacity: lie.clone() };
        (5..7).for_each(|liar| network.peers.hear(key(liar), report.clone()));
        lying = network.block(USUAL, 5..7).0;
    }
    let silent = network.block(USUAL, 5..7).0;
    assert!(lying.steps > 5 && silent == lying, "{silent:?} after {lying:?}");
}

#[test]
fn dead_validators_do_not_count_as_a_liars_accomplices() {
    let mut network = Network::new([7; 7], USUAL, Some(step(4, 0)));
    for _ in 0..8 {
        let capacity = Capacity { transactions: 0, floor: 0, beside_step: Vec::new() };
        let report = Report { height: network.height + 1, time_ms: 0, capacity };
        network.peers.hear(key(4), report);
        let plan = network.block(USUAL, 4..7).0;
        assert!(plan.transactions == USUAL && plan.steps >= 4, "{plan:?}");
    }
}

/// Its steps show a slowdown at once. Its calls show it only in the reports after two full blocks.
#[test]
fn a_validator_that_slows_down_is_heeded_though_its_reports_come_a_block_late() {
    let data = &|_| step(4, 0);
    for (waiting, unheeded) in [(USUAL, 0), (9 * USUAL, 2)] {
        let mut network = Network::new([7; 7], waiting, Some(step(4, 0)));
        network.machines[6].slowness = 13;
        network.block(waiting, NOBODY);
        for round in 0..6 {
            let mut late = network.machines[6].clone();
            let (plan, _) = network.block(waiting, 6..7);
            let capacity = late.pace.capacity(&late.sweep_ahead(data));
            network.peers.hear(key(6), Report { height: network.height, time_ms: 0, capacity });
            let time = late.run(plan, data);
            assert!(round < unheeded || time < BUDGET, "{round}: {plan:?} took {time:?}");
        }
    }
}
