//! What nodes send each other beside consensus.

mod leaders;
mod relay;
mod reports;

pub use leaders::Forwarder;
pub use relay::Relay;
pub use reports::Reports;
