//! `tx`: sign and send transactions, and ask what became of them.

use crate::{
    arguments::{Connection, duration},
    files::read_json,
    output::{Exit, Output, text},
};
use anyhow::{Context, bail};
use serde_json::{Value, json};
use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};
use stepwise_client::{Nodes, keys};
use stepwise_types::{
    Hash, Height, Nonce, PublicKey, SecretKey, Transaction,
    api::{Accepted, Fate, TransactionStatus},
};

/// How far ahead a transaction expires by default. Every node accepts this much.
const EXPIRY_BLOCKS: u64 = 50;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign a call, send it and wait until it is final
    Send(Send),
    /// Sign a call without a node, and print the transaction
    Sign(Sign),
    /// Ask what became of a transaction. Exits 0 only if it succeeded
    Status(Status),
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Send(send) => send.run(output).await,
        Command::Sign(sign) => sign.run(output),
        Command::Status(status) => status.run(output).await,
    }
}

#[derive(clap::Args)]
pub struct Send {
    /// The call as JSON, such as '{"transfer": {"from": "A", "to": "B", "amount": "100"}}'
    #[arg(required_unless_present = "signed", requires = "key")]
    call: Option<String>,
    /// A key file, or a folder in which to find the key that owns the call's account
    #[arg(long, visible_alias = "keys", value_name = "PATH", env = "STEPWISE_KEY")]
    key: Option<PathBuf>,
    /// The last height at which it may run [default: 50 blocks ahead]
    #[arg(long, value_name = "HEIGHT")]
    expires: Option<Height>,
    /// 32 hex digits. With the same call, key and expiry, the transaction runs at most once [default: random]
    #[arg(long, requires = "expires")]
    nonce: Option<Nonce>,
    /// Send a transaction that `tx sign` printed
    #[arg(long, value_name = "FILE", conflicts_with_all = ["call", "expires", "nonce"])]
    signed: Option<PathBuf>,
    /// Print the id as soon as a node has taken the transaction
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Send {
    async fn run(self, output: Output) -> anyhow::Result<()> {
        let nodes = self.connection.for_writing()?;
        let (chain_id, transaction) = &self.prepare().await?;
        let id = transaction.id(chain_id);
        // Said before sending, so that even Ctrl-C leaves a way to learn the outcome.
        eprintln!("sending {id} (--expires {} --nonce {})", transaction.expires, transaction.nonce);
        let result = if self.no_wait {
            nodes.submit(chain_id, transaction).await
        } else {
            nodes.finalize(chain_id, transaction).await
        };
        match result {
            Ok(status) if status.status == Fate::Pending => output.print(&Accepted { id }, id),
            Ok(status) => report(&status, output),
            Err(error) if !error.is_retryable() => Err(error.into()),
            Err(error) => {
                output
                    .print(&TransactionStatus::not_run(id, Fate::Unknown), format!("{id} outcome unknown"))?;
                bail!(Exit::Retryable(format!(
                    "outcome unknown ({error}). Do not sign the call afresh. To learn the outcome, send it again \
                     with --expires {} --nonce {}, or from its file",
                    transaction.expires, transaction.nonce
                )))
            }
        }
    }

    async fn prepare(&self) -> anyhow::Result<(Hash, Transaction)> {
        let nodes = self.connection.for_reading()?;
        let chain = async || {
            nodes.retry(|client| async move { client.status().await }).await.context("nothing was sent")
        };
        match (&self.signed, &self.call, &self.key) {
            (Some(path), ..) => {
                let transaction = read_json(path, "a signed transaction")?;
                Ok((chain().await?.chain_id, transaction))
            }
            (None, Some(call), Some(key)) => {
                let key = find_key(&nodes, key, call).await?;
                let chain = chain().await?;
                let expires = self.expires.unwrap_or(chain.height + EXPIRY_BLOCKS);
                let nonce = self.nonce.unwrap_or(Nonce(rand::random()));
                Ok((chain.chain_id, Transaction::sign(&chain.chain_id, &key, expires, nonce, call.clone())))
            }
            _ => bail!("give a call and --key, or --signed"),
        }
    }
}

/// Reads a key file, or picks from a folder the owner of the account that the call spends from.
async fn find_key(nodes: &Nodes, path: &Path, call: &str) -> anyhow::Result<SecretKey> {
    let call: Value = serde_json::from_str(call).context("the call is not JSON")?;
    let mut keys = keys::read(path)?;
    if keys.len() == 1 {
        return Ok(keys.remove(0));
    }
    let advice = || format!("cannot tell which key of {} to use; name one key file", path.display());
    let fields = call.as_object().and_then(|call| call.values().next()).with_context(advice)?;
    let account = fields.get("from").or(fields.get("account")).with_context(advice)?;
    let request = &json!({ "account": { "account": account } }).to_string();
    let answer = nodes.retry(|client| async move { client.query(request, 0).await }).await?;
    let row: Value = serde_json::from_str(answer.result.get())?;
    let owner = row["owner"].as_str().with_context(|| format!("account {account} does not exist"));
    let owner: PublicKey = owner.with_context(advice)?.parse()?;
    let key = keys.into_iter().find(|key| key.public() == owner);
    key.with_context(|| format!("{} has no key for {owner}, which owns {account}", path.display()))
}

#[derive(clap::Args)]
pub struct Sign {
    /// The call as JSON
    call: String,
    /// The key file
    #[arg(long, value_name = "FILE", env = "STEPWISE_KEY")]
    key: PathBuf,
    /// The chain, as `status` shows it
    #[arg(long, value_name = "HASH")]
    chain_id: Hash,
    /// The last height at which it may run
    #[arg(long, value_name = "HEIGHT")]
    expires: Height,
    /// 32 hex digits [default: random]
    #[arg(long)]
    nonce: Option<Nonce>,
}

impl Sign {
    fn run(self, output: Output) -> anyhow::Result<()> {
        serde_json::from_str::<Value>(&self.call).context("the call is not JSON")?;
        let (key, nonce) = (keys::read_file(&self.key)?, self.nonce.unwrap_or(Nonce(rand::random())));
        let transaction = Transaction::sign(&self.chain_id, &key, self.expires, nonce, self.call);
        eprintln!("signed {}", transaction.id(&self.chain_id));
        output.print(&transaction, serde_json::to_string(&transaction)?)
    }
}

#[derive(clap::Args)]
pub struct Status {
    /// The transaction's id
    id: Hash,
    /// Wait this long for a final outcome
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = duration)]
    wait: Duration,
    #[command(flatten)]
    connection: Connection,
}

