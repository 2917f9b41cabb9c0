//! The messages of the roll call.

use crate::certificates::Evidence;
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_signer::{Answer, Join, Standing};
use stepwise_types::{Height, PublicKey};

pub type Nonce = [u8; 32];

/// The most joins in one reply, at 100 bytes each. The next call brings the rest.
pub const JOINS_AT_ONCE: usize = 128;

/// The tags below 5 are those of releases that keep no mark, whose calls and answers count for nothing.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Message {
    /// From a validator that has stopped signing.
    Stopped = 5,
    /// From a newcomer, which expects the term to end at this height.
    Inquiry {
        nonce: Nonce,
        end: Height,
    },
    /// From an informed validator whose certificates cannot reach that height.
    TermIsOpen {
        nonce: Nonce,
    },
    Call(Call),
    Reply(Reply),
    /// Goes with the call of a validator that shows no mark only because its witness does not answer.
    WitnessIsDown,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Call {
    pub nonce: Nonce,
    pub standing: Standing,
    pub is_signing: bool,
    pub has_remote_witness: bool,
    /// The caller's own join, which the peer stores before it replies.
    pub join: Option<Join>,
    /// The join numbers that the caller knows, in the committee's order.
    pub numbers: Vec<u32>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Reply {
    pub nonce: Nonce,
    /// It is withheld while the caller lacks more joins than fit.
    pub answer: Option<Answer>,
    /// Whether the peer cannot sign, or its view is overdue.
    pub is_stuck: bool,
    pub has_remote_witness: bool,
    /// The joins with higher numbers than the call's.
    pub joins: Vec<(PublicKey, Join)>,
    pub evidence: Box<Evidence>,
}
