//! The feed of finalized calls.

use super::Fate;
use crate::{Hash, Height, Nonce, PublicKey};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};
use utoipa::ToSchema;

/// The most calls in one page of the feed.
pub const MAX_FEED_CALLS: usize = 10_000;

/// A place in the feed, written `HEIGHT`, `HEIGHT.INDEX` or `HEIGHT.INDEX.MARK`, and then perhaps `-HASH`. It means
/// the same on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Cursor {
    /// The block.
    pub height: Height,
    /// How many of its calls come before.
    pub index: usize,
    /// Who made it.
    pub issuer: Issuer,
    /// The hash of the block at [`Cursor::last_read`], which names its chain and its history.
    pub after: Option<Hash>,
}

impl Cursor {
    /// The last height of which a client at this place has read anything.
    pub fn last_read(&self) -> Height {
        self.height.saturating_sub(u64::from(self.index == 0))
    }
}

/// Where a cursor comes from. Heights are used again by a successor chain, and after a recovery that gives up blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Issuer {
    /// A client, which gave a height.
    Client,
    /// A page before any such event.
    Chain,
    /// A page after one, by the start of its hash.
    Marked(u32),
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { height, index, issuer, after } = self;
        match issuer {
            Issuer::Client => write!(f, "{height}"),
            Issuer::Chain => write!(f, "{height}.{index}"),
            Issuer::Marked(mark) => write!(f, "{height}.{index}.{mark}"),
        }?;
        after.iter().try_for_each(|hash| write!(f, "-{hash}"))
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (text, after) = match text.split_once('-') {
                Some((place, hash)) => (place, Some(hash.parse().ok()?)),
                None => (text, None),
            };
            let (height, index, issuer) = match Vec::from_iter(text.splitn(3, '.'))[..] {
                [height, index, mark] => (height, index, Issuer::Marked(mark.parse().ok()?)),
                [height, index] => (height, index, Issuer::Chain),
                _ => (text, "0", Issuer::Client),
            };
            Some(Self { height: height.parse().ok()?, index: index.parse().ok()?, issuer, after })
        };
        parse().ok_or("expected a height, or the `next` of a page")
    }
}

impl TryFrom<String> for Cursor {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Cursor> for String {
    fn from(cursor: Cursor) -> Self {
        cursor.to_string()
    }
}

/// A call that a finalized block ran.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FinalCall {
    /// The block.
    pub height: Height,
    /// Its position among the block's calls, from 0.
    pub index: usize,
    /// The block's stamp, in Unix milliseconds.
    pub time_ms: u64,
    /// The transaction's id, or the hash of the operators' motion.
    pub id: Hash,
    /// The member that signed. Null for a call by the operators.
    pub signer: Option<PublicKey>,
    /// The transaction's nonce. Null for a call by the operators.
    pub nonce: Option<Nonce>,
    /// The last height at which it could have run.
    pub expires: Height,
    /// The JSON text, exactly as it was signed.
    pub call: String,
    /// `succeeded` or `failed`.
    pub status: Fate,
    /// Why it failed.
    pub error: Option<String>,
}

/// The answer of `GET /v1/feed`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeedPage {
    /// Every call from `from` up to `next`, in the order in which they ran. Conversions are not calls.
    pub calls: Vec<FinalCall>,
    /// The `from` of the next page.
    #[schema(value_type = String)]
    pub next: Cursor,
    /// The last block all of whose calls come before `next`.
    pub complete_height: Height,
    /// The node's latest block.
    pub height: Height,
}

/// The member that a header's exported row names as its `owner`.
pub fn row_owner(row: &str) -> Option<PublicKey> {
    #[derive(Deserialize)]
    struct Row {
        owner: PublicKey,
    }
    serde_json::from_str::<Row>(row).ok().map(|row| row.owner)
}
