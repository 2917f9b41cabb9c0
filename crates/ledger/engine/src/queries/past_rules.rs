//! Which of a chain's blocks ran under which rules.

use crate::{Fault, State};
use stepwise_types::{Height, Rules};

impl State {
    /// The last block so far whose rules meet a condition.
    pub fn last_block_under(&self, meets: impl Fn(&Rules) -> bool) -> Result<Option<Height>, Fault> {
        let protocols = &self.system.protocols;
        let ends = protocols.earlier.iter().map(|(_, next)| next.saturating_sub(1)).chain([self.height()]);
        for height in ends.rev().filter(|height| (1..=self.height()).contains(height)) {
            if meets(protocols.at(height).rules()?) {
                return Ok(Some(height));
            }
        }
        Ok(None)
    }
}
