//! Block production, with no clock, thread, disk or socket: events go in, and jobs come out.
//!
//! A [`Producer`] owns the executed forks, the drafts on them and the [`pace`]. It only decides, so every call
//! on it is short. All work is in a [`Job`], which its driver runs on a [`Machine`] and hands back as
//! [`Event::Done`]. A node runs jobs on threads, a rehearsal in line with [`Producer::settle`], and a simulation
//! in any order and with modelled costs.
//!
//! One job on a block is out at a time. So no part of a block's wall time includes another's, and the budget is their sum.
//! One job that stages a migration may be out beside it, in the background.

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]
#![allow(
    clippy::large_enum_variant,
    reason = "a block takes a few hundred events, so their size does not matter"
)]

mod ahead;
mod event;
mod forks;
mod job;
mod machine;
pub mod pace;
mod producer;
mod sift;
mod staging;
mod waits;
mod work;

pub use event::{Answer, Built, Disagreement, Event, Late, Offer, Output, Request, Ticket};
pub use job::{Done, Job};
pub use machine::{Commit, Effort, GiveWay, Machine};
pub use producer::Producer;
pub use staging::is_migrating;
pub use work::Work;
