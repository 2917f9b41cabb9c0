//! Gets leave to stop the node of a home. The node decides, and [`NodeStatus::verdict`] reads its answer.

use anyhow::{Result, ensure};
use std::time::Duration;
use stepwise_client::{Client, Nodes};
use stepwise_home::{Home, running_pid};
use stepwise_types::{
    Height, PublicKey, RosterChange,
    api::{Cause, Condition, LEAVE_SECONDS, Leave, LeaveRequest, NodeStatus, Scheduled},
    lag::{STALE_BLOCKS, peer_period, stale_after},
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
        None if node.connected_peers + 1 < quorum(node.validators) => {
            leave.reason +=
                ". It reaches no quorum. If it was removed, name a node that knows with --witness URL";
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
    let ask = async |dry_run| match patient
        .ask_leave(&LeaveRequest::sign(&home.genesis().chain_id(), &keys.identity, dry_run))
        .await
    {
        Err(error) if error.is(Cause::NotFound) => Ok(Leave::no(format!(
            "it runs {}, which cannot tell which validators keep up. Update it to 0.6.0 first, by that release's manual",
            node.version
        ))),
        Ok(asked) if asked.condition == Condition::Halted && asked.leave.is_none() => {
            Ok(Leave::no("its halt has just ended"))
        }
        asked => asked.map(|asked| asked.verdict()),
    };
    // Only a node of 0.6.0 or earlier shows no verdict of its own.
    if node.leave.is_none() && node.voters.is_some() {
        let first = ask(true).await?;
        if !first.may_stop {
            return Ok(first);
        }
        if outwait_laggards(client, node, block_time).await.is_err() {
            return Ok(Leave::no("the chain makes too few blocks to show which validators keep up"));
        }
    }
    let mut leave = ask(dry_run).await?;
    if leave.may_stop && !dry_run {
        leave.reason += &format!(". Stop it within {LEAVE_SECONDS} s, or ask again");
    }
    Ok(leave)
}

/// A node of 0.6.0 asks its peers for no progress. It counts one that has stopped applying blocks until that is
/// [`STALE_BLOCKS`] behind, and has been asked again.
async fn outwait_laggards(client: &Client, node: &NodeStatus, block_time: Duration) -> Result<()> {
    let nodes = Nodes::new(vec![client.clone()], 4 * stale_after(block_time))?;
    nodes.reach(node.applied_height + Height::from(STALE_BLOCKS) + 2).await?;
    tokio::time::sleep(peer_period(block_time, node.validators) + Duration::from_secs(2)).await;
    Ok(())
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
