//! Tells a run's migrations apart, so that no figure of one is reported with another's.

use crate::report::{Migration, Report};
use stepwise_types::{Header, Height, Phase};

/// Fills in the report from consecutive headers, of which the first is the last before the run.
pub fn report_migrations(headers: &[&Header], returns_at: impl Fn(Height) -> bool, report: &mut Report) {
    let mut began_ms = None;
    for [parent, header] in headers.array_windows() {
        let enacts = header.code_hash != parent.code_hash;
        report.enactment_height = report.enactment_height.or(enacts.then_some(header.height));
        report.items = header.migration;
        let was_open = parent.migration.phase.is_open();
        // One that ends in its first block may have the same counters as the one before it.
        let begins = !was_open && enacts && (header.migration != parent.migration || header.sweep_steps > 0);
        let is_return = enacts && returns_at(header.height);
        let begins = begins || is_return;
        if let Some(undone) = report.migrations.last_mut().filter(|_| is_return) {
            undone.return_height = Some(header.height);
        }
        if begins || was_open && report.migrations.is_empty() {
            began_ms = begins.then_some(parent.time_ms);
            let enactment_height = begins.then_some(header.height);
            report.migrations.push(Migration { enactment_height, is_return, ..Migration::default() });
        }
        let Some(migration) = report.migrations.last_mut().filter(|_| begins || was_open) else { continue };
        migration.items = header.migration;
        if header.migration.phase == Phase::Finished {
            migration.finish_height = Some(header.height);
            migration.ledger_root = Some(header.ledger_root);
            migration.migration_seconds =
                began_ms.map(|it| header.time_ms.saturating_sub(it) as f64 / 1000.0);
        }
    }
    if let Some(&first) = report.migrations.first() {
        Migration {
            enactment_height: report.enactment_height,
            finish_height: report.finish_height,
            migration_seconds: report.migration_seconds,
            items: report.items,
            ledger_root: report.ledger_root,
            ..
        } = first;
    }
}
