//! Builds new registers by a merge sort whose runs are replicated state.
//!
//! The sweep meets accounts in the order of their hashes, so their cells land all over a register, and storing each in
//! its place would rewrite a page for it. Instead every step stores its cells as one sorted *run*. Once every item is converted,
//! further steps merge the runs, and append to the registers in key order.
//!
//! | Key | Value |
//! |---|---|
//! | 0, 0, 0, the start of a run's lowest unmerged key, the run's number | Its *head*: the number of that chunk |
//! | 0, 0, 1, the run's number, a chunk's number | The start of the next chunk's first key, and packed cells |

use super::{
    CellList, Cells, Entering, Plan, Whole,
    books::sum,
    decode_amount,
    gifts::{GIFTS, is_gift_record},
    packed::{Packed, Unpacker},
    read::{Stored, under},
};
use crate::{Fault, Migration, weight};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use std::collections::BTreeMap;
use stepwise_state::{Batch, Difference, Limit, Range, Spans, Tree};
use stepwise_vm::abi::{read_short, write_short};

pub(crate) const RUNS: [u8; 2] = [0, 0];
const HEADS: [u8; 3] = [0, 0, 0];
const CHUNKS: [u8; 3] = [0, 0, 1];

/// The cells in a chunk. A step of the merge reads past its end by up to one chunk of each run.
const CHUNK_CELLS: usize = 32;

/// A head is ordered by this much of its key, padded with zeros.
const START_BYTES: usize = 112;

/// Under this ceiling on items a merge is staged, however many chunks a step may take.
const AMPLE_CEILING: u64 = 10_000;

/// A migration's work on registers, while there is any.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Filing {
    /// The runs that have been made.
    pub runs: u64,
    /// The cells that wait in them.
    pub waiting: u64,
    /// While it builds the registers whole, and so makes no runs. It has a record of its own.
    #[borsh(skip)]
    pub whole: Option<Whole>,
}

/// What one step of that work did.
#[derive(Clone, Copy, Default)]
pub(crate) struct Filed {
    pub weight: u64,
    /// It counts against a ceiling on items: one for each chunk or deletion.
    pub visited: u64,
    pub bytes: u64,
}

impl Migration {
    /// Whether the next step merges runs or deletes cells.
    pub fn is_filing(&self) -> bool {
        self.filing.is_some() && self.progress.remaining + self.progress.parked == 0
    }

    /// The filing, if the next step merges, and no ceiling is likely to cut that short. A stager can then take it ahead.
    pub(crate) fn merging(&self, step_weight: u64) -> Option<&Filing> {
        // A ceiling counts chunks, and each weighs a read at least.
        let ample = step_weight.div_ceil(weight::RANDOM_READ).min(AMPLE_CEILING);
        let is_whole =
            |filing: &Filing| self.ceiling.items.is_none_or(|most| most >= filing.waiting.min(ample));
        self.filing.as_ref().filter(|filing| self.is_filing() && filing.waiting > 0 && is_whole(filing))
    }

    /// Takes such a step. It ends the filing once nothing is left to merge or delete.
    pub(crate) fn file(&mut self, plan: &Plan, tree: &mut Tree, limit: Limit) -> Result<Filed, Fault> {
        if let Some(filing) = self.filing.as_mut().filter(|filing| filing.waiting > 0) {
            return Ok(filing.merge(tree, limit)?.0);
        }
        let (retired, mut filed) = (plan.retired.iter().map(|it| it.number), Filed::default());
        for prefix in
            retired.flat_map(|number| [vec![number], [&GIFTS[..], &[number]].concat()]).chain([RUNS.to_vec()])
        {
            while let Some((first, _)) = under(tree, &prefix, &[]).next().transpose()? {
                if limit.after(filed.weight, filed.visited).is_spent() {
                    return Ok(filed);
                }
                filed.weight += delete_some(tree, &first, prefix.len(), limit.weight)?;
                filed.visited += 1;
            }
        }
        self.filing = None;
        Ok(filed)
    }

    /// Stores cells that enter the registers which are being built. Gives about how many bytes that writes.
    pub(crate) fn enter(&mut self, tree: &mut Tree, cells: Entering) -> Result<u64, Fault> {
        if cells.is_empty() || self.whole().is_some() {
            return Ok(0);
        }
        self.filing.as_mut().ok_or_else(|| broken("cells enter a complete register"))?.enter(tree, cells)
    }
}

impl Filing {
    /// Stores them as one run.
    pub(crate) fn enter(&mut self, tree: &mut Tree, cells: Entering) -> Result<u64, Fault> {
        let (mut run, mut gifts) = (Run::new(self), Batch::default());
        cells.add_up(
            |key, amount| {
                if is_gift_record(key) { gifts.push(key, amount) } else { run.push(key, amount) }
            },
        );
        // These are in the sweep's own order, and can be read at once.
        *tree = tree.insert_bulk(Range::Cells, &gifts)?;
        Ok(run.store(tree)? + gifts.totals(0..gifts.len()).bytes)
    }

