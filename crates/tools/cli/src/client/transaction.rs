//! `tx`: sign and send transactions, and ask what became of them.

use crate::{
    arguments::{Connection, duration},
    files::read_json,
    output::{Exit, Output, note, text},
};
use anyhow::{Context, bail, ensure};
use serde_json::{Value, json};
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};
use stepwise_client::{Client, Nodes, Tip, keys};
use stepwise_types::{
    Hash, Height, Nonce, NonceTag, PublicKey, SecretKey, Transaction,
    api::{Accepted, Fate, TransactionStatus},
    limits::{MAX_CALL_BYTES, PROMISED_EXPIRY},
};

/// Starts a nonce that `tx send` chose. Its [`binding`] follows.
const NONCE_MARK: [u8; 4] = [0x57, 0xe9, 0x31, 0x5e];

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
    /// Sign for no other chain than this. A nonce that `tx send` did not choose needs it
    #[arg(long, value_name = "HASH")]
    chain_id: Option<Hash>,
    /// Send a transaction that `tx sign` printed
    #[arg(long, value_name = "FILE", conflicts_with_all = ["call", "expires", "nonce", "chain_id"])]
    signed: Option<PathBuf>,
    /// Print the id as soon as a node has taken the transaction
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Send {
    async fn run(self, output: Output) -> anyhow::Result<()> {
        if let Some(call) = &self.call {
            check_text(call)?;
        }
        let is_first_copy = self.signed.is_none() && self.nonce.is_none();
        let (chain_id, transaction) = &match self.prepare(is_first_copy).await {
            Ok(prepared) => prepared,
            Err(error) if is_first_copy => return Err(error.context("nothing was sent")),
            Err(error) => bail!(Exit::Retryable(format!(
                "outcome unknown: nothing was sent this time ({error:#}). Do not sign the call afresh if it was ever sent"
            ))),
        };
        let (id, nodes) = (transaction.id(chain_id), self.connection.for_writing()?);
        // Said before sending, so that even Ctrl-C leaves a way to learn the outcome.
        let repeat = repeat_options(chain_id, transaction);
        let said = writeln!(io::stderr(), "sending {id} ({repeat})");
        if is_first_copy {
            said.context("nothing was sent, since the options that repeat it safely cannot be printed")?;
        }
        let result = if self.no_wait {
            nodes.submit(chain_id, transaction).await
        } else {
            nodes.finalize(chain_id, transaction).await
        };
        match result {
            Ok(status) if status.status == Fate::Pending => {
                output.announce(&Accepted { id }, id);
                Ok(())
            }
            Ok(status) => report(&status, output),
            Err(error) => {
                // Writing to a closed stderr succeeds, so the caller may not have seen them there.
                let mut document = json!(TransactionStatus::not_run(id, Fate::Unknown));
                document["repeat"] = repeat.as_str().into();
                output.announce(&document, format!("{id} outcome unknown ({repeat})"));
                bail!(Exit::Retryable(format!(
                    "outcome unknown ({}). Do not sign the call afresh. To learn the outcome, send it again \
                     with {repeat}, or from its file",
                    text::plain(&error.to_string())
                )))
            }
        }
    }

    async fn prepare(&self, is_first_copy: bool) -> anyhow::Result<(Hash, Transaction)> {
        let nodes = self.connection.for_reading()?;
        match (&self.signed, &self.call, &self.key) {
            (Some(path), ..) => {
                let transaction: Transaction = read_json(path, "a signed transaction")?;
                let tip = nodes.tip(|chain_id| transaction.is_signed(chain_id)).await;
                let tip = tip.with_context(|| {
                    format!("cannot find the chain that {} is signed for", path.display())
                })?;
                if let Some(void) = tip.void.filter(|void| void.covers(&transaction)) {
                    note(format!(
                        "no new block can hold it, since the operators have accepted a loss. Wait for its outcome, and \
                         sign new transactions with --nonce-tag {}",
                        void.nonce_tag
                    ));
                }
                Ok((tip.chain_id, transaction))
            }
            (None, Some(call), Some(path)) => {
                let keys = keys::read(path)?;
                let (tip, key) = match self.nonce {
                    Some(nonce) => find_first_signer(&nodes, nonce, self.chain_id, keys, path).await?,
                    None => {
                        let tip = nodes
                            .tip(|chain_id| self.chain_id.is_none_or(|named| named == *chain_id))
                            .await?;
                        (tip, find_key(&self.connection.for_reading()?, tip, keys, path, call).await?)
                    }
                };
                let expires = self.expires.unwrap_or(tip.height.saturating_add(PROMISED_EXPIRY));
                let nonce = self.nonce.unwrap_or_else(|| new_nonce(&tip.chain_id, &key).after(tip.void));
                let transaction = Transaction::sign(&tip.chain_id, &key, expires, nonce, call.clone());
                if is_first_copy {
                    nodes.vet(tip, &transaction).await.map_err(stepwise_client::Error::from)?;
                }
                Ok((tip.chain_id, transaction))
            }
            _ => bail!("give a call and --key, or --signed"),
        }
    }
}

