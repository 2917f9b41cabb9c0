//! What operators do about a validator's mark: `node vouch` and `node release`, on a real home.

use crate::{may_stop::own_node, processes::local_client};
use anyhow::{Context, Result};
use std::{
    io::{self, IsTerminal},
    time::{Duration, Instant, UNIX_EPOCH},
};
use stepwise_client::Nodes;
use stepwise_consensus::check_word;
use stepwise_home::{Home, Lock, running_pid};
use stepwise_host::{Host, HostConfig};
use stepwise_signer::{Mark, Past, Refusal, Witness, WitnessError};
use stepwise_types::api::TimeGuess;
use stepwise_witness::{
    ClockFiles, Custody, Line,
    commands::{self, Premises},
};
use tokio::task::spawn_blocking;

/// Why the witness that last held a moved home's mark holds it no longer.
#[derive(clap::Args)]
#[group(multiple = false)]
pub struct LastWitness {
    /// What `node release` printed, for a home that has moved or changed its witness
    #[arg(long, value_name = "HEX")]
    receipt: Option<String>,
    /// Say instead that the machine which last held the mark has released it, has rebooted since, or no longer exists
    #[arg(long)]
    last_witness_is_gone: bool,
}

impl LastWitness {
    /// For a network that has only ever had one machine at a time.
    pub const GONE: Self = Self { receipt: None, last_witness_is_gone: true };

    fn said(&self) -> commands::LastWitness<'_> {
        match &self.receipt {
            Some(receipt) => commands::LastWitness::Receipt(receipt),
            None if self.last_witness_is_gone => commands::LastWitness::Gone,
            None => commands::LastWitness::Unknown,
        }
    }
}

/// Whether the validator's witness holds a mark that bounds its votes.
pub async fn has_mark(home: &Home) -> Result<bool> {
    Ok(Custody::open(home)?.read().await?.is_some_and(|mark| mark.past != Past::Unknown))
}

/// Runs [`commands::vouch`] for a program, which is asked nothing.
pub async fn vouch(home: &Home, last: &LastWitness) -> Result<bool> {
    commands::vouch(&Visit::to(home), last.said(), None).await
}

/// The same for an operator, who is asked about the outage at a terminal unless they have given its length.
pub async fn vouch_in_person(home: &Home, last: &LastWitness, outage: Option<Duration>) -> Result<bool> {
    commands::vouch(&Visit { may_ask: true, ..Visit::to(home) }, last.said(), outage).await
}

/// Runs [`commands::check_record`].
pub async fn check_record(home: &Home) -> Result<()> {
    commands::check_record(&Visit::to(home)).await
}

/// Runs [`commands::release`].
pub async fn release(home: &Home, last: &LastWitness) -> Result<Option<String>> {
    home.check_owner()?;
    commands::release(&Visit::to(home), last.said()).await
}

/// One command's use of a home.
struct Visit<'a> {
    home: &'a Home,
    start: Instant,
    /// Whether a question may go to the terminal.
    may_ask: bool,
}

impl<'a> Visit<'a> {
    fn to(home: &'a Home) -> Self {
        Self { home, start: Instant::now(), may_ask: false }
    }
}

impl Premises for Visit<'_> {
    type Lock = Lock;

    fn custody(&self) -> Result<Custody, WitnessError> {
        Custody::open(self.home)
    }

    fn is_running(&self) -> Result<bool> {
        Ok(running_pid(self.home.dir())?.is_some())
    }

    fn lock(&self) -> Result<Lock> {
        Ok(self.home.lock_as_owner()?)
    }

    async fn refusal(&self, mark: Option<Mark>) -> Result<Option<Refusal>> {
        let home = self.home;
        let (chain_id, identity) = (home.genesis().chain_id(), home.identity().context("it has no keys")?);
        let config = HostConfig { directory: home.consensus_dir(), threads: 1 };
        let check = async move |host: Host| check_word(&host, &chain_id, &identity, mark.as_ref()).await;
        Ok(spawn_blocking(|| Host::run(config, check)).await?.err())
    }

    async fn api(&self, patience: Duration) -> Result<impl Line> {
        let client = local_client(self.home)?;
        let nodes = Nodes::new(vec![client.clone()], patience)?;
        nodes
            .retry(|client| async move { client.node().await })
            .await
            .context("the node's API does not answer")?;
        Ok(client)
    }

    async fn vouch_refusal(&self) -> Result<Option<String>> {
        Ok(own_node(self.home, &local_client(self.home)?).await?.vouch_refusal)
    }

    async fn time_guess(&self) -> Result<Option<TimeGuess>> {
        let node = own_node(self.home, &local_client(self.home)?).await?;
        node.applied_time_ms.map(|_| node.time_guess).context("the node has not opened its data")
    }

    fn accept_time(&self, time_ms: u64) -> Result<()> {
        Ok(ClockFiles::of(self.home)?.accept(UNIX_EPOCH + Duration::from_millis(time_ms))?)
    }

    fn ask_operator(&self, question: &str) -> Result<Option<bool>> {
        if !(self.may_ask && io::stdin().is_terminal() && io::stderr().is_terminal()) {
            return Ok(None);
        }
        eprint!("{question} [y/N] ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        Ok(Some(matches!(answer.trim(), "y" | "Y" | "yes")))
    }

    async fn block_time(&self) -> Result<Duration> {
        Ok(crate::blocks::block_time(self.home, &local_client(self.home)?).await)
    }

    fn elapsed(&self) -> Duration {
        self.start.elapsed()
    }

    async fn sleep(&self, time: Duration) {
        tokio::time::sleep(time).await;
    }
}
