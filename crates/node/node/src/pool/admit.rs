//! Checks clients' transactions, away from the threads that run blocks, and pools them.

use self::Admission::{Decided, Open};
use super::owner::Owner;
use crate::{
    health::{Refused, Unavailable},
    priority::aside,
};
use std::sync::Arc;
use stepwise_engine::{Checked, Copies, Fault, Rejected, Rejection, Searched, State};
use stepwise_host::panics::contain;
use stepwise_lifecycle::may_be_in_reach;
use stepwise_pool::Answer;
use stepwise_types::{
    Hash, Height, Outcome, Transaction,
    api::{WaitReason, are_sent_together},
};

pub type Verdicts = Vec<Result<Hash, Refused>>;

const MAY_HAVE_RUN: &str = "it cannot tell whether this payment ran with another start before protocol 6. Send a new \
                            payment in an envelope";

/// What became of a client's transaction.
#[derive(Clone)]
pub enum Admission {
    Decided(Result<Hash, Refused>),
    /// It is in a follower's queue, and an upstream node decides.
    Open(Arc<Checked>),
}

impl Owner {
    /// It pays for no signature that it has checked before, or whose transaction has no room or no time left.
    pub(super) fn admit(&mut self, transactions: Vec<Transaction>) -> Result<Vec<Admission>, Unavailable> {
        self.life.serving()?;
        let state = self.state.clone().ok_or(Unavailable::Syncing)?;
        let closed = self.last_closed(&state);
        self.queue.set_time(self.clock.now_ms().saturating_sub(state.header().time_ms));
        let (void, mut unknown) = (self.chain.void_after(state.header()), Vec::new());
        let screen = |transaction: Transaction| {
            let id = transaction.id(&self.env.chain_id);
            let answer = self.queue.answer(&id).filter(|_| !self.asked.open.contains(&id));
            let verdict = match self.queue.get(&id) {
                // An id does not cover the signature.
                Some(held) if ***held != transaction || void.is_some_and(|void| void.covers(held)) => None,
                Some(_) => answer.map(|answer| verdict(id, answer)),
                None if transaction.expires <= state.height() => None,
                None if transaction.expires > closed && self.queue.has_room(&transaction.signer) => None,
                None => (!state.has_run(&id, &transaction)).then_some(Err(Refused::Full)),
            };
            unknown.extend(verdict.is_none().then_some(transaction));
            verdict.map(Decided)
        };
        let screened = Vec::from_iter(transactions.into_iter().map(screen));
        let checked = contain(|| aside(unknown.len(), || state.admit(unknown)))?;
        let placed = checked.and_then(|checked| self.place(&state, checked));
        let mut placed = placed.map_err(|fault| self.life.refuse(fault))?.into_iter();
        Ok(screened.into_iter().filter_map(|known| known.or_else(|| placed.next())).collect())
    }

    /// The last block that takes no more calls. From the middle of its time on, its leader may have chosen what goes in.
    fn last_closed(&self, state: &State) -> Height {
        let middle = state.header().time_ms.saturating_add(state.params().block_time_ms / 2);
        state.height() + Height::from(self.clock.until(middle).is_zero())
    }

    /// What a client's transaction waits for, and its likely block.
    pub fn outlook(&self, id: &Hash) -> Option<(WaitReason, Option<Height>)> {
        let (state, call) = (self.state.as_ref()?, &*self.queue.get(id)?.call);
        Some(match self.queue.outlook(id)? {
            (WaitReason::Held, _) if self.waits.awaits_account(id) => (WaitReason::Converting, None),
            (WaitReason::Queued, _) if self.waits.need_repair(state, &[call]).ok()? == [true] => {
                (WaitReason::Parked, None)
            }
            outlook => outlook,
        })
    }

