//! What is checked before an upgrade is proposed.

use anyhow::{Context, Result, bail, ensure};
use stepwise_author::Chain;
use stepwise_client::{
    Nodes,
    governance::{Target, Wish},
};
use stepwise_types::{
    Hash, Protocol,
    api::{Cause, Governance, Status},
    governance::{Action, Motion, ProtocolChange},
};
use stepwise_vm::Manifest;

/// Fails if the chain could never store the module. Once authorized, it would block others until it lapsed.
pub fn check_follows(chain: &Governance, manifest: &Manifest) -> Result<()> {
    ensure!(manifest.buckets.is_some() || !chain.rules.in_force().checks_totals, stepwise_vm::UNCHECKED);
    // An open migration may have finished by the time that the approvals are in.
    Chain { layout: chain.layout, is_migrating: false, repaired: None }
        .effect(manifest)
        .map(drop)
        .map_err(anyhow::Error::msg)
}

/// A node's status, and the module that its chain runs. A node of 0.6.0 does not serve the module.
pub async fn running_module(nodes: &Nodes) -> Result<(Status, Option<Vec<u8>>)> {
    let asked = nodes.retry(|client| async move {
        let status = client.status().await?;
        match client.code(status.code_hash).await {
            Err(error) if error.is(Cause::NotFound) => Ok((status, None)),
            code => code.map(|code| (status, Some(code))),
        }
    });
    Ok(asked.await?)
}

/// Fails unless the motion is for exactly this module.
pub fn check_is_proposed(motion: &Motion, hash: Hash, Manifest { layout, .. }: &Manifest) -> Result<()> {
    let Action::Upgrade(terms) = motion.action else { bail!("the proposal names no code") };
    ensure!(terms.code_hash == hash, "the proposal is for {}, but the module is {hash}", terms.code_hash);
    ensure!(
        terms.layout == *layout,
        "the proposal says layout {}, but the module stores {layout}",
        terms.layout
    );
    Ok(())
}

/// The protocol with this version, by default the newest that this binary has.
pub fn known_protocol(version: Option<u32>) -> Result<Protocol> {
    let version = version.unwrap_or(Protocol::newest().version);
    Protocol::numbered(version).with_context(|| format!("this binary has no protocol {version}"))
}

/// The wish to move the chain to `protocol`.
pub fn change_protocol(
    chain: &Governance,
    protocol: Protocol,
    target: Target,
    leave_behind: bool,
) -> Result<Wish> {
    let version = protocol.version;
    ensure!(version > chain.rules.protocol, "the chain is at protocol {} already", chain.rules.protocol);
    ensure!(
        version <= chain.rules.newest_protocol,
        "the node lacks protocol {version}: install this release there, or ask a validator that has it"
    );
    Ok(target.wish(chain, |height| Action::Protocol(ProtocolChange { protocol, height, leave_behind })))
}
