//! Copying a tree from peers that need not be trusted.
//!
//! The importer starts from the roots and works down. It asks for a subtree whose hash it already
//! knows, and gets either the items or an outline of smaller subtrees, so each answer is checked on
//! its own. What it has so far is an ordinary tree, and a subtree that already matches is never
//! asked for. That one rule gives resuming after a crash, moving to a newer root, and catching up
//! from an old disk.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_types::Hash;

use crate::{
    Fault, MAX_VALUE_BYTES, Range, Result, Roots, Tree,
    format::{
        Prefix, Summary, check_item, empty_root, halves,
        page::{Batch, Reader},
    },
    trie::{self, Trie, link::Link, splice::Graft, walk::Walk},
};

/// A subtree of several items is sent whole if its keys and values fit in this.
const ITEMS_BYTES: u64 = 1 << 20;

/// No encoded [`Chunk`] of an honest peer is longer.
pub const MAX_CHUNK_BYTES: usize = MAX_VALUE_BYTES + (4 << 10);

/// Names one chunk: the items of a range under a key prefix.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ChunkId {
    range: Range,
    prefix: Prefix,
}

/// One subtree, or the outline of one that is too large to send at once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk(Content);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Content {
    /// All its items, encoded like one long page.
    Items(Vec<u8>),
    /// The subtrees that it is made of, in key order.
    Outline(Vec<Summary>),
}

/// A chunk whose pages have been made and hashed. That is most of an import's work, and needs no importer.
pub struct Unpacked(Hashed);

enum Hashed {
    Subtree(Result<Link, ImportError>),
    Outline(Vec<Summary>),
}

impl Chunk {
    /// Prepares the answer to `id` for [`Importer::take`].
    pub fn unpack(&self, id: &ChunkId) -> Unpacked {
        Unpacked(match &self.0 {
            Content::Items(items) => Hashed::Subtree(subtree(id.range, items)),
            Content::Outline(parts) => Hashed::Outline(parts.clone()),
        })
    }
}

fn subtree(range: Range, items: &[u8]) -> Result<Link, ImportError> {
    let mut batch = Batch::default();
    let mut reader = Reader::new(items);
    while let Some((key, value)) = reader.next_item() {
        check_item(batch.last_key(), key, value).map_err(|_| ImportError::False)?;
        batch.push(key, value);
        if batch.len() > 1 && batch.totals(0..batch.len()).bytes > ITEMS_BYTES {
            return Err(ImportError::False);
        }
    }
    Trie::cold(range).build(&batch)?.ok_or(ImportError::False)
}

/// Why a chunk was not taken. The importer is unchanged.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// The peer is at fault: ask another.
    #[error("the chunk does not match the root")]
    False,
    /// This node is at fault.
    #[error(transparent)]
    Fault(#[from] Fault),
}

impl Tree {
    /// The chunk that an [`Importer`] asks for, or `None` if this tree has no items there.
    pub fn chunk(&self, id: &ChunkId) -> Result<Option<Chunk>> {
        let trie = Trie::cold(id.range);
        let Some(subtree) = trie.subtree(self.top(id.range), &id.prefix)? else { return Ok(None) };
        if !trie.is_page(&subtree) && subtree.summary.totals.bytes > ITEMS_BYTES {
            let mut parts = Vec::new();
            outline(trie, &subtree.children(trie.heat)?, &mut parts)?;
            return Ok(Some(Chunk(Content::Outline(parts))));
        }
        let mut walk = Walk::new(id.range, Some(subtree), &[]);
        let mut batch = Batch::default();
        while let Some(page) = walk.next_page()? {
            batch.push_page(page, |_| true);
        }
        Ok(Some(Chunk(Content::Items(batch.encode(0..batch.len())))))
    }
}

/// Lists a branch's children, joining siblings as far as they fit one chunk.
fn outline(trie: Trie, children: &[Link], parts: &mut Vec<Summary>) -> Result<()> {
    if children.len() == 1 || trie::totals(children).bytes <= ITEMS_BYTES {
        parts.extend(trie.join(children)?.map(|part| part.summary));
        return Ok(());
    }
    let (left, right) = halves(children);
    outline(trie, left, parts)?;
    outline(trie, right, parts)
}

/// Turns a local tree into the one with the given roots, chunk by chunk.
///
/// Imported items stay in memory until [`Importer::tree`] is committed, so commit it every so often.
/// To resume, or to change the target, start a new importer on the committed tree.
pub struct Importer {
    tree: Tree,
    wanted: BTreeMap<ChunkId, Wanted>,
    received_bytes: u64,
}

