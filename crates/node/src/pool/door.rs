//! Admission: checks transactions in batches, away from the threads that run blocks.

use super::Admitted;
use crate::{Node, Refused, Unavailable, condition::may_be_in_reach, driver::timed};
use std::{
    convert::Infallible,
    iter,
    sync::{Arc, LazyLock},
    time::Duration,
};
use stepwise_engine::{CALLS_PER_THREAD, Rejection, State};
use stepwise_types::{Hash, Height, PublicKey, Transaction};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

/// The size of the transactions that may wait to be checked.
const WAITING_BYTES: usize = 32 << 20;

/// The requests that may wait, and those checked together.
const WAITING_REQUESTS: usize = 16_384;
const BATCH_REQUESTS: usize = 2048;

/// The most signatures that are checked for the last of the room. Refused clients may send far more.
const CHECKED_AT_ONCE: usize = 1024;

/// While requests overlap, each batch waits this long for more. A lone client never waits.
const LINGER: Duration = Duration::from_millis(5);

type Verdicts = Vec<Result<Hash, Refused>>;

struct Submission {
    transactions: Vec<Transaction>,
    answer: oneshot::Sender<Verdicts>,
    /// It stays taken while the transactions are held, even if their client has hung up.
    _room: OwnedSemaphorePermit,
}

/// Clients' transactions that are not checked yet.
pub struct Door {
    room: Arc<Semaphore>,
    sender: mpsc::Sender<Submission>,
    receiver: Mutex<mpsc::Receiver<Submission>>,
}

impl Default for Door {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(WAITING_REQUESTS);
        Self { room: Semaphore::new(WAITING_BYTES).into(), sender, receiver: Mutex::new(receiver) }
    }
}

impl Door {
    pub async fn submit(&self, node: &Node, transactions: Vec<Transaction>) -> Verdicts {
        let count = transactions.len();
        let refuse = |refusal: Refused| vec![Err(refusal); count];
        if let Err(unavailable) = node.serving() {
            return refuse(unavailable.into());
        }
        let Some(verdicts) = self.enqueue(transactions) else { return refuse(Refused::Full) };
        verdicts.await.unwrap_or_else(|_| refuse(Unavailable::Syncing.into()))
    }

    fn enqueue(&self, transactions: Vec<Transaction>) -> Option<oneshot::Receiver<Verdicts>> {
        let bytes = transactions.iter().map(Transaction::encoded_size).sum::<usize>().min(WAITING_BYTES);
        let _room = self.room.clone().try_acquire_many_owned(bytes as u32).ok()?;
        let (answer, verdicts) = oneshot::channel();
        self.sender.try_send(Submission { transactions, answer, _room }).ok()?;
        Some(verdicts)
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

impl Node {
    /// Checks what clients submit, a batch at a time.
    pub(crate) async fn keep_door(&self) -> Infallible {
        let mut receiver = self.door.receiver.lock().await;
        loop {
            let mut batch = Vec::new();
            receiver.recv_many(&mut batch, BATCH_REQUESTS).await;
            // What is taken now waits for several blocks anyway, and refused clients often return at once.
            if self.pool.lock().queue.is_backlogged() {
                self.between_blocks(self.short_patience()).await;
                batch.extend(iter::from_fn(|| receiver.try_recv().ok()).take(BATCH_REQUESTS));
            }
            batch.retain(|submission| !submission.answer.is_closed());
            let (started, is_shared) = (self.host.elapsed(), batch.len() > 1);
            self.blocking(move |node| node.answer_batch(batch)).await;
            if is_shared {
                self.host.sleep((started + LINGER).saturating_sub(self.host.elapsed())).await;
            }
        }
    }

    fn answer_batch(&self, mut batch: Vec<Submission>) {
        let counts: Vec<usize> = batch.iter().map(|submission| submission.transactions.len()).collect();
        let mut transactions = batch.iter_mut().flat_map(|submission| submission.transactions.drain(..));
        let mut verdicts = Vec::new();
        while let slice = Vec::from_iter(transactions.by_ref().take(CHECKED_AT_ONCE))
            && !slice.is_empty()
        {
            let count = slice.len();
            let admitted = self.serving().and_then(|state| self.admit_submitted(&state, slice));
            verdicts.extend(admitted.unwrap_or_else(|unavailable| vec![Err(unavailable.into()); count]));
        }
        drop(transactions);
        let mut verdicts = verdicts.into_iter();
        for (submission, &count) in batch.into_iter().zip(&counts) {
            // A client that has gone needs no answer.
            let _ = submission.answer.send(verdicts.by_ref().take(count).collect());
        }
    }

    /// Refuses what has no room before paying for its signature, unless it is a repeat.
    fn admit_submitted(
        &self,
        state: &State,
        transactions: Vec<Transaction>,
    ) -> Result<Verdicts, Unavailable> {
        let wanted: Vec<bool> = {
            let pool = self.pool.lock();
            let is_repeat = |transaction: &Transaction| {
                let id = transaction.id(&self.chain_id);
                pool.queue.contains(&id) || state.has_run(&id, transaction.expires)
            };
            let is_wanted = |transaction: &Transaction| {
                pool.queue.has_room(transaction, None)
                    || transaction.expires <= state.height()
                    || is_repeat(transaction)
            };
            transactions.iter().map(is_wanted).collect()
        };
        let checked = transactions
            .into_iter()
            .zip(&wanted)
            .filter_map(|(transaction, wanted)| wanted.then_some(transaction));
        let mut verdicts =
            self.admit(state, checked.collect(), iter::repeat((None, state.height())))?.into_iter();
        Ok(wanted
            .iter()
            .map(|&wanted| wanted.then(|| verdicts.next()).flatten().unwrap_or(Err(Refused::Full)))
            .collect())
    }

    /// Checks and pools transactions, all from clients or all from peers. `origins` gives each one's `peer` and `since`.
    pub(super) fn admit(
        &self,
        state: &State,
        transactions: Vec<Transaction>,
        origins: impl Iterator<Item = (Option<PublicKey>, Height)>,
    ) -> Result<Verdicts, Unavailable> {
        let mut origins = origins.peekable();
        let is_forwarded = origins.peek().is_some_and(|(peer, _)| peer.is_some());
        let check = if is_forwarded { State::admit_forwarded } else { State::admit };
        let (verdicts, time) =
            aside(transactions.len(), || timed(&self.host, || check(state, &transactions)));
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

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::{Nonce, SecretKey};

    #[test]
    fn hanging_up_does_not_free_the_room_of_what_still_waits() {
        let (door, key) = (Door::default(), SecretKey::from_seed([1; 32]));
        let large =
            Transaction::sign(&Hash::default(), &key, 9, Nonce::default(), " ".repeat(WAITING_BYTES / 2));
        let hang_up = || door.enqueue(vec![large.clone()]).map(drop);
        assert_eq!([hang_up(), hang_up()], [Some(()), None]);
        drop(door.receiver.blocking_lock().try_recv());
        assert_eq!(hang_up(), Some(()));
    }
}
