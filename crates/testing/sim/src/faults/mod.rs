//! Chooses faults and their moments, until the workloads are over.

mod aim;
mod disasters;
mod effects;
mod kinds;
pub mod liars;
mod restoration;
mod strike;

pub use effects::Effects;
pub use kinds::Fault;

use crate::{
    Character,
    run::{Run, TICK},
};
pub(crate) use effects::Effect;
use std::time::Duration;
use stepwise_node::Unavailable;

/// Faults go on for this many blocks after the workloads.
const AFTERMATH_BLOCKS: u64 = 2;

/// An image of a frail machine is taken at one block in this many.
const BACKUP_ODDS: usize = 6;

/// A machine that is fetching a state is hit at one tick in this many.
const SYNC_ODDS: usize = 25;

const NOW: Duration = Duration::ZERO;

/// Runs the cluster under faults. The error is a demand of one of those that it failed.
pub async fn storm(run: &mut Run) -> Result<(), String> {
    let world = run.world.clone();
    let mut blocks = world.latest.subscribe();
    let (mut next, mut last_busy) = (world.up_to(world.scenario.longest_calm), 0);
    while world.now() < world.scenario.longest_storm {
        run.tend().await;
        run.cut_doomed().await;
        let height = world.latest.borrow().height();
        if run.unfinished(false).is_some() {
            last_busy = height;
        } else if height > last_busy + AFTERMATH_BLOCKS {
            break;
        }
        if world.host.timeout(TICK, blocks.changed()).await.is_some() {
            // Some machines have committed the block by then, and some have not.
            world.host.sleep(world.up_to(world.scenario.longest_delay)).await;
            for site in world.scenario.playing(&[Character::Frail, Character::Follower]) {
                if world.one_in(BACKUP_ODDS) {
                    run.take_image(site);
                }
            }
            if let Some(moment) = aim::moment(&world.latest())
                && world.one_in(if aim::lasts(moment) { 5 } else { 2 })
                && run.strike(None).await?
            {
                world.count(moment);
            }
        } else if let Some(site) = run.fetching_state()
            && world.one_in(SYNC_ODDS)
        {
            if run.strike(Some(site)).await? {
                world.count("aimed at a state sync");
            }
        } else if world.now() >= next {
            run.strike(None).await?;
            // A chain that stands still gets longer to recover, so that most faults meet a moving one.
            let calms = if run.is_moving() && !run.needs_person() { 1 } else { 5 };
            next = world.now() + world.up_to(world.scenario.longest_calm * calms);
        }
    }
    Ok(())
}

impl Run {
    /// A machine that has no state, beside a chain that moves.
    fn fetching_state(&self) -> Option<usize> {
        let is_fetching = |site: &usize| {
            let health = self.watches[*site].health.as_ref();
            health.is_some_and(|health| {
                health.header.is_none() && health.unavailable == Some(Unavailable::Syncing)
            })
        };
        (0..self.watches.len()).find(is_fetching).filter(|_| self.is_moving())
    }

    fn is_moving(&self) -> bool {
        self.idle_times().any(|idle| idle < 3 * self.world.block_time())
    }

    /// A commit takes no simulated time, so a failed write stands in for a power cut in its midst.
    async fn cut_doomed(&mut self) {
        for site in 0..self.watches.len() {
            if self.is_under(Effect::Doomed(site)) && self.watches[site].is_halted() {
                self.world.count("torn commits");
                self.switch_off(site, self.world.up_to(self.world.block_time())).await;
            }
        }
    }
}
