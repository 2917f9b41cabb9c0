//! Opens a node's data, brings it up to its peers', and answers peers that do the same.

mod answer;
mod backlog;
mod catch_up;
mod open;
mod tip;

pub use answer::Answerer;
pub use backlog::Backlog;
pub use catch_up::CatchUp;
pub use open::Opener;
pub use tip::Tips;
