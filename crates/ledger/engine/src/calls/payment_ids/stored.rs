//! The keys of the system range that say which list a record is of, and which records have lapsed.

use super::keeping::Moment;
use crate::Fault;
use std::collections::BTreeMap;
use stepwise_state::{Range, Tree};
use stepwise_types::{Hash, Height, encode};

/// After a record's key, the name of its list.
const LIST_OF: &[u8] = b"payment-list-of/";
/// After a list's name, when its latest call ran.
const LATEST: &[u8] = b"payment-list-ran/";
/// After the height and the key of a record that has lapsed there, nothing.
const LAPSED: &[u8] = b"payment-lapsed/";
/// The queue in which a record waits until then.
const QUEUE: &[u8] = b"payment-queue/";

/// Changes to those keys. They are applied after the changes to the records.
#[derive(Default)]
pub(super) struct Keeping(BTreeMap<Vec<u8>, Option<Vec<u8>>>);

fn in_queue(queue: &[u8], height: Height, key: &Hash) -> Vec<u8> {
    [queue, &height.to_be_bytes(), &key.0].concat()
}

impl Keeping {
    /// Notes that a record is of a list, whose latest call has run `now`.
    pub fn list(&mut self, key: &Hash, list: &Hash, now: Moment) {
        self.0.insert([LIST_OF, &key.0].concat(), Some(encode(list)));
        self.0.insert([LATEST, &list.0].concat(), Some(encode(&now)));
    }

    /// Forgets that, for a list whose time is up.
    pub fn unlist(&mut self, key: &Hash, list: &Hash) {
        self.0.insert([LIST_OF, &key.0].concat(), None);
        self.0.insert([LATEST, &list.0].concat(), None);
    }

    /// Moves a record that is queued at this height among the lapsed.
    pub fn lapse(&mut self, key: &Hash, height: Height) {
        self.0.insert(in_queue(QUEUE, height, key), None);
        self.0.insert(in_queue(LAPSED, height, key), Some(Vec::new()));
    }

    /// Takes it out of those, if it is among them.
    pub fn forget_lapse(&mut self, key: &Hash, height: Height) {
        self.0.insert(in_queue(LAPSED, height, key), None);
    }

    pub fn apply(self, tree: Tree) -> Result<Tree, Fault> {
        if self.0.is_empty() {
            Ok(tree)
        } else {
            Ok(tree.apply(Range::System, self.0.into_iter().collect())?)
        }
    }
}

/// The name of the list that a record is of.
pub(super) fn list_of(tree: &Tree, key: &Hash) -> Result<Option<Hash>, Fault> {
    tree.get(Range::System, &[LIST_OF, &key.0].concat())?.as_deref().map(decode).transpose()
}

/// When the latest call of a list ran, unless its time is up.
pub(super) fn latest_of(tree: &Tree, list: Option<Hash>) -> Result<Option<Moment>, Fault> {
    let Some(list) = list else { return Ok(None) };
    tree.get(Range::System, &[LATEST, &list.0].concat())?.as_deref().map(decode).transpose()
}

/// Whether a record has lapsed at this height.
pub(super) fn has_lapsed(tree: &Tree, key: &Hash, height: Height) -> Result<bool, Fault> {
    Ok(tree.get(Range::System, &in_queue(LAPSED, height, key))?.is_some())
}

/// The height and the key of each record that has lapsed, from the earliest on.
pub(super) fn lapsed(tree: &Tree) -> impl Iterator<Item = Result<(Height, Hash), Fault>> {
    tree.items(Range::System, LAPSED).map_while(|item| match item {
        Ok((key, _)) => {
            Some(decode(key.strip_prefix(LAPSED)?).map(|(height, key)| (Height::from_be_bytes(height), key)))
        }
        Err(fault) => Some(Err(fault.into())),
    })
}

fn decode<T: borsh::BorshDeserialize>(bytes: &[u8]) -> Result<T, Fault> {
    borsh::from_slice(bytes).map_err(|error| Fault::Inconsistent(format!("a system record: {error}")))
}
