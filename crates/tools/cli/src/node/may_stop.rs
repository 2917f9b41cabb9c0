//! `node may-stop`: whether the chain would go on without the node on this machine.

use super::settings::Settings;
use crate::output::{Exit, Output, status};
use anyhow::ensure;
use serde_json::json;
use std::path::PathBuf;
use stepwise_admin::processes::local_url;
use stepwise_client::Client;
use stepwise_home::{Home, running_pid};
use stepwise_types::{
    Height, PublicKey, RosterChange,
    api::{Cause, Condition, LEAVE_SECONDS, LeaveRequest, NodeStatus, Scheduled},
    quorum,
};

/// These releases count only their links, which halted validators keep too.
const UNCOUNTING: [&str; 4] = ["0.1.0", "0.2.0", "0.3.0", "0.4.0"];

#[derive(clap::Args)]
pub struct MayStop {
    /// The node's folder
    #[arg(long, env = "STEPWISE_HOME", value_name = "DIR")]
    home: PathBuf,
    /// Another node of the chain. A validator that was off at its removal has no peer left that could tell it
    #[arg(long, value_name = "URL")]
    witness: Option<Client>,
    #[command(flatten)]
    settings: Settings,
}

impl MayStop {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let home = self.settings.open(&self.home)?;
        let client = Client::new(&local_url(&home))?;
        let node = own_node(&home, &client).await?;
        let (mut may_stop, mut reason) = ask(&home, &client, &node, false).await?;
        if !may_stop {
            match &self.witness {
                Some(witness) if has_gone_on_without(&home, &node, witness).await? => {
                    (may_stop, reason) =
                        (true, "it may stop now: the chain has gone on without its seat".to_owned())
                }
                Some(witness) => reason += &format!(". {} does not show that it was removed", witness.url()),
                // Several that were removed together still reach each other.
                None if node.connected_peers + 1 < quorum(node.validators) => {
                    reason +=
                        ". It reaches no quorum. If it was removed, name a node that knows with --witness URL"
                }
                None => {}
            }
        }
        output.print(&json!({ "may_stop": may_stop, "reason": reason }), &reason)?;
        ensure!(may_stop, Exit::CheckFailed("the node may not stop now".to_owned()));
        Ok(())
    }
}

/// The node's [`verdict`], which its peers have to confirm if it is a yes. One that cannot tell who votes may have no seat,
/// and is asked too. A yes is reserved, unless it is a `dry_run`.
pub async fn ask(
    home: &Home,
    client: &Client,
    node: &NodeStatus,
    dry_run: bool,
) -> anyhow::Result<(bool, String)> {
    let (may_stop, reason) = verdict(node);
    let is_open = may_stop || node.voters.is_none();
    let Some(keys) = home.keys().filter(|_| is_open) else {
        return Ok((may_stop, reason));
    };
    let request = LeaveRequest::sign(&home.genesis().chain_id(), &keys.identity, dry_run);
    let asked = match client.ask_leave(&request).await {
        Err(error) if error.is(Cause::NotFound) && !may_stop => return Ok((false, reason)),
        Err(error) if error.is(Cause::NotFound) => {
            let caveat = "reserves nothing, so agree on turns with the other operators";
            return Ok((true, format!("{reason}. It runs {}, which {caveat}", node.version)));
        }
        asked => asked?,
    };
    Ok(match (verdict(&asked), &asked.voters, &asked.leave) {
        ((true, reason), Some(_), _) | ((true, reason), _, Some(_)) if !dry_run => {
            (true, format!("{reason}. Stop it within {LEAVE_SECONDS} s, or ask again"))
        }
        _ if asked.condition == Condition::Halted && asked.leave.is_none() => {
            (false, "it may NOT stop now: its halt has just ended".to_owned())
        }
        ((false, reason), Some(_), None) => {
            let absent = "has leave to stop, gives no answer or lacks links to the others";
            (false, format!("{reason}. One that {absent} counts as not voting"))
        }
        (verdict, ..) => verdict,
    })
}

async fn has_gone_on_without(home: &Home, node: &NodeStatus, witness: &Client) -> anyhow::Result<bool> {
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
pub async fn own_node(home: &Home, client: &Client) -> anyhow::Result<NodeStatus> {
    let node = client.node().await?;
    let is_own = node.identity == home.identity() && client.genesis().await? == *home.genesis();
    // A follower has no key to be known by.
    let is_own = is_own && (node.identity.is_some() || running_pid(home.dir())?.is_some());
    ensure!(is_own, "{} is another node than this home's", client.url());
    Ok(node)
}

/// Whether the node may stop, and why.
pub fn verdict(node: &NodeStatus) -> (bool, String) {
    let (may_stop, reason) = match &node.voters {
        _ if node.identity.is_none() => (true, "a follower does not vote".to_owned()),
        _ if let Some(leave) = &node.leave => (leave.may_stop, leave.reason.clone()),
        _ if node.condition == Condition::Halted => (true, "it has halted, and does not vote".to_owned()),
        Some(voters) => (voters.may_stop, status::voters(voters)),
        None if UNCOUNTING.contains(&node.version.as_str()) => {
            let advice = "stop it only while /readyz succeeds on every other validator";
            (false, format!("it runs {}, which cannot tell who votes; {advice}", node.version))
        }
        None => (false, "it cannot tell yet who votes".to_owned()),
    };
    (may_stop, format!("it {} stop now: {reason}", if may_stop { "may" } else { "may NOT" }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_consensus::Keys;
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
