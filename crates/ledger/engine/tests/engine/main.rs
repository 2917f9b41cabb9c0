//! The engine on a simulated disk, with the shipped runtimes.

mod blocks;
mod brakes;
mod containment;
mod fold;
mod golden;
mod loading;
mod migration;
mod motions;
mod parallel;
mod proof;
mod races;
mod repair;
mod staging;
mod upgrade;
mod way_back;
