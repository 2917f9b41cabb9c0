//! Reads the records of several load runs on one chain as one record.

use super::{Event, Micros, Start, file};
use anyhow::{Context, Result, ensure};
use std::path::PathBuf;
use stepwise_types::Height;

/// Reads of different records must not share a number.
const READS_PER_RECORD: u64 = 1 << 48;

/// How one record's events are restated.
struct Shift {
    /// The merged index of each of its nodes.
    nodes: Vec<usize>,
    time: Micros,
    reads: u64,
}

/// One of the records, in the terms of the merged first line.
pub struct Part<Events> {
    /// The nodes that it watched.
    pub nodes: Vec<usize>,
    /// The latest block when it began.
    pub height: Height,
    /// All but its first line.
    pub events: Events,
}

/// The merged first line, and each record. Nodes with the same URL are one node, and times are
/// aligned by the machines' clocks.
pub fn read(paths: &[PathBuf]) -> Result<(Start, Vec<Part<impl Iterator<Item = Result<Event>> + use<>>>)> {
    let records = paths.iter().map(|path| file::read(path)).collect::<Result<Vec<_>>>()?;
    let first = records.iter().map(|(start, _)| start).min_by_key(|start| start.began);
    let mut merged = Start { nodes: Vec::new(), ..first.context("no record was given")?.clone() };
    let mut parts = Vec::new();
    for (((start, events), path), number) in records.into_iter().zip(paths).zip(0..) {
        let path = path.display().to_string();
        ensure!(start.chain_id == merged.chain_id, "{path} is the record of another chain");
        ensure!(
            start.opening == merged.opening,
            "{path} starts from another snapshot; give each run the same"
        );
        ensure!(start.began.is_some() || paths.len() == 1, "{path} does not say when it began");
        let time = start.began.unwrap_or(0).saturating_sub(merged.began.unwrap_or(0));
        merged.format = merged.format.min(start.format);
        merged.height = merged.height.min(start.height);
        let nodes = Vec::from_iter(start.nodes.iter().map(|url| index_of(url, &mut merged.nodes)));
        let shift = Shift { nodes: nodes.clone(), time, reads: number * READS_PER_RECORD };
        let events = events.map(move |event| Ok(shift.apply(event.with_context(|| path.clone())?)));
        parts.push(Part { nodes, height: start.height, events });
    }
    Ok((merged, parts))
}

fn index_of(url: &String, urls: &mut Vec<String>) -> usize {
    urls.iter().position(|known| known == url).unwrap_or_else(|| {
        urls.push(url.clone());
        urls.len() - 1
    })
}

impl Shift {
    fn apply(&self, mut event: Event) -> Event {
        if let Event::Read { number, .. } = &mut event {
            *number = number.saturating_add(self.reads);
        }
        if let Event::Standing { asked, .. } = &mut event {
            *asked = asked.saturating_add(self.time);
        }
        let (time, node) = match &mut event {
            Event::Submitted { at, node, .. }
            | Event::Read { at, node, .. }
            | Event::Status { at, node, .. }
            | Event::Standing { at, node, .. }
            | Event::Block { at, node, .. } => (Some(at), Some(node)),
            Event::Signed { due: at, .. } | Event::End { at, .. } => (Some(at), None),
            Event::Order { node, .. }
            | Event::Usage { node, .. }
            | Event::Away { node, .. }
            | Event::Down { node }
            | Event::Recovered { node, .. }
            | Event::Replayed { node, .. } => (None, Some(node)),
            _ => (None, None),
        };
        if let Some(time) = time {
            *time = time.saturating_add(self.time);
        }
        if let Some(node) = node {
            // The judge reports a node that the first line lacks.
            *node = self.nodes.get(*node).copied().unwrap_or(usize::MAX);
        }
        event
    }
}
