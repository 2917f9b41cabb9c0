//! `snapshot balances`.

use crate::output::Output;
use anyhow::Context;
use std::{
    io::{self, BufWriter, Write},
    path::PathBuf,
};
use stepwise_chain::Snapshot;
use stepwise_types::{PublicKey, api::Balances};

#[derive(clap::Args)]
pub struct AllBalances {
    /// A snapshot or genesis folder
    dir: PathBuf,
    /// Only the accounts of this member
    #[arg(long, value_name = "KEY")]
    owner: Option<PublicKey>,
}

impl AllBalances {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        anyhow::ensure!(!output.json, "it prints one JSON document for each account, so leave --json out");
        let snapshot = Snapshot::open(&self.dir, Default::default())?;
        let (state, mut out) = (snapshot.state(), BufWriter::new(io::stdout().lock()));
        let (mut owners, hash) = (state.owners()?, state.header().hash());
        snapshot.check(&|_| ())?;
        state.balances(|account, totals| {
            if self.owner.is_none() || owners.of(account)? == self.owner {
                let totals = totals.with_context(|| {
                    format!("account {account:?} waits for a repair; use a later snapshot")
                })?;
                let balances = Balances::new(account, state.height(), hash, totals);
                // It names the filter, so that a mirror can tell which feed continues these balances.
                serde_json::to_writer(&mut out, &Balances { owner: self.owner, ..balances })?;
                writeln!(out)?;
            }
            anyhow::Ok(())
        })?;
        Ok(out.flush()?)
    }
}
