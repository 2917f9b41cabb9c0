//! A queue with made-up transactions and blocks.

mod envelopes;
mod filled;
mod floods;
mod network;
mod order;
mod outage;
mod room;
mod sleep;

use super::*;
use std::{
    collections::{BTreeSet, HashMap, HashSet},
    iter,
    ops::{Deref, DerefMut},
    sync::Arc,
};
use stepwise_engine::{Checked, weight::least_of};
use stepwise_types::{
    Hash, Height, Nonce, Outcome, PublicKey, Receipt, Transaction, capacity::STANDARD_TRANSFER,
};

const CAPACITY: usize = 100;
const VALIDATORS: usize = 20;
const MEMBERS: usize = 256;
const MEMO: usize = 16 << 10;
const CALL_WEIGHT: u64 = STANDARD_TRANSFER;

/// Nodes draw theirs.
const SALT: u64 = 0x9e37_79b9_7f4a_7c15;

/// Tests know a transaction by its number, which is its nonce.
fn number(checked: &Checked) -> u64 {
    u128::from_be_bytes(checked.nonce.0) as u64
}

fn key(member: u16) -> PublicKey {
    PublicKey(std::array::from_fn(|index| member.to_be_bytes()[index % 2]))
}

fn signed(member: u16, number: u64, expires: Height, bytes: usize) -> Arc<Checked> {
    let transaction = Transaction::unsigned(
        key(member),
        expires,
        Nonce(u128::from(number).to_be_bytes()),
        " ".repeat(bytes),
    );
    Checked::vouched(&Hash::default(), transaction).into()
}

fn sized(member: u8, number: u64, expires: Height, bytes: usize) -> Arc<Checked> {
    signed(member.into(), number, expires, bytes)
}

fn admitted(member: u8, number: u64, expires: Height) -> Arc<Checked> {
    sized(member, number, expires, 2)
}

/// Blocks that hold so many transfers.
fn blocks_of(calls: usize) -> BlockSize {
    let (time, weight) = (std::time::Duration::from_secs(6), calls as u64 * CALL_WEIGHT);
    BlockSize { time, weight, validators: VALIDATORS, members: MEMBERS }
}

fn receipts(block: &[Arc<Checked>]) -> Vec<Receipt> {
    block.iter().map(|it| Receipt { id: it.id(), expires: it.expires, outcome: Outcome::Succeeded }).collect()
}

fn volume(block: &[Arc<Checked>]) -> Volume {
    Volume::of_stored(block.iter().map(|it| &***it))
}

/// One node's queue, as its clients see it.
#[derive(Default)]
struct Node {
    queue: Queue,
    /// The numbers that have been answered with 202, or have run.
    confirmed: HashSet<u64>,
    /// The member of each call that has expired, accepted or not.
    expired: Vec<PublicKey>,
    /// What the calls weigh that are heavier than their bytes show, by number.
    weights: HashMap<u64, u64>,
    others_fill_blocks: bool,
}

impl Deref for Node {
    type Target = Queue;

    fn deref(&self) -> &Queue {
        &self.queue
    }
}

impl DerefMut for Node {
    fn deref_mut(&mut self) -> &mut Queue {
        &mut self.queue
    }
}

fn queue() -> Node {
    queue_among(VALIDATORS)
}

fn queue_among(validators: usize) -> Node {
    let mut queue = Node { queue: Queue::new(SALT), ..Node::default() };
    queue.expect(BlockSize { validators, ..blocks_of(CAPACITY) });
    queue.run([]);
    queue
}

impl Node {
    fn height(&self) -> Height {
        self.queue.height
    }

    /// Expects blocks of so many calls.
    fn hold(&mut self, calls: usize) {
        self.expect(blocks_of(calls));
    }

    /// Starts from stored blocks of so many `calls`, each signed by the `member` of its number.
    fn restart_after(&mut self, calls: usize, member: impl Fn(u64) -> u8) {
        let mut calls_so_far = (1 << 32..).map(|number| admitted(member(number), number, 50));
        let block = |_| volume(&Vec::from_iter(calls_so_far.by_ref().take(calls)));
        let blocks = Vec::from_iter((0..Volume::RECALLED_BLOCKS).map(block));
        self.queue.recall(&blocks);
    }

    /// Whether the client gets a 202. One that is only queued is sent again, like one that is refused.
    fn insert(&mut self, checked: Arc<Checked>) -> bool {
        let weight = least_of(&checked);
        self.insert_weighing(checked, weight)
    }

