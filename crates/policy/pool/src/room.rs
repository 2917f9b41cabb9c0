//! How much of a lane's traffic a node accepts: a few blocks of what blocks take from it.
//!
//! A node sees only its own backlog. But the shares of all nodes add up to one block, so together they hold
//! a few whole blocks, however many they are. Sizes are loads: bytes, of which a dear call counts more than it has.

use crate::line::Rank;
use std::collections::VecDeque;
use stepwise_types::{Height, limits::PROMISED_EXPIRY};

/// The room, in blocks of this node's rate. Most members can use three quarters of it.
const BLOCKS_HELD: usize = 10;

/// The blocks over which the share is averaged, and for which an overload is remembered. Old transactions run
/// in lumps, and after a shorter average each lump would make room for a larger one.
const MEMORY_BLOCKS: usize = 8;

/// A transaction normally makes one of the next two blocks.
pub const LATE_BLOCKS: Height = 2;

/// In an overload, a transaction must outlive its expected wait this many times, since blocks may shrink.
const MARGIN: usize = 3;

/// The same while the oldest get in first. They have few tries left, and a refusal then loses them too.
const SHORT_MARGIN: usize = 2;

/// A transaction behind this percent of the line gets half of the room that age decides on.
const HALF_RANK: usize = 5;

/// Under a backlog, a transaction needs this many blocks wherever it is in the queue. Full blocks take each node's
/// transactions in lumps, and leaders drop copies that they have no room for.
pub const LEAST_BLOCKS: Height = 8;

/// What a finalized block did for this node's clients.
pub struct Drained {
    /// The size of their transactions in it.
    pub own: usize,
    /// The count of all transactions in it.
    pub calls: usize,
    /// The blocks for which the oldest that it left has waited.
    pub waited: Height,
}

pub struct Room {
    validators: usize,
    /// What the network's next block may hold.
    block: usize,
    /// The last blocks that ran any of this node's transactions, newest first.
    recent: VecDeque<Drained>,
    /// For how many more blocks the chain counts as overloaded.
    overloaded: usize,
    /// What recent blocks take of this node's transactions.
    share: usize,
    /// The same before long waits have scaled it down. It says how fast a queue moves, and not how long it should be.
    flow: usize,
    /// What the last block took of them, or half of the figure before if that is more.
    carried: usize,
}

impl Room {
    pub fn new() -> Self {
        Self {
            validators: 1,
            block: 1,
            recent: VecDeque::new(),
            overloaded: 0,
            share: 1,
            flow: 1,
            carried: 0,
        }
    }

    /// Takes the size of the coming blocks, and how many validators share them.
    pub fn expect(&mut self, block: usize, validators: usize) {
        (self.block, self.validators) = (block.max(1), validators);
    }

    pub fn observe(&mut self, block: Drained) {
        self.overloaded = self.overloaded.saturating_sub(1);
        self.carried = block.own.max(self.carried / 2);
        // Every node has turns in a full block. If none of ours ran, they cannot run, or were lost.
        if block.own > 0 {
            if block.waited >= LATE_BLOCKS {
                self.overloaded = MEMORY_BLOCKS;
            }
            self.recent.push_front(block);
            self.recent.truncate(MEMORY_BLOCKS);
            self.measure_share();
        }
    }

    /// Takes in a block that shows an overload at other nodes, and whose calls take at least so many `bytes`.
    ///
    /// A node that has restarted or had no clients has no backlog to go by. All refused clients would find it, and
    /// it would accept many times its share. So it starts from an even one.
    pub fn suspect_overload(&mut self, bytes: usize) {
        if self.overloaded <= 1 {
            (self.share, self.overloaded) = (bytes.div_ceil(self.validators), MEMORY_BLOCKS - 1);
            self.flow = self.share;
            self.recent.clear();
        }
    }

    pub fn block(&self) -> usize {
        self.block
    }

    /// Whether the last block left some of this node's transactions late.
    pub fn is_backlogged(&self) -> bool {
        self.overloaded == MEMORY_BLOCKS
    }

    pub fn is_overloaded(&self) -> bool {
        self.overloaded > 0
    }

