//! Faults drawn from a seed. `SEEDS=FROM..TO` runs others than the default ones.

use crate::cluster::{Backup, Cluster, run};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::{ops::Range, time::Duration};

const BLOCK_TIME: Duration = Duration::from_secs(1);

/// Strikes at random moments, and then mends the links and starts every machine that is down.
pub async fn strike_and_heal(cluster: &Cluster, random: &mut ChaCha8Rng) {
    let mut backups = vec![Backup::default()];
    for _ in 0..24 {
        let longest_ms = [30, 1000, 8000][random.random_range(0..3)];
        cluster.sleep(Duration::from_millis(random.random_range(0..longest_ms))).await;
        strike(cluster, random, &mut backups).await;
    }
    cluster.sim.heal();
    cluster.start(
        (0..cluster.nodes.len())
            .filter(|&index| !cluster.nodes[index].machine.is_running())
            .collect::<Vec<_>>(),
    );
}

async fn strike(cluster: &Cluster, random: &mut ChaCha8Rng, backups: &mut Vec<Backup>) {
    let size = cluster.nodes.len();
    let (index, other) = (random.random_range(0..size), random.random_range(0..size));
    let stopped =
        || (0..size).filter(|&index| !cluster.nodes[index].machine.is_running()).collect::<Vec<_>>();
    match random.random_range(0..10) {
        0 => cluster.crash([index]).await,
        1 => {
            cluster.crash(0..size).await;
            cluster.start((0..size).filter(|_| random.random_bool(0.9)));
        }
        2 | 3 => cluster.start(stopped()),
        // Only node 0 ever loses its disk: more than f such nodes may stop the chain.
        4 => {
            cluster.crash([0]).await;
            cluster.nodes[0].restore(&backups[random.random_range(0..backups.len())]);
            cluster.start([0]);
        }
        5 => cluster.sim.cut(&cluster.nodes[index].machine, &cluster.nodes[other].machine),
        6 => {
            let (side, rest): (Vec<_>, Vec<_>) = (0..size).partition(|_| random.random_bool(0.5));
            cluster.partition(&side, &rest);
        }
        7 | 8 => cluster.sim.heal(),
        _ => cluster.nodes[index].behaviour.lock().work = Duration::from_millis(random.random_range(0..2500)),
    }
    backups.push(cluster.nodes[0].backup());
}

fn attack(seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let size = [4, 4, 5, 7][seed as usize % 4];
    run(seed, size, BLOCK_TIME, async |cluster| {
        cluster.sim.set_delay(Duration::from_millis(1)..=Duration::from_millis(random.random_range(2..200)));
        cluster.start(0..size);
        cluster.all_sign().await;
        strike_and_heal(cluster, &mut random).await;
        cluster.advance(3).await;
        cluster.all_sign().await;
    });
}

pub fn for_seeds(default: Range<u64>, test: fn(u64)) {
    let seeds = std::env::var("SEEDS").map_or(default, |seeds| {
        let (from, to) = seeds.split_once("..").expect("SEEDS=FROM..TO");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let failed: Vec<_> =
        seeds.into_par_iter().filter(|&seed| std::panic::catch_unwind(|| test(seed)).is_err()).collect();
    assert_eq!(failed, [0; 0], "these seeds failed");
}

#[test]
fn random_faults_cause_no_fork_no_double_vote_and_no_lasting_stall() {
    for_seeds(0..12, attack);
}

#[test]
fn a_damaged_byte_is_survived_or_cured_by_discarding_blocks() {
    for_seeds(0..12, |seed| {
        run(seed, 4, BLOCK_TIME, async |cluster| {
            cluster.start(0..4);
            cluster.advance(6).await;
            cluster.crash([0]).await;
            let mut backup = cluster.nodes[0].backup();
            backup.consensus.damage(seed);
            // Without its latest blocks, the node makes the library read them back.
            backup.ledger.truncate(seed as usize % 8);
            cluster.nodes[0].restore(&backup);
            let machine = &cluster.nodes[0].machine;
            machine.allow_panics(true);
            cluster.start([0]);
            cluster.advance(10).await;
            if !machine.is_running() {
                machine.allow_panics(false);
                cluster.nodes[0].behaviour.lock().discard = Some(stepwise_consensus::Discard::Blocks);
                cluster.start([0]);
            }
            cluster.advance(1).await;
            cluster.all_sign().await;
            cluster.crash([1]).await;
            cluster.advance(3).await;
        });
    });
}
