//! One node's roots and block times in a line, so that a thousand nodes can be compared in one place.

use crate::report::Spread;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::{self, Display},
};
use stepwise_admin::blocks::held_blocks;
use stepwise_client::Client;
use stepwise_types::{Hash, Height, PublicKey};

const FORMAT: u32 = 1;

/// The bytes kept of a state root. Enough against faults, though not against a forger.
const ROOT_BYTES: usize = 8;

/// What one node holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digest {
    format: u32,
    chain_id: Hash,
    identity: Option<PublicKey>,
    url: String,
    budget_ms: u64,
    peak_rss_bytes: Option<u64>,
    /// The height of the first of `blocks`.
    first: Height,
    /// The start of each state root, and the node's milliseconds on the block if it still knows them.
    blocks: Vec<(String, Option<u64>)>,
    /// The code of the first block, and of each that changed it.
    code: Vec<(Height, Hash)>,
}

impl Digest {
    /// Asks a node for the blocks that it holds, from `from` on.
    pub async fn take(client: &Client, from: Height) -> Result<Self> {
        let status = client.status().await?;
        let newest_first = held_blocks(client, (from..=status.height).rev()).await?;
        let blocks = newest_first.iter().rev();
        let mut code: Vec<_> = blocks.clone().map(|it| (it.header.height, it.header.code_hash)).collect();
        code.dedup_by_key(|(_, hash)| *hash);
        let time = |work: stepwise_types::api::Work| work.total_ms.ceil() as u64;
        Ok(Self {
            format: FORMAT,
            chain_id: status.chain_id,
            identity: status.node.identity,
            url: client.url().into(),
            budget_ms: status.budget_ms,
            peak_rss_bytes: status.node.peak_rss_bytes,
            first: status.height + 1 - newest_first.len() as u64,
            blocks: blocks
                .map(|it| (hex::encode(&it.state_root.0[..ROOT_BYTES]), it.work.map(time)))
                .collect(),
            code,
        })
    }

    fn name(&self) -> String {
        self.identity.map_or_else(|| self.url.clone(), |identity| identity.to_string())
    }

    fn heights(&self) -> impl Iterator<Item = (Height, &(String, Option<u64>))> {
        (self.first..Height::MAX).zip(&self.blocks)
    }

    fn code_at(&self, height: Height) -> Option<Hash> {
        self.code.iter().rev().find(|(since, _)| *since <= height).map(|(_, hash)| *hash)
    }
}

/// What a set of digests shows.
#[derive(Debug, Default, Serialize)]
pub struct Comparison {
    /// Distinct nodes. One may have several digests, such as from before a restart.
    pub nodes: usize,
    /// The lowest and the highest of the nodes' latest blocks.
    pub tips: Option<(Height, Height)>,
    /// The roots compared, one for each node and height.
    pub roots: usize,
    /// The nodes that no shared height links to the first, even through others.
    pub uncompared: usize,
    /// Whether all are of one chain and linked, and each height has one root and one code.
    pub roots_agree: bool,
    /// The heights that do not.
    pub disagreements: Vec<Height>,
    /// For each height at which the code changed, the nodes that hold both sides of the change.
    pub enactments: BTreeMap<Height, usize>,
    /// Wall time for a block, over every node and block that has one.
    pub block_ms: Option<Spread>,
    /// How many such times there are.
    pub timed: usize,
    /// How many of them passed the budget.
    pub over_budget: usize,
    /// The heights at which any did.
    pub over_budget_blocks: usize,
    /// The most memory that any one node held.
    pub peak_rss_bytes: Option<u64>,
}