    fn insert_weighing(&mut self, checked: Arc<Checked>, weight: u64) -> bool {
        let number = number(&checked);
        self.weights.extend((weight > least_of(&checked)).then_some((number, weight)));
        if !self.confirmed.contains(&number) && self.queue.answer(&checked.id()).is_none() {
            match self.queue.insert(checked, || Some(weight)) {
                None => return false,
                Some(answer) => self.confirmed.extend((answer == Answer::Accepted).then_some(number)),
            }
            assert!(self.queue.shed().iter().all(|it| !self.confirmed.contains(&self::number(it))));
        }
        self.confirmed.contains(&number)
    }

    /// Whether a call is kept, as accepted or as queued.
    fn keep(&mut self, checked: Arc<Checked>) -> bool {
        self.insert(checked.clone()) || self.answer(&checked.id()).is_some()
    }

    /// Has it keep a member's payments with these numbers.
    fn fill(&mut self, member: u8, numbers: impl IntoIterator<Item = u64>) {
        assert!(numbers.into_iter().all(|number| self.keep(admitted(member, number, self.height() + 50))));
    }

    /// A member's payment, signed now with the usual expiry.
    fn pay(&mut self, member: u8, number: u64) -> bool {
        self.pay_dearly(member, number, 1)
    }

    /// The same for one that weighs so many times as much as a common one.
    fn pay_dearly(&mut self, member: u8, number: u64, times: u64) -> bool {
        self.insert_weighing(admitted(member, number, self.height() + 50), times * CALL_WEIGHT)
    }

    /// Whether a peer's copy of a call that it has accepted `since` a height is kept.
    fn copy(&mut self, peer: u16, since: Height, number: u64) -> bool {
        self.copy_labelled(peer, Label::new((since, 0), true), number)
    }

    fn copy_labelled(&mut self, peer: u16, label: Label, number: u64) -> bool {
        let checked = admitted(0, number, 100);
        self.insert_copy(key(peer), label, checked.clone());
        self.get(&checked.id()).is_some()
    }

    fn id(&self, wanted: u64) -> Hash {
        self.transactions().find(|it| number(it) == wanted).unwrap().id()
    }

    fn first(&self, count: usize) -> Vec<u64> {
        self.in_block_order(0, u64::MAX, &|_| true).take(count).map(|(checked, _)| number(checked)).collect()
    }

    /// What a leader takes whose fuse blows after so many calls.
    fn before_fuse(&self, count: usize) -> Vec<u64> {
        self.first(count.max(self.offer(0, u64::MAX, &|_| true).0))
    }

    fn offered(&self) -> Vec<u64> {
        self.first(usize::MAX)
    }

    /// Finalizes a block that runs these transactions, and gives the accepted ones that it left expired.
    fn run(&mut self, numbers: impl IntoIterator<Item = u64>) -> Vec<u64> {
        self.run_among(numbers, CAPACITY)
    }

    /// The same in a block that other nodes' clients fill up to so many `calls`, if they do.
    fn run_among(&mut self, numbers: impl IntoIterator<Item = u64>, calls: usize) -> Vec<u64> {
        let numbers = BTreeSet::from_iter(numbers);
        let all = self.all_entries().map(|entry| &entry.checked);
        let mut block = Vec::from_iter(all.filter(|it| numbers.contains(&number(it))).cloned());
        let foreign = (block.len()..calls)
            .map(|it| signed(MEMBERS as u16 + it as u16 % 50, !(it as u64), self.height() + 50, 2));
        block.extend(foreign.take_while(|_| self.others_fill_blocks));
        let weigh = |it: &Arc<Checked>| self.weights.get(&number(it)).copied().unwrap_or(least_of(it));
        let weights = Vec::from_iter(block.iter().map(weigh));
        let volume = Volume::of(block.iter().map(|it| &***it), &weights, weights.iter().sum());
        let gone = self.queue.finalized(self.height() + 1, &receipts(&block), &volume, |_| false);
        self.queue.expect(self.queue.size);
        self.confirmed.extend(&numbers);
        self.expired.extend(gone.iter().filter(|it| !numbers.contains(&number(it))).map(|it| it.signer));
        let gone = gone.iter().map(|checked| number(checked));
        gone.filter(|number| !numbers.contains(number) && self.confirmed.contains(number)).collect()
    }

    /// Finalizes a block that takes so many in order. None that was accepted may expire.
    fn take(&mut self, count: usize) -> Vec<u64> {
        let block = self.first(count);
        assert_eq!(self.run_among(block.clone(), (self.size.weight / CALL_WEIGHT) as usize), [0; 0]);
        block
    }

    fn batch(&mut self, view: u64) -> Batch {
        self.outgoing(Recipient { number: view, head: Hash::default(), can_run: &|_| true })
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
