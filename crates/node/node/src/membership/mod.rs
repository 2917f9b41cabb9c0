//! A validator among the others: its seat in each term, its peers, its readiness for changes, and its leave to stop.

mod cure;
mod laggards;
mod leave;
mod readiness;
mod roster;
mod seat;

pub use cure::Cure;
pub use laggards::Laggards;
pub use leave::{Leave, Staying};
pub use readiness::Preparation;
pub use roster::{Contacts, Roster};
pub use seat::Seating;
