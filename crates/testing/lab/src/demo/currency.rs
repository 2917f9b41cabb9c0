//! What only v2 can do: a second currency, on the same accounts that v1 traffic keeps busiest.

use crate::load::{Action, Step};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use std::time::Duration;
use stepwise_offline::traffic::{Account, account_query};
use stepwise_types::{PublicKey, governance};

pub const CODE: &str = "GOLD";

const BUSIEST_ACCOUNTS: usize = 20;

/// More than 64 bits hold, to show that amounts are wider in v2.
const ISSUED: u128 = 1 << 80;

/// The steps after which the pattern of calls and reads repeats.
const CYCLE: u64 = 8;

/// The time from placing a hold to releasing it.
const HOLD_SECONDS: u64 = 10;

/// An endless schedule of transfers, holds and reads in the second currency.
pub struct SecondCurrency {
    issuer: PublicKey,
    /// Ids and owners. The last two are opened for the occasion, so the keys need own no others.
    accounts: Vec<(String, PublicKey)>,
    per_second: u64,
    random: ChaCha8Rng,
    first_hold: u64,
    step: u64,
}

impl SecondCurrency {
    /// A fiftieth of standard traffic at `rate`, among the first of `owned`.
    pub fn new(issuer: PublicKey, owned: &[Account], rate: u64, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed.rotate_left(32) ^ 2);
        let first_hold = random.random_range(0..1 << 62);
        let busiest = owned.iter().take(BUSIEST_ACCOUNTS).map(|account| (account.id.clone(), account.owner));
        let opened = ["vault", "mint"].map(|name| (format!("demo-{name}-{first_hold:x}"), issuer));
        Self {
            issuer,
            accounts: busiest.chain(opened).collect(),
            per_second: (rate / 50).max(40),
            random,
            first_hold,
            step: 0,
        }
    }

    /// The operators' call that adds the currency.
    pub fn creation(&self) -> governance::Action {
        let call = json!({"add_currency": {"currency": CODE, "decimals": 18, "issuer": self.issuer}});
        governance::Action::Call(call.to_string())
    }

    /// Opens the new accounts, and gives every account some of the currency.
    pub fn issuance(&self) -> Vec<Step> {
        let call = |call: Value| Action::Call { signer: self.issuer, call: call.to_string() };
        let opens = self.accounts.iter().rev().take(2).map(|(id, _)| call(json!({"open": {"account": id}})));
        let issue = |id| call(json!({"issue": {"currency": CODE, "to": id, "amount": ISSUED.to_string()}}));
        let issues = self.accounts.iter().map(|(id, _)| issue(id));
        let actions = opens.chain([Action::Settle]).chain(issues).chain([Action::Settle]);
        actions.map(|action| Step { after: Duration::ZERO, action }).collect()
    }

    /// The account and id of the hold that a cycle places.
    fn hold(&self, cycle: u64) -> (&(String, PublicKey), String) {
        (&self.accounts[cycle as usize % self.accounts.len()], (self.first_hold + cycle).to_string())
    }
}

impl Iterator for SecondCurrency {
    type Item = Step;

    fn next(&mut self) -> Option<Step> {
        let [from, to] = [(); 2].map(|()| self.random.random_range(0..self.accounts.len()));
        let amount = self.random.random_range(1..ISSUED >> 14).to_string();
        let ((from, sender), (to, _)) = (&self.accounts[from], &self.accounts[to]);
        let cycle = self.step / CYCLE;
        let ((account, owner), hold) = self.hold(cycle);
        let old_cycle = cycle.checked_sub(self.per_second * HOLD_SECONDS / CYCLE).unwrap_or(cycle / 2);
        let ((old_account, old_owner), old_hold) = self.hold(old_cycle);
        let call = |signer: &PublicKey, call: Value| Action::Call { signer: *signer, call: call.to_string() };
        let action = match self.step % CYCLE {
            0 => call(
                owner,
                json!({"place_hold": {"account": account, "hold": hold, "amount": amount, "memo": "", "currency": CODE}}),
            ),
            1 => Action::Read(json!({"hold": {"account": old_account, "hold": old_hold}}).to_string()),
            2 => Action::Read(account_query(from)),
            // As a v1 client would send it. It must fail, since that client cannot see this money.
            3 if cycle.is_multiple_of(2) => {
                call(old_owner, json!({"release_hold": {"account": old_account, "hold": old_hold}}))
            }
            3 => call(
                old_owner,
                json!({"release_hold": {"account": old_account, "hold": old_hold, "currency": CODE}}),
            ),
            _ => call(
                sender,
                json!({"transfer": {"from": from, "to": to, "amount": amount, "currency": CODE}}),
            ),
        };
        let after = Duration::from_secs_f64(self.step as f64 / self.per_second as f64);
        self.step += 1;
        Some(Step { after, action })
    }
}
