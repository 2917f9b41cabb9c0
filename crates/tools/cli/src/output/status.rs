//! What `stepwise status` prints.

use super::text::{migration, pending, protocol, row};
use indicatif::HumanBytes;
use std::time::{Duration, UNIX_EPOCH};
use stepwise_types::{
    Hash,
    api::{Condition, Flow, Level, NodeStatus, Notice, StagedWork, Status},
};

/// The end of the year 9999, after which no date can be written.
const LAST_DATE_MS: u64 = 253_402_300_799_000;

pub fn status(status: &Status) -> String {
    let mut rows = vec![
        row("chain", status.chain_id),
        row("height", status.height),
        row("state root", status.state_root),
        row("code", format!("{} (layout {})", status.code_hash, status.layout)),
    ];
    rows.extend(status.checkpoint.map(|hash| row("checkpoint", checkpoint(hash, status.time_ms))));
    let work =
        status.work.map(|work| format!("{:.0} ms of a budget of {} ms", work.total_ms, status.budget_ms));
    rows.extend(work.map(|work| row("last block", work)));
    if let Some(payments) = &status.payments {
        rows.push(row("payments", flow(&payments.now)));
        rows.extend(payments.before.as_ref().map(|before| row("  before", flow(before))));
        rows.extend(payments.weight.map(|weight| row("  room for", weight)));
    }
    rows.extend(status.provisional.map(|it| row("provisional", it)));
    rows.extend(migration(&status.migration));
    rows.extend(status.upgrade.as_ref().map(pending));
    rows.extend(protocol(&status.rules));
    rows.extend(status.machines.as_ref().map(|it| row("machines", it)));
    rows.push(node(&status.node));
    rows.join("\n")
}

/// A checkpoint guards only against validators that had left by its date.
pub fn checkpoint(hash: Hash, time_ms: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(time_ms.min(LAST_DATE_MS));
    format!("{hash} (as of {})", humantime::format_rfc3339_seconds(time))
}

fn flow(flow: &Flow) -> String {
    let mut parts =
        vec![format!("{:.1} calls a block, {:.1} failed", flow.calls_per_block, flow.failed_per_block)];
    parts.extend(flow.wait_ms.map(|wait| format!("a wait of {:.1} s", wait as f64 / 1000.0)));
    parts.extend(flow.refused_per_block.map(|refused| format!("{refused:.1} refused a block")));
    parts.extend(flow.held_back.map(|held_back| format!("{held_back} held back")));
    parts.join(", ")
}

/// The node's own rows, and then its notices.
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
    if node.abridged {
        return row("node", place);
    }
    let load = format!("{peers} peers, {pool_transactions} pooled, {} on disk", HumanBytes(node.disk_bytes));
    let mut rows = vec![row("node", format!("{place}, {load}"))];
    rows.extend(node.staging.map(|StagedWork { items, total_items, bytes, .. }| {
        let percent = items * 100 / total_items.max(1);
        row("staged", format!("{percent}% of the old items, in {} on disk", HumanBytes(bytes)))
    }));
    rows.extend(node.voters.as_ref().map(|seen| row("validators", seen)));
    if node.identity.is_some() {
        let leave = node.verdict();
        rows.push(row(
            "may stop",
            if leave.may_stop { "yes".to_owned() } else { format!("NO: {}", leave.reason) },
        ));
    }
    for Notice { level, headline, detail, next_step, .. } in &node.notices {
        let level = match level {
            Level::Critical => "CRITICAL",
            Level::Warning => "WARNING",
            Level::Info => "note",
        };
        rows.push(row(level, format!("{headline}. {detail}")));
        rows.extend(next_step.as_ref().map(|next_step| row("  next", next_step)));
    }
    rows.join("\n")
}
