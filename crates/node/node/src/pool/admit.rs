//! Checks clients' transactions, away from the threads that run blocks, and pools them.

use self::Admission::{Decided, Open};
use super::owner::Owner;
use crate::{
    health::{Refused, Unavailable},
    priority::aside,
};
use std::sync::Arc;
use stepwise_engine::{Checked, Fault, Rejected, Rejection, State};
use stepwise_lifecycle::may_be_in_reach;
use stepwise_pool::Admitted;
use stepwise_types::{Hash, Height, Transaction};

pub type Verdicts = Vec<Result<Hash, Refused>>;

/// What became of a client's transaction.
#[derive(Clone)]
pub enum Admission {
    Decided(Result<Hash, Refused>),
    /// It is in a follower's queue, and an upstream node decides.
    Open(Arc<Checked>),
}

impl Owner {
    /// Refuses what has no room or no time left before paying for its signature, unless it is a repeat, or one of
    /// the few that show what waits outside.
    pub(super) fn admit(&mut self, transactions: Vec<Transaction>) -> Result<Vec<Admission>, Unavailable> {
        self.life.serving()?;
        let state = self.state.clone().ok_or(Unavailable::Syncing)?;
        // From the middle of its time on, the next block's leader may have chosen what goes in.
        let middle = state.header().time_ms.saturating_add(self.env.genesis.params.block_time_ms / 2);
        let closed = state.height() + Height::from(self.clock.until(middle).is_zero());
        let is_wanted = |transaction: &Transaction| {
            let has_time = transaction.expires > closed;
            if has_time && self.queue.has_room(transaction, None) || transaction.expires <= state.height() {
                return true;
            }
            let id = transaction.id(&self.env.chain_id);
            let is_repeat = self.queue.contains(&id) || state.has_run(&id, transaction.expires);
            is_repeat || has_time && self.queue.refuse(transaction, &id)
        };
        let wanted = Vec::from_iter(transactions.iter().map(is_wanted));
        let transactions = transactions.into_iter().zip(&wanted).filter(|(_, is_wanted)| **is_wanted);
        let transactions = Vec::from_iter(transactions.map(|(transaction, _)| transaction));
        let checked = aside(transactions.len(), || state.admit(transactions));
        let placed = checked.and_then(|checked| self.place(&state, checked));
        let mut placed = placed.map_err(|fault| self.life.fault(fault))?.into_iter();
        let verdict = |is_wanted: bool| {
            is_wanted.then(|| placed.next()).flatten().unwrap_or(Decided(Err(Refused::Full)))
        };
        Ok(wanted.into_iter().map(verdict).collect())
    }

    fn place(
        &mut self,
        state: &State,
        checked: Vec<Result<Checked, Rejected>>,
    ) -> Result<Vec<Admission>, Fault> {
        let calls = Vec::from_iter(checked.iter().flatten().map(|checked| &*checked.call));
        let mut held = match state.holds().is_empty() {
            true => Vec::new(),
            false => aside(calls.len(), || state.held(&calls))?,
        }
        .into_iter();
        let (waits, mut accepted) = (self.waits.judge(state, checked.iter().flatten())?, Vec::new());
        let void = self.chain.void_after(state.header());
        let place = |checked: Result<Checked, Rejected>| {
            let checked = match checked {
                Ok(checked) => checked,
                Err(rejected) => return Decided(self.refuse(state, rejected)),
            };
            let (id, expires) = (checked.id(), checked.expires);
            let (is_barred, is_new) = (held.next() == Some(true), !self.queue.contains(&id));
            if state.has_run(&id, expires) {
                return Decided(Ok(id));
            }
            if let Some(void) = void.filter(|void| void.covers(&checked)) {
                return Decided(Err(Refused::Void(void)));
            }
            // To wait for that reply would never end if the repeat comes from the node that was asked.
            if self.asked.open.contains(&id) {
                return Decided(Err(Refused::Unconfirmed));
            }
            if is_barred && is_new {
                return Decided(Err(Refused::Held));
            }
            // The block that runs it meets any fault itself.
            self.queue.sample(&checked, || state.try_weight(&checked).ok().flatten());
            let checked = Arc::new(checked);
            if !self.queue.insert(Admitted { checked: checked.clone(), forwarded: None }) {
                return Decided(Err(Refused::Full));
            }
            if is_new && self.env.identity.is_none() {
                self.asked.open.insert(id);
                return Open(checked);
            }
            accepted.push((id, expires));
            Decided(Ok(id))
        };
        let verdicts = checked.into_iter().map(place).collect();
        self.queue.hold_back(waits);
        self.statuses.lock().accepted(accepted);
        Ok(verdicts)
    }

    /// A repeat of what has run is accepted even after its expiry, or its signer's removal.
    fn refuse(&self, state: &State, Rejected { rejection, transaction }: Rejected) -> Result<Hash, Refused> {
        if matches!(rejection, Rejection::TooEarly { .. })
            && may_be_in_reach(transaction.expires, state.height(), self.env.block_time())
        {
            return Err(Refused::Early(rejection.to_string()));
        }
        let id = transaction.id(&self.env.chain_id);
        let has_run = self.statuses.lock().has_run(&id);
        (has_run && transaction.is_signed(&self.env.chain_id))
            .then_some(id)
            .ok_or(Refused::Invalid(rejection))
    }
}
