//! Faults that hit any number of validators at once, and may take their memory and their homes.

use super::{Effect, NOW};
use crate::{
    Character,
    cluster::Backup,
    run::{LeftHome, Run, TICK},
};
use rand::RngExt;
use std::time::Duration;
use stepwise_types::{Hash, faults};

impl Run {
    /// `site`, and any number of the other validators whose disks are frail.
    pub(super) fn several(&self, site: usize) -> Vec<usize> {
        let mut others = self.world.validators();
        others.retain(|&other| other != site && self.watches[other].character == Character::Frail);
        [self.world.some_of(self.world.below(others.len() + 1), &others), vec![site]].concat()
    }

    /// Often waits until a vote of this validator has just left, and has reached few of the others.
    pub(super) async fn aim_at_a_vote(&mut self, site: usize) {
        let (world, signer) = (self.world.clone(), self.world.identity(site));
        let (cast, end) = (self.cluster.sim.count_votes(&signer), world.now() + world.block_time());
        let wanted = cast + world.below(3);
        while self.cluster.sim.count_votes(&signer) < wanted && world.now() < end {
            world.host.sleep(world.scenario.longest_delay.min(Duration::from_millis(10))).await;
        }
    }

    /// How a history could be replaced: up to f validators miss some blocks, the victims go back to
    /// before those, and the validators that still hold them are away.
    pub(super) async fn restore_images(&mut self, site: usize, time: Duration, may_be_empty: bool) {
        let (world, mut victims) = (self.world.clone(), self.several(site));
        let validators = world.validators();
        let lagging = world.some_of(world.below(faults(world.seated().len()) + 1), &validators);
        victims.retain(|victim| !lagging.contains(victim));
        let age = world.up_to(8 * world.block_time());
        for &site in &lagging {
            self.kill(site).await;
            self.impose(NOW..age + world.block_time(), Effect::Off(site));
        }
        victims.iter().for_each(|&victim| self.take_image(victim));
        self.pass(age).await;
        self.aim_at_a_vote(site).await;
        let (are_young, is_rest_away) = (!world.one_in(3), world.one_in(2));
        for site in validators {
            if victims.contains(&site) {
                self.switch_off(site, world.up_to(world.block_time())).await;
                match world.below(3) {
                    0 if may_be_empty => self.restore(site, &Backup::default()),
                    1 if may_be_empty => self.restore(site, &Backup::of(world.founding.folders.copy())),
                    _ => self.roll_back(site, are_young),
                }
            } else if is_rest_away && !lagging.contains(&site) {
                self.kill(site).await;
                self.impose(NOW..time + 8 * world.block_time(), Effect::Off(site));
            }
        }
    }

    /// Copies homes to new machines with the same addresses, one after another. The old machines stay on, with their
    /// memory, and are often started again by mistake.
    pub(super) async fn move_homes(&mut self, site: usize, time: Duration) {
        let (world, movers) = (self.world.clone(), self.several(site));
        let gap = world.block_time() * world.pick(&[0, 6, 6]);
        for &site in &movers {
            let old = self.leave_home(site).await;
            self.watches[site].left_homes.push(old);
            self.pass(gap).await;
        }
        self.pass(time).await;
        if !world.one_in(3) {
            self.aim_at_a_vote(site).await;
            for &site in &movers {
                self.start_left_home(site).await;
            }
            let mut rest = world.validators();
            rest.retain(|site| !movers.contains(site) && world.one_in(2));
            self.separate(NOW..8 * world.block_time(), &movers, &rest);
        } else {
            self.move_and_return(site).await;
        }
    }

    /// Moves a home, and goes back as soon as the new one has a mark. No vote then shows that the old mark is void.
    async fn move_and_return(&mut self, site: usize) {
        let (old, end) = (self.leave_home(site).await, self.world.now() + 4 * self.world.block_time());
        self.watches[site].left_homes = vec![old];
        while !self.cluster.sites[site].has_mark() && self.world.now() < end {
            self.pass(TICK).await;
        }
        self.start_left_home(site).await;
    }

    pub(super) fn fail_witness(&mut self, site: usize, time: Duration, reboots: bool) {
        let Some(witness) = self.cluster.sites[site].remote_witness.clone() else { return };
        witness.set_down(true);
        self.impose(NOW..time, Effect::WitnessDown(site));
        if reboots {
            witness.memory.reboot();
            self.forget_word(site);
        }
    }

    /// Stops a validator, and starts it on a machine that it left earlier.
    async fn start_left_home(&mut self, site: usize) {
        let count = self.watches[site].left_homes.len();
        if count > 0 {
            let present = self.leave_home(site).await;
            let old = std::mem::replace(&mut self.watches[site].left_homes[self.world.below(count)], present);
            self.world.count("homes that were left behind and started");
            self.return_to(site, old);
        }
    }

    async fn leave_home(&mut self, site: usize) -> LeftHome {
        self.kill(site).await;
        let home = self.present_home(site);
        self.erase_memory(site);
        // The other half are clones, which nothing tells from the machine that was left.
        if self.world.one_in(2) {
            self.cluster.sites[site].fingerprint = Hash(self.world.random().random());
        }
        home
    }

    /// Stops every validator, and demands a block although f stay off. A validator with a remote witness
    /// loses power, and any other is killed.
    pub(super) async fn shut_down(&mut self, time: Duration) -> Result<(), String> {
        let world = self.world.clone();
        self.heal();
        let validators = world.validators();
        self.aim_at_a_vote(world.pick(&validators)).await;
        for &site in &validators {
            match world.scenario.has_remote_witness(site) {
                true => self.cut_power(site).await,
                false => self.kill(site).await,
            }
            self.impose(NOW..world.up_to(time), Effect::Off(site));
        }
        let faulty = validators.iter().filter(|&&site| self.watches[site].may_be_faulty()).count();
        let Some(spare) = faults(world.scenario.founders).checked_sub(faulty) else { return Ok(()) };
        for site in world.some_of(spare, &validators) {
            self.impose(NOW..Duration::from_secs(86_400), Effect::Off(site));
        }
        // One block may have been notarized already.
        let height = world.latest().height() + 2;
        let what = format!("resume after a shutdown with {spare} validators off");
        self.demand(&what, world.wait(|state| state.height() >= height)).await?;
        world.count("shutdowns that needed no person");
        self.heal();
        Ok(())
    }
}
