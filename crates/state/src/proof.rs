//! Showing what a key holds, or that it is absent, to someone who has only the root.

use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_types::Hash;

use crate::{
    Range, Result, Tree,
    format::{Summary, halves, page},
    trie::{Trie, link::Link},
};

/// The way from a range's root to where one key is or would be.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    /// The two children of each branch on the way, from the root down.
    branches: Vec<[Summary; 2]>,
    /// The page at the end. It is empty if the last branch has no child that covers the key.
    page: Vec<u8>,
}

/// A proof that does not fit the root or the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the proof does not match the root")]
pub struct FalseProof;

impl Tree {
    /// A proof of the value of `key`, or of its absence.
    pub fn prove(&self, range: Range, key: &[u8]) -> Result<Proof> {
        let trie = Trie::cold(range);
        let mut proof = Proof::default();
        let mut next: Option<Link> = self.top(range).clone();
        while let Some(link) = next {
            if trie.is_page(&link) {
                proof.page = link.page(trie.heat)?.to_vec();
                break;
            }
            let children = link.children(trie.heat)?;
            let (left, right) = halves(&children);
            let sides: Vec<Link> = [trie.join(left)?, trie.join(right)?].into_iter().flatten().collect();
            proof.branches.push([sides[0].summary.clone(), sides[1].summary.clone()]);
            next = sides.into_iter().find(|side| side.summary.prefix.covers(key));
        }
        Ok(proof)
    }
}

impl Proof {
    /// The value of `key` in the range whose root is `root`, or `None` if it is proven absent.
    pub fn verify(&self, root: &Hash, key: &[u8]) -> Result<Option<&[u8]>, FalseProof> {
        let mut expected = Some(*root);
        for sides @ [left, right] in &self.branches {
            if expected != Some(Summary::parent(left, right).hash) {
                return Err(FalseProof);
            }
            expected = sides.iter().find(|side| side.prefix.covers(key)).map(|side| side.hash);
        }
        match expected {
            Some(hash) if hash == page::hash(&self.page) => Ok(page::find(&self.page, key)),
            None if self.page.is_empty() => Ok(None),
            _ => Err(FalseProof),
        }
    }
}
