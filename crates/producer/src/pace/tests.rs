mod silence;

use super::{plan::MAX_LAG, *};

const BUDGET: Duration = Duration::from_secs(2);
const USUAL: u32 = 18_000;

/// The calls that the engine runs whatever the time.
const FIRST_BATCH: u32 = 4096;

/// A fresh model for two cores.
fn pace() -> Pace {
    Pace::new(&Params::for_devnet(3 * BUDGET, 2))
}

/// A validator whose true costs the policy does not know.
#[derive(Clone)]
struct Machine {
    pace: Pace,
    /// Multiplies every cost.
    slowness: u32,
    disk_mib_per_second: u64,
    /// What a call and its part of the roots take, before `slowness`.
    call_us: u64,
    /// What any commit takes.
    sync_ms: u64,
}

impl Machine {
    fn new(slowness: u32, disk_mib_per_second: u64) -> Self {
        Self { pace: pace(), slowness, disk_mib_per_second, call_us: 20, sync_ms: 5 }
    }

    fn feel(&self, step: Step) -> Step {
        Step { time: step.time * self.slowness, ..step }
    }

    fn sweep_ahead(&self, data: &dyn Fn(usize) -> Step) -> Vec<Step> {
        let mut done = Vec::new();
        while self.pace.wants_step(&done) {
            done.push(self.feel(data(done.len())));
        }
        done
    }

    fn execution(&self, transactions: u32) -> Duration {
        Duration::from_micros(3000 + self.call_us * u64::from(transactions)) * self.slowness
    }

    /// The part of the execution that comes before the roots.
    fn running(&self, transactions: u32) -> Duration {
        self.execution(transactions) * 6 / 10
    }

    /// Plans a block, and cuts it short at its deadline.
    fn lead(&self, reports: &[Capacity], waiting: u32, data: &dyn Fn(usize) -> Step) -> Plan {
        let (steps, is_enactment) = (&self.sweep_ahead(data), data(0).is_enactment);
        let turn = Turn { steps, is_enactment, waiting, reports, faults: 1, lag: 0 };
        let Orders { plan, deadline, .. } = self.pace.lead(&turn);
        let cut = (FIRST_BATCH..plan.transactions).step_by(16).find(|&run| self.running(run) >= deadline);
        Plan { transactions: cut.unwrap_or(plan.transactions), ..plan }
    }

    fn run(&mut self, plan: Plan, data: &dyn Fn(usize) -> Step) -> Duration {
        let steps: Vec<Step> = (0..plan.steps as usize).map(|index| self.feel(data(index))).collect();
        let sweep_bytes: u64 = steps.iter().map(|step| step.bytes).sum();
        let transactions = u64::from(plan.transactions);
        let execution = self.execution(plan.transactions);
        let written = sweep_bytes + 1500 * transactions;
        let commit = Duration::from_micros(1000 * self.sync_ms + written / self.disk_mib_per_second);
        self.pace.observe(Measured {
            transactions,
            signatures: None,
            execution,
            sweep_bytes,
            commit,
            is_enactment: data(0).is_enactment,
            running: Some(self.running(plan.transactions)),
            ..Measured::default()
        });
        steps.iter().map(|step| step.time).sum::<Duration>() + execution + commit
    }
}

fn step(ms: u64, mib: u64) -> Step {
    Step { time: Duration::from_millis(ms), bytes: mib << 20, ..Step::default() }
}

/// Runs one block that the first machine leads, and gives the slowest machine's time.
fn block(machines: &mut [Machine], waiting: u32, data: &dyn Fn(usize) -> Step) -> (Plan, Duration) {
    let reports: Vec<Capacity> =
        machines[1..].iter().map(|it| it.pace.capacity(&it.sweep_ahead(data))).collect();
    let plan = machines[0].lead(&reports, waiting, data);
    (plan, machines.iter_mut().map(|machine| machine.run(plan, data)).max().unwrap())
}

/// Four machines that have carried the usual traffic, and no sweep.
fn warm(last: Machine) -> Vec<Machine> {
    let mut machines = vec![Machine::new(1, last.disk_mib_per_second); 3];
    machines.push(last);
    for machine in &mut machines {
        for _ in 0..10 {
            machine.run(Plan { steps: 0, transactions: USUAL }, &|_| step(10, 0));
        }
    }
    machines
}

