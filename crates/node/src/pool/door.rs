//! Gathers clients' transactions into batches, and refuses cheaply what has no room.

use super::admit::Verdicts;
use crate::{Node, Refused, Unavailable};
use std::{convert::Infallible, iter, sync::Arc, time::Duration};
use stepwise_engine::State;
use stepwise_types::{Height, Transaction};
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

    /// Refuses what has no room or no time left before paying for its signature, unless it is a repeat.
    fn admit_submitted(
        &self,
        state: &State,
        transactions: Vec<Transaction>,
    ) -> Result<Verdicts, Unavailable> {
        // From the middle of its time on, the next block's leader may have chosen what goes in.
        let middle = state.header().time_ms.saturating_add(self.genesis.params.block_time_ms / 2);
        let closed = state.height() + Height::from(self.until(middle).is_zero());
        let wanted: Vec<bool> = {
            let pool = self.pool.lock();
            let is_repeat = |transaction: &Transaction| {
                let id = transaction.id(&self.chain_id);
                pool.queue.contains(&id) || state.has_run(&id, transaction.expires)
            };
            let is_wanted = |transaction: &Transaction| {
                transaction.expires > closed && pool.queue.has_room(transaction, None)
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
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::{Hash, Nonce, SecretKey};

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
