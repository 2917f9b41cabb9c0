//! Takes a record to the judge.

use crate::{
    judge::{Judge, Pause},
    record::{self, Event, Fault, Recorder},
    report::Report,
};
use anyhow::{Context, Result};
use rayon::prelude::*;
use std::{
    fs::File,
    path::{Path, PathBuf},
};
use stepwise_client::Client;
use stepwise_engine::State;
use stepwise_offline::look_up;

/// Judges the records of runs on one chain that have ended, as if one client had made them all.
/// `down` has the URLs of the nodes that need not have shown the last block, and `faults` lists all faults.
pub fn judge_records(
    paths: &[PathBuf],
    pauses: &[Pause],
    down: &[Client],
    faults: Option<&Path>,
    has_own_rules: bool,
) -> Result<Report> {
    let faults = faults.map(Fault::read_file).transpose()?;
    let (start, records) = record::read(paths)?;
    let mut judge = Judge::read(start, records)?;
    faults.into_iter().try_for_each(|faults| judge.know_faults(faults))?;
    if has_own_rules {
        judge.observe(Event::OwnRules);
    }
    pauses.iter().try_for_each(|pause| judge.excuse(pause))?;
    down.iter().try_for_each(|node| judge.excuse_absence(node.url()))?;
    judge.finish(record::read(paths)?.1)
}

/// Judges a run that has just ended. It looks up the starting row of everything that the run touched, and
/// adds those to the record, which then stands alone.
pub fn judge_run(record: &Path, opening: &State) -> Result<Report> {
    let paths = [record.to_owned()];
    let (start, records) = record::read(&paths)?;
    let mut judge = Judge::read(start, records)?;
    let starting_row = |request: &String| {
        let Some(row) = look_up(opening, request).context("cannot read the snapshot")? else {
            return Ok(None);
        };
        Ok(Some(Event::Opening { request: request.clone(), row: serde_json::from_str(&row)? }))
    };
    let (recorder, recording) = Recorder::start(File::options().append(true).open(record)?);
    for requests in judge.missing_openings().chunks(1 << 14) {
        for event in requests.par_iter().map(starting_row).collect::<Result<Vec<_>>>()?.into_iter().flatten()
        {
            recorder.add(event.clone());
            judge.observe(event);
        }
    }
    recording.close()?;
    judge.finish(record::read(&paths)?.1)
}
