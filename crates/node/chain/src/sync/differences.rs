//! Listing the keys on which a local tree and the peers' finalized state disagree.

use super::{Peers, intake::Sink, offers::Lease};
use crate::{Error, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_engine::item::Item;
use stepwise_state::{Importer, Range, Tree};
use stepwise_types::{Height, encode};

/// Starts the stored form of [`Differences`], and names its version.
const MAGIC: &[u8] = b"stepwise-differences-v1";

/// The most of the peers' state that a comparison takes into memory.
const MAX_BYTES: u64 = 256 << 20;

/// One key whose value differs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Difference {
    /// The key's range.
    pub range: Range,
    /// The key.
    pub key: Vec<u8>,
    /// The account that it belongs to, unless it is system state.
    pub account: Option<String>,
    /// The local value.
    pub ours: Option<Vec<u8>>,
    /// The finalized value.
    pub theirs: Option<Vec<u8>>,
}

/// The result of a comparison.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Differences {
    /// The height of the peers' state. If it is not the local one, the list includes the later changes.
    pub height: Height,
    /// In the order of ranges, then of keys.
    pub listed: Vec<Difference>,
    /// Whether there are no others.
    pub is_complete: bool,
}

impl Differences {
    /// The stored form.
    pub fn encode(&self) -> Vec<u8> {
        [MAGIC, &encode(self)].concat()
    }

    /// Reads the stored form.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let decoded = bytes.strip_prefix(MAGIC).and_then(|rest| borsh::from_slice(rest).ok());
        decoded.ok_or_else(|| Error::Refused("this is not a list of differences in format 1".into()))
    }
}

impl Peers {
    /// Lists up to `limit` keys that differ between `ours` and the finalized state at `height`, or the
    /// latest if no peer has that one. Only the subtrees that differ are fetched.
    pub async fn differences(&self, ours: &Tree, height: Height, limit: usize) -> Result<Differences> {
        self.compare(ours, self.lease(Some(height), 0).await?, limit).await
    }

    /// The same, but it fails with [`Error::Retry`] if no peer has the state at `height`.
    pub async fn differences_at(&self, ours: &Tree, height: Height, limit: usize) -> Result<Differences> {
        self.compare(ours, self.lease(Some(height), Height::MAX).await?, limit).await
    }

    /// `ours` with the system range of a finalized state at height `least` or later.
    pub async fn system_range(&self, ours: &Tree, least: Height) -> Result<Tree> {
        let lease = self.lease(None, least).await?;
        let ([headers, entries, _, cells], [_, _, system, _]) = (ours.roots(), lease.offer.roots);
        let importer = Importer::new(ours.clone(), [headers, entries, system, cells]);
        let theirs = self.import(&lease, importer, Sink::Memory, MAX_BYTES, &|_| {}).await?;
        if theirs.root(Range::System) != system {
            return Err(Error::Refused(format!("the peers' system state differs by over {MAX_BYTES} bytes")));
        }
        Ok(theirs)
    }

    async fn compare(&self, ours: &Tree, lease: Lease, limit: usize) -> Result<Differences> {
        let (ours, roots, height) = (ours.clone(), lease.offer.roots, lease.offer.height());
        let theirs =
            self.import(&lease, Importer::new(ours.clone(), roots), Sink::Memory, MAX_BYTES, &|_| {}).await?;
        let compare = move |_: &Self| {
            let mut listed = list(&ours, &theirs, limit.saturating_add(1))?;
            let is_complete = theirs.roots() == roots && listed.len() <= limit;
            listed.truncate(limit);
            Ok(Differences { height, listed, is_complete })
        };
        self.blocking(compare).await
    }
}

fn list(ours: &Tree, theirs: &Tree, limit: usize) -> Result<Vec<Difference>> {
    let in_range = |range| ours.differences(theirs, range).map(move |difference| (range, difference));
    let named = Range::ALL.into_iter().flat_map(in_range).take(limit).map(|(range, difference)| {
        let difference = difference?;
        let key = difference.key;
        let account = match key.get(..32) {
            Some(account_key) if matches!(range, Range::Headers | Range::Entries) => {
                account_id([theirs, ours], account_key)?
            }
            _ => None,
        };
        Ok(Difference {
            range,
            key,
            account,
            ours: difference.ours.map(Vec::from),
            theirs: difference.theirs.map(Vec::from),
        })
    });
    named.collect()
}

fn account_id(trees: [&Tree; 2], key: &[u8]) -> Result<Option<String>> {
    for tree in trees {
        if let Some(value) = tree.get(Range::Headers, key)?
            && let Ok((id, _)) = Item::parse(Range::Headers, key, &value).and_then(|header| header.account())
        {
            return Ok(Some(id.to_owned()));
        }
    }
    Ok(None)
}