impl Status {
    async fn run(self, output: Output) -> anyhow::Result<()> {
        let (id, started) = (&self.id, Instant::now());
        loop {
            let wait = self.wait.saturating_sub(started.elapsed()).min(Duration::from_secs(2));
            let nodes = self.connection.for_reading()?;
            let status = nodes.retry(|client| async move { client.transaction(id, wait).await }).await?;
            if status.status.is_final() || wait.is_zero() {
                return report(&status, output);
            }
        }
    }
}

fn report(status: &TransactionStatus, output: Output) -> anyhow::Result<()> {
    let height = status.height.unwrap_or_default();
    let error = text::plain(status.error.as_deref().unwrap_or_default());
    let words = match status.status {
        Fate::Succeeded => format!("succeeded at height {height}"),
        Fate::Failed => format!("failed at height {height}: {error}"),
        Fate::Expired => "expired, and will never run".to_owned(),
        Fate::Pending => "is pending".to_owned(),
        Fate::Unknown => "is unknown to this node".to_owned(),
    };
    output.print(status, format!("{} {words}", status.id))?;
    match status.status {
        Fate::Succeeded => Ok(()),
        Fate::Failed | Fate::Expired => {
            bail!(Exit::CheckFailed("the transaction changed nothing".to_owned()))
        }
        Fate::Pending | Fate::Unknown => bail!(Exit::Retryable("outcome unknown".to_owned())),
    }
}
