//! The families of scenarios that are drawn from a seed.

use super::{Character, Costs, Scenario, Witnesses, pick};
use crate::{Fault, Migration, Workload, check, modules};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use stepwise_chain::Retention;
use stepwise_types::{Params, faults, governance::Ceiling};

impl Scenario {
    /// Ten clients and an upgrade, under ordinary faults. At most f validators lie or lose data.
    pub fn migration(seed: u64) -> Self {
        let random = &mut generator(seed, 0);
        let founders = pick(random, &[4, 4, 4, 4, 4, 5, 6, 7, 7]);
        let block_time = Duration::from_millis(pick(random, &[1000, 1000, 2000]));
        // Large memos make a state of several chunks.
        let longest_memo = if random.random_ratio(1, 10) { 16_000 } else { 200 };
        let ceiling = match longest_memo < 1000 && random.random() {
            true => Ceiling { steps: Some(random.random_range(2..5)), items: None },
            false => Ceiling { steps: None, items: Some(random.random_range(15..40)) },
        };
        let short_history = Retention { max_bytes: 4096, min_blocks: random.random_range(2..12) };
        let faults = some_of(random, &Fault::ORDINARY, 3);
        let cast = draw_cast(random, founders);
        let params =
            Params { step_weight: random.random_range(8_000..16_000), ..Params::for_devnet(block_time, 1) };
        let mut scenario = Self {
            seed,
            founders,
            costs: Costs::draw(seed, &params, cast.len()),
            cast,
            witnesses: Witnesses::Remote,
            params,
            retention: if random.random_ratio(2, 3) { short_history } else { Retention::default() },
            longest_delay: Duration::from_millis(pick(random, &[2, 20, 120])),
            work_time: Duration::from_millis(pick(random, &[0, 2, 30])),
            accounts: random.random_range(20..80),
            giant_holds: random.random_range(150..300),
            longest_memo,
            workloads: vec![
                Workload::Upgrade(Migration {
                    // A late upgrade falls where the window of remembered transactions starts to slide.
                    from: if random.random_ratio(1, 20) { 100 } else { random.random_range(0..8) },
                    folds: seed % 5 % 2 == 1,
                    ceiling,
                    faulty_runtime: random
                        .random_ratio(1, 4)
                        .then(|| random.random_range(0..modules::FAULTY)),
                    repairs_early: random.random(),
                    pauses: random.random_ratio(1, 8),
                }),
                Workload::Payments { clients: 10 },
            ],
            spacing_blocks: 8,
            faults,
            first_fault: None,
            stays_within_f: false,
            has_idle_liars: false,
            longest_calm: block_time * pick(random, &[3, 8, 20]),
            longest_fault: Duration::MAX,
            longest_storm: 300 * block_time,
            restored_for: Duration::from_secs(20),
            checkers: check::ALL.to_vec(),
        };
        scenario.longest_storm += block_time * scenario.upgrade().map_or(0, |upgrade| upgrade.from as u32);
        scenario
    }

    /// Provisional upgrades and returns, with repairs, pauses and a change of roster, under the faults of [`Self::migration`].
    pub fn way_back(seed: u64) -> Self {
        let (random, mut scenario) = (&mut generator(seed, 41), Self::migration(seed));
        let ceiling = Ceiling { steps: None, items: Some(random.random_range(15..40)) };
        scenario.cast.splice(scenario.founders..scenario.founders, [Character::Steady; 2]);
        scenario.costs = Costs::draw(seed, &scenario.params, scenario.cast.len());
        (scenario.accounts, scenario.giant_holds) =
            (random.random_range(12..30), random.random_range(60..120));
        scenario.longest_storm = 400 * scenario.params.block_time();
        scenario.workloads = vec![
            Workload::Returns { count: pick(random, &[1, 1, 2]), ceiling, first: None },
            Workload::Roster { changes: pick(random, &[0, 1]) },
            Workload::Payments { clients: 5 },
            Workload::OddAmounts,
        ];
        scenario
    }

    /// The block time changes before, in and after the migration of [`Self::migration`], and a client replays
    /// long-lived transactions throughout.
    pub fn block_times(seed: u64) -> Self {
        let mut scenario = Self::migration(seed);
        scenario.workloads.extend([Workload::BlockTimes { changes: 3 }, Workload::LongLives]);
        scenario
    }

