//! The latest block that a client has seen, which every node that answers it must have.

use crate::{Hash, Header, Height, Seal, encode};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};
use utoipa::ToSchema;

/// The header in which a request shows its [`Checkpoint`], and the answer gives the next one.
pub const SEEN_HEADER: &str = "stepwise-seen";

/// The header that names a recent height, from which a node answers in place of its latest block if it can.
pub const AT_HEADER: &str = "stepwise-at";

/// The largest sealed header in a checkpoint. Proxies commonly take headers of up to 8 KiB.
const MAX_SEALED_BYTES: usize = 3000;

/// A block, written `HEIGHT`, `HEIGHT-HASH` or `HEIGHT-HASH-SEAL`. A height alone is reached again by a chain that has
/// lost the block. The hash tells the two apart, and the seal proves to a node that the block was final.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checkpoint {
    /// The block's height.
    pub height: Height,
    /// The hash of its header.
    pub hash: Option<Hash>,
    /// That header with its seal, which nobody has checked.
    pub sealed: Option<SealedHeader>,
}

/// The body of `POST /v1/seals`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SealedHeader {
    /// A block's header.
    pub header: Header,
    /// The validators' certificate that it is final.
    #[schema(value_type = String)]
    pub seal: Seal,
}

/// The answer of `POST /v1/seals`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Shown {
    /// How the node's history stands to the block: `same`, `behind`, `ahead` or `forked`.
    pub relation: String,
}

impl Checkpoint {
    /// The checkpoint of a sealed block, unless it would not fit a header.
    pub fn sealed(header: Header, seal: Seal) -> Option<Self> {
        let (height, hash) = (header.height, Some(header.hash()));
        let fits = encode(&(&header, &seal)).len() <= MAX_SEALED_BYTES;
        fits.then_some(Self { height, hash, sealed: Some(SealedHeader { header, seal }) })
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.height)?;
        self.hash.iter().try_for_each(|hash| write!(f, "-{hash}"))?;
        self.sealed.iter().try_for_each(|it| write!(f, "-{}", hex::encode(encode(&(&it.header, &it.seal)))))
    }
}

impl FromStr for Checkpoint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let mut parts = text.splitn(3, '-');
            let height = parts.next()?.parse().ok()?;
            let hash = parts.next().map(str::parse).transpose().ok()?;
            let Some(sealed) = parts.next() else { return Some(Self { height, hash, sealed: None }) };
            let (header, seal) = borsh::from_slice(&hex::decode(sealed).ok()?).ok()?;
            Self::sealed(header, seal).filter(|it| (it.height, it.hash) == (height, hash))
        };
        parse().ok_or("expected 0, HEIGHT-HASH, or the Stepwise-Seen header of an earlier answer")
    }
}
