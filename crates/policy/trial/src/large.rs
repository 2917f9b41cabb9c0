//! The trial of an account that is too large for memory, part by part.

use crate::{
    candidate::{Candidate, Extent, FAILS, Room, Stored, Worker, failure, item, records},
    folded::Folded,
};
use stepwise_engine::{Fault, PartialFold};
use stepwise_inspect::{InParts, Problem, accepts};
use stepwise_state::{Range, Tree};

/// A large account. It is read from one state, since a fold must find its header and its entries in agreement.
pub struct Large {
    tree: Tree,
    pass: Pass,
    /// The entries that it has tried.
    pub items: u64,
    folded: Folded,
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
    pub fn new(tree: &Tree, header: Stored) -> Result<Self, Fault> {
        Ok(Self {
            tree: tree.clone(),
            pass: Pass::new(tree, header)?,
            items: 0,
            folded: Folded::default(),
            new_header: None,
            invariants: None,
        })
    }

    pub fn id(&self) -> Result<&str, Fault> {
        Ok(item(&self.pass.header)?.account()?.0)
    }

    /// Tries its next entries, and says whether it is done.
    pub fn step(
        &mut self,
        worker: &mut Worker,
        id: &str,
        problems: &mut Vec<Problem>,
    ) -> Result<bool, Fault> {
        let ((old, is_last), candidate) = (self.pass.next_part()?, worker.candidate);
        let unseen = &old[usize::from(self.items > 0)..];
        if self.invariants.is_none() {
            self.items += old.len() as u64 - 1;
        }
        let converted = match worker.converter.as_mut().filter(|_| candidate.undone.is_none()) {
            None => {
                *problems = worker.try_items(id, unseen)?;
                return Ok(is_last);
            }
            Some(converter) if candidate.folds() => {
                let folded = self.pass.fold.feed(converter, &item(&old[0])?, &old[1..], is_last)?;
                worker.pass_over(old.len());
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
        *problems = match candidate.upgrade.as_ref().filter(|_| candidate.folds()) {
            Some(upgrade) => {
                // A fold gives the header last.
                let passed = &old[usize::from(!is_last)..];
                let moved = candidate.moved(id, [&records(passed)?, &records(&new)?])?;
                [self.folded.compare(upgrade, (&self.tree, id), [&old, &new])?, moved].concat()
            }
            None => candidate.undeclared(id, [unseen, &new], Extent::Items)?,
        };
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
        return worker.try_items(id, &old);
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
