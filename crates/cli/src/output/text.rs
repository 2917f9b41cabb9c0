//! The API's bodies in words, for a person at a terminal.

use indicatif::{HumanBytes, HumanCount, HumanDuration};
use std::{fmt::Display, time::Duration};
use stepwise_client::governance::nothing_pending;
use stepwise_types::{
    Phase, PublicKey,
    api::{
        Condition, Ending, Governance, Migration, NodeStatus, ParkedItems, PendingUpgrade, ProtocolStatus,
        Scheduled, Stage, Status, ValidatorReadiness,
    },
    governance::{Action, Motion},
};

/// Escapes whatever could move a terminal's cursor, hide text or reorder it.
pub fn plain(text: &str) -> String {
    let mut plain = String::new();
    for character in text.chars() {
        match character {
            '"' | '\'' | '\\' => plain.push(character),
            _ => plain.extend(character.escape_debug()),
        }
    }
    plain
}

pub fn row(name: &str, value: impl Display) -> String {
    format!("{name:<12} {}", plain(&value.to_string()))
}

pub fn status(status: &Status) -> String {
    let mut rows = vec![
        row("chain", status.chain_id),
        row("height", status.height),
        row("state root", status.state_root),
        row("code", format!("{} (layout {})", status.code_hash, status.layout)),
    ];
    let work =
        status.work.map(|work| format!("{:.0} ms of a budget of {} ms", work.total_ms, status.budget_ms));
    rows.extend(work.map(|work| row("last block", work)));
    rows.extend(migration(&status.migration));
    rows.extend(status.upgrade.as_ref().map(pending));
    rows.extend(protocol(&status.rules));
    rows.push(node(&status.node));
    rows.join("\n")
}

fn migration(migration: &Migration) -> Vec<String> {
    let progress = &migration.progress;
    if progress.phase == Phase::None {
        return vec![row("migration", "none")];
    }
    // Rounded down, so that 100% always means done.
    let tenths = (u128::from(progress.done()) * 1000).checked_div(progress.total.into()).unwrap_or(1000);
    let (done, total) = (HumanCount(progress.done()), HumanCount(progress.total));
    let mut line = format!("{}: {done} of {total} items ({}.{}%)", progress.phase, tenths / 10, tenths % 10);
    line.extend(
        migration
            .seconds_left
            .map(|left| format!(", about {} left", HumanDuration(Duration::from_secs(left)))),
    );
    line.extend(migration.paused_because.as_ref().map(|reason| format!(", {reason}")));
    line.extend(migration.finish_height.map(|height| format!(", at height {height}")));
    let counts = [
        (progress.swept, "swept"),
        (progress.on_access, "on access"),
        (progress.deleted, "deleted"),
        (progress.parked, "parked"),
        (progress.remaining, "remaining"),
    ];
    let counts = counts.map(|(count, name)| format!("{} {name}", HumanCount(count)));
    let mut rows = vec![row("migration", line), row("items", counts.join(", "))];
    rows.extend(migration.ceiling.as_ref().map(|it| row("ceiling", it)));
    rows.extend(migration.cursor.as_ref().map(|cursor| row("cursor", cursor)));
    rows.extend(migration.converting.iter().map(|account| row("converting", format!("account {account:?}"))));
    rows
}

pub fn node(node: &NodeStatus) -> String {
    let condition = match node.condition {
        Condition::Serving => "serving",
        Condition::Syncing => "syncing",
        Condition::Stale => "stale",
        Condition::Halted => "halted",
    };
    let NodeStatus { applied_height, lag_blocks, peers, pool_transactions, .. } = node;
    let voting = if node.voting { "voting" } else { "not voting" };
    let place = format!("{condition}, {voting}, has block {applied_height}, {lag_blocks} behind");
    row(
        "node",
        format!(
            "{place}, {peers} peers, {pool_transactions} pooled, {} on disk",
            HumanBytes(node.disk_bytes)
        ),
    )
}

/// Everything that an approval signs.
pub fn motion(motion: &Motion) -> String {
    [
        row("action", action(&motion.action)),
        row("chain", motion.chain_id),
        row("sequence", motion.sequence),
        row("open until", format!("height {}", motion.expires)),
        row("motion hash", motion.hash()),
    ]
    .join("\n")
}

pub fn action(action: &Action) -> String {
    plain(&action.to_string())
}