    /// Holds that expire across three upgrades, with a change of roster, under the faults of [`Self::migration`].
    pub fn schedules(seed: u64) -> Self {
        let (random, usual) = (&mut generator(seed, 42), Self::way_back(seed));
        Self {
            workloads: vec![
                Workload::Schedules(Ceiling { steps: None, items: Some(random.random_range(8..30)) }),
                Workload::Roster { changes: pick(random, &[0, 1]) },
                Workload::Payments { clients: 4 },
                Workload::ExpiringHolds,
            ],
            ..usual
        }
    }

    /// The same, with merges and new numbers under the last layout.
    pub fn jobs(seed: u64) -> Self {
        let mut scenario = Self::schedules(seed);
        scenario.workloads.push(Workload::Merges);
        scenario
    }

    /// Every feature in one run: a return, a fold, registers and scheduled calls, while keys, the block time and the
    /// roster change. A third of the seeds add disasters to the ordinary faults.
    pub fn features(seed: u64) -> Self {
        let (random, mut scenario) = (&mut generator(seed, 47), Self::way_back(seed));
        let ceiling = Ceiling { steps: None, items: Some(random.random_range(15..40)) };
        scenario.workloads = vec![
            Workload::Returns { count: 1, ceiling, first: None },
            Workload::Schedules(ceiling),
            Workload::BlockTimes { changes: 2 },
            Workload::Roster { changes: 1 },
            Workload::Payments { clients: 3 },
            Workload::OddAmounts,
            Workload::ExpiringHolds,
            Workload::Keys,
            Workload::LongLives,
            Workload::Seals,
        ];
        (scenario.spacing_blocks, scenario.longest_storm) = (100, 1500 * scenario.params.block_time());
        if random.random_ratio(1, 3) {
            scenario
                .playing(&[Character::Steady])
                .into_iter()
                .for_each(|it| scenario.cast[it] = Character::Frail);
            scenario.witnesses = pick(random, &[Witnesses::Local, Witnesses::Remote, Witnesses::Mixed]);
            scenario.faults.extend(some_of(random, &Fault::DISASTERS, 1));
        }
        scenario
    }

    /// A long migration that only staging limits, while up to f validators restart, stall, flap, come back empty or lie.
    pub fn churn(seed: u64) -> Self {
        let (random, usual) = (&mut generator(seed, 10), Self::migration(seed));
        let (founders, block_time) = (pick(random, &[4, 7, 7]), usual.params.block_time());
        let mut cast = vec![Character::Frail; founders];
        cast[..random.random_range(0..=faults(founders))].fill(Character::Liar);
        let upgrade = Migration { folds: random.random_ratio(1, 3), ..Migration::default() };
        Self {
            founders,
            costs: Costs::draw(seed, &usual.params, founders).with_step(block_time / pick(random, &[12, 24])),
            cast,
            workloads: vec![Workload::Upgrade(upgrade), Workload::Payments { clients: 3 }],
            faults: some_of(
                random,
                &[Fault::Kill, Fault::Pause, Fault::Flap, Fault::Wipe, Fault::Isolation],
                1,
            ),
            stays_within_f: true,
            has_idle_liars: random.random(),
            longest_calm: block_time * pick(random, &[3, 8]),
            accounts: 600,
            giant_holds: 1200,
            longest_memo: 20,
            ..usual
        }
    }

    /// [`Self::migration`] or [`Self::disasters`], while members' keys change.
    pub fn keys(seed: u64) -> Self {
        let mut scenario = if seed.is_multiple_of(2) { Self::migration(seed) } else { Self::disasters(seed) };
        scenario.workloads.extend([Workload::Keys, Workload::LongLives]);
        scenario
    }

    /// Banks send files again and again, amid [`Self::migration`], [`Self::disasters`] or [`Self::way_back`].
    pub fn envelopes(seed: u64) -> Self {
        let mut scenario =
            [Self::migration, Self::disasters, Self::migration, Self::way_back][seed as usize % 4](seed);
        for workload in &mut scenario.workloads {
            if let Workload::Payments { clients } = workload {
                *clients = 2;
            }
        }
        scenario.workloads.extend([Workload::Envelopes; 2]);
        scenario.workloads.extend((seed % 8 < 4).then_some(Workload::Keys));
        scenario
    }

