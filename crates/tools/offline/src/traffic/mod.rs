//! Standard traffic: who sends what, from a seed and a state.
//!
//! The stream does not depend on any answer, so the same seed gives a rehearsal and a live run the
//! same calls.

mod own;
mod sample;
pub mod script;
mod tail;

pub use own::{Funds, OwnTraffic, Typical};
pub use sample::sample;

use crate::Error;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use std::collections::VecDeque;
use stepwise_engine::State;
use stepwise_types::PublicKey;
use tail::Tail;

/// The transfers a second of standard traffic.
pub const STANDARD_RATE: u64 = 3000;

/// Standard traffic has one hold operation for this many transfers.
pub const TRANSFERS_PER_HOLD_OPERATION: u64 = 10;

/// Standard traffic has one read for this many transfers.
pub const TRANSFERS_PER_READ: u64 = 3;

/// The busiest accounts, which standard traffic keeps in memory. Hold operations use only these.
pub const SAMPLE_ACCOUNTS: usize = 1_000_000;

/// Says whether an owner's accounts take part.
pub type Usable = dyn Fn(&PublicKey) -> bool + Send + Sync;

/// A placed hold is released once this many later ones are open. At the standard rate that takes
/// half a minute, so the release rarely overtakes it.
const OPEN_HOLDS: usize = 4096;

/// An account as it was before the traffic began.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Account {
    /// Its id.
    pub id: String,
    /// The key that may spend from it.
    pub owner: PublicKey,
    /// The cents that the owner can spend.
    pub balance: u128,
    /// The ids of some of its holds in the original currency. The stream releases and reads no other old ones.
    pub holds: Vec<u64>,
}

/// A call. Accounts are indexes into [`Traffic::accounts`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of the JSON calls")]
pub enum Call {
    Transfer { from: usize, to: usize, amount: u64 },
    PlaceHold { account: usize, hold: u64, amount: u64, memo: String },
    ReleaseHold { account: usize, hold: u64 },
}

/// A query. Accounts are indexes into [`Traffic::accounts`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of the JSON queries")]
pub enum Read {
    Account { account: usize },
    Hold { account: usize, hold: u64 },
}

impl Call {
    /// The account whose owner signs.
    pub fn sender(&self) -> usize {
        match *self {
            Self::Transfer { from, .. } => from,
            Self::PlaceHold { account, .. } | Self::ReleaseHold { account, .. } => account,
        }
    }

    /// The text to sign.
    pub fn to_json(&self, accounts: &[Account]) -> String {
        let id = |index: &usize| &accounts[*index].id;
        match self {
            Self::Transfer { from, to, amount } => return transfer(id(from), id(to), *amount),
            Self::PlaceHold { account, hold, amount, memo } => json!({"place_hold": {
                "account": id(account), "hold": hold.to_string(), "amount": amount.to_string(), "memo": memo,
            }}),
            Self::ReleaseHold { account, hold } => {
                json!({"release_hold": {"account": id(account), "hold": hold.to_string()}})
            }
        }
        .to_string()
    }
}

impl Read {
    /// The text to send.
    pub fn to_json(&self, accounts: &[Account]) -> String {
        match *self {
            Self::Account { account } => account_query(&accounts[account].id),
            Self::Hold { account, hold } => {
                json!({"hold": {"account": accounts[account].id, "hold": hold.to_string()}}).to_string()
            }
        }
    }
}

/// The text that asks for an account.
pub fn account_query(account: &str) -> String {
    json!({"account": {"account": account}}).to_string()
}

/// The text that asks for a currency.
pub(crate) fn currency_query(code: &str) -> String {
    json!({"currency": {"currency": code}}).to_string()
}

/// The text of a transfer.
pub fn transfer(from: &str, to: &str, amount: u64) -> String {
    json!({"transfer": {"from": from, "to": to, "amount": amount.to_string()}}).to_string()
}

/// An endless stream of calls and reads. Reads have their own randomness, so taking more or fewer of
/// them does not change the calls.
pub struct Traffic {
    /// The sample and then, with a tail, one place for each [`Role`].
    accounts: Vec<Account>,
    sampled: usize,
    tail: Option<Tail>,
    /// Present if the accounts have come without their holds.
    unread: Option<sample::Holds>,
    calls: ChaCha8Rng,
    reads: ChaCha8Rng,
    call_count: u64,
    /// How many of each account's old holds have been released.
    released: Vec<u32>,
    placed: VecDeque<(usize, u64)>,
}

/// What an account is drawn for.
#[derive(Clone, Copy)]
enum Role {
    Sender,
    Receiver,
    Read,
}

impl Traffic {
    /// Traffic among all the `usable` accounts of `state`, if there are any. It keeps the `sampled` busiest
    /// in memory, and holds on to the state if there are more.
    pub fn over(
        state: &State,
        seed: u64,
        sampled: usize,
        usable: Box<Usable>,
    ) -> Result<Option<Self>, Error> {
        Self::among(sample(state, sampled, &usable)?, state, (seed, sampled), usable)
    }

    /// The same calls, for a caller that can wait for a read between two. It reads an account's holds only once it
    /// would release one, which spares a short run most of them. Its reads ask for no others.
    pub fn lazily_over(
        state: &State,
        seed: u64,
        sampled: usize,
        usable: Box<Usable>,
    ) -> Result<Option<Self>, Error> {
        let traffic =
            Self::among(sample::without_holds(state, sampled, &usable)?, state, (seed, sampled), usable)?;
        let unread = Some(sample::Holds::of(state)?);
        Ok(traffic.map(|traffic| Self { unread, ..traffic }))
    }

