//! `recover`: lets a chain whose vote records are lost go on under its own id.

use crate::{
    arguments::NodeUrls,
    files::write_json,
    output::{Exit, Output},
};
use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use serde_json::json;
use std::path::{Path, PathBuf};
use stepwise_client::{files::read_text, keys};
use stepwise_consensus::{Recovery, RecoveryFile};
use stepwise_types::{Hash, api::MAX_RECOVERY_BYTES};

const LOSS: &str =
    "too few vote records are intact to rule out that later blocks were final, so payments may be lost";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Ask the nodes where the chain ended, and write that for the operators to sign
    Draft {
        #[command(flatten)]
        nodes: NodeUrls,
        /// The chain, from your own records
        #[arg(long)]
        chain_id: Hash,
        /// The new file
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Go on even if final payments may be lost
        #[arg(long)]
        accept_loss: bool,
    },
    /// Sign a draft as an operator. No node is contacted
    Sign {
        /// The draft
        file: PathBuf,
        /// An operator's key file, or a folder of them
        #[arg(long, visible_alias = "keys", value_name = "PATH")]
        key: PathBuf,
        /// The new file, with your signature added
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Sign even that final payments may be lost
        #[arg(long)]
        accept_loss: bool,
    },
    /// Give the nodes a recovery that more than two-thirds of the operators have signed
    Apply {
        /// Signed copies of one draft
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        nodes: NodeUrls,
    },
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    let (file, out, accept_loss) = match command {
        Command::Draft { nodes, chain_id, out, accept_loss } => {
            (draft(&nodes, chain_id).await?, out, accept_loss)
        }
        Command::Sign { file, key, out, accept_loss } => {
            let mut file = read(&file)?;
            for key in keys::read(&key)? {
                ensure!(file.operators.contains(&key.public()), "{} is not an operator's key", key.public());
                file.signed.approve(&key);
            }
            (file, out, accept_loss)
        }
        Command::Apply { files, nodes } => return print(&apply(&files, &nodes).await?, output),
    };
    let refusal = format!("{LOSS}. Bring back more of the old disks, or give --accept-loss");
    ensure!(accept_loss || !file.signed.recovery.may_lose_payments, Exit::CheckFailed(refusal));
    write_json(&out, &file)?;
    print(&file, output)
}

fn read(path: &Path) -> Result<RecoveryFile> {
    serde_json::from_str(&read_text(path, MAX_RECOVERY_BYTES)?)
        .with_context(|| format!("{} is not a recovery", path.display()))
}

/// A node that is named must answer, since it may be the only one that holds the last block.
async fn draft(nodes: &NodeUrls, chain_id: Hash) -> Result<RecoveryFile> {
    let testimonies = join_all(nodes.clients.iter().map(|client| client.testimony())).await;
    let testimonies = testimonies.into_iter().collect::<Result<Vec<_>, _>>()?;
    for (client, testimony) in nodes.clients.iter().zip(&testimonies) {
        let record = if testimony.is_intact { "an intact" } else { "no intact" };
        eprintln!("{} holds block {}, and {record} vote record", client.url(), testimony.last.height);
        ensure!(testimony.chain_id == chain_id, "{} is on chain {}", client.url(), testimony.chain_id);
    }
    Ok(RecoveryFile::draft(&testimonies).map_err(|error| Exit::CheckFailed(error.to_string()))?)
}

async fn apply(files: &[PathBuf], nodes: &NodeUrls) -> Result<RecoveryFile> {
    let mut file = read(&files[0])?;
    for path in &files[1..] {
        let other = read(path)?.signed;
        ensure!(other.recovery == file.signed.recovery, "{} is of another draft", path.display());
        file.signed.approvals.extend(other.approvals);
    }
    file.signed.approvals.sort();
    file.signed.approvals.dedup();
    let missing = file.signed.missing(&file.operators);
    ensure!(missing == 0, Exit::CheckFailed(format!("{missing} more operators must sign it")));
    let verdicts = join_all(nodes.clients.iter().map(|client| client.recover(&file))).await;
    verdicts.into_iter().collect::<Result<(), _>>()?;
    Ok(file)
}

fn print(file: &RecoveryFile, output: Output) -> Result<()> {
    let (recovery, missing) = (&file.signed.recovery, file.signed.missing(&file.operators));
    let Recovery { chain_id, last, kept, may_lose_payments, .. } = recovery;
    let text = format!(
        "recovery     {}\nchain        {chain_id}\nlast final   block {} with root {}\nalso kept    {} later blocks\n\
         payments     {}\nto sign      {missing} more operators",
        recovery.hash(),
        last.height,
        last.state_root(),
        kept.len(),
        if *may_lose_payments { LOSS } else { "no final one is lost" },
    );
    let facts = json!({
        "hash": recovery.hash(), "height": last.height, "kept": kept.len(),
        "may_lose_payments": may_lose_payments, "missing_approvals": missing,
    });
    output.print(&facts, text)
}
