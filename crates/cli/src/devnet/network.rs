//! `stepwise devnet`.

use super::positive;
use crate::output::Output;
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::{
    env,
    fs::File,
    io::Read,
    path::{Path, PathBuf},
    time::Duration,
};
use stepwise_devnet::network::{Devnet, Lifetime, Plan};
use stepwise_offline::MARROW_V2;
use stepwise_types::{
    governance::{Action, Ceiling},
    limits::MAX_CODE_BYTES,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a devnet, or resume a stopped one, and return when every node is ready
    Up {
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        plan: PlanArguments,
    },
    /// Stop the nodes, and keep their data
    Down(Folder),
    /// Authorize a runtime for a height about 10 blocks ahead, and upload it
    Upgrade {
        #[command(flatten)]
        folder: Folder,
        /// The module [default: the built-in marrow-v2]
        #[arg(long, value_name = "FILE")]
        code: Option<PathBuf>,
        #[command(flatten)]
        ceiling: CeilingArguments,
        /// Have validators report ready even if the module fails their trial on real items
        #[arg(long)]
        skip_trial: bool,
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
        ceiling: CeilingArguments,
    },
}

#[derive(clap::Args)]
pub struct Folder {
    /// The devnet's folder
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct PlanArguments {
    /// Validators, each its own process [default: 4]
    #[arg(long, value_name = "N")]
    validators: Option<usize>,
    /// A genesis folder [default: generated accounts]
    #[arg(long, value_name = "DIR")]
    genesis: Option<PathBuf>,
    /// Private keys of members or of members-to-be [default: the genesis folder's]
    #[arg(long, value_name = "DIR", requires = "genesis")]
    keys: Option<PathBuf>,
    /// The time between blocks. A third of it is the budget [default: 6s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    block_time: Option<Duration>,
}

#[derive(clap::Args)]
pub struct CeilingArguments {
    /// Sweep at most this many items a block
    #[arg(long, value_name = "N", value_parser = positive())]
    items_per_block: Option<u64>,
    /// Run at most this many sweep steps a block
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    steps_per_block: Option<u32>,
}

impl From<PlanArguments> for Plan {
    fn from(PlanArguments { validators, genesis, keys, block_time }: PlanArguments) -> Self {
        Self { validators, genesis, keys, block_time, recipe: None }
    }
}

impl From<CeilingArguments> for Ceiling {
    fn from(arguments: CeilingArguments) -> Self {
        Self { items: arguments.items_per_block, steps: arguments.steps_per_block }
    }
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    let (folder, action, done) = match command {
        Command::Up { folder, plan } => return up(&folder.dir, plan.into(), output).await,
        Command::Down(folder) => {
            let stopped = Devnet::open(&folder.dir)?.stop()?;
            return output.print(&json!({ "stopped": stopped }), format_args!("Stopped {stopped} nodes."));
        }
        Command::Upgrade { folder, code, ceiling, skip_trial } => {
            let code = code.as_deref().map_or(Ok(MARROW_V2.to_vec()), read_code)?;
            let manifest = stepwise_vm::check(&code).context("this is not a usable runtime")?;
            let devnet = Devnet::open(&folder.dir)?;
            let chain = devnet.connect()?.retry(|client| async move { client.governance().await }).await?;
            crate::client::check_follows(&chain, &manifest)?;
            let terms = devnet.upgrade(&code, ceiling.into(), skip_trial).await?;
            let text =
                format!("Authorized and uploaded {}. It starts at height {}.", terms.code_hash, terms.height);
            return output.print(&terms, text);
        }
        Command::Call { folder, call } => {
            serde_json::from_str::<serde_json::Value>(&call).context("the call is not JSON")?;
            (folder, Action::Call(call), "The call ran")
        }
        Command::Pause(folder) => (folder, Action::Pause, "Paused"),
        Command::Resume(folder) => (folder, Action::Resume, "Resumed"),
        Command::Pace { folder, ceiling } => (folder, Action::Pace(ceiling.into()), "The ceiling changed"),
    };
    let height = Devnet::open(&folder.dir)?.decide(action).await?.height;
    output.print(&json!({ "height": height }), format_args!("{done} at height {height}."))
}

async fn up(dir: &Path, plan: Plan, output: Output) -> Result<()> {
    let mut devnet = Devnet::open_or_create(dir, &plan)?;
    devnet.start(&env::current_exe()?, Lifetime::Detached).await?;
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

fn read_code(path: &Path) -> Result<Vec<u8>> {
    let mut code = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_CODE_BYTES as u64 + 1).read_to_end(&mut code))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(code.len() <= MAX_CODE_BYTES, "{} is over the limit of {MAX_CODE_BYTES} bytes", path.display());
    Ok(code)
}