    fn among(
        accounts: Vec<Account>,
        state: &State,
        (seed, sampled): (u64, usize),
        usable: Box<Usable>,
    ) -> Result<Option<Self>, Error> {
        let Some(last) = accounts.last().cloned() else { return Ok(None) };
        let mut traffic = Self::new(seed, accounts);
        if traffic.sampled == sampled {
            traffic.tail = Some(Tail::below(&last, state, usable)?);
            traffic.accounts.extend(vec![last; Role::Read as usize + 1]);
        }
        Ok(Some(traffic))
    }

    /// Traffic among `accounts`, the busiest first.
    ///
    /// # Panics
    /// If there are no accounts.
    pub fn new(seed: u64, accounts: Vec<Account>) -> Self {
        assert!(!accounts.is_empty(), "traffic needs an account");
        let stream = |number| {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            random.set_stream(number);
            random
        };
        let released = vec![0; accounts.len()];
        Self {
            sampled: accounts.len(),
            accounts,
            tail: None,
            unread: None,
            calls: stream(0),
            reads: stream(1),
            call_count: 0,
            released,
            placed: VecDeque::new(),
        }
    }

    /// The accounts that the latest call and the latest read index.
    pub fn accounts(&self) -> &[Account] {
        &self.accounts
    }

    /// The busiest accounts, in order. They are the start of [`Self::accounts`] that never changes.
    pub fn sampled(&self) -> &[Account] {
        &self.accounts[..self.sampled]
    }

    /// The next call: ten transfers, then one hold operation. For `rate` transfers a second, take
    /// [`calls_per_second`].
    pub fn next_call(&mut self) -> Call {
        self.call_count += 1;
        if self.call_count.is_multiple_of(TRANSFERS_PER_HOLD_OPERATION + 1) {
            self.hold_operation()
        } else {
            self.transfer()
        }
    }

    /// The next read. One in five asks for a hold, which may have been released.
    pub fn next_read(&mut self) -> Read {
        let account = self.draw(Role::Read);
        let holds = &self.accounts[account].holds;
        let pick: usize = self.reads.random_range(0..usize::MAX);
        match self.reads.random_range(0..10) {
            0 if !holds.is_empty() => Read::Hold { account, hold: holds[pick % holds.len()] },
            1 if !self.placed.is_empty() => {
                let (account, hold) = self.placed[pick % self.placed.len()];
                Read::Hold { account, hold }
            }
            _ => Read::Account { account },
        }
    }

    fn draw(&mut self, role: Role) -> usize {
        let random = if matches!(role, Role::Read) { &mut self.reads } else { &mut self.calls };
        let Some(tail) = &self.tail else { return zipf(random, self.sampled) };
        loop {
            let rank = zipf(random, tail.ranks(self.sampled));
            if rank < self.sampled {
                return rank;
            }
            if let Some(account) = tail.draw(random).expect("choosing the sample has read every header") {
                self.accounts[self.sampled + role as usize] = account;
                return self.sampled + role as usize;
            }
        }
    }

    fn transfer(&mut self) -> Call {
        // Drawing only the receiver again would have busy accounts send more than they receive.
        let (from, to) = loop {
            let (from, to) = (self.draw(Role::Sender), self.draw(Role::Receiver));
            if self.accounts[from].id != self.accounts[to].id || self.sampled == 1 {
                break (from, to);
            }
        };
        // The poorer side sets the size in both directions, so that no balance drifts downward.
        let amount =
            small_amount(&mut self.calls, self.accounts[from].balance.min(self.accounts[to].balance));
        Call::Transfer { from, to, amount }
    }

    /// The next of an account's old holds to release.
    fn oldest_hold(&mut self, index: usize) -> Option<u64> {
        let account = &mut self.accounts[index];
        if let Some(unread) = self.unread.as_ref().filter(|_| account.holds.is_empty()) {
            // Whoever runs these calls reads those pages too, and reports what is wrong with them.
            unread.fill(index, account).ok()?;
        }
        account.holds.get(self.released[index] as usize).copied()
    }

    fn hold_operation(&mut self) -> Call {
        let account = zipf(&mut self.calls, self.sampled);
        if self.placed.len() >= OPEN_HOLDS
            && let Some((account, hold)) = self.placed.pop_front()
        {
            return Call::ReleaseHold { account, hold };
        }
        if self.calls.random_bool(0.5)
            && let Some(hold) = self.oldest_hold(account)
        {
            self.released[account] += 1;
            return Call::ReleaseHold { account, hold };
        }
        // Random ids spread over the whole account, on both sides of a cursor inside it.
        let hold = self.calls.random_range(0..1 << 63);
        self.placed.push_back((account, hold));
        let amount = small_amount(&mut self.calls, self.accounts[account].balance / 5) * 5;
        Call::PlaceHold { account, hold, amount, memo: format!("card authorization {}", self.call_count) }
    }
}

/// An amount so small against `balance` that millions of them rarely add up to it.
fn small_amount(random: &mut ChaCha8Rng, balance: u128) -> u64 {
    random.random_range(1..=(balance / 4000).clamp(1, 10_000) as u64)
}

/// The calls in one second of standard traffic at `rate` transfers a second.
pub fn calls_per_second(rate: u64) -> u64 {
    rate + rate / TRANSFERS_PER_HOLD_OPERATION
}

/// An index below `count`, drawn with a chance close to inversely proportional to its rank.
fn zipf(random: &mut ChaCha8Rng, count: usize) -> usize {
    let rank = (count as f64 + 1.0).powf(random.random());
    (rank as usize).clamp(1, count) - 1
}
