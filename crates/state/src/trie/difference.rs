//! The keys in which two trees differ.

use bytes::Bytes;

use super::walk::Items;
use crate::{Range, Result, Tree};

/// A key whose value is not the same in two trees. `None` means that it is absent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// The key.
    pub key: Vec<u8>,
    /// Its value in the first tree.
    pub ours: Option<Bytes>,
    /// Its value in the other tree.
    pub theirs: Option<Bytes>,
}

impl Tree {
    /// The differences from `other` in key order, which may belong to another store. Subtrees with
    /// equal hashes are not read. The iterator ends after a fault.
    pub fn differences(
        &self,
        other: &Self,
        range: Range,
    ) -> impl Iterator<Item = Result<Difference>> + Send + use<> {
        let mut sides = Some([self, other].map(|tree| Items::new(tree.walk(range, &[]))));
        std::iter::from_fn(move || {
            let [ours, theirs] = sides.as_mut()?;
            next_difference(ours, theirs).inspect_err(|_| sides = None).transpose()
        })
    }
}

fn next_difference(ours: &mut Items, theirs: &mut Items) -> Result<Option<Difference>> {
    loop {
        if ours.open.is_empty() && theirs.open.is_empty() {
            skip_shared(ours, theirs)?;
        }
        ours.fill()?;
        theirs.fill()?;
        let lowest = [ours.open.front(), theirs.open.front()].into_iter().flatten().map(|(key, _)| key).min();
        let Some(key) = lowest.cloned() else { return Ok(None) };
        let take = |side: &mut Items| side.open.pop_front_if(|item| item.0 == key).map(|(_, value)| value);
        let (ours, theirs) = (take(ours), take(theirs));
        if ours != theirs {
            return Ok(Some(Difference { key, ours, theirs }));
        }
    }
}

/// Passes over equal subtrees, opening the earlier or wider side until a page differs.
fn skip_shared(ours: &mut Items, theirs: &mut Items) -> Result<()> {
    while let (Some(a), Some(b)) = (ours.walk.peek(), theirs.walk.peek()) {
        let order = a.summary.prefix.cmp(&b.summary.prefix);
        if a.summary.hash == b.summary.hash {
            ours.walk.skip();
            theirs.walk.skip();
        } else if !(order.is_le() && ours.walk.descend()? || order.is_ge() && theirs.walk.descend()?) {
            break;
        }
    }
    Ok(())
}
