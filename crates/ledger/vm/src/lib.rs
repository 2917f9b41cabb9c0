//! Metered, deterministic WebAssembly.
//!
//! [`check`] decides whether a module may be a runtime. [`Runtime::compile`] adds gas and stack
//! counters and write tracking to it. Every call on an [`Instance`] then behaves as on a fresh
//! instance: its result and gas depend only on the module, the input and what the ledger answers.
//!
//! A thread that makes calls needs [`limits::THREAD_STACK_BYTES`] of stack. On a smaller one, a module that
//! recurses to its limit may abort the process.

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod check;
mod entry_point;
mod fold;
pub mod gas;
mod holdings;
mod host;
mod instance;
mod instrument;
mod ledger;
mod lent;
pub mod limits;
mod machine;
mod outcome;
mod owner;
mod places;
mod postings;
mod registers;
mod revert;
mod run;
mod runtime;
mod stack;
mod totals;
mod viewer;
mod write_set;

pub use check::{Manifest, NO_INVERSE, Refusal, UNCHECKED, check};
pub use fold::{FoldRun, NewEntries};
pub use holdings::{Holding, append_canonical, decode_holdings};
pub use instance::{Imported, Instance, Signer, line};
pub use ledger::{Abort, Ledger, Place, Writes};
pub use outcome::{Failure, Fault, Metered, Stop};
pub use places::Places;
pub use postings::differences;
pub use run::{Record, same_holdings};
pub use runtime::{CompileError, Compiler, Runtime, compile_with};
pub use stepwise_abi::{self as abi, Block, Bucket, Folded as FoldOutput, Place as PlaceRef};
pub use viewer::Viewer;
pub use write_set::{Audited, WriteSet};
