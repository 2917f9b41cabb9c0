//! The process around a node: its threads, log, API and signals, and how it starts itself again after a fault.

mod flush;
mod log;
mod modules;
mod process;
mod restart;
mod upstream;
mod witness;

pub use process::run;
pub use witness::run_witness;
