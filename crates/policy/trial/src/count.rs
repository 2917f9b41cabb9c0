//! The registers that an upgrade builds, as they would be if its migration had finished.
//!
//! They are counted only once a call reads one. That takes a pass over one state. From then on the count moves to any
//! other state by the records that differ.

use crate::candidate::{Candidate, Stored, item};
use rayon::prelude::*;
use std::collections::BTreeSet;
use stepwise_engine::{
    Converter, Fault,
    registers::{Amount, Books, decode_amount},
};
use stepwise_state::{Range, Tree};
use stepwise_vm::abi::{Register, RegisterKind};

/// The count is in memory, so it gives up on registers with more cells.
const MAX_CELLS: u64 = 1 << 20;

/// The records that one thread counts in a step.
const SHARE_RECORDS: usize = 4096;

/// Some of the new registers.
pub struct Count {
    registers: Vec<Register>,
    /// The state whose records are counted.
    state: Tree,
    /// It has only the cells.
    cells: Tree,
    /// Where the pass goes on, until it has ended.
    next: Option<(Range, Vec<u8>)>,
}

/// What a call reads the new registers from.
#[derive(Clone)]
pub struct Counted {
    pub registers: Vec<Register>,
    /// A state's records, with those registers' cells in place of its own.
    pub tree: Tree,
}

impl Count {
    /// Begins to count the registers with these `numbers` in `state`.
    pub fn new(candidate: &Candidate, numbers: &BTreeSet<u8>, state: &Tree) -> Self {
        let all = candidate.new.runtime.manifest().registers.iter();
        Self {
            registers: all.filter(|it| numbers.contains(&it.number)).copied().collect(),
            state: state.clone(),
            cells: [Range::System, Range::Headers, Range::Entries, Range::Cells]
                .into_iter()
                .fold(state.clone(), |tree, range| tree.cleared(range)),
            next: Some((Range::Headers, Vec::new())),
        }
    }

    pub fn numbers(&self) -> BTreeSet<u8> {
        self.registers.iter().map(|it| it.number).collect()
    }

    pub fn is_complete(&self) -> bool {
        self.next.is_none()
    }

    pub fn is_too_large(&self) -> bool {
        self.cells.totals(Range::Cells).items > MAX_CELLS
    }

    fn ranges(&self) -> &'static [Range] {
        &[Range::Headers, Range::Entries]
            [..1 + usize::from(self.registers.iter().any(Register::is_of_entries))]
    }

    /// Counts some more records, on the threads of the current pool.
    pub fn step(&mut self, candidate: &Candidate) -> Result<(), Fault> {
        let Some((range, from)) = self.next.take() else { return Ok(()) };
        let batch = self.state.batch(range, &from, None, SHARE_RECORDS * rayon::current_num_threads())?;
        self.next = match batch.is_empty() {
            true => self.ranges().last().filter(|last| **last != range).map(|last| (*last, Vec::new())),
            false => Some((range, [batch.last_key(), &[0]].concat())),
        };
        self.add(candidate, &Vec::from_iter(batch.into_items().map(|record| (record, 1))))
    }

    /// Moves a complete count to another `state` of the same layout.
    pub fn in_state(&mut self, candidate: &Candidate, state: &Tree) -> Result<Counted, Fault> {
        for range in self.ranges() {
            let mut records = Vec::new();
            for difference in self.state.differences(state, *range) {
                let difference = difference?;
                let sides = [(difference.ours, -1), (difference.theirs, 1)].into_iter();
                records
                    .extend(sides.filter_map(|(value, sign)| Some(((difference.key.clone(), value?), sign))));
            }
            self.add(candidate, &records)?;
        }
        self.state = state.clone();
        Ok(Counted {
            registers: self.registers.clone(),
            tree: state.with_range_of(Range::Cells, &self.cells),
        })
    }

    fn add(&mut self, candidate: &Candidate, records: &[(Stored, i8)]) -> Result<(), Fault> {
        let Some(conversion) = &candidate.conversion else { return Ok(()) };
        let count = |records: &[(Stored, i8)]| {
            let (mut converter, mut books) = (conversion.converter()?, Books::default());
            for (record, sign) in records {
                book(&mut converter, &self.registers, (record, *sign), None, &mut books)?;
            }
            Ok(books)
        };
        for books in records.par_chunks(SHARE_RECORDS).map(count).collect::<Result<Vec<_>, Fault>>()? {
            self.cells = books.finish(self.cells.clone())?;
        }
        Ok(())
    }
}

/// Adds the cells that an old record's conversion has in these `registers`, or takes them away if the `sign` is -1.
/// A call can find the record in an index only if its `account` is given.
pub fn book(
    converter: &mut Converter,
    registers: &[Register],
    (record, sign): (&Stored, i8),
    account: Option<&str>,
    books: &mut Books,
) -> Result<(), Fault> {
    // The full trial or the shadow run objects to a record that does not convert.
    if converter.convert(&item(record)?, &mut Vec::new())?.failure.is_none() {
        for (cell, amount) in converter.entering().iter() {
            let Some(register) = registers.iter().find(|it| it.number == cell[0]) else { continue };
            let listed = account.filter(|_| register.kind == RegisterKind::Index).map(str::as_bytes);
            books.add(cell, decode_amount(amount) * Amount::from(sign), listed);
        }
    }
    Ok(())
}
