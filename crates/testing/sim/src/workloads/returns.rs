//! Operators who try v2 provisionally, pause it, repair it and return from it, and in the end keep it.
//!
//! Each step is chosen from the chain's state, so a lapse or a loss of blocks only changes the way.

use super::{
    motions::decide,
    payments::follow,
    upgrade::{change_epoch, see_through},
};
use crate::{
    Call, Question,
    modules::{GARBLED, LOSSY, NO_WAY_BACK, ONE_WAY, V1, V2, V2_1},
    run::{GIANT, MARKED, World, account_id},
};
use stepwise_engine::State;
use stepwise_types::{
    Hash, Phase,
    governance::{Action, Ceiling, Mode, Upgrade},
};

const MODULES: [&[u8]; 7] = [V1, V2.sound, V2.faulty[0], V2.repair, LOSSY, ONE_WAY, V2_1];

/// A way to the first return that is not left to the seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    /// The migration is paused, so that the return comes before F.
    Paused,
    /// It has parked items.
    Parked,
    /// It has finished, and its inverse has been repaired.
    Repaired,
    /// The operators confirm the upgrade while the return is pending.
    Confirmed,
}

pub async fn run(world: &World, count: usize, ceiling: Ceiling, first: Option<Course>) {
    let propose = async |code: &[u8], mode| {
        let layout = if mode == Mode::Return { 1 } else { 2 };
        let terms = |height| Upgrade::new(Hash::of(code), height, layout);
        let skip_trial = mode != Mode::Return;
        decide(world, |height| Action::Upgrade(Upgrade { ceiling, mode, skip_trial, ..terms(height) })).await
    };
    loop {
        let state = world.latest();
        let (system, phase) = (state.system(), state.header().migration.phase);
        let runs = |code: &[u8]| Hash::of(code) == system.code_hash;
        let (wants_return, confirm) =
            (returns_so_far(world) < count, system.provisional().map(|way| Action::Confirm(way.enacted_at)));
        let course = first.filter(|_| returns_so_far(world) == 0);
        let takes = |turn, odds| course.map_or_else(|| world.one_in(odds), |course| course == turn);
        if are_over(&state) {
            return count_events(world);
        } else if let Some(pending) = &system.pending {
            if let Some(confirm) =
                confirm.filter(|_| pending.upgrade.mode == Mode::Return && takes(Course::Confirmed, 2))
            {
                decide(world, |_| confirm).await;
                world.count("confirmations against a return");
            }
            let code = MODULES.into_iter().find(|code| Hash::of(code) == pending.upgrade.code_hash);
            see_through(world, code.expect("these operators have proposed it")).await;
        } else if phase == Phase::Paused && course.is_none() && world.one_in(2) {
            decide(world, |_| Action::Resume).await;
        } else if phase == Phase::Migrating && takes(Course::Paused, 12) {
            decide(world, |_| Action::Pause).await;
            world.count("pauses");
        } else if system.layout == 1 && !phase.is_open() {
            let code = match course {
                Some(Course::Parked) => V2.faulty[0],
                Some(_) => V2.sound,
                None => world.pick(&[V2.sound, V2.faulty[0], LOSSY, LOSSY]),
            };
            propose(code, Mode::Provisional).await;
        } else if let Some(course) = course {
            match course {
                _ if phase == Phase::Migrating => world.wait(|later| later.height() != state.height()).await,
                Course::Repaired if !runs(V2.repair) => _ = propose(V2.repair, Mode::Provisional).await,
                _ => _ = propose(V1, Mode::Return).await,
            }
        } else if let Some(confirm) = confirm {
            match world.below(10) {
                0 | 1 if !runs(V2.repair) => _ = propose(V2.repair, Mode::forward(world.one_in(2))).await,
                2 if !runs(V2_1) => _ = propose(V2_1, Mode::Final).await,
                3 => change_epoch(world).await,
                4 | 5 if phase == Phase::Migrating => {
                    world.wait(|state| state.header().migration.phase != Phase::Migrating).await
                }
                _ if wants_return => _ = propose(V1, Mode::Return).await,
                6 | 7 if !runs(ONE_WAY) => _ = propose(ONE_WAY, Mode::Final).await,
                _ => _ = decide(world, |_| confirm).await,
            }
        } else if phase == Phase::NeedsRepair && system.layout == 2 {
            propose(if runs(V2.repair) { V2.sound } else { V2.repair }, Mode::Final).await;
        } else {
            world.wait(|later| later.height() != state.height()).await;
        }
    }
}

/// Whether v2 has come to stay.
pub(super) fn are_over(state: &State) -> bool {
    let system = state.system();
    match &system.pending {
        Some(pending) => pending.upgrade.layout > V2.layout,
        None if system.layout == V2.layout => {
            system.provisional().is_none() && system.open_migration().is_none()
        }
        None => system.layout > V2.layout,
    }
}

fn returns_so_far(world: &World) -> usize {
    world.record.lock().chain.windows(2).filter(|pair| pair[1].layout < pair[0].layout).count()
}

fn count_events(world: &World) {
    let event = |pair: &[crate::Final]| {
        let (before, after) = (pair[0].state.system(), pair[1].state.system());
        let inverses = |system: &stepwise_engine::System| system.provisional().map(|way| way.inverses.len());
        match before.progress() {
            _ if after.layout == before.layout => {
                (inverses(after)? > inverses(before)?).then_some("repairs of an inverse")
            }
            _ if after.layout > before.layout => None,
            progress if progress.parked > 0 => Some("returns over parked items"),
            progress if progress.phase.is_open() => Some("returns before F"),
            _ => Some("returns after F"),
        }
    };
    let events = Vec::from_iter(world.record.lock().chain.windows(2).filter_map(event));
    events.into_iter().for_each(|event| world.count(event));
}

/// Places holds of those amounts, and holds that leave such a balance, until the run settles.
pub async fn write_odd_amounts(world: &World) {
    for hold in 1 << 32.. {
        if world.is_settling() {
            return;
        }
        let index = world
            .pick(&Vec::from_iter((0..world.scenario.accounts).filter(|it| ![GIANT, MARKED].contains(it))));
        let (account, odd) = (account_id(index), world.pick(&[NO_WAY_BACK[0], NO_WAY_BACK[1], GARBLED]));
        let row =
            world.latest().query(&Question::Account { account: account.clone() }.text()).unwrap_or_default();
        let row: serde_json::Value = serde_json::from_str(&row).unwrap_or_default();
        let excess = row["balance"].as_str().and_then(|it| it.parse::<u64>().ok()?.checked_sub(odd));
        let amount = excess.filter(|_| world.one_in(3)).unwrap_or(odd);
        follow(world, &world.sign(index, Call::PlaceHold { account, hold, amount, memo: "odd".into() }, 10))
            .await;
    }
}
