//! Checks an archive of the history, and brings a restored node up to its end.

use crate::{
    Exit,
    snapshot::{persevere, storage_as_last_run, unusable_data},
};
use anyhow::{Context, Result, bail};
use std::path::Path;
use stepwise_chain::{CheckedArchive, Data, Error, History, HistoryArchive, Peers};
use stepwise_home::Home;
use stepwise_host::Host;
use stepwise_offline::Meter;
use stepwise_state::Range;
use stepwise_types::{Hash, Header, Height};

/// The archive in a folder, or at `s3://BUCKET/PREFIX`.
pub fn open(location: &str) -> Result<HistoryArchive> {
    Ok(HistoryArchive::new(stepwise_objects::open(location, Path::new(""))?))
}

/// The same location for a node, which has another working folder than the command that is given it.
pub fn absolute(location: &str) -> std::io::Result<String> {
    match location.contains("://") {
        true => Ok(location.to_owned()),
        false => Ok(std::path::absolute(location)?.display().to_string()),
    }
}

/// [`HistoryArchive::check`], with a meter. A gap or a bad file is a failed check.
pub fn check(
    archive: &HistoryArchive,
    chain_id: Hash,
    heights: (Option<Height>, Option<Height>),
) -> Result<CheckedArchive> {
    metered(|progress| archive.check(chain_id, heights, progress))
}

/// The same for [`HistoryArchive::check_after`].
pub fn check_after(
    archive: &HistoryArchive,
    chain_id: Hash,
    last: &Header,
) -> Result<Option<CheckedArchive>> {
    metered(|progress| archive.check_after(chain_id, last, progress))
}

fn metered<T>(check: impl FnOnce(&dyn Fn(usize, usize)) -> Result<T, Error>) -> Result<T> {
    let meter = Meter::new("checking the archive", 0, "files");
    let progress = |done: usize, total: usize| {
        meter.set_total(total as u64);
        meter.set(done as u64);
    };
    check(&progress).map_err(as_failed_check)
}

/// The same for [`HistoryArchive::check_end`].
pub fn check_end(archive: &HistoryArchive) -> Result<()> {
    archive.check_end().map_err(as_failed_check)
}

/// The same for [`HistoryArchive::check_fits`], with the handovers that a restore leaves in `home`.
pub fn check_fits(archive: &HistoryArchive, home: &Home) -> Result<()> {
    let handovers = match home.storage()?.disks.handovers() {
        Err(Error::Damaged(_)) => Vec::new(),
        read => read?,
    };
    archive.check_fits(home.genesis().chain_id(), &handovers).map_err(as_failed_check)
}

fn as_failed_check(error: Error) -> anyhow::Error {
    match error {
        Error::Damaged(reason) => Exit::CheckFailed(reason).into(),
        error => error.into(),
    }
}

/// The data of a locked home, if it stands at one of the `checked` blocks, as after an interrupted [`replay`]. It
/// takes the place of a checked snapshot, so all of its state is read, and damage is an error.
pub fn begun_replay(archive: &HistoryArchive, checked: &CheckedArchive, home: &Home) -> Result<Option<Data>> {
    let storage = storage_as_last_run(home)?;
    if stepwise_node::recorded_halt(&*storage.home).is_some() {
        return Ok(None);
    }
    let Ok(data) = Data::open(storage.disks, home.genesis(), storage.runtimes, storage.options) else {
        return Ok(None);
    };
    let heights = checked.first_height..=checked.last_height;
    let Some(state) = data.state().filter(|it| heights.contains(&it.height())) else { return Ok(None) };
    let archived = check(archive, checked.chain_id, (Some(state.height()), Some(state.height())))?;
    if archived.last_hash != state.header().hash() {
        return Ok(None);
    }
    let meter = Meter::of_bytes(
        "checking the node's state",
        Range::ALL.iter().map(|it| state.tree().totals(*it).bytes).sum(),
    );
    state.tree().check(&|bytes| meter.add(bytes)).map_err(|fault| unusable_data(fault.into()))?;
    let history = data.history();
    for height in checked.first_height..=state.height() {
        history.block(height).and(history.receipts(height)).map_err(unusable_data)?;
    }
    Ok(Some(data))
}

/// The last `checked` block, if the operator `named` its hash or the locked `home` holds it. It then needs no headers up
/// to a later change of validators.
pub fn trusted_end(checked: &CheckedArchive, home: &Home, named: Option<Hash>) -> Result<Option<Header>> {
    let CheckedArchive { last, last_hash, last_height, .. } = checked;
    if named.is_some_and(|named| named != *last_hash) {
        bail!(Exit::CheckFailed(format!(
            "nothing was restored: the archive's last block, {last_height}, is {last_hash}"
        )));
    }
    let own = History::open_read_only(home.storage()?.disks.history).and_then(|it| it.header(*last_height));
    Ok((named.is_some() || own.is_ok_and(|own| own.as_ref() == Some(last))).then(|| last.clone()))
}

/// Runs the archive's blocks, which were `checked`, on the data of a stopped node. Then it checks and runs those that
/// came since, as the node's own do when it is restored. Gives those that were checked and could be proven.
pub async fn replay(
    archive: &HistoryArchive,
    mut checked: Option<CheckedArchive>,
    data: &Data,
) -> Result<Option<CheckedArchive>> {
    let reached = || anyhow::Ok(data.state().context("the node has no state")?.header().clone());
    if let Some(checked) = &checked {
        run_blocks(archive, checked.last_height, data).await?;
    }
    if let Some(further) = check_after(archive, data.genesis().chain_id(), &reached()?)? {
        run_blocks(archive, further.last_height, data).await?;
        let (first_height, files) =
            checked.map_or((further.first_height, 0), |it| (it.first_height, it.files));
        checked = Some(CheckedArchive { first_height, files: files + further.files, ..further });
    }
    let last = reached()?;
    let Some(all) = checked.take_if(|it| it.last_height > last.height) else { return Ok(checked) };
    eprintln!(
        "The archive's blocks {} to {} were not run. It ends before a change of validators, so only the seals of former \
         ones support them. The node fetches them from its peers. If none has them, give --last-hash from your own records.",
        last.height + 1,
        all.last_height
    );
    let (last_height, last_hash, last_time_ms) = (last.height, last.hash(), last.time_ms);
    Ok((all.first_height <= last_height).then_some(CheckedArchive {
        last_height,
        last_hash,
        last_time_ms,
        last,
        ..all
    }))
}

async fn run_blocks(archive: &HistoryArchive, last: Height, data: &Data) -> Result<()> {
    let peers = Peers::new(Host::current(), data.genesis(), vec![archive.source(Host::current())])?;
    let meter = Meter::replaying(last.saturating_sub(data.state().map_or(0, |it| it.height())));
    persevere(async || peers.replay(data, &|_| meter.add(1)).await).await?;
    Ok(())
}
