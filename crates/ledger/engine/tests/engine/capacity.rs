//! The fixed limits of a block, and the capacity that they give.

use std::time::Duration;
use stepwise_fixtures::ledger::*;
use stepwise_types::{Params, Protocol, Transaction, capacity::STANDARD_TRANSFER};

/// Transfers that share no account.
fn apart(chain: &mut Chain, count: usize) -> Vec<Transaction> {
    let call = |index| transfer(&format!("a{}", 2 * index), &format!("a{}", 2 * index + 1), 1);
    (0..count).map(|index| chain.sign(&call(index))).collect()
}

#[test]
fn a_leader_within_the_limits_takes_the_capacity_under_every_protocol() {
    for &protocol in Protocol::known() {
        let block_weight = 120 * STANDARD_TRANSFER;
        let params = Params { protocol, block_weight, ..*Chain::new(&[]).state.params() };
        let mut chain = Chain::with_params(&accounts(400, 0), params);
        let (limits, flood) = (chain.state.limits(), apart(&mut chain, 200));
        assert_eq!((limits.transfers(), chain.state.capacity()), (120, 20));

        let draft = chain.state.draft().unwrap().within_limits();
        let proposal = draft.propose(0, 0, Vec::new(), flood, &|| true).unwrap();
        assert!(proposal.applied.calls_weight <= limits.calls && proposal.set_aside.is_empty());
        let taken = chain.finalize(proposal.block).len();
        assert!((120..135).contains(&taken), "{taken} under {protocol}");
    }
}

#[test]
fn two_cores_carry_a_payday() {
    assert_eq!(Params::for_devnet(Duration::from_secs(6), 2).capacity(), 6_666);
}
