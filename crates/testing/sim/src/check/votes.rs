//! No honest validator casts two conflicting votes in one view.

use crate::Record;
use anyhow::{Result, ensure};

pub fn check(record: &Record) -> Result<()> {
    let conflict = record.double_votes.iter().find(|(vote, _)| !record.excused.contains(&vote.signer));
    ensure!(conflict.is_none(), "an honest validator voted twice: {conflict:?}");
    Ok(())
}
