//! While an honest validator votes, its witness's mark covers every vote that its key has sent in that term.
//! It soon stops voting once its witness has come back empty.
//!
//! A fork through a mark that is too low takes several faults at the right moments, and this takes none.

use crate::Record;
use anyhow::{Result, ensure};

pub fn check(record: &Record) -> Result<()> {
    let unmarked = record.unmarked_votes.first();
    ensure!(unmarked.is_none(), "a vote has left that the mark does not cover: {unmarked:?}");
    let idle = record.empty_witnesses.first();
    ensure!(idle.is_none(), "a validator goes on voting beside an empty witness: {idle:?}");
    Ok(())
}