/// Machines that differ 2.5-fold, the fastest first. The usual traffic takes half the slowest one's budget.
fn unequal() -> Vec<Machine> {
    [2, 3, 4, 5].map(|slowness| Machine { call_us: 10, ..Machine::new(slowness, 400) }).into()
}

fn set_call_us(machines: &mut [Machine], call_us: u64) {
    machines.iter_mut().for_each(|machine| machine.call_us = call_us);
}

fn carry(machines: &mut [Machine], blocks: u32, data: &dyn Fn(usize) -> Step) -> (Plan, Duration) {
    (0..blocks).map(|_| block(machines, USUAL, data)).last().unwrap()
}

#[test]
fn block_h_keeps_the_budget_whatever_calls_cost_under_the_new_code() {
    for (leader, call_us) in (0..4).flat_map(|leader| (10..60).map(move |call_us| (leader, call_us))) {
        let mut machines = unequal();
        carry(&mut machines, 12, &|_| step(10, 0));
        machines.swap(0, leader);
        set_call_us(&mut machines, call_us);
        let (plan, time) = block(&mut machines, USUAL, &|_| Step { is_enactment: true, ..step(10, 0) });
        assert!(time < BUDGET * 9 / 10, "at {call_us} µs, {plan:?} took {time:?}");
        assert!(plan.transactions == USUAL || time > BUDGET * 4 / 10, "{plan:?} took only {time:?}");
        assert!(plan.transactions == USUAL || call_us > 11, "at {call_us} µs, {plan:?}");
    }
}

#[test]
fn blocks_grow_as_fast_as_calls_get_cheaper_after_block_h() {
    let mut machines = unequal();
    carry(&mut machines, 12, &|_| step(10, 0));
    set_call_us(&mut machines, 35);
    block(&mut machines, USUAL, &|_| Step { is_enactment: true, ..step(10, 0) });
    for call_us in [28, 23, 19, 16, 14, 13, 12, 12] {
        set_call_us(&mut machines, call_us);
        let (plan, time) = block(&mut machines, 9 * USUAL, &|_| step(10, 0));
        assert!(
            BUDGET * 55 / 100 < time && time < BUDGET * 8 / 10,
            "at {call_us} µs, {plan:?} took {time:?}"
        );
    }
}

#[test]
fn a_fast_leader_cuts_a_run_of_heavy_calls_short_for_its_slow_peers() {
    let mut machines = unequal();
    carry(&mut machines, 12, &|_| step(10, 0));
    set_call_us(&mut machines, 40);
    let (plan, time) = block(&mut machines, 2 * USUAL, &|_| step(10, 0));
    assert!(time < BUDGET, "{plan:?} took {time:?}");
}

#[test]
fn a_new_chain_does_not_take_the_sync_of_an_empty_block_for_the_cost_of_calls() {
    let mut machines = unequal();
    machines[3].sync_ms = 40;
    for _ in 0..5 {
        block(&mut machines, 0, &|_| step(10, 0));
    }
    let blocks = [(); 2].map(|()| block(&mut machines, 2 * USUAL, &|_| step(10, 0)));
    assert!(blocks[0].0.transactions > USUAL * 3 / 5 && blocks[1].0.transactions > USUAL, "{blocks:?}");
    assert!(blocks.iter().all(|(_, time)| *time < BUDGET * 8 / 10), "{blocks:?}");
}

#[test]
fn until_its_caches_are_warm_a_restarted_network_expects_dear_calls_even_after_an_empty_block() {
    for empty_blocks in [0, 1] {
        let mut machines = unequal();
        // The slowest takes 300 µs a call and the leader 60, so its deadline comes too late.
        (machines[0].call_us, machines[3].call_us) = (30, 60);
        machines.iter_mut().for_each(|machine| machine.pace.set_cold(true));
        for _ in 0..empty_blocks {
            block(&mut machines, 0, &|_| step(10, 0));
        }
        let (plan, time) = block(&mut machines, 9 * USUAL, &|_| step(10, 0));
        assert!(plan.transactions > FIRST_BATCH && time < BUDGET, "{plan:?} took {time:?}");
    }
}

#[test]
fn a_restarted_node_warms_its_caches_before_a_block_that_was_sized_for_warm_ones() {
    let mut restarted = vec![Machine::new(4, 100); 4];
    restarted.iter_mut().for_each(|machine| machine.pace.set_cold(true));
    let mut pace = restarted[3].pace.clone();
    let cold = block(&mut restarted, 9 * USUAL, &|_| step(10, 0)).0.transactions;
    assert!(pace.needs_warmth(USUAL as usize) && !pace.needs_warmth(cold as usize));
    pace.set_cold(false);
    assert!(!pace.needs_warmth(USUAL as usize));
}

