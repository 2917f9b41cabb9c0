//! The time from each transaction's scheduled send until a node showed its block as final.

use super::{rows::Name, writes::Write};
use crate::{
    record::Micros,
    report::{Finality, Migration, Report, Spread},
};
use std::collections::{BTreeMap, VecDeque};
use stepwise_types::Height;

const WINDOW_BLOCKS: usize = 10;

#[derive(Clone, Copy)]
enum Period {
    Before,
    During,
    After,
}

/// How many transactions took each whole number of milliseconds. It does not grow with their count.
#[derive(Default)]
struct Histogram(BTreeMap<u64, u64>);

/// The highest 99th percentile of any [`WINDOW_BLOCKS`] blocks in a row.
#[derive(Default)]
struct Window {
    blocks: VecDeque<Vec<f64>>,
    worst_p99: Option<f64>,
}

/// The times in one migration's blocks.
#[derive(Default)]
struct During {
    all: Histogram,
    window: Window,
    giant: Window,
}

#[derive(Default)]
pub struct Latency {
    giant_account: Option<Name>,
    /// By period.
    all: [Histogram; 3],
    giant: [Histogram; 3],
    /// By the migration's place in the report.
    migrations: BTreeMap<usize, During>,
    window: Window,
}

impl Latency {
    pub fn new(giant_account: Option<Name>) -> Self {
        Self { giant_account, ..Self::default() }
    }

    /// Takes the next block's transactions, and fills in its point of the series if it has one.
    pub fn add<'a>(
        &mut self,
        height: Height,
        writes: impl Iterator<Item = &'a Write>,
        final_at: Option<Micros>,
        report: &mut Report,
    ) {
        let Ok(index) = report.blocks.binary_search_by_key(&height, |point| point.height) else { return };
        let point = &mut report.blocks[index];
        let finishes = report.migrations.iter().any(|it| it.finish_height == Some(height));
        let period = match report.finish_height.or(report.migrations.first().and_then(|it| it.return_height))
        {
            _ if finishes || point.items.phase.is_open() => Period::During,
            Some(finish) if height > finish => Period::After,
            _ => Period::Before,
        };
        let migration = report.migrations.iter().position(|it| {
            it.finish_height.or(it.return_height.map(|next| next - 1)).is_none_or(|end| height <= end)
        });
        let migration = migration.filter(|_| matches!(period, Period::During));
        let (mut samples, mut giant) = (Vec::new(), Vec::new());
        for write in writes {
            point.transactions += 1;
            let (Some(due), Some(at)) = (write.due, final_at) else { continue };
            let ms = at.saturating_sub(due) as f64 / 1000.0;
            samples.push(ms);
            self.all[period as usize].add(ms);
            if write.op.items().any(|item| Some(item.account) == self.giant_account) {
                self.giant[period as usize].add(ms);
                giant.push(ms);
            }
        }
        point.finality_ms = Spread::of(samples.clone());
        if let Some(during) = migration.map(|it| self.migrations.entry(it).or_default()) {
            samples.iter().for_each(|ms| during.all.add(*ms));
            during.window.add(samples.clone());
            during.giant.add(giant);
        }
        self.window.add(samples);
    }

    pub fn finish(self, migrations: &mut [Migration]) -> Finality {
        for (place, During { all, window, giant }) in self.migrations {
            migrations[place].finality_p99_ms = all.p99();
            migrations[place].worst_window_p99_ms = window.finish();
            migrations[place].giant_worst_window_p99_ms = giant.finish();
        }
        let [before_p99, during_p99, after_p99] = self.all.map(Histogram::p99);
        let [giant_before_p99, giant_during_p99, _] = self.giant.map(Histogram::p99);
        let worst_window_p99 = self.window.finish();
        Finality { before_p99, during_p99, after_p99, worst_window_p99, giant_before_p99, giant_during_p99 }
    }
}

impl Window {
    fn add(&mut self, block: Vec<f64>) {
        if self.blocks.len() == WINDOW_BLOCKS {
            self.close();
        }
        self.blocks.push_back(block);
    }

    fn close(&mut self) {
        let spread = Spread::of(self.blocks.iter().flatten().copied().collect());
        self.worst_p99 = spread.map(|it| it.p99).into_iter().chain(self.worst_p99).reduce(f64::max);
        self.blocks.pop_front();
    }

    fn finish(mut self) -> Option<f64> {
        self.close();
        self.worst_p99
    }
}

impl Histogram {
    fn add(&mut self, ms: f64) {
        *self.0.entry(ms.ceil() as u64).or_default() += 1;
    }

    fn p99(self) -> Option<f64> {
        let mut left = (self.0.values().sum::<u64>() * 99).div_ceil(100);
        let reaches = |(_, count): &(u64, u64)| {
            left = left.saturating_sub(*count);
            left == 0
        };
        Some(self.0.into_iter().find(reaches)?.0 as f64)
    }
}
