//! Options that several commands share.

mod nodes;
mod trust;

pub use nodes::{Connection, NodeUrls};
pub use stepwise_client::served_genesis;
pub use trust::{Checkpoint, Trust, Trusted};

use clap::builder::RangedU64ValueParser;
use std::time::Duration;
use stepwise_types::governance::Ceiling;

#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct CeilingOptions {
    /// The most items that the sweep may pass in one block. In a fold, a small account counts as one with its entries
    #[arg(long, value_name = "N", value_parser = positive())]
    items_per_block: Option<u64>,
    /// The most sweep steps in one block
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    steps_per_block: Option<u32>,
}

impl CeilingOptions {
    pub fn get(&self) -> Ceiling {
        Ceiling { steps: self.steps_per_block, items: self.items_per_block }
    }
}

/// Reads `90s` or `2m`. A bare number is seconds, as in the API.
pub fn duration(text: &str) -> Result<Duration, humantime::DurationError> {
    text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))
}

pub fn positive() -> RangedU64ValueParser {
    clap::value_parser!(u64).range(1..)
}