#[test]
fn the_slowest_machine_may_take_half_as_long_again_over_its_calls_and_a_third_in_a_full_block() {
    for (call_us, waiting, slow_us) in [(6, USUAL, 9), (10, USUAL, 15), (9, 9 * USUAL, 12)] {
        let mut machines = unequal();
        set_call_us(&mut machines, call_us);
        for _ in 0..12 {
            block(&mut machines, waiting, &|_| step(5, 0));
        }
        machines[3].call_us = slow_us;
        let (plan, time) = block(&mut machines, waiting, &|_| step(5, 0));
        assert!(time < BUDGET, "at {call_us} µs, {plan:?} took {time:?}");
    }
}

#[test]
fn settles_near_three_quarters_of_the_budget() {
    let mut machines = warm(Machine::new(1, 400));
    let times: Vec<Duration> = (0..20).map(|_| block(&mut machines, USUAL, &|_| step(30, 1)).1).collect();
    assert!(times.iter().all(|&time| time < BUDGET * 8 / 10), "{times:?}");
    assert!(times[2..].iter().all(|&time| time > BUDGET * 65 / 100), "{times:?}");
}

#[test]
fn holds_the_budget_when_the_data_changes_in_mid_block() {
    for harder in [step(600, 1), step(30, 20)] {
        let mut machines = warm(Machine::new(1, 100));
        for _ in 0..10 {
            block(&mut machines, USUAL, &|_| step(30, 1));
        }
        for first_hard in [7, 0, 0, 0] {
            let (plan, time) =
                block(&mut machines, USUAL, &|index| if index < first_hard { step(30, 1) } else { harder });
            assert!(time < BUDGET && plan.steps >= 1, "{plan:?} took {time:?}");
        }
    }
}

#[test]
fn does_not_trust_an_unmeasured_disk() {
    let mut machines = vec![Machine::new(1, 30); 4];
    for _ in 0..10 {
        let (plan, time) = block(&mut machines, 0, &|_| step(10, 4));
        assert!(time < BUDGET, "{plan:?} took {time:?}");
    }
}

#[test]
fn the_backlog_after_a_restart_waits_until_one_block_has_been_timed() {
    let mut machines = vec![Machine::new(4, 100); 4];
    let blocks: Vec<_> = (0..4).map(|_| block(&mut machines, 4 * USUAL, &|_| step(30, 1))).collect();
    assert!(blocks.iter().all(|(_, time)| *time < BUDGET), "{blocks:?}");
    assert!(blocks[1].0.transactions > blocks[0].0.transactions * 5 / 2, "{blocks:?}");
}

#[test]
fn one_small_block_on_cold_caches_does_not_hold_back_the_next_ones() {
    let mut machines = vec![Machine::new(8, 400); 4];
    block(&mut machines, 1400, &|_| step(3, 0));
    machines.iter_mut().for_each(|machine| machine.slowness = 1);
    let sizes: Vec<u32> =
        (0..3).map(|_| block(&mut machines, 9 * USUAL, &|_| step(30, 1)).0.transactions).collect();
    assert!(sizes[1] > 2 * USUAL, "{sizes:?}");
}

#[test]
fn empty_blocks_do_not_show_that_transactions_are_free() {
    let mut machines = vec![Machine::new(1, 400); 4];
    for _ in 0..10 {
        machines.iter_mut().for_each(|machine| machine.pace.observe(Measured::default()));
    }
    let (plan, time) = block(&mut machines, 50 * USUAL, &|_| step(30, 1));
    assert!(plan.transactions > USUAL * 9 / 10 && time < BUDGET, "{plan:?} took {time:?}");
}

#[test]
fn a_pause_inside_one_block_costs_the_sweep_part_of_one_block() {
    let mut machines = warm(Machine::new(1, 400));
    let usual = (0..8).map(|_| block(&mut machines, USUAL, &|_| step(30, 1)).0.steps).last().unwrap();
    let execution = Duration::from_secs(45);
    machines[3].pace.observe(Measured { transactions: USUAL.into(), execution, ..Measured::default() });
    let steps: Vec<u32> = (0..2).map(|_| block(&mut machines, USUAL, &|_| step(30, 1)).0.steps).collect();
    assert!(steps[0] > usual / 2 && steps[1] + 1 >= usual, "{steps:?} after {usual}");
}

