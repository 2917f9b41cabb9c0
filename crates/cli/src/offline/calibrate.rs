//! `calibrate`.

use crate::output::Output;
use std::{num::NonZeroUsize, path::PathBuf, time::Duration};
use stepwise_offline::CalibrateOptions;

#[derive(clap::Args)]
pub struct Calibrate {
    /// The threads that run blocks [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The wall time that a block may take
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = humantime::parse_duration)]
    budget: Duration,
    /// A folder on the disk to measure, with up to 2 GB free
    #[arg(long, value_name = "DIR", default_value = ".")]
    scratch: PathBuf,
}

impl Calibrate {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let threads = self.threads.map_or_else(std::thread::available_parallelism, Ok)?;
        let options = CalibrateOptions { threads, budget: self.budget, scratch: self.scratch };
        let report = stepwise_offline::calibrate(&options)?;
        output.print(&report, &report)
    }
}
