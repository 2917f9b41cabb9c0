//! At every height the migration's counters close, match a scan of the items, and keep to the ceiling.

use crate::Record;
use anyhow::{Result, ensure};
use stepwise_types::{Phase, Progress};

pub fn check(record: &Record) -> Result<()> {
    let ceiling = record.scenario.ceiling;
    for pair in record.chain.windows(2).filter(|pair| pair[1].block.header.migration.phase != Phase::None) {
        let (header, old_items) = (&pair[1].block.header, pair[1].old_items);
        let (before, now @ Progress { total, parked, remaining, .. }) =
            (pair[0].block.header.migration, header.migration);
        let first_total = if before.phase == Phase::None { pair[0].old_items } else { before.total };
        let rules = [
            ("the total is the number of items before H", total == first_total),
            ("the counters add up to the total", total == now.done() + parked + remaining),
            ("the old items are those parked or remaining", old_items == parked + remaining),
            ("it is finished when no old item is left", (now.phase == Phase::Finished) == (old_items == 0)),
            (
                "no counter goes back",
                now.swept >= before.swept
                    && now.on_access >= before.on_access
                    && now.deleted >= before.deleted,
            ),
            ("the steps keep to the ceiling", ceiling.steps.is_none_or(|steps| header.sweep_steps <= steps)),
            (
                "the items keep to the ceiling",
                ceiling.items.is_none_or(|items| now.swept <= before.swept + items),
            ),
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
