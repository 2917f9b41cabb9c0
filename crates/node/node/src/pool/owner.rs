//! What the pool holds, and how it follows the chain. Only one job at a time changes it.

use super::{asked::Asked, forwarded::Forwarded, messages::Messages, statuses::Statuses, waits::Waits};
use crate::{
    blocks::Heads, chain::Chain, clock::Clock, env::Env, life::Life, priority::aside, voting::Voting,
};
use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
};
use stepwise_engine::{Checked, Fault, Migration, State};
use stepwise_pool::{BlockSize, Queue, Volume};
use stepwise_types::{
    Hash, Receipt,
    api::{MemberQueue, PoolStatus, PoolTotals, SHOWN_MEMBERS},
};
use tokio::sync::Notify;

/// The late transactions that are tried on one ledger, which keeps all the accounts that they touch.
const TRIED_AT_ONCE: usize = 1024;

/// After each block, so many members' calls may be tried in vain. In a backlog nearly all could run.
const TRIED_IN_VAIN: usize = 32;

pub struct Owner {
    pub(super) env: Arc<Env>,
    pub(super) chain: Arc<Chain>,
    pub(super) life: Arc<Life>,
    pub(super) voting: Arc<Voting>,
    pub(super) clock: Arc<Clock>,
    pub(super) heads: Arc<Heads>,
    pub(super) messages: Arc<Messages>,
    pub(super) statuses: Arc<Statuses>,
    /// Told when peers have sent a whole batch.
    pub(super) batch_due: Arc<Notify>,
    pub queue: Queue,
    /// The members that the status shows, as of the last block.
    pub(super) busiest: Arc<[MemberQueue]>,
    pub(super) forwarded: Forwarded,
    pub(super) waits: Waits,
    pub(super) asked: Asked,
    /// The finalized state that the queue is level with. The queue holds nothing that has run by it.
    pub(super) state: Option<State>,
}

/// What the pool holds.
#[derive(Clone, Default)]
pub struct Gauges {
    /// Checked transactions, from clients and peers.
    pub transactions: usize,
    /// The standard transfers that those count as.
    pub common_calls: usize,
    pub totals: PoolTotals,
    pub busiest: Arc<[MemberQueue]>,
    /// Clients' transactions that wait for something other than their turn.
    pub held_back: usize,
    /// Peers' transactions that are not checked yet.
    pub unchecked: usize,
    /// Whether blocks are full, and leave this node's transactions waiting.
    pub is_backlogged: bool,
}

impl Gauges {
    pub fn status(&self) -> PoolStatus {
        PoolStatus { total: self.totals, members: self.busiest.to_vec() }
    }
}

impl Owner {
    pub(super) fn gauges(&self) -> Gauges {
        Gauges {
            transactions: self.queue.count(),
            common_calls: self.queue.common_calls(),
            totals: self.queue.totals(),
            busiest: self.busiest.clone(),
            held_back: self.queue.held_back(),
            unchecked: self.forwarded.count(),
            is_backlogged: self.queue.is_backlogged(),
        }
    }

    /// Takes in the next finalized block. The queue sees every block, so what expires in it has never run.
    pub(super) fn finalized(&mut self, state: State, receipts: &[Receipt], volume: &Volume) {
        self.messages.finalized(&state);
        // The next block meets any fault itself.
        let _ = self.set_aside_blocked(&state);
        let recorded = HashSet::<_>::from_iter(state.payment_keys());
        let is_recorded = |it: &Checked| it.payment_key().is_some_and(|key| recorded.contains(key));
        let copy_ran = |it: &Checked| {
            (is_recorded(it) || it.payment_key().is_none() && state.may_have_copy(it))
                && state.has_run(&it.id(), it)
        };
        let mut gone = self.queue.finalized(state.height(), receipts, volume, copy_ran);
        let answered = self.answer_from_records(&state, receipts, gone.iter().filter(|it| is_recorded(it)));
        // The state has forgotten what ran in its last possible block.
        let named = receipts.iter().chain(state.receipts_by_identity().iter());
        let last_chance = named.filter(|receipt| receipt.expires == state.height());
        let just_ran = BTreeSet::from_iter(last_chance.map(|receipt| receipt.id).chain(answered));
        let expired = gone.iter().filter(|it| {
            it.expires <= state.height()
                && !just_ran.contains(&it.identity(state.chain_id()))
                && !just_ran.contains(&it.id())
        });
        let expired = Vec::from_iter(expired.map(|checked| checked.id()));

        gone.extend(self.drop_unauthorized(&state));
        gone.extend(self.drop_older_copies(&state));
        let mut statuses = self.statuses.lock();
        for long_lived in gone.iter().filter(|it| it.starts.is_some()) {
            if !statuses.has_run(&long_lived.id()) {
                statuses.is_copy(long_lived.id(), &long_lived.identity(state.chain_id()));
            }
        }
        statuses.settled(&gone, &expired);
        drop(statuses);
        self.follow(state);
    }

