//! What operators do about a validator's mark: `node vouch` and `node release`.

use crate::{may_stop::own_node, processes::local_client};
use anyhow::{Context, Result, anyhow, bail, ensure};
use std::time::{Duration, Instant};
use stepwise_client::Nodes;
use stepwise_consensus::check_word;
use stepwise_home::{Home, running_pid};
use stepwise_host::{Host, HostConfig};
use stepwise_signer::{Mark, Past, Refusal, Witness, WitnessError};
use stepwise_types::lag::stale_after;
use stepwise_witness::{Custody, Saying};
use tokio::{task::spawn_blocking, time::sleep};

/// How long a running node may take to read an operator's word. It looks once a second, and waits some blocks
/// after its start.
const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(50);
const START: Duration = Duration::from_secs(2);

const STOPPED: &str = "only a running node takes your word. Start it, and run this again";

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
}

/// Whether the validator's witness holds a mark that bounds its votes.
pub async fn has_mark(home: &Home) -> Result<bool> {
    Ok(Custody::open(home)?.read().await?.is_some_and(|mark| mark.past != Past::Unknown))
}

/// Gives a running validator an operator's word that its home is its latest.
/// It says whether the witness already held a mark with its last vote, which no word overrules.
pub async fn vouch(home: &Home, last: &LastWitness) -> Result<bool> {
    let custody = Custody::open(home)?;
    let mark = custody.read().await?;
    if mark.as_ref().is_some_and(|mark| mark.past == Past::Unused) {
        return Ok(true);
    }
    let had_mark = matches!(mark, Some(Mark { past: Past::In(place), .. }) if place.voted > place.floor);
    if !last.last_witness_is_gone {
        custody.check_released(last.receipt.as_deref()).await?;
    }
    if !is_running_soon(home).await? {
        check_record(home).await?;
        ensure!(had_mark, STOPPED);
        return Ok(true);
    }
    tell_node(home, &custody).await.map(|()| had_mark)
}

/// Fails if a stopped home's vote record rules out any word for it.
pub async fn check_record(home: &Home) -> Result<()> {
    let _lock = home.lock_as_owner()?;
    let mark = Custody::open(home)?.read().await?;
    refusal(home, mark).await?.map_or(Ok(()), |refusal| Err(refuse(refusal)))
}

/// A node that has only just been started has yet to lock its home.
async fn is_running_soon(home: &Home) -> Result<bool> {
    let deadline = Instant::now() + START;
    while running_pid(home.dir())?.is_none() {
        if Instant::now() > deadline {
            return Ok(false);
        }
        sleep(POLL).await;
    }
    Ok(true)
}

/// Why a stopped home cannot be the one that wrote `mark`.
async fn refusal(home: &Home, mark: Option<Mark>) -> Result<Option<Refusal>> {
    let (chain_id, identity) = (home.genesis().chain_id(), home.identity().context("it has no keys")?);
    let config = HostConfig { directory: home.consensus_dir(), threads: 1 };
    let check = async move |host: Host| check_word(&host, &chain_id, &identity, mark.as_ref()).await;
    Ok(spawn_blocking(|| Host::run(config, check)).await?.err())
}

/// A running node checks its vote record itself. A word that it refuses or does not read is taken back, and
/// no later run can use one that is left.
async fn tell_node(home: &Home, custody: &Custody) -> Result<()> {
    let client = local_client(home)?;
    let deadline = Instant::now() + PATIENCE + stale_after(crate::blocks::block_time(home, &client).await);
    tell(home, custody, Saying::Latest).await?;
    while let Err(error) = stepwise_signer::vouch(custody).await {
        if error != WitnessError::Conflict || Instant::now() > deadline {
            bail!(error);
        }
    }
    loop {
        sleep(POLL).await;
        let mark = custody.read().await?.context("the witness has come back empty: vouch again")?;
        let refusal = own_node(home, &client).await.map(|node| node.vouch_refusal);
        let error = match refusal {
            Ok(Some(refusal)) => anyhow!("your word does not count: {refusal}"),
            _ if !mark.is_vouched && mark.past == Past::Unknown => refuse(
                "the node has restarted, or has refused because this home never voted or lacks a known vote",
            ),
            Ok(None) if !mark.is_vouched => return Ok(()),
            _ if Instant::now() < deadline => continue,
            Ok(None) => anyhow!(
                "the node has not acted on your word. See `stepwise node ready`, and give this command the node's {}",
                stepwise_witness::MEMORY_VARIABLE
            ),
            Err(error) => error.context("the node's API does not say whether your word counts"),
        };
        let withdrawn = Mark { is_vouched: false, ..mark.clone() };
        match if mark.is_vouched { custody.swap(Some(&mark), Some(&withdrawn)).await } else { Ok(()) } {
            Err(WitnessError::Conflict) => {}
            withdrawal => return Err(withdrawal.map_or_else(Into::into, |()| error)),
        }
    }
}

/// Gives a word to a running node, whose API may not listen yet.
async fn tell(home: &Home, custody: &Custody, saying: Saying) -> Result<()> {
    let client = local_client(home)?;
    let nodes = Nodes::new(vec![client.clone()], PATIENCE)?;
    nodes
        .retry(|client| async move { client.node().await })
        .await
        .context("the node's API does not answer")?;
    Ok(custody.tell(saying, &client).await?)
}

fn refuse(refusal: impl std::fmt::Display) -> anyhow::Error {
    anyhow!(
        "{refusal}. It joins by itself once a quorum of the others runs. If too few can, see \
         docs/operate/disaster-recovery.md, or docs/operate/deploy.md if the chain has not begun"
    )
}

/// Erases a validator's mark from its last witness, and gives a receipt. With `last`, it only tells the node that this
/// was done, so that a recovery may give it a new mark.
pub async fn release(home: &Home, last: &LastWitness) -> Result<Option<String>> {
    home.check_owner()?;
    let custody = Custody::open(home)?;
    if last.receipt.is_some() || last.last_witness_is_gone {
        if let Some(receipt) = &last.receipt {
            custody.check_receipt(receipt).await?;
        }
        ensure!(is_running_soon(home).await?, STOPPED);
        tell(home, &custody, Saying::Released).await?;
        return Ok(None);
    }
    let lock = (!custody.has_changed_witness().await).then(|| home.lock()).transpose()?;
    if home.config().witness.is_some()
        && !custody.has_changed_witness().await
        && custody.holds_mark().await == Ok(true)
        && matches!(refusal(home, custody.read().await?).await, Ok(Some(Refusal::LacksVote)))
    {
        bail!(
            "nothing was erased, since the witness's mark has a vote that this home lacks, and so is a later home's. \
             A validator that keeps its remote witness needs no release"
        );
    }
    let receipt = custody.release().await?;
    // A node that runs here has changed its witness, and this command knows that the earlier one is empty.
    if lock.is_none() && running_pid(home.dir())?.is_some() {
        tell(home, &custody, Saying::Released)
            .await
            .context("the mark is erased, but the node was not told")?;
    }
    Ok(Some(receipt))
}