#[test]
fn a_heavy_conversion_on_access_takes_its_time_and_weight_from_the_sweep_from_the_first_block() {
    let mut pace = warm(Machine::new(1, 400)).remove(0).pace;
    let lead = |pace: &Pace, is_enactment| {
        let steps = &[Step { is_enactment, ..step(30, 0) }; 60];
        pace.lead(&Turn { steps, is_enactment, waiting: USUAL, reports: &[], faults: 1, lag: 0 })
    };
    let usual = lead(&pace, false).plan.steps;
    assert_eq!(lead(&pace, true).plan, Plan { steps: 3, transactions: USUAL });
    let (execution, weight) = (Duration::from_millis(900), u64::from(USUAL) * 300_000);
    pace.observe(Measured {
        transactions: USUAL.into(),
        execution,
        weight,
        is_enactment: true,
        ..Measured::default()
    });
    let next = lead(&pace, false);
    assert!(next.plan.steps < usual - 9 && next.weight > weight, "{next:?} after {usual}");
}

#[test]
fn a_slow_machine_gives_the_sweep_what_the_margin_on_its_calls_leaves() {
    let mut machines = vec![Machine::new(3, 400); 4];
    let blocks = [(); 20].map(|()| block(&mut machines, USUAL, &|_| step(10, 0)));
    assert!(blocks[19].0.steps >= 10 && blocks.iter().all(|(_, time)| *time < BUDGET * 8 / 10), "{blocks:?}");
    let (plan, time) = block(&mut machines, 2 * USUAL, &|_| step(10, 0));
    assert!(plan.steps == 3 && time < BUDGET * 8 / 10, "{plan:?} took {time:?}");
}

#[test]
fn blocks_grow_as_fast_as_caches_warm() {
    let mut machines = vec![Machine::new(1, 400); 4];
    let sizes = [9, 6, 4, 2, 1, 1].map(|slowness| {
        machines.iter_mut().for_each(|machine| machine.slowness = slowness);
        block(&mut machines, 9 * USUAL, &|_| step(3, 0)).0.transactions
    });
    assert!(sizes.is_sorted_by(|a, b| b * 4 > a * 5) && sizes[5] > 2 * USUAL, "{sizes:?}");
}

#[test]
fn a_burst_takes_its_time_from_the_sweep() {
    let mut machines = warm(Machine::new(1, 400));
    let usual = (0..5).map(|_| block(&mut machines, USUAL, &|_| step(30, 1)).0).last().unwrap();
    let (plan, time) = block(&mut machines, 2 * USUAL, &|_| step(30, 1));
    assert_eq!(plan.transactions, 2 * USUAL);
    assert!(plan.steps < usual.steps && time < BUDGET * 8 / 10, "{plan:?} took {time:?}");
}

#[test]
fn a_backlog_stays_in_budget_on_machines_that_are_a_third_slower_now_and_then() {
    let mut machines = vec![Machine::new(3, 400); 4];
    let mut slowly = |waiting, slowness| {
        machines.iter_mut().for_each(|machine| machine.slowness = slowness);
        block(&mut machines, waiting, &|_| step(5, 0))
    };
    for slowness in [3, 3, 4, 3, 4, 3] {
        slowly(USUAL / 2, slowness);
    }
    let (plan, time) = slowly(4 * USUAL, 4);
    assert!(plan.transactions > USUAL * 3 / 4 && time < BUDGET, "{plan:?} took {time:?}");
}

#[test]
fn a_few_calm_blocks_do_not_make_an_unsteady_machine_trusted() {
    let mut machines = warm(Machine::new(1, 400));
    for call_us in [[22, 30]; 12].into_iter().flatten().chain([22; 8]).chain([34]) {
        machines[3].call_us = call_us;
        let (plan, time) = block(&mut machines, 50 * USUAL, &|_| step(30, 1));
        assert!(time < BUDGET, "{plan:?} took {time:?}");
    }
    machines[3].call_us = 22;
    let (plan, time) = (0..20).map(|_| block(&mut machines, 50 * USUAL, &|_| step(30, 1))).last().unwrap();
    assert!(time > BUDGET * 7 / 10, "once it is steady, {plan:?} took {time:?}");
}

#[test]
fn full_blocks_leave_room_for_a_machine_that_is_often_half_as_fast() {
    let mut machines = warm(Machine::new(1, 400));
    for height in 0..30 {
        machines[3].slowness = if height % 2 == 0 { 2 } else { 1 };
        let (plan, time) = block(&mut machines, 50 * USUAL, &|_| step(30, 1));
        assert!(height < 4 || time < BUDGET, "{plan:?} took {time:?}");
    }
}