/// Refuses what no chain would ever run.
fn check_text(call: &str) -> anyhow::Result<()> {
    ensure!(call.len() <= MAX_CALL_BYTES, "the call is over {MAX_CALL_BYTES} bytes");
    serde_json::from_str::<Value>(call).map(drop).context("the call is not JSON")
}

/// A nonce that names its chain and key. A repeat signs anew, and with another of either it would be a second payment.
fn new_nonce(chain_id: &Hash, key: &SecretKey) -> Nonce {
    let mut nonce: [u8; 16] = rand::random();
    nonce[..4].copy_from_slice(&NONCE_MARK);
    nonce[4..8].copy_from_slice(&binding(chain_id, key));
    Nonce(nonce)
}

fn binding(chain_id: &Hash, key: &SecretKey) -> [u8; 4] {
    Hash::of_parts(&[&chain_id.0, &key.public().0]).0.as_chunks().0[0]
}

/// Whether a nonce names this chain and key, or none.
fn suits(nonce: Nonce, chain_id: &Hash, key: &SecretKey) -> bool {
    nonce.0.strip_prefix(&NONCE_MARK).is_none_or(|rest| rest[..4] == binding(chain_id, key))
}

/// What makes `tx send` sign the very same transaction again, given its call and key.
fn repeat_options(chain_id: &Hash, Transaction { expires, nonce, .. }: &Transaction) -> String {
    let options = format!("--expires {expires} --nonce {nonce}");
    if nonce.0.starts_with(&NONCE_MARK) { options } else { format!("{options} --chain-id {chain_id}") }
}

/// Finds the chain and the key of what may be a repeat. The account's owner may have changed since the first copy.
async fn find_first_signer(
    nodes: &Nodes,
    nonce: Nonce,
    named: Option<Hash>,
    mut keys: Vec<SecretKey>,
    path: &Path,
) -> anyhow::Result<(Tip, SecretKey)> {
    ensure!(
        named.is_some() || nonce.0.starts_with(&NONCE_MARK),
        "the nonce does not say which chain it is for; give --chain-id, with the chain of the first try"
    );
    let is_wanted = |chain_id: &Hash| {
        named.is_none_or(|named| named == *chain_id) && keys.iter().any(|key| suits(nonce, chain_id, key))
    };
    let tip = nodes.tip(is_wanted).await;
    let tip =
        tip.with_context(|| format!("cannot find a chain that suits the nonce and {}", path.display()))?;
    keys.retain(|key| suits(nonce, &tip.chain_id, key));
    keys.dedup_by_key(|key| key.public());
    ensure!(
        keys.len() == 1,
        "the nonce does not say which key of {} to use; name one key file",
        path.display()
    );
    Ok((tip, keys.remove(0)))
}

/// Picks from the keys at `path` the only one, or the owner of the account that the call spends from.
async fn find_key(
    nodes: &Nodes,
    tip: Tip,
    mut keys: Vec<SecretKey>,
    path: &Path,
    call: &str,
) -> anyhow::Result<SecretKey> {
    let call: Value = serde_json::from_str(call)?;
    if keys.len() == 1 {
        return Ok(keys.remove(0));
    }
    let advice = || format!("cannot tell which key of {} to use; name one key file", path.display());
    let fields = call.as_object().and_then(|call| call.values().next()).with_context(advice)?;
    let account = fields.get("from").or(fields.get("account")).with_context(advice)?;
    let request = &json!({ "account": { "account": account } }).to_string();
    let ask = async |client: Client| {
        let answer = client.on_chain(tip.chain_id).query(request, tip.height).await?;
        Ok(serde_json::from_str::<Value>(answer.result.get()).unwrap_or_default()["owner"].clone())
    };
    let owner = nodes.agree(ask).await?;
    let owner = owner.as_str().with_context(|| format!("account {account} does not exist"));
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
    /// End the random nonce in these 8 hex digits. After an accepted loss, `status --json` gives them as `void.nonce_tag`
    #[arg(long, value_name = "TAG", conflicts_with = "nonce")]
    nonce_tag: Option<NonceTag>,
}

impl Sign {
    fn run(self, output: Output) -> anyhow::Result<()> {
        check_text(&self.call)?;
        let key = keys::read_file(&self.key)?;
        let nonce = self.nonce.unwrap_or(Nonce(rand::random()).ending_in(self.nonce_tag));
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
        let started = Instant::now();
        loop {
            let wait = self.wait.saturating_sub(started.elapsed()).min(Duration::from_secs(2));
            let status = match self.connection.for_reading()?.status_of(self.id, wait).await {
                Err(error) if !error.is_retryable() => {
                    bail!(Exit::Retryable(format!("outcome unknown ({})", text::plain(&error.to_string()))))
                }
                status => status?,
            };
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
        Fate::Unknown => "has no outcome that enough nodes confirm".to_owned(),
    };
    output.announce(status, format!("{} {words}", status.id));
    match status.status {
        Fate::Succeeded => Ok(()),
        Fate::Failed | Fate::Expired => {
            bail!(Exit::CheckFailed("the transaction changed nothing".to_owned()))
        }
        Fate::Pending | Fate::Unknown => bail!(Exit::Retryable("outcome unknown".to_owned())),
    }
}
