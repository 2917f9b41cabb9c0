//! What an upgrade asks of a validator's disk, and what the disk that the operator names would make of that.
//!
//! It counts what the calls name and what the stager writes, so neither this machine's disk nor its caches play a part.

use crate::{Error, ledger::scan::ledger_bytes};
use indicatif::{DecimalBytes, HumanCount};
use serde::Serialize;
use std::{collections::BTreeSet, fmt, num::NonZeroU64, time::Duration};
use stepwise_engine::{
    Growth, MigrationRoom, State,
    item::{Item, account_key},
};
use stepwise_state::{Range, Tree};
use stepwise_types::Block;

/// The kind of change that accepts a disk which is too slow.
pub const SLOW_DISK: &str = "slow-disk";

/// The part of a disk's time that calls can have, and that they leave to the sweep even so.
const CALLS_PART: f64 = 0.9;

/// Calls that wait longer than so many blocks are turned away.
const MOST_WAIT_BLOCKS: f64 = 8.0;

/// The memory that a node needs beside its headers and the page cache.
const NODE_BYTES: u64 = 3 << 29;

/// A validator's disk and memory.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct NamedDisk {
    /// What the slowest validator's disk reads or writes in a second. It then fails an upgrade that would starve payments there
    #[arg(long, value_name = "MIB", requires_all = ["disk_reads", "memory"])]
    pub disk_speed: Option<NonZeroU64>,
    /// The reads a second that this disk allows
    #[arg(long, value_name = "N", requires = "disk_speed")]
    pub disk_reads: Option<NonZeroU64>,
    /// That validator's memory, since what fits there is not read
    #[arg(long, value_name = "GIB", requires = "disk_speed")]
    pub memory: Option<NonZeroU64>,
}

/// What one slot needs of the disk, if no entry is in memory.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// The random reads for its calls, and their size.
    pub reads: u64,
    pub read_bytes: u64,
    /// The steps of its sweep.
    pub steps: u32,
}

impl Demand {
    /// For a `block` that has led from one state to the other.
    pub fn of(block: &Block, [parent, next]: [&State; 2], folds: bool) -> Result<Self, Error> {
        let (tree, mut instance) = (parent.tree(), next.runtime()?.instance()?);
        // A hold's places share a page, unless its account fills several.
        let (mut for_entries, mut accounts) = (BTreeSet::new(), BTreeSet::new());
        for transaction in &block.body.transactions {
            let places = instance.prepare(&transaction.call)?.result.unwrap_or_default();
            let entry = places.iter().find_map(|it| Some((account_key(it.account).0, it.entry?.to_vec())));
            for_entries.extend(entry);
            accounts.extend(places.iter().filter(|_| folds).map(|it| account_key(it.account).0));
        }
        // In a fold, the first call on an account converts all its entries, and so does the first that names one.
        let (accounts, mut old) = (Vec::from_iter(accounts), BTreeSet::new());
        for (key, header) in accounts.iter().zip(tree.get_many(Range::Headers, &accounts)?) {
            let Some(value) = header else { continue };
            let header = Item::parse(Range::Headers, key, &value)?;
            let names_entry = for_entries.range((*key, Vec::new())..).next().is_some_and(|it| it.0 == *key);
            let layout = if names_entry { header.layout } else { header.latest().layout };
            old.extend((layout != next.system().layout).then_some(*key));
        }
        for_entries.retain(|(account, _)| !old.contains(account));
        let account_bytes = tree.totals(Range::Entries).bytes / tree.totals(Range::Headers).items.max(1);
        let reads = (for_entries.len() + old.len()) as u64;
        let read_bytes = reads * Range::Entries.page_bytes() + old.len() as u64 * account_bytes;
        Ok(Self { reads, read_bytes, steps: block.header.sweep_steps })
    }
}

/// What an upgrade needs of a validator's disk.
#[derive(Clone, Debug, Serialize)]
pub struct DiskOutlook {
    /// The free disk that every node needs for it, by the rule of a validator's readiness.
    pub needed_bytes: u64,
    /// The room that keeps all its staged work, so that everything is converted before H.
    pub staged_bytes: u64,
    /// The random reads a second for the calls of the worst block, if no entry is in memory and nothing was converted before H.
    pub reads_per_second: u64,
    /// Their size.
    pub read_bytes_per_second: u64,
    /// What that means on the disk that was named.
    pub named: Option<OnDisk>,
}

/// Projections for a named disk. Each is the disk's time alone, and the processors may need longer.
#[derive(Clone, Debug, Serialize)]
pub struct OnDisk {
    /// The most of its time that calls would need.
    pub calls_percent: u64,
    /// The blocks that calls would wait for it at the worst.
    pub wait_blocks: u64,
    /// One read of the ledger and the writing of the staged work beside the traffic, as the trial needs it.
    pub trial_seconds: f64,
    /// H to F, if nothing was converted before H.
    pub migration_seconds: f64,
}

