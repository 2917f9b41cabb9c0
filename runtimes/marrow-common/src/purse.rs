//! An account's money in one currency.

use stepwise_sdk::{Holdings, Result};

/// What an account can spend, and the sum of its holds.
///
/// No sum here can overflow, because all the money of one currency fits 128 bits: the original is
/// only imported, in amounts below 2^63, and issuing any other is refused at that limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Purse {
    /// What the owner can spend.
    pub available: u128,
    /// The sum of the account's holds.
    pub held: u128,
}

impl Purse {
    /// With `amount` more to spend.
    pub fn credit(self, amount: u128) -> Self {
        Self { available: self.available + amount, ..self }
    }

    /// With `amount` less to spend.
    pub fn debit(self, amount: u128) -> Result<Self> {
        Ok(Self { available: self.available.checked_sub(amount).ok_or("insufficient funds")?, ..self })
    }

    /// With `amount` of its money set aside.
    pub fn hold(self, amount: u128) -> Result<Self> {
        // Only money that the account has is sure to fit the sum.
        self.debit(amount).map(|debited| Self { held: self.held + amount, ..debited })
    }

    /// With a hold of `amount` available again.
    pub fn release(self, amount: u128) -> Self {
        Self { held: self.held - amount, ..self.credit(amount) }
    }

    /// Reports both amounts to the host.
    #[inline(always)]
    pub fn report(self, currency: &[u8], holdings: &mut Holdings) {
        holdings.add(currency, "available", self.available);
        holdings.add(currency, "held", self.held);
    }
}
