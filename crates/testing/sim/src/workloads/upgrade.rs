//! Operators who see the upgrade through by real governance, and try again when it lapses.

use super::motions::{change_roster, decide, send};
use crate::{
    modules::{self, Release},
    run::World,
};
use stepwise_types::{
    Hash, Height, Layout, Phase, RosterChange, SecretKey,
    governance::{Action, Ceiling, Message, Upgrade},
};

/// How the operators upgrade the ledger.
#[derive(Clone, Copy, Debug, Default)]
pub struct Migration {
    /// The height at which they start.
    pub from: Height,
    /// Whether v3 follows a plain v2, and gets the ceiling, the faulty runtime and the pause in its place.
    pub folds: bool,
    /// Their limit on the sweep.
    pub ceiling: Ceiling,
    /// Which of two faulty runtimes is enacted in place of the sound one, to be repaired later.
    pub faulty_runtime: Option<usize>,
    /// Whether the repair comes while the sweep still runs.
    pub repairs_early: bool,
    /// Whether they pause the sweep, and resume it.
    pub pauses: bool,
}

impl Migration {
    /// The last change of layout.
    pub(crate) fn release(&self) -> Release {
        if self.folds { modules::V3 } else { modules::V2 }
    }

    /// The code that opens the last migration.
    pub(crate) fn enacted(&self) -> &'static [u8] {
        self.faulty_runtime.map_or(self.release().sound, |index| self.release().faulty[index])
    }
}

/// Returns once the last migration has finished.
pub async fn run(world: &World, plan: Migration) {
    let (release, skip_trial) = (plan.release(), plan.faulty_runtime.is_some());
    let (layout, phase) = (|| world.latest().system().layout, || world.latest().header().migration.phase);
    if layout() < release.layout {
        world.wait(|state| state.height() >= plan.from).await;
        change_epoch(world).await;
        if plan.folds && layout() < modules::V2.layout {
            enact(world, modules::V2.sound, modules::V2.layout, Ceiling::default(), skip_trial).await;
        }
        if plan.folds {
            world.wait(|state| state.system().layout == release.layout || is_finished(state)).await;
            world.count("folds");
        }
        enact(world, plan.enacted(), release.layout, plan.ceiling, skip_trial).await;
        change_epoch(world).await;
        while plan.pauses && phase() != Phase::Finished && !decide(world, |_| Action::Pause).await {}
    }
    if plan.pauses {
        while phase() != Phase::Finished && !decide(world, |_| Action::Resume).await {}
        world.count("pauses");
    }
    if plan.faulty_runtime.is_some() {
        world.wait(|state| plan.repairs_early || state.header().migration.phase != Phase::Migrating).await;
        enact(world, release.repair, release.layout, plan.ceiling, skip_trial).await;
        world.count("repairs");
    }
    world.wait(is_finished).await;
}

fn is_finished(state: &stepwise_engine::State) -> bool {
    state.header().migration.phase == Phase::Finished
}

/// Now and then gives one operator's place to the spare key. To consensus, that is a new term like any other.
pub(super) async fn change_epoch(world: &World) {
    let epoch = world.latest().epoch().clone();
    let mut keys = world.founding.operators.iter().map(SecretKey::public);
    let change = RosterChange {
        remove_operators: vec![epoch.operators[0]],
        add_operators: keys.find(|key| !epoch.operators.contains(key)).into_iter().collect(),
        ..RosterChange::default()
    };
    if world.one_in(2) {
        world.count(if change_roster(world, change).await { "new epochs" } else { "epochs that lapsed" });
    }
}

pub(super) async fn enact(
    world: &World,
    code: &'static [u8],
    layout: Layout,
    ceiling: Ceiling,
    skip_trial: bool,
) {
    let code_hash = Hash::of(code);
    while world.latest().header().code_hash != code_hash {
        let later = world.below(3) as u64;
        let upgrade = |earliest| {
            let terms = Upgrade { ceiling, skip_trial, ..Upgrade::new(code_hash, earliest + later, layout) };
            with_time_for_trial(&world.latest(), terms)
        };
        if world.latest().system().pending.is_none() {
            decide(world, |earliest| Action::Upgrade(upgrade(earliest))).await;
        }
        see_through(world, code).await;
        if world.latest().header().code_hash != code_hash {
            world.count("upgrades that lapsed");
        }
    }
}

/// The terms as the commands draft them: they name the running module, and leave time for a complete trial.
pub(super) fn with_time_for_trial(state: &stepwise_engine::State, terms: Upgrade) -> Upgrade {
    let system = state.system();
    let more = stepwise_node::trial_notice_blocks(state).saturating_sub(state.notice_blocks(false));
    Upgrade {
        height: terms.height
            + if terms.gets_full_trial(system.open_migration().is_some()) { more } else { 0 },
        replaces: system.rules().names_replaced_module.then_some(system.code_hash),
        ..terms
    }
}

/// Uploads the code of the pending upgrade, and waits until that has ended.
pub(super) async fn see_through(world: &World, code: &'static [u8]) {
    while let Some(pending) = world.latest().system().pending.clone() {
        if !pending.code_stored {
            send(world, |_| Message::Upload(code.to_vec())).await;
        }
        world.host.sleep(world.block_time()).await;
    }
}
