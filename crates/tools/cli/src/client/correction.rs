//! `correction`: mending the records that a conversion got wrong.

use super::motion::Draft;
use crate::{
    arguments::{Connection, NodeUrls},
    files::read_code,
    output::{Exit, Output},
};
use anyhow::ensure;
use std::path::PathBuf;
use stepwise_client::{correction::CorrectionFile, governance::Wish};
use stepwise_offline::{CorrectionOptions, Meter, Unheld};
use stepwise_types::{api::Governance, governance::Action};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Compute the calls from the ledger of H-1, and try each on a recent snapshot
    Prepare {
        /// The module whose conversion is right, and which takes the call `correct`
        #[arg(long, value_name = "FILE")]
        code: PathBuf,
        #[command(flatten)]
        options: CorrectionOptions,
        #[command(flatten)]
        nodes: NodeUrls,
    },
    /// Draft a motion to authorize the calls in a file, or to let them go on
    Propose {
        /// The file from `correction prepare`
        file: PathBuf,
        #[command(flatten)]
        unheld: Unheld,
        #[command(flatten)]
        draft: Draft,
    },
    /// Send the authorized calls, and wait until each has run. It needs no key, and is safe to repeat
    Send {
        /// The file from `correction prepare`
        file: PathBuf,
        #[command(flatten)]
        unheld: Unheld,
        #[command(flatten)]
        connection: Connection,
    },
    /// Draft a motion to stop the correction where it is
    Stop(Draft),
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Prepare { code, options, nodes } => {
            let (code, nodes) = (read_code(&code)?, nodes.sources());
            stepwise_offline::discard_on_signals()?;
            let prepare = move || stepwise_offline::prepare_correction(&code, nodes, &options);
            let report = tokio::task::spawn_blocking(prepare).await??;
            output.print(&report, &report)?;
            ensure!(report.passed, Exit::CheckFailed(report.problems.join("; ")));
            Ok(())
        }
        Command::Propose { file, unheld, draft } => {
            let file = CorrectionFile::open(&file)?;
            let choose = |chain: &Governance| {
                file.check_fit(chain.correction.as_ref(), chain.code_hash).map_err(anyhow::Error::msg)?;
                let action = Action::Correct(file.terms);
                Ok(if unheld.without_hold { Wish::Exactly(action) } else { Wish::Held(action, file.seen) })
            };
            draft.wish(output, choose).await
        }
        Command::Send { file, unheld, connection } => {
            let file = CorrectionFile::open(&file)?;
            let meter = Meter::new("correcting", file.terms.calls, "calls");
            let finished = file
                .send(&connection.for_writing()?, !unheld.without_hold, |latest| meter.set(latest.done()))
                .await?;
            drop(meter);
            output.print(&finished, format!("all {} calls of the correction have run", finished.done()))
        }
        Command::Stop(draft) => draft.run(output, |_| Ok(Action::StopCorrection)).await,
    }
}
