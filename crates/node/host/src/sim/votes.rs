//! Every vote that leaves a simulated machine, and the check for double votes.

use stepwise_types::{Hash, PublicKey};

/// A vote that a validator sent to its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SignedVote {
    /// The validator's identity key.
    pub signer: PublicKey,
    /// The view that it is for.
    pub view: u64,
    /// The id of its term. Two branches may have views with the same numbers.
    pub term: Hash,
    /// What it says.
    pub choice: Choice,
}

/// What a vote says. The hash names a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Choice {
    /// The signer holds its share of the proposal.
    Notarize(Hash),
    /// The signer gives up on the view.
    Nullify,
    /// The signer has executed the proposal and has not given up on the view.
    Finalize(Hash),
}

impl SignedVote {
    /// Whether an honest validator may not cast both votes.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        use Choice::{Finalize, Notarize, Nullify};
        (self.signer, self.view, self.term) == (other.signer, other.view, other.term)
            && match (self.choice, other.choice) {
                (Notarize(one), Notarize(another)) | (Finalize(one), Finalize(another)) => one != another,
                (Nullify, Finalize(_)) | (Finalize(_), Nullify) => true,
                _ => false,
            }
    }
}

/// The conflicting pairs among sorted votes.
pub fn conflicts(votes: &[SignedVote]) -> Vec<(SignedVote, SignedVote)> {
    let mut found = Vec::new();
    for group in votes.chunk_by(|one, next| (one.signer, one.view) == (next.signer, next.view)) {
        for (index, one) in group.iter().enumerate() {
            found.extend(
                group[index..].iter().filter(|other| one.conflicts_with(other)).map(|other| (*one, *other)),
            );
        }
    }
    found
}
