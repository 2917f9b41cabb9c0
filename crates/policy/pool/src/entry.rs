//! One waiting transaction, and what it is charged.

use crate::{BlockSize, sleep::Wait};
use std::sync::Arc;
use stepwise_engine::Checked;
use stepwise_types::{Height, PublicKey, Signature, Transaction, limits::PROMISED_EXPIRY};

pub use stepwise_engine::size::{COMMON_COST, cost};

/// The memory that an entry takes beside its encoded bytes, in all indexes of the pool and of the node.
pub const OVERHEAD_BYTES: u64 = 512;

/// Bytes beyond this many count twice. The large blocks of such calls need the rest of a node's memory.
const SMALL_BYTES: u64 = 8 << 10;

pub fn memory(transaction: &Transaction) -> u64 {
    let bytes = transaction.encoded_size() as u64;
    bytes + bytes.saturating_sub(SMALL_BYTES) + OVERHEAD_BYTES
}

/// When a transaction reached its first node: the finalized height, and hundredths of a second since that block.
pub type Arrival = (Height, u64);

/// What a node tells a leader about a transaction: when it came, whether it is only queued, and whether it is hastened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label(pub u64);

impl Label {
    const QUEUED: u64 = 1 << 62;
    /// Below this bit are the height, and then a time of under `MOMENTS`, whose highest bit is `HASTENED`.
    const TIMED: u64 = 1 << 61;
    const MOMENTS: u64 = 1 << 22;
    const HASTENED: u64 = Self::MOMENTS / 2;

    pub(crate) fn new((height, moment): Arrival, is_accepted: bool) -> Self {
        let arrival = height * Self::MOMENTS + moment.min(Self::HASTENED - 1);
        Self(arrival | Self::TIMED | if is_accepted { 0 } else { Self::QUEUED })
    }

    pub(crate) fn is_accepted(self) -> bool {
        self.0 < Self::QUEUED
    }

    pub(crate) fn is_hastened(self) -> bool {
        self.is_accepted() && self.0 & Self::HASTENED != 0
    }

    fn arrival(self) -> Arrival {
        let number = self.0 % Self::TIMED;
        (number / Self::MOMENTS, number % Self::HASTENED)
    }
}

pub struct Entry {
    pub checked: Arc<Checked>,
    /// The signatures that clients have sent under other keys of its member.
    pub spares: Vec<(PublicKey, Signature)>,
    /// Counts arrivals at this node.
    pub number: u64,
    pub cost: u64,
    /// The cost, or more if a trial found the member's calls heavy. It only limits what is accepted.
    pub load: u64,
    pub arrival: Arrival,
    /// The last height at which it is kept.
    pub lapses: Height,
    /// The finalized height since which it has waited for nothing but its turn.
    pub ready_at: Height,
    /// Whether blocks treat it as accepted. That includes some whose clients were only told that they are queued.
    pub is_accepted: bool,
    /// Whether a client was told so.
    pub is_promised: bool,
    /// Whether it came in a backlog, so that a promise for it counts against the node's reserve.
    pub uses_reserve: bool,
    /// Whether it came within its member's allowance.
    pub is_modest: bool,
    /// Whether its node has [hastened](Self::hasten) it.
    pub is_hastened: bool,
    pub wait: Option<Wait>,
}

impl Entry {
    pub fn new(checked: Arc<Checked>, number: u64, label: Label) -> Self {
        let (cost, lapses, arrival) = (cost(&checked), checked.expires, label.arrival());
        let (is_accepted, is_promised) = (label.is_accepted(), false);
        Self {
            checked,
            spares: Vec::new(),
            number,
            cost,
            load: cost,
            arrival,
            lapses,
            ready_at: arrival.0,
            is_accepted,
            is_promised,
            uses_reserve: false,
            is_modest: false,
            is_hastened: label.is_hastened(),
            wait: None,
        }
    }

    pub fn label(&self) -> Label {
        Label(
            Label::new(self.arrival, self.is_accepted).0 | if self.is_hastened { Label::HASTENED } else { 0 },
        )
    }

    /// The lower this is, the older the call. An expiry shows the age of one that was resent, but one that is further
    /// than usual must not put a call behind those that came after it.
    pub fn due(&self) -> Height {
        self.checked.expires.min(self.arrival.0 + PROMISED_EXPIRY)
    }

    /// Whether the blocks up to `height` have left it waiting for its turn for too long. A node may be a block behind.
    pub fn is_late(&self, height: Height, size: &BlockSize) -> bool {
        self.wait.is_none() && self.ready_at + size.soon_blocks() < height
    }

    /// Whether half of the blocks between its arrival and when it is due have passed by `height`.
    pub fn is_overdue(&self, height: Height) -> bool {
        self.arrival.0.midpoint(self.due()) <= height
    }

    /// Backdates its arrival by half of the usual life, which makes it overdue, and puts it before other overdue calls.
    pub fn hasten(&mut self) {
        (self.is_hastened, self.arrival.0) = (true, self.arrival.0.saturating_sub(PROMISED_EXPIRY / 2));
    }

    /// Whether leaders are to see it.
    pub fn is_awake(&self) -> bool {
        matches!(self.wait, None | Some(Wait::Leader))
    }
}
