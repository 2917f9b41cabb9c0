//! What the operators of a chain have decided or begun, and a genesis document has no place for.

use crate::Error;
use clap::ValueEnum;
use stepwise_engine::{Pause, State};
use stepwise_types::Hash;

/// A kind of thing that a successor chain starts without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Dropped {
    /// Holds on calls. The new chain runs those calls from its first block
    Holds,
    /// The operators' pause of the open migration, which is completed all the same
    Pause,
    /// A pending upgrade, or change of protocol, roster or block time
    Changes,
    /// Motions that are still open
    Motions,
    /// A block weight that a motion has set
    Weight,
    /// A block time that a motion has set. The new chain has the one that it is founded with
    BlockTime,
    /// The way back of a provisional upgrade, which becomes final
    WayBack,
}

fn found_in(state: &State, enacted: Option<Hash>) -> Vec<(Dropped, String)> {
    let (system, mut found) = (state.system(), Vec::new());
    let holds = &system.v2.holds;
    if holds.all {
        found.push((Dropped::Holds, "the hold on every call".to_owned()));
    }
    found.extend(holds.kinds.iter().map(|kind| (Dropped::Holds, format!("the hold on {kind:?} calls"))));
    if system.open_migration().is_some_and(|migration| migration.pause == Some(Pause::Operators)) {
        found.push((
            Dropped::Pause,
            "the pause of the migration, whose conversion runs to its end".to_owned(),
        ));
    }
    let pending = system.pending.as_ref().filter(|it| Some(it.upgrade.code_hash) != enacted);
    let changes = [
        pending.map(|it| format!("the pending upgrade to {}", it.upgrade.code_hash)),
        system.protocols.pending().map(|it| format!("the change of protocol at height {}", it.height)),
        system.timing.pending().map(|it| format!("the change of block time at height {}", it.height)),
        system.pending_roster().map(|it| format!("the change of roster at height {}", it.height)),
    ];
    found.extend(changes.into_iter().flatten().map(|change| (Dropped::Changes, change)));
    let open = system.ballots.open.iter().filter(|open| open.motion.expires > state.height());
    found.extend(open.map(|open| (Dropped::Motions, format!("the open motion \"{}\"", open.motion.action))));
    if let Some(change) = system.timing.enacted.last() {
        let time = change.block_time_ms;
        found.push((
            Dropped::BlockTime,
            format!("the block time, unless it is founded with --block-time {time}ms"),
        ));
    }
    if system.block_weight != state.last_params().block_weight {
        found.push((Dropped::Weight, format!("the block weight of {}", system.block_weight)));
    }
    if let Some(way) = system.provisional() {
        found.push((Dropped::WayBack, format!("the way back to {}", way.old_code)));
    }
    found
}

/// Names each thing that a successor of `state` lacks, which may start with other code `enacted`. It refuses unless
/// all their kinds are `allowed`.
pub(crate) fn check(state: &State, enacted: Option<Hash>, allowed: &[Dropped]) -> Result<Vec<String>, Error> {
    let (mut kinds, names): (Vec<_>, Vec<_>) = found_in(state, enacted).into_iter().unzip();
    if kinds.iter().all(|kind| allowed.contains(kind)) {
        return Ok(names);
    }
    kinds.dedup();
    let values = kinds.iter().filter_map(Dropped::to_possible_value);
    Err(Error::Refused(format!(
        "a new chain cannot take over {}. To go on, give `--drop {}`, and have the new chain's operators decide \
         again before any member gets its id",
        names.join("; "),
        Vec::from_iter(values.map(|value| value.get_name().to_owned())).join(",")
    )))
}
