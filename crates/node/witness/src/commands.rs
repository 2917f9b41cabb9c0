//! The steps of `node vouch` and `node release`.

use crate::{Custody, Line, MEMORY_VARIABLE, Saying, outage::confirm_outage};
use anyhow::{Context, Result, anyhow, bail, ensure};
use std::time::Duration;
use stepwise_signer::{Mark, Past, Refusal, Witness, WitnessError};
use stepwise_types::{api::TimeGuess, lag::stale_after};

/// How long a running node may take to read an operator's word. It looks once a second, and waits some blocks
/// after its start.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);
pub(crate) const POLL: Duration = Duration::from_millis(50);
const START: Duration = Duration::from_secs(2);

/// A node that is shown the seal of a block that it voted for holds a word back until it has applied that.
const SETTLING_BLOCKS: u32 = 4;

const STOPPED: &str = "only a running node takes your word. Start it, and run this again";

/// Why the witness that last held a moved home's mark holds it no longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastWitness<'a> {
    /// The operator says nothing of it.
    Unknown,
    /// `node release` printed this.
    Receipt(&'a str),
    /// The operator says that it has released the mark, has rebooted or no longer exists.
    Gone,
}

impl<'a> LastWitness<'a> {
    fn receipt(self) -> Option<&'a str> {
        if let Self::Receipt(receipt) = self { Some(receipt) } else { None }
    }
}

/// Where a command runs: a validator's home, its machine and its node, real or simulated.
#[expect(async_fn_in_trait, reason = "callers know the type, and so whether its futures can be sent")]
pub trait Premises {
    /// Keeps a node from starting until it is dropped.
    type Lock;

    /// The home's custody, for this command.
    fn custody(&self) -> Result<Custody, WitnessError>;

    /// Whether a node runs in the home.
    fn is_running(&self) -> Result<bool>;

    /// Fails if one does.
    fn lock(&self) -> Result<Self::Lock>;

    /// Why the stopped home cannot be the one that wrote `mark`.
    async fn refusal(&self, mark: Option<Mark>) -> Result<Option<Refusal>>;

    /// The line to the running node, whose API may take `patience` to listen.
    async fn api(&self, patience: Duration) -> Result<impl Line>;

    /// Why the running node says that a word did not count.
    async fn vouch_refusal(&self) -> Result<Option<String>>;

    /// What the running node would take the time to be, unless it knows. It fails while the node has no state.
    async fn time_guess(&self) -> Result<Option<TimeGuess>>;

    /// Has the validator take this time, in Unix milliseconds.
    fn accept_time(&self, time_ms: u64) -> Result<()>;

    /// The answer of a person at the terminal, if there is one.
    fn ask_operator(&self, question: &str) -> Result<Option<bool>>;

    /// The chain's block time.
    async fn block_time(&self) -> Result<Duration>;

    /// The time since any fixed moment.
    fn elapsed(&self) -> Duration;

    /// Lets time pass.
    async fn sleep(&self, time: Duration);
}

/// Gives a running validator an operator's word that its home is its latest, and that the chain has stood for `outage`.
/// It says whether the witness already held a mark with its last vote, which no word overrules.
pub async fn vouch(home: &impl Premises, last: LastWitness<'_>, outage: Option<Duration>) -> Result<bool> {
    let custody = home.custody()?;
    let mark = custody.read().await?;
    if mark.as_ref().is_some_and(|mark| mark.past == Past::Unused) {
        return Ok(true);
    }
    let had_mark = matches!(mark, Some(Mark { past: Past::In(place), .. }) if place.voted > place.floor);
    if last != LastWitness::Gone {
        custody.check_released(last.receipt()).await?;
    }
    if !is_running_soon(home).await? {
        check_record(home).await?;
        ensure!(had_mark, STOPPED);
        return Ok(true);
    }
    confirm_outage(home, outage).await?;
    tell_node(home, &custody).await.map(|()| had_mark)
}

