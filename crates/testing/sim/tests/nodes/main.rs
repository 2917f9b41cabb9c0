//! Whole clusters of the real node, on simulated clocks, links and disks.

mod backlog;
mod block_times;
mod branches;
mod churn;
mod clocks;
mod coming_back;
mod commands;
mod copies;
mod corrections;
mod disasters;
mod faults;
mod fold;
mod followers;
mod hints;
mod home;
mod kept_blocks;
mod keys;
mod late_views;
mod leave;
mod lost_seals;
mod motions;
mod moves;
mod out_of_sight;
mod overload;
mod power_cuts;
mod proposals;
mod races;
mod raise;
mod recoveries;
mod registers;
mod rejoining;
mod relayed_loss;
mod restores;
mod rosters;
mod seals;
mod serving;
mod staging;
mod traced;
mod void;

/// The node's allocator. The system's takes an eighth of a run.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
