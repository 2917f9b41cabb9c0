//! The owners that a file names, and which of them become members.

use super::MAX_MEMBERS;
use crate::{Error, founding::Frozen};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_types::PublicKey;

/// An owner that is not a sound key keeps its accounts, but is no member. Only members can sign, so
/// nobody can spend from them, even if the key is one for which anybody could forge a signature.
#[derive(Default)]
pub struct Owners {
    is_sound: BTreeMap<PublicKey, bool>,
    frozen: Option<Frozen>,
}

impl Owners {
    /// Notes the owner and line of some account rows, in the file's order.
    pub fn add(&mut self, rows: &[(PublicKey, u64)]) -> Result<(), Error> {
        let newcomers: BTreeSet<_> =
            rows.iter().map(|(key, _)| *key).filter(|key| !self.is_sound.contains_key(key)).collect();
        self.is_sound.par_extend(newcomers.into_par_iter().map(|key| (key, key.is_sound())));
        if self.is_sound.len() > MAX_MEMBERS {
            return Err(Error::Refused(format!(
                "the file has more than the limit of {MAX_MEMBERS} different owners"
            )));
        }
        for &(_, line) in rows.iter().filter(|(key, _)| !self.is_sound[key]) {
            self.frozen.get_or_insert(Frozen { accounts: 0, first_line: line }).accounts += 1;
        }
        Ok(())
    }

    /// The sound keys.
    pub fn members(&self) -> Vec<PublicKey> {
        self.is_sound.iter().filter_map(|(key, is_sound)| is_sound.then_some(*key)).collect()
    }

    /// The accounts of the other keys.
    pub fn frozen(&self) -> Option<Frozen> {
        self.frozen
    }
}
