//! What a module says about the owners of accounts.

/// The custom section that holds its [`Ownership`]. Releases before protocol 6 ignore it.
pub const OWNER_SECTION: &str = "stepwise-owner";

const KEY_BYTES: usize = 32;

/// Where a header's body has its owner's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnerPlace {
    /// After the first so many bytes.
    After(u32),
    /// Before the last so many bytes.
    Before(u32),
}

impl OwnerPlace {
    /// The key, unless the body is too short.
    #[inline]
    pub fn key_in(self, body: &[u8]) -> Option<&[u8; KEY_BYTES]> {
        match self {
            Self::After(bytes) => body.get(bytes as usize..)?.first_chunk(),
            Self::Before(bytes) => body[..body.len().checked_sub(bytes as usize)?].last_chunk(),
        }
    }
}

/// The content of that section. A module without it has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ownership {
    /// Without a place, the host exports a header and takes its row's `owner`.
    pub place: Option<OwnerPlace>,
    /// Whether its conversion may give an account another owner.
    pub may_change: bool,
}

impl Ownership {
    /// The size of the section.
    pub const BYTES: usize = 6;

    /// Whether owners may change, the kind of place, and its count of bytes (little-endian).
    pub const fn encode(self) -> [u8; Self::BYTES] {
        let (kind, bytes) = match self.place {
            None => (0, 0),
            Some(OwnerPlace::After(bytes)) => (1, bytes),
            Some(OwnerPlace::Before(bytes)) => (2, bytes),
        };
        let [a, b, c, d] = u32::to_le_bytes(bytes);
        [self.may_change as u8, kind, a, b, c, d]
    }

    /// Accepts only what [`Self::encode`] gives.
    pub fn decode(section: &[u8]) -> Option<Self> {
        let [may_change, kind, a, b, c, d] = *section else { return None };
        let bytes = u32::from_le_bytes([a, b, c, d]);
        let place = match kind {
            1 => Some(OwnerPlace::After(bytes)),
            2 => Some(OwnerPlace::Before(bytes)),
            _ => None,
        };
        Some(Self { place, may_change: may_change == 1 }).filter(|it| it.encode() == section)
    }
}
