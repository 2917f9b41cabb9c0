//! Random histories of upgrades, repairs, pauses and returns, each checked against the model after every block.

use super::*;
use rand::{RngExt, SeedableRng, rngs::SmallRng};

/// A follower that `keeps` its work is a node's: it starts at the upload, and goes on after a restart.
fn play(seed: u64, keeps: bool) {
    let (random, mut run) =
        (&mut SmallRng::seed_from_u64(seed), Run::new(&[BY_OWNER, POSITION][..(seed % 3) as usize]));
    let stager = |run: &Run| match keeps {
        true => Stager::keeping(run.chain.store.clone(), &run.chain.state, None),
        false => Stager::new(run.chain.store.clone()),
    };
    run.stager = stager(&run);
    for _ in 0..100 {
        let system = run.chain.state.system().clone();
        let is_migrating = system.open_migration().is_some();
        match random.random_range(0..40) {
            0..8 if system.pending.is_none()
                && run.model.definers.len() < 4 + 9 * usize::from(!is_migrating) =>
            {
                let (module, mode) = run.model.any_upgrade(is_migrating, random);
                run.propose(&module, mode).unwrap();
            }
            8 => drop(run.govern(Action::Pause)),
            9..18 if run.chain.phase() == Phase::Paused => drop(run.govern(Action::Resume)),
            18 => drop(
                run.govern(Action::Pace(Ceiling { items: Some(random.random_range(20..90)), steps: None })),
            ),
            19 if system.pending.is_none() && run.model.is_provisional => {
                assert_eq!(run.govern(Action::Confirm(system.provisional().unwrap().enacted_at)), None);
                run.model.is_provisional = false;
            }
            20 => {
                run.chain.disk.crash(seed);
                run.chain.restart();
                run.stager = stager(&run);
            }
            _ => {}
        }
        if keeps {
            run.chain.state.compile_ahead().unwrap();
        }
        (0..random.random_range(0..if keeps { 40 } else { 5 }))
            .for_each(|_| _ = run.stager.work(&run.chain.state, &|| ()).unwrap());
        // Only a large block runs on several threads.
        let count = if random.random_ratio(1, if is_migrating { 30 } else { 6 }) { 80 } else { 4 };
        let calls = Vec::from_iter((0..count).map(|_| run.model.any_call(random)));
        run.block(random.random_range(0..4), &calls);
    }
    run.govern(Action::Resume);
    if run.sweep() == Phase::NeedsRepair {
        run.enact(&run.model.repair(), Mode::Final);
    }
    assert!(matches!(run.sweep(), Phase::Finished | Phase::None));
    run.chain.store.audit().unwrap();
}

#[test]
fn every_history_means_what_the_model_does() {
    let seeds = std::env::var("HISTORIES").map_or(24, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        play(seed, false);
    }
}

#[test]
fn so_does_every_history_whose_registers_are_counted_before_h() {
    let seeds = std::env::var("HISTORIES").map_or(5, |count| count.parse().unwrap());
    for seed in 100..100 + seeds {
        println!("seed {seed}");
        play(seed, true);
    }
}
