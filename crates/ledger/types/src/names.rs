//! What people call validators and operators. No hash or signature covers a name.

use crate::PublicKey;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

const MAX_NAME_BYTES: usize = 100;

/// Names, by a validator's identity or an operator's key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(transparent)]
pub struct Names(pub BTreeMap<PublicKey, String>);

impl Names {
    /// The key's name, or else its first eight digits.
    pub fn of(&self, key: &PublicKey) -> String {
        self.0.get(key).cloned().unwrap_or_else(|| hex::encode(&key.0[..4]))
    }

    /// Checks that a name is short, and cannot be taken for markup or steer a terminal.
    pub fn check(name: &str) -> Result<(), String> {
        let is_plain = |character: char| character.is_alphanumeric() || " -.,&'()_".contains(character);
        if name.is_empty()
            || name.len() > MAX_NAME_BYTES
            || name.trim() != name
            || !name.chars().all(is_plain)
        {
            let rule = format!("up to {MAX_NAME_BYTES} bytes of letters, digits, inner spaces and -.,&'()_");
            return Err(format!("{name:?} is not a name: it takes {rule}"));
        }
        Ok(())
    }
}
