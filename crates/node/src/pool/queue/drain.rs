//! How fast blocks take this node's transactions, and so how many it may accept and forward.
//!
//! A node sees only its own backlog. But if each holds a few blocks of its own share, all of them together
//! hold a few whole blocks, however many they are and whatever their machines could take.

use std::collections::VecDeque;
use stepwise_types::Height;

/// The blocks over which this node's share is averaged. Old transactions run in lumps, and after a shorter
/// average each lump would make room for a larger one.
const SAMPLES: usize = 8;

/// A transaction normally makes one of the next two blocks.
const LATE_BLOCKS: Height = 2;

/// After this wait, even blocks with few transactions are taken to be full.
const OVERDUE_BLOCKS: Height = 6;

/// A block is busy from one part in so many of this machine's capacity. The slowest machines size it.
const BUSY_PART: usize = 8;

/// The blocks for which an overload is remembered. Refused clients come back as soon as there is room.
const MEMORY_BLOCKS: Height = 8;

/// The pool holds this many whole blocks, and in an overload this many of its own share of one.
pub const BLOCKS_HELD: usize = 4;
const SHARES_HELD: usize = 10;

/// If transactions have lately waited longer than this, the room shrinks in proportion.
const TARGET_WAIT: usize = 8;

/// In an overload, the room grows by up to one part in four over the last 16 blocks in which a transaction can
/// be accepted. Otherwise it would all go to the clients that retry fastest, however long others had tried.
const URGENT_PART: usize = 4;
const URGENT_BLOCKS: Height = 16;

/// On a busy chain, a transaction must outlive its expected wait this many times, since blocks may shrink.
const MARGIN: usize = 3;

/// What a finalized block did for this node's clients.
pub struct Drained {
    /// Their transactions in it.
    pub own: usize,
    /// All transactions in it.
    pub all: usize,
    /// The blocks for which the oldest that it left has waited.
    pub waited: Height,
    /// The transactions that this machine could take in a block.
    pub capacity: usize,
}

/// The speed of recent blocks.
pub struct Drain {
    validators: usize,
    pub capacity: usize,
    /// The last blocks that ran any of this node's transactions, newest first.
    samples: VecDeque<Drained>,
    /// The last block's size, if it was busy.
    busy: Option<usize>,
    /// For how many more blocks the chain counts as overloaded.
    overloaded: Height,
}

impl Drain {
    /// Until a block is seen, one is taken to hold `capacity`.
    pub fn new(validators: usize, capacity: usize) -> Self {
        Self { validators, capacity, samples: VecDeque::new(), busy: None, overloaded: 0 }
    }

    pub fn observe(&mut self, block: Drained) {
        self.capacity = block.capacity.max(1);
        self.busy = Some(block.all).filter(|all| all * BUSY_PART >= self.capacity);
        // Every node has turns in a full block. If none of ours ran, they are parked or were lost.
        let patience = if self.busy.is_some() { LATE_BLOCKS } else { OVERDUE_BLOCKS };
        let was_full = block.own > 0 && block.waited >= patience;
        self.overloaded = if was_full { MEMORY_BLOCKS } else { self.overloaded.saturating_sub(1) };
        if block.own > 0 {
            self.samples.push_front(block);
            self.samples.truncate(SAMPLES);
        }
    }

    /// Whether the last block ran some of this node's transactions, and left others late.
    pub fn is_backlogged(&self) -> bool {
        self.overloaded == MEMORY_BLOCKS
    }

    /// The most that may wait before a transaction that has `spare` blocks more than it needs.
    pub fn room(&self, spare: Height) -> usize {
        let blocks = self.capacity * BLOCKS_HELD;
        let shares = (self.own_in(SHARES_HELD) * TARGET_WAIT).div_ceil(self.longest_wait().max(TARGET_WAIT));
        let (room, urgency) = (blocks.min(shares.max(2)), URGENT_BLOCKS.saturating_sub(spare) as usize);
        let extra = (room * urgency).div_ceil(URGENT_PART * URGENT_BLOCKS as usize);
        if self.overloaded > 0 { room + extra } else { blocks }
    }

    /// The blocks that a transaction must have left, to be accepted behind `backlog` others.
    pub fn blocks_needed(&self, backlog: usize) -> Height {
        let (alone, shared) = (backlog / self.capacity, backlog * SAMPLES / self.own_in(SAMPLES));
        let needed = match self.busy {
            _ if self.overloaded > 0 => (MARGIN * shared).max(2 * self.longest_wait()) + LATE_BLOCKS as usize,
            // Other nodes may hold an overload that this one has yet to feel, but no more than their room.
            Some(_) => MARGIN * shared.min(SHARES_HELD + alone),
            None => alone,
        };
        needed as Height + 1
    }

    /// The most that is worth sending to a leader, who checks the signature of each.
    pub fn window(&self) -> usize {
        let most = self.samples.iter().map(|block| block.own).max().filter(|_| self.is_backlogged());
        most.map_or(usize::MAX, |most| 2 * most.max(self.capacity.div_ceil(self.validators)))
    }

    /// This node's transactions in so many blocks of the latest size: its recent share, or else its turns.
    fn own_in(&self, blocks: usize) -> usize {
        let size = self.samples.iter().take(2).map(|block| block.all).max().unwrap_or(0);
        let sum = |read: fn(&Drained) -> usize| self.samples.iter().map(read).sum::<usize>();
        let share = blocks * size * sum(|block| block.own) / sum(|block| block.all).max(1);
        share.max(blocks * self.busy.unwrap_or(0) / (2 * self.validators)).max(1)
    }

    fn longest_wait(&self) -> usize {
        self.samples.iter().map(|block| block.waited as usize).max().unwrap_or(0)
    }
}
