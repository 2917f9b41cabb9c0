//! What operators do about a validator's mark: `node vouch` and `node release`.

use anyhow::Result;
use stepwise_home::Home;
use stepwise_signer::{Past, Witness};
use stepwise_witness::Custody;

/// Why the witness that last held a moved home's mark holds it no longer.
#[derive(clap::Args)]
#[group(multiple = false)]
pub struct LastWitness {
    /// What `node release` printed, for a home that has moved or changed its witness
    #[arg(long, value_name = "HEX")]
    receipt: Option<String>,
    /// Say instead that the machine which last held the mark has rebooted since, or no longer exists
    #[arg(long)]
    last_witness_is_gone: bool,
}

impl LastWitness {
    /// For a network that has only ever had one machine at a time.
    pub const GONE: Self = Self { receipt: None, last_witness_is_gone: true };
}

/// Whether the validator's witness holds a mark that bounds its votes.
pub async fn has_mark(home: &Home) -> Result<bool> {
    Ok(Custody::open(home)?.read().await?.is_some_and(|mark| mark.past != Past::Unknown || mark.is_vouched))
}

/// Takes an operator's word that a validator's home is its latest.
pub async fn vouch(home: &Home, last: &LastWitness) -> Result<()> {
    let custody = Custody::open(home)?;
    if !last.last_witness_is_gone {
        custody.check_released(last.receipt.as_deref()).await?;
    }
    home.vouch()?;
    Ok(stepwise_signer::vouch(&custody).await?)
}

/// Erases a stopped validator's mark, and gives a receipt.
pub async fn release(home: &Home) -> Result<String> {
    let _lock = home.lock_as_owner()?;
    Ok(Custody::open(home)?.release().await?)
}
