//! Seeded runs in which any number of homes are lost or put back, also at a change of roster, and operators
//! recover the chain with slips. No final block may be replaced unless they signed for its loss. In others
//! they go back to the same backups more than once, and homes of the branches that they gave up are started.
//!
//! `STEPWISE_DISASTERS=FIRST..END` runs other seeds.

use seq_macro::seq;
use std::collections::BTreeMap;
use stepwise_consensus::RecoveryFile;
use stepwise_node::{Halt, recorded_halt};
use stepwise_sim::cluster::{BLOCK_TIME, Backup, Cluster, seeds, simulate};
use stepwise_types::{Hash, Height, faults};

const DISASTERS: usize = 2;
/// Operators slip in this many tries, and then take as many again with care.
const SLIPS: usize = 3;

struct Story<'a> {
    cluster: &'a mut Cluster,
    /// The validators of each epoch that has begun, or may have.
    rosters: Vec<Vec<usize>>,
    /// The nodes that are switched on between disasters.
    present: Vec<usize>,
    backups: BTreeMap<usize, Backup>,
    /// Every block that a node has held, unless operators gave it up.
    books: BTreeMap<Height, Hash>,
    /// Every recovery that they have signed.
    files: Vec<RecoveryFile>,
}

impl Story<'_> {
    fn some_of(&self, nodes: &[usize]) -> Vec<usize> {
        self.cluster.pick(self.cluster.below(nodes.len() + 1), nodes)
    }

    fn check_books(&mut self, nodes: &[usize]) {
        for &index in nodes {
            let halt = recorded_halt(&self.cluster.sites[index].folders.home);
            assert!(!matches!(halt, Some(Halt::Disagreement { .. })), "node {index}: {halt:?}");
            let Ok(history) = self.cluster.node(index).history() else { continue };
            for header in (1..=self.cluster.held(index)).filter_map(|height| history.header(height).ok()?) {
                let first = *self.books.entry(header.height).or_insert(header.hash());
                assert_eq!(first, header.hash(), "node {index} replaced final block {}", header.height);
            }
        }
    }

    fn height(&self) -> Height {
        self.present.iter().map(|&index| self.cluster.held(index)).max().unwrap()
    }

    async fn back_up(&mut self) {
        for index in self.some_of(&self.present) {
            self.backups.insert(index, self.cluster.back_up(index));
        }
        self.cluster.pass(self.cluster.below(3) as u32 * BLOCK_TIME).await;
    }

    /// Runs up to the last block before a change, and gives the old roster.
    async fn approach_a_change(&mut self) -> Vec<usize> {
        let (old, cluster) = (self.present.clone(), &mut *self.cluster);
        let size = [4, 7][cluster.below(2)];
        let staying = cluster.pick(old.len().min(size - cluster.below(3)), &old);
        let leaving = Vec::from_iter(old.iter().copied().filter(|index| !staying.contains(index)));
        let new = cluster.newcomers((size - staying.len()).max(usize::from(leaving.is_empty())), &old).await;
        self.present.extend(&new);
        self.rosters.push([staying, new.clone()].concat());
        let last = self.cluster.schedule(old[0], &new, &leaving).await;
        if self.cluster.below(3) == 0 {
            self.back_up().await;
        }
        self.cluster.lock_in(old[0], last).await;
        println!("{old:?} becomes {:?} after block {last}", self.rosters.last().unwrap());
        old
    }

    /// Some validators stop with a vote cast, the rest a little later, and homes are then lost. It says whether
    /// those are few enough for the chain to resume by itself.
    async fn strike(&mut self, voters: &[usize]) -> bool {
        // Often they are just enough to testify, and the next roster can do without them.
        let counts = [self.cluster.below(voters.len()), faults(voters.len()) + 1];
        let mut early = self.cluster.pick(voters.len(), voters);
        early.sort_by_key(|index| self.rosters.last().unwrap().contains(index));
        early.truncate(counts[self.cluster.below(2)]);
        let late = Vec::from_iter(self.present.iter().copied().filter(|index| !early.contains(index)));
        self.cluster.crash_after_voting(&early).await;
        self.cluster.pass(self.cluster.below(8) as u32 * 2 * BLOCK_TIME).await;
        self.check_books(&late);
        self.cluster.crash_all(&late).await;
        // Often the very homes that went furthest are lost.
        let mut lost = if self.cluster.below(3) > 0 { late } else { self.some_of(&self.present) };
        lost.retain(|index| *index != *early.first().unwrap_or(&voters[0]));
        let mut restored = self.some_of(&lost);
        restored.retain(|index| self.backups.contains_key(index));
        println!("{early:?} stop first, and {lost:?} are lost, of which {restored:?} have backups");
        for &index in &lost {
            self.cluster.remake(index, &self.present);
        }
        for index in restored {
            self.cluster.put_back(index, &self.backups[&index]);
        }
        self.cluster.start_all(&self.present).await;
        let count = |roster: &[usize]| roster.iter().filter(|index| lost.contains(index)).count();
        [voters, self.rosters.last().unwrap()].iter().all(|roster| count(roster) <= faults(roster.len()))
    }

    async fn post(&self, file: &RecoveryFile, nodes: &[usize]) {
        for &index in nodes {
            drop(self.cluster.node(index).recover(file.clone()).await);
        }
    }

    /// Operators accept a loss only on the word of every node.
    async fn draft(&mut self, is_careless: bool) -> Option<RecoveryFile> {
        let named = self.cluster.pick(self.present.len() - usize::from(is_careless), &self.present);
        let file = self.cluster.try_draft(&named).await.filter(|it| !is_careless || it.loss().is_none())?;
        let (recovery, loss) = (&file.signed.recovery, file.loss());
        println!("recovery {}.{} ends at {}, with {loss:?}", recovery.epoch, recovery.number, recovery.end());
        if loss.is_some() {
            self.books.split_off(&(recovery.end() + 1));
        }
        self.files.push(file.clone());
        Some(file)
    }

    async fn try_to_recover(&mut self, may_slip: bool) {
        let (slip, all) = (if may_slip { self.cluster.below(6) } else { 5 }, self.present.clone());
        let Some(file) = self.draft(slip == 0).await else { return };
        let (some, others): (Vec<_>, Vec<_>) = all.iter().partition(|_| self.cluster.below(2) == 0);
        match slip {
            1 => println!("it is not applied"),
            2 => {
                println!("{some:?} restart before it is applied");
                self.cluster.crash_all(&some).await;
                self.cluster.start_all(&some).await;
                self.cluster.pass(3 * BLOCK_TIME).await;
                self.post(&file, &all).await;
            }
            3 => {
                println!("only {some:?} get it, and the others a second draft");
                self.cluster.split(&[&some, &others]);
                self.post(&file, &some).await;
                self.cluster.pass(BLOCK_TIME).await;
                if let Some(second) = self.draft(false).await {
                    self.post(&second, &others).await;
                }
                self.cluster.sim.heal();
            }
            4 => {
                println!("{some:?} get an earlier file");
                self.post(&self.files[self.cluster.below(self.files.len())], &some).await;
            }
            _ => self.post(&file, &all).await,
        }
    }

    async fn goes_on(&mut self) -> bool {
        self.cluster.pass(20 * BLOCK_TIME).await;
        let before = self.height();
        self.cluster.pass(10 * BLOCK_TIME).await;
        self.check_books(&self.present.clone());
        self.height() > before + 1
    }

    async fn live_through_a_disaster(&mut self) {
        self.back_up().await;
        let voters = match self.cluster.below(3) {
            0 => self.present.clone(),
            _ => self.approach_a_change().await,
        };
        let is_slight = self.strike(&voters).await;
        self.resume(is_slight).await;
    }

    /// Operators recover the chain unless it goes on by itself.
    async fn resume(&mut self, is_slight: bool) {
        for tries in 0.. {
            if self.goes_on().await {
                break;
            }
            assert!(!is_slight, "it needs a person, though at most f homes were lost");
            assert!(
                tries < 2 * SLIPS,
                "no way forward: {:#?}",
                self.cluster.testimonies(&self.present).await
            );
            self.try_to_recover(tries < SLIPS).await;
        }
        for file in &self.files {
            self.post(file, &self.present).await;
        }
        let state = self.present.iter().find_map(|&index| self.cluster.node(index).serving().ok()).unwrap();
        if let Some(change) = state.system().pending_roster() {
            let is_past = |&index: &usize| self.cluster.held(index) > change.height;
            self.cluster.until("passed the change", || self.present.iter().any(is_past)).await;
        }
        let epochs = self.present.iter().filter_map(|&index| self.cluster.node(index).epochs().ok());
        self.rosters.truncate(epochs.map(|it| it.term().epoch).max().unwrap() as usize + 1);
        let roster = self.rosters.last().unwrap().clone();
        self.cluster.all_vote(&roster).await;
        self.check_books(&self.present.clone());
        self.present.retain(|index| !roster.contains(index));
        self.cluster.crash_all(&std::mem::replace(&mut self.present, roster)).await;
    }

    /// Every home is set aside, and the founders go on from their backups. It gives the old homes.
    async fn go_back(&mut self) -> Vec<(usize, Backup)> {
        self.check_books(&self.present.clone());
        self.cluster.crash_all(&self.present).await;
        let old = Vec::from_iter(self.present.iter().map(|&index| (index, self.cluster.back_up(index))));
        self.rosters.truncate(1);
        self.present = self.rosters[0].clone();
        for &index in &self.present {
            self.cluster.put_back(index, &self.backups[&index]);
        }
        println!("the founders go back");
        self.cluster.start_all(&self.present).await;
        self.resume(false).await;
        old
    }

    /// The same newcomer joins on any branch.
    async fn admit(&mut self, newcomer: usize) {
        println!("{newcomer} joins");
        self.cluster.remake(newcomer, &self.present);
        self.cluster.start(newcomer).await;
        self.present.push(newcomer);
        self.rosters.push(self.present.clone());
        self.cluster.change(&self.present, &[newcomer], &[]).await;
        self.cluster.all_vote(&self.present).await;
    }

    /// An old home runs in a validator's place for a while, in which the chain pauses.
    async fn visit(&mut self, index: usize, old: &Backup) {
        println!("an old home of {index} is started");
        let others = Vec::from_iter(self.present.iter().copied().filter(|other| *other != index));
        self.cluster.crash(index).await;
        let own = self.cluster.back_up(index);
        self.cluster.return_to(index, old);
        self.cluster.start(index).await;
        let paused = self.cluster.pick(1, &others);
        self.cluster.pass(self.cluster.below(6) as u32 * BLOCK_TIME).await;
        self.cluster.crash_all(&paused).await;
        self.cluster.pass(8 * BLOCK_TIME).await;
        self.cluster.start_all(&paused).await;
        self.cluster.pass(15 * BLOCK_TIME).await;
        self.check_books(&others);
        assert_eq!(self.cluster.height(index), None, "the old home serves");
        self.cluster.crash(index).await;
        self.cluster.return_to(index, &own);
        self.cluster.start(index).await;
        self.cluster.all_vote(&self.present).await;
        self.check_books(&self.present.clone());
    }
}

