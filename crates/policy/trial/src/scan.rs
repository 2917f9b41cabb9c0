//! The full trial: a pass over every account, in lanes that share out the key space.
//!
//! Each step reads the latest state, so a long trial keeps no old files on the disk. What calls write behind a lane's
//! cursor is converted by the shadow run.

use crate::candidate::{Candidate, FAILS, Room, Stored, Worker, failure, item, record_in_words, records};
use bytes::Bytes;
use stepwise_engine::{Fault, PartialFold, misreading, registers::Recount};
use stepwise_inspect::{InParts, Problem, accepts};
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
    tree: Tree,
    pass: Pass,
    items: u64,
    new_header: Option<Stored>,
    /// Present in a second pass. The invariants need the new header, which a fold gives last.
    invariants: Option<InParts>,
}

/// One pass over a large account's entries.
struct Pass {
    header: Stored,
    entries: Box<dyn Iterator<Item = stepwise_state::Result<Stored>> + Send>,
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
                    problems = try_items(&mut worker, id, &account)?;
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

impl Pass {
    fn new(tree: &Tree, header: Stored) -> Result<Self, Fault> {
        let prefix = item(&header)?.entry_prefix(0)?;
        let entries = tree.items(Range::Entries, &prefix);
        let own = entries.take_while(move |it| it.as_ref().map_or(true, |(key, _)| key.starts_with(&prefix)));
        Ok(Self { header, entries: Box::new(own), fold: PartialFold::default() })
    }

    /// The header with the next entries, and whether they are the last.
    fn next_part(&mut self) -> Result<(Vec<Stored>, bool), Fault> {
        let (mut old, mut room) = (vec![self.header.clone()], Room::default());
        while let Some(entry) = (!room.is_exceeded()).then(|| self.entries.next()).flatten().transpose()? {
            room.take(&entry.1);
            old.push(entry);
        }
        Ok((old, !room.is_exceeded()))
    }
}

impl Large {
    fn new(tree: &Tree, header: Stored) -> Result<Self, Fault> {
        Ok(Self {
            tree: tree.clone(),
            pass: Pass::new(tree, header)?,
            items: 0,
            new_header: None,
            invariants: None,
        })
    }

    /// Tries its next entries, and says whether it is done.
    fn step(&mut self, worker: &mut Worker, id: &str, problems: &mut Vec<Problem>) -> Result<bool, Fault> {
        let ((old, is_last), candidate) = (self.pass.next_part()?, worker.candidate);
        let unseen = &old[usize::from(self.items > 0)..];
        if self.invariants.is_none() {
            self.items += old.len() as u64 - 1;
        }
        let converted = match worker.converter.as_mut().filter(|_| candidate.undone.is_none()) {
            None => {
                *problems = try_items(worker, id, unseen)?;
                return Ok(is_last);
            }
            Some(converter) if candidate.folds() => {
                let folded = self.pass.fold.feed(converter, &item(&old[0])?, &old[1..], is_last)?;
                folded.map_err(|reason| failure(None, reason))
            }
            Some(_) => worker.convert(unseen)?,
        };
        let new = match converted {
            Ok(new) => new,
            Err(failure) => {
                problems.push(failure);
                self.new_header = None;
                return Ok(is_last || candidate.folds());
            }
        };
        if self.invariants.is_some() {
            return self.check_invariants(candidate, id, new, is_last, problems).map(|()| is_last);
        }
        *problems = candidate.undeclared(id, [if candidate.folds() { &old } else { unseen }, &new], false)?;
        // A fold's part shows the fields of the entries that it pairs, and nothing about the account as a whole.
        problems.retain(|it| !candidate.folds() || it.kind.starts_with("entry.") || it.kind == "entry");
        self.new_header = self.new_header.take().or(new.into_iter().find(|(key, _)| *key == old[0].0));
        if is_last && self.new_header.is_some() {
            self.invariants = candidate.upgrade.as_ref().and_then(InParts::of);
            self.pass = Pass::new(&self.tree, old[0].clone())?;
        }
        Ok(is_last && self.invariants.is_none())
    }

    fn check_invariants(
        &mut self,
        candidate: &Candidate,
        id: &str,
        new: Vec<Stored>,
        is_last: bool,
        problems: &mut Vec<Problem>,
    ) -> Result<(), Fault> {
        let (Some(invariants), Some(header), Some(upgrade)) =
            (&mut self.invariants, &self.new_header, &candidate.upgrade)
        else {
            return Ok(());
        };
        let part =
            Vec::from_iter([header.clone()].into_iter().chain(new.into_iter().filter(|it| it.0 != header.0)));
        let (part, report) = (records(&part)?, &mut |problem| problems.push(problem));
        invariants.add(upgrade.new_description(), id, &part, report);
        if is_last {
            invariants.finish(upgrade.new_description(), id, part[0], report);
        }
        problems.retain(|problem| !accepts(upgrade.accepted(), &problem.kind));
        Ok(())
    }
}

/// Tries one account, however large it is.
pub fn try_account(
    worker: &mut Worker,
    tree: &Tree,
    id: &str,
    header: Stored,
) -> Result<Vec<Problem>, Fault> {
    if let (old, true) = Pass::new(tree, header.clone())?.next_part()? {
        return try_items(worker, id, &old);
    }
    let (mut large, mut problems) = (Large::new(tree, header)?, Vec::new());
    loop {
        let mut found = Vec::new();
        let is_done = large.step(worker, id, &mut found)?;
        // One is enough, and a failure, which comes last, voids those before it.
        if problems.is_empty() || found.iter().any(|it| it.kind == FAILS) {
            problems = found;
        }
        if is_done {
            return Ok(problems);
        }
    }
}

/// If they are converted forward, `old` must be a whole account.
fn try_items(worker: &mut Worker, id: &str, old: &[Stored]) -> Result<Vec<Problem>, Fault> {
    let candidate = worker.candidate;
    if let Some(undone) = &candidate.undone {
        return undone.try_items(worker, id, old);
    }
    match worker.convert(old)? {
        Err(failure) => Ok(vec![failure]),
        Ok(new) if candidate.conversion.is_some() => candidate.undeclared(id, [old, &new], true),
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
