//! Holds a finalized chain against the offline reference, and takes no node's word for anything.
//!
//! The headers are checked first, to find the last block that matters. The blocks up to it then run
//! twice. The engine runs them as a validator does, which checks signatures, approvals and counters.
//! From each H on, their calls also run on accounts that were converted in one shot. The conversion itself is held
//! against the old code's answers. At a return those accounts are reverted in one shot, and the calls go on from there.

mod auditor;
mod corrections;
pub(crate) mod meaning;
mod modules;
mod opening;
mod report;
#[cfg(test)]
mod tests;
mod tip;

pub use meaning::Meaning;
pub(crate) use meaning::Modules;
pub use report::{Audit, CorrectionAudit, Enactment, EnactmentKind, MigrationAudit};
pub use tip::UNSEALED_BLOCKS;

use crate::{
    AssetChange, Error, Money,
    compare::INTENT,
    folder::Folder,
    meter::Meter,
    migrate::reference,
    migrate::totals::in_decimal,
    remote::{Remote, Unusable},
};
use auditor::Auditor;
use ethnum::I256;
use std::{
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, Scope},
};
use stepwise_chain::{Snapshot, Source};
use stepwise_client::Nodes;
use stepwise_home::running_chains;
use stepwise_state::Writing;
use stepwise_types::{Hash, Header, Height, correction::Correction};
use tip::Tips;

/// The settings of [`verify`].
#[derive(Clone, Debug, Default, clap::Args)]
pub struct VerifyOptions {
    /// Fail unless the node serves this chain. Needed for a genesis folder, unless you run a node of the chain on this machine
    #[arg(long, value_name = "HASH")]
    pub chain_id: Option<Hash>,
    /// Where to keep scratch files, of up to 0.3 times the snapshot's size [default: beside the snapshot]
    #[arg(long, value_name = "DIR")]
    pub scratch: Option<PathBuf>,
    /// End the audit at this height [default: the node's last block]
    #[arg(long, value_name = "HEIGHT")]
    pub until: Option<Height>,
    /// Money that calls were meant to create during a migration, or with a minus to destroy, though the asset's supply does not record it
    #[arg(long = "expect-change", value_name = "ASSET=AMOUNT", value_parser = expected_change)]
    pub expected_changes: Vec<(String, String)>,
    /// A kind of change that a conversion was meant to bring, as the report names it. Repeat it for each
    #[arg(long = "accept", value_name = "KIND")]
    pub accepted: Vec<String>,
}

/// Reads `ASSET=AMOUNT`.
pub fn expected_change(text: &str) -> Result<(String, String), &'static str> {
    let read = |(asset, amount): (&str, &str)| {
        let (whole, fraction) = amount.split_once('.').unwrap_or((amount, ""));
        let units = format!("{whole}{fraction}").parse::<I256>().ok();
        Some((asset.into(), in_decimal(units.filter(|_| !whole.is_empty())?, fraction.len())))
    };
    text.rsplit_once('=')
        .and_then(read)
        .ok_or("give an asset and a number of its smallest unit, as in MRW=-500")
}

/// As [`verify`], and unless `options` end it earlier, the blocks must reach as far as `nodes` say that the chain is.
pub async fn verify_to_tip(
    snapshot: &Path,
    (nodes, sources): (&Nodes, Vec<Arc<dyn Source>>),
    options: &VerifyOptions,
) -> Result<Audit, Error> {
    // They are asked first, so that the last block that they then show is no older than their answer.
    let tips = if options.until.is_none() { Some(Tips::ask(nodes).await) } else { None };
    let mut report = verify(snapshot, sources, options).await?;
    tips.into_iter().for_each(|tips| tips.check(&mut report));
    Ok(report)
}

