#![doc = include_str!("argument.md")]
#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod answers;
mod custody;
mod joins;
mod keys;
mod mark;
mod record;
mod signer;
mod witness;

pub use answers::{Answer, Standing};
pub use custody::{Trouble, Write};
pub use joins::{Join, Joins};
pub use keys::Keys;
pub use mark::{Mark, Past, Place, Writer};
pub use record::{Recorded, Refusal};
pub use signer::{Sight, Signer};
pub use witness::{MemoryWitness, Witness, WitnessError, vouch};

/// A key can have voted at most this many views above a quorum's highest certificate.
///
/// So nobody ever votes for a block in the first views of a term, and anybody may nullify them.
pub const MARGIN: u64 = 2;
