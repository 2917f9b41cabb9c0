//! How much each kind of work may take.

use rustix::process::{Resource, getrlimit};
use stepwise_types::{
    api::{MAX_BATCH, MAX_BODY_BYTES, MAX_RECOVERY_BYTES},
    limits::{MAX_CALL_BYTES, MAX_CODE_BYTES, MAX_ENVELOPE_BYTES},
};

/// The bounds of one kind of work.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// Requests being handled at once.
    pub requests: usize,
    /// The body of one request.
    pub body_bytes: usize,
    /// All large bodies in memory, of requests and of answers.
    pub memory_bytes: usize,
    /// Whether a spare connection may use the lane, and a new body may push out one that is still arriving.
    pub reserved: bool,
}

pub const SUBMITTING: Bounds =
    Bounds { requests: 8192, body_bytes: MAX_BODY_BYTES, memory_bytes: 64 << 20, reserved: false };
pub const QUERYING: Bounds = Bounds { body_bytes: MAX_CALL_BYTES, ..SUBMITTING };
/// An envelope whose every byte is escaped fits.
pub const CHECKING: Bounds = Bounds { body_bytes: 6 * MAX_ENVELOPE_BYTES + 4096, ..SUBMITTING };
/// These mostly wait, at no cost but their connection.
pub const FOLLOWING: Bounds =
    Bounds { requests: 16_384, body_bytes: 0, memory_bytes: 128 << 20, reserved: false };
pub const PROVING: Bounds = Bounds { requests: 64, ..QUERYING };
pub const FEEDING: Bounds = Bounds { requests: 1024, ..FOLLOWING };
pub const COPYING: Bounds =
    Bounds { requests: 128, body_bytes: stepwise_chain::MAX_REQUEST_BYTES, ..FOLLOWING };
pub const GOVERNING: Bounds = Bounds { requests: 256, memory_bytes: 32 << 20, reserved: true, ..SUBMITTING };
pub const RECOVERING: Bounds =
    Bounds { requests: 4, body_bytes: MAX_RECOVERY_BYTES, memory_bytes: MAX_RECOVERY_BYTES, reserved: true };
pub const CHANGING_KEYS: Bounds = Bounds { body_bytes: 8 << 10, ..GOVERNING };
pub const COMPARING: Bounds = Bounds { requests: 8, body_bytes: MAX_CODE_BYTES, ..GOVERNING };
pub const WATCHING: Bounds = Bounds { requests: 1024, body_bytes: 0, ..GOVERNING };
/// A mark takes 100 bytes for each validator that has ever joined again.
pub const WITNESSING: Bounds =
    Bounds { requests: 256, body_bytes: 256 << 10, memory_bytes: 16 << 20, reserved: true };

/// The elements of all arrays being admitted. A tiny element can need a far larger answer, so bounding
/// bytes is not enough.
pub(super) const ARRAY_ELEMENTS: usize = 10 * MAX_BATCH;

/// The bytes of members' transactions that wait for the pool's verdict. It is less than the node lets wait in all, so
/// one member cannot fill that.
pub(super) const INTAKE_BYTES: usize = 24 << 20;

const MAX_CONNECTIONS: u64 = 16_384;

/// How many ordinary connections to allow. Clients must never take the files that the store needs,
/// so they get half of what the process may open.
pub fn connections() -> usize {
    getrlimit(Resource::Nofile).current.map_or(MAX_CONNECTIONS, |files| MAX_CONNECTIONS.min(files / 2))
        as usize
}
