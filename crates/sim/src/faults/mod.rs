//! Chooses faults and their moments, until the migration is over.

mod aim;
mod effects;
mod strike;

pub use effects::Effects;
pub use strike::Fault;

use crate::{
    cluster::{Cluster, TICK},
    scenario::Character,
    site::Backup,
};
use effects::Effect;
use std::time::Duration;

/// Faults stop after this many block times, and the blocks before the upgrade, even if they have
/// kept the migration from ending.
const MAX_BLOCK_TIMES: u32 = 300;

/// Faults go on for this many blocks after the migration.
const AFTERMATH_BLOCKS: u64 = 2;

/// A backup of a frail machine is taken at one block in this many.
const BACKUP_ODDS: usize = 6;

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
                && world.one_in(if moment == aim::MID_ACCOUNT { 5 } else { 2 })
                && cluster.strike(&backups).await
            {
                world.count(moment);
            }
        } else if world.now() >= next {
            cluster.strike(&backups).await;
            // A chain that stands still gets longer to recover, so that most faults meet a moving one.
            let is_moving = cluster
                .health
                .iter()
                .flatten()
                .any(|health| health.since_last_block.is_some_and(|idle| idle < 3 * world.block_time()));
            next = world.now() + world.up_to(world.scenario.longest_calm * if is_moving { 1 } else { 5 });
        }
    }
}

fn is_over(cluster: &Cluster) -> bool {
    let latest = cluster.world.latest.borrow();
    let finished_at = latest.system().migration.as_ref().and_then(|migration| migration.finished_at);
    finished_at.is_some_and(|height| latest.height() >= height + AFTERMATH_BLOCKS)
}

impl Cluster {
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
