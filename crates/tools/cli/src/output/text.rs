//! The API's bodies in words, for a person at a terminal.

use indicatif::HumanCount;
use std::fmt::Display;
use stepwise_admin::upgrade::way_back_closed_by;
use stepwise_client::governance::nothing_pending;
use stepwise_types::{
    Height, Names, Phase, PublicKey,
    api::{
        self, Ending, Governance, Migration, ParkedItems, PendingUpgrade, ProtocolStatus, ReadyState,
        Scheduled, Signal, Stage, ValidatorReadiness, Verdict,
    },
    capacity::minimum_machine,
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

pub fn migration(migration: &Migration) -> Vec<String> {
    let progress = &migration.progress;
    if progress.phase == Phase::None {
        return vec![row("migration", "none")];
    }
    let tenths = Migration::permille(progress);
    let (done, total) = (HumanCount(progress.done()), HumanCount(progress.total));
    let mut line = format!("{}: {done} of {total} items ({}.{}%)", progress.phase, tenths / 10, tenths % 10);
    line.extend(migration.time_left.map(|left| format!(", {left}")));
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
    let mut rows = vec![
        row(if migration.is_return { "return" } else { "migration" }, line),
        row("items", counts.join(", ")),
    ];
    rows.extend(migration.ceiling.as_ref().map(|it| row("ceiling", it)));
    rows.extend(migration.limited_because.as_ref().map(|cause| row("pace", cause)));
    rows.extend(migration.payments_limited_because.as_ref().map(|cause| row("disk", cause)));
    let staged = Vec::from_iter(migration.staged.iter().map(|it| format!("{} {}", it.name, it.steps)));
    rows.extend((!staged.is_empty()).then(|| row("staged steps", staged.join(", "))));
    rows.extend(migration.cursor.as_ref().map(|cursor| row("cursor", cursor)));
    rows.extend(migration.converting.iter().map(|account| row("converting", format!("account {account:?}"))));
    rows
}

/// Everything that an approval signs.
pub fn motion(motion: &Motion, decide_by: Option<Height>) -> String {
    let deadline = match (decide_by, motion.action.height()) {
        (Some(last), _) => last.min(motion.expires).to_string(),
        (None, None) => motion.expires.to_string(),
        (None, Some(height)) => format!("{}, and at least the notice period before {height}", motion.expires),
    };
    let machine = match &motion.action {
        Action::Capacity(terms) => format!("\n{}", row("machine", minimum_machine(terms.capacity))),
        _ => String::new(),
    };
    [
        row("action", action(&motion.action)) + &machine,
        row("chain", motion.chain_id),
        row("sequence", motion.sequence),
        row("decide by", format!("height {deadline}")),
        row("motion hash", motion.hash()),
    ]
    .join("\n")
}

/// The warning beside a motion that makes the provisional upgrade of this height final.
pub fn closes_way_back(height: Height) -> String {
    row("WARNING", api::closes_way_back(height))
}

pub fn action(action: &Action) -> String {
    plain(&action.to_string())
}

pub fn pending(pending: &PendingUpgrade) -> String {
    let lock_height = pending.lock_height;
    let stage = match pending.stage {
        Stage::Authorized => format!("waits for its code; lapses at height {lock_height} without it"),
        Stage::CodeStored => format!("waits for validators; lapses at height {lock_height} without a quorum"),
        Stage::Ready => format!("ready; can be cancelled until it locks in at height {lock_height}"),
        Stage::LockedIn => "locked in".to_owned(),
    };
    let mut rows = vec![
        row("upgrade", action(&Action::Upgrade(pending.terms))),
        row("stage", stage),
        row("ready", pending.readiness_in_words()),
    ];
    if let Some(trial) = &pending.trial {
        rows.push(row("tried here", &trial.summary));
        rows.extend(trial.findings.iter().flat_map(|it| [row("FOUND", it), row("  kind", &it.kind)]));
    }
    rows.join("\n")
}

/// The protocol in force, its change, and who holds that up.
pub fn protocol(rules: &ProtocolStatus) -> Vec<String> {
    let mut rows = vec![row("protocol", rules.protocol)];
    if rules.protocol < rules.newest_protocol {
        let lacking = rules.lacking_newest_protocol.iter().flatten();
        rows.extend(
            lacking.map(|key| format!("  {key} has not said that it has protocol {}", rules.newest_protocol)),
        );
        rows.extend(rules.keeping_protocol.iter().map(|key| format!("  {key} has set keep_protocol")));
    }
    if rules.unchecked_module {
        let when = if rules.in_force().holds_unchecked_modules {
            ""
        } else {
            "the chain waits below protocol 6, under which "
        };
        rows.push(format!(
            "  THE MODULE'S TOTALS CANNOT BE CHECKED: {when}members' calls are suspended until an upgrade"
        ));
    }
    rows.extend(rules.protocol_change.iter().flat_map(|change| scheduled(change, &change.to)));
    if let Some(change) = &rules.block_time_change {
        rows.extend(scheduled(change, &format!("a block time of {} ms", change.to.block_time_ms)));
    }
    rows.extend(rules.capacity.map(|capacity| row("capacity", format!("{capacity} transfers a second"))));
    if let Some(change) = &rules.capacity_change {
        rows.extend(scheduled(change, &format!("{} transfers a second", change.to.capacity)));
    }
    rows
}

fn scheduled<T>(change: &Scheduled<T>, what: &dyn std::fmt::Display) -> Vec<String> {
    let Scheduled { height, lock_height, needed, .. } = change;
    let stage = match change.ending {
        Some(Ending::Enacted) => return Vec::new(),
        Some(Ending::Cancelled) => "cancelled".to_owned(),
        Some(Ending::Lapsed) => format!("lapsed: {}", change.reason.as_deref().unwrap_or_default()),
        None => format!("{} ready, {needed} needed by height {lock_height}", change.ready_now()),
    };
    let head = row("change", format!("to {what} at height {height}; {stage}"));
    [head].into_iter().chain(change.not_ready.iter().map(readiness)).collect()
}

fn readiness(validator: &ValidatorReadiness) -> String {
    let state = match validator.state() {
        ReadyState::Ready => "ready".to_owned(),
        ReadyState::Down => "DOWN, after it reported ready".to_owned(),
        ReadyState::Blocked => format!("NOT READY: {}", validator.obstacle.as_deref().unwrap_or_default()),
        ReadyState::Silent => "has not reported".to_owned(),
    };
    let tried = validator.trial.map(|coverage| format!("; tried {coverage}")).unwrap_or_default();
    plain(&format!("  {} ({}) {state}{tried}", validator.identity, validator.name))
}

pub fn validators(pending: &PendingUpgrade) -> String {
    pending.validators.iter().map(readiness).collect::<Vec<_>>().join("\n")
}

/// The go or no-go, and each reason for it.
pub fn verdict(verdict: &Verdict) -> String {
    let mut rows = vec![row("verdict", format!("{}. {}", verdict.headline, verdict.outlook))];
    for reason in &verdict.reasons {
        let label = match reason.signal {
            Signal::NoGo => "  NO-GO",
            Signal::Caution => "  CAUTION",
            Signal::Go => "  ok",
        };
        rows.push(row(label, &reason.detail));
        rows.extend(reason.next_step.map(|next_step| row("    next", next_step)));
    }
    rows.join("\n")
}

pub fn governance(chain: &Governance) -> String {
    let action = |action: &Action| action.in_words(&chain.names);
    let mut rows = vec![
        row("height", chain.height),
        row("code", chain.code_hash),
        row("block weight", chain.block_weight),
        row("operators", format!("{} of {} decide a motion", chain.threshold, chain.operators.len())),
        chain.pending.as_ref().map_or_else(|| row("upgrade", nothing_pending(chain)), pending),
    ];
    rows.extend(
        chain.pending.iter().flat_map(|it| &it.validators).filter(|it| !it.is_ready_now()).map(readiness),
    );
    rows.extend(chain.pending.as_ref().map(|it| verdict(&it.verdict(None))));
    rows.extend(protocol(&chain.rules));
    rows.extend(chain.roster_change.iter().flat_map(|change| scheduled(change, &"a new roster")));
    rows.extend(chain.provisional.map(|it| row("provisional", it)));
    rows.extend(migration(&chain.migration));
    rows.extend(chain.correction.as_ref().map(|correction| row("correction", correction)));
    let listed = |from| row("writes", format!("listed for a correction from height {from}"));
    rows.extend(chain.writes_listed_from.map(listed));
    for open in &chain.motions {
        let count = format!("{} of {} approvals", open.approved_by.len(), chain.threshold);
        rows.push(row("open", format!("{}: {count} (motion {})", action(&open.motion.action), open.hash)));
        rows.extend(way_back_closed_by(chain, &open.motion.action, None).map(closes_way_back));
        rows.push(operators("  signed by", &open.approved_by, &chain.names));
        let others = chain.operators.iter().filter(|key| !open.approved_by.contains(key));
        rows.push(operators("  not signed", others, &chain.names));
    }
    for decision in &chain.decisions {
        let mut line = format!("at height {}: {}", decision.height, action(&decision.motion.action));
        line.extend(decision.refusal.as_ref().map(|refusal| format!("; NOT CARRIED OUT: {refusal}")));
        rows.push(row(&format!("decision {}", decision.number), line));
        rows.push(match decision.approvals.is_empty() {
            true => row("  signed by", "nobody: every validator has that protocol"),
            false => operators("  signed by", decision.approvals.iter().map(|(key, _)| key), &chain.names),
        });
    }
    rows.join("\n")
}

fn operators<'a>(label: &str, keys: impl IntoIterator<Item = &'a PublicKey>, names: &Names) -> String {
    row(label, Vec::from_iter(keys.into_iter().map(|key| names.of(key))).join(", "))
}

pub fn parked(parked: &ParkedItems) -> String {
    let mut lines = vec![format!("{} parked at height {}", parked.items.len(), parked.height)];
    for item in &parked.items {
        let place = item.in_words();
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
