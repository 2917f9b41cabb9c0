//! The feed of finalized calls.

use super::FinalCall;
use crate::{Hash, Height, PublicKey};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};
use utoipa::ToSchema;

/// The most calls in one page of the feed.
pub const MAX_FEED_CALLS: usize = 10_000;

/// A place in the feed, written `HEIGHT`, `HEIGHT.INDEX` or `HEIGHT.INDEX.MARK`, perhaps `~KEY` or `_COUNT` for its
/// [`Conversions`], and perhaps `-HASH`. It means the same on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Cursor {
    /// The block.
    pub height: Height,
    /// How many of its calls come before.
    pub index: usize,
    /// How far it is in the money that the block's upgrade took from accounts, which comes before the block's calls.
    pub conversions: Option<Conversions>,
    /// Who made it.
    pub issuer: Issuer,
    /// The hash of the block at [`Cursor::last_read`], which names its chain and its history.
    pub after: Option<Hash>,
}

impl Cursor {
    /// The last height of which a client at this place has read anything.
    pub fn last_read(&self) -> Height {
        self.height.saturating_sub(u64::from(self.index == 0 && self.conversions.is_none()))
    }
}

/// A place among the conversions that a block lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conversions {
    /// Before the accounts whose keys begin with this number or a higher one.
    From(u128),
    /// After all of them, which were so many.
    Done(usize),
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
        let Self { height, index, conversions, issuer, after } = self;
        match issuer {
            Issuer::Client => write!(f, "{height}"),
            Issuer::Chain => write!(f, "{height}.{index}"),
            Issuer::Marked(mark) => write!(f, "{height}.{index}.{mark}"),
        }?;
        match conversions {
            Some(Conversions::From(key)) => write!(f, "~{key:x}")?,
            Some(Conversions::Done(count)) => write!(f, "_{count}")?,
            None => {}
        }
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
            let (text, conversions) = match (text.split_once('~'), text.split_once('_')) {
                (Some((place, key)), _) => {
                    (place, Some(Conversions::From(u128::from_str_radix(key, 16).ok()?)))
                }
                (_, Some((place, count))) => (place, Some(Conversions::Done(count.parse().ok()?))),
                _ => (text, None),
            };
            let (height, index, issuer) = match Vec::from_iter(text.splitn(3, '.'))[..] {
                [height, index, mark] => (height, index, Issuer::Marked(mark.parse().ok()?)),
                [height, index] => (height, index, Issuer::Chain),
                _ if conversions.is_some() => return None,
                _ => (text, "0", Issuer::Client),
            };
            Some(Self {
                height: height.parse().ok()?,
                index: index.parse().ok()?,
                conversions,
                issuer,
                after,
            })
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

/// The parameters of `GET /v1/feed`, as a client sends them.
#[derive(Clone, Debug, Serialize)]
pub struct FeedRequest {
    /// Where the page starts.
    pub from: Cursor,
    /// The most calls in it.
    pub limit: usize,
    /// Only the calls that post to this account.
    pub account: Option<String>,
    /// Only the calls that post to this member's accounts, or that it signed.
    pub owner: Option<PublicKey>,
    /// The page's last block at the latest.
    pub until: Option<Height>,
    /// Whether to read on through a correction whose effects the feed does not show.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub past_corrections: bool,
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
    /// The member to whose accounts `owner` or a certificate has narrowed the page. Absent with `account`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<PublicKey>,
}

/// The member that a header's exported row names as its `owner`.
pub fn row_owner(row: &str) -> Option<PublicKey> {
    #[derive(Deserialize)]
    struct Row {
        owner: PublicKey,
    }
    serde_json::from_str::<Row>(row).ok().map(|row| row.owner)
}
