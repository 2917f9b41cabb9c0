//! Figures as a notice words them.

use indicatif::HumanCount;
use stepwise_types::api::{Flow, Payments, Status};

/// The names that a notice lists. The API's other fields have the rest.
const LISTED_NAMES: usize = 8;

/// Lists the first names of `count`.
pub fn names(names: impl IntoIterator<Item = impl ToString>, count: usize) -> String {
    let listed = Vec::from_iter(names.into_iter().take(LISTED_NAMES).map(|name| name.to_string()));
    match count.saturating_sub(listed.len()) {
        0 => listed.join(", "),
        more => format!("{} and {more} more", listed.join(", ")),
    }
}

/// A count with its noun, which takes an s for the plural.
pub fn several(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(count), if count == 1 { "" } else { "s" })
}

pub fn time(milliseconds: u64) -> String {
    match milliseconds / 1000 {
        0..10 => format!("{:.1} s", milliseconds as f64 / 1000.0),
        seconds @ 10..90 => format!("{seconds} s"),
        seconds @ 90..5400 => format!("{} min", (seconds + 30) / 60),
        seconds => format!("{} h {} min", seconds / 3600, seconds / 60 % 60),
    }
}

/// A sentence to start with, if the latest migration has finished.
pub fn finish(status: &Status) -> String {
    let what = if status.migration.is_return { "return" } else { "migration" };
    status
        .migration
        .finish_height
        .map(|height| format!("The {what} finished at height {height}. "))
        .unwrap_or_default()
}

pub fn payments(status: &Status) -> String {
    let Payments { now, before, .. } = status.payments.unwrap_or_default();
    let before = before.as_ref().map(|before| format!("; before the upgrade, {}", flow(before)));
    format!("Blocks hold {}{}.", flow(&now), before.unwrap_or_default())
}

fn flow(flow: &Flow) -> String {
    let calls = match flow.calls_per_block {
        0.0 => "no calls".to_owned(),
        ..1.0 => "under 1 call".to_owned(),
        calls => several(calls.round() as u64, "call"),
    };
    calls + &flow.wait_ms.map(|wait| format!(", with a wait of {}", time(wait))).unwrap_or_default()
}
