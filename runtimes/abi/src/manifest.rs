//! What a module says about itself.

use crate::{MAX_NAME_BYTES, VERSION};

const CONVERTS: u8 = 1;
const AUDITS_PREVIOUS: u8 = 2;
const FOLDS: u8 = 4;
const LOCATED: u8 = 8;
const NAME_OFFSET: usize = 6;

/// The content of a module's manifest section.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Manifest<'a> {
    /// 1 to 32 printable ASCII characters, without spaces.
    pub name: &'a str,
    /// The layout that the module reads and writes.
    pub layout: u16,
    /// The layout that its conversion reads.
    pub converts_from: Option<u16>,
    /// Whether its `holdings` also reads that older layout.
    pub audits_previous: bool,
    /// Whether it converts whole accounts, by a fold, and not single items.
    pub folds: bool,
    /// Whether its `convert` takes a [located](crate::Located) record and may give money away. Only such a module has registers.
    pub is_located: bool,
}

impl<'a> Manifest<'a> {
    /// The size of the section.
    pub const BYTES: usize = NAME_OFFSET + MAX_NAME_BYTES;

    /// The ABI version, flags, both layouts (little-endian) and the name, padded with zeros.
    pub const fn encode(&self) -> [u8; Manifest::BYTES] {
        assert!(self.name.len() <= MAX_NAME_BYTES, "a runtime's name has at most 32 bytes");
        let (converts, previous) = match self.converts_from {
            Some(layout) => (CONVERTS, layout.to_le_bytes()),
            None => (0, [0; 2]),
        };
        let flags = converts
            | if self.audits_previous { AUDITS_PREVIOUS } else { 0 }
            | if self.folds { FOLDS } else { 0 }
            | if self.is_located { LOCATED } else { 0 };
        let layout = self.layout.to_le_bytes();
        let mut bytes = [0; Manifest::BYTES];
        let (fields, name) = bytes.split_at_mut(NAME_OFFSET);
        fields.copy_from_slice(&[VERSION, flags, layout[0], layout[1], previous[0], previous[1]]);
        name.split_at_mut(self.name.len()).0.copy_from_slice(self.name.as_bytes());
        bytes
    }

    /// Accepts only what [`Manifest::encode`] gives, with a valid name.
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (fields, padded) = bytes.split_first_chunk::<NAME_OFFSET>()?;
        let name = padded.split(|&byte| byte == 0).next()?;
        let manifest = Self {
            name: str::from_utf8(name).ok().filter(|_| crate::wire::is_name(name))?,
            layout: u16::from_le_bytes([fields[2], fields[3]]),
            converts_from: (fields[1] & CONVERTS != 0).then(|| u16::from_le_bytes([fields[4], fields[5]])),
            audits_previous: fields[1] & AUDITS_PREVIOUS != 0,
            folds: fields[1] & FOLDS != 0,
            is_located: fields[1] & LOCATED != 0,
        };
        (manifest.encode() == bytes).then_some(manifest)
    }
}
