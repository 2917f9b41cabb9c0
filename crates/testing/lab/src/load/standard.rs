//! Standard traffic on a schedule, for whichever keys are at hand, with some calls meant to fail.

use super::{Action, Step};
use anyhow::{Context, Result, ensure};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use std::{collections::HashSet, time::Duration};
use stepwise_engine::State;
use stepwise_offline::traffic::{
    self, Account, Call, Read, SAMPLE_ACCOUNTS, TRANSFERS_PER_READ, Traffic, account_query, transfer,
};
use stepwise_types::PublicKey;

/// One call in this many is followed by an odd one: an opening, or a call that should fail.
const ODD_EVERY: u64 = 100;

/// An endless schedule of standard traffic.
pub struct Standard {
    /// Among the accounts that our keys own, or among all if they own none.
    own: Traffic,
    /// Among all accounts, if our keys own only some.
    others: Option<Traffic>,
    signers: Vec<PublicKey>,
    owns_accounts: bool,
    rate: u64,
    random: ChaCha8Rng,
    calls: u64,
    reads: u64,
    odd: Option<Action>,
}

impl Standard {
    /// `rate` transfers a second among the accounts of `state`. `signers` are the members whose private
    /// keys are at hand. With none, there are only reads.
    pub fn new(state: &State, signers: Vec<PublicKey>, rate: u64, seed: u64) -> Result<Self> {
        ensure!(rate > 0, "the rate must be above zero");
        let held: HashSet<PublicKey> = signers.iter().copied().collect();
        let everyone = Traffic::over(state, seed, SAMPLE_ACCOUNTS, Box::new(|_| true))?
            .context("the ledger has no accounts; play a script that opens some")?;
        let owns_all = everyone.sampled().iter().all(|account| held.contains(&account.owner));
        let owned = match owns_all || held.is_empty() {
            true => None,
            false => {
                Traffic::over(state, seed, SAMPLE_ACCOUNTS, Box::new(move |owner| held.contains(owner)))?
            }
        };
        let owns_accounts = owns_all || owned.is_some();
        let (own, others) = match owned {
            Some(owned) => (owned, Some(everyone)),
            None => (everyone, None),
        };
        Ok(Self {
            own,
            others,
            signers,
            owns_accounts,
            rate,
            random: ChaCha8Rng::seed_from_u64(!seed),
            calls: 0,
            reads: 0,
            odd: None,
        })
    }

    /// The account with the most holds.
    pub fn giant(&self) -> &str {
        &self.others.as_ref().unwrap_or(&self.own).accounts()[0].id
    }

    /// The busiest accounts that our keys own, in order.
    pub fn owned(&self) -> &[Account] {
        if self.owns_accounts { self.own.sampled() } else { &[] }
    }

    /// How the keys at hand limit the traffic, if they do.
    pub fn caveat(&self) -> Option<String> {
        if self.signers.is_empty() {
            Some("No member's key was given, so the run only reads.".to_owned())
        } else if !self.owns_accounts {
            Some("The keys own no account, so transfers and holds of the original currency all fail, as they must.".into())
        } else {
            let count = self.own.sampled().len();
            let more = if count == SAMPLE_ACCOUNTS { " or more" } else { "" };
            self.others
                .is_some()
                .then(|| format!("The keys own only some accounts; {count}{more} of them send."))
        }
    }

    fn call(&mut self) -> Action {
        self.calls += 1;
        let call = self.own.next_call();
        let sender = &self.own.accounts()[call.sender()];
        let signer = if self.owns_accounts { sender.owner } else { self.signers[0] };
        let text = match (&call, &mut self.others) {
            (Call::Transfer { amount, .. }, Some(others)) if self.calls.is_multiple_of(4) => {
                let (Read::Account { account } | Read::Hold { account, .. }) = others.next_read();
                transfer(&sender.id, &others.accounts()[account].id, *amount)
            }
            _ => call.to_json(self.own.accounts()),
        };
        if self.calls.is_multiple_of(ODD_EVERY) {
            self.odd = Some(self.odd_call(call.sender(), signer));
        }
        Action::Call { signer, call: text }
    }

    fn odd_call(&mut self, sender: usize, mut signer: PublicKey) -> Action {
        let accounts = self.own.accounts();
        let Account { id, balance, holds, .. } = &accounts[sender];
        let other = &accounts[(sender + 1) % accounts.len()].id;
        let fresh: u64 = self.random.random_range(0..1 << 63);
        let new_account = format!("load-{fresh:x}");
        let call = match self.calls / ODD_EVERY % 8 {
            0 => transfer(id, other, i64::MAX as u64),
            1 => transfer(id, &new_account, 1),
            2 => transfer(&new_account, id, 1),
            3 => {
                signer = *self.signers.iter().find(|key| **key != signer).unwrap_or(&signer);
                transfer(id, other, 1)
            }
            4 => json!({"release_hold": {"account": id, "hold": fresh.to_string()}}).to_string(),
            5 => json!({"open": {"account": id}}).to_string(),
            6 => {
                let (hold, amount) = match holds.last() {
                    Some(&taken) => (taken, 1),
                    None => (fresh, balance.saturating_mul(2).clamp(1, i64::MAX as u128)),
                };
                let (hold, amount) = (hold.to_string(), amount.to_string());
                json!({"place_hold": {"account": id, "hold": hold, "amount": amount, "memo": ""}}).to_string()
            }
            _ => json!({"open": {"account": new_account}}).to_string(),
        };
        Action::Call { signer, call }
    }

    fn read(&mut self) -> Action {
        self.reads += 1;
        let traffic = self.others.as_mut().filter(|_| self.reads.is_multiple_of(2)).unwrap_or(&mut self.own);
        if self.reads.is_multiple_of(ODD_EVERY) {
            return Action::Read(account_query(&format!("absent-{}", self.reads)));
        }
        Action::Read(traffic.next_read().to_json(traffic.accounts()))
    }
}

impl Iterator for Standard {
    type Item = Step;

    fn next(&mut self) -> Option<Step> {
        let call_due = self.calls as f64 / traffic::calls_per_second(self.rate) as f64;
        let read_due = (self.reads * TRANSFERS_PER_READ) as f64 / self.rate as f64;
        let (due, action) = match self.odd.take() {
            Some(odd) => (call_due.min(read_due), odd),
            None if call_due <= read_due && !self.signers.is_empty() => (call_due, self.call()),
            None => (read_due, self.read()),
        };
        Some(Step { after: Duration::from_secs_f64(due), action })
    }
}