    /// Takes the chunks with the lowest keys. Their cells go to the registers, except for those that lie beyond a chunk
    /// which is left: these make a new run. So with very many runs the merge takes more passes, by itself.
    /// It also gives spans that cover all that it changed.
    pub(crate) fn merge(&mut self, tree: &mut Tree, limit: Limit) -> Result<(Filed, Spans), Fault> {
        let mut runs = BTreeMap::new();
        let (mut heads, mut cells, mut filed) = (Heads::new(tree)?, Cells::default(), Filed::default());
        while !limit.after(filed.weight, filed.visited).is_spent()
            && let Some((run, chunk)) = heads.take()?
        {
            let chunks = runs.entry(run).or_insert_with(|| under(tree, &run_key(run), &chunk.to_be_bytes()));
            let (_, value) = chunks.next().transpose()?.unwrap_or_default();
            let (count, next) = unpack(&value, &mut cells.list)?;
            heads.known.extend((!next.is_empty()).then(|| (head_key(next, run), chunk + 1)));
            self.waiting = self.waiting.saturating_sub(count);
            filed.weight += weight::RANDOM_READ + weight::MERGED_CELL * count;
            filed.visited += 1;
        }
        if filed.visited == 0 {
            return Err(broken("cells wait in no run"));
        }
        let (bound, mut changed) = (heads.store(tree)?, Spans::under([&HEADS[..], &run_key(self.runs)]));
        let (mut run, mut merged) = (Run::new(self), Batch::with_capacity(cells.list.0.len()));
        cells.add_up(|key, _, amount| match &bound {
            Some(bound) if start(key) > &bound[..] => run.push(key, amount),
            _ => merged.push(key, amount),
        });
        // A page holds the shared starts of keys only once.
        filed.bytes = run.store(tree)? + merged.totals(0..merged.len()).bytes / 2;
        *tree = add_sorted(tree, &merged)?;
        if !merged.is_empty() {
            changed = changed.or(&Spans::between(merged.key(0), Some(&[merged.last_key(), &[0]].concat())));
        }
        Ok((filed, changed))
    }
}

/// Shows `visit` the key and the amount of each addition that waits in a run.
pub(super) fn visit_waiting<E: From<Fault>>(
    tree: &Tree,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
) -> Result<(), E> {
    for head in under(tree, &HEADS, &[]) {
        let (head, first_chunk) = head?;
        for chunk in under(tree, &[&CHUNKS, &head[head.len().saturating_sub(8)..]].concat(), &first_chunk) {
            let mut cells = CellList::default();
            unpack(&chunk?.1, &mut cells)?;
            cells.iter().try_for_each(|(key, amount)| visit(key, amount))?;
        }
    }
    Ok(())
}

/// Adds a chunk's cells to `out`. Gives their number, and the start of the next chunk's first key.
fn unpack<'c>(mut chunk: &'c [u8], out: &mut CellList) -> Result<(u64, &'c [u8]), Fault> {
    let (mut count, next) = (0, read_short(&mut chunk).ok_or_else(|| broken("a run lacks a chunk"))?);
    let mut cells = Unpacker::new(chunk);
    while cells.advance().is_some() {
        out.push_stored(cells.key(), cells.amount);
        count += 1;
    }
    Ok((count, next))
}

/// Adds cells to those that are stored, at once.
pub(crate) fn add(tree: &Tree, cells: CellList) -> Result<Tree, Fault> {
    let mut sorted = Batch::default();
    Cells::from(cells).add_up(|key, _, amount| sorted.push(key, amount));
    add_sorted(tree, &sorted)
}

/// The same for what the cells among these `keys` have gained from one version of the ledger to another.
pub(crate) fn add_changes(tree: &Tree, [before, after]: [&Tree; 2], keys: &Spans) -> Result<Tree, Fault> {
    let mut added = CellList::default();
    for Difference { key, ours, theirs } in before.differences_in(after, Range::Cells, keys)? {
        let [was, is] = [ours, theirs].map(|amount| decode_amount(&amount.unwrap_or_default()));
        added.push(&[&key], is.wrapping_sub(was));
    }
    add(tree, added)
}

/// The same for sorted, distinct ones.
fn add_sorted(tree: &Tree, cells: &Batch) -> Result<Tree, Fault> {
    let Some((first, _)) = cells.iter().next() else { return Ok(tree.clone()) };
    if tree.items(Range::Cells, first).next().transpose()?.is_none_or(|(key, _)| &key[..] > cells.last_key())
    {
        return Ok(tree.insert_bulk(Range::Cells, cells)?);
    }
    let stored = tree.get_many(Range::Cells, &Vec::from_iter(cells.iter().map(|(key, _)| key)))?;
    let changes = stored.into_par_iter().enumerate().with_min_len(1024);
    let changes = changes
        .map(|(at, stored)| (cells.key(at).to_vec(), sum(stored.as_deref(), decode_amount(cells.value(at)))));
    Ok(tree.apply_bulk(Range::Cells, changes.collect())?)
}

