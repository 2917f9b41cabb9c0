//! The call that v2.1 adds.

use crate::{Book, calls::Transfer};
use alloc::vec::Vec;
use serde::Deserialize;
use stepwise_sdk::{Ledger, Places, Result, Signer, require};

const MAX_TRANSFERS: usize = 16;

/// Runs several transfers in order. If one fails, none happens.
#[derive(Deserialize)]
#[serde(bound = "")]
pub struct Batch<B: Book> {
    /// 1 to 16 of them.
    pub transfers: Vec<Transfer<B>>,
}

impl<B: Book> Batch<B> {
    /// Checks each transfer and names what it reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        check_count(self.transfers.len())?;
        self.transfers.iter().try_for_each(|transfer| transfer.prepare(places))
    }

    /// Runs the call.
    pub fn execute(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<()> {
        self.transfers.into_iter().try_for_each(|transfer| transfer.execute(ledger, signer))
    }
}

/// Checks the number of transfers in a batch.
pub fn check_count(transfers: usize) -> Result<()> {
    require((1..=MAX_TRANSFERS).contains(&transfers), "a batch has 1 to 16 transfers")
}
