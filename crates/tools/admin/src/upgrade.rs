//! What is checked before an upgrade is proposed.

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use std::time::Duration;
use stepwise_author::Chain;
use stepwise_client::{
    Nodes,
    governance::{Target, Wish},
};
use stepwise_engine::registers::misfit;
use stepwise_types::{
    BlockTimeChange, Hash, Height, Protocol,
    api::{Governance, Proposal, Provisional, Stage, Status, UpgradeKind},
    capacity::{self, CapacityChange},
    governance::{Action, Ceiling, Mode, Motion, ProtocolChange, Upgrade},
    limits::BLOCK_TIMES_MS,
    reason::{Reason, in_words},
};
use stepwise_vm::Manifest;

/// Fails if the chain could never store the module. Once authorized, it would block others until it lapsed.
/// `running` is from [`running_module`], and counts only if it is the chain's code.
pub fn check_follows(chain: &Governance, running: &[u8], manifest: &Manifest, mode: Mode) -> Result<()> {
    if mode == Mode::Provisional {
        ensure!(
            manifest.layout != chain.layout || chain.provisional.is_some(),
            in_words(Reason::SameLayout.into())
        );
        ensure!(manifest.reverts || manifest.converts_from.is_none(), stepwise_vm::NO_INVERSE);
    }
    ensure!(manifest.buckets.is_some() || !chain.rules.in_force().checks_totals, stepwise_vm::UNCHECKED);
    // Only the records show what a repair converts, and the chain takes it either way.
    let is_migrating = chain.is_migrating() && manifest.layout != chain.layout;
    Chain { is_migrating, ..outline(chain) }.effect(manifest).map_err(anyhow::Error::msg)?;
    let running =
        Some(running).filter(|code| Hash::of(code) == chain.code_hash).map(stepwise_vm::check).transpose()?;
    running
        .and_then(|old| misfit((old.layout, &old.registers), manifest, mode))
        .map_or(Ok(()), |why| bail!(why))
}

/// Advises a longer notice, if this one is enough for the trial of a module, but not to convert the ledger ahead.
pub fn longer_notice(chain: &Governance, old: &[u8], new: &Manifest, height: Target) -> Option<String> {
    let left = match height {
        Target::At(height) => height.saturating_sub(chain.height),
        Target::Ahead(blocks) => blocks,
    };
    let advised = chain.notice_to_stage(stepwise_node::upgrade_kind(&stepwise_vm::check(old).ok()?, new));
    (chain.notice_to_stage(UpgradeKind::Records)..advised).contains(&left).then(|| {
        format!(
            "a slow validator needs about {advised} blocks from the upload to convert the ledger ahead. With {left}, the \
             migration may take longer"
        )
    })
}

/// The ceiling to propose with a module. In a migration the one in force stays, unless another is `asked` for.
pub fn ceiling_for(
    chain: &Governance,
    code_hash: Hash,
    manifest: &Manifest,
    asked: Ceiling,
) -> Result<Ceiling> {
    if asked == Ceiling::default()
        && manifest.layout == chain.layout
        && let Some(drafted) = drafted_ceiling(chain, code_hash)?
    {
        return Ok(drafted);
    }
    let Some(present) = chain.migration.ceiling else { return Ok(asked) };
    let ceiling = if asked == Ceiling::default() { present } else { asked };
    ensure!(
        ceiling == present || manifest.converts_from.is_some() || chain.rules.in_force().binds_latest_ceiling,
        "protocol {} ignores the ceiling of a module that converts nothing: set it with `stepwise upgrade pace`",
        chain.rules.protocol
    );
    Ok(ceiling)
}

/// The ceiling with which others have proposed this code. The one in force may have changed or ended since.
fn drafted_ceiling(chain: &Governance, code_hash: Hash) -> Result<Option<Ceiling>> {
    let ceiling_of = |action: &Action| match action {
        Action::Upgrade(terms) if terms.code_hash == code_hash => Some(terms.ceiling),
        _ => None,
    };
    let pending = chain.pending.as_ref().map(|it| it.sequence);
    let decision = chain.decisions.iter().find(|it| Some(it.number) == pending);
    if let Some(decided) = decision.and_then(|it| ceiling_of(&it.motion.action)) {
        return Ok(Some(decided));
    }
    let open = chain.motions.iter().filter_map(|open| Some((ceiling_of(&open.motion.action)?, open)));
    let present = chain.migration.ceiling.unwrap_or_default();
    match open.max_by_key(|(ceiling, open)| (*ceiling == present, open.approved_by.len())) {
        Some((ceiling, open)) if ceiling != present && chain.migration.ceiling.is_some() => bail!(
            "an open motion for this module has another ceiling than the one in force, so nothing was signed. Join it \
             with `stepwise upgrade approve --motion {}`, or have every operator name a ceiling",
            open.hash
        ),
        found => Ok(found.map(|(ceiling, _)| ceiling)),
    }
}

