//! References to subtrees, in memory or on disk.

use std::sync::{Arc, OnceLock};

use parking_lot::{RwLock, RwLockReadGuard};
use stepwise_types::Hash;

use super::branch::Branch;
use crate::{
    Result,
    format::Summary,
    proof::Exhibits,
    store::{
        files::Files,
        record::{Location, Record},
    },
};

/// A subtree of at most this size is not shared out among threads.
const ONE_THREAD_BYTES: u64 = 16 << 10;

/// Few branches have more children.
const USUAL_CHILDREN: usize = 20;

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
    /// Where its top node is.
    pub place: Place,
}

/// Where a node is.
#[derive(Clone)]
pub enum Place {
    /// On disk.
    Stored(Stored),
    /// In memory, until a commit writes it.
    Shared(Arc<Slot>),
}

/// A node that forks share. A commit swaps its content for a location, which frees the memory for
/// all of them at once.
pub struct Slot {
    /// Which segments it should be written to.
    pub heat: Heat,
    /// Where the commit that is under way will put it.
    pub planned: OnceLock<Location>,
    node: RwLock<Node>,
}

/// What a link leads to at this moment.
pub enum Node {
    /// A page that has not been written.
    Page(Record),
    /// A branch that has not been written, with its hash.
    Branch(Hash, Branch),
    /// Either kind, on disk.
    Stored(Stored),
    /// Either kind, in a tree that makes or checks a proof.
    Exhibit(Arc<Exhibits>),
}

/// A record, and the files that hold it and everything below it.
#[derive(Clone)]
pub struct Stored {
    /// Where the record is.
    pub location: Location,
    /// The commit that it was reached from. The children of each large branch get a copy of
    /// their own, so that threads do not fight over one reference count.
    pub files: Arc<Files>,
}

impl Link {
    /// A link that a commit can redirect.
    pub fn shared(summary: Summary, node: Node, heat: Heat) -> Self {
        Self { summary, place: Place::Shared(Slot::new(node, heat)) }
    }

    /// Makes this the top of a tree. Each commit points the top at its own files, so that a range
    /// which does not change keeps no removed file open.
    pub fn into_root(self) -> Self {
        match self.place {
            Place::Stored(stored) => Self::shared(self.summary, Node::Stored(stored), Heat::Hot),
            Place::Shared(_) => self,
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
            Place::Shared(slot) => slot.location(),
        }
    }

    /// The bytes of a page.
    pub fn page(&self, heat: Heat) -> Result<Record> {
        let read = |stored: &Stored| stored.files.page(stored.location, &self.summary.hash, heat);
        self.open(read, |node| if let Node::Page(page) = node { Some(page) } else { None })
    }

    /// The branch at the top of a subtree that is no page.
    pub fn branch(&self, heat: Heat) -> Result<Branch> {
        let read = |Stored { location, files }: &Stored| {
            let record = files.branch(*location, &self.summary.hash, heat)?;
            let is_large = self.summary.totals.bytes > ONE_THREAD_BYTES;
            Ok(Branch::stored(record, if is_large { Arc::new(Files::clone(files)) } else { files.clone() }))
        };
        self.open(read, |node| if let Node::Branch(_, branch) = node { Some(branch) } else { None })
    }

    /// The children of a branch, in key order.
    pub fn children(&self, heat: Heat) -> Result<Vec<Self>> {
        let mut children = Vec::with_capacity(USUAL_CHILDREN);
        children.extend(self.branch(heat)?.children().map(|child| child.link()));
        Ok(children)
    }

    /// The node from disk or from memory. No lock is held while it is read.
    fn open<T: Clone>(
        &self,
        read: impl Fn(&Stored) -> Result<T>,
        unwritten: impl Fn(&Node) -> Option<&T>,
    ) -> Result<T> {
        let content = |node: &Node| unwritten(node).expect("a subtree's size decides its kind").clone();
        let stored = match &self.place {
            Place::Stored(stored) => return read(stored),
            Place::Shared(slot) => match &*slot.node() {
                Node::Stored(stored) => stored.clone(),
                Node::Exhibit(exhibits) => {
                    return exhibits.node(&self.summary.hash).map(|node| content(&node));
                }
                node => return Ok(content(node)),
            },
        };
        read(&stored)
    }
}

impl AsRef<Summary> for Link {
    fn as_ref(&self) -> &Summary {
        &self.summary
    }
}

impl Slot {
    /// A slot that no commit has planned for.
    pub fn new(node: Node, heat: Heat) -> Arc<Self> {
        Arc::new(Self { heat, planned: OnceLock::new(), node: RwLock::new(node) })
    }

    /// Where the node is on disk, if it has been committed.
    pub fn location(&self) -> Option<Location> {
        match &*self.node() {
            Node::Stored(stored) => Some(stored.location),
            Node::Page(_) | Node::Branch(..) | Node::Exhibit(_) => None,
        }
    }

    /// Where the node is, or will be after the commit that is under way.
    pub fn destination(&self) -> Location {
        self.location().or_else(|| self.planned.get().copied()).expect("every node has a place by now")
    }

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
