//! Seeded runs in which the roster grows, shrinks and is replaced, validators move, and ordinary faults follow.
//!
//! `STEPWISE_CHURN=FIRST..END` runs other seeds.

use seq_macro::seq;
use std::time::Duration;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, seeds, simulate_with};

const STEPS: usize = 4;

/// A cluster, and the validators of its present epoch.
struct Churn<'a> {
    cluster: &'a mut Cluster,
    roster: Vec<usize>,
}

impl Churn<'_> {
    async fn pause(&self, longest: Duration) {
        self.cluster.host().sleep(longest * self.cluster.below(1000) as u32 / 1000).await;
    }

    async fn start_in_any_order(&self, nodes: &[usize]) {
        for index in self.cluster.pick(nodes.len(), nodes) {
            self.cluster.start(index).await;
            self.pause(2 * BLOCK_TIME).await;
        }
    }

    /// Grows, shrinks or replaces the roster, with a crash aimed at the epoch's end.
    async fn change_roster(&mut self) {
        let (old, size) = (self.roster.clone(), 4 + self.cluster.below(4));
        let staying = self.cluster.pick(2 + self.cluster.below(size.min(old.len()) - 1), &old);
        let leaving = Vec::from_iter(old.iter().copied().filter(|index| !staying.contains(index)));
        // A motion must change something.
        let joining = (size - staying.len()).max(usize::from(leaving.is_empty()));
        let new = self.cluster.newcomers(joining, &old).await;
        self.roster = [&staying[..], &new].concat();
        let everyone = [&old[..], &new].concat();
        let absent = self.cluster.pick(self.cluster.below(2), &staying[1..]);
        let running = Vec::from_iter(everyone.iter().copied().filter(|index| !absent.contains(index)));
        println!("{old:?} becomes {:?}, while {absent:?} is off", self.roster);
        self.cluster.crash_all(&absent).await;
        let last = self.cluster.schedule(staying[0], &new, &leaving).await;
        self.cluster.lock_in(staying[0], last).await;

        let victims = match self.cluster.below(3) {
            0 => running.clone(),
            1 => running.iter().copied().filter(|index| self.roster.contains(index)).collect(),
            _ => self.cluster.pick(self.cluster.below(running.len()), &running),
        };
        let stalls = [("", 0), ("", 1), ("-seals", 2), ("-seals", 2)];
        let (partitions, blocks) = stalls[self.cluster.below(stalls.len())];
        let delay = blocks * BLOCK_TIME;
        println!("{victims:?} crash at block {last}, with {delay:?} for a sync of {partitions:?}");
        let machine = |index: &usize| self.cluster.sites[*index].machine.clone();
        victims.iter().for_each(|index| machine(index).slow_down_disk(partitions, delay));
        self.cluster.host().sleep(delay / 2).await;
        self.pause(3 * BLOCK_TIME / 2).await;
        self.cluster.crash_all(&victims).await;
        victims.iter().for_each(|index| machine(index).slow_down_disk("", Duration::ZERO));
        self.pause(4 * BLOCK_TIME).await;
        self.start_in_any_order(&victims).await;
        let present = Vec::from_iter(self.roster.iter().copied().filter(|index| !absent.contains(index)));
        self.cluster.reach(last + 2, &present).await;
        self.cluster.crash_all(&leaving).await;
        if absent.is_empty() {
            return;
        }
        // The absent one comes back first after a loss of power.
        self.cluster.crash_all(&present).await;
        self.cluster.start_all(&absent).await;
        self.pause(2 * BLOCK_TIME).await;
        self.start_in_any_order(&present).await;
    }

    async fn move_some(&mut self) {
        for index in self.cluster.pick(1 + self.cluster.below(self.roster.len()), &self.roster) {
            let offset_ms = [0, 0, -3_600_000][self.cluster.below(3)];
            println!("{index} moves to a machine whose clock is off by {offset_ms} ms");
            self.cluster.relocate(index).await;
            self.cluster.sites[index].machine.move_clocks_ms(offset_ms);
            self.cluster.start(index).await;
            self.cluster.all_vote(&self.roster).await;
            self.cluster.sites[index].machine.move_clocks_ms(0);
        }
    }

    async fn fail(&mut self) {
        let victim = self.cluster.pick(1, &self.roster)[0];
        let others = Vec::from_iter(self.roster.iter().copied().filter(|index| *index != victim));
        match self.cluster.below(3) {
            0 => {
                println!("{victim} is damaged");
                self.cluster.damage(victim);
            }
            1 => {
                println!("{victim} loses its disks, and is told where its peers are");
                self.cluster.crash(victim).await;
                self.cluster.wipe(victim);
                let informants = self.cluster.addresses(others);
                self.cluster.sites[victim].settings.peers.extend(informants);
                self.cluster.start(victim).await;
            }
            _ => {
                println!("all lose power, and {victim} stays off for long");
                self.cluster.crash_all(&self.roster).await;
                self.start_in_any_order(&others).await;
                self.cluster.all_vote(&others).await;
                self.cluster.start(victim).await;
            }
        }
    }

    /// Demands that all vote, and that a payment runs.
    async fn recover(&mut self) {
        self.cluster.all_vote(&self.roster).await;
        let id = self.cluster.pay(self.roster[0]).await;
        let status = || self.cluster.node(self.roster[0]).transaction(&id);
        self.cluster
            .until("paid", || matches!(status(), Ok(stepwise_node::TransactionStatus::Succeeded { .. })))
            .await;
    }
}

seq!(N in 0..6 {
    #[test]
    fn every_validator_votes_again_after_each_change_and_fault_~N() {
        churn(seeds("STEPWISE_CHURN", N, 6));
    }
});

fn churn(seeds: impl Iterator<Item = u64>) {
    for seed in seeds {
        println!("seed {seed}");
        let founders = 4 + seed as usize % 4;
        simulate_with(founders, seed, async |cluster| {
            let mut churn = Churn { cluster, roster: (0..founders).collect() };
            for _ in 0..STEPS {
                if churn.cluster.below(3) == 0 {
                    churn.move_some().await
                } else {
                    churn.change_roster().await
                }
                churn.recover().await;
                churn.fail().await;
                churn.recover().await;
            }
            let Churn { cluster, roster } = churn;
            cluster.all_vote(&roster).await;
            for index in roster {
                let paid = cluster
                    .balance(index, "a1")
                    .await
                    .map(|balance| balance - stepwise_sim::cluster::BALANCE);
                assert_eq!(paid, Some(cluster.accepted.len() as u64), "node {index}");
            }
        });
    }
}
