//! A queue with made-up transactions and blocks.

mod floods;
mod order;
mod outage;
mod rest;
mod room;

use super::{
    admitted::COMMON_BYTES,
    lane::{COPY_BLOCKS, Shelf},
    *,
};
use std::{collections::BTreeSet, iter};
use stepwise_engine::Checked;
use stepwise_types::{Hash, Height, Nonce, Outcome, PublicKey, Receipt, Transaction};

const CAPACITY: usize = 100;
const VALIDATORS: usize = 20;
const MEMO: usize = 16 << 10;
const MAX_BYTES: usize = 28 << 20;

/// So heavy that only `MAX_BYTES` limits a block of large calls.
const CALL_WEIGHT: u64 = 8 << 20;

/// Tests know a transaction by its number, which is its nonce.
fn number(checked: &Checked) -> u64 {
    u128::from_be_bytes(checked.nonce.0) as u64
}

fn sized(member: u8, number: u64, expires: Height, bytes: usize) -> Admitted {
    let transaction = Transaction {
        signer: PublicKey([member; 32]),
        expires,
        nonce: Nonce(u128::from(number).to_be_bytes()),
        call: " ".repeat(bytes),
        signature: Default::default(),
    };
    Admitted { checked: Checked::vouched(&Hash::default(), transaction).into(), forwarded: None }
}

fn admitted(member: u8, number: u64, expires: Height) -> Admitted {
    sized(member, number, expires, 2)
}

fn copy(peer: u8, since: Height, number: u64) -> Admitted {
    Admitted { forwarded: Some((PublicKey([peer; 32]), since)), ..admitted(0, number, 50) }
}

fn blocks_of(calls: usize) -> BlockSize {
    BlockSize { calls, call_weight: CALL_WEIGHT, max_bytes: MAX_BYTES, validators: VALIDATORS }
}

fn queue() -> Queue {
    queue_among(VALIDATORS)
}

fn queue_among(validators: usize) -> Queue {
    let mut queue = Queue::new([0; 16]);
    queue.expect(BlockSize { validators, ..blocks_of(CAPACITY) });
    queue.run([]);
    queue
}

impl Queue {
    fn height(&self) -> Height {
        self.lanes[0].height
    }

    /// Expects blocks of so many calls.
    fn hold(&mut self, calls: usize) {
        self.expect(blocks_of(calls));
    }

    /// A member's payment, signed now with the usual expiry.
    fn pay(&mut self, member: u8, number: u64) -> bool {
        self.pay_dearly(member, number, 1)
    }

    /// The same for one that weighs so many times as much as a common one.
    fn pay_dearly(&mut self, member: u8, number: u64, times: u64) -> bool {
        let admitted = admitted(member, number, self.height() + 50);
        self.sample(&admitted.checked, || Some(times * CALL_WEIGHT));
        self.insert(admitted)
    }

    fn id(&self, wanted: u64) -> Hash {
        self.transactions().find(|it| number(it) == wanted).unwrap().id()
    }

    fn offered(&self) -> Vec<u64> {
        self.in_block_order(0, |_| true).into_iter().map(|checked| number(checked)).collect()
    }

    /// Finalizes a block that runs these transactions, and gives those that it left expired.
    fn run(&mut self, numbers: impl IntoIterator<Item = u64>) -> Vec<u64> {
        self.run_beside(numbers, CAPACITY, false)
    }

    /// The same in a block of so many `calls`, the rest of which are other nodes'.
    fn run_beside(
        &mut self,
        numbers: impl IntoIterator<Item = u64>,
        calls: usize,
        has_parked_items: bool,
    ) -> Vec<u64> {
        let numbers = BTreeSet::from_iter(numbers);
        let ran = self.transactions().filter(|it| numbers.contains(&number(it)));
        let ids = ran.map(Checked::id).chain(iter::repeat(Hash::default())).take(calls.max(numbers.len()));
        let expires = self.height() + 50;
        let receipts = Vec::from_iter(ids.map(|id| Receipt { id, expires, outcome: Outcome::Succeeded }));
        let gone = self.finalized(self.height() + 1, &receipts, has_parked_items);
        gone.iter().map(|checked| number(checked)).filter(|number| !numbers.contains(number)).collect()
    }

    /// Finalizes a block that takes so many in order. None may expire.
    fn take(&mut self, count: usize) -> Vec<u64> {
        let calls = self.lanes[0].room.block() / COMMON_BYTES;
        let block = Vec::from_iter(self.offered().into_iter().take(count));
        assert_eq!(self.run_beside(block.clone(), calls, false), [0; 0]);
        block
    }

    fn batch(&mut self, view: u64) -> Batch {
        self.outgoing(Recipient { number: view, is_leader: true, head: Hash::default(), can_run: &|_| true })
    }

    /// All that the leader of a view is sent now.
    fn sent(&mut self, view: u64) -> Vec<u64> {
        let batches = iter::repeat_with(|| self.batch(view)).take_while(|batch| !batch.is_empty());
        batches.flat_map(|batch| Vec::from_iter(batch.transactions().map(|(_, it)| number(it)))).collect()
    }
}

/// A block's worth of the payments that reach one node of four.
const TRAFFIC: usize = 200;

fn draw(seed: u64) -> u32 {
    u32::from_be_bytes(Hash::of(&seed.to_le_bytes()).0.as_chunks().0[0])
}
