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
use stepwise_offline::{CorrectionOptions, Meter};
use stepwise_types::{api::Governance, governance::Action};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Draft a motion to list the records that calls write, so that payments go on during the correction
    Begin(Draft),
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
        draft: Draft,
    },
    /// Send the authorized calls, and wait until each has run. It needs no key, and is safe to repeat
    Send {
        /// The file from `correction prepare`
        file: PathBuf,
        #[command(flatten)]
        connection: Connection,
    },
    /// Draft a motion to stop the correction where it is
    Stop(Draft),
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Begin(draft) => draft.run(output, |_| Ok(Action::BeginCorrection)).await,
        Command::Prepare { code, options, nodes } => {
            let (code, nodes) = (read_code(&code)?, nodes.sources());
            stepwise_offline::discard_on_signals()?;
            let prepare = move || stepwise_offline::prepare_correction(&code, nodes, &options);
            let report = tokio::task::spawn_blocking(prepare).await??;
            output.print(&report, &report)?;
            ensure!(report.passed, Exit::CheckFailed(report.problems.join("; ")));
            Ok(())
        }
        Command::Propose { file, draft } => {
            let file = CorrectionFile::open(&file)?;
            let choose = |chain: &Governance| {
                file.check_fit(chain.correction.as_ref(), chain.code_hash).map_err(anyhow::Error::msg)?;
                Ok(Wish::Held(Action::Correct(file.terms), file.seen))
            };
            draft.wish(output, choose).await
        }
        Command::Send { file, connection } => {
            let file = CorrectionFile::open(&file)?;
            let meter = Meter::new("correcting", file.terms.calls, "calls");
            let finished = file.send(&connection.for_writing()?, |latest| meter.set(latest.done())).await?;
            drop(meter);
            output.print(&finished, format!("all {} calls of the correction have run", finished.done()))
        }
        Command::Stop(draft) => draft.run(output, |_| Ok(Action::StopCorrection)).await,
    }
}
