//! Checks transactions from clients or peers, away from the threads that run blocks, and pools them.

use super::Admitted;
use crate::{Node, Refused, Unavailable, condition::may_be_in_reach, driver::timed};
use std::sync::LazyLock;
use stepwise_engine::{CALLS_PER_THREAD, Rejection, State};
use stepwise_types::{Hash, Height, PublicKey, Transaction};

pub type Verdicts = Vec<Result<Hash, Refused>>;

impl Node {
    /// Checks and pools transactions, all from clients or all from peers. `origins` gives each one's `peer` and `since`.
    pub(super) fn admit(
        &self,
        state: &State,
        transactions: Vec<Transaction>,
        origins: impl Iterator<Item = (Option<PublicKey>, Height)>,
    ) -> Result<Verdicts, Unavailable> {
        let mut origins = origins.peekable();
        let is_forwarded = origins.peek().is_some_and(|(peer, _)| peer.is_some());
        let check = || match is_forwarded {
            true => Ok(state.admit_forwarded(&transactions)),
            false => state.admit(&transactions),
        };
        let (verdicts, time) = aside(transactions.len(), || timed(&self.host, check));
        let verdicts = verdicts.map_err(|fault| self.fault(fault))?;
        let checking = time / transactions.len().max(1) as u32;
        let admitted = verdicts.iter().zip(&transactions);
        let (ids, calls): (Vec<Hash>, Vec<&str>) =
            admitted.filter_map(|(id, it)| Some((*id.as_ref().ok()?, &*it.call))).unzip();
        let awaited = aside(calls.len(), || state.awaited_by(&calls)).map_err(|fault| self.fault(fault))?;
        // A repeat of what has run is accepted even after its expiry, or its signer's removal.
        let verdicts: Vec<_> = (transactions.iter().zip(verdicts))
            .map(|(transaction, verdict)| {
                verdict.map_err(|rejection| (rejection, self.repeated(transaction)))
            })
            .collect();

        let mut pool = self.pool.lock();
        // A block may have been committed during the checks.
        let latest = self.condition.lock().state.clone().ok_or(Unavailable::Syncing)?;
        let place = |((transaction, verdict), (peer, since)): ((Transaction, _), _)| match verdict {
            Ok(id) => {
                let admitted = Admitted { id, transaction, checking, peer, since };
                if admitted.can_follow(&latest) {
                    pool.queue.insert(admitted).then_some(id).ok_or(Refused::Full)
                } else if pool.has_run(&id) {
                    Ok(id)
                } else {
                    Err(Refused::Invalid(Rejection::Expired { next: latest.height() + 1 }))
                }
            }
            Err((rejection @ Rejection::TooEarly { .. }, _))
                if may_be_in_reach(transaction.expires, state.height(), self.block_time()) =>
            {
                Err(Refused::Early(rejection.to_string()))
            }
            Err((rejection, repeat)) => Option::ok_or(repeat, Refused::Invalid(rejection)),
        };
        let verdicts: Verdicts = transactions.into_iter().zip(verdicts).zip(origins).map(place).collect();
        pool.queue.hold_back(ids.into_iter().zip(awaited));
        Ok(verdicts)
    }

    fn repeated(&self, transaction: &Transaction) -> Option<Hash> {
        let id = transaction.id(&self.chain_id);
        let has_run = self.pool.lock().has_run(&id);
        (has_run && transaction.is_signed(&self.chain_id)).then_some(id)
    }
}

/// Runs parallel work on a second set of threads. On the first it would queue behind a sweep step, or
/// be run from inside one. Work on few `transactions` is never parallel, and wakes no thread.
fn aside<T: Send>(transactions: usize, work: impl FnOnce() -> T + Send) -> T {
    static THREADS: LazyLock<rayon::ThreadPool> = LazyLock::new(|| {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(rayon::current_num_threads());
        builder.thread_name(|index| format!("aside-{index}")).build().expect("threads can be started")
    });
    if transactions <= CALLS_PER_THREAD { work() } else { THREADS.install(work) }
}