struct Wanted {
    hash: Hash,
    /// Zero for a whole range, whose size its root does not tell.
    bytes: u64,
}

impl Importer {
    /// Starts from `local`, which may be empty, partly imported, or an older state.
    pub fn new(mut local: Tree, roots: Roots) -> Self {
        let mut wanted = BTreeMap::new();
        for (range, hash) in Range::ALL.into_iter().zip(roots) {
            if hash == empty_root() {
                local = local.cleared(range);
            } else if hash != local.root(range) {
                wanted.insert(ChunkId { range, prefix: Prefix::default() }, Wanted { hash, bytes: 0 });
            }
        }
        Self { tree: local, wanted, received_bytes: 0 }
    }

    /// The first `max` chunks that are still missing. They may be fetched at once and come in any order.
    /// With none left, the tree has the target's roots.
    pub fn wanted(&self, max: usize) -> Vec<ChunkId> {
        self.wanted.keys().take(max).cloned().collect()
    }

    /// Checks a chunk and takes it in. One that is not wanted, such as a repeat, is ignored.
    pub fn accept(&mut self, id: &ChunkId, chunk: &Chunk) -> Result<(), ImportError> {
        self.take(id, chunk.unpack(id))
    }

    /// The same for a chunk that was unpacked for `id`, perhaps on another thread.
    pub fn take(&mut self, id: &ChunkId, chunk: Unpacked) -> Result<(), ImportError> {
        let Some(&Wanted { hash, .. }) = self.wanted.get(id) else { return Ok(()) };
        match chunk.0 {
            Hashed::Subtree(subtree) => self.accept_subtree(id, hash, subtree?)?,
            Hashed::Outline(parts) => self.accept_outline(id, hash, &parts)?,
        }
        self.wanted.remove(id);
        Ok(())
    }

    /// What has been imported, together with the local items that are not yet known to be wrong.
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// The bytes of keys and values that have been taken in.
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    /// The size of the missing chunks. A range counts only once its first chunk has come.
    pub fn missing_bytes(&self) -> u64 {
        self.wanted.values().fold(0, |sum, wanted| sum.saturating_add(wanted.bytes))
    }

    fn accept_subtree(&mut self, id: &ChunkId, hash: Hash, subtree: Link) -> Result<(), ImportError> {
        if subtree.summary.hash != hash {
            return Err(ImportError::False);
        }
        let bytes = subtree.summary.totals.bytes;
        self.graft(id, Some(subtree))?;
        self.received_bytes += bytes;
        Ok(())
    }

    /// Drops the local items that lie in none of the parts, and asks for the parts that differ.
    fn accept_outline(&mut self, id: &ChunkId, hash: Hash, parts: &[Summary]) -> Result<(), ImportError> {
        let is_ordered = parts.len() > 1 && parts.is_sorted_by(|a, b| a.prefix.precedes(&b.prefix));
        if !is_ordered || summarize(parts).is_none_or(|whole| whole.hash != hash) {
            return Err(ImportError::False);
        }
        let trie = Trie::cold(id.range);
        let (mut kept, mut differing) = (Vec::new(), Vec::new());
        for part in parts {
            let local = trie.subtree(self.tree.top(id.range), &part.prefix)?;
            if local.as_ref().is_none_or(|local| local.summary.hash != part.hash) {
                let id = ChunkId { range: id.range, prefix: part.prefix.clone() };
                differing.push((id, Wanted { hash: part.hash, bytes: part.totals.bytes }));
            }
            kept.extend(local);
        }
        self.graft(id, trie.join(&kept)?)?;
        self.wanted.extend(differing);
        Ok(())
    }

    fn graft(&mut self, id: &ChunkId, subtree: Option<Link>) -> Result<()> {
        let graft = Graft { prefix: id.prefix.clone(), subtree };
        let top = Trie::cold(id.range).splice(self.tree.top(id.range).as_slice(), &[graft])?;
        self.tree = self.tree.with_top(id.range, top)?;
        Ok(())
    }
}

/// The subtree that an outline stands for, unless it splits what fits one chunk. A peer could
/// otherwise make the importer fetch a page at a time.
fn summarize(parts: &[Summary]) -> Option<Summary> {
    if let [part] = parts {
        return Some(part.clone());
    }
    let (left, right) = halves(parts);
    Some(Summary::parent(&summarize(left)?, &summarize(right)?))
        .filter(|whole| whole.totals.bytes > ITEMS_BYTES)
}
