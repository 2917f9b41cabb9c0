//! Commands on an archive of the history.

use crate::output::Output;
use std::time::{Duration, UNIX_EPOCH};
use stepwise_chain::CheckedArchive;
use stepwise_types::{Hash, Height};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check every file of an archive against the validators' seals, and that no block is missing
    Check {
        /// A folder, or s3://BUCKET/PREFIX
        location: String,
        /// The chain that it must be of, from a source that you trust
        #[arg(long, value_name = "HASH")]
        chain_id: Hash,
        /// The first block that it must hold [default: the first that it ever held]
        #[arg(long, value_name = "HEIGHT")]
        from: Option<Height>,
        /// The last block that it must hold [default: the last that it holds now]
        #[arg(long, value_name = "HEIGHT")]
        until: Option<Height>,
    },
}

pub fn run(
    Command::Check { location, chain_id, from, until }: Command,
    output: Output,
) -> anyhow::Result<()> {
    anyhow::ensure!(until.is_none_or(|until| from.unwrap_or(1) <= until), "--until is below the first block");
    let archive = stepwise_admin::archive::open(&location)?;
    let checked = stepwise_admin::archive::check(&archive, chain_id, (from, until))?;
    let CheckedArchive { first_height, last_height, last_hash, files, .. } = &checked;
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(checked.last_time_ms));
    let text = format!(
        "Blocks {first_height} to {last_height} are whole and final, in {files} files.\nThe last is {last_hash}, of {time}."
    );
    output.print(&checked, text)
}
