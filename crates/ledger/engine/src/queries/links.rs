//! The hashes of some earlier headers. They prove old blocks without the headers in between, which may be lost.

use crate::{
    Fault, State,
    records::{self, Changes},
};
use stepwise_types::{Hash, Header, Height, Rules};

/// The state keeps the hash of each header whose height is a multiple of this.
const LINK_BLOCKS: Height = 100;

fn is_linked(height: Height) -> bool {
    height > 0 && height.is_multiple_of(LINK_BLOCKS)
}

/// Keeps the hash of a block's `parent`, if it is one of those.
pub(crate) fn record(changes: &mut Changes, rules: &Rules, parent: &Header) {
    if rules.links_headers && is_linked(parent.height) {
        changes.link(parent.height, &parent.hash());
    }
}

impl State {
    /// The hash of the earlier block at `height`, if the state keeps it.
    pub fn link(&self, height: Height) -> Result<Option<Hash>, Fault> {
        if is_linked(height) { records::link(self.tree(), height) } else { Ok(None) }
    }
}
