//! Operators who add, replace and remove validators.

use super::motions::{change_roster, settle_roster};
use crate::{Character, run::World};
use stepwise_types::{Newcomer, RosterChange};

pub async fn run(world: &World, changes: usize) {
    settle_roster(world).await;
    while changes_so_far(world) < changes {
        world.leave_space().await;
        let (seated, founders) = (world.seated(), world.scenario.founders);
        let mut joining = world.scenario.playing(&[Character::Steady, Character::Frail]);
        joining.retain(|&site| !world.has_had_seat(site));
        joining.truncate(1 + world.below(2));
        // The roster never gets smaller than it began, so that its liars stay within f.
        let leaving = world.some_of(world.below(seated.len() + joining.len() - founders + 1), &seated);
        let newcomer = |&site: &usize| Newcomer {
            validator: world.founding.validators[site].validator(),
            address: world.addresses[site].clone(),
        };
        let change = RosterChange {
            add_validators: joining.iter().map(newcomer).collect(),
            remove_validators: leaving.iter().map(|&site| world.identity(site)).collect(),
            ..RosterChange::default()
        };
        world.invited.lock().extend(joining);
        world.count(if change_roster(world, change).await {
            "changes of roster"
        } else {
            "changes that lapsed"
        });
    }
}

fn changes_so_far(world: &World) -> usize {
    let record = world.record.lock();
    let rosters = Vec::from_iter(record.states().map(|state| &state.epoch().validators));
    rosters.windows(2).filter(|pair| pair[0] != pair[1]).count()
}
