//! How operators pass a motion, by real governance.

use crate::run::World;
use stepwise_node::Node;
use stepwise_types::{
    Height, RosterChange,
    governance::{Action, Message, Motion},
};

/// The blocks in which a motion must gather its approvals.
const VOTING_BLOCKS: u64 = 3;

/// Sends every operator's approval until the motion is decided or has expired, and says which. `action` is given
/// the earliest height for a change.
pub async fn decide(world: &World, action: impl FnOnce(Height) -> Action) -> bool {
    // Two motions at once would compete for one sequence number.
    let _turn = world.agenda.lock().await;
    let latest = world.latest();
    let expires = latest.height() + VOTING_BLOCKS;
    let motion = Motion {
        chain_id: *latest.chain_id(),
        sequence: latest.system().ballots.sequence,
        expires,
        action: action(expires + latest.notice_blocks(false)),
    };
    while world.latest().system().ballots.sequence == motion.sequence {
        if world.latest().height() >= motion.expires {
            return false;
        }
        for key in &world.founding.operators {
            let (motion, key) = (motion.clone(), key.clone());
            send(world, move |node| Message::Approval(motion.approve_on(node.present_branch(), &key))).await;
        }
        world.host.sleep(world.block_time()).await;
    }
    true
}

/// Only the chain's state says whether a message arrived, so the answer is of no use.
pub async fn send(world: &World, message: impl FnOnce(&Node) -> Message + Send + 'static) {
    let site = world.pick(&world.public());
    world.endpoints[site].request(async move |node: Node| node.govern(message(&node)).await).await;
}

/// Schedules a change as early as it may be, and says whether it took effect.
pub async fn change_roster(world: &World, change: RosterChange) -> bool {
    let epoch = world.latest().epoch().number;
    let is_decided = decide(world, |height| Action::Roster(RosterChange { height, ..change })).await;
    settle_roster(world).await;
    is_decided && world.latest().epoch().number > epoch
}

/// Waits until no change of roster is pending.
pub async fn settle_roster(world: &World) {
    world.wait(|state| state.system().pending_roster().is_none()).await;
}
