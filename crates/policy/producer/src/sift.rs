//! Builds a block without whatever meets a bug.
//!
//! Every leader is offered the same calls, so one that halted its leader would halt them all.

use stepwise_engine::{Fault, Proposal};
use stepwise_types::{Hash, Transaction, governance::Message};

/// So many runs are made whatever the time. They find at least one bad call in the largest block.
const UNTIMED_RUNS: usize = 64;

/// What a block is asked to hold.
#[derive(Clone, Copy, Default)]
pub(crate) struct Parts<'a> {
    pub has_due: bool,
    pub governance: &'a [Message],
    pub transactions: &'a [Transaction],
}

/// Builds a block of as much as runs. Each transaction that fails by itself is set aside.
pub(crate) fn sift(
    chain_id: &Hash,
    offered: Parts<'_>,
    in_time: impl Fn() -> bool,
    build: impl Fn(Parts<'_>) -> Result<Proposal, Fault>,
) -> Result<Proposal, Fault> {
    let attempt = |parts: Parts<'_>| match build(parts) {
        Err(fault) if fault.may_be_bug() => Ok(None),
        built => built.map(Some),
    };
    // If even this fails, there is nothing to leave out.
    let empty = build(Parts::default())?;
    let has_due = offered.has_due && attempt(Parts { has_due: true, ..Parts::default() })?.is_some();
    let mut governance = Vec::new();
    for message in offered.governance {
        governance.push(message.clone());
        if attempt(Parts { governance: &governance, ..Parts::default() })?.is_none() {
            governance.pop();
        }
    }

    let (mut sound, mut set_aside) = (Vec::new(), Vec::new());
    let (mut untried, mut runs) = (vec![offered.transactions], 0);
    while let Some(transactions) = untried.pop().filter(|_| runs < UNTIMED_RUNS || in_time()) {
        runs += 1;
        match (attempt(Parts { transactions, ..Parts::default() })?, transactions) {
            (Some(proposal), _) => sound.extend(proposal.block.body.transactions),
            (None, [] | [_]) => set_aside.extend(transactions.iter().map(|it| it.id(chain_id))),
            (None, _) => {
                let (first, second) = transactions.split_at(transactions.len() / 2);
                untried.extend([second, first]);
            }
        }
    }

    // Parts that run alone may still fail together. Then the later ones fail alone in a later block.
    let mut parts = Parts { has_due, governance: &governance, transactions: &sound };
    let mut proposal = loop {
        match (attempt(parts)?, parts.transactions.len(), parts.governance.len()) {
            (Some(proposal), ..) => break proposal,
            (None, 0, 0) => break empty,
            (None, 0, _) => parts.governance = &[],
            (None, count, _) => parts.transactions = &sound[..count / 2],
        }
    };
    proposal.set_aside.extend(set_aside);
    Ok(proposal)
}
