//! The calls of v4, on any layout that is [`Clearing`].
//!
//! A call that can lower a member's available cents gives a [`Payer`], by which v4.1 checks the limit.

mod holds;
mod payments;

pub use holds::{Capture, Exchange, PlaceHold};
pub use payments::{Batch, Open, Redeem, SetLimit, Transfer};

use crate::Clearing;
use marrow_common::calls::ReleaseHold;
use marrow_v2::{AddCurrency, Code, Issue};
use serde::Deserialize;
use stepwise_sdk::{Ledger, Places, PublicKey, Result, Signer};

/// The member whose available cents a call has lowered, if there is one.
pub type Payer = Option<PublicKey>;

/// The payer, once `owner` has paid this much to `receiver`, or set it aside.
fn payer(owner: PublicKey, receiver: Option<PublicKey>, currency: Code, amount: u128) -> Payer {
    (currency == Code::ORIGINAL && amount > 0 && receiver != Some(owner)).then_some(owner)
}

/// What a member or the operators can ask for.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case", bound = "")]
#[allow(missing_docs, reason = "each variant is the type that it holds")]
pub enum Call<B: Clearing> {
    Open(Open),
    Transfer(Transfer),
    PlaceHold(PlaceHold),
    ReleaseHold(ReleaseHold<B>),
    AddCurrency(AddCurrency),
    Issue(Issue),
    Batch(Batch),
    Capture(Capture),
    Exchange(Exchange),
    Redeem(Redeem),
    SetLimit(SetLimit),
}

impl<B: Clearing> Call<B> {
    /// Checks what needs no state, and names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        match self {
            Self::Open(call) => call.prepare(places),
            Self::Transfer(call) => call.prepare(places),
            Self::PlaceHold(call) => call.prepare(places),
            Self::ReleaseHold(call) => call.prepare(places),
            Self::AddCurrency(call) => call.prepare(places),
            Self::Issue(call) => call.prepare(places),
            Self::Batch(call) => call.prepare(places),
            Self::Capture(call) => call.prepare(places),
            Self::Exchange(call) => call.prepare(places),
            Self::Redeem(call) => call.prepare(places),
            Self::SetLimit(call) => call.prepare(places),
        }
    }

    /// Runs the call.
    pub fn execute(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<Payer> {
        match self {
            Self::Transfer(call) => call.execute(ledger, signer),
            Self::PlaceHold(call) => call.execute(ledger, signer),
            Self::Batch(call) => call.execute(ledger, signer),
            Self::Exchange(call) => call.execute(ledger, signer),
            Self::Open(call) => call.execute(ledger, signer).map(|()| None),
            Self::ReleaseHold(call) => call.execute(ledger, signer).map(|()| None),
            Self::AddCurrency(call) => call.execute(ledger, signer).map(|()| None),
            Self::Issue(call) => call.execute(ledger, signer).map(|()| None),
            Self::Capture(call) => call.execute(ledger, signer).map(|()| None),
            Self::Redeem(call) => call.execute(ledger, signer).map(|()| None),
            Self::SetLimit(call) => call.execute(ledger, signer).map(|()| None),
        }
    }
}