impl DiskOutlook {
    /// `tree` is the ledger before H, and `growth` what a validator would find it to grow by.
    pub(super) fn of(
        demands: &[Demand],
        staged_bytes: u64,
        (tree, growth): (&Tree, Growth),
        slot: Duration,
        disk: NamedDisk,
    ) -> Self {
        let most =
            |of: fn(&Demand) -> u64| demands.iter().map(of).max().unwrap_or(0) as f64 / slot.as_secs_f64();
        let sizes =
            Sizes { headers: tree.totals(Range::Headers).bytes, ledger: ledger_bytes(tree), staged_bytes };
        Self {
            needed_bytes: MigrationRoom::of(tree, growth).bytes(),
            staged_bytes,
            reads_per_second: most(|it| it.reads) as u64,
            read_bytes_per_second: most(|it| it.read_bytes) as u64,
            named: OnDisk::of(demands, sizes, slot.as_secs_f64(), disk),
        }
    }

    pub(super) fn problem(&self) -> Option<String> {
        let named = self.named.as_ref().filter(|it| it.wait_blocks as f64 > MOST_WAIT_BLOCKS)?;
        Some(format!(
            "on the named disk, payments would starve unless every validator has converted everything before H: they need \
             {}% of its time, and would wait up to {} blocks. Use a faster disk or more memory, or cut the traffic",
            named.calls_percent, named.wait_blocks
        ))
    }
}

#[derive(Clone, Copy)]
struct Sizes {
    headers: u64,
    ledger: u64,
    staged_bytes: u64,
}

impl OnDisk {
    fn of(demands: &[Demand], sizes: Sizes, slot: f64, disk: NamedDisk) -> Option<Self> {
        let [speed, reads] =
            [disk.disk_speed?.get() as f64 * f64::from(1 << 20), disk.disk_reads?.get() as f64];
        let cache = disk.memory?.get().saturating_mul(1 << 30).saturating_sub(NODE_BYTES + sizes.headers);
        let missed = 1.0 - (cache as f64 / (sizes.ledger - sizes.headers).max(1) as f64).min(1.0);
        // A scan of more than fits finds nothing in the cache.
        let sweep = (sizes.staged_bytes + if missed > 0.0 { sizes.ledger } else { 0 }) as f64 / speed;
        let share = |it: &Demand| missed * (it.reads as f64 / reads).max(it.read_bytes as f64 / speed) / slot;
        let left = |share: f64| 1.0 - share.min(CALLS_PART);
        let steps = demands.iter().map(|it| f64::from(it.steps)).sum::<f64>().max(1.0);
        let (mut seconds, mut backlog, mut longest) = (0.0, 0.0f64, 0.0f64);
        for demand in demands {
            // The sweep needs this long for the same steps, and such calls come all the while.
            let time = slot.max(sweep * f64::from(demand.steps) / steps / left(share(demand)));
            backlog = (backlog + (share(demand) / CALLS_PART - 1.0) * time / slot).max(0.0);
            (seconds, longest) = (seconds + time, longest.max(backlog));
        }
        let [least, most] =
            [f64::min, f64::max].map(|pick| demands.iter().map(share).reduce(pick).unwrap_or(0.0));
        Some(Self {
            calls_percent: (most * 100.0).round() as u64,
            wait_blocks: longest.ceil() as u64,
            trial_seconds: (sweep / left(least)).ceil(),
            migration_seconds: seconds.ceil(),
        })
    }
}

impl fmt::Display for DiskOutlook {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [needed, staged, bytes] =
            [self.needed_bytes, self.staged_bytes, self.read_bytes_per_second].map(DecimalBytes);
        writeln!(f, "               every node needs {needed} free")?;
        writeln!(f, "               {staged} more to convert everything before H")?;
        let reads = HumanCount(self.reads_per_second);
        writeln!(
            f,
            "               calls need up to {reads} reads and {bytes} a second, unless the ledger fits in memory"
        )?;
        self.named.iter().try_for_each(|OnDisk { calls_percent, trial_seconds, migration_seconds, .. }| {
            writeln!(
                f,
                "  named disk   calls take up to {calls_percent}% of it; it needs {trial_seconds} s for the trial, or {migration_seconds} s from H to F"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten blocks that sweep 100 GB, on 125 MiB and 3,000 reads a second.
    fn on_disk(reads_per_second: u64, memory: u64) -> OnDisk {
        let demand =
            Demand { reads: 6 * reads_per_second, read_bytes: (6 * reads_per_second) << 14, steps: 5 };
        let [disk_speed, disk_reads, memory] = [125, 3000, memory].map(NonZeroU64::new);
        let sizes = Sizes { headers: 1 << 30, ledger: 100 << 30, staged_bytes: 25 << 30 };
        OnDisk::of(&[demand; 10], sizes, 6.0, NamedDisk { disk_speed, disk_reads, memory }).unwrap()
    }

    #[test]
    fn the_sweep_gets_what_calls_leave_of_the_disk_and_calls_starve_only_beyond_it_and_the_memory() {
        let figures =
            |it: OnDisk| (it.calls_percent, it.wait_blocks, it.migration_seconds.round() as u64 / 10);
        assert_eq!(figures(on_disk(0, 2)), (0, 0, 102));
        assert_eq!(figures(on_disk(1500, 2)), (50, 0, 204));
        assert!(on_disk(3000, 2).wait_blocks > 100);
        assert_eq!(figures(on_disk(3000, 128)), (0, 0, 20));
    }
}