/// As [`verify`], on the blocks of an archive.
pub async fn verify_archive(
    snapshot: &Path,
    archive: &stepwise_chain::HistoryArchive,
    options: &VerifyOptions,
) -> Result<Audit, Error> {
    let mut report = verify(snapshot, vec![archive.source(stepwise_host::Host::current())], options).await?;
    if options.until.is_none() {
        let end = report.tip_height;
        report
            .warnings
            .push(format!("the archive ends at height {end}, and the chain may have had later upgrades"));
    }
    Ok(report)
}

/// Audits every upgrade after a snapshot. A failed check is in the report, and an error means that the
/// audit could not run. It needs a tokio runtime.
pub async fn verify(
    snapshot: &Path,
    nodes: Vec<Arc<dyn Source>>,
    options: &VerifyOptions,
) -> Result<Audit, Error> {
    let (snapshot, options) = (snapshot.to_owned(), options.clone());
    let audit = move || {
        let snapshot = Snapshot::open(snapshot, crate::runtimes())?;
        let named = (!snapshot.genesis().validators.is_empty()).then(|| snapshot.genesis().chain_id());
        audit(&snapshot, &Remote::connect(nodes, options.chain_id.or(named))?, &options)
    };
    tokio::task::spawn_blocking(audit).await.map_err(|error| Error::Fault(error.to_string()))?
}

fn audit(snapshot: &Snapshot, remote: &Remote, options: &VerifyOptions) -> Result<Audit, Error> {
    let (state, genesis) = (snapshot.state(), remote.genesis());
    if let Some(migration) = state.system().open_migration() {
        return Err(Error::Refused(format!(
            "the snapshot is of height {}, inside a migration; use one from before height {}",
            state.height(),
            migration.enacted_at
        )));
    }
    // Anybody can found a chain on the same accounts with validators of their own, and it would pass.
    let is_named = !snapshot.genesis().validators.is_empty() || options.chain_id.is_some();
    if !is_named && !running_chains().contains(&genesis.chain_id()) {
        return Err(Error::Refused(
            "a genesis folder does not name its chain, and you run no node of the served one on this machine; \
             give --chain-id from your own records"
                .to_owned(),
        ));
    }
    let mut report = Audit {
        passed: false,
        problems: Vec::new(),
        warnings: Vec::new(),
        not_covered: ["how new rules treat real calls; `rehearse` compares that", INTENT]
            .map(str::to_owned)
            .into(),
        chain_id: genesis.chain_id(),
        chain_id_pinned: true,
        snapshot_height: state.height(),
        checked_height: state.height(),
        replayed_height: state.height(),
        tip_height: state.height(),
        seals_checked: 0,
        blocks_replayed: 0,
        transactions_replayed: 0,
        offline_root_matches: false,
        enactment_height: None,
        finish_height: None,
        ledger_root: None,
        upgrades: Vec::new(),
        migrations: Vec::new(),
        corrections: Vec::new(),
        broken_invariants: Default::default(),
        invariant_changes: Default::default(),
        decisions: Vec::new(),
        genesis: genesis.clone(),
        handovers: Vec::new(),
    };
    if !is_named {
        report
            .warnings
            .push("the chain id is that of a node on this machine; compare it with your records".into());
    }
    match replay(snapshot, remote, options, &mut report) {
        Ok(()) => {}
        Err(Unusable::False(problem)) => report.problems.push(problem),
        Err(Unusable::Error(error)) => return Err(error),
    }
    report.handovers = remote.epochs().encoded();
    let changes = report.migrations.iter().filter_map(|it| it.money.as_ref()).flat_map(Money::unexplained);
    let mut missing = options.expected_changes.clone();
    for found @ AssetChange { asset, change, .. } in changes {
        let named = (asset.clone(), change.clone());
        missing.retain(|expected| *expected != named);
        if !options.expected_changes.contains(&named) {
            report
                .problems
                .push(format!("{found}; if that was meant, give --expect-change {asset}={change}"));
        }
    }
    let missing = missing.into_iter().filter(|(_, change)| change != "0");
    report.problems.extend(
        missing.map(|(asset, change)| format!("no migration changed {asset} by the expected {change}")),
    );
    let judged = report
        .corrections
        .iter()
        .enumerate()
        .map(|(index, it)| it.problem(report.corrections.get(index + 1)));
    report.problems.extend(judged.flatten());
    report.problems.extend(report.migrations.iter().flat_map(MigrationAudit::problems));
    report.problems.extend(report.broken_invariants.problem("records that break an invariant"));
    report.problems.extend(report.upgrades.iter().flat_map(Enactment::problems));
    let agrees = |migration: &MigrationAudit| {
        migration.is_abandoned()
            || migration.offline_root.is_some() && migration.offline_root == migration.ledger_root
    };
    report.offline_root_matches &= report.migrations.iter().all(agrees);
    report.passed = report.problems.is_empty() && report.offline_root_matches;
    if let Some(last) = report.migrations.last() {
        (report.enactment_height, report.finish_height) = (Some(last.enactment_height), last.finish_height);
        report.ledger_root = last.ledger_root;
    }
    Ok(report)
}

