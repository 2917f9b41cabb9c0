//! What `upgrade run` keeps and decides. Its steps are the single commands.

mod folder;
mod height;
mod judgement;
mod outcome;

pub use folder::{Aim, Drafted, Folder, Progress, Running, Step};
pub use height::{Moment, blocks_until, first_height, renewal_height};
pub use judgement::{Outlook, go_or_no_go, watch};
pub use outcome::Outcome;
