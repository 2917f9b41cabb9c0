//! Who owned an account before an upgrade of protocol 4 or 5.
//!
//! The state has no record of what those upgrades did to owners. Release 0.8.0 compared the states on both sides, and left
//! its results in `owners/`. Without one, a node takes the word of the validators' trial, and without that it refuses.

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
    /// The latest one that may have moved any account.
    unknown: Option<Height>,
}

impl Upgrades {
    /// Refuses unless the owners before block `height` are known, and all later ones.
    pub fn are_known_from(&self, height: Height) -> Result<(), Problem> {
        self.unknown.filter(|upgrade| height <= *upgrade).map_or(Ok(()), |upgrade| {
            let detail = format!(
                "it cannot tell who owned an account before the upgrade in block {upgrade}, which is older than protocol 6, \
                 and for which it knows of no trial. Start at block {}, or ask another follower. This node's operator can \
                 copy the files in owners/ from a node that ran that block on 0.8.0 or earlier",
                upgrade + 1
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
