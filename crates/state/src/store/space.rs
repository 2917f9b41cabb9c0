//! Choosing the segments to clean.

use super::{manifest::Manifest, segment::Usage};
use crate::trie::tidy::Round;

/// Dead bytes are left alone up to this percentage of the live ones.
pub const TOLERATED_PERCENT: u64 = 15;

/// The part of that for branch records. They die fast, so their files are cheap to empty.
const BRANCH_PERCENT: u64 = 4;

/// What one round of the cleaner should do.
#[derive(Clone, Default)]
pub struct Cleaning {
    /// The segments to empty, sorted.
    pub segments: Vec<u32>,
    /// How much of the trie to go through for each commit.
    pub share_per_million: u64,
}

impl Cleaning {
    /// The work of each round after a commit.
    pub fn after(manifest: &Manifest) -> [Self; 2] {
        Round::ALL.map(|round| Self::of(round, manifest))
    }

    /// Picks the emptiest closed segments, until the dead bytes in the others are tolerable.
    ///
    /// The pace grows with the square of the excess. A large store is then walked seldom, and a
    /// backlog raises the pace until it is gone.
    fn of(round: Round, manifest: &Manifest) -> Self {
        let (tolerated_percent, pace) = match round {
            Round::Pages => (TOLERATED_PERCENT - BRANCH_PERCENT, 4),
            Round::Branches => (BRANCH_PERCENT, 128),
        };
        let dead = |usage: &Usage| u64::from(usage.size - usage.live);
        let live: u64 = manifest.segments.values().map(|usage| u64::from(usage.live)).sum();
        let mut closed: Vec<_> = manifest
            .segments
            .iter()
            .filter(|(number, _)| !manifest.heads.values().any(|head| head == *number))
            .filter(|(number, _)| manifest.branch_segments.contains(number) == (round == Round::Branches))
            .collect();
        closed.sort_by_key(|(_, usage)| (u64::from(usage.live) << 20) / u64::from(usage.size).max(1));
        let excess = closed
            .iter()
            .map(|(_, usage)| dead(usage))
            .sum::<u64>()
            .saturating_sub(live * tolerated_percent / 100);

        let (mut segments, mut freed) = (Vec::new(), 0);
        for (&number, usage) in closed {
            if freed >= excess {
                break;
            }
            segments.push(number);
            freed += dead(usage);
        }
        segments.sort_unstable();
        let excess_per_thousand = (excess * 1000).div_ceil(live.max(1)).min(1000);
        Self { segments, share_per_million: (pace * excess_per_thousand.pow(2)).min(1_000_000) }
    }
}
