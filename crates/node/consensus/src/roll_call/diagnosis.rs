//! Says why a validator waits. Times count here, since they decide only what is reported.

use super::{caller::Findings, replies::Post};
use crate::wait::Wait;
use std::collections::BTreeSet;
use stepwise_signer::{Signer, Standing, Trouble};

/// Whether the node has applied all that was final when it started.
fn has_arrived(Post { progress, .. }: &Post) -> bool {
    progress.certificates().serves_from().is_some_and(|it| progress.applied() >= it)
}

/// Whether its witness is silent, and the others are enough to say how far the chain is.
pub fn only_abstains(post: &Post, findings: &Findings) -> bool {
    post.gate.read(|signer| matches!(signer.trouble(), Some(Trouble::Unreachable(_))))
        && findings.is_current
        && has_arrived(post)
        && post.attendance.connected().len() >= post.committee.quorum()
}

/// Once the roll call is answered, this is `None` only if the node may serve.
pub fn diagnose(post: &Post, findings: &Findings) -> Option<Wait> {
    let Post { host, committee, index, gate, pacer, progress, attendance, .. } = post;
    if let Some(trouble) = gate.keeper.read(|signer| signer.trouble().map(Wait::from)) {
        return Some(trouble);
    }
    if let Some(remedy) = gate.keeper.read(|signer| signer.awaited_release()) {
        return Some(Wait::Witness(remedy));
    }
    let (timeouts, (view, idle), own) = (pacer.timeouts(), pacer.view(), post.standing());
    let is_current = findings.is_current;
    let until_arrival = (!has_arrived(post)).then(|| Wait::Briefly(BTreeSet::new()));
    if is_current && (view == 0 || idle < timeouts.view() + timeouts.retry) {
        return until_arrival;
    }
    // A standing may rise once its validator has heard the others, which takes it a call and us another.
    let has_lasted = |since| host.elapsed() >= since + 2 * timeouts.last_roll_call + timeouts.retry;
    let (words, identity) = (attendance.words(), committee.members()[*index]);
    let below = |standing| {
        let others = words.iter().map(|(peer, word)| (*peer, word.standing, word.since));
        let all = others.chain([(identity, own, findings.began)]);
        BTreeSet::from_iter(all.filter(|it| it.1 < standing && has_lasted(it.2)).map(|it| it.0))
    };
    let (unmarked, uninformed) = (below(Standing::Behind), below(Standing::Informed));
    let is_silent = |peer: &&_| **peer != identity && !words.contains_key(peer);
    let silent = BTreeSet::from_iter(committee.members().iter().filter(is_silent).copied());
    let is_new = committee.term().number() == 0
        && progress.certificates().highest().next().is_none()
        && gate.read(Signer::complete_from).is_none();
    let unwitnessed = &attendance.unwitnessed() & &unmarked;
    let unmarked = &unmarked - &unwitnessed;
    if gate.read(Signer::rests_on_word) && !silent.is_empty() {
        Some(Wait::Silent(silent))
    } else if unmarked.len() > committee.faults() {
        Some(if is_new { Wait::Unfounded(unmarked) } else { Wait::Unmarked(unmarked) })
    } else if uninformed.len() > committee.faults() && !unwitnessed.is_empty() {
        Some(Wait::Unwitnessed(unwitnessed))
    } else if uninformed.len() > committee.faults() {
        Some(if silent.is_empty() { Wait::LostRecords(uninformed) } else { Wait::Silent(silent) })
    } else if unmarked.contains(&identity) && !silent.is_empty() && !is_new {
        Some(Wait::Needed(silent))
    } else if is_current {
        until_arrival
    } else if !findings.is_answered && uninformed.is_empty() {
        None
    } else if uninformed.is_empty() || silent.is_empty() {
        Some(Wait::Briefly(uninformed))
    } else {
        Some(Wait::Silent(silent))
    }
}
