//! Who owned an account at a past block.
//!
//! The state lists the changes that calls have made. It has no record of an upgrade's, so a node [compares](comparing) the states
//! on both sides. One that has not takes the word of the validators' trial, and without that refuses to tell owners apart.

mod comparing;
mod keeping;

pub use comparing::Comparisons;
pub use keeping::OwnerKeeper;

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
    /// The latest one that it is still comparing.
    comparing: Option<Height>,
    /// The latest one that may have moved any account.
    unknown: Option<Height>,
}

impl Upgrades {
    /// Refuses unless the owners before block `height` are known, and all later ones.
    pub fn are_known_from(&self, height: Height) -> Result<(), Problem> {
        let is_needed = |upgrade: &Height| height <= *upgrade;
        if let Some(upgrade) = self.unknown.filter(is_needed) {
            let detail = format!(
                "it cannot tell who owned an account before the upgrade in block {upgrade}, for which no trial vouches. Start \
                 at block {}, or ask a follower that ran that block. This node's operator can copy the files in such a \
                 node's owners/",
                upgrade + 1
            );
            return Err(Problem::new(Cause::Pruned, detail));
        }
        self.comparing.filter(is_needed).map_or(Ok(()), |upgrade| {
            let detail =
                format!("it is checking whether the upgrade in block {upgrade} has changed any owner");
            Err(Problem::new(Cause::NotYet, detail))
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
