//! Whole clusters of the real node, on simulated clocks, links and disks.

mod backlog;
mod branches;
mod changes;
mod churn;
mod clocks;
mod cluster;
mod disasters;
mod faults;
mod fold;
mod followers;
mod golden;
mod home;
mod leave;
mod motions;
mod moves;
mod operators;
mod originals;
mod overload;
mod races;
mod recoveries;
mod relayed_loss;
mod restores;
mod rosters;
mod serving;
mod staging;
mod void;