    /// Gives those calls that a block has not run the outcome of their record, if it has one: that of
    /// a repeat, or the failure of a reused id. It gives their ids, and those that it could not look up.
    fn answer_from_records<'a>(
        &self,
        state: &State,
        receipts: &[Receipt],
        gone: impl Iterator<Item = &'a Arc<Checked>>,
    ) -> Vec<Hash> {
        let mut gone = gone.peekable();
        let ran = gone.peek().map(|_| receipts.iter().map(|receipt| &receipt.id));
        let ran = HashSet::<_>::from_iter(ran.into_iter().flatten());
        let answer = |checked: &Arc<Checked>| {
            if let Ok(searched) = state.copies().and_then(|copies| copies.search(checked)) {
                let (height, outcome) = searched.ran()?;
                self.statuses.lock().copy_ran(checked.id(), height, outcome);
            }
            Some(checked.id())
        };
        gone.filter(|it| !ran.contains(&it.id())).filter_map(answer).collect()
    }

    /// What a removed member or a revoked key has signed would stay at the front, and keep all behind it out of blocks.
    fn drop_unauthorized(&mut self, state: &State) -> Vec<Arc<Checked>> {
        let has_same_keys =
            self.state.as_ref().is_some_and(|last| last.system().keyring == state.system().keyring);
        if has_same_keys && self.queue.signers().all(|signer| state.is_member(signer)) {
            return Vec::new();
        }
        self.queue.revoke(|key, member| state.system().keyring.signs_for(key, member));
        self.queue.remove(state.height(), |checked| state.check_signer(checked).is_err())
    }

    /// Whether the queue was filled under rules that let each copy of a payment run. No later block can add to those that did.
    fn may_hold_older_copies(&self) -> bool {
        self.state.as_ref().is_none_or(|level| !level.rules().has_one_payment_identity)
    }

    /// Drops what may have run with another start under an earlier protocol, and gives it that outcome if it is known.
    fn drop_older_copies(&mut self, state: &State) -> Vec<Arc<Checked>> {
        if !self.may_hold_older_copies() || !state.rules().has_one_payment_identity {
            return Vec::new();
        }
        let gone = self.queue.remove(state.height(), |checked| state.may_repeat_older(checked));
        self.answer_from_records(state, &[], gone.iter());
        gone
    }

    /// Finds the waiting transactions that need an item which cannot be converted, before they make their members late.
    ///
    /// Blocks take each member's oldest first, so those gather at the front of its queue.
    fn set_aside_blocked(&mut self, state: &State) -> Result<(), Fault> {
        if state.system().open_migration().is_none() {
            return Ok(());
        }
        let (mut blocked, mut in_vain) = (Vec::new(), 0);
        for waiting in self.queue.passed_over() {
            let mut late = waiting.into_iter().filter(|checked| can_follow(checked, state)).peekable();
            while in_vain < TRIED_IN_VAIN && late.peek().is_some() {
                let batch = Vec::from_iter(late.by_ref().take(TRIED_AT_ONCE));
                let calls = Vec::from_iter(batch.iter().map(|checked| &***checked));
                let found = aside(calls.len(), || state.try_blocked(&calls))?;
                blocked.extend(batch.iter().map(|checked| checked.id()).zip(found.iter().copied()));
                if found.len() < batch.len() {
                    in_vain += 1;
                    break;
                }
            }
        }
        self.queue.set_aside(blocked);
        Ok(())
    }

    /// [`can_follow`] for the queue's own transactions. None of those has run by the state that it is level with,
    /// so on that state no id is looked up.
    pub fn follows<'s>(&self, state: &'s State) -> impl Fn(&Checked) -> bool + use<'s> {
        let is_level = self.state.as_ref().is_some_and(|level| level.header() == state.header());
        let may_be_older_copy = self.may_hold_older_copies();
        move |checked| match is_level {
            true => checked.expires > state.height(),
            false => can_follow(checked, state) && !(may_be_older_copy && state.may_repeat_older(checked)),
        }
    }

    pub(super) fn empty(&mut self) {
        let gone = self.queue.remove(self.state.as_ref().map_or(0, State::height), |_| true);
        self.statuses.lock().settled(&gone, &[]);
        self.forwarded = Forwarded::default();
    }

    /// Forgets all that a panic may have left half changed, as a restart would. It may have missed a block, so it takes
    /// nothing until the next.
    pub(super) fn start_over(&mut self) {
        tracing::error!("emptied the pool after a bug, so clients must send their calls again");
        self.queue = Queue::new(u64::from_le_bytes(self.env.host.random()));
        (self.busiest, self.forwarded, self.waits, self.asked, self.state) = Default::default();
        self.statuses.lock().forget_pending();
    }

    /// Drops the state, until the next [`Owner::jump`].
    pub fn let_go(&mut self) {
        self.state = None;
    }

    /// Moves to a state whose blocks were not seen one by one. What is past its expiry may have run in
    /// a block that this node never held, so it is forgotten and not called expired.
    pub(super) fn jump(&mut self, state: State, volumes: &[Volume]) {
        self.queue.recall(volumes);
        self.messages.finalized(&state);
        let mut gone = self.queue.remove(state.height(), |checked| !can_follow(checked, &state));
        gone.extend(self.drop_unauthorized(&state));
        gone.extend(self.drop_older_copies(&state));
        self.statuses.lock().settled(&gone, &[]);
        self.follow(state);
    }

    /// Holds back what the state keeps out, lets go what it no longer does, and expects its blocks.
    fn follow(&mut self, state: State) {
        // The next blocks may be built before this node has run a repair, so their leaders need its calls now.
        let enacts_next =
            state.system().pending.as_ref().is_some_and(|it| it.upgrade.height == state.height() + 1);
        if enacts_next || self.state.as_ref().is_none_or(|last| may_have_repaired(last, &state)) {
            self.queue.wake();
        }
        // A block would leave these out anyway, and meet any fault itself.
        let _ = self.waits.follow(&state, &mut self.queue);
        self.queue.expect(block_size(&state));
        self.busiest = self.queue.busiest(SHOWN_MEMBERS).into();
        self.state = Some(state);
    }
}