#[test]
fn one_stalled_commit_does_not_cut_the_usual_traffic() {
    let mut machines = warm(Machine::new(1, 400));
    let commit = Duration::from_secs(5);
    machines[0].pace.observe(Measured { transactions: USUAL.into(), commit, ..Measured::default() });
    for _ in 0..10 {
        assert_eq!(block(&mut machines, USUAL, &|_| step(30, 1)).0.transactions, USUAL);
    }
}

#[test]
fn an_overload_is_cut_and_leaves_the_floor() {
    let mut machines = warm(Machine::new(1, 400));
    for _ in 0..10 {
        let (plan, time) = block(&mut machines, 50 * USUAL, &|_| step(30, 1));
        assert!(plan.transactions > 2 * USUAL && time < BUDGET, "{plan:?} took {time:?}");
        assert!((2..=3).contains(&plan.steps), "{plan:?} is not a twentieth of the budget");
    }
}

#[test]
fn steps_that_payments_wait_for_get_nearly_half_the_budget_of_a_full_block() {
    let mut machines = warm(Machine::new(1, 400));
    for _ in 0..10 {
        let (plan, time) = block(&mut machines, 50 * USUAL, &|_| Step { is_awaited: true, ..step(30, 0) });
        assert!(plan.steps == 30 && plan.transactions > USUAL * 13 / 10, "{plan:?}");
        assert!(time < BUDGET * 8 / 10, "{plan:?} took {time:?}");
    }
}

#[test]
fn calls_get_the_time_that_awaited_steps_leave_on_a_machine_that_could_take_more_of_those() {
    let mut machines = warm(Machine::new(1, 400));
    let awaited = |ms| move |_| Step { is_awaited: true, ..step(ms, 0) };
    // One is slow at steps, and another at calls.
    let slow_steps = machines[1].pace.capacity(&machines[1].sweep_ahead(&awaited(50)));
    machines[3].call_us = 35;
    machines.iter_mut().for_each(|it| _ = it.run(Plan { steps: 0, transactions: USUAL }, &awaited(0)));
    for _ in 0..8 {
        let slow_calls = machines[3].pace.capacity(&machines[3].sweep_ahead(&awaited(25)));
        let plan = machines[0].lead(&[slow_steps.clone(), slow_calls], 9 * USUAL, &awaited(25));
        let time = machines[3].run(plan, &awaited(25));
        assert!(
            plan.steps == 18 && BUDGET * 6 / 10 < time && time < BUDGET * 95 / 100,
            "{plan:?} took {time:?}"
        );
    }
    let slow_calls = machines[3].pace.capacity(&machines[3].sweep_ahead(&awaited(25)));
    let plan = machines[0].lead(&[slow_steps, slow_calls.clone()], 9 * USUAL, &awaited(25));
    assert!(plan.transactions > slow_calls.transactions * 5 / 4, "{plan:?}");
}

#[test]
fn a_validator_half_as_fast_stays_in_budget() {
    let mut machines = warm(Machine::new(2, 400));
    for _ in 0..10 {
        let (plan, time) = block(&mut machines, USUAL, &|_| step(30, 1));
        assert!(time < BUDGET, "{plan:?} took {time:?}");
    }
}

#[test]
fn a_validator_half_as_fast_stays_in_budget_when_transactions_take_most_of_its_time() {
    let mut machines = warm(Machine::new(2, 400));
    for _ in 0..10 {
        let (plan, time) = block(&mut machines, 30_000, &|_| step(30, 1));
        assert!(plan.transactions == 30_000 && time < BUDGET * 85 / 100, "{plan:?} took {time:?}");
    }
}

/// The quarter of the steps that liars must leave comes on top of a block that is nearly full for this machine,
/// but not of a full one.
#[test]
fn a_validator_half_as_fast_stays_in_budget_at_every_load() {
    for (step, waiting) in [step(10, 0), step(30, 1), step(100, 1), Step { is_awaited: true, ..step(30, 1) }]
        .into_iter()
        .flat_map(|step| (0..4 * USUAL).step_by(3000).map(move |waiting| (step, waiting)))
    {
        let mut machines = warm(Machine::new(2, 400));
        for height in 0..10 {
            let (plan, time) = block(&mut machines, waiting, &|_| step);
            // In the first, the faster machines' floor of awaited steps is short, since their disks are unproven.
            let when_full = if step.is_awaited && height == 0 { 90 } else { 81 };
            let percent = if plan.transactions < waiting { when_full } else { 93 };
            assert!(
                plan.steps > 0 && time < BUDGET * percent / 100,
                "{step:?}, {waiting}: {plan:?} took {time:?}"
            );
        }
    }
}

