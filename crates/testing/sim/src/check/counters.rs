//! At every height the migration's counters close, match a scan of the items, and keep to the ceiling.

use crate::{Record, Workload, modules::V3};
use anyhow::{Result, ensure};
use stepwise_types::{Layout, Phase, Progress, governance::Ceiling};

pub fn check(record: &Record) -> Result<()> {
    let upgrade = record.scenario.upgrade().unwrap_or_default();
    for pair in record.chain.windows(2).filter(|pair| pair[1].block.header.migration.phase != Phase::None) {
        let (header, old_items) = (&pair[1].block.header, pair[1].old_items);
        let now @ Progress { total, parked, remaining, .. } = header.migration;
        let before = match pair[0].layout == pair[1].layout {
            true => pair[0].block.header.migration,
            false => Progress { total: pair[0].items - pair[0].old_items, ..Progress::default() },
        };
        let is_last = pair[1].layout == upgrade.release().layout;
        let ceiling = ceiling(record, pair[1].layout);
        // A fold's counters take an account's items together, when the last of them is converted.
        let accounts = pair[0].old_accounts.len().saturating_sub(pair[1].old_accounts.len()) as u64;
        let accounts = accounts.saturating_sub(now.on_access.saturating_sub(before.on_access));
        let passed = match is_last && upgrade.folds {
            // Only the count of accounts sees the last block's headers, and a retry of parked ones.
            true => pair[1].passed.max(accounts),
            false => now.swept.saturating_sub(before.swept),
        };
        // Only the layouts after v3 have registers, which the checker of answers compares with the books from F on.
        let is_filing = pair[1].layout > V3.layout
            && pair[1].state.system().open_migration().is_some_and(|it| it.is_filing());
        let rules = [
            ("the total is the number of items that had the layout before", total == before.total),
            ("the counters add up to the total", total == now.done() + parked + remaining),
            ("the old items are those parked or remaining", old_items == parked + remaining),
            (
                "it is finished when no old item is left, and no cell to file",
                (now.phase == Phase::Finished) == (old_items == 0 && !is_filing),
            ),
            (
                "no counter goes back",
                now.swept >= before.swept
                    && now.on_access >= before.on_access
                    && now.deleted >= before.deleted,
            ),
            ("the steps keep to the ceiling", ceiling.steps.is_none_or(|steps| header.sweep_steps <= steps)),
            ("the items keep to the ceiling", ceiling.items.is_none_or(|items| passed <= items)),
            ("a paused sweep stands still", before.phase != Phase::Paused || now.swept == before.swept),
        ];
        for (rule, holds) in rules {
            ensure!(
                holds,
                "block {} breaks the rule that {rule}: {now:?}, {old_items} old items",
                header.height
            );
        }
    }
    Ok(())
}

/// What the operators allow a migration to this layout.
fn ceiling(record: &Record, layout: Layout) -> Ceiling {
    let of = |workload: &Workload| match *workload {
        Workload::Upgrade(upgrade) if layout == upgrade.release().layout => Some(upgrade.ceiling),
        Workload::Returns { ceiling, .. } if layout < V3.layout => Some(ceiling),
        Workload::Schedules(ceiling) if layout > V3.layout => Some(ceiling),
        _ => None,
    };
    record.scenario.workloads.iter().find_map(of).unwrap_or_default()
}
