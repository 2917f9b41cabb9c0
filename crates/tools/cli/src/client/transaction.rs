//! `tx`: sign and send transactions, and ask what became of them.

use super::pay_run::{self, Sending, is_inconclusive};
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
    Nodes, Signer, Tip,
    payment::{MemberKey, Order, Payment, check_life, check_text, named},
    payment_ids::Stop,
};
use stepwise_types::{
    Hash, Height, Nonce, NonceTag, PublicKey, Transaction,
    api::{Accepted, Fate, Submission, TransactionStatus},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign a call or a file of payments, send it and wait until it is final
    Send(Box<Send>),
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
    #[arg(required_unless_present_any = ["signed", "file"], requires = "key")]
    call: Option<String>,
    /// A key file, or a folder in which to find the key that owns the call's account
    #[arg(long, visible_alias = "keys", value_name = "PATH", env = "STEPWISE_KEY")]
    key: Option<PathBuf>,
    /// The member to sign for, by its id, if the key is not its first
    #[arg(long, value_name = "ID", env = "STEPWISE_MEMBER")]
    member: Option<PublicKey>,
    /// Your own name for the payment or the file, such as an invoice's number. For three days, sending it again runs nothing twice
    #[arg(long, value_name = "TEXT", conflicts_with = "signed", overrides_with = "payment_id")]
    payment_id: Option<String>,
    /// An earlier try under this payment id may have been sent, so no error of this one shows that nothing was paid
    #[arg(long, requires = "payment_id", conflicts_with = "file", overrides_with = "again")]
    again: bool,
    /// Send every payment of this file: CSV with the columns from, to and amount, or one call on each line. Safe to run again
    #[arg(long, value_name = "FILE", requires_all = ["key", "payment_id"],
        conflicts_with_all = ["call", "signed", "life", "starts", "expires", "nonce", "no_wait"])]
    file: Option<PathBuf>,
    #[command(flatten)]
    sheet: stepwise_offline::PaymentOptions,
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
    #[arg(long, value_name = "HASH", overrides_with = "chain_id")]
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
        if let (Some(file), Some(keys), Some(payment_id)) = (&self.file, &self.key, &self.payment_id) {
            let (options, member, chain_id) = (&self.sheet, self.member, self.chain_id);
            return Sending { file, options, payment_id, keys, member, chain_id }
                .run(&self.connection, output)
                .await;
        }
        if let Some(call) = &self.call {
            check_text(call)?;
        }
        let repeated = [self.starts.is_some(), self.expires.is_some(), self.nonce.is_some()];
        if self.life.is_some() && repeated.contains(&true) && repeated.contains(&false) {
            let advice = "with --life, give all of --starts, --expires and --nonce, or none\n";
            clap::Error::raw(clap::error::ErrorKind::ArgumentConflict, advice).exit();
        }
        let is_first_copy = self.signed.is_none() && self.nonce.is_none() && !self.again;
        let payment @ Payment { chain_id, transaction, void, height } = &match self.prepare().await {
            Ok(prepared) => prepared,
            Err(error) => return Err(self.unsent(error, is_first_copy)),
        };
        let tip = Tip { chain_id: *chain_id, height: *height, void: None };
        match self.connection.for_reading()?.ran_under_id(tip, transaction).await {
            Ok(Some(status)) if self.no_wait && status.status == Fate::Succeeded => {
                return accept(status.id, output);
            }
            Ok(Some(status)) => return report(&status, output),
            Ok(None) => {}
            Err(stop) => return Err(self.unsent(stop.into(), is_first_copy)),
        }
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
        let result = match result {
            Ok(status) if status.status == Fate::Pending => return accept(id, output),
            Ok(status) => by_its_record(&nodes.renewed(), tip, transaction, status).await,
            Err(error) => Err(error.into()),
        };
        match result {
            Ok(status) => report(&status, output),
            Err(error) => {
                // Writing to a closed stderr succeeds, so the caller may not have seen them there.
                let mut document = json!(TransactionStatus::not_run(id, Fate::Unknown));
                document["repeat"] = repeat.as_str().into();
                output.announce(&document, format!("{id} outcome unknown ({repeat})"));
                let warning = match transaction.payment_key() {
                    Some(_) => "Do not send the call under another id",
                    None => "Do not sign the call afresh",
                };
                bail!(Exit::Retryable(format!(
                    "outcome unknown ({}). {warning}. To learn the outcome, send it again with {repeat}, or from its file",
                    text::plain(&error.to_string())
                )))
            }
        }
    }

    /// The error of a try that has sent nothing. It is final only if no earlier try can have paid.
    fn unsent(&self, error: anyhow::Error, is_first_copy: bool) -> anyhow::Error {
        let is_reused = matches!(error.downcast_ref(), Some(Stop::Reused(_)));
        let advice = match &self.payment_id {
            None if is_first_copy => return error.context("nothing was sent"),
            _ if is_reused || is_first_copy && !is_inconclusive(&error) => {
                return error.context("nothing was sent this time");
            }
            Some(_) if self.nonce.is_none() => {
                "Send the call again under the same id, which pays nothing twice"
            }
            _ => "Do not sign the call afresh if it was ever sent",
        };
        let cause = text::plain(&format!("{error:#}"));
        Exit::Retryable(format!("outcome unknown: nothing was sent this time ({cause}). {advice}")).into()
    }

    async fn prepare(&self) -> anyhow::Result<Payment> {
        let nodes = self.connection.for_reading()?;
        match (&self.signed, &self.call, &self.key) {
            (Some(path), ..) => {
                let calls = read_json::<Submission>(path, "a signed transaction")?.into_calls()?;
                let Ok([call]) = <[_; 1]>::try_from(calls) else {
                    bail!("{} has several calls; post such an envelope to /v1/transactions", path.display());
                };
                let stored = Payment::stored(&nodes, call).await;
                stored.with_context(|| format!("cannot find the chain that {} is signed for", path.display()))
            }
            (None, Some(call), Some(keys)) => {
                let Self { member, chain_id, starts, life, expires, nonce, .. } = *self;
                let payment_id = self.payment_id.as_deref();
                Order { call, keys, member, chain_id, starts, life, expires, nonce, payment_id }
                    .sign(&nodes)
                    .await
            }
            _ => bail!("give a call and --key, or --signed"),
        }
    }
}

