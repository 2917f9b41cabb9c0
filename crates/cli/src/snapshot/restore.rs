//! `snapshot restore`.

use super::status::{Folder, Summary};
use crate::output::Output;
use anyhow::{Context, bail};
use std::path::PathBuf;
use stepwise_chain::{Data, Error};
use stepwise_engine::Runtimes;
use stepwise_home::Home;
use stepwise_offline::Meter;

#[derive(clap::Args)]
pub struct Restore {
    #[command(flatten)]
    folder: Folder,
    /// The node's home. Its keys, settings, vote record and archives stay as they are
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// Replace the node's data even if it is newer than the snapshot, or too damaged to tell
    #[arg(long)]
    discard_newer: bool,
}

impl Restore {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let home = Home::open(&self.home)?;
        let _lock = home.lock()?;
        // Before the node's own data is given up.
        let snapshot = self.folder.open_checked()?;
        snapshot.check_restores(home.genesis())?;

        let storage = home.storage()?;
        let open = || {
            Data::open(storage.disks.clone(), home.genesis(), Runtimes::default(), storage.options.clone())
        };
        let data = match open() {
            Err(Error::Damaged(_)) if self.discard_newer => Data::reset(&storage.disks).and_then(|()| open()),
            Err(Error::Damaged(reason)) => {
                bail!("the node's data is damaged ({reason}): --discard-newer replaces it")
            }
            opened => opened,
        }?;
        let hint = "nothing was restored (--discard-newer lets a node go back)";
        let meter = Meter::copying(snapshot.store().disk_bytes(), vec![self.home.join("state")]);
        match data.restore(&snapshot, self.discard_newer) {
            refused @ Err(Error::Refused(_)) => refused.context(hint)?,
            restored => restored?,
        };
        drop(meter);
        // Otherwise the next start would stay halted, or drop the state.
        stepwise_node::remove_record(&*home.storage()?.home)?;
        let summary = Summary::of(&snapshot);
        output.print(&summary, format_args!("{summary}\nRestored into {}.", self.home.display()))
    }
}
