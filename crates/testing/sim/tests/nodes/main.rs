//! Whole clusters of the real node, on simulated clocks, links and disks.

mod backlog;
mod branches;
mod churn;
mod clocks;
mod disasters;
mod faults;
mod fold;
mod followers;
mod home;
mod kept_blocks;
mod leave;
mod motions;
mod moves;
mod out_of_sight;
mod overload;
mod power_cuts;
mod races;
mod recoveries;
mod rejoining;
mod relayed_loss;
mod restores;
mod rosters;
mod seals;
mod serving;
mod staging;
mod void;