#[test]
fn liars_count_only_as_a_machine_half_as_fast() {
    let honest = Capacity { transactions: 1000, floor: 1, beside_step: vec![1000; 40] };
    let low = Capacity { transactions: 0, floor: 0, beside_step: Vec::new() };
    let high = Capacity { transactions: u32::MAX, floor: u32::MAX, beside_step: vec![u32::MAX; MAX_STEPS] };
    let plan = |peers: &[Capacity]| honest.plan(peers, 1, 5000, 0);
    assert_eq!(plan(&[low.clone(), honest.clone(), honest.clone()]), Plan { steps: 20, transactions: 500 });
    assert_eq!(plan(&[low]), Plan { steps: 20, transactions: 500 });
    assert_eq!(plan(&[high.clone(), high.clone(), high]), Plan { steps: 40, transactions: 1000 });
    // They leave a quarter when the transactions take nearly all the time that they may.
    let peers =
        [honest.clone(), honest.clone(), Capacity { transactions: 1000, floor: 0, beside_step: vec![] }];
    assert_eq!(honest.plan(&peers, 1, 1000, 0), Plan { steps: 10, transactions: 1000 });
}

#[test]
fn lagging_finality_shrinks_the_sweep() {
    let own = Capacity { transactions: 1000, floor: 1, beside_step: vec![1000; 40] };
    let steps: Vec<u32> = (0..=MAX_LAG).map(|lag| own.plan(&[], 1, 10, lag).steps).collect();
    assert_eq!(steps, [40, 40, 20, 10, 5, 2, 1, 1, 0]);
}

/// Every block's steps and every validator's time, where the slowest machine takes twice as long as the
/// fastest, and each part of each block swings twofold at random.
fn crowd(validators: u64, transactions_ms: u64) -> (Vec<u32>, Vec<Duration>) {
    let mut draws = (0u64..).map(|draw| u32::from(stepwise_types::Hash::of(&draw.to_le_bytes()).0[0]));
    let mut noisy = |machine: u64, ms: u64| {
        let percent = 70 + draws.by_ref().take(2).sum::<u32>() * 70 / 510;
        Duration::from_millis(ms) * (validators + machine) as u32 / validators as u32 * percent / 100
    };
    let mut paces = vec![pace(); validators as usize];
    let (mut steps, mut times) = (Vec::new(), Vec::new());
    for height in 0..40 {
        let own: Vec<Step> =
            (0..validators).map(|it| Step { time: noisy(it, 15), ..Step::default() }).collect();
        let reports: Vec<_> =
            paces.iter().zip(&own).map(|(pace, &step)| pace.capacity(&[step; 96])).collect();
        let plan = reports[height].plan(&reports, reports.len() / 3, USUAL, 0);
        for ((machine, pace), step) in (0..).zip(&mut paces).zip(&own) {
            let (execution, commit) =
                (noisy(machine, transactions_ms * 3 / 4), noisy(machine, transactions_ms / 4));
            pace.observe(Measured { transactions: USUAL.into(), execution, commit, ..Measured::default() });
            times.extend((height >= 10).then_some(step.time * plan.steps + execution + commit));
        }
        steps.extend((height >= 10).then_some(plan.steps));
    }
    steps.sort_unstable();
    times.sort_unstable();
    (steps, times)
}

#[test]
fn the_lowest_of_many_noisy_reports_keeps_the_budget_and_stays_off_the_floor() {
    for validators in [60, 1000] {
        for (transactions_ms, least_steps, p99_ms) in [(200, 20, 1500), (350, 15, 1600), (500, 8, 1600)] {
            let (steps, times) = crowd(validators, transactions_ms);
            let (p99, most) = (times[times.len() * 99 / 100], times[times.len() - 1]);
            let summary =
                format!("{validators}, {transactions_ms} ms: {steps:?}, p99 {p99:?}, at most {most:?}");
            println!("{summary}");
            assert!(steps[0] >= least_steps && p99.as_millis() < p99_ms && most < BUDGET, "{summary}");
        }
    }
}
