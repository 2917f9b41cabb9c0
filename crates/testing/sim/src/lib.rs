//! Whole clusters of real nodes in one thread, on simulated time, links and disks.
//!
//! A seed picks a ledger, an upgrade, the clients' calls, the faults and the lies, and replays them
//! exactly. [`simulate`] gives a [`Record`] of what happened, and [`check::judge`] says which promises
//! it breaks. `docs/simulation.md` lists the faults and the checkers.

mod books;
pub mod check;
mod clients;
mod clock;
pub mod cluster;
mod costs;
mod faults;
mod founding;
mod healing;
mod liars;
mod modules;
mod operators;
mod record;
mod run;
mod scan;
mod scenario;
mod seeds;
mod site;
mod watched;
mod world;

pub use books::{Books, Call, Question};
pub use clock::SimulatedTime;
pub use record::{Answer, Counts, Excuse, Final, Record, Said, Spent, Stop};
pub use scenario::Scenario;
pub use seeds::{Summary, run_seeds, simulate};
