//! Upgrade day as operators meet it: real processes, checked load, and things that go wrong.

mod brakes;
mod bugs;
mod disaster;
#[allow(dead_code, reason = "the devnet's tests use the rest")]
#[path = "../devnet/harness.rs"]
mod harness;
mod runbook;
mod way_back;
