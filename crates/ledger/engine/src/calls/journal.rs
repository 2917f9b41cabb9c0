//! Collects the postings of a block's calls, under a protocol that commits to them.

use stepwise_types::{
    Outcome, Rules,
    limits::MAX_POSTINGS_BYTES,
    postings::{CallPostings, Origin, Postings, PostingsWriter},
};
use stepwise_vm::Signer;

/// The postings so far.
pub(crate) struct Journal(Option<PostingsWriter>);

impl Journal {
    pub fn new(rules: &Rules) -> Self {
        Self(rules.commits_postings.then(PostingsWriter::default))
    }

    /// Whether the block has room for these postings.
    pub fn fits(&self, signer: Signer, call: &str, postings: &CallPostings) -> bool {
        self.0.as_ref().is_none_or(|all| all.bytes_with(origin(signer), call, postings) <= MAX_POSTINGS_BYTES)
    }

    /// Adds the block's next call. Every transaction needs this, also one that moves no money.
    pub fn push(&mut self, signer: Signer, call: &str, outcome: &Outcome, postings: &CallPostings) {
        let Some(all) = &mut self.0 else { return };
        match outcome {
            Outcome::Succeeded => all.push(origin(signer), call, outcome, postings),
            Outcome::Failed(_) => all.push(origin(signer), call, outcome, &CallPostings::default()),
        }
    }

    /// Ends the block.
    pub fn take(&mut self) -> Postings {
        self.0.take().map(PostingsWriter::finish).unwrap_or_default()
    }
}

fn origin(signer: Signer) -> Origin {
    match signer {
        Signer::Member(_) => Origin::Member,
        Signer::Operators => Origin::Operators,
        Signer::Schedule => Origin::Schedule,
    }
}
