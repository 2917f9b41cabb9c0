//! Whether memory and speed stay flat over a long migration, as seen on the node that is not restarted.

use super::cluster::ARCHIVIST;
use crate::report::{Report, Spread};
use indicatif::HumanBytes;
use serde::Serialize;
use std::fmt::{self, Display};
use stepwise_types::{Height, api::NodeStatus};

const STRETCHES: usize = 10;

/// The trend of a soak.
#[derive(Clone, Debug, Serialize)]
pub struct Soak {
    /// The migration in tenths.
    pub stretches: Vec<Stretch>,
}

/// Node 0 over a tenth of the migration.
#[derive(Clone, Debug, Serialize)]
pub struct Stretch {
    /// The last block.
    pub height: Height,
    /// The median of a block's wall time over its weight.
    pub nanoseconds_per_weight: Option<f64>,
    /// The most memory that the process had held by then.
    pub peak_rss_bytes: Option<u64>,
    /// Its state and history at that time.
    pub disk_bytes: Option<u64>,
}

impl Soak {
    pub(super) fn of(report: &Report, samples: &[NodeStatus]) -> Self {
        let blocks: Vec<_> = report.blocks.iter().filter(|block| block.items.phase.is_open()).collect();
        let stretches = blocks.chunks(blocks.len().div_ceil(STRETCHES).max(1)).map(|blocks| {
            let height = blocks[blocks.len() - 1].height;
            let weighed = blocks.iter().filter(|block| block.weight > 0);
            let times =
                weighed.filter_map(|block| Some(block.work_ms[ARCHIVIST]? * 1e6 / block.weight as f64));
            let sample = samples.iter().find(|sample| sample.applied_height >= height).or(samples.last());
            Stretch {
                height,
                nanoseconds_per_weight: Spread::of(times.collect()).map(|spread| spread.p50),
                peak_rss_bytes: sample.and_then(|sample| sample.peak_rss_bytes),
                disk_bytes: sample.map(|sample| sample.disk_bytes),
            }
        });
        Self { stretches: stretches.collect() }
    }
}

impl Display for Stretch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let figures = [
            self.nanoseconds_per_weight.map(|time| format!("{time:.2} ns a unit of weight")),
            self.peak_rss_bytes.map(|bytes| format!("{} of memory at most", HumanBytes(bytes))),
            self.disk_bytes.map(|bytes| format!("{} of disk", HumanBytes(bytes))),
        ];
        write!(f, "to block {}: {}", self.height, Vec::from_iter(figures.into_iter().flatten()).join(", "))
    }
}
