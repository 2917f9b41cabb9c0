//! Which history is the chain's. No clock, disk or socket.
//!
//! | Module | Job |
//! |---|---|
//! | `committee`, `scheme`, `signed`, `envelope` | The validators of one term, and what their votes and seals sign |
//! | `epochs` | Who may seal each height, from the genesis document and the handovers since |
//! | `attestation` | Whether a term is still the present one |
//! | `history` | [`compare`], which says how two histories are related |
//! | `recovery` | Where a stopped chain goes on, and whether that may lose payments |
//! | [`legacy`] | What holds only after a loss that an earlier release signed |

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod attestation;
mod committee;
mod envelope;
mod epochs;
mod history;
pub mod legacy;
mod recovery;
mod scheme;
mod signed;

pub use attestation::{Attestation, Challenge};
pub use committee::{Committee, Sealed, Term, VoteKey, possession_namespace};
pub use epochs::{Epochs, Handover, Tenure};
pub use history::{Cut, Outline, Relation, Side, compare};
pub use recovery::{
    Assurance, Basis, Ending, Heard, Loss, NextRoster, Objection, Occasion, Recovery, RecoveryFile,
    SignedRecovery, Succession, Survivor, Testimony, Verdict,
};
pub use scheme::{Guard, VoteKind};
pub use signed::remember_signatures;

/// The consensus library's types, made concrete. Only the crates that run that library need them.
pub mod simplex {
    pub use crate::{
        committee::{chain_namespace, to_peer, to_public, to_seal},
        envelope::{
            Certificate, Code, Commitment, EPOCH_BLOCKS, Envelope, Finalization, Marshal, Origin, Variant,
            Vote, kind,
        },
        scheme::{Peer, Scheme},
    };
}

/// Why a key, a seal, a handover or a recovery was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(pub String);

type Result<T, E = Error> = std::result::Result<T, E>;
