//! A validator among the others: its seat in each term, its peers, its readiness for changes, and its leave to stop.

mod coverage;
mod cure;
mod laggards;
mod leave;
mod mesh;
mod readiness;
mod roster;
mod seat;
mod trials;

pub use coverage::Coverages;
pub use cure::Cure;
pub use laggards::Laggards;
pub use leave::{Leave, Staying};
pub use readiness::Preparation;
pub use roster::{Contacts, Roster};
pub use seat::Seating;
pub use stepwise_trial::notice::{
    blocks_for_trial as trial_notice_blocks, blocks_for_usual as staging_notice_blocks,
    kind_of as upgrade_kind,
};
pub use trials::Trials;
