//! A node's run, from opening its data to a halt.
//!
//! There is one way to recover: start again. A halt ends the run, and the next run reads why.

mod damage;
mod record;
mod runner;

pub use damage::Damage;
pub use record::{recorded_differences, recorded_halt, remove_record};
pub use runner::Runner;
