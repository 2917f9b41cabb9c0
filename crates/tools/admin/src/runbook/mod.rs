//! What `upgrade run` keeps and decides. Its steps are the single commands.

mod folder;
mod height;
mod judgement;

pub use folder::{Drafted, Folder, Progress, Step};
pub use height::{Moment, blocks_until, first_height};
pub use judgement::{Outlook, go_or_no_go, watch};
