//! References to subtrees, in memory or on disk.

use std::{
    borrow::Cow,
    sync::{Arc, OnceLock},
};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use stepwise_types::Hash;

use super::{Trie, branch::Branch};
use crate::{
    Range, Result,
    format::{Summary, Totals, page::Reader},
    proof::Exhibits,
    store::{
        cache::{Cache, prefetch},
        files::Files,
        patch::Patch,
        recent::Ring,
        record::{Address, Location, Record, USUAL_CHILDREN},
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
    /// The length of its record, until it is written.
    pub size: u32,
    /// The record to which that is, or will be, a branch's delta.
    pub base: Option<Location>,
    /// The node that it was made from. Then each child with a slot replaces one of that node's in the same
    /// way, and the others have the same records.
    pub replaces: Option<Address>,
    /// Where the commit that is under way will put it.
    pub planned: OnceLock<Location>,
    node: RwLock<Node>,
}

/// What a link leads to at this moment.
pub enum Node {
    /// A leaf that has not been written.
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
    pub address: Address,
    /// How a leaf differs from that record, if it does.
    pub patch: Patch,
    /// The commit that it was reached from. The children of each large branch get a copy of
    /// their own, so that threads do not fight over one reference count.
    pub files: Arc<Files>,
}

impl Stored {
    /// A record that needs no patch.
    pub fn whole(location: Location, files: Arc<Files>) -> Self {
        Self { address: Address::whole(location), patch: Patch::new(), files }
    }

    /// The checked record of the leaf that has this summary.
    pub fn base(&self, summary: &Summary, trie: Trie) -> Result<Record> {
        let (location, ring) =
            (self.address.location, self.ring(summary).filter(|_| trie.range != Range::Headers));
        if let Some(record) = ring.and_then(|ring| Some(ring.lock().get(location)?.0.into())) {
            return Ok(record);
        }
        let record = self.files.read(location)?;
        self.files.checked_leaf(trie, location, &self.patch, &summary.hash, &record)?;
        if let Some(ring) = ring.filter(|_| trie.heat == Heat::Hot) {
            ring.lock().insert(location, &record);
        }
        Ok(record)
    }

    /// Where the cache would hold the record of the page that has this summary.
    #[inline]
    pub fn ring(&self, summary: &Summary) -> Option<&Mutex<Ring>> {
        self.files.cache().pages()?.ring(summary.prefix.lowest(), self.address.location)
    }

    /// The page, given that record.
    pub fn page<'a>(&self, base: &'a [u8]) -> Result<Cow<'a, [u8]>> {
        self.files.patched(self.address.location, &self.patch, base)
    }
}

impl Link {
    /// A link that a commit can redirect.
    pub fn shared(summary: Summary, node: Node, heat: Heat) -> Self {
        Self { place: Place::Shared(Slot::new(node, summary.totals, heat, None)), summary }
    }

    /// A link to a new branch.
    pub fn of_branch(summary: Summary, branch: Branch, heat: Heat) -> Self {
        let node = Node::Branch(summary.hash, branch);
        Self::shared(summary, node, heat)
    }

