//! What a follower remembers of the transactions that it has sent upstream.

use std::{collections::HashSet, sync::Arc};
use stepwise_engine::Checked;
use stepwise_types::{Hash, Height};

/// What a follower has sent upstream of its queue. Neither set is iterated.
#[derive(Default)]
pub struct Asked {
    /// The transactions that have no reply yet.
    pub(super) open: HashSet<Hash>,
    /// What still waits of those that were taken together, with the height at which they were.
    pub(super) groups: Vec<(Height, Vec<Arc<Checked>>)>,
    /// Those that are not sent again in this `round` of the relay.
    pub(super) spared: HashSet<Hash>,
    pub(super) round: u64,
}
