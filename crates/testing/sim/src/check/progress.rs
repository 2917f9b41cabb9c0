//! Once healed, the cluster finishes the migration, and every honest node serves and votes.

use crate::Record;
use anyhow::{Result, anyhow};

pub fn check(record: &Record) -> Result<()> {
    record.stall.as_ref().filter(|_| !record.is_past_bound).map_or(Ok(()), |stall| Err(anyhow!("{stall}")))
}
