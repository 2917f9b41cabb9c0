//! Operators who change the block time, whatever else is pending or under way.

use super::motions::decide;
use crate::run::World;
use stepwise_types::{BlockTimeChange, governance::Action};

pub async fn run(world: &World, changes: usize) {
    let enacted = || world.latest().system().timing.enacted.len();
    while let before = enacted()
        && before < changes
    {
        world.leave_space().await;
        let block_time_ms = world.scenario.params.block_time_ms * world.pick(&[1, 1, 2, 4, 8]) / 2;
        let later = world.below(4) as u64;
        decide(world, |earliest| {
            Action::BlockTime(BlockTimeChange { block_time_ms, height: earliest + later })
        })
        .await;
        world.wait(|state| state.system().timing.pending().is_none()).await;
        world.count(match (enacted() > before, world.latest().system().open_migration()) {
            (false, _) => "block times that were refused or lapsed",
            (true, None) => "new block times",
            (true, Some(_)) => "new block times in a migration",
        });
    }
}
