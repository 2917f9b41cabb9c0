//! Holds that expire, while the layout and the rules change under them.

use super::{
    payments::{draw_account, draw_hold, follow},
    returns::are_over,
    upgrade::enact,
};
use crate::{
    Call, Question,
    modules::{TREASURY, V2, V3, V4, V4_1, V5},
    run::{World, account_id},
};
use futures::future::join_all;
use stepwise_types::{Hash, due::Overdue, governance::Ceiling};

/// Returns once the last migration and its charges have finished. Only those that build registers get the `ceiling`.
pub async fn upgrade(world: &World, ceiling: Ceiling) {
    let (upgrades, returns) =
        ([(V2.sound, 2), (V3.sound, 3), (V4, 4), (V4_1, 4), (V5, 5)], world.scenario.returns());
    world.wait(|state| !returns || are_over(state)).await;
    let running = upgrades.iter().position(|(code, _)| Hash::of(code) == world.latest().header().code_hash);
    for &(code, layout) in &upgrades[running.unwrap_or(returns.into())..] {
        enact(world, code, layout, if layout < 4 { Ceiling::default() } else { ceiling }, false).await;
        world.wait(|state| state.system().open_migration().is_none()).await;
    }
    // The scheduled calls of the charges fail until then.
    let question = Question::Account { account: TREASURY.into() }.text();
    while world.latest().query(&question).is_ok_and(|answer| answer == "null") {
        follow(world, &world.sign(0, Call::Open { account: TREASURY.into() }, 10)).await;
    }
    let is_done = |due: Vec<Overdue>| due.iter().all(|it| it.schedule == "expiry");
    world.wait(|state| state.due_by(state.header().time_ms).is_ok_and(is_done)).await;
}

/// Places several holds with one expiry at a time. Other clients release some of them first, and use their ids again.
pub async fn place_holds(world: &World) {
    while !world.is_settling() {
        world.host.sleep(world.block_time()).await;
        let latest = world.latest();
        let expires_ms = latest.header().time_ms + world.up_to(12 * world.block_time()).as_millis() as u64;
        let holds = (0..if latest.system().layout < 4 { 0 } else { world.pick(&[1, 3, 12]) }).map(|_| {
            let index = draw_account(world);
            let (account, hold, amount) =
                (account_id(index), draw_hold(world, index), world.below(90) as u64);
            world.sign(index, Call::PlaceExpiring { account, hold, amount, expires_ms }, 10)
        });
        join_all(Vec::from_iter(holds).iter().map(|hold| follow(world, hold))).await;
    }
}
