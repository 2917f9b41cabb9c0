//! The two lanes, as one queue.

use crate::{
    admitted::{Admitted, COMMON_BYTES, is_large, size},
    lane::{BLOCKS_IN_MEMORY, Entry, Lane},
    line::Line,
    rest::Wait,
};
use std::sync::Arc;
use stepwise_engine::{Checked, weight};
use stepwise_types::{Hash, Height, PublicKey, Receipt, Transaction, limits::PROMISED_EXPIRY};

/// About what a byte of a large call weighs at least, since the runtime also has to parse it.
const LARGE_BYTE_WEIGHT: u64 = weight::CALL_BYTE * 4 / 3;

/// Blocks show an overload if most of what they run was signed over so many blocks before, to judge by the usual expiry.
const OLD_BLOCKS: Height = 4;

/// What the network's coming blocks may hold.
#[derive(Clone, Copy)]
pub struct BlockSize {
    /// Common calls.
    pub calls: usize,
    /// What one of them weighs.
    pub call_weight: u64,
    /// The protocol's limit on transactions' bytes.
    pub max_bytes: usize,
    /// How many validators share them.
    pub validators: usize,
}

/// The waiting transactions.
pub struct Queue {
    /// Small transactions, and large ones.
    pub(crate) lanes: [Lane; 2],
    pub(crate) next_number: u64,
    salt: [u8; 16],
}

impl Queue {
    /// It takes nothing until it is told what to [`expect`](Self::expect). The `salt` must be secret.
    pub fn new(salt: [u8; 16]) -> Self {
        Self { lanes: [Lane::new(), Lane::new()], next_number: 0, salt }
    }

    /// Sizes the room for the coming blocks.
    pub fn expect(&mut self, BlockSize { calls, call_weight, max_bytes, validators }: BlockSize) {
        let small = (calls.saturating_mul(COMMON_BYTES), call_weight / COMMON_BYTES as u64);
        let large =
            (((calls as u64).saturating_mul(call_weight) / LARGE_BYTE_WEIGHT) as usize, LARGE_BYTE_WEIGHT);
        for (lane, (block, byte_weight)) in self.lanes.iter_mut().zip([small, large]) {
            lane.room.expect(block.min(max_bytes), validators);
            lane.samples.expect(byte_weight);
            lane.max_bytes = BLOCKS_IN_MEMORY * max_bytes;
        }
    }

    /// Notes that clients may have been unable to get anything in until now.
    pub fn note_outage(&mut self) {
        self.lanes.iter_mut().for_each(|lane| lane.line = Some(Line::after(lane.height, self.salt)));
    }

    /// Whether this transaction waits here.
    pub fn contains(&self, id: &Hash) -> bool {
        self.lanes.iter().any(|lane| lane.get(id).is_some())
    }

    /// How many transactions wait.
    pub fn count(&self) -> usize {
        self.lanes.iter().map(Lane::count).sum()
    }

    /// Their size.
    pub fn bytes(&self) -> usize {
        self.lanes.iter().map(Lane::bytes).sum()
    }

    /// Clients' transactions that wait for something other than their turn.
    pub fn held_back(&self) -> usize {
        self.lanes.iter().map(|lane| lane.held_back).sum()
    }

    /// Whether blocks are full, and leave this node's transactions waiting.
    pub fn is_backlogged(&self) -> bool {
        self.lanes.iter().any(|lane| lane.room.is_backlogged())
    }

    /// Who signed the transactions that clients sent here.
    pub fn signers(&self) -> impl Iterator<Item = &PublicKey> {
        self.lanes.iter().flat_map(|lane| lane.members.keys())
    }

    /// All that wait.
    pub fn transactions(&self) -> impl Iterator<Item = &Checked> {
        self.lanes.iter().flat_map(Lane::entries).map(|entry| &*entry.checked)
    }

    /// The same, oldest first.
    pub fn by_arrival(&self) -> Vec<&Checked> {
        let mut entries = Vec::from_iter(self.lanes.iter().flat_map(Lane::entries));
        entries.sort_unstable_by_key(|entry| entry.turn.1);
        entries.into_iter().map(|entry| &*entry.checked).collect()
    }

    /// Those that a block has left out, and that the state is not known to keep out.
    pub fn left_out(&self) -> impl Iterator<Item = &Checked> {
        let is_left_out = |it: &&Entry| it.passed_over > 0 && !matches!(it.wait, Some(Wait::Release));
        self.lanes.iter().flat_map(Lane::entries).filter(is_left_out).map(|entry| &*entry.checked)
    }

