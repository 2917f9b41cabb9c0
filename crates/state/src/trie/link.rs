//! References to subtrees, in memory or on disk.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::{RwLock, RwLockReadGuard};
use stepwise_types::Hash;

use crate::{
    Range, Result,
    format::Summary,
    store::{
        files::Files,
        record::{self, Location},
    },
};

/// How soon a record is likely to be used and replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heat {
    /// Touched by a transaction: worth caching, and written beside others that will die young.
    Hot,
    /// Touched by a scan, a sweep or the cleaner, none of which may flush the cache.
    Cold,
}

/// A subtree. It can be read for as long as the link is held.
#[derive(Clone)]
pub struct Link {
    /// What its parent's hash covers.
    pub summary: Summary,
    place: Place,
}

#[derive(Clone)]
enum Place {
    Stored(Stored),
    Shared(Arc<Slot>),
}

/// A node that forks share. A commit swaps its content for a location, which frees the memory for
/// all of them at once.
pub struct Slot {
    /// Which segments it should be written to.
    pub heat: Heat,
    /// Where the commit that is under way will put it.
    pub destination: OnceLock<Location>,
    node: RwLock<Node>,
}

/// What a link leads to at this moment.
#[derive(Clone)]
pub enum Node {
    /// A page that has not been written.
    Page(Bytes),
    /// A branch that has not been written, as its hash and its children in key order.
    Branch(Hash, Arc<Vec<Link>>),
    /// Either kind, on disk.
    Stored(Stored),
}

/// A record, and the files that hold it and everything below it.
#[derive(Clone)]
pub struct Stored {
    /// Where the record is.
    pub location: Location,
    /// The commit that it was reached from. The children of each branch that is read get a copy of
    /// their own, so that threads do not fight over one reference count.
    pub files: Arc<Files>,
}

impl Link {
    /// A link that a commit can redirect.
    pub fn shared(summary: Summary, node: Node, heat: Heat) -> Self {
        let slot = Slot { heat, destination: OnceLock::new(), node: RwLock::new(node) };
        Self { summary, place: Place::Shared(Arc::new(slot)) }
    }

    /// Makes this the top of a tree. Each commit points the top at its own files, so that a range
    /// which does not change keeps no removed file open.
    pub fn into_root(self) -> Self {
        match self.place {
            Place::Stored(stored) => Self::shared(self.summary, Node::Stored(stored), Heat::Hot),
            Place::Shared(_) => self,
        }
    }

    /// The node behind this link.
    fn node(&self) -> Node {
        match &self.place {
            Place::Stored(stored) => Node::Stored(stored.clone()),
            Place::Shared(slot) => slot.node.read().clone(),
        }
    }

    /// The slot, if the node started out in memory.
    pub fn slot(&self) -> Option<&Arc<Slot>> {
        match &self.place {
            Place::Stored(_) => None,
            Place::Shared(slot) => Some(slot),
        }
    }

    /// Where the node is on disk, if it has been committed.
    pub fn location(&self) -> Option<Location> {
        match &self.place {
            Place::Stored(stored) => Some(stored.location),
            Place::Shared(slot) => match &*slot.node.read() {
                Node::Stored(stored) => Some(stored.location),
                Node::Page(_) | Node::Branch(..) => None,
            },
        }
    }

    /// The bytes of a page.
    pub fn page(&self, heat: Heat) -> Result<Bytes> {
        match self.node() {
            Node::Page(page) => Ok(page),
            Node::Stored(Stored { location, files }) => files.page(location, &self.summary.hash, heat),
            Node::Branch(..) => unreachable!("a subtree of page size is a page"),
        }
    }

    /// The children of a branch, in key order.
    pub fn children(&self, heat: Heat) -> Result<Arc<Vec<Self>>> {
        match self.node() {
            Node::Branch(_, children) => Ok(children),
            Node::Stored(Stored { location, files }) => {
                let record = files.branch(location, &self.summary.hash, heat)?;
                let files = Arc::new(Files::clone(&files));
                let mut children = Vec::with_capacity(record.len() / record::LEAST_CHILD_BYTES);
                for (summary, location) in record::children(&record) {
                    children.push(Self {
                        summary,
                        place: Place::Stored(Stored { location, files: files.clone() }),
                    });
                }
                Ok(Arc::new(children))
            }
            Node::Page(_) => unreachable!("a subtree above page size is a branch"),
        }
    }

    /// The one page below this link that could hold `key`.
    pub fn page_for(&self, range: Range, key: &[u8]) -> Result<Option<Bytes>> {
        let Stored { mut location, files } = match self.node() {
            Node::Page(page) => return Ok(Some(page)),
            Node::Branch(_, children) => {
                let child = children.iter().find(|child| child.summary.prefix.covers(key));
                return child.map_or(Ok(None), |child| child.page_for(range, key));
            }
            Node::Stored(stored) => stored,
        };
        let Summary { mut hash, mut totals, .. } = self.summary;
        while !range.is_page(totals) {
            let Some(child) = record::child_covering(&files.branch(location, &hash, Heat::Hot)?, key) else {
                return Ok(None);
            };
            (Summary { hash, totals, .. }, location) = child;
        }
        files.page(location, &hash, Heat::Hot).map(Some)
    }
}

impl AsRef<Summary> for Link {
    fn as_ref(&self) -> &Summary {
        &self.summary
    }
}

impl Slot {
    /// The node as it is now.
    pub fn node(&self) -> RwLockReadGuard<'_, Node> {
        self.node.read()
    }

    /// Replaces the node with a durable record of the same content.
    pub fn settle(&self, stored: Stored) {
        // The old node is dropped after the lock is released.
        let _old = std::mem::replace(&mut *self.node.write(), Node::Stored(stored));
    }
}
