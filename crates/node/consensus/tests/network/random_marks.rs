//! Reboots, images, moves and failing witnesses, drawn from a seed and on any number of validators. Operators vouch only
//! truthfully. `SEEDS=FROM..TO` runs others than the default ones.

use crate::{
    cluster::{Backup, Cluster, run},
    random_faults::for_seeds,
    terms::schedule,
};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use stepwise_consensus::Wait;
use stepwise_signer::Mark;
use stepwise_types::quorum;

const SECOND: Duration = Duration::from_secs(1);

/// What one validator's operator keeps and knows.
#[derive(Clone, Default)]
struct Operator {
    image: Backup,
    /// A machine that the validator has left, and that still runs.
    left_behind: Option<(Backup, Option<Mark>)>,
    /// Whether the home may not be the latest.
    is_old: bool,
}

impl Operator {
    async fn vouch(&mut self, cluster: &Cluster, index: usize) {
        if !self.is_old {
            self.left_behind = None;
            cluster.vouch([index]).await;
        }
    }

    async fn strike(&mut self, cluster: &Cluster, index: usize, fault: u32) {
        let node = &cluster.nodes[index];
        match fault {
            0 | 1 => return self.image = node.backup(),
            2..=5 => return self.vouch(cluster, index).await,
            6 => return node.behaviour.lock().is_witness_down = true,
            7 => return node.witness.set(None),
            _ => cluster.crash([index]).await,
        }
        match fault {
            8 => node.witness.set(None),
            9 | 10 => {
                node.restore(&self.image);
                node.witness.set(node.witness.get().filter(|_| fault == 9));
                self.is_old = true;
            }
            11..=14 => {
                let other =
                    self.left_behind.replace((node.backup(), node.witness.get())).filter(|_| fault > 12);
                node.witness.set(other.as_ref().and_then(|(_, mark)| mark.clone()));
                other.iter().for_each(|(home, _)| node.restore(home));
                self.is_old |= other.is_some();
            }
            _ => {}
        }
    }
}

/// A node ends its run once it finds its witness empty.
async fn start_stopped(cluster: &Cluster, mut is_wanted: impl FnMut() -> bool) {
    for (index, node) in cluster.nodes.iter().enumerate().filter(|_| is_wanted()) {
        let has_ended = node.status().is_some_and(|status| status.wait == Some(Wait::MarkLost));
        if has_ended && node.machine.is_running() {
            cluster.crash([index]).await;
        }
        node.behaviour.lock().is_witness_down = false;
        cluster.start((!node.machine.is_running()).then_some(index));
    }
}

#[test]
fn random_images_moves_and_reboots_cause_no_fork_and_no_double_vote() {
    for_seeds(0..16, |seed| {
        let (mut random, size) = (ChaCha8Rng::seed_from_u64(seed), [4, 4, 5, 6][seed as usize % 4]);
        run(seed, size, SECOND, async |cluster| {
            let delay = Duration::from_millis(random.random_range(2..100));
            cluster.sim.set_delay(Duration::from_millis(1)..=delay);
            cluster.nodes.iter().for_each(|node| node.behaviour.lock().witness_delay = delay / 4);
            // Six machines take turns in rosters of five or six.
            let mut members = Vec::from_iter(0..size);
            for first_height in (4..40).step_by(5).filter(|_| size == 6) {
                let count = random.random_range(5..=6);
                members = (0..size).sample(&mut random, count);
                schedule(cluster, first_height, members.clone());
            }
            let (mut operators, mut finals) = (vec![Operator::default(); size], Vec::new());
            for _ in 0..30 {
                start_stopped(cluster, || random.random_bool(0.9)).await;
                let votes = Vec::from_iter((0..size).map(|index| cluster.votes_of(index).len()));
                let longest_ms = [100, 2000, 8000][random.random_range(0..3)];
                cluster.sleep(Duration::from_millis(random.random_range(0..longest_ms))).await;
                cluster.sim.heal();
                let (fault, count) =
                    (random.random_range(0..16), [1, 1, 1, 2, size - 1, size][random.random_range(0..6)]);
                for (index, node) in cluster.nodes.iter().enumerate() {
                    operators[index].is_old &=
                        !node.is_signing() || cluster.votes_of(index).len() == votes[index];
                }
                for index in (0..size).sample(&mut random, count) {
                    cluster.check_final_blocks(&mut finals);
                    operators[index].strike(cluster, index, fault).await;
                }
                if random.random_bool(0.3) {
                    let (side, rest): (Vec<_>, Vec<_>) = (0..size).partition(|_| random.random_bool(0.3));
                    cluster.partition(&side, &rest);
                }
            }
            cluster.sim.heal();
            for _ in 0..2 {
                start_stopped(cluster, || true).await;
                cluster.sleep(10 * SECOND).await;
            }
            // A quorum of latest homes needs no recovery.
            if operators.iter().filter(|it| it.is_old).count() <= members.len() - quorum(members.len()) {
                for (index, operator) in operators.iter_mut().enumerate() {
                    operator.vouch(cluster, index).await;
                }
                cluster.advance(3).await;
            }
            cluster.check_final_blocks(&mut finals);
        });
    });
}
