//! `snapshot restore`.

use super::status::{Folder, Summary};
use crate::output::Output;
use std::path::PathBuf;
use stepwise_admin::archive;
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
    /// Then run every later block of the archive in this folder or at s3://BUCKET/PREFIX
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
}

#[derive(serde::Serialize)]
struct Restored {
    #[serde(flatten)]
    summary: Summary,
    #[serde(skip_serializing_if = "Option::is_none")]
    archive: Option<stepwise_chain::CheckedArchive>,
}

impl Restore {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let home = Home::open(&self.home)?;
        let _lock = home.lock_as_owner()?;
        // Before the node's own data is given up.
        let snapshot = self.folder.open_checked()?;
        let archive = self.archive.as_deref().map(archive::open).transpose()?;
        let (chain_id, next) = (home.genesis().chain_id(), snapshot.state().height() + 1);
        let checked =
            archive.as_ref().map(|it| archive::check(it, chain_id, (Some(next), None))).transpose()?;
        let data = stepwise_admin::snapshot::restore(&home, &snapshot, self.discard_newer)?;
        let summary = Summary::of(&snapshot);
        let mut text = format!("{summary}\nRestored into {}.", self.home.display());
        if let Some((archive, checked)) = archive.as_ref().zip(checked.as_ref()) {
            let last = archive::replay(archive, checked, &data).await?;
            text += &format!("\nRan the archive's blocks {next} to {}.", last.height);
        }
        output.print(&Restored { summary, archive: checked }, text)
    }
}
