//! Operators who propose code that only the validators' shadow run can stop.

use super::{motions::decide, upgrade::see_through};
use crate::{modules, run::World};
use stepwise_types::{
    Hash, Height,
    governance::{Action, Readiness, Upgrade},
};

/// The blocks of notice beyond the least, in which some transfer runs.
const EXTRA_NOTICE: Height = 25;

/// Returns once an upgrade has ended with its code on chain.
pub async fn run(world: &World) {
    let ended = || world.latest().system().ended.clone().filter(|it| it.pending.code_stored);
    let terms = |earliest| {
        Upgrade::new(Hash::of(modules::BREAKS_TRANSFERS), earliest + EXTRA_NOTICE, modules::V2.layout)
    };
    while ended().is_none() {
        if world.latest().system().pending.is_none() {
            decide(world, |earliest| Action::Upgrade(terms(earliest))).await;
        }
        see_through(world, modules::BREAKS_TRANSFERS).await;
    }
    if ended().is_some_and(|it| it.pending.reports.values().any(Readiness::is_objection)) {
        world.count("upgrades that validators objected to");
    }
}