fn outline(chain: &Governance) -> Chain {
    let (is_migrating, is_provisional) = (chain.is_migrating(), chain.provisional.is_some());
    Chain { layout: chain.layout, is_migrating, is_provisional, repaired: None }
}

/// The height of the provisional upgrade that enacting `action` would make final. Of a repair, only its module tells.
pub fn way_back_closed_by(chain: &Governance, action: &Action, module: Option<&Manifest>) -> Option<Height> {
    chain.way_back_closed_by(action, module.is_some_and(|it| outline(chain).loss_of_way_back(it).is_some()))
}

/// Why the chain would not carry out this action if it were decided now. It rests on one node's word, so it only warns.
pub async fn foreseen_refusal(nodes: &Nodes, chain: &Governance, action: &Action) -> Option<String> {
    match action {
        Action::Call(call) => {
            let mut asked = FuturesUnordered::from_iter(nodes.clients().iter().map(|it| it.refusal_of(call)));
            asked.by_ref().filter_map(|answer| std::future::ready(answer.ok())).next().await?
        }
        Action::Upgrade(_) => {
            chain.pending.as_ref().map(|it| in_words(Reason::Pending.with(&[&it.terms.height])))
        }
        Action::Lift(_) if chain.held_calls.is_none() => Some("no calls are suspended".to_owned()),
        _ => None,
    }
}

/// The proposal of the open or lately decided motion with this hash. No node can pass off another, since it is hashed here.
pub fn proposal_of(chain: &Governance, hash: Hash) -> Result<Proposal> {
    let mut motions =
        chain.motions.iter().map(|it| &it.motion).chain(chain.decisions.iter().map(|it| &it.motion));
    let motion = motions.find(|it| it.hash() == hash).cloned().with_context(|| {
        format!("no motion with the hash {hash} is open: it may have expired, or another may have voided it")
    })?;
    Ok(Proposal::new(chain, motion))
}

/// The terms of a return from the provisional upgrade, given their height.
pub fn return_terms(chain: &Governance, ceiling: Ceiling) -> Result<impl Fn(Height) -> Upgrade + use<>> {
    let Provisional { old_code_hash, old_layout, .. } = provisional(chain)?;
    if let Some(other) = chain.pending.as_ref().filter(|it| it.terms.mode != Mode::Return) {
        bail!(
            "another upgrade is pending for height {}: cancel it first, or wait for it",
            other.terms.height
        );
    }
    Ok(move |height| Upgrade {
        ceiling,
        mode: Mode::Return,
        ..Upgrade::new(old_code_hash, height, old_layout)
    })
}

/// The action that confirms the provisional upgrade, or that has just confirmed the latest one.
pub fn confirmation(chain: &Governance) -> Result<Action> {
    if let Some(pending) = chain.pending.as_ref().filter(|it| it.terms.mode == Mode::Return) {
        bail!(in_words(Reason::ReturnPending.with(&[&pending.terms.height])));
    }
    let is_decided = |action: &Action| {
        chain.decisions.iter().any(|it| it.motion.action == *action && it.refusal.is_none())
    };
    let decided = chain.migration.enactment_height.map(Action::Confirm).filter(is_decided);
    decided.map_or_else(|| Ok(Action::Confirm(provisional(chain)?.enactment_height)), Ok)
}

fn provisional(chain: &Governance) -> Result<Provisional> {
    let why = match &chain.pending {
        Some(pending) if pending.terms.mode == Mode::Provisional => {
            "the pending one has not begun, and `stepwise upgrade cancel --change upgrade` withdraws it until it locks in"
                .to_owned()
        }
        _ if chain.migration.is_return => "the chain has returned from the last one".to_owned(),
        _ => why_final(chain),
    };
    chain.provisional.with_context(|| format!("no upgrade is provisional: {why}"))
}

/// What has closed the way back, as far as the latest decisions tell.
fn why_final(chain: &Governance) -> String {
    let Some(enacted) = chain.migration.enactment_height else {
        return "only one that was proposed with --provisional is, until it is confirmed".to_owned();
    };
    let mut carried_out = chain.decisions.iter().filter(|it| it.refusal.is_none());
    let fate = carried_out.find_map(|decision| match decision.motion.action {
        Action::Confirm(height) if height == enacted => {
            Some(format!("was confirmed at height {}", decision.height))
        }
        Action::Upgrade(Upgrade { height, mode, .. }) if height == enacted => Some(match mode {
            Mode::Provisional => "was made final by a repair without an inverse".to_owned(),
            _ => "was proposed without --provisional, and closed the way back from any before it".to_owned(),
        }),
        _ => None,
    });
    format!("the change of layout at height {enacted} {}", fate.as_deref().unwrap_or("is final"))
}

