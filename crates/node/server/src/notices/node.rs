//! Notices that a node can give in every condition.

use super::{Finding, Kind, words};
use stepwise_types::{
    Names, PublicKey,
    api::{Condition, NodeStatus, Voters},
};

pub fn findings(node: &NodeStatus, names: &Names) -> impl Iterator<Item = Finding> {
    let is_idle = node.condition == Condition::Serving && !node.voting;
    let idle = node.voters.as_ref().filter(|it| is_idle && it.voting >= it.quorum).map(|_| {
        Kind::NotVoting
            .because("This validator serves clients, but does not vote yet.")
            .then("Stop no other validator.")
    });
    let clocks = node
        .clock_trouble
        .as_deref()
        .map(|it| Kind::Clocks.because(sentence(it)).then("See \"Clocks\" in docs/operate/operations.md."));
    [condition(node, names), clocks, node.voters.as_ref().and_then(margin), idle].into_iter().flatten()
}

fn sentence(text: &str) -> String {
    let mut letters = text.chars();
    letters.next().into_iter().flat_map(char::to_uppercase).chain(letters).chain(['.']).collect()
}

fn condition(node: &NodeStatus, names: &Names) -> Option<Finding> {
    // A node that waits for validators gives their identities.
    let by_name = |text: String, (key, name): (&_, &String)| text.replace(&PublicKey::to_string(key), name);
    let reason = names.0.iter().fold(sentence(node.reason.as_ref()?), by_name);
    Some(match node.condition {
        Condition::Serving => return None,
        Condition::Syncing => Kind::Syncing.because(format!(
            "{reason} It has block {}, and knows of {} more.",
            node.applied_height, node.lag_blocks
        )),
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
    let absent = words::names(not_voting.iter().map(|it| &it.name), validators - voting);
    Some(match spare {
        _ if voting == validators => return None,
        _ if voting < quorum => Kind::NoQuorum
            .because(format!("{count}. Not voting: {absent}."))
            .then("If only this node says so, check its network. Otherwise bring those validators back."),
        0 => Kind::NoMargin
            .because(format!("{count}: one more failure stops the chain. Not voting: {absent}."))
            .then("Stop no validator until one of those is back."),
        _ => Kind::ValidatorsAway.because(format!("{count}: {spare} more may fail. Not voting: {absent}.")),
    })
}
