//! Checks clients' transactions, away from the threads that run blocks, and pools them.

use self::Admission::{Decided, Open};
use super::{Owner, queue::Admitted};
use crate::{Node, Refused, Unavailable, condition::may_be_in_reach, give_way_to_blocks};
use std::sync::{Arc, LazyLock};
use stepwise_engine::{CALLS_PER_THREAD, Checked, Fault, Rejected, Rejection, State};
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
    pub(super) fn admit(
        &mut self,
        node: &Node,
        transactions: Vec<Transaction>,
    ) -> Result<Vec<Admission>, Unavailable> {
        node.serving()?;
        let state = self.state.clone().ok_or(Unavailable::Syncing)?;
        // From the middle of its time on, the next block's leader may have chosen what goes in.
        let middle = state.header().time_ms.saturating_add(node.genesis.params.block_time_ms / 2);
        let closed = state.height() + Height::from(node.until(middle).is_zero());
        let is_wanted = |transaction: &Transaction| {
            let has_time = transaction.expires > closed;
            if has_time && self.queue.has_room(transaction, None) || transaction.expires <= state.height() {
                return true;
            }
            let id = transaction.id(&node.chain_id);
            let is_repeat = self.queue.contains(&id) || state.has_run(&id, transaction.expires);
            is_repeat || has_time && self.queue.refuse(transaction, &id)
        };
        let wanted = Vec::from_iter(transactions.iter().map(is_wanted));
        let transactions = transactions.into_iter().zip(&wanted).filter(|(_, is_wanted)| **is_wanted);
        let transactions = Vec::from_iter(transactions.map(|(transaction, _)| transaction));
        let checked = aside(transactions.len(), || state.admit(transactions));
        let placed = checked.and_then(|checked| self.place(node, &state, checked));
        let mut placed = placed.map_err(|fault| node.fault(fault))?.into_iter();
        let verdict = |is_wanted: bool| {
            is_wanted.then(|| placed.next()).flatten().unwrap_or(Decided(Err(Refused::Full)))
        };
        Ok(wanted.into_iter().map(verdict).collect())
    }

    fn place(
        &mut self,
        node: &Node,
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
        let void = node.void_after(state.header());
        let mut place = |checked: Checked| {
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
            if is_new && node.identity.is_none() {
                self.asked.open.insert(id);
                return Open(checked);
            }
            accepted.push((id, expires));
            Decided(Ok(id))
        };
        let refuse = |rejected| Decided(refuse(node, state, rejected));
        let verdicts = checked.into_iter().map(|it| it.map_or_else(refuse, &mut place)).collect();
        self.queue.hold_back(waits);
        node.pool.statuses.lock().accepted(accepted);
        Ok(verdicts)
    }
}

/// A repeat of what has run is accepted even after its expiry, or its signer's removal.
fn refuse(
    node: &Node,
    state: &State,
    Rejected { rejection, transaction }: Rejected,
) -> Result<Hash, Refused> {
    if matches!(rejection, Rejection::TooEarly { .. })
        && may_be_in_reach(transaction.expires, state.height(), node.block_time())
    {
        return Err(Refused::Early(rejection.to_string()));
    }
    let id = transaction.id(&node.chain_id);
    let has_run = node.pool.statuses.lock().has_run(&id);
    (has_run && transaction.is_signed(&node.chain_id)).then_some(id).ok_or(Refused::Invalid(rejection))
}

/// Runs parallel work on a second set of threads, which give way to blocks. On the first it would queue behind a
/// sweep step, or be run from inside one. Work on few `transactions` is never parallel, and wakes no thread.
pub(super) fn aside<T: Send>(transactions: usize, work: impl FnOnce() -> T + Send) -> T {
    static THREADS: LazyLock<rayon::ThreadPool> = LazyLock::new(|| {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(rayon::current_num_threads());
        let builder = builder.thread_name(|index| format!("aside-{index}"));
        builder.start_handler(|_| give_way_to_blocks()).build().expect("threads can be started")
    });
    if transactions <= CALLS_PER_THREAD { work() } else { THREADS.install(work) }
}
