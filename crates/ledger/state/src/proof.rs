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
    format::{Prefix, Summary, empty_root, halves, page},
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
    at_hand: Mutex<BTreeMap<Hash, (Trie, Subtree)>>,
}

/// A part of the prover's tree. A record holds several levels of the binary trie, which are hashed once when it is opened.
enum Subtree {
    Closed(Link),
    Opened(Summary, Box<[Subtree; 2]>),
}

impl Subtree {
    fn over(children: &[Link]) -> Self {
        if let [only] = children {
            return Self::Closed(only.clone());
        }
        let (left, right) = halves(children);
        let sides = Box::new([Self::over(left), Self::over(right)]);
        Self::Opened(Summary::parent(sides[0].summary(), sides[1].summary()), sides)
    }

    fn summary(&self) -> &Summary {
        match self {
            Self::Closed(Link { summary, .. }) | Self::Opened(summary, _) => summary,
        }
    }
}

impl Tree {
    /// Runs `read` on a view of this tree, and gives a proof of all that it read. The view cannot be
    /// committed.
    pub fn prove<T>(&self, read: impl FnOnce(Tree) -> T) -> Result<(T, Proof)> {
        let tops =
            Range::ALL.into_iter().filter_map(|range| Some((self.trie(range), self.top(range).clone()?)));
        let at_hand =
            Mutex::new(tops.map(|(trie, top)| (top.summary.hash, (trie, Subtree::Closed(top)))).collect());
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
                let (first, _) = batch.iter().next()?;
                let (prefix, totals) =
                    (Prefix::spanning(first, batch.last_key()), batch.totals(0..batch.len()));
                Some(Summary { prefix, totals, hash: page::hash(&batch.encode(0..batch.len())) })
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
        let (cursors, origin, trail) = Default::default();
        Ok(Tree { tops, has_tiles: false, cursors, origin, trail })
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
        let mut shown = self.shown.lock();
        if let Some(node) = shown.get(hash) {
            return Ok(node.clone());
        }
        let (trie, mut subtree) = self.at_hand.lock().remove(hash).ok_or(Fault::Unproven)?;
        if let Subtree::Closed(link) = &subtree
            && !trie.range.is_page(link.summary.totals)
        {
            let below = if trie.is_leaf(link) {
                trie.pages_of(std::slice::from_ref(link))?.remove(0)
            } else {
                link.children(Heat::Hot)?
            };
            subtree = Subtree::over(&below);
        }
        let node = match subtree {
            Subtree::Closed(link) => Shown::Page(link.leaf(trie)?.to_vec()),
            Subtree::Opened(_, sides) => {
                let summaries = sides.each_ref().map(|side| side.summary().clone());
                self.at_hand.lock().extend(sides.map(|side| (side.summary().hash, (trie, side))));
                Shown::Branch(Box::new(summaries))
            }
        };
        shown.insert(*hash, node.clone());
        Ok(node)
    }
}
