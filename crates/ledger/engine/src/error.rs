//! The ways in which the engine says no: reject the input, retry later, or halt the node.

use stepwise_types::{
    Header, Height, PublicKey,
    limits::{EXPIRY_WINDOW, MAX_CALL_BYTES, MAX_ERROR_BYTES, MAX_LIFE_BLOCKS, MAX_PAYMENT_LIFE_BLOCKS},
};

/// A failure of this node rather than of its input. It is never a result.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    /// A disk error or a damaged page.
    #[error(transparent)]
    Store(#[from] stepwise_state::Fault),
    /// The machine could not run or compile a module.
    #[error("the runtime could not run: {0}")]
    Vm(String),
    /// State that passed its hash checks contradicts itself, or what the caller said about it.
    #[error("inconsistent state: {0}")]
    Inconsistent(String),
    /// The chain has rules that this binary lacks.
    #[error(transparent)]
    Unsupported(#[from] stepwise_types::Unsupported),
}

impl Fault {
    /// Whether every node might meet it in the same work. Only a final block may then stop the node.
    pub fn may_be_bug(&self) -> bool {
        matches!(self, Self::Inconsistent(_) | Self::Vm(_))
    }

    /// Whether the disk has refused a read or a write, or has given other bytes than were written.
    pub fn is_of_disk(&self) -> bool {
        use stepwise_state::Fault::{Damaged, Disk, Retired};
        matches!(self, Self::Store(Disk(_) | Damaged(_) | Retired(_)))
    }
}

impl From<stepwise_vm::Fault> for Fault {
    fn from(fault: stepwise_vm::Fault) -> Self {
        Self::Vm(fault.to_string())
    }
}

/// Why a block has no result.
#[derive(Debug, thiserror::Error)]
pub enum ApplyError {
    /// It breaks a rule.
    #[error("invalid block: {0}")]
    Invalid(String),
    /// It ran, but not to the result that its header states.
    #[error("block {} runs to another result: {}", ours.height, ours.contrast(stated))]
    Mismatch {
        /// The header that this node computed.
        ours: Box<Header>,
        /// The block's own header.
        stated: Box<Header>,
    },
    /// This node failed.
    #[error(transparent)]
    Fault(#[from] Fault),
}

/// Why a transaction is not admitted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// The call is over the size limit.
    #[error("the call is longer than the limit of {MAX_CALL_BYTES} bytes")]
    TooLarge,
    /// It can no longer run.
    #[error("the next block is {next}, past its expiry; a copy that was sent earlier may have run")]
    Expired {
        /// The next block.
        next: Height,
    },
    /// Its expiry is too far ahead.
    #[error("the expiry is more than {EXPIRY_WINDOW} blocks ahead: the latest accepted now is {latest}")]
    TooEarly {
        /// The latest expiry that the next block takes.
        latest: Height,
    },
    /// It is long-lived, and its life has not begun.
    #[error("the next block is {next}, before its start")]
    NotStarted {
        /// The next block.
        next: Height,
    },
    /// It is long-lived, and no block could run it.
    #[error("the expiry must be from 0 to {MAX_LIFE_BLOCKS} blocks after the start")]
    BadLife,
    /// It is long-lived, and the chain's protocol has no such format.
    #[error("a transaction can name a start only from protocol 4 on")]
    NoLongLives,
    /// It is in an envelope, and the chain's protocol has no such format.
    #[error("envelopes and payment ids need protocol 6")]
    NoEnvelopes,
    /// It has a payment id, and could outlive the record of that.
    #[error("with a payment id, the expiry must be at most {MAX_PAYMENT_LIFE_BLOCKS} blocks after the start")]
    PaymentLife,
    /// The member has given its payment id to other calls.
    #[error("other calls have run under this payment id, so none of these will")]
    PaymentIdReused,
    /// The payment id is that of a later envelope of the member's list, and the nonce lacks that list's mark.
    #[error("this payment id belongs to the file that has the id before its `#`; choose another")]
    PaymentIdOfList,
    /// It is a repeat, and could run again once the record of its payment id has gone.
    #[error(
        "calls have run under this payment id, and its record may end before this copy expires; \
         ask /v1/payment-ids for their outcomes, and send this copy nowhere"
    )]
    OutlivesRecord,
    /// Its call has run outside an envelope, with the same signer, expiry and nonce.
    #[error(
        "this call has run with the same expiry and nonce but without a payment id or an envelope, so this would be a \
         second payment; ask for the outcome of that transaction"
    )]
    OtherForm,
    /// The signer is not a member.
    #[error("{0} is not a member key")]
    NotMember(PublicKey),
    /// The key was revoked, or never added.
    #[error("the key {key} does not sign for the member {member}")]
    NotItsKey {
        /// The key that signed.
        key: PublicKey,
        /// The signer.
        member: PublicKey,
    },
    /// The signature does not hold.
    #[error("the signature does not match the signer, the chain id and the content")]
    BadSignature,
    /// The runtime does not know the call.
    #[error("malformed call: {0}")]
    Malformed(String),
}

/// Why a governance message cannot go into the next block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    /// It never can.
    #[error("{0}")]
    Invalid(String),
    /// It may once the chain has moved on.
    #[error("{0}")]
    Early(String),
    /// It is on chain already, or its moment has passed.
    #[error("{0}")]
    Stale(String),
}

/// Why a query has no answer.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    /// The runtime refused the request.
    #[error("{0}")]
    Rejected(String),
    /// It reads something that is not the asking member's.
    #[error(
        "the query reads an account that is absent or another member's, or a record that is not for members"
    )]
    Private,
    /// It needs an item that waits for a repair. Retry later.
    #[error("an item of {} could not be converted, and waits for a repair", stepwise_types::account_in_words(.0))]
    Parked(String),
    /// It needs a large account that is not converted yet. Retry soon, and pass on the demand.
    #[error("account {0:?} is large, and takes a few blocks to convert")]
    Converting(String),
    /// It reads a register that is being built. Retry once the migration has finished.
    #[error("the register {0} is being built, and can be read once the migration has finished")]
    Building(String),
    /// This node failed.
    #[error(transparent)]
    Fault(#[from] Fault),
}

/// Shortens a reason to what a receipt or a record may hold.
pub(crate) fn clipped(reason: impl ToString) -> String {
    let mut text = reason.to_string();
    text.truncate(text.floor_char_boundary(MAX_ERROR_BYTES));
    text
}
