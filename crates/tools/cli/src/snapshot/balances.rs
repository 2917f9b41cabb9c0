//! `snapshot balances`.

use crate::output::Output;
use std::{io, os::fd::AsFd, path::PathBuf};
use stepwise_chain::Snapshot;
use stepwise_offline::{Uncorrected, export_balances};
use stepwise_types::PublicKey;

#[derive(clap::Args)]
pub struct AllBalances {
    /// A snapshot or genesis folder
    dir: PathBuf,
    /// Only the accounts of this member
    #[arg(long, value_name = "KEY")]
    owner: Option<PublicKey>,
    #[command(flatten)]
    uncorrected: Uncorrected,
}

impl AllBalances {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        anyhow::ensure!(!output.json, "it prints one JSON document for each account, so leave --json out");
        let snapshot = Snapshot::open(&self.dir, Default::default())?;
        snapshot.check(&|_| ())?;
        Ok(export_balances(
            snapshot.state(),
            self.owner,
            self.uncorrected,
            io::stdout().as_fd().try_clone_to_owned()?.into(),
        )?)
    }
}
