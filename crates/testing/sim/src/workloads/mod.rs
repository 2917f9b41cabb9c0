//! What clients and operators do during a seeded run. Each workload is one task, and knows of no other.

mod block_times;
mod broken_upgrade;
mod envelopes;
mod keys;
mod merges;
mod motions;
mod overload;
mod payments;
mod returns;
mod roster;
mod schedules;
mod seals;
mod upgrade;

pub use returns::Course;
pub use upgrade::Migration;

use crate::run::World;
use futures::future::join_all;
use std::sync::Arc;
use stepwise_types::{Height, governance::Ceiling};

/// One activity of a run.
#[derive(Clone, Copy, Debug)]
pub enum Workload {
    /// Clients that pay, retry and read through any node, until the other workloads have ended.
    Payments {
        /// Each has one transaction under way at a time.
        clients: usize,
    },
    /// A client that shows each node the latest seal that it holds, and then reads there.
    Seals,
    /// An upgrade that changes the layout. A scenario may have one.
    Upgrade(Migration),
    /// Provisional upgrades to v2 and returns from them, and then one that stays. It excludes [`Self::Upgrade`].
    Returns {
        /// How many returns the operators intend.
        count: usize,
        /// Their limit on every sweep.
        ceiling: Ceiling,
        /// How they come to the first return.
        first: Option<Course>,
    },
    /// A client that writes the amounts on which the lossy module's inverse misbehaves.
    OddAmounts,
    /// Upgrades to v4, v4.1 and a layout after those, once any [`Self::Returns`] are over. It excludes [`Self::Upgrade`].
    Schedules(Ceiling),
    /// A client that places holds which soon expire, from v4 on.
    ExpiringHolds,
    /// A client that merges accounts and uses their new numbers. It needs [`Self::Schedules`].
    Merges,
    /// Motions that add and remove validators. Each may seat two of the cast's spare ones.
    Roster {
        /// How many changes must take effect.
        changes: usize,
    },
    /// Motions that make blocks from half to four times as long as they began.
    BlockTimes {
        /// How many changes must take effect.
        changes: usize,
    },
    /// A client that signs long-lived transactions, and sends each again and again.
    LongLives,
    /// A client that sends envelopes, and sends them again with other nonces, starts and calls.
    Envelopes,
    /// Members that add and revoke keys, and motions that replace them.
    Keys,
    /// Three times the calls that blocks hold, until pools refuse some.
    Overload,
    /// An upgrade that breaks every transfer, and must lapse. It needs payments, and no other upgrade.
    BrokenUpgrade,
    /// Nothing but waiting for this height, so that a run has a least length.
    Blocks(Height),
}

impl Workload {
    /// What the cluster must do for it to end.
    pub(crate) fn goal(self) -> &'static str {
        match self {
            Self::Payments { .. }
            | Self::Seals
            | Self::Keys
            | Self::OddAmounts
            | Self::LongLives
            | Self::Envelopes
            | Self::ExpiringHolds => "settle every transaction",
            Self::Upgrade(_) | Self::Schedules(_) | Self::Returns { .. } => "finish the migration",
            Self::Merges => "settle the merges",
            Self::Roster { .. } => "change the roster",
            Self::BlockTimes { .. } => "change the block time",
            Self::BrokenUpgrade => "let the broken upgrade lapse",
            Self::Overload => "work off the overload",
            Self::Blocks(_) => "reach the last height",
        }
    }

    /// Whether it goes on until it is told to stop.
    pub(crate) fn is_background(self) -> bool {
        matches!(
            self,
            Self::Payments { .. }
                | Self::Seals
                | Self::Keys
                | Self::OddAmounts
                | Self::LongLives
                | Self::Envelopes
                | Self::ExpiringHolds
        )
    }

    /// Runs it. Unless it is in the background, it starts over whenever operators have given up blocks,
    /// and must then find out from the chain what is left to do.
    pub(crate) async fn run(self, world: Arc<World>) {
        match self {
            Self::Payments { clients } => {
                join_all((0..clients).map(|_| world.host.spawn("client", payments::client(world.clone()))))
                    .await;
            }
            Self::Envelopes => envelopes::run(&world).await,
            Self::Keys => keys::run(&world).await,
            Self::Seals => seals::run(&world).await,
            Self::Upgrade(migration) => upgrade::run(&world, migration).await,
            Self::Roster { changes } => roster::run(&world, changes).await,
            Self::Returns { count, ceiling, first } => returns::run(&world, count, ceiling, first).await,
            Self::Schedules(ceiling) => schedules::upgrade(&world, ceiling).await,
            Self::ExpiringHolds => schedules::place_holds(&world).await,
            Self::Merges => merges::run(&world).await,
            Self::OddAmounts => returns::write_odd_amounts(&world).await,
            Self::BlockTimes { changes } => block_times::run(&world, changes).await,
            Self::LongLives => payments::replay_long_lived(&world).await,
            Self::BrokenUpgrade => broken_upgrade::run(&world).await,
            Self::Overload => overload::run(&world).await,
            Self::Blocks(height) => world.wait(|state| state.height() >= height).await,
        }
    }
}
