//! What is checked before an upgrade is proposed.

use anyhow::Result;
use stepwise_author::Chain;
use stepwise_types::api::Governance;
use stepwise_vm::Manifest;

/// Fails if the chain could never store the module. Once authorized, it would block others until it lapsed.
pub fn check_follows(chain: &Governance, manifest: &Manifest) -> Result<()> {
    anyhow::ensure!(
        manifest.buckets.is_some() || !chain.rules.in_force().checks_totals,
        stepwise_vm::UNCHECKED
    );
    // An open migration may have finished by the time that the approvals are in.
    Chain { layout: chain.layout, is_migrating: false, repaired: None }
        .effect(manifest)
        .map(drop)
        .map_err(anyhow::Error::msg)
}
