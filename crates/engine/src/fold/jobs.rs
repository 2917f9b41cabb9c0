//! The large accounts that are being converted, and the order in which they get steps.

use borsh::{BorshDeserialize, BorshSerialize};

/// The most accounts that can be in demand at once.
pub const MAX_DEMANDED: usize = 64;

/// A large account whose conversion has been taken up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Job {
    /// The account's id.
    pub account: String,
    /// Whether a call or a query has waited for it. Otherwise the sweep came upon it.
    pub is_demanded: bool,
}

/// The jobs in the order of their next turns. Those in demand come first, and take turns.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Jobs(Vec<Job>);

impl Jobs {
    /// All of them.
    pub fn all(&self) -> &[Job] {
        &self.0
    }

    /// Those that somebody waits for.
    pub fn demanded(&self) -> &[Job] {
        &self.0[..self.0.partition_point(|job| job.is_demanded)]
    }

    /// Whether somebody waits for this account.
    pub fn is_demanded(&self, account: &str) -> bool {
        self.demanded().iter().any(|job| job.account == account)
    }

    /// Gives a job the next turn after those in demand, in place of any other for its account.
    pub(crate) fn add(&mut self, job: Job) {
        self.remove(&job.account);
        self.0.insert(self.demanded().len(), job);
    }

    pub(crate) fn remove(&mut self, account: &str) {
        self.0.retain(|job| job.account != account);
    }
}
