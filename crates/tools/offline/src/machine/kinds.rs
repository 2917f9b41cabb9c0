//! Kinds of call that stress different parts of a block.

use crate::traffic::{Account, Traffic, transfer};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use std::collections::VecDeque;
use stepwise_types::{Envelope, Height, Nonce, Transaction};

/// What all the calls of a block are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Transfers that share no account. This is the standard.
    Transfers,
    /// The standard traffic: transfers and holds among accounts of which a few are busy.
    Mixed,
    /// Transfers between the same two accounts.
    Hot,
    /// Overdrafts, which write nothing.
    Failing,
    /// Transfers to accounts that do not exist.
    Missing,
    /// Transfers whose outcomes the state keeps.
    LongLived,
    /// Transfers that each have a payment id.
    PaymentIds,
    /// New accounts.
    Opens,
    /// New holds.
    Holds,
    /// Releases of the holds that earlier blocks have placed.
    Releases,
    /// New holds with memos of 600 bytes.
    Memos,
    /// The same with 16,000 bytes.
    BigMemos,
    /// The same with every byte escaped.
    Escapes,
    /// Transfers between the same two accounts, after 30,000 spaces.
    Padded,
    /// Sixteen transfers in one call, for a module that has batches.
    Batches,
}

/// Makes calls of any kind. It goes round the sampled accounts, so each is as cold as it can be.
pub(super) struct Maker {
    traffic: Traffic,
    next: usize,
    /// The holds that it has placed and not released.
    placed: VecDeque<(Account, String)>,
    random: ChaCha8Rng,
    /// Whether the largest account gets no call. No valid block has one while a fold converts it.
    pub spares_giant: bool,
}

impl Maker {
    pub fn new(traffic: Traffic) -> Self {
        Self {
            traffic,
            next: 0,
            placed: VecDeque::new(),
            random: ChaCha8Rng::seed_from_u64(1),
            spares_giant: false,
        }
    }

    /// An unsigned call for the block after `height`.
    pub fn make(&mut self, kind: Kind, height: Height) -> Transaction {
        let (signer, call) = self.call(kind);
        let call = Transaction::unsigned(signer.owner, height + 50, Nonce(self.random.random()), call);
        match kind {
            Kind::LongLived => Transaction {
                starts: Some(1),
                expires: height + self.random.random_range(200..2_000),
                ..call
            },
            Kind::PaymentIds => {
                let id = self.random.random::<u128>().to_string();
                let envelope =
                    Envelope::new(call.signer, None, call.expires, call.nonce, Some(id), [&*call.call]);
                envelope.expect("one transfer fits").calls(None, call.signature).next().expect("it has one")
            }
            _ => call,
        }
    }

    fn call(&mut self, kind: Kind) -> (Account, String) {
        let id = self.random.random_range(1u64 << 40..1 << 60).to_string();
        let (from, id) = match kind {
            Kind::Mixed => loop {
                let (call, accounts) = (self.traffic.next_call(), self.traffic.accounts());
                let text = call.to_json(accounts);
                if !self.spares_giant || !text.contains(&self.traffic.sampled()[0].id) {
                    return (accounts[call.sender()].clone(), text);
                }
            },
            Kind::Hot | Kind::Padded => (self.traffic.sampled()[1].clone(), id),
            Kind::Releases => self.placed.pop_front().unwrap_or_else(|| (self.cold(), id)),
            _ => (self.cold(), id),
        };
        if kind == Kind::Holds {
            self.placed.push_back((from.clone(), id.clone()));
        }
        let mut hold = |letters: &[u8], length| {
            let letter = |_| char::from(letters[self.random.random_range(0..letters.len())]);
            let memo = String::from_iter((0..length).map(letter));
            json!({"place_hold": {"account": from.id, "hold": id, "amount": "1", "memo": memo}}).to_string()
        };
        let call = match kind {
            Kind::Holds => hold(b"0", 0),
            Kind::Memos => hold(b"0123456789abcdef", 600),
            Kind::BigMemos => hold(b"0123456789abcdef", 16_000),
            Kind::Escapes => hold(b"\n\r\t\"\\", 16_000),
            Kind::Transfers | Kind::LongLived | Kind::PaymentIds | Kind::Mixed => {
                transfer(&from.id, &self.cold().id, 1)
            }
            Kind::Hot => transfer(&from.id, &self.traffic.sampled()[2].id, 1),
            Kind::Padded => " ".repeat(30_000) + &transfer(&from.id, &self.traffic.sampled()[2].id, 1),
            Kind::Failing => transfer(&from.id, &self.cold().id, 1 << 62),
            Kind::Missing => transfer(&from.id, &id, 1),
            Kind::Opens => json!({"open": {"account": id}}).to_string(),
            Kind::Releases => json!({"release_hold": {"account": from.id, "hold": id}}).to_string(),
            Kind::Batches => {
                let one = |_| json!({"from": from.id, "to": self.cold().id, "amount": "1"});
                json!({"batch": {"transfers": Vec::from_iter((0..16).map(one))}}).to_string()
            }
        };
        (from, call)
    }

    /// The next account. The first has the most holds, and is left out.
    fn cold(&mut self) -> Account {
        let others = &self.traffic.sampled()[1..];
        self.next = (self.next + 1) % others.len();
        others[self.next].clone()
    }
}
