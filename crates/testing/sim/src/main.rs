//! Runs a range of seeds on all cores, and prints one line.

use clap::Parser;
use std::{io, num::NonZeroUsize, ops::Range, panic, process::ExitCode, thread};
use stepwise_sim::{Fault, Scenario, SimulatedTime, Witnesses, run_seeds};

/// The node's allocator. The system's takes an eighth of a run.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates whole clusters under faults. Exits with 1 if any seed breaks a promise.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// One seed, or FROM..TO, which leaves out TO
    #[arg(value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// The kind of scenario that a seed draws
    #[arg(long, value_enum, default_value_t = Family::Migration)]
    family: Family,
    /// Where validators keep their marks [default: as the scenario says]
    #[arg(long, value_enum)]
    witnesses: Option<Witnesses>,
    /// The kinds of fault that strike [default: those that the seed draws]
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Option<Vec<Fault>>,
    /// How many seeds run at once [default: all cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Log faults and what the nodes do to stderr, in simulated time. Best with one seed
    #[arg(long, value_name = "FILTER", num_args = 0..=1, default_missing_value = "stepwise=info")]
    log: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Family {
    /// An upgrade under ordinary faults, with at most f validators that lie or lose data
    Migration,
    /// A long migration, while up to f validators restart, stall, flap, come back empty or lie
    Churn,
    /// Changes of roster, while any number of validators lose their memory and their disks
    Disasters,
    /// Both at once, with a Byzantine validator and an overload
    Everything,
    /// Provisional upgrades and returns, with repairs, pauses and a change of roster, under ordinary faults
    WayBack,
    /// Changes of the block time amid a migration and ordinary faults, with long-lived transactions
    BlockTimes,
    /// A migration or disasters, while members' keys change
    Keys,
    /// Envelopes and payment ids, amid a migration, disasters or returns, while keys change
    Envelopes,
    /// Jobs or envelopes on a ledger that is beyond the page cache, or outgrows it
    BeyondCache,
    /// Scheduled calls across three upgrades, under ordinary faults
    Schedules,
    /// The same, with merges and new numbers
    Jobs,
    /// Returns, a fold, registers, scheduled calls and changes of keys, block time and roster, all in one run
    Features,
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((from, to)) => from.parse()?..to.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    };
    anyhow::ensure!(!seeds.is_empty(), "the range holds no seed");
    Ok(seeds)
}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments { seeds, family, witnesses, faults, threads, log } = Arguments::parse();
    match log {
        Some(filter) => tracing_subscriber::fmt()
            .with_env_filter(filter.parse::<tracing_subscriber::EnvFilter>()?)
            .with_timer(SimulatedTime)
            .with_ansi(false)
            .with_writer(io::stderr)
            .init(),
        // Consensus panics on a failing disk by design. Any other panic is reported with its seed.
        None => panic::set_hook(Box::new(|_| {})),
    }
    let threads = threads.map_or_else(thread::available_parallelism, Ok)?;
    let scenario = |seed| {
        let drawn = match family {
            Family::Migration => Scenario::migration(seed),
            Family::Churn => Scenario::churn(seed),
            Family::Disasters => Scenario::disasters(seed),
            Family::Everything => Scenario::everything(seed),
            Family::BlockTimes => Scenario::block_times(seed),
            Family::Keys => Scenario::keys(seed),
            Family::BeyondCache => Scenario::beyond_cache(seed),
            Family::Envelopes => Scenario::envelopes(seed),
            Family::WayBack => Scenario::way_back(seed),
            Family::Features => Scenario::features(seed),
            Family::Jobs => Scenario::jobs(seed),
            Family::Schedules => Scenario::schedules(seed),
        };
        Scenario {
            witnesses: witnesses.unwrap_or(drawn.witnesses),
            faults: faults.clone().unwrap_or(drawn.faults),
            ..drawn
        }
    };
    let summary =
        run_seeds(scenario, seeds, threads.get(), |seed, failure| eprintln!("seed {seed}: {failure}"));
    println!("{summary}");
    Ok(if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
