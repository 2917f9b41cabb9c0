//! The messages of the roll call.

use crate::certificates::Evidence;
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_signer::{Answer, Join, Standing};
use stepwise_types::{Height, PublicKey};

pub type Nonce = [u8; 32];

/// Starts the nonce of a validator that keeps a mark. It also calls in the way of 0.6.0, which only 0.6.0 answers.
pub const NONCE_TAG: &[u8; 8] = b"\xffmarked\xff";

/// The most joins in one reply, at 100 bytes each. The next call brings the rest.
pub const JOINS_AT_ONCE: usize = 128;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The call of 0.6.0.
    OldCall {
        nonce: Nonce,
    },
    /// Its three answers: from a validator that a quorum has answered, that has just restarted, or whose disk may be old.
    Checked(OldReply),
    Restarted(OldReply),
    Doubtful(OldReply),
    /// From a validator of 0.6.0 whose record does not cover the present view.
    LostRecord,
    /// From a validator that has stopped signing.
    Stopped,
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

#[derive(BorshSerialize, BorshDeserialize)]
pub struct OldReply {
    pub nonce: Nonce,
    pub has_record: bool,
    pub is_stuck: bool,
    pub evidence: Box<Evidence>,
}
