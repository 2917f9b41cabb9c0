//! What the node says of itself and of the chain: to the status, the dashboard and the metrics.

pub mod briefing;
pub mod metrics;
pub mod notices;
pub mod overview;
pub mod pace;
pub mod payments;
pub mod recent;
pub mod time_left;
pub mod validators;
pub mod views;
pub mod voters;
