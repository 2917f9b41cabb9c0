//! `proof`: reads that trust no node.

use super::read::Query;
use crate::{
    arguments::{Connection, Trust, duration, served_genesis},
    files::{read_genesis, read_json, write_json},
    output::{Exit, Output, note, text},
};
use anyhow::Context;
use serde_json::value::RawValue;
use std::{
    path::PathBuf,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use stepwise_chain::{Epochs, Peers};
use stepwise_client::{Client, Verifier};
use stepwise_host::Host;
use stepwise_types::{
    Genesis, Hash, Height,
    api::{Cause, Problem, ProvenAnswer},
};

/// How far a fresh block's stamp may be ahead of the reader's clock.
const MAX_AHEAD: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Read finalized state, and check the answer against the validators' keys
    #[command(group = trust_is_required())]
    Get(Get),
    /// Check a saved proof. With --genesis it needs no node
    #[command(group = trust_is_required())]
    Check {
        /// What `proof get --out` or POST /v1/proof gave
        file: PathBuf,
        #[command(flatten)]
        since: Since,
        #[command(flatten)]
        trust: Trust,
        #[command(flatten)]
        connection: Connection,
    },
}

#[derive(clap::Args)]
pub struct Get {
    #[command(flatten)]
    query: Query,
    /// Refuse a block that is older than this by your clock, since an old answer has a true proof too. One stamped
    /// over 10 s in the future is refused as well
    /// [default: 2m or 10 block times, whichever is longer]
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    max_age: Option<Duration>,
    /// Save the proof in a new file
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    since: Since,
    #[command(flatten)]
    trust: Trust,
}

#[derive(clap::Args)]
pub struct Since {
    /// A proof that you saved earlier. Validators that had been removed by then can then prove nothing
    #[arg(long, value_name = "FILE")]
    since: Option<PathBuf>,
}

impl Since {
    /// The changes of validators that the earlier proof shows.
    fn epochs(&self, genesis: &Genesis) -> anyhow::Result<Epochs> {
        let first = Epochs::new(genesis)?;
        let Some(path) = &self.since else { return Ok(first) };
        let earlier: ProvenAnswer = read_json(path, "a proof")?;
        let epochs = first.extended_by_encoded(&earlier.handovers).ok();
        let epochs = epochs.filter(|epochs| epochs.verify(&earlier.header, &earlier.seal));
        epochs.with_context(|| format!("{} is not a proof from this chain", path.display()))
    }
}

/// No proof is worth anything without one of the two.
fn trust_is_required() -> clap::ArgGroup {
    clap::ArgGroup::new("trusted").args(["genesis", "chain_id"]).required(true)
}

async fn trusted_genesis(trust: &Trust, connection: &Connection) -> anyhow::Result<Genesis> {
    match &trust.genesis {
        Some(path) => read_genesis(path),
        None => served_genesis(&connection.for_reading()?, trust.chain_id).await,
    }
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let (proven, chain_id) = match command {
        Command::Get(get) => get.run().await?,
        Command::Check { file, since, trust, connection } => {
            let (proven, genesis) =
                (read_json(&file, "a proof")?, trusted_genesis(&trust, &connection).await?);
            let chain_id = genesis.chain_id();
            let epochs = since.epochs(&genesis)?;
            Verifier::knowing(genesis, epochs)
                .check(&proven)
                .map_err(|lie| Exit::CheckFailed(text::plain(&lie.0)))?;
            (proven, chain_id)
        }
    };
    let ProvenAnswer { height, result, query, header, .. } = &proven;
    let stamped = match age(header.time_ms, SystemTime::now()) {
        Ok(age) => format!("{} s ago", age.as_secs()),
        Err(ahead) => format!("{} s in the future", ahead.as_secs()),
    };
    let rows = [
        text::row("query", query),
        text::row("result", result),
        text::row("block", format_args!("{height}, stamped {stamped}")),
        text::row("state root", header.state_root()),
        text::row("verified", format_args!("against the validators of chain {chain_id}")),
    ];
    let (height, time_ms, state_root) = (*height, header.time_ms, header.state_root());
    let verified = Verified { verified: true, chain_id, height, time_ms, state_root, query, result };
    output.print(&verified, rows.join("\n"))
}

#[derive(serde::Serialize)]
struct Verified<'a> {
    verified: bool,
    chain_id: Hash,
    height: Height,
    time_ms: u64,
    state_root: Hash,
    query: &'a str,
    result: &'a RawValue,
}

impl Get {
    async fn run(&self) -> anyhow::Result<(ProvenAnswer, Hash)> {
        let Query { request, min_height, connection } = &self.query;
        let genesis = trusted_genesis(&self.trust, connection).await?;
        let usual_age = Duration::from_secs(120).max(genesis.params.block_time().saturating_mul(10));
        let (chain_id, max_age) = (genesis.chain_id(), self.max_age.unwrap_or(usual_age));
        let (mut epochs, sources) = (self.since.epochs(&genesis)?, connection.sources());
        // One honest node is then enough to show that a former set of validators has been removed.
        if sources.len() > 1 {
            let peers = Peers::knowing(Host::current(), &genesis, epochs, sources);
            peers.learn_terms().await?;
            epochs = peers.epochs();
        }
        let verifier = &Verifier::knowing(genesis, epochs);
        let attempt = |client: Client| async move {
            let proven = client.proof(request, *min_height, verifier).await.inspect_err(|error| {
                if error.rules_out_node() {
                    note(format_args!("warning: {}", text::plain(&error.to_string())));
                }
            })?;
            check_age(proven.header.time_ms, SystemTime::now(), max_age)?;
            Ok(proven)
        };
        let mut proven = connection.for_reading()?.retry(attempt).await?;
        // It was checked with what other nodes and --since showed too.
        proven.handovers = verifier.learn(&[])?.encoded();
        self.out.iter().try_for_each(|path| write_json(path, &proven))?;
        Ok((proven, chain_id))
    }
}

/// The time since a stamp, or else the time until it.
fn age(stamp_ms: u64, now: SystemTime) -> Result<Duration, Duration> {
    let (stamp, now) = (Duration::from_millis(stamp_ms), now.duration_since(UNIX_EPOCH).unwrap_or_default());
    now.checked_sub(stamp).ok_or_else(|| stamp - now)
}

fn check_age(stamp_ms: u64, now: SystemTime, max_age: Duration) -> Result<(), Problem> {
    let detail = match age(stamp_ms, now) {
        Ok(age) if age > max_age => {
            format!("its block is {} s old by this clock; see --max-age", age.as_secs())
        }
        Err(ahead) if ahead > MAX_AHEAD => format!(
            "its block is stamped {} s in the future, so its age is unknown; check this clock and the validators'",
            ahead.as_secs()
        ),
        _ => return Ok(()),
    };
    Err(Problem::new(Cause::Stale, detail))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_future_stamp_is_not_fresh_however_old_a_block_may_be() {
        let (now, day) = (UNIX_EPOCH + Duration::from_secs(100_000), Duration::from_secs(86_400));
        let fresh = [0, 20_000, 100_010, 100_011, u64::MAX / 1000]
            .map(|stamp| check_age(stamp * 1000, now, day).is_ok());
        assert_eq!(fresh, [false, true, true, false, false]);
    }
}
