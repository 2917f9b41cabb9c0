//! The main job on local processes: an upgrade and a migration under load, then the proof.

mod currency;
mod stage;

pub(crate) use stage::{Scene, Size, Stage};

use crate::{MAX_RATE, network::Plan, report::Report};
use anyhow::Result;
use indicatif::HumanCount;
use stage::demand_none;
use std::{
    path::{Path, PathBuf},
    time::Duration,
};
use stepwise_offline::{DEFAULT_BLOCK_TIME, Profile, traffic::STANDARD_RATE};
use stepwise_state::Range;

/// The demo without a size is a tour: small enough for 2 cores, and slowed so that it can be watched.
const TOUR: Size = Size { accounts: 100_000, rate: 500, block_time: Duration::from_secs(3) };
const TOUR_BLOCKS: u64 = 36;

/// What to run. Whatever is left out has its default.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Options {
    /// The network
    #[command(flatten)]
    pub plan: Plan,
    /// Generate this many accounts
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..), conflicts_with = "genesis")]
    pub accounts: Option<u64>,
    /// The shape of the generated accounts
    #[arg(long, default_value = "standin", conflicts_with = "genesis")]
    pub profile: Profile,
    /// Transfers a second [default: 3000]
    #[arg(long, value_name = "R", value_parser = clap::value_parser!(u64).range(1..=MAX_RATE))]
    pub rate: Option<u64>,
    /// Upgrade to this module, which must change the layout [default: marrow-v2]
    #[arg(long, value_name = "FILE", requires = "genesis")]
    pub code: Option<PathBuf>,
    /// Seeds the accounts and the traffic
    #[arg(long, value_name = "S", default_value_t = 1)]
    pub seed: u64,
    /// Slow the migration to this many items a block
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    pub items_per_block: Option<u64>,
    /// Make the run's folder in here [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    pub scratch: Option<PathBuf>,
    /// Keep the folder, with the nodes' homes and logs and the record of the load
    #[arg(long)]
    pub keep: bool,
}

/// Runs the demo in `dir`, with `program` as the nodes. Dropping the future kills them. An error means
/// that the load never started; whatever goes wrong later is in the report.
pub async fn run(options: &Options, program: &Path, dir: &Path) -> Result<Report> {
    let is_tour = options.accounts.is_none() && options.plan.genesis.is_none();
    let defaults = match is_tour {
        true => TOUR,
        false => Size { rate: STANDARD_RATE, block_time: DEFAULT_BLOCK_TIME, ..TOUR },
    };
    let mut stage = Stage::set(dir, options, defaults).await?;
    let tree = stage.opening.tree();
    let items = [Range::Headers, Range::Entries].map(|range| tree.totals(range).items).iter().sum::<u64>();
    let items_per_block = options.items_per_block.or(is_tour.then(|| items.div_ceil(TOUR_BLOCKS)));
    stage.notes.extend(items_per_block.map(|items| slowed(items, options.items_per_block.is_none())));
    let processes = stage.start(program).await?;
    let mut report = stage.perform(processes, items_per_block, async |_| Ok(())).await?;

    // No fault is injected, so what `load` would only point out is a failure here.
    let gaps = report.nodes.iter().map(|node| node.unchecked_blocks + node.untimed_blocks).sum();
    demand_none(gaps, "blocks were not shown or not timed by a validator", &mut report);
    demand_none(report.reads.unanswered, "reads were never answered", &mut report);
    Ok(report)
}

fn slowed(items: u64, by_default: bool) -> String {
    let hint = if by_default { " With --accounts or --genesis it runs at full speed." } else { "" };
    format!(
        "A ceiling of {} items a block slows the migration on purpose, so that it can be watched.{hint}",
        HumanCount(items)
    )
}