fn replay(
    snapshot: &Snapshot,
    remote: &Remote,
    options: &VerifyOptions,
    report: &mut Audit,
) -> Result<(), Unusable> {
    if let Some(expected) = options.chain_id.filter(|expected| *expected != report.chain_id) {
        return Err(Unusable::False(format!("the node serves chain {}, not {expected}", report.chain_id)));
    }
    remote.check_origin(snapshot)?;
    remote.follow_validators(snapshot)?;
    let scratch = |bytes| Folder::beside(snapshot, options.scratch.as_deref(), bytes);
    let bytes = reference::room_to_replay(snapshot);
    let folder = scratch(bytes)?;
    thread::scope(|scope| replay_blocks(snapshot, remote, options, (&folder, scope), report))?;
    drop(folder);
    corrections::audit((snapshot, remote), || scratch(bytes), &options.accepted, report)?;
    for migration in &mut report.migrations {
        if let Some(finish) = migration.headers.first() {
            (migration.headers, migration.seal) = remote.finality(finish, migration.seal.take())?;
        }
    }
    meaning::audit((snapshot, remote), || scratch(bytes), &options.accepted, report)
}

fn replay_blocks<'s, 'a>(
    snapshot: &Snapshot,
    remote: &Remote,
    options: &'a VerifyOptions,
    (scratch, scope): (&'a Folder, &'s Scope<'s, 'a>),
    report: &mut Audit,
) -> Result<(), Unusable> {
    let (until, store) = (options.until, reference::fork(snapshot, scratch, "chain", Writing::Least)?);
    let state = snapshot.state_in(&store.store, remote.genesis())?;
    let (changes, mut missing) = check_headers(state.header(), remote, until, report)?;
    let (from, checked, tip) = (report.snapshot_height, report.checked_height, report.tip_height);
    let Some(last) = changes.last().map(|span| *span.end()) else {
        let none = format!("no upgrade was enacted after height {from} and up to height {checked}");
        return Err(missing.map_or(Unusable::False(none), |height| Error::Pruned(height).into()));
    };
    let meter = Meter::replaying(last - from);
    let mut blocks = remote.blocks(state.header().clone());
    let mut auditor = Auditor::new(state, store, last, (scratch, scope), &options.accepted, report);
    // No header shows a correction, so the blocks are read for as long as there may be one.
    while auditor.height() < last || auditor.height() < checked && auditor.awaits_correction()? {
        if auditor.height() == last {
            meter.set_total(checked - from);
        }
        let stopped = format!("the node stopped serving blocks at height {}", auditor.height());
        match blocks.next().ok_or(Error::Retry(stopped))? {
            Err(Unusable::Error(Error::Pruned(_))) => {
                missing = Some(auditor.height() + 1);
                break;
            }
            block => {
                let block = block?;
                auditor.run(&block)?;
                remote.check_term(auditor.state(), block.1.as_ref())?;
            }
        }
        meter.add(1);
    }
    let state = auditor.state().clone();
    auditor.finish()?;
    let Some(missing) = missing else { return Ok(()) };

    // The blocks end early. What was asked must not lie in the rest.
    let system = state.system();
    if report.upgrades.is_empty() || system.open_migration().is_some() {
        return Err(Error::Pruned(missing).into());
    }
    let end = until.unwrap_or(tip);
    let latest = system.migration.as_ref().map(|migration| migration.enacted_at);
    let is_unread = |(height, terms): &(Height, Correction)| {
        (missing..=end).contains(height) && Some(terms.enactment_height) == latest
    };
    let has_correction =
        system.open_correction().is_some() || remote.corrections(&state, end)?.iter().any(is_unread);
    let has_upgrade = last >= missing || checked < end;
    // An archive's snapshot, which is of H-1, asks about that migration.
    let is_archive =
        until.is_none() && report.migrations.first().is_some_and(|it| it.enactment_height == from + 1);
    if has_correction || has_upgrade && !is_archive {
        let what = if has_correction { "a correction" } else { "a later upgrade" };
        return Err(Error::Refused(format!(
            "the node does not hold block {missing}, so {what} cannot be checked. Name a node that has kept its \
             blocks, or audit only those before it with --until {}",
            missing - 1
        ))
        .into());
    }
    if has_upgrade {
        report.checked_height = missing - 1;
        let later =
            changes.iter().filter(|span| *span.start() >= missing).map(|span| span.start().to_string());
        let later = Some(Vec::from_iter(later).join(", ")).filter(|list| !list.is_empty());
        report.warnings.push(format!(
            "the node is at height {tip}, and does not hold block {missing}: nothing after the archived migration is \
             checked{}",
            later.map(|list| format!(", such as the upgrades at height {list}")).unwrap_or_default()
        ));
    }
    Ok(())
}

