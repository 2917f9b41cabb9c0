//! Builds a node's parts, and runs the tasks of its role side by side.

mod parts;
mod roles;

pub use parts::Parts;
pub use roles::{Role, Validator, run};
