//! One waiting transaction.

use crate::{envelopes::Enclosed, members::Seat, sleep::Wait};
use std::sync::Arc;
use stepwise_engine::{Checked, weight};
use stepwise_types::{Height, PublicKey, Signature, Transaction, limits::PROMISED_EXPIRY};

/// The memory that an entry takes beside its encoded bytes, in all indexes of the pool and of the node.
pub const OVERHEAD_BYTES: u64 = 512;

/// Bytes beyond this many count twice. The large blocks of such calls need the rest of a node's memory.
const SMALL_BYTES: u64 = 8 << 10;

/// What a transaction has beside its call.
const SIGNED_BYTES: u64 = 116;

pub fn memory(transaction: &Transaction) -> u64 {
    // A call of an envelope has a copy of the signed fields.
    let bytes = transaction.encoded_size() as u64 + transaction.part.as_ref().map_or(0, |_| SIGNED_BYTES);
    bytes + bytes.saturating_sub(SMALL_BYTES) + OVERHEAD_BYTES
}

/// When a transaction reached its first node: the finalized height, and hundredths of a second since that block.
pub type Arrival = (Height, u64);

/// What a node tells a leader about a transaction: when it came, whether it is only queued, and whether the node
/// claims its reserved place for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label(pub u64);

impl Label {
    const QUEUED: u64 = 1 << 62;
    /// Below this bit are the height, and then a time of under `MOMENTS`, whose highest bit is `CLAIMED`.
    const TIMED: u64 = 1 << 61;
    const MOMENTS: u64 = 1 << 22;
    const CLAIMED: u64 = Self::MOMENTS / 2;

    pub(crate) fn new((height, moment): Arrival, is_accepted: bool) -> Self {
        let arrival = height * Self::MOMENTS + moment.min(Self::CLAIMED - 1);
        Self(arrival | Self::TIMED | if is_accepted { 0 } else { Self::QUEUED })
    }

    pub(crate) fn claimed(self) -> Self {
        Self(self.0 | Self::CLAIMED)
    }

    pub(crate) fn is_claimed(self) -> bool {
        self.0 < Self::QUEUED && self.0 & Self::CLAIMED != 0
    }

    pub(crate) fn arrival(self) -> Arrival {
        let number = self.0 % Self::TIMED;
        (number / Self::MOMENTS, number % Self::CLAIMED)
    }
}

pub struct Entry {
    pub checked: Arc<Checked>,
    pub enclosed: Option<Enclosed>,
    /// The signatures that clients have sent under other keys of its member.
    pub spares: Vec<(PublicKey, Signature)>,
    /// The peers that want it to run in their reserved places, each with when it came there.
    pub claimants: Vec<(PublicKey, Arrival)>,
    /// Counts arrivals at this node.
    pub number: u64,
    pub member: Seat,
    /// The weight that its bytes show. Its member's price turns that into a charge.
    pub face: u64,
    /// The faces of all that clients have sent here for its member, up to this one.
    pub place: u64,
    pub bytes: u64,
    pub arrival: Arrival,
    pub expires: Height,
    /// The finalized height since which it has waited here for nothing but its turn, or at which a peer last sent it.
    pub ready_at: Height,
    /// Whether its client got a 202 from this node.
    pub is_accepted: bool,
    /// The node's part of a block when the call came, which its reservation counts on.
    pub part: u64,
    /// Whether this node wants it to run in its reserved place.
    pub is_claimed: bool,
    pub wait: Option<Wait>,
}

impl Entry {
    pub fn new(checked: Arc<Checked>, number: u64, member: Seat, arrival: Arrival, ready_at: Height) -> Self {
        Self {
            enclosed: Enclosed::of(&checked),
            spares: Vec::new(),
            claimants: Vec::new(),
            number,
            member,
            face: weight::least_of(&checked),
            place: 0,
            bytes: memory(&checked),
            arrival,
            expires: checked.expires,
            ready_at,
            is_accepted: false,
            part: 0,
            is_claimed: false,
            wait: None,
            checked,
        }
    }

    pub fn label(&self) -> Label {
        let label = Label::new(self.arrival, self.is_accepted);
        if self.is_claimed { label.claimed() } else { label }
    }

    /// Takes in a peer's claim, if its label has one.
    pub fn hear(&mut self, peer: &PublicKey, label: Label) {
        if label.is_claimed() && self.claimants.iter().all(|(claimant, _)| claimant != peer) {
            self.claimants.push((*peer, label.arrival()));
        }
    }

    /// The last block that it should wait for. An expiry shows the age of one that was resent, but one that is further
    /// than usual must not put a call behind those that came after it.
    pub fn deadline(&self) -> Height {
        self.age().0
    }

    /// The lower this is, the older the call.
    pub fn age(&self) -> (Height, Arrival, u64) {
        self.age_since(self.arrival)
    }

    /// Its age at a node that it reached at this time.
    pub fn age_since(&self, arrival: Arrival) -> (Height, Arrival, u64) {
        (self.expires.min(arrival.0 + PROMISED_EXPIRY), arrival, self.number)
    }

    /// The blocks up to `height` that have left it waiting for its turn.
    pub fn waited(&self, height: Height) -> Height {
        if self.wait.is_none() { height.saturating_sub(self.ready_at) } else { 0 }
    }

    /// Whether leaders are to see it.
    pub fn is_awake(&self) -> bool {
        matches!(self.wait, None | Some(Wait::Leader))
    }
}
