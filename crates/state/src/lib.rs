//! A forkable Merkle trie on an append-only store.

mod disk;

pub use disk::{Disk, DiskFile, DiskLock, MemDisk, OsDisk};
