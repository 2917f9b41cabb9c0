//! `tx`: sign and send transactions, and ask what became of them.

use crate::{
    arguments::{Connection, duration},
    files::read_json,
    output::{Exit, Output, note, text},
};
use anyhow::{Context, bail};
use serde_json::json;
use std::{
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};
use stepwise_client::{
    Signer,
    payment::{MemberKey, Order, Payment, check_life, check_text},
};
use stepwise_types::{
    Hash, Height, Nonce, NonceTag, PublicKey, Transaction,
    api::{Accepted, Fate, TransactionStatus},
};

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
    /// The member to sign for, by its id, if the key is not its first
    #[arg(long, value_name = "ID", env = "STEPWISE_MEMBER")]
    member: Option<PublicKey>,
    /// The last height at which it may run [default: 50 blocks ahead]
    #[arg(long, value_name = "HEIGHT")]
    expires: Option<Height>,
    /// Let it run for this long from now, such as 1h. It needs protocol 4. The options printed for a repeat override it
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    life: Option<Duration>,
    /// The first height at which it may run. The expiry may then be up to a million blocks later
    #[arg(long, value_name = "HEIGHT", requires = "expires")]
    starts: Option<Height>,
    /// 32 hex digits. With the same call, member, start and expiry, the transaction runs at most once [default: random]
    #[arg(long, requires = "expires")]
    nonce: Option<Nonce>,
    /// Sign for no other chain than this. A nonce that `tx send` did not choose needs it
    #[arg(long, value_name = "HASH")]
    chain_id: Option<Hash>,
    /// Send a transaction that `tx sign` printed
    #[arg(long, value_name = "FILE", conflicts_with_all = ["call", "life", "starts", "expires", "nonce", "chain_id"])]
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
        let repeated = [self.starts.is_some(), self.expires.is_some(), self.nonce.is_some()];
        if self.life.is_some() && repeated.contains(&true) && repeated.contains(&false) {
            let advice = "with --life, give all of --starts, --expires and --nonce, or none\n";
            clap::Error::raw(clap::error::ErrorKind::ArgumentConflict, advice).exit();
        }
        let is_first_copy = self.signed.is_none() && self.nonce.is_none();
        let payment @ Payment { chain_id, transaction, void } = &match self.prepare().await {
            Ok(prepared) => prepared,
            Err(error) if is_first_copy => return Err(error.context("nothing was sent")),
            Err(error) => bail!(Exit::Retryable(format!(
                "outcome unknown: nothing was sent this time ({error:#}). Do not sign the call afresh if it was ever sent"
            ))),
        };
        if let Some(void) = void {
            note(format!(
                "no new block can hold it, since the operators have accepted a loss. Wait for its outcome, and sign new \
                 transactions with a nonce that ends in {0}, as `tx sign --nonce-tag {0}` does",
                void.nonce_tag
            ));
        }
        let (id, nodes) = (transaction.id(chain_id), self.connection.for_writing()?);
        // Said before sending, so that even Ctrl-C leaves a way to learn the outcome.
        let repeat = repeat_options(payment);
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

    async fn prepare(&self) -> anyhow::Result<Payment> {
        let nodes = self.connection.for_reading()?;
        match (&self.signed, &self.call, &self.key) {
            (Some(path), ..) => Payment::stored(&nodes, read_json(path, "a signed transaction")?)
                .await
                .with_context(|| format!("cannot find the chain that {} is signed for", path.display())),
            (None, Some(call), Some(keys)) => {
                let Self { member, chain_id, starts, life, expires, nonce, .. } = *self;
                Order { call, keys, member, chain_id, starts, life, expires, nonce }.sign(&nodes).await
            }
            _ => bail!("give a call and --key, or --signed"),
        }
    }
}

/// What makes `tx send` sign the very same transaction again, given its call and key.
fn repeat_options(payment: &Payment) -> String {
    let Transaction { starts, expires, nonce, .. } = &payment.transaction;
    let starts = starts.map(|starts| format!("--starts {starts} ")).unwrap_or_default();
    let options = format!("{starts}--expires {expires} --nonce {nonce}");
    if payment.names_chain() { options } else { format!("{options} --chain-id {}", payment.chain_id) }
}

#[derive(clap::Args)]
pub struct Sign {
    /// The call as JSON
    call: String,
    /// The key file
    #[arg(long, value_name = "FILE", env = "STEPWISE_KEY")]
    key: PathBuf,
    /// The member to sign for, by its id, if the key is not its first
    #[arg(long, value_name = "ID", env = "STEPWISE_MEMBER")]
    member: Option<PublicKey>,
    /// The chain, as `status` shows it
    #[arg(long, value_name = "HASH")]
    chain_id: Hash,
    /// The first height at which it may run, up to a million blocks before the last. It needs protocol 4 [default: 100 blocks before]
    #[arg(long, value_name = "HEIGHT")]
    starts: Option<Height>,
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
        check_life(self.starts, self.expires)?;
        let key = MemberKey::new(Signer::read_file(&self.key)?, self.member);
        let nonce = key.offline_nonce(&self.chain_id, self.starts, self.nonce)?.ending_in(self.nonce_tag);
        let unsigned = Transaction::unsigned(key.member, self.expires, nonce, self.call);
        let transaction = key.sign(&self.chain_id, Transaction { starts: self.starts, ..unsigned })?;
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
        match self.connection.for_reading()?.status_of(self.id, self.wait).await {
            Err(error) if !error.is_retryable() => {
                bail!(Exit::Retryable(format!("outcome unknown ({})", text::plain(&error.to_string()))))
            }
            status => report(&status?, output),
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
        Fate::Pending => {
            let reason = status.reason.map(|it| format!(": {it}")).unwrap_or_default();
            let block = status.expected_height.map(|it| format!("; expect it in block {it}"));
            format!("is pending{reason}{}", block.unwrap_or_default())
        }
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
