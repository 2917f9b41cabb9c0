//! What operators' commands decide and do. The `cli` crate only parses their options and prints their results.

pub mod archive;
pub mod blocks;
pub mod ceremony;
pub mod certificates;
pub mod deploy;
pub mod differences;
mod exit;
pub mod files;
pub mod founding;
pub mod hold;
pub mod machine;
pub mod marks;
pub mod may_stop;
pub mod processes;
pub mod ready;
pub mod recovery;
mod room;
pub mod runbook;
pub mod seeding;
pub mod snapshot;
pub mod upgrade;

pub use exit::Exit;
