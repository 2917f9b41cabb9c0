//! Whole clusters of real nodes in one thread, on simulated time, links and disks.
//!
//! [`cluster`] has the machines, which a scripted test drives by itself. A [`Scenario`] drives them from a
//! seed instead, with any [`Workload`]s, [`Fault`]s and checkers. [`simulate`] gives a [`Record`] of what
//! happened, and [`check::judge`] says which promises it breaks. `docs/internals/simulation.md` lists the parts.

mod books;
pub mod check;
mod clock;
pub mod cluster;
mod compiled;
mod faults;
mod jobs;
mod modules;
mod record;
mod run;
mod scenario;
mod seeds;
mod workloads;

pub use books::{Books, Call, Question};
pub use clock::SimulatedTime;
pub use faults::Fault;
pub use record::{Answer, Counts, Draft, Final, Record, Said, Stop};
pub use scenario::{Character, Costs, Scenario, Witnesses};
pub use seeds::{Summary, run_seeds, simulate};
pub use workloads::{Course, Migration, Workload};
