//! What time a validator takes it to be, from its own clocks and its peers'.

mod rules;
mod steady;
#[cfg(test)]
mod tests;

pub use rules::{Clocks, Reading, Shown, Trouble};
pub use steady::{Dials, Steady, offset_for};
