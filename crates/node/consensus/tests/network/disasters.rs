//! Disasters drawn from a seed, which strike any number of homes. No final block may be replaced, unless operators
//! have signed for the loss. `SEEDS=FROM..TO` runs others than the default ones.

use crate::{
    cluster::{Backup, Cluster, Node, run},
    coming_back::next_vote,
    random_faults::for_seeds,
    terms::{add_machines, schedule},
    toy::Term,
};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeSet, time::Duration};
use stepwise_consensus::Committee;
use stepwise_host::sim::Choice;
use stepwise_trust::Recovery;
use stepwise_types::{Hash, faults};

const SECOND: Duration = Duration::from_secs(1);
const MACHINES: usize = 7;

/// A chain that can go on does so within this time.
const PATIENCE: Duration = Duration::from_secs(25);

#[derive(Clone, Copy, Debug)]
enum Harm {
    /// A backup or a disk image is restored, and the mark is lost.
    Backup,
    /// The same, while the witness keeps the mark.
    Image,
    /// The home is made again.
    Loss,
    /// Bytes flip in the last votes.
    Damage,
}

struct Disasters<'a> {
    cluster: &'a mut Cluster,
    random: ChaCha8Rng,
    committee: Committee,
    /// Each is of every machine, at one moment.
    backups: Vec<Vec<Backup>>,
    /// Every block that any node has applied.
    finals: Vec<Hash>,
}

