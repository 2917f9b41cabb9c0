//! `proof`: reads that trust no node.

use super::read::Query;
use crate::{
    arguments::{Checkpoint, Connection, Trust, duration, served_genesis},
    files::{read_code, read_genesis, read_json, write_json},
    output::{Exit, Output, note, text},
};
use anyhow::Context;
use serde_json::value::RawValue;
use std::{
    path::PathBuf,
    time::{Duration, SystemTime},
};
use stepwise_client::{Client, Error, FalseProof, Verifier, age};
use stepwise_types::{
    Hash, Height,
    api::{ProofForm, ProvenAnswer},
};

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
        /// A module that a compact proof needs [default: it is fetched from a node]
        #[arg(long, value_name = "FILE")]
        code: Vec<PathBuf>,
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
    /// [default: 2m]
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    max_age: Option<Duration>,
    /// full, compact or signed. A signed answer needs over a third of the validators among the nodes
    /// [default: full, and signed with a member's certificate]
    #[arg(long, value_parser = |form: &str| serde_json::from_value::<ProofForm>(form.into()))]
    form: Option<ProofForm>,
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
    #[command(flatten)]
    known: Checkpoint,
}

impl Since {
    async fn verifier(&self, trust: &Trust, connection: &Connection) -> anyhow::Result<Verifier> {
        let genesis = match &trust.genesis {
            Some(path) => read_genesis(path)?,
            None => served_genesis(&connection.for_reading()?, trust.chain_id).await?,
        };
        let verifier = match &self.since {
            None => Verifier::new(genesis)?,
            Some(path) => Verifier::since(genesis, &read_json(path, "a proof")?)
                .with_context(|| format!("{} is not a proof from this chain", path.display()))?,
        };
        Ok(verifier.from_checkpoint(self.known.checkpoint))
    }
}

/// No proof is worth anything without one of the two.
fn trust_is_required() -> clap::ArgGroup {
    clap::ArgGroup::new("trusted").args(["genesis", "chain_id"]).required(true)
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let (proven, verifier) = match command {
        Command::Get(get) => get.run().await?,
        Command::Check { file, code, since, trust, connection } => {
            let (proven, verifier) =
                (read_json(&file, "a proof")?, since.verifier(&trust, &connection).await?);
            let failed = |lie: FalseProof| Exit::CheckFailed(text::plain(&lie.0));
            for path in code {
                verifier.runtimes().compile(&read_code(&path)?)?;
            }
            for hash in verifier.lacks(&proven).map_err(failed)? {
                let code = connection.for_reading()?.retry(async |node: Client| node.code(hash).await).await;
                verifier
                    .runtimes()
                    .compile(&code.with_context(|| format!("give the module {hash} with --code"))?)?;
            }
            verifier.check(&proven).map_err(failed)?;
            (proven, verifier)
        }
    };
    let ProvenAnswer { height, result, query, header, .. } = &proven;
    let (chain_id, checkpoint) = (verifier.chain_id(), verifier.checkpoint_at(*height)?);
    let stamped = match age(header.time_ms, SystemTime::now()) {
        Ok(age) => format!("{} s ago", age.as_secs()),
        Err(ahead) => format!("{} s in the future", ahead.as_secs()),
    };
    let rows = [
        text::row("query", query),
        text::row("result", result),
        text::row("block", format_args!("{height}, stamped {stamped}")),
        text::row("state root", header.state_root()),
        text::row("checkpoint", checkpoint),
        text::row("verified", format_args!("against the validators of chain {chain_id}")),
    ];
    let (height, time_ms, state_root) = (*height, header.time_ms, header.state_root());
    let verified =
        Verified { verified: true, chain_id, checkpoint, height, time_ms, state_root, query, result };
    output.print(&verified, rows.join("\n"))
}

#[derive(serde::Serialize)]
struct Verified<'a> {
    verified: bool,
    chain_id: Hash,
    checkpoint: Hash,
    height: Height,
    time_ms: u64,
    state_root: Hash,
    query: &'a str,
    result: &'a RawValue,
}

impl Get {
    async fn run(&self) -> anyhow::Result<(ProvenAnswer, Verifier)> {
        let Query { request, min_height, connection } = &self.query;
        let verifier = self.since.verifier(&self.trust, connection).await?;
        let warn = |error: &Error| note(format_args!("warning: {}", text::plain(&error.to_string())));
        let proven = verifier
            .read(&connection.for_reading()?, request, *min_height, self.max_age, self.form, warn)
            .await?;
        self.out.iter().try_for_each(|path| write_json(path, &proven))?;
        Ok((proven, verifier))
    }
}
