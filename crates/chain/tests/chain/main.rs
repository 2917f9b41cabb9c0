//! The chain crate against crashes, damage and lying peers.

mod archive;
mod blocks;
mod data;
mod download;
mod fixture;
mod golden;
mod history;
mod snapshot;
