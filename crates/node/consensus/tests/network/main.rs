//! Whole networks of toy nodes, simulated and over TCP.

mod cluster;
mod coming_back;
mod crowd;
mod disasters;
mod formats;
mod links;
mod marks;
mod random_faults;
mod random_marks;
mod reboots;
mod restores;
mod shards;
mod steady;
mod tcp;
mod terms;
mod toy;
