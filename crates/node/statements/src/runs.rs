//! Which heights the index has, and which of those are the chain's.

use crate::{Chain, Index, Result, refuse, soundness::Mark, store::RunId};
use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{OwnedWriteBatch, PersistMode};
use std::ops::RangeInclusive;
use stepwise_types::{Hash, Height, api::Cause, encode};

pub const RUNS: &[u8] = b"runs";

/// An unbroken stretch of one branch of the chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub id: RunId,
    /// The height of its seed.
    pub seed: Height,
    /// It has the balances after this block, and the postings of each later one up to `last`.
    pub base: Height,
    pub last: Height,
    /// The blocks in which the code changed, in order. A conversion may move money between an account's records.
    pub upgrades: Vec<Height>,
    /// The recoveries that its branch has been through: the last block that each kept, and its hash.
    pub cuts: Vec<(Height, Hash)>,
    /// Whether it can take no later block.
    pub is_closed: bool,
}

impl Run {
    pub fn seeded(id: RunId, seed: Height, cuts: Vec<(Height, Hash)>) -> Self {
        Self { id, seed, base: seed, last: seed, upgrades: Vec::new(), cuts, is_closed: false }
    }

    /// The part of it from one height to another, which may be nothing.
    pub fn within(&self, heights: Option<(Height, Height)>) -> Self {
        let shared = heights.map(|(base, last)| (base.max(self.base), last.min(self.last)));
        let (base, last) = shared.filter(|(base, last)| base <= last).unwrap_or((1, 0));
        Self { base, last, ..self.clone() }
    }

    pub fn has_postings_of(&self, height: Height) -> bool {
        self.base < height && height <= self.last
    }
}

pub fn cuts_of(chain: &dyn Chain) -> Vec<(Height, Hash)> {
    chain.cuts().iter().map(|cut| (cut.end, cut.recovery)).collect()
}

impl Index {
    /// Every run, oldest first. Its number is its position.
    pub(crate) fn runs(&self) -> Result<Vec<Run>> {
        Ok(self.blocks.get(RUNS)?.map(|bytes| borsh::from_slice(&bytes)).transpose()?.unwrap_or_default())
    }

    /// Commits `batch` together with a new or changed run. It is on disk before any reader sees it, since its blocks may be pruned.
    pub(crate) fn commit(&self, mut batch: OwnedWriteBatch, run: Run) -> Result<()> {
        let (mut runs, position) = (self.runs()?, run.id.0 as usize);
        let mark = Mark { run: run.id, heights: Some((run.base, run.last)) };
        runs.splice(position..runs.len().min(position + 1), [run]);
        batch.insert(&self.blocks, RUNS, encode(&runs));
        self.write(batch.durability(Some(PersistMode::SyncData)), &mark)
    }

    /// The highest block up to `last` at which no header of the node contradicts a run. Nothing if even its base is another.
    pub(crate) fn uncontradicted(
        &self,
        run: &Run,
        last: Height,
        chain: &dyn Chain,
    ) -> Result<Option<Height>> {
        for height in (run.base..=last).rev() {
            match chain.header(height)? {
                Some(header) if header.hash() != self.stamp(run.id, height)?.hash => {}
                // The branches part somewhere below, where the node has no headers.
                None if height < last => break,
                _ => return Ok(Some(height)),
            }
        }
        Ok(None)
    }

    /// The runs, each cut down to the heights that are the chain's.
    pub(crate) fn coverage(&self, chain: &dyn Chain) -> Result<Coverage> {
        let mut runs = Vec::new();
        for run in self.runs()? {
            let last = self.uncontradicted(&run, unrecovered(&run, chain), chain)?;
            runs.extend(last.map(|last| Run { last, ..run }));
        }
        let dead_ends = self.dead_ends.lock().keys().copied().collect();
        Ok(Coverage { runs, dead_ends, tip: chain.tip().height, has_postings: chain.has_postings() })
    }
}

/// A run's last block that the node has reached, and that no recovery lies before unless both know it.
pub fn unrecovered(run: &Run, chain: &dyn Chain) -> Height {
    let known = cuts_of(chain);
    let unshared =
        known.iter().chain(&run.cuts).filter(|cut| !(known.contains(cut) && run.cuts.contains(cut)));
    unshared.map(|(end, _)| *end).fold(run.last.min(chain.tip().height), Height::min)
}

/// The part of the index that may be believed.
pub struct Coverage {
    pub runs: Vec<Run>,
    dead_ends: Vec<Height>,
    tip: Height,
    has_postings: bool,
}

impl Coverage {
    /// A run that has the balances after a block.
    pub fn at(&self, height: Height) -> Result<&Run> {
        let run = self.runs.iter().rfind(|run| (run.base..=run.last).contains(&height));
        run.map_or_else(|| self.lacks(height), Ok)
    }

    /// The runs that have the postings of these blocks, in order, each with its share.
    pub fn of(&self, heights: RangeInclusive<Height>) -> Result<Vec<(&Run, RangeInclusive<Height>)>> {
        let (mut shares, (mut next, last)) = (Vec::new(), heights.into_inner());
        while next <= last {
            let Some(run) = self.runs.iter().rfind(|run| run.has_postings_of(next)) else {
                return self.lacks(next);
            };
            shares.push((run, next..=run.last.min(last)));
            next = run.last + 1;
        }
        Ok(shares)
    }

    /// Refuses a question that needs this block.
    pub fn lacks<T>(&self, height: Height) -> Result<T> {
        match self.runs.iter().map(|run| run.base).filter(|base| *base >= height).min() {
            _ if !self.has_postings => refuse(Cause::NoPostings, "the chain has not taken protocol 4 yet"),
            Some(base) if base > 0 && !self.dead_ends.contains(&base) => refuse(
                Cause::NotYet,
                format!("its index is reading older blocks, and has come down to block {base}"),
            ),
            Some(base) => refuse(
                Cause::Pruned,
                format!(
                    "its index has a gap up to block {base}; start at block {}, or ask another node",
                    base + 1
                ),
            ),
            None => {
                let reached = self.runs.iter().map(|run| run.last).max();
                let state = reached
                    .map_or("is reading the first balances".to_owned(), |last| format!("is at block {last}"));
                refuse(Cause::NotYet, format!("its index {state}, and the latest block is {}", self.tip))
            }
        }
    }
}
