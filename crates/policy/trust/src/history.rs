//! How two histories of one chain are related.
//!
//! Each header names its parent, so one equal hash shows that all earlier blocks are equal, and one unequal hash that all
//! later ones differ. Histories may differ for two reasons. Either the operators gave up one of them in a recovery, or
//! the validators sealed both, which is a fork.

use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use stepwise_types::{Hash, Header, Height};

/// Where a recovery may have given up blocks, and a new branch of the chain begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The last block that stayed.
    pub end: Height,
    /// The recovery's hash.
    pub recovery: Hash,
}

impl Cut {
    /// The last of a chain's `cuts` below `height`. Two nodes that give different ones are on different branches there.
    pub fn last_below(cuts: &[Self], height: Height) -> Option<Self> {
        cuts.iter().rfind(|cut| cut.end < height).copied()
    }
}

/// What is known of one party's history. The caller has checked whatever it does not want to take on trust.
#[derive(Clone, Debug)]
pub struct Outline {
    height: Height,
    blocks: Vec<(Height, Hash)>,
    cuts: Option<Vec<Cut>>,
}

impl Outline {
    /// A history of which only the height is known.
    pub fn up_to(height: Height) -> Self {
        Self { height, blocks: Vec::new(), cuts: None }
    }

    /// The history that ends in this block.
    pub fn ending_in(last: &Header) -> Self {
        Self::up_to(last.height).with(Some(last))
    }

    /// Adds one of its blocks, if that is at hand.
    pub fn with(self, block: Option<&Header>) -> Self {
        block.into_iter().fold(self, |outline, block| outline.with_hash(block.height, block.hash()))
    }

    /// Adds the hash of one of its blocks.
    pub fn with_hash(mut self, height: Height, hash: Hash) -> Self {
        self.height = self.height.max(height);
        self.blocks.push((height, hash));
        self
    }

    /// Adds all its cuts, oldest first.
    pub fn with_cuts(self, cuts: impl Into<Option<Vec<Cut>>>) -> Self {
        Self { cuts: cuts.into(), ..self }
    }
}

/// One of the two histories that are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Side {
    /// The first.
    Ours,
    /// The second.
    Theirs,
    /// Each has a recovery that the other lacks, so neither shows which came last.
    Either,
}

/// Where our history stands against theirs. Variants are only ever appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub enum Relation {
    /// Both end in the same block.
    Same,
    /// Theirs continues ours.
    Behind,
    /// Ours continues theirs.
    Ahead,
    /// A recovery gave up the branch that this side is on.
    Abandoned(Side),
    /// They have different blocks at one height, and no recovery is known to explain it.
    Forked,
    /// Too little is known. It must never be taken for agreement where payments could be lost.
    Unknown,
}

impl Relation {
    /// Whether one history has every block of the other.
    pub fn agrees(self) -> bool {
        matches!(self, Self::Same | Self::Behind | Self::Ahead)
    }

    /// Its name in the API.
    pub fn name(self) -> &'static str {
        match self {
            Self::Same => "same",
            Self::Behind => "behind",
            Self::Ahead => "ahead",
            Self::Abandoned(_) => "abandoned",
            Self::Forked => "forked",
            Self::Unknown => "unknown",
        }
    }

    /// The same relation, as the other party sees it.
    fn mirrored(self) -> Self {
        match self {
            Self::Behind => Self::Ahead,
            Self::Ahead => Self::Behind,
            Self::Abandoned(Side::Ours) => Self::Abandoned(Side::Theirs),
            Self::Abandoned(Side::Theirs) => Self::Abandoned(Side::Ours),
            Self::Same | Self::Abandoned(Side::Either) | Self::Forked | Self::Unknown => self,
        }
    }
}

/// Compares two histories that have the same chain id.
pub fn compare(ours: &Outline, theirs: &Outline) -> Relation {
    let relation = relate(ours, theirs);
    assert_eq!(relation.mirrored(), relate(theirs, ours), "both parties must reach one verdict");
    if relation.agrees() {
        let shared = ours.height.min(theirs.height);
        let is_shown = ours.blocks.iter().any(|block| block.0 == shared && theirs.blocks.contains(block));
        assert!(is_shown || shared == 0, "only the shorter history's last block can show agreement");
    }
    relation
}

