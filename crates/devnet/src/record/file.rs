//! Writes a record without holding up the load, and reads one on all cores.

use super::{Event, FORMAT, Start};
use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use std::{
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Write},
    path::Path,
    sync::mpsc::{self, SyncSender},
    thread::{self, JoinHandle},
};
use stepwise_offline::Meter;

/// Events that may wait for the disk before the load does.
const QUEUE: usize = 1 << 18;

/// The lines that are parsed at once, on all cores.
const PARSED_LINES: usize = 1 << 15;

enum Job {
    Write(Event),
    Close,
}

/// Takes events from any thread, and writes them on its own.
#[derive(Clone)]
pub struct Recorder(SyncSender<Job>);

/// Ends a record.
pub struct Recording {
    recorder: Recorder,
    writer: JoinHandle<io::Result<()>>,
}

impl Recorder {
    /// Appends events to `file`.
    pub fn start(file: File) -> (Self, Recording) {
        let (sender, jobs) = mpsc::sync_channel(QUEUE);
        let writer = thread::spawn(move || {
            let mut out = BufWriter::with_capacity(1 << 20, file);
            while let Ok(Job::Write(event)) = jobs.recv() {
                serde_json::to_writer(&mut out, &event)?;
                out.write_all(b"\n")?;
            }
            out.flush()
        });
        (Self(sender.clone()), Recording { recorder: Self(sender), writer })
    }

    /// Adds an event. A failed write is reported by [`Recording::close`].
    pub fn add(&self, event: Event) {
        let _ = self.0.send(Job::Write(event));
    }
}

impl Recording {
    /// Writes out every event added so far, and drops later ones.
    pub fn close(self) -> Result<()> {
        let _ = self.recorder.0.send(Job::Close);
        self.writer.join().expect("the writer does not panic").context("cannot write the record")
    }
}

/// Reads a record: its first line, and the events after it.
pub fn read(path: &Path) -> Result<(Start, impl Iterator<Item = Result<Event>> + use<>)> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let meter = Meter::of_bytes("reading the record", file.metadata()?.len());
    let mut lines = BufReader::with_capacity(1 << 20, file).split(b'\n').zip(1..);
    let parse = |(line, number): (io::Result<Vec<u8>>, u64)| {
        match serde_json::from_slice(&line?) {
            // A run that is killed leaves the start of a line. The rest can still show what went wrong.
            Err(error) if error.is_eof() => {
                Ok(Event::CutShort(format!("line {number} of its record is cut off")))
            }
            event => event.with_context(|| format!("line {number} of the record is not an event")),
        }
    };
    let batches = std::iter::from_fn(move || {
        let batch: Vec<_> = lines.by_ref().take(PARSED_LINES).collect();
        meter.add(batch.iter().map(|(line, _)| line.as_ref().map_or(0, |line| line.len() as u64 + 1)).sum());
        (!batch.is_empty()).then(|| batch.into_par_iter().map(parse).collect::<Vec<Result<Event>>>())
    });
    let mut events = batches.flatten();
    let Some(Event::Start(start)) = events.next().transpose()? else {
        anyhow::bail!("{} is not the record of a load run", path.display());
    };
    ensure!(
        start.format == FORMAT,
        "the record has format {}, and this version reads {FORMAT}",
        start.format
    );
    Ok((*start, events))
}
