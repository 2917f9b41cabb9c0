//! The API's bodies in words, for a person at a terminal.

use indicatif::{HumanBytes, HumanCount, HumanDuration};
use std::{fmt::Display, time::Duration};
use stepwise_client::governance::nothing_pending;
use stepwise_types::{
    Phase, PublicKey,
    api::{Condition, Governance, Migration, NodeStatus, ParkedItems, PendingUpgrade, Stage, Status},
    governance::{Action, Ceiling, Motion},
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
    rows.extend(migration.ceiling.as_ref().map(|it| row("ceiling", ceiling(it))));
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
    let list = |keys: &[PublicKey]| keys.iter().map(PublicKey::to_string).collect::<Vec<_>>().join(", ");
    match action {
        Action::Upgrade(terms) => format!(
            "run code {} from height {}, with layout {} and {}{}",
            terms.code_hash,
            terms.height,
            terms.layout,
            ceiling(&terms.ceiling),
            if terms.skip_trial { ", EVEN IF IT FAILS THE VALIDATORS' TRIAL" } else { "" }
        ),
        Action::Cancel => "cancel the pending upgrade".to_owned(),
        Action::Pause => "pause the sweep".to_owned(),
        Action::Resume => "resume the sweep".to_owned(),
        Action::Pace(pace) => format!("sweep with {}", ceiling(pace)),
        Action::BlockWeight(weight) => format!("limit a block's weight to {}", HumanCount(*weight)),
        Action::AddMembers(keys) => format!("add the members {}", list(keys)),
        Action::RemoveMembers(keys) => format!("remove the members {}", list(keys)),
        Action::Call(call) => format!("run this call as the operators: {}", plain(call)),
    }
}

fn ceiling(ceiling: &Ceiling) -> String {
    match (ceiling.items, ceiling.steps) {
        (None, None) => "no ceiling but the block's weight".to_owned(),
        (Some(items), None) => format!("at most {items} items a block"),
        (None, Some(steps)) => format!("at most {steps} steps a block"),
        (Some(items), Some(steps)) => format!("at most {items} items and {steps} steps a block"),
    }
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

pub fn validators(pending: &PendingUpgrade) -> String {
    let lines = pending.validators.iter().map(|validator| match &validator.obstacle {
        _ if validator.ready => format!("  {} ready", validator.identity),
        Some(obstacle) => format!("  {} NOT READY: {}", validator.identity, plain(obstacle)),
        None => format!("  {} has not reported", validator.identity),
    });
    lines.collect::<Vec<_>>().join("\n")
}

pub fn governance(chain: &Governance) -> String {
    let mut rows = vec![
        row("height", chain.height),
        row("code", chain.code_hash),
        row("block weight", chain.block_weight),
        row("operators", format!("{} of {} decide a motion", chain.threshold, chain.operators.len())),
        chain.pending.as_ref().map_or_else(|| row("upgrade", nothing_pending(chain)), pending),
    ];
    rows.extend(migration(&chain.migration));
    for open in &chain.motions {
        let count = format!("{} of {} approvals", open.approved_by.len(), chain.threshold);
        rows.push(row("open", format!("{}: {count} (motion {})", action(&open.motion.action), open.hash)));
        rows.push(signers(&open.approved_by));
    }
    for decision in &chain.decisions {
        let mut line = format!("at height {}: {}", decision.height, action(&decision.motion.action));
        line.extend(decision.refusal.as_ref().map(|refusal| format!("; NOT CARRIED OUT: {refusal}")));
        rows.push(row(&format!("decision {}", decision.motion.sequence), line));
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
