//! The faults that a tester, or `chaos`, says that it caused.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::{
    fs::File,
    io::{BufRead, BufReader, Read},
    path::Path,
    time::Duration,
};
use stepwise_client::Client;
use stepwise_timekeeper::FaultKind;

/// The largest file of faults.
const MAX_BYTES: u64 = 16 << 20;

/// One line of a file of faults.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// The URL of the node that it hit.
    pub node: String,
    /// What it did.
    pub kind: FaultKind,
    /// When it landed, in Unix seconds.
    pub from: f64,
    /// When it was undone, if it was.
    pub until: Option<f64>,
}

impl Fault {
    /// Reads a file with one fault a line.
    pub fn read_file(path: &Path) -> Result<Vec<Self>> {
        let read = || Self::read(File::open(path)?);
        read().with_context(|| format!("cannot read the faults in {}", path.display()))
    }

    /// Reads one fault a line.
    pub fn read(text: impl Read) -> Result<Vec<Self>> {
        let mut text = BufReader::new(text.take(MAX_BYTES + 1));
        let lines = text.by_ref().lines().collect::<Result<Vec<_>, _>>();
        ensure!(text.get_ref().limit() > 0, "it has more than {MAX_BYTES} bytes");
        let numbered = (1..).zip(lines?).filter(|(_, line)| !line.trim().is_empty());
        numbered.map(|(number, line)| Self::parse(&line).with_context(|| format!("line {number}"))).collect()
    }

    fn parse(line: &str) -> Result<Self> {
        let fault: Self = serde_json::from_str(line)?;
        let (from, until) = (fault.from, fault.until.unwrap_or(fault.from));
        let is_time = |seconds| Duration::try_from_secs_f64(seconds).is_ok_and(|it| it.as_secs() < 1 << 36);
        ensure!(is_time(from) && is_time(until), "its times must be Unix seconds");
        ensure!(from <= until, "it ends before it begins");
        Ok(Self { node: Client::new(&fault.node)?.url().to_owned(), ..fault })
    }
}
