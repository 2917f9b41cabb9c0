//! Who owned an account under protocol 4 or 5.
//!
//! The state has no record of what those protocols' upgrades did to owners, and misses some calls. Release 0.8.0 compared
//! the states on both sides of an upgrade, and left its results in `owners/`. Without one, a node trusts only the modules
//! that it knows, and refuses the blocks up to any other.

mod calls;
mod modules;
mod survey;

pub use survey::EarlyUpgrades;

use std::{collections::BTreeMap, sync::Arc};
use stepwise_types::{
    Height, PublicKey,
    api::{Cause, Problem},
};

/// The accounts that an upgrade may have given to another member, each with its owner before.
type Moved = BTreeMap<String, Option<PublicKey>>;

/// What a node knows of the upgrades up to one state.
#[derive(Default)]
pub struct Upgrades {
    /// By their heights.
    compared: BTreeMap<Height, Arc<Moved>>,
    /// The latest block in which an upgrade or a call may have moved any account.
    unknown: Option<Height>,
}

impl Upgrades {
    /// Refuses unless the owners before block `height` are known, and all later ones.
    pub fn are_known_from(&self, height: Height) -> Result<(), Problem> {
        self.unknown.filter(|block| height <= *block).map_or(Ok(()), |block| {
            let detail = format!(
                "it cannot tell who owned an account up to block {block}, which is older than protocol 6 and may have changed \
                 owners without a record. Start at block {}, or ask an operator for the account's earlier statement. For an \
                 upgrade, this node's operator can copy the files in owners/ from a node that compared it on 0.8.0",
                block + 1
            );
            Err(Problem::new(Cause::Pruned, detail))
        })
    }

    /// The accounts that the upgrade in this block may have moved, each with its owner before.
    pub fn moved_in(&self, height: Height) -> impl Iterator<Item = (&String, &Option<PublicKey>)> {
        self.compared.get(&height).into_iter().flat_map(|moved| moved.iter())
    }

    /// The upgrades that may have moved an account, each with its owner before.
    pub fn former_owners(&self, account: &str) -> impl Iterator<Item = (Height, Option<PublicKey>)> {
        self.compared.iter().filter_map(move |(height, moved)| Some((*height, *moved.get(account)?)))
    }
}
