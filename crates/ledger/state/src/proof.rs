//! Showing what a piece of work read to someone who has only the roots.
//!
//! A [`Proof`] is a bag of trie nodes, each found by its own hash. [`Proof::open`] makes a tree of them
//! in which every other read is a fault, so code that reads a tree needs no second form to check a
//! proof, and cannot mistake a withheld item for an absent one.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use stepwise_types::Hash;

use crate::{
    Fault, Range, Result, Roots, Tree,
    format::{Summary, empty_root, halves, page},
    trie::{
        Trie,
        branch::BranchWriter,
        link::{Heat, Link, Node},
    },
};

/// The nodes that some reads passed through, in the order of their hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof(Vec<Shown>);

/// A node of the binary trie, as its hash covers it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Shown {
    Page(Vec<u8>),
    Branch(Box<[Summary; 2]>),
}

/// Where a tree that is only for reading gets its nodes.
#[derive(Default)]
pub struct Exhibits {
    shown: Mutex<BTreeMap<Hash, Shown>>,
    /// For a prover: the subtrees of its own tree that may be shown next.
    at_hand: Mutex<BTreeMap<Hash, (Range, Link)>>,
}

impl Tree {
    /// Runs `read` on a view of this tree, and gives a proof of all that it read. The view cannot be
    /// committed.
    pub fn prove<T>(&self, read: impl FnOnce(Tree) -> T) -> Result<(T, Proof)> {
        let tops = Range::ALL.into_iter().filter_map(|range| Some((range, self.top(range).clone()?)));
        let at_hand = Mutex::new(tops.map(|top| (top.1.summary.hash, top)).collect());
        let exhibits = Arc::new(Exhibits { at_hand, ..Exhibits::default() });
        let result = read(exhibits.tree(self.roots())?);
        let shown = exhibits.shown.lock().values().cloned().collect();
        Ok((result, Proof(shown)))
    }
}

impl Proof {
    /// The tree with these roots, as far as the proof shows it. A read gives the truth or
    /// [`Fault::Unproven`]. All the roots must be trusted: reads take what they lead to as well-formed.
    pub fn open(self, roots: Roots) -> Result<Tree> {
        let shown = Mutex::new(self.0.into_iter().map(|node| (node.hash(), node)).collect());
        Arc::new(Exhibits { shown, ..Exhibits::default() }).tree(roots)
    }
}

impl Shown {
    fn hash(&self) -> Hash {
        match self {
            Self::Page(page) => page::hash(page),
            Self::Branch(sides) => Summary::parent(&sides[0], &sides[1]).hash,
        }
    }

    /// It has none if it is a page without a single item, which no true root leads to.
    fn summary(&self) -> Option<Summary> {
        match self {
            Self::Page(page) => {
                let mut batch = page::Batch::default();
                batch.push_page(page, |_| true);
                (!batch.is_empty()).then(|| batch.page(0..batch.len()).0)
            }
            Self::Branch(sides) => Some(Summary::parent(&sides[0], &sides[1])),
        }
    }
}

impl Exhibits {
    fn tree(self: &Arc<Self>, roots: Roots) -> Result<Tree> {
        let mut tops = Range::ALL.map(|_| None);
        for (top, root) in tops.iter_mut().zip(roots).filter(|(_, root)| *root != empty_root()) {
            *top = Some(self.link(self.show(&root)?.summary().ok_or(Fault::Unproven)?));
        }
        Ok(Tree { tops, cursors: Default::default(), origin: Arc::default() })
    }

    fn link(self: &Arc<Self>, summary: Summary) -> Link {
        Link::shared(summary, Node::Exhibit(self.clone()), Heat::Cold)
    }

    /// The page or the two-child branch with this hash.
    pub fn node(self: &Arc<Self>, hash: &Hash) -> Result<Node> {
        Ok(match self.show(hash)? {
            Shown::Page(page) => Node::Page(page.into()),
            Shown::Branch(sides) => {
                let mut branch = BranchWriter::new();
                sides.into_iter().for_each(|side| branch.push(&self.link(side)));
                Node::Branch(*hash, branch.finish(hash))
            }
        })
    }

    fn show(&self, hash: &Hash) -> Result<Shown> {
        if let Some(node) = self.shown.lock().get(hash) {
            return Ok(node.clone());
        }
        let (range, link) = self.at_hand.lock().get(hash).cloned().ok_or(Fault::Unproven)?;
        let trie = Trie::cold(range);
        let node = if trie.is_page(&link) {
            Shown::Page(link.page(trie.heat)?.to_vec())
        } else {
            let children = link.children(trie.heat)?;
            let (left, right) = halves(&children);
            let sides = [trie.join(left)?, trie.join(right)?].map(|side| side.expect("no half is empty"));
            self.at_hand.lock().extend(sides.iter().map(|side| (side.summary.hash, (range, side.clone()))));
            Shown::Branch(Box::new(sides.map(|side| side.summary)))
        };
        self.shown.lock().insert(*hash, node.clone());
        Ok(node)
    }
}
