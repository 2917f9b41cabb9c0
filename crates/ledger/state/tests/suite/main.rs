//! The store, judged through its public interface against a plain map.

mod checkpoints;
mod deltas;
mod disk;
mod edits;
mod faults;
mod golden;
mod losses;
mod model;
mod patches;
mod peers;
mod scratch;
mod space;
mod spool;
mod staged_cache;
mod tiles;
mod tiling;
mod warming;
mod writes;
