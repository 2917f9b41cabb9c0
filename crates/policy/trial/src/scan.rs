//! The full trial: a pass over every account, in lanes that share out the key space.
//!
//! Each step reads the latest state, so a long trial keeps no old files on the disk. What calls write behind a lane's
//! cursor is converted by the shadow run.

use crate::{
    candidate::{Candidate, Room, Worker},
    large::Large,
    notice,
    vacancy::Vacancy,
};
use bytes::Bytes;
use stepwise_engine::{AccountRun, Fault, Tried, item::Item};
use stepwise_state::{Range, Tree};
use stepwise_types::api::TrialFinding;

/// Their number is fixed, so that a stored log fits any machine.
pub const LANES: usize = 16;

/// A step takes at least this many accounts, unless they are heavy.
const LEAST_ACCOUNTS: u64 = 64;

/// Accounts are converted and checked together until they have this many bytes, which the processor's cache holds.
const RUN_BYTES: u64 = 96 << 10;

/// A step on accounts that are heavier than usual ends at this many times its weight.
const OVERRUN: u64 = 4;

/// The key from which a lane goes on, until it has ended.
pub type Cursor = Option<[u8; 32]>;

pub fn first_cursors() -> [Cursor; LANES] {
    std::array::from_fn(|lane| {
        Some(std::array::from_fn(|at| if at == 0 { (lane * 256 / LANES) as u8 } else { 0 }))
    })
}

pub fn lane_of(key: &[u8]) -> usize {
    usize::from(key[0]) * LANES / 256
}

/// The first key of the next lane.
fn end_of(lane: usize) -> Cursor {
    first_cursors().get(lane + 1).copied().flatten()
}

/// What a lane has passed, if this is its cursor.
pub fn tried(lane: usize, cursor: Cursor) -> Tried {
    let start = first_cursors()[lane].filter(|_| lane > 0);
    Tried { from: start.map(Vec::from).unwrap_or_default(), until: cursor.or(end_of(lane)).map(Vec::from) }
}

/// The next key of the same lane.
fn after(mut key: [u8; 32]) -> Cursor {
    let (lane, last) = (lane_of(&key), key.iter().rposition(|byte| *byte != u8::MAX)?);
    key[last] += 1;
    key[last + 1..].fill(0);
    (lane_of(&key) == lane).then_some(key)
}

/// What a lane has in memory.
pub struct Lane {
    /// The account at its cursor, if that takes many steps.
    large: Option<Large>,
    /// About how many items it has yet to finish.
    left: u64,
}

/// The items of the accounts that a step has finished, and what it has found.
#[derive(Default)]
pub struct Step {
    pub items: u64,
    pub findings: Vec<TrialFinding>,
}

impl Lane {
    pub fn at(tree: &Tree, cursor: &Cursor) -> Result<Self, Fault> {
        let from = |key: Cursor| {
            let items = |range| key.map_or(Ok(0), |key| tree.totals_from(range, &key).map(|it| it.items));
            Ok::<_, Fault>(items(Range::Headers)? + items(Range::Entries)?)
        };
        Ok(Self { large: None, left: from(*cursor)? - from(cursor.and_then(|key| end_of(lane_of(&key))))? })
    }

    /// Its claim on a piece of work. By that all lanes end together, and no core waits for the one with a giant.
    pub fn claim(&self, cursor: &Cursor) -> u64 {
        cursor.map_or(0, |_| self.left.max(LEAST_ACCOUNTS))
    }

    pub fn unfinished_items(&self) -> u64 {
        self.large.as_ref().map_or(0, |large| large.items)
    }

    /// Goes on for about this `weight`, and marks the accounts that have entries.
    pub fn step(
        &mut self,
        candidate: &Candidate,
        (tree, vacancy): (&Tree, Option<&Vacancy>),
        cursor: &mut Cursor,
        weight: u64,
    ) -> Result<Step, Fault> {
        let mut step = Step::default();
        let Some(start) = *cursor else { return Ok(step) };
        let mut worker = candidate.worker()?;
        if self.large.is_none() {
            *cursor = self.try_small(&mut worker, (tree, vacancy), start, weight, &mut step)?;
        }
        while let Some(large) = &mut self.large {
            let (id, mut problems) = (large.id()?.to_owned(), Vec::new());
            let is_done = large.step(&mut worker, &id, &mut problems)?;
            step.findings.extend(problems.into_iter().map(|it| candidate.finding_in(&id, it)));
            if is_done {
                step.items += 1 + large.items;
                (self.large, *cursor) = (None, cursor.and_then(after));
            } else if worker.weight >= weight {
                break;
            }
        }
        self.left = self.left.saturating_sub(step.items);
        Ok(step)
    }

    /// Tries the accounts from `start` on, as far as a large one, and gives the next.
    fn try_small(
        &mut self,
        worker: &mut Worker,
        (tree, vacancy): (&Tree, Option<&Vacancy>),
        start: [u8; 32],
        weight: u64,
        step: &mut Step,
    ) -> Result<Cursor, Fault> {
        let usual = notice::usual_weight(notice::size(tree)) / tree.totals(Range::Headers).items.max(1);
        let (accounts, end) = ((weight / usual.max(1)).max(LEAST_ACCOUNTS) as usize, end_of(lane_of(&start)));
        let headers = tree.batch(Range::Headers, &start, end.as_ref().map(|key| &key[..]), accounts + 1)?;
        let (mut entries, mut run, mut next) = (tree.scanner(Range::Entries), AccountRun::default(), None);
        entries.expect(headers.last_key());
        for (index, (key, value)) in headers.iter().enumerate() {
            let header = Item::parse(Range::Headers, key, value)?;
            if run.bytes() >= RUN_BYTES {
                worker.try_run(&run, step)?;
                run.clear();
            }
            if index == accounts || worker.weight > OVERRUN * weight {
                next = Some(*header.account_key);
                break;
            }
            let mut room = Room::default();
            run.push_header(key, value);
            entries.under(&header.entry_start(0)?, |key, value| {
                run.push_entry(key, value);
                room.take(value)
            })?;
            vacancy.filter(|_| !room.is_empty()).inspect(|it| it.mark(key));
            if room.is_exceeded() {
                run = run.without_last();
                self.large = Some(Large::new(tree, (key.to_vec(), Bytes::copy_from_slice(value)))?);
                next = Some(*header.account_key);
                break;
            }
        }
        worker.try_run(&run, step).map(|()| next)
    }
}
