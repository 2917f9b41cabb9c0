//! `recover`: lets a chain whose vote records are lost go on under its own id.

use crate::{arguments::NodeUrls, files::write_json, output::Output};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::path::{Path, PathBuf};
use stepwise_admin::recovery;
use stepwise_client::{Signer, files::read_text};
use stepwise_trust::{Loss, Recovery, RecoveryFile};
use stepwise_types::{Hash, api::MAX_RECOVERY_BYTES};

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
    let (file, out) = match command {
        Command::Draft { nodes, chain_id, out, accept_loss } => {
            (recovery::draft(&nodes.clients, chain_id, accept_loss).await?, out)
        }
        Command::Sign { file, key, out, accept_loss } => {
            let mut file = read(&file)?;
            recovery::sign(&mut file, &Signer::read(&key)?, accept_loss)?;
            (file, out)
        }
        Command::Apply { files, nodes } => {
            let mut file = read(&files[0])?;
            for path in &files[1..] {
                ensure!(file.merge(read(path)?), "{} is of another draft", path.display());
            }
            recovery::apply(&file, &nodes.clients).await?;
            return print(&file, output);
        }
    };
    write_json(&out, &file)?;
    print(&file, output)
}

fn read(path: &Path) -> Result<RecoveryFile> {
    let file: RecoveryFile = serde_json::from_str(&read_text(path, MAX_RECOVERY_BYTES)?)
        .with_context(|| format!("{} is not a recovery", path.display()))?;
    file.basis().with_context(|| path.display().to_string())?;
    Ok(file)
}

fn print(file: &RecoveryFile, output: Output) -> Result<()> {
    let (recovery, missing) = (&file.signed.recovery, file.missing());
    let Recovery { chain_id, last, kept, .. } = recovery;
    let (draft, loss) = (file.basis()?.hash(recovery), file.loss());
    let text = format!(
        "recovery     {}\ndraft        {draft}\nchain        {chain_id}\nlast final   block {} with root {}\n\
         also kept    {} later blocks\npayments     {}\nto sign      {missing} more operators",
        recovery.hash(),
        last.height,
        last.state_root(),
        kept.len(),
        file.verdict(),
    );
    let facts = json!({
        "hash": recovery.hash(), "draft": draft, "height": last.height, "kept": kept.len(),
        "loss": file.verdict().name(), "may_lose_payments": file.verdict().may_lose_payments(),
        "missing_approvals": missing,
        "lost_through": loss.filter(Loss::is_certain).map(|loss| loss.known_height),
    });
    output.print(&facts, text)
}
