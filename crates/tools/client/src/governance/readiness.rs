//! Whether enough validators are ready for the pending upgrade.

use super::{Failure, nothing_pending, views::present_from};
use crate::Nodes;
use stepwise_types::api::{PendingUpgrade, Signal};
use tokio::time::Instant;

/// The pending upgrade as it stands now, or after `wait`ing until a quorum is ready or the deadline has passed.
pub async fn readiness(nodes: &Nodes, wait: bool) -> Result<PendingUpgrade, Failure> {
    let mut height = 0;
    loop {
        let chain = present_from(&nodes.renewed(), height).await?;
        let pending = chain.pending.clone().ok_or_else(|| Failure::RuledOut(nothing_pending(&chain)))?;
        if !wait || pending.ready_now() >= pending.needed || Instant::now() >= nodes.deadline() {
            return Ok(pending);
        }
        height = chain.height.saturating_add(1);
    }
}

/// Fails unless a quorum is ready, and `at_least` so many.
pub fn check_ready(pending: &PendingUpgrade, at_least: Option<usize>) -> Result<(), Failure> {
    let (ready, needed) = (pending.ready_now(), pending.needed.max(at_least.unwrap_or(0)));
    if pending.verdict(at_least).signal == Signal::NoGo {
        return Err(Failure::RuledOut(format!("{ready} validators are ready, and {needed} must be")));
    }
    if needed > pending.needed && pending.down.is_none() {
        return Err(Failure::Declined(format!(
            "{ready} validators have reported ready, but the node cannot tell how many of them are down. Ask a \
             validator that runs this release"
        )));
    }
    Ok(())
}
