//! Whether enough validators are ready for the pending upgrade.

use super::{Failure, await_ready, nothing_pending, present, view};
use crate::Nodes;
use stepwise_types::api::PendingUpgrade;

/// The pending upgrade as it stands now, or after `wait`ing for a quorum to report ready.
pub async fn readiness(nodes: &Nodes, wait: bool) -> Result<PendingUpgrade, Failure> {
    if wait && let Some(pending) = view(nodes).await?.pending {
        // Whatever ends the wait, the reports on chain say more than its error would.
        let _ = await_ready(nodes, pending.terms.code_hash).await;
    }
    let chain = present(&nodes.renewed()).await?;
    chain.pending.clone().ok_or_else(|| Failure::RuledOut(nothing_pending(&chain)))
}

/// Fails unless a quorum is ready, and `at_least` so many.
pub fn check_ready(pending: &PendingUpgrade, at_least: Option<usize>) -> Result<(), Failure> {
    let (ready, needed) = (pending.ready, pending.needed.max(at_least.unwrap_or(0)));
    if ready < needed {
        return Err(Failure::RuledOut(format!("{ready} validators are ready, and {needed} must be")));
    }
    Ok(())
}
