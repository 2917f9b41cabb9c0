//! Chooses faults and their moments, until the migration is over.

mod aim;
mod effects;
mod restoration;
mod strike;

pub use effects::Effects;
pub use strike::Fault;

use crate::{
    run::{Cluster, TICK},
    scenario::Character,
    site::Backup,
};
use effects::Effect;
use std::time::Duration;
use stepwise_node::Unavailable;

/// Faults stop after this many block times, and the blocks before the upgrade, even if they have
/// kept the migration from ending.
const MAX_BLOCK_TIMES: u32 = 300;

/// Faults go on for this many blocks after the migration.
const AFTERMATH_BLOCKS: u64 = 2;

/// A backup of a frail machine is taken at one block in this many.
const BACKUP_ODDS: usize = 6;

/// A machine that is fetching a state is hit at one tick in this many.
const SYNC_ODDS: usize = 25;

/// Runs the cluster under faults.
pub async fn storm(cluster: &mut Cluster) {
    let world = cluster.world.clone();
    let end = world.block_time() * (MAX_BLOCK_TIMES + world.scenario.upgrade_from as u32);
    let mut blocks = world.latest.subscribe();
    let mut backups: Vec<Vec<Backup>> = cluster.sites.iter().map(|site| vec![site.backup()]).collect();
    let mut next = world.up_to(world.scenario.longest_calm);
    while world.now() < end && !is_over(cluster) {
        cluster.tend().await;
        cluster.cut_doomed().await;
        if world.host.timeout(TICK, blocks.changed()).await.is_some() {
            // Some machines have committed the block by then, and some have not.
            world.host.sleep(world.up_to(world.scenario.longest_delay)).await;
            for site in world.scenario.playing(&[Character::Frail, Character::Follower]) {
                if world.one_in(BACKUP_ODDS) {
                    backups[site].push(cluster.sites[site].backup());
                }
            }
            if let Some(moment) = aim::moment(&world.latest())
                && world.one_in(if aim::lasts(moment) { 5 } else { 2 })
                && cluster.strike(None, &backups).await
            {
                world.count(moment);
            }
        } else if let Some(site) = cluster.fetching_state()
            && world.one_in(SYNC_ODDS)
        {
            if cluster.strike(Some(site), &backups).await {
                world.count("aimed at a state sync");
            }
        } else if world.now() >= next {
            cluster.strike(None, &backups).await;
            // A chain that stands still gets longer to recover, so that most faults meet a moving one.
            next = world.now()
                + world.up_to(world.scenario.longest_calm * if cluster.is_moving() { 1 } else { 5 });
        }
    }
}

fn is_over(cluster: &Cluster) -> bool {
    let latest = cluster.world.latest.borrow();
    let finished_at = latest.system().migration.as_ref().and_then(|migration| migration.finished_at);
    latest.system().layout == cluster.world.scenario.release().layout
        && finished_at.is_some_and(|height| latest.height() >= height + AFTERMATH_BLOCKS)
}

impl Cluster {
    /// A machine that has no state, beside a chain that moves.
    fn fetching_state(&self) -> Option<usize> {
        let is_fetching = |site: &usize| {
            let health = self.health[*site].as_ref();
            health.is_some_and(|health| {
                health.header.is_none() && health.unavailable == Some(Unavailable::Syncing)
            })
        };
        (0..self.sites.len()).find(is_fetching).filter(|_| self.is_moving())
    }

    fn is_moving(&self) -> bool {
        let mut idle = self.health.iter().flatten().filter_map(|health| health.since_last_block);
        idle.any(|idle| idle < 3 * self.world.block_time())
    }

    /// A commit takes no simulated time, so a failed write stands in for a power cut in its midst.
    async fn cut_doomed(&mut self) {
        for site in 0..self.sites.len() {
            if self.is_under(Effect::Doomed(site)) && self.sites[site].is_halted() {
                self.sites[site].cut_power(&self.world).await;
                self.world.count("torn commits");
                self.impose(Duration::ZERO..self.world.up_to(self.world.block_time()), Effect::Off(site));
            }
        }
    }
}
