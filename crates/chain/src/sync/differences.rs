//! Listing the keys on which a local tree and the peers' finalized state disagree.

use super::Peers;
use crate::Result;
use stepwise_engine::item::Item;
use stepwise_state::{Bytes, Importer, Range, Tree};
use stepwise_types::Height;

/// One key whose value differs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// The key's range.
    pub range: Range,
    /// The key.
    pub key: Vec<u8>,
    /// The account that it belongs to, unless it is system state.
    pub account: Option<String>,
    /// The local value.
    pub ours: Option<Bytes>,
    /// The finalized value.
    pub theirs: Option<Bytes>,
}

/// The result of a comparison.
#[derive(Clone, Debug)]
pub struct Differences {
    /// The height of the peers' state. If it is not the local one, the list includes the later changes.
    pub height: Height,
    /// In the order of ranges, then of keys.
    pub listed: Vec<Difference>,
    /// Whether there are no others.
    pub is_complete: bool,
}

impl Peers {
    /// Lists up to `limit` keys that differ between `ours` and the finalized state at `height`, or the
    /// latest if no peer has that one. Only the subtrees that differ are fetched.
    pub async fn differences(&self, ours: &Tree, height: Height, limit: usize) -> Result<Differences> {
        let lease = self.lease(Some(height), 0).await?;
        let (ours, roots, height) = (ours.clone(), lease.offer.roots, lease.offer.height());
        let theirs = self.import(&lease, Importer::new(ours.clone(), roots), None, &|_| {}).await?;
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
            Some(account_key) if range != Range::System => account_id([theirs, ours], account_key)?,
            _ => None,
        };
        Ok(Difference { range, key, account, ours: difference.ours, theirs: difference.theirs })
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
