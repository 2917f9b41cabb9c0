//! Reads a whole ledger on all cores, as stored items or as the rows that its runtime makes of them.

pub mod large;
pub mod leash;
pub mod lookup;
pub mod parallel;
pub mod parts;
pub mod reader;
pub mod scan;
