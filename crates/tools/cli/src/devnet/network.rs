//! `stepwise devnet`.

use crate::{arguments::CeilingOptions, files::read_code, output::Output};
use anyhow::{Context, Result};
use serde_json::json;
use std::{
    env,
    path::{Path, PathBuf},
};
use stepwise_admin::upgrade::confirmation;
use stepwise_lab::network::{Devnet, Plan};
use stepwise_offline::MARROW_V2;
use stepwise_types::governance::{Action, Mode};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a devnet, or resume a stopped one, and return when every node is ready
    Up {
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        plan: Plan,
        /// Say that the homes are their validators' latest, which is needed after this machine has rebooted
        #[arg(long)]
        vouch: bool,
    },
    /// Stop the nodes, and keep their data
    Down(Folder),
    /// Authorize a runtime for a height about 10 blocks ahead, upload it, and wait until validators are ready or object
    Upgrade {
        #[command(flatten)]
        folder: Folder,
        /// The module [default: the built-in marrow-v2]
        #[arg(long, value_name = "FILE")]
        code: Option<PathBuf>,
        #[command(flatten)]
        ceiling: CeilingOptions,
        /// Have validators report ready even if the module fails their trial on real items
        #[arg(long)]
        skip_trial: bool,
        /// Keep a way back until `devnet confirm`
        #[arg(long)]
        provisional: bool,
    },
    /// Undo the provisional upgrade at a height about 10 blocks ahead
    Return {
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        ceiling: CeilingOptions,
    },
    /// Make the provisional upgrade final
    Confirm(Folder),
    /// Replace a validator, by a motion, with one that has new keys, a new address and an empty disk
    Replace {
        #[command(flatten)]
        folder: Folder,
        /// Its place in devnet.json, from 0
        #[arg(long, value_name = "I")]
        node: usize,
    },
    /// Let a chain that has lost more than a third of its disks go on under its own id
    Recover {
        #[command(flatten)]
        folder: Folder,
        /// Go on though too few vote records are left to show that no final payment is lost
        #[arg(long)]
        accept_loss: bool,
    },
    /// Run a call with the operators' authority, such as adding a currency
    Call {
        #[command(flatten)]
        folder: Folder,
        /// The call, as JSON
        call: String,
    },
    /// Stop the sweep. Payments and conversion on access go on
    Pause(Folder),
    /// Let the sweep go on
    Resume(Folder),
    /// Replace the migration's ceiling. With no option, it runs at full speed
    Pace {
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        ceiling: CeilingOptions,
    },
}

#[derive(clap::Args)]
pub struct Folder {
    /// The devnet's folder
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    let (folder, action, done) = match command {
        Command::Up { folder, plan, vouch } => return up(&folder.dir, plan, vouch, output).await,
        Command::Down(folder) => {
            let stopped = Devnet::open(&folder.dir)?.stop()?;
            return output.print(&json!({ "stopped": stopped }), format_args!("Stopped {stopped} nodes."));
        }
        Command::Upgrade { folder, code, ceiling, skip_trial, provisional } => {
            let code = code.as_deref().map_or(Ok(MARROW_V2.to_vec()), read_code)?;
            let devnet = Devnet::open(&folder.dir)?;
            let terms = devnet
                .upgrade(&devnet.connect()?, &code, ceiling.get(), skip_trial, Mode::forward(provisional))
                .await?;
            let text =
                format!("Authorized and uploaded {}. It starts at height {}.", terms.code_hash, terms.height);
            return output.print(&terms, text);
        }
        Command::Return { folder, ceiling } => {
            let terms = Devnet::open(&folder.dir)?.go_back(ceiling.get()).await?;
            let text = format!(
                "Authorized the return to {}. It starts at height {}.",
                terms.code_hash, terms.height
            );
            return output.print(&terms, text);
        }
        Command::Confirm(folder) => {
            let action = confirmation(&Devnet::open(&folder.dir)?.governance().await?)?;
            (folder, action, "The upgrade is confirmed")
        }
        Command::Replace { folder, node } => {
            let mut devnet = Devnet::open(&folder.dir)?;
            let height = devnet.replace(node, &env::current_exe()?).await?;
            let new = &devnet.nodes[node];
            let text = format!("Node {node} is at {} since height {height}.", new.api);
            return output.print(&json!({ "height": height, "node": new }), text);
        }
        Command::Recover { folder, accept_loss } => {
            let file = Devnet::open(&folder.dir)?.recover(&env::current_exe()?, accept_loss).await?;
            let text = file.as_ref().map_or("The chain needed no recovery.".to_owned(), |file| {
                let loss = file.loss().map(|loss| format!("\nThe operators signed that {loss}."));
                format!(
                    "The chain goes on from block {}.{}",
                    file.signed.recovery.end(),
                    loss.unwrap_or_default()
                )
            });
            let recovery = file.map(|file| file.signed.recovery);
            return output.print(&json!({ "recovery": recovery }), text);
        }
        Command::Call { folder, call } => {
            serde_json::from_str::<serde_json::Value>(&call).context("the call is not JSON")?;
            (folder, Action::Call(call), "The call ran")
        }
        Command::Pause(folder) => (folder, Action::Pause, "Paused"),
        Command::Resume(folder) => (folder, Action::Resume, "Resumed"),
        Command::Pace { folder, ceiling } => (folder, Action::Pace(ceiling.get()), "The ceiling changed"),
    };
    let height = Devnet::open(&folder.dir)?.decide(action).await?.height;
    output.print(&json!({ "height": height }), format_args!("{done} at height {height}."))
}

async fn up(dir: &Path, plan: Plan, vouch: bool, output: Output) -> Result<()> {
    let mut devnet = Devnet::open_or_create(dir, &plan)?;
    devnet.bring_up(&env::current_exe()?, vouch).await?;
    let mut text = format!("{} validators are ready.\n", devnet.nodes.len());
    for node in &devnet.nodes {
        text += &format!("  {}  log: {}\n", node.api, node.log().display());
    }
    let (api, dir) = (&devnet.nodes[0].api, dir.display());
    text += &format!(
        "\nOpen {api} in a browser, or try:\n  export STEPWISE_NODE={api}\n  stepwise status\n  stepwise devnet upgrade --dir {dir} \
         --items-per-block 1000\n  stepwise load --dir {dir} --rate 300 --duration 3m\n  stepwise devnet down --dir {dir}"
    );
    output.print(&devnet, text)
}