/// Fails if a stopped home's vote record rules out any word for it.
pub async fn check_record(home: &impl Premises) -> Result<()> {
    let _lock = home.lock()?;
    let mark = home.custody()?.read().await?;
    home.refusal(mark).await?.map_or(Ok(()), |refusal| Err(refuse(refusal)))
}

/// A node that has only just been started has yet to lock its home.
async fn is_running_soon(home: &impl Premises) -> Result<bool> {
    let deadline = home.elapsed() + START;
    while !home.is_running()? {
        if home.elapsed() > deadline {
            return Ok(false);
        }
        home.sleep(POLL).await;
    }
    Ok(true)
}

/// A running node checks its vote record itself. A word that it refuses or does not read is taken back, and
/// no later run can use one that is left.
async fn tell_node(home: &impl Premises, custody: &Custody) -> Result<()> {
    let block_time = home.block_time().await?;
    let deadline = home.elapsed() + PATIENCE + stale_after(block_time);
    let settled = home.elapsed() + SETTLING_BLOCKS * block_time;
    tell(home, custody, Saying::Latest).await?;
    while let Err(error) = stepwise_signer::vouch(custody).await {
        if error != WitnessError::Conflict || home.elapsed() > deadline {
            bail!(error);
        }
    }
    loop {
        home.sleep(POLL).await;
        let mark = custody.read().await?.context("the witness has come back empty: vouch again")?;
        let refusal = home.vouch_refusal().await;
        let error = match refusal {
            Ok(Some(_)) if mark.is_vouched && home.elapsed() < settled => continue,
            Ok(Some(refusal)) => anyhow!("your word does not count: {refusal}"),
            _ if !mark.is_vouched && mark.past == Past::Unknown => refuse(
                "the node has restarted, or has refused because this home never voted or lacks a known vote",
            ),
            Ok(None) if !mark.is_vouched => return Ok(()),
            _ if home.elapsed() < deadline => continue,
            Ok(None) => anyhow!(
                "the node has not acted on your word. See `stepwise node ready`, and give this command the node's {MEMORY_VARIABLE}",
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

async fn tell(home: &impl Premises, custody: &Custody, saying: Saying) -> Result<()> {
    Ok(custody.tell(saying, &home.api(PATIENCE).await?).await?)
}

fn refuse(refusal: impl std::fmt::Display) -> anyhow::Error {
    anyhow!(
        "{refusal}. It joins by itself once a quorum of the others runs. If too few can, see \
         docs/operate/disaster-recovery.md, or docs/operate/deploy.md if the chain has not begun"
    )
}

/// Erases a validator's mark from its last witness, and gives a receipt. With `last`, it only tells the node that this
/// was done, so that a recovery may give it a new mark.
pub async fn release(home: &impl Premises, last: LastWitness<'_>) -> Result<Option<String>> {
    let custody = home.custody()?;
    if last != LastWitness::Unknown {
        if let Some(receipt) = last.receipt() {
            custody.check_receipt(receipt).await?;
        }
        ensure!(is_running_soon(home).await?, STOPPED);
        tell(home, &custody, Saying::Released).await?;
        return Ok(None);
    }
    let lock = (!custody.has_changed_witness().await).then(|| home.lock()).transpose()?;
    if custody.names_witness()
        && !custody.has_changed_witness().await
        && custody.holds_mark().await == Ok(true)
        && matches!(home.refusal(custody.read().await?).await, Ok(Some(Refusal::LacksVote)))
    {
        bail!(
            "nothing was erased, since the witness's mark has a vote that this home lacks, and so is a later home's. \
             A validator that keeps its remote witness needs no release"
        );
    }
    let receipt = custody.release().await?;
    // A node that runs here has changed its witness, and this command knows that the earlier one is empty.
    if lock.is_none() && home.is_running()? {
        tell(home, &custody, Saying::Released)
            .await
            .context("the mark is erased, but the node was not told")?;
    }
    Ok(Some(receipt))
}
