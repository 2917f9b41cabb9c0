//! The time from each transaction's scheduled send until a node showed its block as final.

use super::{blocks::Blocks, rows::Name, writes::Writes};
use crate::report::{Finality, Report, Spread};

const WINDOW_BLOCKS: usize = 10;

#[derive(Clone, Copy, PartialEq)]
enum Period {
    Before,
    During,
    After,
}

struct Samples {
    period: Period,
    all: Vec<f64>,
    giant: Vec<f64>,
}

/// Fills in the report's finality, and that of each block in its series.
pub fn measure(writes: &Writes, blocks: &Blocks, giant: Option<Name>, report: &mut Report) {
    let mut series = Vec::new();
    for point in &mut report.blocks {
        let period = match report.finish_height {
            Some(finish) if point.height > finish => Period::After,
            Some(finish) if point.height == finish => Period::During,
            _ if point.items.phase.is_open() => Period::During,
            _ => Period::Before,
        };
        let mut samples = Samples { period, all: Vec::new(), giant: Vec::new() };
        for write in writes.in_block(point.height) {
            point.transactions += 1;
            let (Some(due), Some(at)) = (write.due, blocks.final_at(point.height)) else { continue };
            let ms = at.saturating_sub(due) as f64 / 1000.0;
            samples.all.push(ms);
            samples.giant.extend(write.op.items().any(|item| Some(item.account) == giant).then_some(ms));
        }
        point.finality_ms = Spread::of(samples.all.clone());
        series.push(samples);
    }
    let during = |period| series.iter().filter(move |samples| samples.period == period);
    let all = |period| p99(during(period).map(|samples| &samples.all));
    let giant = |period| p99(during(period).map(|samples| &samples.giant));
    let windows = series.windows(WINDOW_BLOCKS.min(series.len()).max(1));
    report.finality_ms = Finality {
        before_p99: all(Period::Before),
        during_p99: all(Period::During),
        after_p99: all(Period::After),
        worst_window_p99: windows
            .filter_map(|window| p99(window.iter().map(|samples| &samples.all)))
            .reduce(f64::max),
        giant_before_p99: giant(Period::Before),
        giant_during_p99: giant(Period::During),
    };
}

fn p99<'a>(groups: impl Iterator<Item = &'a Vec<f64>>) -> Option<f64> {
    Some(Spread::of(groups.flatten().copied().collect())?.p99)
}
