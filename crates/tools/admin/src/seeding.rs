//! Gives new homes their first state.

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use std::path::Path;
use stepwise_chain::Snapshot;
use stepwise_engine::Runtimes;
use stepwise_home::Home;

/// Gives each home a snapshot's state, and shows the progress. A single home may share its files. Several get a copy each,
/// since damage to one file must not reach a quorum.
pub fn seed(homes: &[&Home], snapshot: &Snapshot) -> Result<()> {
    // A later snapshot is checked as it is restored. Damage in the first state would be on every node, with no cure.
    if !homes.is_empty() && snapshot.state().height() == 0 {
        check_genesis(snapshot)?;
    }
    let copied = (homes.len() > 1)
        .then(|| Snapshot::open(snapshot.dir(), Runtimes::default()))
        .transpose()?
        .map(Snapshot::for_copies);
    let snapshot = copied.as_ref().unwrap_or(snapshot);
    let folders = homes.iter().map(|home| home.dir().to_owned()).collect();
    let _meter = stepwise_offline::Meter::copying(snapshot.store().disk_bytes(), folders);
    Ok(homes.par_iter().try_for_each(|home| home.seed(snapshot))?)
}

/// Reads every page, since the ledger root that operators compare is only the folder's claim.
pub fn check_genesis(snapshot: &Snapshot) -> Result<()> {
    let meter = stepwise_offline::Meter::of_bytes("checking the state", snapshot.store().live_bytes());
    snapshot.check(&|bytes| meter.add(bytes)).context("the genesis folder cannot be used")
}

/// Opens a folder that a network can be founded on.
pub fn open_genesis(dir: &Path) -> Result<Snapshot> {
    let snapshot = Snapshot::open(dir, Runtimes::default())?;
    let height = snapshot.state().height();
    ensure!(
        height == 0,
        "{} is a snapshot at height {height}: `stepwise genesis from-snapshot` makes a genesis folder of it",
        dir.display()
    );
    Ok(snapshot)
}
