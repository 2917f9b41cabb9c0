//! Takes a record to the judge.

use crate::{
    judge::{Judge, Pause},
    record::{self, Event, Part, Recorder},
    report::Report,
};
use anyhow::{Context, Result};
use rayon::prelude::*;
use std::{
    fs::File,
    path::{Path, PathBuf},
};
use stepwise_engine::State;
use stepwise_offline::look_up;

/// Judges the records of runs on one chain that have ended, as if one client had made them all.
pub fn judge_records(paths: &[PathBuf], pauses: &[Pause]) -> Result<Report> {
    let mut judge = read_records(paths)?;
    pauses.iter().try_for_each(|pause| judge.excuse(pause))?;
    Ok(judge.finish())
}

fn read_records(paths: &[PathBuf]) -> Result<Judge> {
    let (start, parts) = record::read(paths)?;
    let mut judge = Judge::new(start);
    for Part { nodes, height, events } in parts {
        if paths.len() > 1 {
            judge.begin_record(nodes, height);
        }
        for event in events {
            judge.observe(event?);
        }
    }
    Ok(judge)
}

/// Judges a run that has just ended. It looks up the starting row of everything that the run touched, and
/// adds those to the record, which then stands alone.
pub fn judge_run(record: &Path, opening: &State) -> Result<Report> {
    let mut judge = read_records(&[record.to_owned()])?;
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
    Ok(judge.finish())
}
