//! Copying a tree from peers that need not be trusted.
//!
//! The importer starts from the roots and works down. It asks for a subtree whose hash it already
//! knows, and gets either the items or an outline of smaller subtrees, so each answer is checked on
//! its own. What it has so far is an ordinary tree, and a subtree that already matches is never
//! asked for. That one rule gives resuming after a crash, moving to a newer root, and catching up
//! from an old disk. Where a chunk differs, the importer can name the pages that it holds there, and
//! gets only the others: a block's payments touch a few pages in almost every chunk of headers.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_types::Hash;

use crate::{
    Fault, MAX_VALUE_BYTES, Range, Result, Roots, Store, Tree,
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

/// The most pages that [`Marks`] names. A chunk of headers has about 1,500.
const MAX_MARKS: usize = 2048;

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
    /// Its pages, in key order.
    Changes(Vec<Page>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Page {
    /// The one at this position in the importer's [`Marks`].
    Held(u16),
    Sent(Vec<u8>),
}

/// The start of the hash of each page that an importer holds under a chunk's prefix. A false match makes
/// an answer fail its check, and the chunk is then asked for whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Marks(Vec<[u8; 4]>);

fn mark(page: &Link) -> [u8; 4] {
    let [a, b, c, d, ..] = page.summary.hash.0;
    [a, b, c, d]
}

/// The pages that a tree has under a chunk's prefix.
#[derive(Default)]
pub struct Held {
    pages: Vec<Link>,
    /// The leaves, by their first page and with their count of pages. One that has not changed stays on the disk.
    leaves: BTreeMap<usize, (usize, Link)>,
}

impl Held {
    /// What to tell a peer, unless there are no pages.
    pub fn marks(&self) -> Option<Marks> {
        (!self.pages.is_empty()).then(|| Marks(self.pages.iter().map(mark).collect()))
    }

    /// A page, or the whole leaf that it begins if the `coming` ones are the rest of that. Those are then passed.
    fn take(&self, index: u16, coming: &mut &[Page]) -> Option<Link> {
        if let Some((count, leaf)) = self.leaves.get(&index.into())
            && let Some((rest, later)) = coming.split_at_checked(count - 1)
            && rest.iter().zip(index + 1..).all(|(page, next)| *page == Page::Held(next))
        {
            *coming = later;
            return Some(leaf.clone());
        }
        self.pages.get(usize::from(index)).cloned()
    }
}

/// A chunk whose pages have been made and hashed. That is most of an import's work, and needs no importer.
pub struct Unpacked(Hashed);

enum Hashed {
    /// With the bytes of keys and values that were sent for it.
    Subtree(Result<(Link, u64), ImportError>),
    Outline(Vec<Summary>),
}

impl Chunk {
    /// Whether it leaves out pages that the importer holds.
    pub fn is_partial(&self) -> bool {
        matches!(self.0, Content::Changes(_))
    }

    /// Prepares the answer to `id` for [`Importer::take`].
    pub fn unpack(&self, id: &ChunkId, held: &Held) -> Unpacked {
        let whole = |subtree: Link| {
            let bytes = subtree.summary.totals.bytes;
            (subtree, bytes)
        };
        Unpacked(match &self.0 {
            Content::Items(items) => Hashed::Subtree(subtree(id.range, items).map(whole)),
            Content::Changes(pages) => Hashed::Subtree(changed_subtree(id.range, pages, held)),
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
    // Chunks are hashed side by side already, and the shared threads may be waiting for a checkpoint's writes.
    let (trie, mut spans) = (Trie::of(range, true), Vec::new());
    trie.split(&batch, 0..batch.len(), &mut spans);
    trie.join(&Vec::from_iter(trie.leaves(&batch, &spans, |_, _| None)))?.ok_or(ImportError::False)
}

fn changed_subtree(range: Range, mut pages: &[Page], held: &Held) -> Result<(Link, u64), ImportError> {
    let (mut pieces, mut bytes, mut sent_bytes) = (Vec::<Link>::new(), 0, 0);
    while let Some(page) = pages.split_off_first() {
        let piece = match page {
            Page::Held(index) => held.take(*index, &mut pages).ok_or(ImportError::False)?,
            Page::Sent(items) => subtree(range, items).inspect(|it| sent_bytes += it.summary.totals.bytes)?,
        };
        bytes += piece.summary.totals.bytes;
        let follows = |last: &Link| last.summary.prefix.precedes(&piece.summary.prefix);
        if !pieces.last().is_none_or(|last| follows(last) && bytes <= ITEMS_BYTES) {
            return Err(ImportError::False);
        }
        pieces.push(piece);
    }
    Ok((Trie::of(range, true).join(&pieces)?.ok_or(ImportError::False)?, sent_bytes))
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
        self.chunk_without(id, &Marks::default())
    }

    /// The same, leaving out the pages that the importer holds.
    pub fn chunk_without(&self, id: &ChunkId, marks: &Marks) -> Result<Option<Chunk>> {
        let trie = self.trie(id.range);
        let Some(subtree) = trie.subtree(self.top(id.range), &id.prefix)? else { return Ok(None) };
        if !trie.is_leaf(&subtree) && subtree.summary.totals.bytes > ITEMS_BYTES {
            let mut parts = Vec::new();
            outline(trie, &subtree.children(trie.heat)?, &mut parts)?;
            return Ok(Some(Chunk(Content::Outline(parts))));
        }
        let mut walk = Walk::new(trie, Some(subtree), &[]);
        if !marks.0.is_empty() {
            let pages = trie.pages_of(&walk.leaves()?)?.concat();
            return Ok(Some(Chunk(Content::Changes(changes(Walk::over(trie, &pages), marks)?))));
        }
        let mut batch = Batch::default();
        while let Some(page) = walk.next_leaf()? {
            batch.push_page(page, |_| true);
        }
        Ok(Some(Chunk(Content::Items(batch.encode(0..batch.len())))))
    }

    /// The pages under a chunk's prefix. There are none if far more lies there than one chunk can hold.
    pub fn held(&self, id: &ChunkId) -> Result<Held> {
        let trie = self.trie(id.range);
        let subtree = trie.subtree(self.top(id.range), &id.prefix)?;
        let subtree = subtree.filter(|subtree| subtree.summary.totals.bytes <= 2 * ITEMS_BYTES);
        let (leaves, mut held) = (Walk::new(trie, subtree, &[]).leaves()?, Held::default());
        for (pages, leaf) in trie.pages_of(&leaves)?.into_iter().zip(leaves) {
            if held.pages.len() + pages.len() > MAX_MARKS {
                break;
            }
            held.leaves.insert(held.pages.len(), (pages.len(), leaf));
            held.pages.extend(pages);
        }
        Ok(held)
    }
}

/// The pages of a walk, less the bytes of those that are marked.
fn changes(mut walk: Walk, marks: &Marks) -> Result<Vec<Page>> {
    let positions: BTreeMap<_, _> = marks.0.iter().zip(0..MAX_MARKS as u16).collect();
    let mut pages = Vec::new();
    loop {
        if let Some(&position) = walk.peek().and_then(|page| positions.get(&mark(page))) {
            walk.skip();
            pages.push(Page::Held(position));
        } else if let Some(page) = walk.next_leaf()? {
            pages.push(Page::Sent(page.to_vec()));
        } else {
            return Ok(pages);
        }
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
    order: BTreeSet<(Turn, ChunkId)>,
    missing_bytes: u64,
    received_bytes: u64,
}

#[derive(Clone, Copy)]
struct Wanted {
    hash: Hash,
    /// Zero for a whole range, whose size its root does not tell.
    bytes: u64,
    turn: Turn,
    holds_some: bool,
}

/// The order in which chunks are fetched, by what the tree has in their place.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    /// Far more. Replacing these first keeps the tree about as small as the larger of its start and its target.
    Shrinks,
    /// Far less, or nothing.
    Grows,
    /// An older version. If the target moves on before the end, these would have to be fetched again.
    Changes,
}

impl Turn {
    fn of(held_bytes: u64, bytes: u64) -> Self {
        match held_bytes.abs_diff(bytes) < bytes / 8 {
            true => Self::Changes,
            false if held_bytes > bytes => Self::Shrinks,
            false => Self::Grows,
        }
    }
}

impl Importer {
    /// Starts from `local`, which may be empty, partly imported, or an older state.
    pub fn new(mut local: Tree, roots: Roots) -> Self {
        let (mut wanted, mut order) = (BTreeMap::new(), BTreeSet::new());
        for (range, hash) in Range::ALL.into_iter().zip(roots) {
            if hash == empty_root() {
                local = local.cleared(range);
            } else if hash != local.root(range) {
                let id = ChunkId { range, prefix: Prefix::default() };
                let (turn, holds_some) = (Turn::Shrinks, local.top(range).is_some());
                wanted.insert(id.clone(), Wanted { hash, bytes: 0, turn, holds_some });
                order.insert((turn, id));
            }
        }
        Self { tree: local, wanted, order, missing_bytes: 0, received_bytes: 0 }
    }

    /// The first `max` chunks that are still missing. They may be fetched at once and come in any order.
    /// With none left, the tree has the target's roots.
    pub fn wanted(&self, max: usize) -> Vec<ChunkId> {
        self.order.iter().take(max).map(|(_, id)| id.clone()).collect()
    }

    /// Whether the tree has items in the place of a wanted chunk.
    pub fn holds_some(&self, id: &ChunkId) -> bool {
        self.wanted.get(id).is_some_and(|wanted| wanted.holds_some)
    }

    /// Commits the tree, and frees the space of what it has replaced while [room is short](Store::is_short_of_room).
    /// Nobody else may hold a part of the tree meanwhile.
    pub fn make_room(&mut self, store: &Store, note: &[u8]) -> Result<()> {
        store.commit(&self.tree, note)?;
        self.tree = store.empty();
        let cleaned = store.make_room();
        self.tree = store.latest().0;
        cleaned
    }

    /// Checks a chunk and takes it in. One that is not wanted, such as a repeat, is ignored.
    pub fn accept(&mut self, id: &ChunkId, chunk: &Chunk) -> Result<(), ImportError> {
        self.take(id, chunk.unpack(id, &Held::default()))
    }

    /// The same for a chunk that was unpacked for `id`, perhaps on another thread.
    pub fn take(&mut self, id: &ChunkId, chunk: Unpacked) -> Result<(), ImportError> {
        let Some(Wanted { hash, bytes, turn, .. }) = self.wanted.get(id).copied() else { return Ok(()) };
        match chunk.0 {
            Hashed::Subtree(subtree) => self.accept_subtree(id, hash, subtree?)?,
            Hashed::Outline(parts) => self.accept_outline(id, hash, &parts)?,
        }
        self.wanted.remove(id);
        self.order.remove(&(turn, id.clone()));
        self.missing_bytes -= bytes;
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
        self.missing_bytes
    }

    fn accept_subtree(
        &mut self,
        id: &ChunkId,
        hash: Hash,
        (subtree, bytes): (Link, u64),
    ) -> Result<(), ImportError> {
        if subtree.summary.hash != hash {
            return Err(ImportError::False);
        }
        self.graft(id, self.tree.trie(id.range).take_from(Trie::of(id.range, true), subtree)?)?;
        self.received_bytes += bytes;
        Ok(())
    }

    /// Drops the local items that lie in none of the parts, and asks for the parts that differ.
    fn accept_outline(&mut self, id: &ChunkId, hash: Hash, parts: &[Summary]) -> Result<(), ImportError> {
        let is_ordered = parts.len() > 1 && parts.is_sorted_by(|a, b| a.prefix.precedes(&b.prefix));
        if !is_ordered || summarize(parts).is_none_or(|whole| whole.hash != hash) {
            return Err(ImportError::False);
        }
        let trie = self.tree.trie(id.range);
        let (mut kept, mut differing) = (Vec::new(), Vec::new());
        for part in parts {
            let local = trie.subtree(self.tree.top(id.range), &part.prefix)?;
            if local.as_ref().is_none_or(|local| local.summary.hash != part.hash) {
                let id = ChunkId { range: id.range, prefix: part.prefix.clone() };
                let bytes = part.totals.bytes;
                let turn = Turn::of(local.as_ref().map_or(0, |it| it.summary.totals.bytes), bytes);
                differing.push((id, Wanted { hash: part.hash, bytes, turn, holds_some: local.is_some() }));
            }
            kept.extend(local);
        }
        self.graft(id, trie.join(&kept)?)?;
        for (id, wanted) in differing {
            self.missing_bytes += wanted.bytes;
            self.order.insert((wanted.turn, id.clone()));
            self.wanted.insert(id, wanted);
        }
        Ok(())
    }

    fn graft(&mut self, id: &ChunkId, subtree: Option<Link>) -> Result<()> {
        let graft = Graft { prefix: id.prefix.clone(), subtree };
        let top = self.tree.trie(id.range).splice(self.tree.top(id.range).as_slice(), &[graft])?;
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
