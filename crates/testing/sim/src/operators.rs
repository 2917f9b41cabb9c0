//! Operators who see the upgrade through by real governance, and try again when it lapses.

use crate::{modules, world::World};
use std::sync::Arc;
use stepwise_engine::State;
use stepwise_node::Node;
use stepwise_types::{
    Hash, Layout, Phase, RosterChange, SecretKey,
    governance::{Action, Ceiling, Message, Motion, Upgrade},
};

/// The blocks in which a motion must gather its approvals.
const VOTING_BLOCKS: u64 = 3;

/// Returns once the last migration has finished.
pub async fn operate(world: Arc<World>) {
    let scenario = &world.scenario;
    wait(&world, |state| state.height() >= scenario.upgrade_from).await;
    change_epoch(&world).await;
    if scenario.folds {
        enact(&world, modules::V2.sound, modules::V2.layout, Ceiling::default()).await;
        wait(&world, |state| state.header().migration.phase == Phase::Finished).await;
        world.count("folds");
    }
    let release = scenario.release();
    enact(&world, scenario.enacted(), release.layout, scenario.ceiling).await;
    change_epoch(&world).await;
    if scenario.pauses {
        for action in [Action::Pause, Action::Resume] {
            while !decide(&world, action.clone()).await {}
        }
        world.count("pauses");
    }
    if scenario.faulty_runtime.is_some() {
        wait(&world, |state| scenario.repairs_early || state.header().migration.phase != Phase::Migrating)
            .await;
        enact(&world, release.repair, release.layout, scenario.ceiling).await;
        world.count("repairs");
    }
    wait(&world, |state| state.header().migration.phase == Phase::Finished).await;
}

/// Now and then gives one operator's place to the spare key. To consensus, that is a new term like any other.
async fn change_epoch(world: &World) {
    let epoch = world.latest().epoch().clone();
    let mut keys = world.founding.operators.iter().map(SecretKey::public);
    let change = RosterChange {
        remove_operators: vec![epoch.operators[0]],
        add_operators: keys.find(|key| !epoch.operators.contains(key)).into_iter().collect(),
        ..RosterChange::default()
    };
    if world.one_in(2) {
        let height = world.latest().height() + VOTING_BLOCKS + world.scenario.params.notice_blocks;
        decide(world, Action::Roster(RosterChange { height, ..change })).await;
        wait(world, |state| state.system().pending_roster().is_none()).await;
        world.count(if world.latest().epoch().number > epoch.number {
            "new epochs"
        } else {
            "epochs that lapsed"
        });
    }
}

async fn wait(world: &World, holds: impl FnMut(&State) -> bool) {
    drop(world.latest.subscribe().wait_for(holds).await);
}

async fn enact(world: &World, code: &[u8], layout: Layout, ceiling: Ceiling) {
    let code_hash = Hash::of(code);
    while world.latest().header().code_hash != code_hash {
        let params = &world.scenario.params;
        let height = world.latest().height() + VOTING_BLOCKS + params.notice_blocks + world.below(3) as u64;
        let skip_trial = world.scenario.faulty_runtime.is_some();
        decide(world, Action::Upgrade(Upgrade { code_hash, height, layout, ceiling, skip_trial })).await;
        while let Some(pending) = world.latest().system().pending.clone() {
            if !pending.code_stored {
                send(world, Message::Upload(code.to_vec())).await;
            }
            world.host.sleep(world.block_time()).await;
        }
        if world.latest().header().code_hash != code_hash {
            world.count("upgrades that lapsed");
        }
    }
}

/// Sends every operator's approval until the motion is decided or has expired, and says which.
async fn decide(world: &World, action: Action) -> bool {
    let latest = world.latest();
    let motion = Motion {
        chain_id: *latest.chain_id(),
        sequence: latest.system().ballots.sequence,
        expires: latest.height() + VOTING_BLOCKS,
        action,
    };
    let approvals: Vec<_> = world.founding.operators.iter().map(|key| motion.approve(key)).collect();
    while world.latest().system().ballots.sequence == motion.sequence {
        if world.latest().height() >= motion.expires {
            return false;
        }
        for approval in &approvals {
            send(world, Message::Approval(approval.clone())).await;
        }
        world.host.sleep(world.block_time()).await;
    }
    true
}

/// Only the chain's state says whether a message arrived, so the answer is of no use.
async fn send(world: &World, message: Message) {
    let site = world.pick(&world.scenario.public());
    world.request(site, async move |node: Node| node.govern(message).await).await;
}
