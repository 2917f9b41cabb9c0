//! Holds a finalized chain against the offline reference, and takes no node's word for anything.
//!
//! The headers are checked first, to find the last block that matters. The blocks up to it then run
//! twice. The engine runs them as a validator does, which checks signatures, approvals and counters.
//! From each H on, their calls also run on accounts that were converted in one shot.

mod auditor;
mod report;
#[cfg(test)]
mod tests;

pub use report::{Audit, CorrectionAudit, Enactment, EnactmentKind, MigrationAudit};

use crate::{
    AssetChange, Error, Money,
    folder::Folder,
    meter::Meter,
    migrate::reference,
    remote::{Remote, Unusable},
};
use auditor::Auditor;
use ethnum::I256;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};
use stepwise_chain::{Snapshot, Source};
use stepwise_home::running_chains;
use stepwise_types::{Hash, Header, Height};

/// The settings of [`verify`].
#[derive(Clone, Debug, Default, clap::Args)]
pub struct VerifyOptions {
    /// Fail unless the node serves this chain. Needed for a genesis folder, unless you run a node of the chain on this machine
    #[arg(long, value_name = "HASH")]
    pub chain_id: Option<Hash>,
    /// Where to keep working copies, 2.5 times the snapshot's size [default: beside the snapshot]
    #[arg(long, value_name = "DIR")]
    pub scratch: Option<PathBuf>,
    /// Money that calls were meant to create during a migration, or with a minus to destroy, though the asset's supply does not record it
    #[arg(long = "expect-change", value_name = "ASSET=AMOUNT", value_parser = expected_change)]
    pub expected_changes: Vec<(String, String)>,
}

fn expected_change(text: &str) -> Result<(String, String), &'static str> {
    let read = |(asset, amount): (&str, &str)| Some((asset.into(), amount.parse::<I256>().ok()?.to_string()));
    text.rsplit_once('=')
        .and_then(read)
        .ok_or("give an asset and a whole number of its smallest unit, as in MRW=-500")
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
        chain_id: genesis.chain_id(),
        chain_id_pinned: true,
        snapshot_height: state.height(),
        checked_height: state.height(),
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
        decisions: Vec::new(),
        genesis: genesis.clone(),
        handovers: Vec::new(),
    };
    match replay(snapshot, remote, options, &mut report) {
        Ok(()) => {}
        Err(Unusable::False(problem)) => report.problems.push(problem),
        Err(Unusable::Error(error)) => return Err(error),
    }
    report.handovers = remote.epochs().encoded();
    let changes = report.migrations.iter().filter_map(|it| it.money.as_ref()).flat_map(Money::unexplained);
    for found in
        changes.filter(|it| !options.expected_changes.contains(&(it.asset.clone(), it.change.clone())))
    {
        let AssetChange { asset, change, is_exact, .. } = found;
        let list = if *is_exact { &mut report.problems } else { &mut report.warnings };
        list.push(format!("{found}; if that was meant, give --expect-change {asset}={change}"));
    }
    let latest = report.corrections.len().saturating_sub(1);
    let judged = report.corrections.iter().enumerate().map(|(index, it)| it.problem(index == latest));
    report.problems.extend(judged.flatten());
    let agrees = |migration: &MigrationAudit| {
        migration.offline_root.is_some() && migration.offline_root == migration.ledger_root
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
    let scratch =
        Folder::beside(snapshot, options.scratch.as_deref(), snapshot.store().disk_bytes() * 5 / 2)?;
    let store = reference::copy(snapshot, &scratch, "chain")?;
    let state = snapshot.state_in(&store, remote.genesis())?;
    let Some(last) = check_headers(state.header(), remote, report)? else {
        let (from, to) = (report.snapshot_height, report.checked_height);
        return Err(Unusable::False(format!(
            "no upgrade was enacted after height {from} and up to height {to}"
        )));
    };
    let meter = Meter::new("replaying", last - state.height(), "blocks");
    let (mut blocks, checked) = (remote.blocks(state.header().clone()), report.checked_height);
    let mut auditor = Auditor::new(state, store, (snapshot, remote), &scratch, report);
    // No header shows a correction, so the blocks are read for as long as there may be one.
    while auditor.height() < last || auditor.height() < checked && auditor.awaits_correction()? {
        let stopped = format!("the node stopped serving blocks at height {}", auditor.height());
        match blocks.next().ok_or(Error::Retry(stopped))? {
            Err(Unusable::Error(Error::Pruned(_))) if auditor.height() >= last => break,
            block => {
                let block = block?;
                auditor.run(&block)?;
                remote.check_term(auditor.state(), block.1.as_ref())?;
            }
        }
        meter.add(1);
    }
    auditor.finish()?;
    for migration in &mut report.migrations {
        if let Some(finish) = migration.headers.first() {
            (migration.headers, migration.seal) = remote.finality(finish, migration.seal.take())?;
        }
    }
    Ok(())
}

/// Checks every link and seal up to the node's tip. Gives the last block that changed the code or
/// worked on a migration.
fn check_headers(start: &Header, remote: &Remote, report: &mut Audit) -> Result<Option<Height>, Unusable> {
    let (mut previous, mut last) = (start.clone(), None);
    let tip = remote.tip()?;
    report.tip_height = tip;
    let meter = Meter::new("checking seals", tip.saturating_sub(start.height), "headers");
    while previous.height < tip {
        let headers = match remote.headers(&previous) {
            // An archive keeps H-1 to F, and need not keep what lies between F and its recent blocks.
            Err(Unusable::Error(Error::Pruned(_)))
                if last.is_some() && !previous.migration.phase.is_open() =>
            {
                break;
            }
            headers => headers?,
        };
        if headers.is_empty() {
            let height = previous.height;
            return Err(Error::Retry(format!("the node stopped serving headers at height {height}")).into());
        }
        for (header, seal) in headers {
            let migrates = header.migration != previous.migration || header.migration.phase.is_open();
            if migrates || header.code_hash != previous.code_hash {
                last = Some(header.height);
            }
            report.seals_checked += u64::from(seal.is_some());
            report.checked_height = header.height;
            previous = header;
        }
        meter.set(previous.height - start.height);
    }
    Ok(last)
}