pub fn pending(pending: &PendingUpgrade) -> String {
    let PendingUpgrade { lock_height, ready, needed, .. } = pending;
    let stage = match pending.stage {
        Stage::Authorized => format!("waits for its code; lapses at height {lock_height} without it"),
        Stage::CodeStored => format!("waits for validators; lapses at height {lock_height} without a quorum"),
        Stage::Ready => format!("ready; can be cancelled until it locks in at height {lock_height}"),
        Stage::LockedIn => "locked in".to_owned(),
    };
    [
        row("upgrade", action(&Action::Upgrade(pending.terms))),
        row("stage", stage),
        row(
            "ready",
            format!("{ready} of {} validators; {needed} needed", pending.validators.len() + pending.unlisted),
        ),
    ]
    .join("\n")
}

/// The protocol in force, its change, and who holds that up.
pub fn protocol(rules: &ProtocolStatus) -> Vec<String> {
    let mut rows = vec![row("protocol", rules.protocol)];
    if rules.protocol < rules.newest_protocol {
        let lacking = rules.lacking_newest_protocol.iter().flatten();
        rows.extend(
            lacking.map(|key| format!("  {key} has not said that it has protocol {}", rules.newest_protocol)),
        );
    }
    rows.extend(rules.protocol_change.iter().flat_map(|change| scheduled(change, &change.to)));
    rows
}

fn scheduled<T>(change: &Scheduled<T>, what: &dyn std::fmt::Display) -> Vec<String> {
    let Scheduled { height, lock_height, ready, needed, .. } = change;
    let stage = match change.ending {
        Some(Ending::Enacted) => return Vec::new(),
        Some(Ending::Cancelled) => "cancelled".to_owned(),
        Some(Ending::Lapsed) => format!("lapsed: {}", change.reason.as_deref().unwrap_or_default()),
        None => format!("{ready} ready, {needed} needed by height {lock_height}"),
    };
    let head = row("change", format!("to {what} at height {height}; {stage}"));
    [head].into_iter().chain(change.not_ready.iter().map(readiness)).collect()
}

fn readiness(validator: &ValidatorReadiness) -> String {
    match &validator.obstacle {
        _ if validator.ready => format!("  {} ready", validator.identity),
        Some(obstacle) => format!("  {} NOT READY: {}", validator.identity, plain(obstacle)),
        None => format!("  {} has not reported", validator.identity),
    }
}

pub fn validators(pending: &PendingUpgrade) -> String {
    pending.validators.iter().map(readiness).collect::<Vec<_>>().join("\n")
}

pub fn governance(chain: &Governance) -> String {
    let mut rows = vec![
        row("height", chain.height),
        row("code", chain.code_hash),
        row("block weight", chain.block_weight),
        row("operators", format!("{} of {} decide a motion", chain.threshold, chain.operators.len())),
        chain.pending.as_ref().map_or_else(|| row("upgrade", nothing_pending(chain)), pending),
    ];
    rows.extend(protocol(&chain.rules));
    rows.extend(migration(&chain.migration));
    for open in &chain.motions {
        let count = format!("{} of {} approvals", open.approved_by.len(), chain.threshold);
        rows.push(row("open", format!("{}: {count} (motion {})", action(&open.motion.action), open.hash)));
        rows.push(signers(&open.approved_by));
    }
    for decision in &chain.decisions {
        let mut line = format!("at height {}: {}", decision.height, action(&decision.motion.action));
        line.extend(decision.refusal.as_ref().map(|refusal| format!("; NOT CARRIED OUT: {refusal}")));
        rows.push(row(&format!("decision {}", decision.number.max(decision.motion.sequence)), line));
        rows.push(signers(decision.approvals.iter().map(|(operator, _)| operator)));
    }
    rows.join("\n")
}

/// Names operators by the start of their keys.
fn signers<'a>(operators: impl IntoIterator<Item = &'a PublicKey>) -> String {
    let names: Vec<_> = operators.into_iter().map(|key| hex::encode(&key.0[..4])).collect();
    row("  signed by", names.join(" "))
}

pub fn parked(parked: &ParkedItems) -> String {
    let mut lines = vec![format!("{} parked at height {}", parked.items.len(), parked.height)];
    for item in &parked.items {
        let place = item.entry.as_ref().map_or("header".to_owned(), |entry| format!("entry {entry}"));
        lines.push(plain(&format!(
            "{}, {place}: {}",
            stepwise_types::account_in_words(&item.account),
            item.reason
        )));
    }
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    #[test]
    fn text_cannot_steer_the_terminal() {
        assert_eq!(super::plain("\"Zoë\"\r\x1b[2K\u{202e}"), r#""Zoë"\r\u{1b}[2K\u{202e}"#);
    }
}