    /// Makes this the top of a tree. Each commit points the top at its own files, so that a range
    /// which does not change keeps no removed file open.
    ///
    /// A top has no parent to hold a patch or to name a base, so a node that has one is written whole.
    pub fn into_root(self, trie: Trie) -> Result<Self> {
        let base = self.slot().map_or_else(|| self.address()?.base, |slot| slot.base);
        let node = match self.stored() {
            _ if base.is_some() => Node::Branch(self.summary.hash, self.branch(Heat::Hot)?.without_base()),
            Some(stored) if !stored.patch.is_empty() => Node::Page(self.leaf(trie.hot())?),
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

    /// The same, which is borrowed if it can be.
    #[inline]
    pub fn borrow_stored(&self) -> Option<Cow<'_, Stored>> {
        if let Place::Stored(stored) = &self.place {
            Some(Cow::Borrowed(stored))
        } else {
            self.stored().map(Cow::Owned)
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
    pub fn address(&self) -> Option<Address> {
        match &self.place {
            Place::Stored(stored) => Some(stored.address),
            Place::Shared(slot) => slot.address(),
        }
    }

    /// Where its own record is, if it has been committed.
    pub fn location(&self) -> Option<Location> {
        self.address().map(|address| address.location)
    }

    /// The bytes of a leaf.
    pub fn leaf(&self, trie: Trie) -> Result<Record> {
        let read = |stored: &Stored| {
            let base = stored.base(&self.summary, trie)?;
            Ok(if stored.patch.is_empty() { base } else { stored.page(&base)?.into() })
        };
        self.open(read, |node| if let Node::Page(page) = node { Some(page) } else { None })
    }

    /// The branch at the top of a subtree that is no leaf.
    pub fn branch(&self, heat: Heat) -> Result<Branch> {
        let read = |Stored { address, files, .. }: &Stored| {
            let (bytes, is_cached) = files.branch(*address, &self.summary.hash, heat)?;
            let is_large = self.summary.totals.bytes > ONE_THREAD_BYTES;
            let files = if is_large { Arc::new(Files::clone(files)) } else { files.clone() };
            Ok(Branch::stored(bytes, is_cached, *address, files))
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
    pub fn new(node: Node, totals: Totals, heat: Heat, replaces: Option<Address>) -> Arc<Self> {
        let (size, base) = match &node {
            Node::Page(page) => (page.len() as u32, None),
            Node::Branch(_, branch) => (branch.size() as u32, branch.base()),
            Node::Stored(stored) => (0, stored.address.base),
            Node::Exhibit(_) => (0, None),
        };
        Arc::new(Self {
            heat,
            totals,
            size,
            base,
            replaces,
            planned: OnceLock::new(),
            node: RwLock::new(node),
        })
    }

    /// Where the node is on disk, if it has been committed.
    pub fn address(&self) -> Option<Address> {
        match &*self.node() {
            Node::Stored(stored) => Some(stored.address),
            Node::Page(_) | Node::Branch(..) | Node::Exhibit(_) => None,
        }
    }

    /// Where the node is, or will be after the commit that is under way.
    pub fn destination(&self) -> Location {
        self.address()
            .map(|it| it.location)
            .or_else(|| self.planned.get().copied())
            .expect("every node has a place by now")
    }

    /// Has the processor start loading the first `bytes` of an unwritten node, and its reference count.
    pub fn expect(&self, bytes: usize) {
        match &*self.node() {
            Node::Page(record) => prefetch(&record[..record.len().min(bytes)]),
            Node::Branch(_, branch) => branch.expect(bytes),
            Node::Stored(_) | Node::Exhibit(_) => {}
        }
    }

    /// The node as it is now.
    pub fn node(&self) -> RwLockReadGuard<'_, Node> {
        self.node.read()
    }

    /// Appends the record of a planned node whose children all have a place, and caches it if the next block is
    /// likely to read it.
    pub fn put(&self, out: &mut Vec<u8>, cache: &Cache) {
        let location = *self.planned.get().expect("it has a place");
        match &mut *self.node.write() {
            Node::Page(page) => {
                out.extend_from_slice(page);
                if let Some(pages) = cache.pages().filter(|_| self.heat == Heat::Hot)
                    && let Some((key, _)) = Reader::new(page).next_item()
                    && let Some(ring) = pages.ring(key, location)
                {
                    ring.lock().insert(location, page);
                }
            }
            Node::Branch(hash, branch) => {
                if let Some(bytes) = branch.put(out, hash, self.heat) {
                    cache.insert(Address { location, base: self.base }, bytes);
                }
            }
            Node::Stored(_) | Node::Exhibit(_) => unreachable!("only one commit runs at a time"),
        }
    }

    /// Replaces the node with a durable record of the same content.
    pub fn settle(&self, location: Location, files: Arc<Files>) {
        let stored = Stored { address: Address { location, base: self.base }, patch: Patch::new(), files };
        // The old node is dropped after the lock is released.
        let _old = std::mem::replace(&mut *self.node.write(), Node::Stored(stored));
    }
}
