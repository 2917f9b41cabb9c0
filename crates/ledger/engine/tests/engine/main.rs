//! The engine on a simulated disk, with the shipped runtimes.

mod block_times;
mod blocks;
mod brakes;
mod changeover;
mod containment;
mod due;
mod fold;
mod golden;
mod golden_4;
mod golden_5;
mod golden_corners;
mod keys;
mod links;
mod loading;
mod long_lives;
mod migration;
mod motions;
mod parallel;
mod privacy;
mod proof;
mod races;
mod registers;
mod repair;
mod staging;
mod upgrade;
mod way_back;
