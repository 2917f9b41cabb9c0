//! `snapshot restore`.

use super::status::{Folder, Summary};
use crate::output::Output;
use anyhow::{Context, bail, ensure};
use std::{
    fs, io,
    path::{Path, PathBuf},
};
use stepwise_chain::{Data, Error};
use stepwise_engine::Runtimes;
use stepwise_home::Home;
use stepwise_offline::Meter;
use stepwise_state::{Disk, OsDisk};

#[derive(clap::Args)]
pub struct Restore {
    #[command(flatten)]
    folder: Folder,
    /// The node's home. Its keys, settings, vote record and archives stay as they are
    #[arg(long, value_name = "DIR")]
    home: PathBuf,
    /// Replace the node's data even if it has final blocks that the snapshot lacks, or is too damaged to tell
    #[arg(long)]
    discard_newer: bool,
}

impl Restore {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let home = Home::open(&self.home)?;
        let _lock = home.lock_as_owner()?;
        // Before the node's own data is given up.
        let snapshot = self.folder.open_checked()?;
        snapshot.check_restores(home.genesis())?;

        let storage = home.storage()?;
        let has_met_fork = stepwise_node::recorded_halt(&*storage.home).is_some_and(|halt| halt.is_fork());
        ensure!(
            self.discard_newer || !has_met_fork,
            "nothing was restored: the node has halted on two histories, and may hold the only copy of final \
             payments. Follow docs/disaster-recovery.md (--discard-newer gives them up)"
        );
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
        let hint = "nothing was restored (--discard-newer lets a node give up final blocks)";
        if !self.discard_newer && !data.is_continued_by(&snapshot).context(hint)? {
            let held = data.history().last().unwrap_or(0);
            let history = self.home.join("history");
            let aside = history.join(format!("until-{held}"));
            link_files(&history, &aside).with_context(|| format!("cannot make {}", aside.display()))?;
            eprintln!(
                "The snapshot is too far ahead to show that its chain has the node's block {held}. So the node's \
                 blocks stay in {}. Remove that unless the chain has forked.",
                aside.display()
            );
        }
        let meter = Meter::copying(snapshot.store().disk_bytes(), vec![self.home.join("state")]);
        data.restore(&snapshot, self.discard_newer)?;
        drop(meter);
        // Otherwise the next start would stay halted, or drop the state.
        stepwise_node::remove_record(&*home.storage()?.home)?;
        let summary = Summary::of(&snapshot);
        output.print(&summary, format_args!("{summary}\nRestored into {}.", self.home.display()))
    }
}

/// Gives each file of a folder a second name in another, durably. It takes no room, and can be repeated.
fn link_files(from: &Path, to: &Path) -> io::Result<()> {
    let (source, target) = (OsDisk::new(from), OsDisk::create_folder(to)?);
    let linked = target.list()?;
    for name in source.list()?.iter().filter(|name| !linked.contains(name)) {
        fs::hard_link(from.join(name), to.join(name))?;
    }
    target.sync()?;
    source.sync()
}
