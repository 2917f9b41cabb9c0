//! The one task that changes the pool. Others send it jobs, which it runs in order on a thread that may block.

use super::{
    Statuses,
    forwarded::Forwarded,
    queue::{BlockSize, Queue},
    waits::Waits,
};
use crate::Node;
use std::{collections::BTreeSet, convert::Infallible};
use stepwise_engine::{Checked, State, weight};
use stepwise_types::{PublicKey, Receipt};

/// Work for the owner.
pub type Job = Box<dyn FnOnce(&mut Owner, &Node) + Send>;

pub struct Owner {
    pub queue: Queue,
    pub(super) forwarded: Forwarded,
    pub(super) waits: Waits,
    /// The finalized state that the queue is level with. The queue holds nothing that has run by it.
    pub(super) state: Option<State>,
}

/// What the pool holds.
#[derive(Clone, Copy, Default)]
pub struct Gauges {
    /// Checked transactions, from clients and peers.
    pub transactions: usize,
    pub bytes: usize,
    /// Clients' transactions that wait for something other than their turn.
    pub held_back: usize,
    /// Peers' transactions that are not checked yet.
    pub unchecked: usize,
    /// Whether blocks are full, and leave this node's transactions waiting.
    pub is_backlogged: bool,
}

impl Node {
    /// Runs the pool's jobs.
    pub(super) async fn own_pool(&self) -> Infallible {
        let mut mailbox = self.pool.mailbox.lock().await;
        let mut owner = Owner {
            queue: Queue::new(),
            forwarded: Forwarded::default(),
            waits: Waits::default(),
            state: None,
        };
        loop {
            let mut jobs = Vec::new();
            mailbox.recv_many(&mut jobs, usize::MAX).await;
            let run = move |node: &Node| {
                jobs.into_iter().for_each(|job| job(&mut owner, node));
                owner
            };
            owner = self.blocking(run).await;
        }
    }
}

impl Owner {
    pub(super) fn gauges(&self) -> Gauges {
        Gauges {
            transactions: self.queue.count(),
            bytes: self.queue.bytes(),
            held_back: self.queue.held_back(),
            unchecked: self.forwarded.count(),
            is_backlogged: self.queue.is_backlogged(),
        }
    }

    /// Takes in the next finalized block. The queue sees every block, so what expires in it has never run.
    pub(super) fn finalized(
        &mut self,
        statuses: &Statuses,
        state: State,
        receipts: &[Receipt],
        calls: usize,
    ) {
        let mut gone = self.queue.finalized(state.height(), receipts, state.header().migration.parked > 0);
        // The state has forgotten what ran in its last possible block.
        let last_chance = receipts.iter().filter(|receipt| receipt.expires == state.height());
        let just_ran = BTreeSet::from_iter(last_chance.map(|receipt| receipt.id));
        let expired = gone.iter().filter(|it| it.expires <= state.height() && !just_ran.contains(&it.id()));
        let expired = Vec::from_iter(expired.map(|checked| checked.id()));

        // What a removed member has sent would stay at the front, and keep all behind it out of blocks.
        let is_removed = |signer: &PublicKey| state.members().binary_search(signer).is_err();
        if self.queue.signers().any(is_removed) {
            gone.extend(self.queue.remove(state.height(), |checked| is_removed(&checked.signer)));
        }
        statuses.lock().settled(&gone, &expired);
        if self.state.as_ref().is_some_and(|last| last.header().code_hash != state.header().code_hash) {
            self.queue.wake();
        }
        self.follow(state, calls);
    }

    /// Drops the state, until the next [`Owner::jump`].
    pub fn let_go(&mut self) {
        self.state = None;
    }

    /// Moves to a state whose blocks were not seen one by one. What is past its expiry may have run in
    /// a block that this node never held, so it is forgotten and not called expired.
    pub(super) fn jump(&mut self, statuses: &Statuses, state: State) {
        let gone = self.queue.remove(state.height(), |checked| !can_follow(checked, &state));
        statuses.lock().settled(&gone, &[]);
        self.follow(state, usize::MAX);
    }

    /// Sizes the room for blocks of so many `calls`, holds back what the state keeps out, and lets go what it
    /// no longer does.
    fn follow(&mut self, state: State, calls: usize) {
        let calls =
            calls.min((state.system().block_weight / weight::of_typical_transaction(state.rules())) as usize);
        let (max_bytes, validators) = (state.rules().max_transactions_bytes, state.epoch().validators.len());
        self.queue.expect(BlockSize { calls, max_bytes, validators });

        // A block would leave these out anyway, and meet any fault itself.
        let _ = self.waits.follow(&state, &mut self.queue);
        self.state = Some(state);
    }
}

/// Whether a transaction has neither run nor expired by this state.
pub fn can_follow(checked: &Checked, state: &State) -> bool {
    checked.expires > state.height() && !state.has_run(&checked.id(), checked.expires)
}
