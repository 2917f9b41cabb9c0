//! The owners that a file names, and which of them become members.

use super::MAX_MEMBERS;
use crate::{Error, genesis::Frozen};
use parking_lot::{Mutex, RwLock};
use std::collections::HashMap;
use stepwise_types::PublicKey;

/// An owner that is not a sound key keeps its accounts, but is no member. Only members can sign, so
/// nobody can spend from them, even if the key is one for which anybody could forge a signature.
#[derive(Default)]
pub struct Owners {
    is_sound: RwLock<HashMap<PublicKey, bool>>,
    frozen: Mutex<Option<Frozen>>,
}

impl Owners {
    /// Notes the owner and line of some account rows. Any thread may call it, in any order.
    pub fn add(&self, mut rows: Vec<(PublicKey, u64)>) -> Result<(), Error> {
        let known = self.is_sound.read();
        rows.retain(|(key, _)| known.get(key) != Some(&true));
        drop(known);
        for (key, line) in rows {
            if !self.check(key)? {
                let mut frozen = self.frozen.lock();
                let frozen = frozen.get_or_insert(Frozen { accounts: 0, first_line: line });
                *frozen = Frozen { accounts: frozen.accounts + 1, first_line: frozen.first_line.min(line) };
            }
        }
        Ok(())
    }

    /// Whether a key is sound, which is slow to find out.
    fn check(&self, key: PublicKey) -> Result<bool, Error> {
        if let Some(is_sound) = self.is_sound.read().get(&key) {
            return Ok(*is_sound);
        }
        let (is_sound, mut known) = (key.is_sound(), self.is_sound.write());
        known.insert(key, is_sound);
        if known.len() > MAX_MEMBERS {
            return Err(Error::Refused(format!(
                "the file has more than the limit of {MAX_MEMBERS} different owners"
            )));
        }
        Ok(is_sound)
    }

    /// The sound keys, in any order.
    pub fn members(&self) -> Vec<PublicKey> {
        self.is_sound.read().iter().filter_map(|(key, is_sound)| is_sound.then_some(*key)).collect()
    }

    /// The accounts of the other keys.
    pub fn frozen(&self) -> Option<Frozen> {
        *self.frozen.lock()
    }
}
