//! `genesis generate`, `genesis import` and `export`.

use crate::output::{Output, text};
use std::{io, os::fd::AsFd, path::PathBuf};
use stepwise_offline::{Format, ImportOptions, Recipe};

#[derive(clap::Subcommand)]
pub enum Genesis {
    /// Write synthetic v1 state, with its members' keys in keys/
    Generate {
        #[command(flatten)]
        recipe: Recipe,
        /// A new or empty folder
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Write v1 state from JSON Lines or CSV, in any row order; owners become members
    Import {
        /// The rows; /dev/stdin reads a pipe
        file: PathBuf,
        /// A new or empty folder
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        #[command(flatten)]
        options: ImportOptions,
    },
    /// Write a snapshot's ledger and code as a genesis folder, to found a new chain after a disaster
    FromSnapshot(super::successor::FromSnapshot),
}

#[derive(clap::Args)]
pub struct Export {
    /// A snapshot or genesis folder
    #[arg(long, value_name = "DIR")]
    snapshot: PathBuf,
    /// The default is jsonl; with --json, the rows form one array
    #[arg(long, conflicts_with = "json")]
    format: Option<Format>,
    #[command(flatten)]
    uncorrected: stepwise_offline::Uncorrected,
}

pub fn genesis(command: Genesis, output: Output) -> anyhow::Result<()> {
    let founded = match command {
        Genesis::FromSnapshot(command) => return command.run(output),
        Genesis::Generate { recipe, out } => stepwise_offline::generate(recipe, &out)?,
        Genesis::Import { file, out, options } => stepwise_offline::import(&file, &out, &options)?,
    };
    output.print(&founded, &founded)
}

pub fn export(Export { snapshot, format, uncorrected }: Export, output: Output) -> anyhow::Result<()> {
    let format = format.unwrap_or(if output.json { Format::JsonArray } else { Format::JsonLines });
    let unbuffered = io::stdout().as_fd().try_clone_to_owned()?.into();
    let lacked = stepwise_offline::export_snapshot(&snapshot, format, uncorrected, unbuffered)?;
    if !lacked.is_empty() {
        eprintln!(
            "The rows lack {}. `genesis import` takes them only with --drop.",
            text::plain(&lacked.join("; "))
        );
    }
    Ok(())
}
