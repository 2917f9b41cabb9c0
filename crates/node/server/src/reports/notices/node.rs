//! Notices that a node can give in every condition.

use super::{Finding, Kind, words};
use crate::access::Trouble;
use stepwise_node::{Unavailable, Wait};
use stepwise_types::api::{Condition, NodeStatus, Voters};

const MEND_WITNESS: &str = "Start its witness, or mend the connection to it.";

pub fn findings(node: &NodeStatus, abstention: Option<Wait>) -> impl Iterator<Item = Finding> {
    let is_idle = node.condition == Condition::Serving && !node.voting;
    let idle = node.voters.as_ref().filter(|it| is_idle && it.voting >= it.quorum).map(|_| {
        Kind::NotVoting
            .because("This validator serves clients, but does not vote yet.")
            .then("Stop no other validator.")
    });
    let idle = abstention
        .map(|wait| Kind::NotVoting.because(sentence(&wait.to_string())).then(MEND_WITNESS))
        .or(idle);
    let clocks = node
        .clock_trouble
        .as_deref()
        .map(|it| Kind::Clocks.because(sentence(it)).then("See \"Clocks\" in docs/operate/operations.md."));
    let witness = node.slow_witness_ms().map(|time| {
        Kind::WitnessSlow
            .because(format!(
                "This validator's witness takes {time} ms to record a vote, and each vote waits for that."
            ))
            .then("Check the machine that `witness` names in config.toml, and the network between the two.")
    });
    [condition(node), witness, clocks, node.voters.as_ref().and_then(margin), idle].into_iter().flatten()
}

/// What the operator must mend beside the chain: certificates and the archive.
pub fn upkeep(certificates: &[Trouble], archive: Option<String>) -> impl Iterator<Item = Finding> {
    let certificates = certificates.iter().map(|trouble| {
        let (kind, text) = match trouble {
            Trouble::Present(text) => (Kind::CertificateUnusable, text),
            Trouble::Coming(text) => (Kind::CertificateExpiring, text),
        };
        kind.because(format!("The TLS file {text}.")).then("Replace the file. The node needs no restart.")
    });
    certificates.chain(archive.map(|failure| {
        Kind::ArchiveFailing.because(failure).then(
            "Mend the archive before this node's disk is full, or an audit needs it. The node keeps trying.",
        )
    }))
}

fn sentence(text: &str) -> String {
    let mut letters = text.chars();
    letters.next().into_iter().flat_map(char::to_uppercase).chain(letters).chain(['.']).collect()
}

fn condition(node: &NodeStatus) -> Option<Finding> {
    let reason = sentence(node.reason.as_ref()?);
    let lacks_witness = Unavailable::Waiting(Wait::Witness(String::new()), Default::default()).to_string();
    Some(match node.condition {
        Condition::Serving => return None,
        Condition::Syncing if node.reason.as_ref()?.starts_with(&lacks_witness) => {
            Kind::Syncing.because(reason).then(MEND_WITNESS)
        }
        Condition::Syncing => Kind::Syncing
            .because(match node.applied_time_ms {
                Some(_) => format!("{reason} It has block {}, and knows of {} more.", node.applied_height, node.lag_blocks),
                None => format!("{reason} It has yet to open or download its state."),
            })
            .then("Wait while its height rises. If it names validators that it waits for, call their operators."),
        // Every other reason for a stop comes with its own remedy.
        Condition::Stale if node.reason != Some(Unavailable::Stale.to_string()) => {
            Kind::Stale.because(reason).then("Delete nothing, and agree on that remedy with the other operators.")
        }
        Condition::Stale => Kind::Stale
            .because(reason)
            .then("Check this node's network, and ask the other operators whether theirs see blocks."),
        Condition::Halted => Kind::Halted
            .because(reason)
            .then("Delete nothing, and follow \"When a node halts\" in docs/operate/operations.md."),
    })
}

fn margin(voters: &Voters) -> Option<Finding> {
    let Voters { validators, quorum, voting, spare, not_voting, .. } = voters;
    let count = format!("This node sees {voting} of {validators} validators vote, and {quorum} must");
    let when = if voters.is_bound_by_next_roster() { " under the pending roster" } else { "" };
    let absent = words::names(not_voting.iter().map(|it| &it.name), validators - voting);
    Some(match spare {
        _ if voting == validators => return None,
        _ if voting < quorum => Kind::NoQuorum
            .because(format!("{count}. Not voting: {absent}."))
            .then("If only this node says so, check its network. Otherwise bring those validators back."),
        0 => Kind::NoMargin
            .because(format!("{count}: one more failure stops the chain{when}. Not voting: {absent}."))
            .then("Stop no validator until one of those is back."),
        _ => Kind::ValidatorsAway
            .because(format!("{count}: {spare} more may fail{when}. Not voting: {absent}."))
            .then("Call their operators, unless the absence is planned."),
    })
}