/// That of the blocks after a state.
pub(super) fn block_size(state: &State) -> BlockSize {
    BlockSize {
        time: state.params().block_time(),
        weight: state.limits().calls,
        validators: state.epoch().validators.len(),
        members: state.members().len(),
    }
}

/// Whether an item that could not be converted in one state may be usable in a later one.
fn may_have_repaired(last: &State, state: &State) -> bool {
    let [before, after] = [last, state].map(|state| state.system().open_migration());
    last.header().code_hash != state.header().code_hash
        || before.is_some_and(|before| after.is_none_or(|after| may_have_unparked(before, after)))
}

/// The block that ends a repair's retry goes on with the sweep, which may park as many items as the retry freed.
fn may_have_unparked(before: &Migration, after: &Migration) -> bool {
    before.progress.parked > after.progress.parked || before.retry.is_some() && after.retry.is_none()
}

/// Whether a transaction has neither run nor expired by this state.
pub fn can_follow(checked: &Checked, state: &State) -> bool {
    checked.expires > state.height() && !state.has_run(&checked.id(), checked)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_a_retry_wakes_calls_even_if_no_fewer_items_are_parked() {
        let migration = |parked, is_retrying: bool| {
            let mut migration: Migration =
                borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
            (migration.progress.parked, migration.retry) = (parked, is_retrying.then(Vec::new));
            migration
        };
        let wakes = |was_retrying, parked, is_retrying| {
            may_have_unparked(&migration(5, was_retrying), &migration(parked, is_retrying))
        };
        assert!(wakes(true, 5, false) && wakes(true, 9, false) && wakes(true, 4, true));
        assert!(!wakes(true, 5, true) && !wakes(false, 9, false));
    }
}