    /// [`Self::jobs`] or [`Self::envelopes`] on a ledger that starts within the page cache and outgrows it, is beyond it
    /// with some parts that are still cached, or has none cached.
    pub fn beyond_cache(seed: u64) -> Self {
        let mut scenario = if seed.is_multiple_of(2) { Self::jobs(seed) } else { Self::envelopes(seed / 2) };
        // The first module and its ledger have under 200 KiB, and each upload adds as much.
        scenario.params.cached_bytes = Some([256 << 10, 32 << 10, 0][seed as usize % 3]);
        scenario
    }

    /// A small ledger whose roster changes, while any number of validators lose their memory and their disks.
    pub fn disasters(seed: u64) -> Self {
        let (random, usual) = (&mut generator(seed, 1), Self::migration(seed));
        let (founders, changes) = (pick(random, &[4, 4, 4, 4, 4, 4, 5, 7]), pick(random, &[0, 1, 1, 2]));
        let mut cast = vec![Character::Frail; founders + 2 * changes];
        if random.random_ratio(1, 6) {
            cast[0] = Character::Liar;
            cast.push(Character::Twin);
        }
        cast.extend(random.random_ratio(1, 3).then_some(Character::Follower));
        let ordinary = [
            Fault::Kill,
            Fault::PowerCut,
            Fault::Blackout,
            Fault::Rollback,
            Fault::Wipe,
            Fault::FlippedBytes,
            Fault::FlippedVoteByte,
            Fault::Partition,
            Fault::Isolation,
            Fault::Pause,
            Fault::Twins,
        ];
        let mut faults = some_of(random, &ordinary, 0);
        faults.truncate(4);
        faults.extend(some_of(random, &Fault::DISASTERS, 2));
        Self {
            founders,
            cast,
            witnesses: pick(
                random,
                &[Witnesses::Local, Witnesses::Local, Witnesses::Remote, Witnesses::Mixed],
            ),
            workloads: vec![
                Workload::Blocks(24),
                Workload::Roster { changes },
                Workload::Payments { clients: 2 },
                Workload::Seals,
            ],
            faults,
            longest_calm: usual.params.block_time() * pick(random, &[4, 10]),
            accounts: 8,
            giant_holds: 4,
            longest_memo: 20,
            ..usual
        }
    }

    /// A migration beside a Byzantine validator, an overload, a change of roster and disasters.
    pub fn everything(seed: u64) -> Self {
        let (random, mut scenario) = (&mut generator(seed, 2), Self::migration(seed));
        scenario.cast = vec![Character::Frail; scenario.founders + 2];
        scenario.cast[0] = Character::Liar;
        scenario.cast.extend([Character::Twin, Character::Follower]);
        scenario.witnesses = pick(random, &[Witnesses::Local, Witnesses::Remote, Witnesses::Mixed]);
        // Small blocks are cheap to fill.
        scenario.params.block_weight = 3_000_000;
        scenario.workloads.extend([Workload::Overload, Workload::Roster { changes: 1 }, Workload::Seals]);
        scenario.faults.extend(some_of(random, &Fault::DISASTERS, 1));
        scenario
    }
}

/// Each family draws from its own stream, so that a change to one leaves the others' seeds alone.
fn generator(seed: u64, family: u64) -> ChaCha8Rng {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(family);
    random
}

fn some_of(random: &mut ChaCha8Rng, faults: &[Fault], fewest: usize) -> Vec<Fault> {
    let mut faults = faults.to_vec();
    faults.shuffle(random);
    faults.truncate(random.random_range(fewest..=faults.len()));
    faults
}

fn draw_cast(random: &mut ChaCha8Rng, validators: usize) -> Vec<Character> {
    let mut cast = vec![Character::Steady; validators];
    for part in &mut cast[..faults(validators)] {
        *part = pick(random, &[Character::Frail, Character::Liar]);
    }
    cast.extend(cast.contains(&Character::Liar).then_some(Character::Twin));
    cast.extend(random.random_ratio(1, 3).then_some(Character::Follower));
    cast
}
