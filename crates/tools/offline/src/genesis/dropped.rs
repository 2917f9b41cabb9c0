//! What the operators of a chain have decided or begun, and a genesis document has no place for.

use crate::Error;
use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use stepwise_engine::{Ballots, Holds, Pause, Protocols, State, System};
use stepwise_types::Hash;

/// A kind of thing that a successor chain starts without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Dropped {
    /// Holds on calls, which are otherwise carried over. The new chain then runs those calls from its first block
    Holds,
    /// The operators' pause of the open migration, which is completed all the same
    Pause,
    /// A pending upgrade or correction, or change of protocol, roster, block time or capacity
    Changes,
    /// Motions that are still open
    Motions,
    /// A block weight or a capacity that a motion has set
    Weight,
    /// A block time that a motion has set. The new chain has the one that it is founded with
    BlockTime,
    /// The way back of a provisional upgrade, which becomes final
    WayBack,
    /// The records of members' payment ids, which only an export lacks. The new chain then pays a file that is sent again
    PaymentIds,
}

/// This names every field of the system state, so that a new one does not compile until it is carried or refused.
fn found_in(state: &State, enacted: Option<Hash>) -> Vec<(Dropped, String)> {
    let system @ System {
        // Carried, with the code.
        code_hash: _,
        layout: _,
        // The new chain's first module reads the owners.
        ownership: _,
        // Carried with the members. An export has rows for it, which an import refuses.
        keyring: _,
        // The new chain's founders choose its roster. One that is locked in is still a pending change.
        epoch: _,
        next_epoch: _,
        // These only tell of the past.
        ended: _,
        correction_follows: _,
        writes_listed_from,
        block_weight,
        ballots: Ballots { open, sequence: _, subjects: _ },
        pending,
        // Completed, in an export too.
        migration,
        // The founders choose the protocol too.
        protocols: protocols @ Protocols { current: _, earlier: _, change: _ },
        timing,
        capacity,
        holds,
        // `Uncorrected` refuses an open correction, in an export too. A change of roster is refused below.
        correction: _,
        roster_change: _,
        // So is a way back. The code defines the registers, and a schedule's cursor may start anywhere.
        way_back: _,
        pending_reverts: _,
        catalog: _,
        due: _,
    } = state.system();
    let (Holds { all, kinds, since: _ }, mut found) = (holds, Vec::new());
    if *all {
        found.push((Dropped::Holds, "the suspension of every call".to_owned()));
    }
    found.extend(kinds.iter().map(|kind| (Dropped::Holds, format!("the suspension of {kind:?} calls"))));
    if migration.as_ref().is_some_and(|it| it.is_open() && it.pause == Some(Pause::Operators)) {
        found.push((
            Dropped::Pause,
            "the pause of the migration, whose conversion runs to its end".to_owned(),
        ));
    }
    let pending = pending.as_ref().filter(|it| Some(it.upgrade.code_hash) != enacted);
    let is_begun = writes_listed_from.is_some() && system.open_correction().is_none();
    let changes = [
        is_begun.then(|| "the correction that has been begun".to_owned()),
        pending.map(|it| format!("the pending upgrade to {}", it.upgrade.code_hash)),
        protocols.pending().map(|it| format!("the change of protocol at height {}", it.height)),
        timing.pending().map(|it| format!("the change of block time at height {}", it.height)),
        capacity.pending().map(|it| format!("the change of capacity at height {}", it.height)),
        system.pending_roster().map(|it| format!("the change of roster at height {}", it.height)),
    ];
    found.extend(changes.into_iter().flatten().map(|change| (Dropped::Changes, change)));
    let open = open.iter().filter(|open| open.motion.expires > state.height());
    found.extend(open.map(|open| (Dropped::Motions, format!("the open motion \"{}\"", open.motion.action))));
    if let Some(change) = timing.enacted.last() {
        let time = change.block_time_ms;
        found.push((
            Dropped::BlockTime,
            format!("the block time, unless it is founded with --block-time {time}ms"),
        ));
    }
    if let Some(chosen) = capacity.chosen {
        found.push((Dropped::Weight, format!("the capacity, unless it is founded with --capacity {chosen}")));
    } else if *block_weight != state.last_params().block_weight {
        found.push((Dropped::Weight, format!("the block weight of {block_weight}")));
    }
    if let Some(way) = system.provisional() {
        found.push((Dropped::WayBack, format!("the way back to {}", way.old_code)));
    }
    // A store that cannot say fails whatever reads it next.
    if state.has_payment_ids().unwrap_or(true) {
        found.push((
            Dropped::PaymentIds,
            "the records of payment ids, which keep a payment that is sent again from running".to_owned(),
        ));
    }
    found
}

/// The same without the holds on calls and the payment ids, unless they are to be `dropped`.
pub(crate) fn lacked(
    state: &State,
    enacted: Option<Hash>,
    dropped: &[Dropped],
) -> (Vec<Dropped>, Vec<String>) {
    let is_lost = |(kind, _): &(Dropped, String)| {
        ![Dropped::Holds, Dropped::PaymentIds].contains(kind) || dropped.contains(kind)
    };
    let (mut kinds, names): (Vec<_>, _) = found_in(state, enacted).into_iter().filter(is_lost).unzip();
    kinds.dedup();
    (kinds, names)
}

/// Names each thing that a successor of `state` lacks, which may start with other code `enacted`. It refuses unless
/// all their kinds are `allowed`.
pub(crate) fn check(state: &State, enacted: Option<Hash>, allowed: &[Dropped]) -> Result<Vec<String>, Error> {
    let (kinds, names) = lacked(state, enacted, allowed);
    allow(&kinds, allowed, &names.join("; ")).map(|()| names)
}

/// Refuses a new chain that would lack `what`, which is of these `kinds`, unless they are all `allowed`.
pub(crate) fn allow(kinds: &[Dropped], allowed: &[Dropped], what: &str) -> Result<(), Error> {
    if kinds.iter().all(|kind| allowed.contains(kind)) {
        return Ok(());
    }
    let values = kinds.iter().filter_map(Dropped::to_possible_value);
    Err(Error::Refused(format!(
        "a new chain cannot take over {what}. To go on, give `--drop {}`, and have the new chain's operators decide \
         again before any member gets its id",
        Vec::from_iter(values.map(|value| value.get_name().to_owned())).join(",")
    )))
}
