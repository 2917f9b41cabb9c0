//! The chain crate against crashes, damage and lying peers.

mod abandoned;
mod archive;
mod archived_epochs;
mod blocks;
mod data;
mod download;
mod epochs;
mod golden;
mod histories;
mod history;
mod history_archive;
mod leases;
mod legacy_archive;
mod mending;
mod room;
mod snapshot;
