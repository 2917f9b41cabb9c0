//! References to subtrees, in memory or on disk.

use std::{
    borrow::Cow,
    sync::{Arc, OnceLock},
};

use parking_lot::{RwLock, RwLockReadGuard};
use stepwise_types::Hash;

use super::branch::Branch;
use crate::{
    Result,
    format::{Summary, Totals},
    proof::Exhibits,
    store::{
        cache::prefetch,
        files::{Files, check_branch, checked_page, patched},
        record::{Location, Record, USUAL_CHILDREN},
    },
};

/// A subtree of at most this size is not shared out among threads.
const ONE_THREAD_BYTES: u64 = 256 << 10;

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
    /// The size of the subtree, which decides that too.
    pub totals: Totals,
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
    /// How a page differs from that record.
    pub patch: Option<Record>,
    /// The commit that it was reached from. The children of each large branch get a copy of
    /// their own, so that threads do not fight over one reference count.
    pub files: Arc<Files>,
}

impl Stored {
    /// A record that needs no patch.
    pub fn whole(location: Location, files: Arc<Files>) -> Self {
        Self { location, patch: None, files }
    }

    /// The patch, which is empty if there is none.
    pub fn patch(&self) -> &[u8] {
        self.patch.as_deref().unwrap_or_default()
    }

    /// The checked record of the page whose hash is `hash`.
    pub fn base(&self, hash: &Hash, heat: Heat) -> Result<Record> {
        self.files.checked(self.location, heat, |base| self.check(true, hash, base))
    }

    fn check(&self, is_page: bool, hash: &Hash, record: &[u8]) -> Result<()> {
        match is_page {
            true => checked_page(self.location, self.patch(), hash, record).map(drop),
            false => check_branch(self.location, hash, record),
        }
    }

    /// The page, given that record.
    pub fn page<'a>(&self, base: &'a [u8]) -> Result<Cow<'a, [u8]>> {
        patched(self.location, self.patch(), base)
    }
}

impl Link {
    /// A link that a commit can redirect.
    pub fn shared(summary: Summary, node: Node, heat: Heat) -> Self {
        Self { place: Place::Shared(Slot::new(node, summary.totals, heat)), summary }
    }

    /// A link to a new branch.
    pub fn of_branch(summary: Summary, branch: Branch, heat: Heat) -> Self {
        let node = Node::Branch(summary.hash, branch);
        Self::shared(summary, node, heat)
    }

    /// Makes this the top of a tree. Each commit points the top at its own files, so that a range
    /// which does not change keeps no removed file open.
    ///
    /// A top has no parent to hold a patch, so a patched page is written again.
    pub fn into_root(self) -> Result<Self> {
        let node = match self.stored() {
            Some(Stored { patch: Some(_), .. }) => Node::Page(self.page(Heat::Hot)?),
            Some(stored) if self.slot().is_none() => Node::Stored(stored),
            _ => return Ok(self),
        };
        Ok(Self::shared(self.summary, node, Heat::Hot))
    }

    /// The node's record, if it has one.
    pub fn stored(&self) -> Option<Stored> {
        match &self.place {
            Place::Stored(stored) => Some(stored.clone()),
            Place::Shared(slot) => match &*slot.node() {
                Node::Stored(stored) => Some(stored.clone()),
                _ => None,
            },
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

    /// Whether it is an unwritten branch that uses the same records as the one at `other`.
    pub fn is_only_patched(&self, other: Option<Location>) -> bool {
        self.slot().is_some_and(
            |slot| matches!(&*slot.node(), Node::Branch(_, branch) if branch.only_patches(other)),
        )
    }

    /// The bytes of a page.
    pub fn page(&self, heat: Heat) -> Result<Record> {
        let read = |stored: &Stored| {
            let base = stored.base(&self.summary.hash, heat)?;
            Ok(if stored.patch.is_some() { stored.page(&base)?.into() } else { base })
        };
        self.open(read, |node| if let Node::Page(page) = node { Some(page) } else { None })
    }

    /// What `read` makes of a page, which is not copied to be kept.
    pub fn with_page<T>(&self, heat: Heat, read: impl FnOnce(&[u8]) -> T) -> Result<T> {
        match &self.place {
            Place::Stored(stored) => Ok(read(&stored.page(&stored.base(&self.summary.hash, heat)?)?)),
            Place::Shared(_) => Ok(read(&self.page(heat)?)),
        }
    }

    /// The branch at the top of a subtree that is no page.
    pub fn branch(&self, heat: Heat) -> Result<Branch> {
        let read = |Stored { location, files, .. }: &Stored| {
            let record = files
                .checked(*location, heat, |record| check_branch(*location, &self.summary.hash, record))?;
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
    pub fn new(node: Node, totals: Totals, heat: Heat) -> Arc<Self> {
        Arc::new(Self { heat, totals, planned: OnceLock::new(), node: RwLock::new(node) })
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

    /// Has the processor start loading an unwritten node, which is about to be used.
    pub fn expect(&self) {
        match &*self.node() {
            Node::Page(record) => prefetch(&**record),
            Node::Branch(_, branch) => prefetch(branch.record()),
            Node::Stored(_) | Node::Exhibit(_) => {}
        }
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