/// The heads of the runs, as one step of the merge moves them on.
struct Heads {
    unread: Box<dyn Iterator<Item = Result<Stored, Fault>>>,
    /// The keys of those that were read.
    read: Vec<Vec<u8>>,
    /// Those that were read or moved, and not taken since. It has the last one read, unless none is unread.
    known: BTreeMap<Vec<u8>, u32>,
}

impl Heads {
    fn new(tree: &Tree) -> Result<Self, Fault> {
        let mut heads =
            Self { unread: Box::new(under(tree, &HEADS, &[])), read: Vec::new(), known: BTreeMap::new() };
        heads.read_one().map(|()| heads)
    }

    fn read_one(&mut self) -> Result<(), Fault> {
        if let Some((key, chunk)) = self.unread.next().transpose()? {
            let chunk = chunk.first_chunk().ok_or_else(|| broken("a run's head is cut short"))?;
            self.known.insert(key.clone(), u32::from_be_bytes(*chunk));
            self.read.push(key);
        }
        Ok(())
    }

    /// The run and the chunk of the lowest head.
    fn take(&mut self) -> Result<Option<(u64, u32)>, Fault> {
        let Some((key, chunk)) = self.known.pop_first() else { return Ok(None) };
        if self.read.last() == Some(&key) {
            self.read_one()?;
        }
        Ok(key.last_chunk().map(|run| (u64::from_be_bytes(*run), chunk)))
    }

    /// Stores them, and gives the start of the lowest key that is left in any run.
    fn store(self, tree: &mut Tree) -> Result<Option<Vec<u8>>, Fault> {
        let lowest = self
            .known
            .keys()
            .next()
            .and_then(|key| key[HEADS.len()..].split_last_chunk::<8>())
            .map(|(start, _)| start.to_vec());
        let mut changes = BTreeMap::from_iter(self.read.into_iter().map(|key| (key, None)));
        changes.extend(self.known.into_iter().map(|(key, chunk)| (key, Some(chunk.to_be_bytes().to_vec()))));
        *tree = tree.apply_bulk(Range::Cells, changes.into_iter().collect())?;
        Ok(lowest)
    }
}

/// A run that is being written.
struct Run<'f> {
    filing: &'f mut Filing,
    head: Vec<u8>,
    chunks: Batch,
    chunk: Packed,
    cells: usize,
}

impl<'f> Run<'f> {
    fn new(filing: &'f mut Filing) -> Self {
        Self { filing, head: Vec::new(), chunks: Batch::default(), chunk: Packed::default(), cells: 0 }
    }

    #[inline]
    fn push(&mut self, key: &[u8], amount: &[u8]) {
        if self.cells == 0 {
            self.head = head_key(start(key), self.filing.runs);
        } else if self.cells.is_multiple_of(CHUNK_CELLS) {
            self.end_chunk(start(key));
        }
        self.chunk.push(key, amount);
        self.cells += 1;
    }

    fn end_chunk(&mut self, next: &[u8]) {
        let (number, mut link) = ((self.chunks.len() as u32).to_be_bytes(), Vec::new());
        write_short(next, &mut link);
        self.chunks.push_parts([&run_key(self.filing.runs), &number], [&link, &self.chunk.bytes]);
        self.chunk.clear();
    }

    /// Gives its size.
    fn store(mut self, tree: &mut Tree) -> Result<u64, Fault> {
        if self.cells > 0 {
            self.end_chunk(&[]);
            let head = (self.head, Some(0u32.to_be_bytes().to_vec()));
            *tree = tree.insert_bulk(Range::Cells, &self.chunks)?.apply_bulk(Range::Cells, vec![head])?;
            self.filing.runs += 1;
            self.filing.waiting += self.cells as u64;
        }
        Ok(self.chunks.totals(0..self.chunks.len()).bytes)
    }
}

/// Deletes the most cells around the key `first` that share `least` of its bytes and weigh up to `room`, or that one
/// alone. Gives their weight. The commit walks their branches, so a large register goes in parts.
fn delete_some(tree: &mut Tree, first: &[u8], least: usize, room: u64) -> Result<u64, Fault> {
    let of_start = |length| {
        Ok::<_, Fault>(
            tree.totals_under(Range::Cells, &first[..length])?.bytes / weight::DELETED_BYTES_PER_UNIT,
        )
    };
    let mut lengths = least..first.len();
    while !lengths.is_empty() {
        let middle = lengths.start.midpoint(lengths.end);
        lengths = if of_start(middle)? <= room { lengths.start..middle } else { middle + 1..lengths.end };
    }
    let weight = weight::DELETION + of_start(lengths.start)?;
    *tree = tree.without(Range::Cells, &first[..lengths.start])?;
    Ok(weight.min(room))
}

#[inline]
fn start(key: &[u8]) -> &[u8] {
    &key[..key.len().min(START_BYTES)]
}

fn head_key(start: &[u8], run: u64) -> Vec<u8> {
    [&HEADS, start, &[0; START_BYTES][start.len()..], &run.to_be_bytes()].concat()
}

fn run_key(run: u64) -> Vec<u8> {
    [&CHUNKS[..], &run.to_be_bytes()].concat()
}

fn broken(reason: &str) -> Fault {
    Fault::Inconsistent(reason.to_owned())
}
