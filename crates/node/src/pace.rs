//! How blocks are sized.

pub use stepwise_producer::pace::*;
