//! Real processes, driven through the command line as a user would.

mod chaos;
mod demo;
mod deploy;
mod faults;
mod harness;
mod load;
mod network;
mod restores;
mod roster;
mod upgrades;
