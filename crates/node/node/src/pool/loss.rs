//! Keeps out of the pool what waited on peers when the operators accepted a loss.

use crate::{chain::Chain, voting::Voting};
use stepwise_chain::Epochs;
use stepwise_types::PublicKey;

/// Whether a validator may still hold such transactions or messages. One that votes in the recovery's term has dropped them.
pub fn may_predate_loss(chain: &Chain, voting: &Voting, peer: &PublicKey) -> bool {
    let is_after_loss = |epochs: Epochs| epochs.latest().recovery().is_some_and(|it| it.may_lose_payments);
    chain.epochs().is_ok_and(is_after_loss) && !voting.sees_vote(peer)
}