/// Checks every link and seal up to `until` or the node's tip. Gives the runs of blocks that changed the code or
/// worked on a migration, and the first header that the node has pruned.
fn check_headers(
    start: &Header,
    remote: &Remote,
    until: Option<Height>,
    report: &mut Audit,
) -> Result<(Vec<RangeInclusive<Height>>, Option<Height>), Unusable> {
    let (mut previous, mut changes) = (start.clone(), Vec::<RangeInclusive<Height>>::new());
    let tip = remote.tip()?;
    let end = until.unwrap_or(tip);
    report.tip_height = tip;
    if end > tip {
        return Err(Error::Retry(format!("the node is at height {tip}, and has not reached {end}")).into());
    }
    if end < tip {
        report
            .warnings
            .push(format!("the node is at height {tip}: as asked, nothing after {end} is checked"));
    }
    let meter = Meter::new("checking seals", end.saturating_sub(start.height), "headers");
    while previous.height < end {
        let headers = match remote.headers(&previous) {
            Err(Unusable::Error(Error::Pruned(_))) => return Ok((changes, Some(previous.height + 1))),
            headers => headers?,
        };
        if headers.is_empty() {
            let height = previous.height;
            return Err(Error::Retry(format!("the node stopped serving headers at height {height}")).into());
        }
        for (header, seal) in headers.into_iter().take_while(|(header, _)| header.height <= end) {
            let migrates = header.migration != previous.migration || header.migration.phase.is_open();
            if migrates || header.code_hash != previous.code_hash {
                let run = changes.pop_if(|run| *run.end() == previous.height);
                changes.push(run.map_or(header.height, |run| *run.start())..=header.height);
            }
            report.seals_checked += u64::from(seal.is_some());
            report.checked_height = header.height;
            previous = header;
        }
        meter.set(previous.height - start.height);
    }
    Ok((changes, None))
}