impl Comparison {
    /// Compares every height that two digests share.
    pub fn of(digests: &[Digest]) -> Self {
        let mut seen: BTreeMap<Height, BTreeSet<_>> = BTreeMap::new();
        let mut times: BTreeMap<(&str, Height), Option<u64>> = BTreeMap::new();
        let mut tips: BTreeMap<&str, Height> = BTreeMap::new();
        let mut enacted: BTreeMap<Height, BTreeSet<&str>> = BTreeMap::new();
        let names: Vec<String> = digests.iter().map(Digest::name).collect();
        for (digest, name) in digests.iter().zip(&names) {
            let tip = tips.entry(name).or_default();
            for (height, (root, ms)) in digest.heights() {
                seen.entry(height).or_default().insert((root, digest.code_at(height)));
                let time = times.entry((name, height)).or_default();
                (*time, *tip) = ((*time).max(*ms), height.max(*tip));
            }
            for (height, _) in digest.code.iter().skip(1) {
                enacted.entry(*height).or_default().insert(name);
            }
        }
        let Some(Digest { budget_ms, chain_id, .. }) = digests.first() else { return Self::default() };
        let disagreements: Vec<_> = seen.iter().filter(|(_, it)| it.len() > 1).map(|(at, _)| *at).collect();
        let slow = times.iter().filter(|(_, ms)| **ms > Some(*budget_ms)).map(|((_, height), _)| height);
        let samples: Vec<f64> = times.values().flatten().map(|&ms| ms as f64).collect();
        let one_chain = digests.iter().all(|it| (it.chain_id, it.format) == (*chain_id, FORMAT));
        let uncompared = tips.len() - linked_to(&names[0], times.keys().copied());
        Self {
            nodes: tips.len(),
            uncompared,
            tips: tips.values().copied().min().zip(tips.values().copied().max()),
            roots: times.len(),
            roots_agree: one_chain && disagreements.is_empty() && times.len() > seen.len() && uncompared == 0,
            disagreements,
            enactments: enacted.into_iter().map(|(height, nodes)| (height, nodes.len())).collect(),
            timed: samples.len(),
            block_ms: Spread::of(samples),
            over_budget: slow.clone().count(),
            over_budget_blocks: slow.collect::<BTreeSet<_>>().len(),
            peak_rss_bytes: digests.iter().filter_map(|digest| digest.peak_rss_bytes).max(),
        }
    }
}

/// How many nodes are `first`, or share a height with it or with such a node.
fn linked_to<'a>(first: &'a str, held: impl Iterator<Item = (&'a str, Height)>) -> usize {
    let (mut heights, mut nodes) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for (node, height) in held {
        heights.entry(node).or_default().push(height);
        nodes.entry(height).or_default().push(node);
    }
    let (mut linked, mut waiting) = (0, vec![first]);
    while let Some(node) = waiting.pop() {
        let Some(own) = heights.remove(node) else { continue };
        linked += 1;
        waiting.extend(own.iter().filter_map(|height| nodes.remove(height)).flatten());
    }
    linked
}

impl Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { nodes, roots, timed, over_budget, over_budget_blocks, .. } = self;
        let (low, high) = self.tips.unwrap_or_default();
        writeln!(f, "Nodes       {nodes}, at heights {low} to {high}")?;
        for (height, count) in &self.enactments {
            writeln!(f, "Enactment   at height {height} on {count} nodes")?;
        }
        if let Some(Spread { p50, p99, max }) = self.block_ms {
            writeln!(f, "Block time  p50 {p50} ms, p99 {p99} ms, max {max} ms")?;
            writeln!(f, "Over budget {over_budget} of {timed} times, in {over_budget_blocks} blocks")?;
        }
        match (self.roots_agree, self.disagreements.first()) {
            (true, _) => write!(f, "Roots       one at each height, {roots} compared"),
            (false, Some(height)) => write!(f, "Roots       DIFFER, first at height {height}"),
            (false, None) if self.uncompared > 0 => {
                write!(
                    f,
                    "Roots       NOT COMPARED: {} nodes share no height with the others",
                    self.uncompared
                )
            }
            (false, None) => {
                write!(f, "Roots       NOT COMPARED: no shared height, or several chains or formats")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_shares_no_height_with_another_is_not_compared() {
        let digest = |url: &str, first, count| Digest {
            format: FORMAT,
            chain_id: Hash::default(),
            identity: None,
            url: url.to_owned(),
            budget_ms: 1,
            peak_rss_bytes: None,
            first,
            blocks: vec![("ab".to_owned(), None); count],
            code: vec![(first, Hash::default())],
        };
        let agree_with = |more: &[Digest]| {
            Comparison::of(&[&[digest("a", 1, 5), digest("b", 1, 5)], more].concat()).roots_agree
        };
        assert!(agree_with(&[digest("c", 5, 3)]));
        assert!(!agree_with(&[digest("c", 6, 3)]) && !agree_with(&[digest("c", 3, 0)]));
        assert!(!agree_with(&[digest("c", 6, 3), digest("d", 6, 3)]));
    }

    #[test]
    fn a_digest_keeps_its_format() {
        assert_eq!((FORMAT, ROOT_BYTES), (1, 8));
        let hex = "01".repeat(32);
        let text = format!(
            r#"{{"format":1,"chain_id":"{hex}","identity":"{hex}","url":"u","budget_ms":2,"peak_rss_bytes":3,"first":4,"blocks":[["ab",5]],"code":[[4,"{hex}"]]}}"#
        );
        assert_eq!(serde_json::to_string(&serde_json::from_str::<Digest>(&text).unwrap()).unwrap(), text);
    }
}
