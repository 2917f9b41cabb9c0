//! Whole clusters of the real node, on simulated clocks, links and disks.

mod backlog;
mod clocks;
mod cluster;
mod faults;
mod fold;
mod followers;
mod golden;
mod home;
mod motions;
mod overload;
mod races;
mod recoveries;
mod restores;
mod serving;
mod staging;