/// A node's status, and the module that its chain runs.
pub async fn running_module(nodes: &Nodes) -> Result<(Status, Vec<u8>)> {
    let asked = nodes.retry(|client| async move {
        let status = client.status().await?;
        client.code(status.code_hash).await.map(|code| (status, code))
    });
    Ok(asked.await?)
}

/// The module that an upgrade to `new` would replace. One that is locked in runs before the next can be decided.
pub async fn replaced_module(nodes: &Nodes, chain: &Governance, new: Hash) -> Result<Vec<u8>> {
    let certain =
        chain.pending.as_ref().filter(|it| it.stage == Stage::LockedIn && it.terms.code_hash != new);
    let hash = certain.map_or(chain.code_hash, |it| it.terms.code_hash);
    Ok(nodes.retry(|client| async move { client.code(hash).await }).await?)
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

/// Fails unless an upgrade can replace this module: the one that runs, or the one that is about to.
pub fn check_is_replaceable(chain: &Governance, module: Hash) -> Result<()> {
    let is_next = chain.pending.as_ref().is_some_and(|it| it.terms.code_hash == module);
    ensure!(
        module == chain.code_hash || is_next,
        "it was compared with module {module}, but the chain runs {}, so nothing was signed",
        chain.code_hash
    );
    Ok(())
}

/// Whether a recent decision shows that the running module replaced this one.
pub fn is_rollback(chain: &Governance, module: Hash) -> bool {
    let replaced = |terms: Upgrade| (terms.code_hash, terms.replaces) == (chain.code_hash, Some(module));
    let mut carried_out = chain.decisions.iter().filter(|it| it.refusal.is_none());
    carried_out.any(|it| matches!(it.motion.action, Action::Upgrade(terms) if replaced(terms)))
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

/// The wish to change the block time. The chain checks all of this too, but only once the operators have signed.
pub fn change_block_time(chain: &Governance, time: Duration, target: Target) -> Result<Wish> {
    let block_time_ms = block_time_ms(time)?;
    ensure!(
        chain.rules.in_force().changes_block_time,
        "protocol {} cannot change the block time: run `stepwise upgrade protocol` first",
        chain.rules.protocol
    );
    ensure!(block_time_ms != chain.block_time_ms, in_words(Reason::SameBlockTime.with(&[&block_time_ms])));
    let wish = target.wish(chain, |height| Action::BlockTime(BlockTimeChange { block_time_ms, height }));
    let pending = [
        chain.pending.as_ref().map(|it| it.terms.height),
        chain.rules.protocol_change.as_ref().filter(|it| it.ending.is_none()).map(|it| it.height),
        chain.roster_change.as_ref().filter(|it| it.ending.is_none()).map(|it| it.height),
        chain.rules.capacity_change.as_ref().filter(|it| it.ending.is_none()).map(|it| it.height),
    ];
    if let (Wish::Exactly(action) | Wish::Ahead(action, _), Some(last)) =
        (&wish, pending.into_iter().flatten().max())
    {
        let is_harmless = block_time_ms > chain.block_time_ms || action.height() > Some(last);
        ensure!(is_harmless, in_words(Reason::CutsNotice.with(&[&last])));
    }
    Ok(wish)
}

/// The wish to change the capacity.
pub fn change_capacity(chain: &Governance, capacity: u64, target: Target) -> Result<Wish> {
    capacity::check(capacity, chain.block_time_ms).map_err(|reason| anyhow::Error::msg(in_words(reason)))?;
    ensure!(
        chain.rules.in_force().changes_capacity,
        "protocol {} has no motion for the capacity: run `stepwise upgrade protocol` first, or `stepwise upgrade block-weight {}`",
        chain.rules.protocol,
        capacity::block_weight_for(capacity, chain.block_time_ms)
    );
    Ok(target.wish(chain, |height| Action::Capacity(CapacityChange { capacity, height })))
}

/// A block time that a network may have, in milliseconds.
pub(crate) fn block_time_ms(time: Duration) -> Result<u64> {
    let whole = u64::try_from(time.as_millis()).ok().filter(|ms| Duration::from_millis(*ms) == time);
    whole
        .filter(|ms| BLOCK_TIMES_MS.contains(ms))
        .context("the block time must be from 100ms to 10min, in whole milliseconds")
}
