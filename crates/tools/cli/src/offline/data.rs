//! `genesis generate`, `genesis import` and `export`.

use crate::{
    files::read_code,
    output::{Output, text},
};
use std::{io, os::fd::AsFd, path::PathBuf};
use stepwise_offline::{Format, ImportOptions, MARROW_V1, Map, Recipe};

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
    /// Write a first state from JSON Lines or CSV, in any row order; owners become members
    Import {
        /// The rows; /dev/stdin reads a pipe
        file: PathBuf,
        /// A new or empty folder
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// The module that the chain starts with. The rows are those that it exports [default: marrow-v1]
        #[arg(long, value_name = "MODULE")]
        code: Option<PathBuf>,
        /// A TOML file that maps a spreadsheet's columns, decimal amounts and owners' names to those rows
        #[arg(long, value_name = "FILE")]
        map: Option<PathBuf>,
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
        Genesis::Import { file, out, code: None, map: None, options } => {
            stepwise_offline::import(&file, &out, &options)?
        }
        Genesis::Import { file, out, code, map, options } => {
            let code = code.as_deref().map_or_else(|| Ok(MARROW_V1.to_vec()), read_code)?;
            let map = map.as_deref().map(Map::read).transpose()?.unwrap_or_default();
            let imported = stepwise_offline::import_for((&code, &map), &file, &out, &options)?;
            return output.print(&imported, &imported);
        }
    };
    output.print(&founded, &founded)
}

pub fn export(Export { snapshot, format, uncorrected }: Export, output: Output) -> anyhow::Result<()> {
    let format = format.unwrap_or(if output.json { Format::JsonArray } else { Format::JsonLines });
    let unbuffered = io::stdout().as_fd().try_clone_to_owned()?.into();
    let lacked = stepwise_offline::export_snapshot(&snapshot, format, uncorrected, unbuffered)?;
    if !lacked.is_empty() {
        eprintln!(
            "The rows lack {}. `genesis import` refuses them until you allow that.",
            text::plain(&lacked.join("; "))
        );
    }
    Ok(())
}