impl Disasters<'_> {
    fn members(&self) -> Vec<usize> {
        let is_member =
            |index: &usize| self.committee.has(&self.cluster.nodes[*index].keys.identity.public());
        (0..MACHINES).filter(is_member).collect()
    }

    fn check(&mut self) {
        self.cluster.check_final_blocks(&mut self.finals);
    }

    /// Waits for a time that may end within a view's votes.
    async fn pause(&mut self) {
        let longest_ms = *[100, 1000, 3000].choose(&mut self.random).unwrap();
        self.cluster.sleep(Duration::from_millis(self.random.random_range(0..longest_ms))).await;
    }

    async fn change_roster(&mut self) {
        let (size, first_height) = (self.random.random_range(4..=MACHINES), self.cluster.height() + 4);
        schedule(self.cluster, first_height, (0..MACHINES).sample(&mut self.random, size));
        self.committee = self.cluster.terms.lock().last().unwrap().committee.clone();
        self.cluster.advance(6).await;
    }

    fn harm(&mut self, index: usize, harm: Harm, backup: usize) {
        let node = &self.cluster.nodes[index];
        let mut disk = self.backups[backup][index].clone();
        match harm {
            Harm::Backup => node.witness.set(None),
            Harm::Image => {}
            Harm::Loss => {
                disk = Backup::default();
                node.witness.set(None);
            }
            Harm::Damage => {
                disk = node.backup();
                disk.consensus.damage_end("-votes", self.random.random());
                node.machine.allow_panics(true);
            }
        }
        node.restore(&disk);
    }

    /// Lets a block become final on one validator alone, which it gives, while f others are off.
    async fn leave_one_witness(&mut self) -> usize {
        let (members, cluster) = (self.members(), &*self.cluster);
        let mut off = members.iter().copied().sample(&mut self.random, faults(members.len()) + 1);
        let witness = off.swap_remove(self.random.random_range(0..off.len()));
        cluster.crash(off).await;
        let others = Vec::from_iter((0..MACHINES).filter(|index| *index != witness));
        let check_in = |time| cluster.nodes.iter().for_each(|node| node.behaviour.lock().checking = time);
        check_in(SECOND / 2);
        next_vote(cluster, witness, |choice| matches!(choice, Choice::Notarize(_))).await;
        cluster.sleep(SECOND / 4).await;
        for (&from, &to) in
            others.iter().chain([&witness]).flat_map(|from| others.iter().map(move |to| (from, to)))
        {
            cluster.sim.cut(&cluster.nodes[from].machine, &cluster.nodes[to].machine);
        }
        cluster.sleep(SECOND).await;
        check_in(Duration::ZERO);
        witness
    }

    /// Cuts all power, and harms some homes. It gives those.
    async fn strike(&mut self, spared: Option<usize>) -> BTreeSet<usize> {
        self.cluster.crash(0..MACHINES).await;
        self.cluster.sim.heal();
        self.check();
        let (backup, count) =
            (self.random.random_range(0..self.backups.len()), self.random.random_range(0..2 * MACHINES));
        let harms = [Harm::Backup, Harm::Backup, Harm::Image, Harm::Loss, Harm::Damage, Harm::Damage];
        let (usual, harmed) = (
            *harms.choose(&mut self.random).unwrap(),
            (0..MACHINES).filter(|index| Some(*index) != spared).sample(&mut self.random, count),
        );
        for &index in &harmed {
            let harm =
                if self.random.random_bool(0.85) { usual } else { *harms.choose(&mut self.random).unwrap() };
            self.harm(index, harm, backup);
        }
        harmed.into_iter().collect()
    }

    /// Starts these machines. One whose journal does not open has its home made again.
    async fn restart(&mut self, machines: Vec<usize>) {
        self.cluster.crash(0..MACHINES).await;
        self.cluster.start(machines.iter().copied());
        self.cluster.sleep(SECOND).await;
        self.check();
        for index in machines {
            if !self.cluster.nodes[index].machine.is_running() {
                self.cluster.crash([index]).await;
                self.harm(index, Harm::Loss, 0);
                self.cluster.start([index]);
            }
        }
    }

    async fn moves(&mut self) -> bool {
        let (start, height) = (self.cluster.now(), self.cluster.height().max(self.finals.len() as u64));
        let has_moved = |cluster: &Cluster| cluster.height() > height + 2;
        while !has_moved(self.cluster) && self.cluster.now() < start + PATIENCE {
            self.cluster.sleep(SECOND / 4).await;
        }
        self.check();
        has_moved(self.cluster)
    }

    /// Operators keep the highest vote of an intact record, and sign for a loss if at most f are intact. It fails if
    /// the validators are not level in the present term.
    async fn recover(&mut self) -> Option<()> {
        let (height, mut intact) = (self.cluster.height(), Vec::new());
        let members =
            Vec::from_iter(self.members().into_iter().map(|index| self.cluster.nodes[index].clone()));
        let is_level = |node: &Node| node.height() == height && height >= self.committee.first_height();
        members.iter().all(is_level).then_some(())?;
        for node in &members {
            let voter = node.voter.lock().clone()?;
            let votes = voter.votes().await;
            (!voter.has_later_certificate()).then_some(())?;
            intact.extend(
                (votes.is_intact && (votes.is_whole || votes.view <= votes.final_view)).then_some(votes),
            );
        }
        let may_lose_payments = intact.len() <= faults(members.len());
        let kept = intact.into_iter().max_by_key(|votes| votes.view).map_or(Vec::new(), |votes| votes.blocks);
        let recovery = Recovery {
            chain_id: self.cluster.genesis.chain_id(),
            epoch: self.committee.term().epoch,
            number: self.committee.term().recoveries + 1,
            last: members[0].ledger.lock().last()?.block.header.clone(),
            kept: kept.iter().map(|block| block.header.hash()).collect(),
            may_lose_payments,
            occasion: None,
        };
        if may_lose_payments {
            self.finals.truncate(height as usize);
            self.backups.clear();
        }
        self.committee = self.committee.recovered(&recovery).unwrap();
        self.cluster.terms.lock().push(Term { committee: self.committee.clone(), kept });
        Some(())
    }

    /// Gives `None` if the chain stays stopped.
    async fn round(&mut self) -> Option<()> {
        for _ in 0..3 {
            self.pause().await;
            self.backups.push(self.cluster.nodes.iter().map(Node::backup).collect());
            if self.random.random_bool(0.15) {
                self.change_roster().await;
            }
        }
        let members = self.members();
        let all_vote = || members.iter().all(|&index| self.cluster.nodes[index].is_signing());
        self.cluster.until("all vote", all_vote).await;
        self.pause().await;
        let witness = if self.random.random_bool(0.5) { Some(self.leave_one_witness().await) } else { None };
        let harmed = self.strike(witness).await;
        if harmed.iter().filter(|index| members.contains(index)).count() <= faults(members.len()) {
            self.restart((0..MACHINES).collect()).await;
            self.cluster.advance(3).await;
            return Some(());
        }
        // The harmed homes come back first, and with the rest only after some restarts.
        for _ in 0..self.random.random_range(0..3) {
            let machines = (0..MACHINES)
                .filter(|index| harmed.contains(index) || self.random.random_bool(0.3))
                .collect();
            self.restart(machines).await;
            self.moves().await;
        }
        self.restart((0..MACHINES).collect()).await;
        if !self.moves().await && !self.moves().await {
            self.recover().await?;
            self.cluster.advance(3).await;
        }
        Some(())
    }
}

#[test]
fn random_disasters_replace_no_final_block_and_need_no_person_within_f() {
    for_seeds(0..32, |seed| {
        run(seed, 4, SECOND, async |cluster| {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            add_machines(cluster, MACHINES as u8 - 4);
            cluster
                .sim
                .set_delay(Duration::from_millis(1)..=Duration::from_millis(random.random_range(2..200)));
            cluster.start(0..MACHINES);
            cluster.advance(3).await;
            let committee = Committee::new(&cluster.genesis).unwrap();
            let mut disasters =
                Disasters { cluster, random, committee, backups: Vec::new(), finals: Vec::new() };
            for _ in 0..3 {
                if disasters.round().await.is_none() {
                    break;
                }
            }
            disasters.check();
        });
    });
}