fn accept(id: Hash, output: Output) -> anyhow::Result<()> {
    output.announce(&Accepted { id }, id);
    Ok(())
}

/// How a payment has ended, given how this copy has. Under a payment id, another copy may have run or may yet.
async fn by_its_record(
    nodes: &Nodes,
    tip: Tip,
    transaction: &Transaction,
    status: TransactionStatus,
) -> anyhow::Result<TransactionStatus> {
    if transaction.payment_key().is_none() {
        return Ok(status);
    }
    let tip = Tip { height: status.height.unwrap_or(transaction.expires), ..tip };
    match nodes.ran_under_id(tip, transaction).await {
        Ok(Some(ran)) => Ok(ran),
        // The deciding nodes have shown that outcome, and it only lacks the id under which the call ran.
        _ if status.height.is_some() => Ok(status),
        Ok(None) => bail!("this copy has expired, but another under the same payment id may still run"),
        Err(stop) => Err(stop.into()),
    }
}

/// What makes `tx send` sign the same payment again, given its call and key.
fn repeat_options(payment: &Payment) -> String {
    if let Some(id) = payment.transaction.envelope().and_then(|it| it.payment_id()) {
        return format!(
            "--payment-id='{}' --chain-id {} --again",
            id.replace('\'', r"'\''"),
            payment.chain_id
        );
    }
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
    /// Your own name for the payment. For three days, no other transaction of the member runs under it
    #[arg(long, value_name = "TEXT")]
    payment_id: Option<String>,
}

impl Sign {
    fn run(self, output: Output) -> anyhow::Result<()> {
        check_text(&self.call)?;
        check_life(self.starts, self.expires)?;
        let key = MemberKey::new(Signer::read_file(&self.key)?, self.member);
        let nonce = key
            .offline_nonce(&self.chain_id, self.starts, self.nonce, self.payment_id.as_deref())?
            .ending_in(self.nonce_tag);
        let unsigned = Transaction::unsigned(key.member, self.expires, nonce, self.call);
        let unsigned = named(Transaction { starts: self.starts, ..unsigned }, self.payment_id.as_deref())?;
        let transaction = key.sign(&self.chain_id, unsigned)?;
        eprintln!("signed {}", transaction.id(&self.chain_id));
        let body = Submission::of(&transaction);
        output.print(&body, serde_json::to_string(&body)?)
    }
}

#[derive(clap::Args)]
pub struct Status {
    /// The transaction's id
    #[arg(required_unless_present = "payment_id", conflicts_with = "payment_id")]
    id: Option<Hash>,
    /// In its place, the id that the member gave the payment
    #[arg(long, value_name = "TEXT", requires = "member")]
    payment_id: Option<String>,
    /// That member's id
    #[arg(long, value_name = "ID", env = "STEPWISE_MEMBER")]
    member: Option<PublicKey>,
    /// Wait this long for a final outcome
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = duration)]
    wait: Duration,
    #[command(flatten)]
    connection: Connection,
}

impl Status {
    async fn run(self, output: Output) -> anyhow::Result<()> {
        if let Some((payment_id, member)) = self.payment_id.as_ref().zip(self.member) {
            return pay_run::status(&self.connection, member, payment_id, self.wait, output).await;
        }
        match self.connection.for_reading()?.status_of(self.id.context("give an id")?, self.wait).await {
            Err(error) if !error.is_retryable() => {
                bail!(Exit::Retryable(format!("outcome unknown ({})", text::plain(&error.to_string()))))
            }
            status => report(&status?, output),
        }
    }
}

pub fn in_words(status: &TransactionStatus) -> String {
    let height = status.height.unwrap_or_default();
    let error = text::plain(status.error.as_deref().unwrap_or_default());
    match status.status {
        Fate::Succeeded => format!("succeeded at height {height}"),
        Fate::Failed => format!("failed at height {height}: {error}"),
        Fate::Expired => "expired, and will never run".to_owned(),
        Fate::Pending => {
            let reason = status.reason.map(|it| format!(": {it}")).unwrap_or_default();
            let block = status.expected_height.map(|it| format!("; expect it in block {it}"));
            format!("is pending{reason}{}", block.unwrap_or_default())
        }
        Fate::Unknown => "has no outcome that enough nodes confirm".to_owned(),
    }
}

fn report(status: &TransactionStatus, output: Output) -> anyhow::Result<()> {
    output.announce(status, format!("{} {}", status.id, in_words(status)));
    match status.status {
        Fate::Succeeded => Ok(()),
        Fate::Failed | Fate::Expired => {
            bail!(Exit::CheckFailed("the transaction changed nothing".to_owned()))
        }
        Fate::Pending | Fate::Unknown => bail!(Exit::Retryable("outcome unknown".to_owned())),
    }
}
