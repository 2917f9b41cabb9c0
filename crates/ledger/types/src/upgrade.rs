//! The terms on which operators authorize code.

use crate::{Hash, Height, Layout};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::io;
use utoipa::ToSchema;

/// The terms of an upgrade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Upgrade {
    /// The SHA-256 of the module file.
    pub code_hash: Hash,
    /// The first block that runs it.
    pub height: Height,
    /// The layout that the module stores.
    pub layout: Layout,
    /// Bounds the sweep of the migration that this upgrade opens or repairs.
    pub ceiling: Ceiling,
    /// Validators report ready even if the module fails their trial on real items.
    pub skip_trial: bool,
    /// Whether it can be undone, or undoes another. It is left out if it is final.
    #[serde(default, skip_serializing_if = "Mode::is_final")]
    pub mode: Mode,
    /// The SHA-256 of the module that its approvers compared it with. The chain refuses it if another one runs.
    /// A return leaves it out, and so does any motion before protocol 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaces: Option<Hash>,
}

/// Whether an upgrade can be undone, or undoes another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// It has no way back.
    #[default]
    Final,
    /// It changes the layout, and the operators can return from it until they confirm it.
    Provisional,
    /// It brings back the code and the layout that the provisional upgrade replaced.
    Return,
}

/// The most that one block may sweep. The block weight bounds the steps as well.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Ceiling {
    /// Steps in a block.
    pub steps: Option<u32>,
    /// Items that the cursor passes in a block.
    pub items: Option<u64>,
}

impl Upgrade {
    /// Whether validators try it on every item and on live calls before they report. A repair and a return are urgent,
    /// and are meant to change outcomes.
    pub fn gets_full_trial(&self, is_migrating: bool) -> bool {
        !self.skip_trial && !is_migrating && self.mode != Mode::Return
    }

    /// A final upgrade that the validators try first, with no ceiling.
    pub fn new(code_hash: Hash, height: Height, layout: Layout) -> Self {
        let (ceiling, skip_trial, mode, replaces) = Default::default();
        Self { code_hash, height, layout, ceiling, skip_trial, mode, replaces }
    }
}

impl Mode {
    /// The mode of an upgrade to new code.
    pub fn forward(is_provisional: bool) -> Self {
        if is_provisional { Self::Provisional } else { Self::Final }
    }

    /// Whether it is [`Self::Final`].
    pub fn is_final(&self) -> bool {
        *self == Self::Final
    }
}

/// The flag for a hash that follows the flags.
const REPLACES: u8 = 8;

/// The flags are twice the mode's number plus `skip_trial`, so an upgrade keeps the bytes that it was released with.
impl BorshSerialize for Upgrade {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = self.replaces.map_or(0, |_| REPLACES) + 2 * self.mode as u8 + u8::from(self.skip_trial);
        BorshSerialize::serialize(&(self.code_hash, self.height, self.layout, self.ceiling, flags), writer)?;
        self.replaces.iter().try_for_each(|hash| BorshSerialize::serialize(hash, writer))
    }
}

impl BorshDeserialize for Upgrade {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (code_hash, height, layout, ceiling, flags) = <(_, _, _, _, u8)>::deserialize_reader(reader)?;
        let modes = [Mode::Final, Mode::Provisional, Mode::Return];
        let unknown =
            || io::Error::new(io::ErrorKind::InvalidData, format!("no upgrade has the flags {flags}"));
        Ok(Self {
            code_hash,
            height,
            layout,
            ceiling,
            skip_trial: flags % 2 == 1,
            mode: *modes.get(usize::from((flags & !REPLACES) / 2)).ok_or_else(unknown)?,
            replaces: (flags & REPLACES != 0).then(|| Hash::deserialize_reader(reader)).transpose()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn the_last_byte_has_the_mode_and_whether_to_skip_the_trial() {
        let mut bytes = Vec::new();
        for (flags, mode) in [(0, Mode::Final), (2, Mode::Provisional), (4, Mode::Return)] {
            for skip_trial in [false, true] {
                let terms = Upgrade { mode, skip_trial, ..Upgrade::new(Hash([1; 32]), 9, 2) };
                bytes = encode(&terms);
                assert_eq!(borsh::from_slice(&bytes).ok(), Some(terms));
                assert_eq!((bytes.pop(), bytes.len()), (Some(flags + u8::from(skip_trial)), 44));
            }
        }
        assert!(borsh::from_slice::<Upgrade>(&[bytes, vec![6]].concat()).is_err());
    }

    #[test]
    fn the_replaced_module_follows_the_flags() {
        let unnamed = Upgrade { mode: Mode::Provisional, ..Upgrade::new(Hash([1; 32]), 9, 2) };
        let named = Upgrade { replaces: Some(Hash([7; 32])), ..unnamed };
        let bytes = [&encode(&unnamed)[..44], &[10], &[7; 32]].concat();
        assert_eq!((encode(&named), borsh::from_slice(&bytes).ok()), (bytes, Some(named)));
    }
}