fn relate(ours: &Outline, theirs: &Outline) -> Relation {
    let shared = ours.height.min(theirs.height);
    if let Some((own, other)) = ours.cuts.as_deref().zip(theirs.cuts.as_deref())
        && Cut::last_below(own, shared) != Cut::last_below(other, shared)
    {
        // A recovery that no block has followed is only a proposal, and has given up nothing.
        let has_left = |cuts: &[Cut], height, others: &[Cut]| {
            cuts.iter().any(|cut| cut.end < height && !others.contains(cut))
        };
        return Relation::Abandoned(
            match (has_left(own, ours.height, other), has_left(other, theirs.height, own)) {
                (true, false) => Side::Theirs,
                (false, true) => Side::Ours,
                _ => Side::Either,
            },
        );
    }
    let mut is_linked = shared == 0;
    for (height, hash) in &ours.blocks {
        for (_, other) in theirs.blocks.iter().filter(|(at, _)| at == height) {
            if hash != other {
                return Relation::Forked;
            }
            is_linked |= *height == shared;
        }
    }
    match ours.height.cmp(&theirs.height) {
        _ if !is_linked => Relation::Unknown,
        Ordering::Less => Relation::Behind,
        Ordering::Equal => Relation::Same,
        Ordering::Greater => Relation::Ahead,
    }
}

#[cfg(test)]
mod tests {
    use super::{Relation::*, Side::*, *};

    /// Each letter is a block. A capital follows a recovery, which is named by the history through that letter.
    fn outline(history: &str, known: impl Fn(usize) -> bool) -> Outline {
        let hash = |height| Hash::of(&history.as_bytes()[..height]);
        let cut = |(end, _)| Cut { end: end as Height, recovery: hash(end + 1) };
        let cuts = Vec::from_iter(history.match_indices(char::is_uppercase).map(cut));
        let bare = Outline::up_to(history.len() as Height).with_cuts(cuts);
        (1..=history.len()).filter(|&at| known(at)).fold(bare, |it, at| it.with_hash(at as Height, hash(at)))
    }

    fn whole(history: &str) -> Outline {
        outline(history, |_| true)
    }

    #[test]
    fn each_relation_is_told_from_the_others() {
        for (ours, theirs, expected) in [
            ("abc", "abc", Same),
            ("", "abc", Behind),
            ("ab", "abC", Behind),
            ("aBc", "aB", Ahead),
            ("abc", "aB", Abandoned(Ours)),
            ("aBcD", "aBcde", Abandoned(Theirs)),
            ("aBc", "aXc", Abandoned(Either)),
            ("aB", "abC", Abandoned(Either)),
            ("abc", "ax", Forked),
            ("aBc", "aBx", Forked),
            ("ab", "axC", Forked),
        ] {
            assert_eq!(compare(&whole(ours), &whole(theirs)), expected, "{ours} against {theirs}");
        }
        assert_eq!(compare(&whole("ab"), &outline("abc", |at| at != 2)), Unknown);
    }

    #[test]
    fn a_recovery_that_no_block_has_followed_gives_up_nothing() {
        let proposing = whole("ab").with_cuts(vec![Cut { end: 2, recovery: Hash::default() }]);
        assert_eq!(compare(&proposing, &whole("abc")), Behind);
    }

    #[test]
    fn knowing_fewer_blocks_gives_the_true_relation_or_none() {
        let mut histories = vec![String::new()];
        for index in 0..13 {
            histories.extend(["a", "b", "C"].map(|block| histories[index].clone() + block));
        }
        for (ours, theirs) in histories.iter().flat_map(|ours| histories.iter().map(move |it| (ours, it))) {
            let truth = compare(&whole(ours), &whole(theirs));
            assert_eq!(truth.agrees(), ours.starts_with(theirs) || theirs.starts_with(ours));
            assert_ne!(truth, Unknown);
            for known in 0..8 {
                let partial = compare(&outline(ours, |at| known >> (at - 1) & 1 == 1), &whole(theirs));
                assert!(partial == truth || partial == Unknown, "{ours} against {theirs}: {partial:?}");
            }
        }
    }
}
