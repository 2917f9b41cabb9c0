//! Everything that is decided before a seeded run begins.

mod costs;
mod families;

pub use costs::Costs;

use crate::{Fault, Migration, Workload, check::Checker};
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use stepwise_chain::Retention;
use stepwise_types::Params;

/// What a machine is, and what may happen to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Character {
    /// An honest validator that keeps what it has synced.
    Steady,
    /// An honest validator whose disks may be emptied, rolled back or damaged.
    Frail,
    /// A Byzantine validator. There may be at most f.
    Liar,
    /// A second machine with the first liar's keys.
    Twin,
    /// A node that does not vote. Its disks are frail.
    Follower,
}

/// Where validators keep their marks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Witnesses {
    /// In their own machines' memory, as by default.
    Local,
    /// On other machines.
    Remote,
    /// Every other validator has a remote witness.
    Mixed,
}

/// A network, and the workloads, faults and checkers of one run on it. These combine freely.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Decides the keys, the accounts, and every choice during the run.
    pub seed: u64,
    /// How many machines found the chain.
    pub founders: usize,
    /// The founders, and then any other machines. Validators among those wait for a change of roster.
    pub cast: Vec<Character>,
    /// Where the validators keep their marks.
    pub witnesses: Witnesses,
    /// What clients and operators do. Faults end when these have.
    pub workloads: Vec<Workload>,
    /// Operators wait under so many blocks before each change of the roster or the block time.
    pub spacing_blocks: usize,
    /// The kinds of fault that strike. A few at a time reach states that all together would not.
    pub faults: Vec<Fault>,
    /// The one of them that strikes first, if that is not left to the seed.
    pub first_fault: Option<Fault>,
    /// Whether a fault spares the other validators while f are away or lie.
    pub stays_within_f: bool,
    /// Whether liars always say that they have staged nothing, which slows the sweep most.
    pub has_idle_liars: bool,
    /// The longest time between two faults, while the chain moves.
    pub longest_calm: Duration,
    /// The longest that a fault is drawn to last.
    pub longest_fault: Duration,
    /// Faults stop after this time, even if they have kept a workload from ending.
    pub longest_storm: Duration,
    /// How long [`Fault::Restoration`] leaves a quorum on its old disks.
    pub restored_for: Duration,
    /// What judges the run.
    pub checkers: Vec<Checker>,
    /// The chain's parameters.
    pub params: Params,
    /// What work on blocks costs.
    pub costs: Costs,
    /// How much history nodes keep.
    pub retention: Retention,
    /// The longest that a message takes on a link with no fault.
    pub longest_delay: Duration,
    /// The longest that a blocking call takes on a machine that is not overloaded.
    pub work_time: Duration,
    /// How many accounts the ledger begins with.
    pub accounts: usize,
    /// The holds of the largest.
    pub giant_holds: u64,
    /// The most bytes in a first hold's memo.
    pub longest_memo: usize,
}

impl Character {
    pub(crate) fn is_honest_validator(self) -> bool {
        matches!(self, Self::Steady | Self::Frail)
    }
}

impl Scenario {
    /// The upgrade among the workloads, if there is one.
    pub fn upgrade(&self) -> Option<Migration> {
        self.workloads.iter().find_map(|workload| match workload {
            Workload::Upgrade(migration) => Some(*migration),
            _ => None,
        })
    }

    pub(crate) fn folds(&self) -> bool {
        self.upgrade().is_some_and(|upgrade| upgrade.folds)
    }

    pub(crate) fn returns(&self) -> bool {
        self.workloads.iter().any(|workload| matches!(workload, Workload::Returns { .. }))
    }

    /// The machines that play one of these parts.
    pub(crate) fn playing(&self, parts: &[Character]) -> Vec<usize> {
        (0..self.cast.len()).filter(|&site| parts.contains(&self.cast[site])).collect()
    }

    /// What fetching the state may take. Links have no limit on their rate, so only round trips and work count.
    pub(crate) fn longest_download(&self) -> Duration {
        // Far more than a lease and the few chunks of any state here need.
        const ROUND_TRIPS: u32 = 32;
        2 * (self.longest_delay + self.work_time) * ROUND_TRIPS
    }

    /// What a machine keeps before H: all, nothing, or a part. In a third of the runs no machine keeps anything.
    pub(crate) fn staging_bytes(&self, site: usize) -> Option<u64> {
        const CHOICES: [Option<u64>; 5] = [None, None, Some(0), None, Some(16 << 10)];
        match self.seed % 3 {
            0 => Some(0),
            1 => None,
            _ => CHOICES[(self.seed as usize / 3 + site) % CHOICES.len()],
        }
    }

    pub(crate) fn has_remote_witness(&self, site: usize) -> bool {
        match self.witnesses {
            _ if matches!(self.cast[site], Character::Twin | Character::Follower) => false,
            Witnesses::Local => false,
            Witnesses::Remote => true,
            Witnesses::Mixed => site.is_multiple_of(2),
        }
    }
}

/// One of `choices`, which must not be empty.
fn pick<T: Copy>(random: &mut ChaCha8Rng, choices: &[T]) -> T {
    *choices.choose(random).expect("there is a choice")
}
