//! Choosing the segments to clean.

use super::{manifest::Manifest, segment::Usage};
use crate::trie::tidy::Round;

/// Dead bytes are left alone up to this percentage of the live ones.
pub const TOLERATED_PERCENT: u64 = 15;

/// The part of that for branch records. They die fast, so their files are cheap to empty.
const BRANCH_PERCENT: u64 = 4;

/// One round copies up to this much for a commit, at its usual pace.
const MOVED_BYTES: u64 = 96 << 20;

/// The usual pace keeps up while calls write no more pages than this in a commit.
const USUAL_PAGE_BYTES: u64 = 32 << 20;

/// Each page that calls write leaves a dead one. To keep the disk within a quarter of the live size, the cleaner has to
/// take segments that are only a quarter to a third dead, and so copy up to this many bytes for each.
const MOVED_PER_WRITTEN: u64 = 3;

/// A segment is free only after a whole round, so a round must end before this percentage of the live bytes has died.
const ROUND_PERCENT: u64 = 10;

/// What one round of the cleaner should do.
#[derive(Clone, Default)]
pub struct Cleaning {
    /// The segments to empty, sorted.
    pub segments: Vec<u32>,
    /// How much of the trie to go through for each commit.
    pub share_per_million: u64,
    /// It stops once it has copied this much.
    pub moved_bytes: u64,
}

impl Cleaning {
    /// The work of each round after a commit in which calls wrote `page_bytes` of pages.
    pub fn after(manifest: &Manifest, page_bytes: u64) -> [Self; 2] {
        let unusual =
            |round| if round == Round::Pages { page_bytes.saturating_sub(USUAL_PAGE_BYTES) } else { 0 };
        Round::ALL.map(|round| Self::of(round, manifest, unusual(round)))
    }

    /// Picks the emptiest closed segments, until the dead bytes in the others are tolerable.
    ///
    /// The pace grows with the square of the excess. A large store is then walked seldom, and a
    /// backlog raises the pace until it is gone. It also grows with the `unusual_bytes` that die in each commit.
    fn of(round: Round, manifest: &Manifest, unusual_bytes: u64) -> Self {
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
        let unusual_bytes = if excess > 0 { unusual_bytes } else { 0 };
        let share = pace * excess_per_thousand.pow(2)
            + unusual_bytes.saturating_mul(1_000_000) / (live * ROUND_PERCENT / 100).max(1);
        let moved_bytes = MOVED_BYTES + MOVED_PER_WRITTEN * unusual_bytes;
        Self { segments, share_per_million: share.min(1_000_000), moved_bytes }
    }
}
