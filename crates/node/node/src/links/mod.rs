//! How a node asks other nodes: a validator over its links, and a follower through its upstream nodes.

mod decode;
mod exchange;
mod upstream;

pub use decode::decode;
pub use exchange::Exchange;
pub use upstream::{Reply, Turns, Upstream, Vouching};
