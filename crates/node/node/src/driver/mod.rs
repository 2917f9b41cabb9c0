//! The node's side of consensus. It turns proposals and final blocks into requests to the producer.

mod app;
mod propose;
mod sweep;

pub use app::Driver;
pub use propose::Leader;
pub use sweep::Sweeper;
