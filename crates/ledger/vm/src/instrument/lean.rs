//! Chooses the functions that get a second, *lean* copy, which only runs call.
//!
//! The gas left at a trap is part of a call's result, so an ordinary function stores it at every branch. In a run a
//! trap counts for nothing: the run ends, and that input is called alone. So a lean copy counts the same gas in a
//! local, and stores it only when it calls or returns.
//!
//! None of this is protocol: it changes neither results nor gas.

use std::collections::BTreeMap;

/// The lean copies so far. Their indices follow those of the module's own functions.
pub(super) struct Lean {
    imports: u32,
    first: u32,
    originals: Vec<u32>,
    copies: BTreeMap<u32, u32>,
}

impl Lean {
    /// For a module with so many imported functions, and so many in all.
    pub fn new(imports: u32, functions: u32) -> Self {
        Self { imports, first: functions, originals: Vec::new(), copies: BTreeMap::new() }
    }

    /// The index that lean code calls in place of `function`. This asks for that copy.
    pub fn copy_of(&mut self, function: u32) -> u32 {
        if function < self.imports {
            return function;
        }
        *self.copies.entry(function).or_insert_with(|| {
            self.originals.push(function);
            self.first + self.originals.len() as u32 - 1
        })
    }

    /// The function of which `index` is a copy, if one was asked for.
    pub fn original(&self, index: u32) -> Option<u32> {
        self.originals.get(index.checked_sub(self.first)? as usize).copied()
    }
}
