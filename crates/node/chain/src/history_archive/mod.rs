//! Final blocks in sealed files, which outlast a node's own history.

mod objects;

pub use objects::Objects;
