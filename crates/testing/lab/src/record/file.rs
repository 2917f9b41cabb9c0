//! Writes a record without holding up the load, and reads one on all cores.

use super::{Event, FORMAT, Start};
use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use std::{
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Write},
    iter, mem,
    path::Path,
    sync::mpsc::{self, SyncSender},
    thread::{self, JoinHandle},
};
use stepwise_offline::Meter;
use stepwise_types::Hash;

/// Events that may wait for the disk before the load does.
const QUEUE: usize = 1 << 18;

/// How much is parsed at once, on all cores.
const PARSED_BYTES: usize = 1 << 20;

#[allow(clippy::large_enum_variant, reason = "all but the last are writes")]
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
            let mut sum = Hash::default();
            while let Ok(Job::Write(event)) = jobs.recv() {
                let line = serde_json::to_vec(&event)?;
                sum = with_line(sum, &line);
                out.write_all(&line)?;
                out.write_all(b"\n")?;
            }
            serde_json::to_writer(&mut out, &Event::Checksum(sum))?;
            out.write_all(b"\n")?;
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
    /// Writes out every event added so far with their checksum, and drops later ones.
    pub fn close(self) -> Result<()> {
        let _ = self.recorder.0.send(Job::Close);
        self.writer.join().expect("the writer does not panic").context("cannot write the record")
    }
}

fn with_line(sum: Hash, line: &[u8]) -> Hash {
    Hash::of_parts(&[&sum.0, line])
}

/// Reads a record: its first line, and the events after it. Those include what is wrong with the file.
pub fn read(path: &Path) -> Result<(Start, impl Iterator<Item = Result<Event>> + use<>)> {
    let cannot_open = || format!("cannot open {}", path.display());
    let metadata = path.metadata().with_context(cannot_open)?;
    ensure!(metadata.is_file(), "{} is not a plain file, and a record is read twice", path.display());
    let file = File::open(path).with_context(cannot_open)?;
    let mut lines = parsed_lines(file, Meter::of_bytes("reading the record", metadata.len()));
    let Some(Line { event: Event::Start(start), text, .. }) = lines.next().transpose()? else {
        anyhow::bail!("{} is not the record of a load run", path.display());
    };
    let format = start.format;
    ensure!(
        (1..=FORMAT).contains(&format),
        "the record has format {format}, and this version reads up to {FORMAT}"
    );
    let (mut sum, name) = (with_line(Hash::default(), &text), path.display().to_string());
    let events = iter::from_fn(move || {
        let Some(line) = lines.next() else {
            let is_open = mem::take(&mut sum) != Hash::default() && format > 1;
            return is_open.then(|| Ok(Event::Flaw(format!("{name} does not end with a checksum"))));
        };
        Some(line.map(|Line { event, text, number }| match event {
            Event::Checksum(stated) if mem::take(&mut sum) == stated => event,
            Event::Checksum(_) => {
                Event::Flaw(format!("lines of {name} before line {number} were removed, added or changed"))
            }
            event => {
                sum = with_line(sum, &text);
                event
            }
        }))
    });
    Ok((*start, events.flat_map(one_by_one)))
}

/// An event, or each call of an envelope as an event of its own.
fn one_by_one(event: Result<Event>) -> impl Iterator<Item = Result<Event>> {
    let (single, dues, calls) = match event {
        Ok(Event::Enveloped { dues, envelope }) => match envelope.into_calls() {
            Ok(calls) if calls.len() == dues.len() => (None, dues, calls),
            _ => (Some(Ok(Event::Flaw("an envelope is malformed".to_owned()))), Vec::new(), Vec::new()),
        },
        event => (Some(event), Vec::new(), Vec::new()),
    };
    single
        .into_iter()
        .chain(iter::zip(dues, calls).map(|(due, transaction)| Ok(Event::Signed { due, transaction })))
}

struct Line {
    event: Event,
    text: Vec<u8>,
    number: u64,
}

fn parsed_lines(file: File, meter: Meter) -> impl Iterator<Item = Result<Line>> {
    let mut lines = BufReader::with_capacity(1 << 20, file).split(b'\n').zip(1..);
    let parse = |(text, number): (io::Result<Vec<u8>>, u64)| {
        let text = text?;
        let event = match serde_json::from_slice(&text) {
            // A run that is killed leaves the start of a line. The rest can still show what went wrong.
            Err(error) if error.is_eof() => Event::Flaw(format!("line {number} is cut off")),
            event => event.with_context(|| format!("line {number} of the record is not an event"))?,
        };
        Ok(Line { event, text, number })
    };
    let batches = iter::from_fn(move || {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < PARSED_BYTES
            && let Some(line) = lines.next()
        {
            bytes += line.0.as_ref().map_or(0, Vec::len) + 1;
            batch.push(line);
        }
        meter.add(bytes as u64);
        (!batch.is_empty()).then(|| batch.into_par_iter().map(parse).collect::<Vec<_>>())
    });
    batches.flatten()
}
