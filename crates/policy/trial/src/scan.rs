//! The full trial: a pass over every account, in lanes that share out the key space.
//!
//! Each step reads the latest state, so a long trial keeps no old files on the disk. What calls write behind a lane's
//! cursor is converted by the shadow run.

use crate::candidate::{Candidate, Room, Stored, Worker, failure, item, record_in_words};
use bytes::Bytes;
use stepwise_engine::{Fault, PartialFold, misreading, registers::Recount};
use stepwise_inspect::Problem;
use stepwise_state::{Range, Tree};
use stepwise_types::api::TrialFinding;

/// Their number is fixed, so that a stored log fits any machine.
pub const LANES: usize = 16;

/// About what one step of one lane weighs.
const STEP_WEIGHT: u64 = 1_000_000;

/// The key from which a lane goes on, until it has ended.
pub type Cursor = Option<[u8; 32]>;

pub fn first_cursors() -> [Cursor; LANES] {
    std::array::from_fn(|lane| {
        Some(std::array::from_fn(|at| if at == 0 { (lane * 256 / LANES) as u8 } else { 0 }))
    })
}

fn lane_of(key: &[u8]) -> usize {
    usize::from(key[0]) * LANES / 256
}

/// What a lane has in memory.
#[derive(Default)]
pub struct Lane {
    /// The account at its cursor, if that takes many steps.
    large: Option<Large>,
}

/// A large account. It is read from one state, since a fold must find its header and its entries in agreement.
struct Large {
    header: Stored,
    entries: Box<dyn Iterator<Item = stepwise_state::Result<Stored>> + Send>,
    items: u64,
    fold: PartialFold,
}

impl Lane {
    pub fn unfinished_items(&self) -> u64 {
        self.large.as_ref().map_or(0, |large| large.items)
    }

    /// Gives the items of the accounts that it has finished, and what it has found.
    pub fn step(
        &mut self,
        candidate: &Candidate,
        tree: &Tree,
        cursor: &mut Cursor,
    ) -> Result<(u64, Vec<TrialFinding>), Fault> {
        let (mut items, mut findings) = (0, Vec::new());
        let Some(start) = cursor.take() else { return Ok((items, findings)) };
        let (mut worker, mut entries) = (candidate.worker()?, tree.scanner(Range::Entries));
        tree.scan(Range::Headers, &start, |key, value| {
            if lane_of(key) != lane_of(&start) {
                return Ok(false);
            }
            let stored = (key.to_vec(), Bytes::copy_from_slice(value));
            let header = item(&stored)?;
            *cursor = Some(*header.account_key);
            if worker.weight >= STEP_WEIGHT {
                return Ok(false);
            }
            let (id, mut problems) = (header.account()?.0, Vec::new());
            if self.large.is_none() {
                let (mut account, mut room) = (vec![stored.clone()], Room::default());
                entries.under(&header.entry_prefix(0)?, |key, value| {
                    account.push((key.to_vec(), Bytes::copy_from_slice(value)));
                    room.take(value)
                })?;
                if room.is_exceeded() {
                    self.large = Some(Large::new(tree, stored.clone())?);
                } else {
                    items += account.len() as u64;
                    problems = try_items(&mut worker, id, &account, true)?;
                }
            }
            if let Some(large) = &mut self.large
                && large.step(&mut worker, id, &mut problems)?
            {
                items += 1 + large.items;
                self.large = None;
            }
            let finding = |it: Problem| candidate.finding(record_in_words(id, it.key.as_deref()), it);
            findings.extend(problems.into_iter().map(finding));
            Ok::<_, Fault>(cursor.take_if(|_| self.large.is_none()).is_some())
        })?;
        Ok((items, findings))
    }
}

impl Large {
    fn new(tree: &Tree, header: Stored) -> Result<Self, Fault> {
        let prefix = item(&header)?.entry_prefix(0)?;
        let entries = tree.items(Range::Entries, &prefix);
        let own = entries.take_while(move |it| it.as_ref().map_or(true, |(key, _)| key.starts_with(&prefix)));
        Ok(Self { header, entries: Box::new(own), items: 0, fold: PartialFold::default() })
    }

    /// Tries its next entries, and says whether it is done.
    fn step(&mut self, worker: &mut Worker, id: &str, problems: &mut Vec<Problem>) -> Result<bool, Fault> {
        let (mut old, mut room) = (vec![self.header.clone()], Room::default());
        while let Some(entry) = (!room.is_exceeded()).then(|| self.entries.next()).flatten().transpose()? {
            room.take(&entry.1);
            old.push(entry);
        }
        let (is_first, is_last, candidate) = (self.items == 0, !room.is_exceeded(), worker.candidate);
        self.items += old.len() as u64 - 1;
        let Some(converter) = worker.converter.as_mut().filter(|_| candidate.folds()) else {
            *problems = try_items(worker, id, &old[usize::from(!is_first)..], false)?;
            return Ok(is_last);
        };
        match self.fold.feed(converter, &item(&self.header)?, &old[1..], is_last)? {
            Ok(new) => {
                *problems = candidate.undeclared(id, [&old, &new], false)?;
                // A part shows the fields of the entries that it pairs, and nothing about the account as a whole.
                problems.retain(|problem| problem.kind.starts_with("entry.") || problem.kind == "entry");
                Ok(is_last)
            }
            Err(reason) => {
                problems.push(failure(None, reason));
                Ok(true)
            }
        }
    }
}

fn try_items(worker: &mut Worker, id: &str, old: &[Stored], is_whole: bool) -> Result<Vec<Problem>, Fault> {
    let candidate = worker.candidate;
    if let Some(undone) = &candidate.undone {
        return undone.try_items(worker, id, old);
    }
    match worker.convert(old)? {
        Err(failure) => Ok(vec![failure]),
        Ok(new) if candidate.conversion.is_some() => candidate.undeclared(id, [old, &new], is_whole),
        Ok(_) => {
            let mut readers = [candidate.old.runtime.instance()?, candidate.new.runtime.instance()?];
            let mut recount = Recount::new(&candidate.old.definers, &candidate.new.runtime)?;
            for item in old.iter().map(item) {
                let item = item?;
                if let Some(reason) = misreading(&mut readers, &mut recount, &item)? {
                    return Ok(vec![failure(item.entry, reason)]);
                }
            }
            Ok(Vec::new())
        }
    }
}