    /// For each lane, clients' transactions on offer that are late if the next block leaves them, in their turn.
    pub fn due(&self) -> impl Iterator<Item = impl Iterator<Item = &Checked>> {
        self.lanes.iter().map(|lane| lane.due().map(|entry| &*entry.checked))
    }

    /// Whether the transaction would be taken now, from a client or as a peer's copy.
    pub fn has_room(&self, transaction: &Transaction, forwarded: Option<(PublicKey, Height)>) -> bool {
        let lane = &self.lanes[usize::from(is_large(transaction))];
        forwarded
            .map_or_else(|| lane.has_room(transaction), |(peer, since)| lane.has_room_for_copy(&peer, since))
    }

    /// Notes that a client's transaction finds no room. It says whether to check it and [`insert`](Self::insert) it
    /// all the same, since a few must show what waits outside.
    pub fn refuse(&mut self, transaction: &Transaction, id: &Hash) -> bool {
        self.lane_mut(transaction).line.as_mut().is_some_and(|line| line.refuse(id, transaction.expires))
    }

    /// Has `weigh` try a few of the new transactions from clients that there is room for. The dearer those are, the
    /// more room the next ones take.
    pub fn sample(&mut self, checked: &Checked, weigh: impl FnOnce() -> Option<u64>) {
        let lane = self.lane_mut(checked);
        if lane.samples.picks(&checked.id())
            && lane.get(&checked.id()).is_none()
            && lane.has_room(checked)
            && let Some(weight) = weigh()
        {
            lane.samples.observe(size(checked), weight);
        }
    }

    /// Adds a transaction, and says whether it is now held.
    pub fn insert(&mut self, admitted: Admitted) -> bool {
        self.next_number += 1;
        let number = self.next_number;
        self.lane_mut(&admitted.checked).insert(admitted, number)
    }

    /// Drops a transaction that was not accepted after all.
    pub fn withdraw(&mut self, checked: &Checked) {
        self.lane_mut(checked).take(&checked.id());
    }

    /// Takes out what a finalized block ran or left expired, and gives clients' transactions among that.
    pub fn finalized(
        &mut self,
        height: Height,
        receipts: &[Receipt],
        has_parked_items: bool,
    ) -> Vec<Arc<Checked>> {
        let is_old = |receipt: &&Receipt| receipt.expires + OLD_BLOCKS < height + PROMISED_EXPIRY;
        let old = receipts.iter().filter(is_old).count();
        // A fast node may expect several times the calls that slower ones, or heavy calls, allow.
        let is_crowded =
            2 * old > receipts.len() && 8 * receipts.len() * COMMON_BYTES >= self.lanes[0].room.block();
        let finalize = |lane: &mut Lane| lane.finalized(height, receipts, has_parked_items, is_crowded);
        self.lanes.iter_mut().flat_map(finalize).collect()
    }

    /// Moves to a height, drops what `is_done` or has expired, and gives clients' transactions among that.
    pub fn remove(&mut self, height: Height, is_done: impl Fn(&Checked) -> bool) -> Vec<Arc<Checked>> {
        let remove = |lane: &mut Lane| [lane.advance(height), lane.remove(|entry| is_done(&entry.checked))];
        self.lanes.iter_mut().flat_map(remove).flatten().collect()
    }

    /// Rests transactions that this node's own proposal could not run.
    pub fn set_aside(&mut self, ids: &[Hash]) {
        for lane in &mut self.lanes {
            ids.iter().for_each(|id| lane.pass_over(id, lane.height + 1));
        }
    }

    /// Takes in transactions on offer that the state blocks, each with whether it needs a repair.
    pub fn block(&mut self, blocked: &[(Hash, bool)]) {
        for lane in &mut self.lanes {
            blocked.iter().for_each(|(id, needs_repair)| lane.block(id, *needs_repair));
        }
    }

    /// Ends every rest, since new code may have repaired what they were waiting for.
    pub fn wake(&mut self) {
        self.lanes.iter_mut().for_each(Lane::wake);
    }

    /// Takes the state's word on whether each of these must wait, and holds it back or lets it go.
    pub fn hold_back(&mut self, verdicts: impl IntoIterator<Item = (Hash, bool)>) {
        for (id, must_wait) in verdicts {
            self.lanes.iter_mut().for_each(|lane| lane.hold_back(&id, must_wait));
        }
    }

    pub(crate) fn lane_mut(&mut self, transaction: &Transaction) -> &mut Lane {
        &mut self.lanes[usize::from(is_large(transaction))]
    }
}