fn tell(seeds: impl Iterator<Item = u64>, plot: impl AsyncFn(&mut Story) + Sync) {
    for seed in seeds {
        println!("seed {seed}");
        simulate(seed, async |cluster| {
            let (founders, (backups, books, files)) = (vec![0, 1, 2, 3], Default::default());
            let (rosters, present) = (vec![founders.clone()], founders.clone());
            cluster.all_vote(&founders).await;
            plot(&mut Story { cluster, rosters, present, backups, books, files }).await;
        });
    }
}

seq!(N in 0..12 {
    #[test]
    fn no_final_block_is_replaced_unless_operators_signed_for_its_loss_~N() {
        tell(seeds("STEPWISE_DISASTERS", N, 12), live_through_disasters);
    }
});

async fn live_through_disasters(story: &mut Story<'_>) {
    for _ in 0..DISASTERS {
        story.live_through_a_disaster().await;
    }
}

seq!(N in 0..4 {
    #[test]
    fn no_home_of_a_branch_that_was_given_up_harms_the_chain_~N() {
        tell(seeds("STEPWISE_DISASTERS", N, 4), give_up_branches);
    }
});

async fn give_up_branches(story: &mut Story<'_>) {
    let founders = story.present.clone();
    if story.cluster.below(2) == 0 {
        story.cluster.keep_little_history().await;
    }
    let newcomer = story.cluster.newcomers(1, &founders).await[0];
    story.cluster.crash(newcomer).await;
    story.backups.extend(founders.iter().map(|&index| (index, story.cluster.back_up(index))));
    let mut old = Vec::new();
    // Later branches are mostly shorter, so that old homes are ahead.
    for branch in (0..=DISASTERS as u64).rev() {
        if story.cluster.below(3) > 0 {
            story.admit(newcomer).await;
        }
        story.cluster.grow(1 + 10 * branch * story.cluster.below(8) as u64).await;
        let seated = Vec::from_iter(old.iter().filter(|(index, _)| story.present.contains(index)));
        for _ in 0..seated.len().min(2) {
            let (index, home) = seated[story.cluster.below(seated.len())];
            story.visit(*index, home).await;
        }
        if branch > 0 {
            old.extend(story.go_back().await);
        }
    }
}
