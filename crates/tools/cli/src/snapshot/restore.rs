//! `snapshot restore`.

use super::status::{Folder, Summary};
use crate::output::Output;
use std::path::PathBuf;
use stepwise_home::Home;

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
        stepwise_admin::snapshot::restore(&home, &snapshot, self.discard_newer)?;
        let summary = Summary::of(&snapshot);
        output.print(&summary, format_args!("{summary}\nRestored into {}.", self.home.display()))
    }
}
