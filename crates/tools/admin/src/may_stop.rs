//! Gets leave to stop the node of a home. The node decides, and [`NodeStatus::verdict`] reads its answer.

use anyhow::{Result, ensure};
use stepwise_client::Client;
use stepwise_home::{Home, running_pid};
use stepwise_types::{
    Height, PublicKey, RosterChange,
    api::{LEAVE_SECONDS, Leave, LeaveRequest, NodeStatus, Scheduled},
    lag::stale_after,
    quorum,
};

/// Asks for leave, and reserves a yes. Another node of the chain, the `witness`, can show that this one was removed.
pub async fn decide(home: &Home, client: &Client, witness: Option<&Client>) -> Result<Leave> {
    let node = own_node(home, client).await?;
    let mut leave = ask(home, client, &node, false).await?;
    match witness {
        _ if leave.may_stop => {}
        Some(witness) if has_gone_on_without(home, &node, witness).await? => {
            leave = Leave::yes("the chain has gone on without its seat");
        }
        Some(witness) => leave.reason += &format!(". {} does not show that it was removed", witness.url()),
        // Several that were removed together still reach each other.
        None if node.identity.is_some() && node.connected_peers + 1 < quorum(node.validators) => {
            leave.reason +=
                ". It reaches no quorum. If it was removed, name a node that knows with --ask URL";
        }
        None => {}
    }
    Ok(leave)
}

/// The node's verdict, once it has asked its peers. A yes is reserved, unless it is a `dry_run`.
pub async fn ask(home: &Home, client: &Client, node: &NodeStatus, dry_run: bool) -> Result<Leave> {
    let Some(keys) = home.keys() else { return Ok(node.verdict()) };
    let block_time = crate::blocks::block_time(home, client).await;
    let patient = client.clone().with_timeout(3 * stale_after(block_time));
    let request = LeaveRequest::sign(&home.genesis().chain_id(), &keys.identity, dry_run);
    let mut leave = patient.ask_leave(&request).await?.verdict();
    if leave.may_stop && !dry_run {
        leave.reason += &format!(". Stop it within {LEAVE_SECONDS} s, or ask again");
    }
    Ok(leave)
}

async fn has_gone_on_without(home: &Home, node: &NodeStatus, witness: &Client) -> Result<bool> {
    let chain = witness.governance().await?;
    ensure!(chain.chain_id == home.genesis().chain_id(), "{} is a node of another chain", witness.url());
    let is_out = |own| is_out(&own, chain.height, &chain.validators, chain.roster_change.as_ref());
    Ok(chain.height > node.applied_height && node.identity.is_some_and(is_out))
}

/// Whether a chain at `height` has no seat for `own`, is about to give it none, and has a block of its latest roster.
fn is_out(
    own: &PublicKey,
    height: Height,
    seated: &[PublicKey],
    change: Option<&Scheduled<RosterChange>>,
) -> bool {
    let is_unsettled = |change: &Scheduled<RosterChange>| {
        let adds_it = change.to.add_validators.iter().any(|it| it.validator.identity == *own);
        change.ending.is_none() && (adds_it || height + 1 >= change.height)
    };
    !seated.contains(own) && change.is_some_and(|change| !is_unsettled(change))
}

/// Asks the node at the home's address about itself, and checks that it is the home's.
pub async fn own_node(home: &Home, client: &Client) -> Result<NodeStatus> {
    let node = client.node().await?;
    let is_own = node.identity == home.identity() && client.genesis().await? == *home.genesis();
    // A follower has no key to be known by.
    let is_own = is_own && (node.identity.is_some() || running_pid(home.dir())?.is_some());
    ensure!(is_own, "{} is another node than this home's", client.url());
    Ok(node)
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_signer::Keys;
    use stepwise_types::{Newcomer, api::Ending};

    #[test]
    fn a_witness_frees_only_a_validator_that_the_chain_neither_seats_nor_awaits() {
        let validator = Keys::from_seed([1; 32]).validator();
        let own = validator.identity;
        let change = |add_validators, ending| Scheduled {
            sequence: 0,
            to: RosterChange { height: 50, add_validators, ..RosterChange::default() },
            height: 50,
            lock_height: 45,
            ready: 0,
            down: None,
            needed: 3,
            not_ready: Vec::new(),
            ending,
            reason: None,
        };
        let (enacted, pending) = (change(Vec::new(), Some(Ending::Enacted)), change(Vec::new(), None));
        let adding = change(vec![Newcomer { validator, address: String::new() }], None);
        assert!(is_out(&own, 50, &[], Some(&enacted)) && is_out(&own, 40, &[], Some(&pending)));
        assert!(!is_out(&own, 50, &[own], Some(&enacted)), "it is only cut off");
        assert!(!is_out(&own, 49, &[], Some(&pending)), "the new roster has no block");
        assert!(!is_out(&own, 40, &[], Some(&adding)) && !is_out(&own, 50, &[], None));
    }
}