    /// What this node can count on in each block. Until blocks are full, it may have half of one.
    pub fn rate(&self) -> usize {
        if self.overloaded == 0 { self.capacity().div_ceil(2) } else { self.share }
    }

    /// Once the pace has seen dear calls it expects few, and their load is then more than a block's.
    fn capacity(&self) -> usize {
        self.block.max(self.carried)
    }

    fn measure_share(&mut self) {
        let sum = |part: fn(&Drained) -> usize| self.recent.iter().map(part).sum::<usize>();
        let latest = self.recent.iter().take(2).map(|block| block.calls).max().unwrap_or(0);
        // A wait of over `MEMORY_BLOCKS` shows that the share is too high, so it is scaled down. All nodes see
        // the same waits, and scale alike.
        let longest = self.recent.iter().map(|it| it.waited as usize).fold(MEMORY_BLOCKS, usize::max);
        let (taken, calls) = (sum(|block| block.own) * latest, sum(|block| block.calls));
        (self.flow, self.share) = (taken.div_ceil(calls), (taken * MEMORY_BLOCKS).div_ceil(calls * longest));
    }

    /// The most that may wait before a transaction that its client has tried to send for `age` blocks. Each block
    /// adds a hundredth, so room that comes free goes to the oldest, and not to whoever retries fastest.
    pub fn size(&self, age: Height, blocks_left: Height) -> usize {
        let size = BLOCKS_HELD * self.rate() * (100 + age as usize) / 100;
        if self.overloaded > 0 { size } else { size.min(self.assured(blocks_left)) }
    }

    /// What may wait if every other node is being flooded too, which no block can have shown yet. This node then
    /// has an even share, or what it has been getting, for two thirds of the blocks that are left. What normally
    /// waits comes on top.
    fn assured(&self, blocks_left: Height) -> usize {
        let blocks = LATE_BLOCKS + blocks_left.min(PROMISED_EXPIRY) * 2 / 3;
        blocks as usize * self.carried.max(self.block.div_ceil(self.validators))
    }

    /// The blocks that a transaction must have left, to be accepted behind a backlog.
    pub fn blocks_needed(&self, backlog: usize) -> Height {
        match self.overloaded {
            0 => (backlog / self.capacity()) as Height + 1,
            _ => (MARGIN * backlog / self.share) as Height + LATE_BLOCKS + 1,
        }
    }

    /// Whether a transaction with so many blocks left is refused even at the front of the queue.
    pub fn is_too_late(&self, blocks_left: Height) -> bool {
        self.is_backlogged() && blocks_left < LEAST_BLOCKS
    }

    /// The blocks for which a transaction waits behind a backlog, up to the room.
    pub fn wait(&self, backlog: usize) -> Height {
        (backlog / self.flow).min(BLOCKS_HELD) as Height
    }

    /// The most that may wait before a transaction of this rank. The line's first must find a queue that they can
    /// outlive, so none may make it longer, and the further back one stands, the shorter a queue it needs.
    ///
    /// It goes by the flow, or the waits of a long first queue would shut the oldest out.
    pub fn for_rank(&self, rank: &Rank) -> usize {
        let blocks = rank.blocks_left.saturating_sub(LATE_BLOCKS) as usize;
        let most = (blocks * self.flow / SHORT_MARGIN).min(BLOCKS_HELD * self.flow * 3 / 4);
        // This just keeps the node's part of each block full.
        let least = (3 * self.flow / 2).min(most);
        least + (most - least) * HALF_RANK / (HALF_RANK + rank.percent)
    }

    /// What may go to the front between two blocks: half of this node's share, so that the rest still moves.
    pub fn front_allowance(&self) -> usize {
        if self.overloaded > 0 { self.rate() / 2 } else { self.rate() / self.validators }
    }

    /// The most that is worth sending to a leader, who checks the signature of each.
    pub fn window(&self) -> usize {
        let most = self.recent.iter().map(|block| block.own).max().filter(|_| self.is_backlogged());
        2 * most.map_or(self.block, |most| most.max(self.rate()).max(self.block / self.validators))
    }
}
