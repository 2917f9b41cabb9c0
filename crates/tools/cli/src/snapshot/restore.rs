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
    /// Share a large state's files by hard links, which takes no room. One bad sector then damages the snapshot too
    #[arg(long)]
    link: bool,
    /// Then run every later block of the archive in this folder or at s3://BUCKET/PREFIX
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
    /// The hash of that archive's last block, from your own records. It proves the blocks of validators that left later
    #[arg(long, value_name = "HASH", requires = "archive")]
    last_hash: Option<stepwise_types::Hash>,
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
        let snapshot = if self.link { snapshot.for_links() } else { snapshot.for_copies() };
        let archive = self.archive.as_deref().map(archive::open).transpose()?;
        let (chain_id, next) = (home.genesis().chain_id(), snapshot.state().height() + 1);
        let mut checked = archive
            .as_ref()
            .map(|it| archive::check_after(it, chain_id, snapshot.state().header()))
            .transpose()?
            .flatten();
        if let Some(archive) = archive.as_ref().filter(|_| checked.is_some()) {
            archive::check_fits(archive, &home)?;
        }
        let end = checked.as_ref().map_or(Ok(None), |it| archive::trusted_end(it, &home, self.last_hash))?;
        let begun = match archive.as_ref().zip(checked.as_ref()).filter(|_| !self.discard_newer) {
            Some((archive, checked)) => archive::begun_replay(archive, checked, &home)?,
            None => None,
        };
        let (summary, dir) = (Summary::of(&snapshot), self.home.display());
        let kept = begun.as_ref().and_then(|data| data.state()).map(|state| state.height());
        let mut text = match kept {
            Some(height) => format!("{summary}\nKept the sound data in {dir}, which was at block {height}."),
            None => format!("{summary}\nRestored into {dir}."),
        };
        let restore = || stepwise_admin::snapshot::restore(&home, &snapshot, self.discard_newer);
        let data = begun.map_or_else(restore, Ok)?;
        if let Some(archive) = &archive {
            end.into_iter().for_each(|end| data.lead_to(end));
            checked = archive::replay(archive, checked, &data).await?;
            let first = kept.map_or(next, |height| height + 1);
            text += &match checked.as_ref().map(|it| it.last_height).filter(|last| first <= *last) {
                Some(last) => format!("\nRan the archive's blocks {first} to {last}."),
                None => "\nThe archive has no later block that can be run.".to_owned(),
            };
        }
        output.print(&Restored { summary, archive: checked }, text)
    }
}