    fn place(
        &mut self,
        state: &State,
        checked: Vec<Result<Checked, Rejected>>,
    ) -> Result<Vec<Admission>, Fault> {
        // A malformed call holds back no other of its envelope. Its signature holds, so a block fails it.
        let spare = |rejected: Rejected| match rejected.rejection {
            Rejection::Malformed(_) if has_siblings(&rejected.transaction) => {
                Ok(Checked::vouched(&self.env.chain_id, *rejected.transaction))
            }
            _ => Err(rejected),
        };
        let checked = Vec::from_iter(checked.into_iter().map(|it| it.or_else(spare)));
        let calls = Vec::from_iter(checked.iter().flatten().map(|checked| &*checked.call));
        let mut held = match state.holds_any()? {
            true => aside(calls.len(), || state.held(&calls))?,
            false => Vec::new(),
        }
        .into_iter();
        let (waits, mut accepted) = (self.waits.judge(state, checked.iter().flatten())?, Vec::new());
        let mut parked = self.waits.need_repair(state, &calls)?.into_iter();
        let (void, copies) = (self.chain.void_after(state.header()), state.copies()?);
        let mut last_signed = None;
        let place = |checked: Result<Checked, Rejected>| {
            let checked = match checked {
                Ok(checked) => checked,
                Err(rejected) => return Decided(self.refuse(state, &copies, rejected, &mut last_signed)),
            };
            let id = checked.id();
            let (is_barred, is_new) = (held.next() == Some(true), self.queue.get(&id).is_none());
            let must_sleep =
                (parked.next() == Some(true) || is_barred && is_new) && self.queue.answer(&id).is_none();
            let searched = match copies.search(&checked) {
                Ok(searched) => searched,
                Err(fault) => return Decided(Err(self.life.refuse(fault).into())),
            };
            let may_have_run = searched == Searched::Unknown;
            if self.copy_has_run(searched.ran(), id, &checked) || state.has_run_lately(&id, &checked) {
                return Decided(Ok(id));
            }
            if may_have_run {
                return Decided(Err(Refused::Early(MAY_HAVE_RUN.to_owned())));
            }
            if let Some(void) = void.filter(|void| void.covers(&checked)) {
                return Decided(Err(Refused::Void(void)));
            }
            // To wait for that reply would never end if the repeat comes from the node that was asked.
            if self.asked.open.contains(&id) {
                return Decided(Err(Refused::Unconfirmed));
            }
            if is_barred && is_new && !has_siblings(&checked) {
                return Decided(Err(Refused::Held));
            }
            let must_ask = self.env.identity.is_none() && !self.queue.has_signature(&checked);
            let checked = Arc::new(checked);
            // The block that runs it meets any fault itself.
            let weigh = || state.try_weight(&checked).ok().flatten();
            let Some(answer) = self.queue.insert(checked.clone(), weigh) else {
                return Decided(Err(Refused::Full));
            };
            let answer = if must_sleep { self.queue.overrule(&id, Answer::Queued) } else { answer };
            if must_ask {
                self.asked.open.insert(id);
                return Open(checked);
            }
            accepted.push(checked);
            Decided(verdict(id, answer))
        };
        let verdicts = checked.into_iter().map(place).collect();
        self.queue.hold_back(waits);
        let dropped = self.queue.shed();
        let mut statuses = self.statuses.lock();
        statuses.taken(&accepted);
        statuses.settled(&dropped, &[]);
        Ok(verdicts)
    }

    /// Whether this payment is known to have run, by what the state has `filed` or lately. Its id then has that outcome.
    fn copy_has_run(&self, filed: Option<(Height, Outcome)>, id: Hash, transaction: &Transaction) -> bool {
        if let Some((height, outcome)) = filed {
            self.statuses.lock().copy_ran(id, height, outcome);
            return true;
        }
        transaction.starts.is_some()
            && self.statuses.lock().is_copy(id, &transaction.identity(&self.env.chain_id))
    }

    /// A repeat of what has run is accepted even after its expiry, or its signer's removal. The signature that was
    /// checked last is kept, so that an envelope's is checked once.
    fn refuse(
        &self,
        state: &State,
        copies: &Copies<'_>,
        Rejected { rejection, transaction }: Rejected,
        last_signed: &mut Option<(Box<Transaction>, bool)>,
    ) -> Result<Hash, Refused> {
        if matches!(rejection, Rejection::PaymentIdReused | Rejection::OutlivesRecord) {
            return Err(Refused::Invalid(rejection));
        }
        if matches!(rejection, Rejection::NotStarted { .. })
            || matches!(rejection, Rejection::TooEarly { .. })
                && may_be_in_reach(transaction.expires, state.height(), self.env.block_time())
        {
            return Err(Refused::Early(rejection.to_string()));
        }
        let id = transaction.id(&self.env.chain_id);
        let has_run = self.statuses.lock().has_run(&id);
        let filed = || copies.ran(&transaction).map_err(|fault| self.life.refuse(fault));
        let has_run = has_run || self.copy_has_run(filed()?, id, &transaction);
        if has_run && last_signed.as_ref().is_none_or(|(last, _)| !are_sent_together(last, &transaction)) {
            let is_signed = transaction.is_signed(&self.env.chain_id);
            *last_signed = Some((transaction, is_signed));
        }
        (has_run && matches!(last_signed, Some((_, true)))).then_some(id).ok_or(Refused::Invalid(rejection))
    }
}

fn has_siblings(transaction: &Transaction) -> bool {
    transaction.envelope().is_some_and(|envelope| envelope.count() > 1)
}

fn verdict(id: Hash, answer: Answer) -> Result<Hash, Refused> {
    match answer {
        Answer::Accepted => Ok(id),
        Answer::Queued => Err(Refused::Queued),
    }
}
