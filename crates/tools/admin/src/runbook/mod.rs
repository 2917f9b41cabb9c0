//! What `upgrade run` keeps and decides. Its steps are the single commands.

mod folder;
mod height;
mod judgement;
mod outcome;
mod progress;

pub use folder::Folder;
pub use height::{Moment, first_height, renewal_height};
pub use judgement::{Demands, Outlook, go_or_no_go, has_go, watch};
pub use outcome::Outcome;
pub use progress::{Aim, Drafted, Notice, Progress, Running, Settings, Step};
