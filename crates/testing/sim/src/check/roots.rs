//! There is one block at each height, and it runs to the roots in its header.

use crate::Record;
use anyhow::{Result, ensure};

pub fn check(record: &Record) -> Result<()> {
    ensure!(record.invalid.is_empty(), "an invalid block was finalized: {}", record.invalid[0]);
    for (site, header) in &record.held {
        let first = record.header(header.height);
        ensure!(first == Some(header), "node {site} has {header:?}, but the chain has {first:?}");
    }
    Ok(())
}
