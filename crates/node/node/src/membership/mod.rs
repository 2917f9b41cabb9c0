//! A validator among the others: its seat in each term, its peers, its readiness for changes, and its leave to stop.

mod disk;
mod laggards;
mod leave;
mod mesh;
mod readiness;
mod roster;
mod seat;

pub use laggards::Laggards;
pub use leave::{Leave, Staying};
pub use readiness::Preparation;
pub use roster::{Contacts, Roster};
pub use seat::Seating;
