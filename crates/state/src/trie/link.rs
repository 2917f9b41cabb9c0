//! References to subtrees, in memory or on disk.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::RwLock;

use crate::{
    Result,
    format::{Summary, page},
    store::{
        files::{Files, damaged},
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
    /// A branch that has not been written, as its children in key order.
    Branch(Arc<[Link]>),
    /// Either kind, on disk.
    Stored(Stored),
}

/// A record, and the files that hold it and everything below it.
#[derive(Clone)]
pub struct Stored {
    /// Where the record is.
    pub location: Location,
    /// The commit that it was reached from.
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
    pub fn node(&self) -> Node {
        match &self.place {
            Place::Stored(stored) => Node::Stored(stored.clone()),
            Place::Shared(slot) => slot.node.read().clone(),
        }
    }

    /// The slot, if the node started out in memory.
    pub fn slot(&self) -> Option<&Slot> {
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
                Node::Page(_) | Node::Branch(_) => None,
            },
        }
    }

    /// The bytes of a page.
    pub fn page(&self, heat: Heat) -> Result<Bytes> {
        match self.node() {
            Node::Page(page) => Ok(page),
            Node::Stored(stored) => stored.load(heat, |bytes| page::hash(bytes) == self.summary.hash),
            Node::Branch(_) => unreachable!("a subtree of page size is a page"),
        }
    }

    /// The children of a branch, in key order.
    pub fn children(&self, heat: Heat) -> Result<Vec<Self>> {
        match self.node() {
            Node::Branch(children) => Ok(children.to_vec()),
            Node::Stored(stored) => {
                let record = stored.load(heat, |bytes| record::is_branch(bytes, &self.summary.hash))?;
                let mut children = Vec::with_capacity(record.len() / 48);
                children.extend(record::children(&record).map(|child| stored.link(child)));
                Ok(children)
            }
            Node::Page(_) => unreachable!("a subtree above page size is a branch"),
        }
    }

    /// The child of a branch whose prefix covers `key`.
    pub fn child_covering(&self, key: &[u8]) -> Result<Option<Self>> {
        match self.node() {
            Node::Branch(children) => {
                Ok(children.iter().find(|child| child.summary.prefix.covers(key)).cloned())
            }
            Node::Stored(stored) => {
                let record = stored.load(Heat::Hot, |bytes| record::is_branch(bytes, &self.summary.hash))?;
                let child = record::children(&record).find(|(summary, _)| summary.prefix.covers(key));
                Ok(child.map(|child| stored.link(child)))
            }
            Node::Page(_) => unreachable!("a subtree above page size is a branch"),
        }
    }
}

impl AsRef<Summary> for Link {
    fn as_ref(&self) -> &Summary {
        &self.summary
    }
}

impl Slot {
    /// Replaces the node with a durable record of the same content.
    pub fn settle(&self, stored: Stored) {
        // The old node is dropped after the lock is released.
        let _old = std::mem::replace(&mut *self.node.write(), Node::Stored(stored));
    }
}

impl Stored {
    fn link(&self, (summary, location): (Summary, Location)) -> Link {
        Link { summary, place: Place::Stored(Self { location, files: self.files.clone() }) }
    }

    fn load(&self, heat: Heat, is_intact: impl Fn(&[u8]) -> bool) -> Result<Bytes> {
        if let Some(record) = self.files.cache.get(self.location) {
            return Ok(record);
        }
        let record = self.files.read(self.location)?;
        if !is_intact(&record) {
            return Err(damaged(self.location, "does not match its hash"));
        }
        if heat == Heat::Hot {
            self.files.cache.insert(self.location, record.clone());
        }
        Ok(record)
    }
}
