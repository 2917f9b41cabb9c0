//! Gathers clients' transactions into batches, and refuses cheaply what has no room.

use super::{admit::Verdicts, queue::is_large};
use crate::{Node, Refused, Unavailable};
use std::{collections::VecDeque, convert::Infallible, mem, sync::Arc, time::Duration};
use stepwise_types::Transaction;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

/// The size of the requests that may wait to be checked. Those with a large transaction may take as much again.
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
pub struct Intake {
    rooms: [Arc<Semaphore>; 2],
    sender: mpsc::Sender<Submission>,
    receiver: Mutex<mpsc::Receiver<Submission>>,
}

impl Default for Intake {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(WAITING_REQUESTS);
        let rooms = [(); 2].map(|()| Semaphore::new(WAITING_BYTES).into());
        Self { rooms, sender, receiver: Mutex::new(receiver) }
    }
}

impl Intake {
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
        let room = &self.rooms[usize::from(transactions.iter().any(is_large))];
        let _room = room.clone().try_acquire_many_owned(bytes as u32).ok()?;
        let (answer, verdicts) = oneshot::channel();
        self.sender.try_send(Submission { transactions, answer, _room }).ok()?;
        Some(verdicts)
    }
}

impl Node {
    /// Has the pool's owner check what clients submit, a batch at a time.
    pub(super) async fn answer_clients(&self) -> Infallible {
        let mut receiver = self.pool.intake.receiver.lock().await;
        loop {
            let mut batch = Vec::new();
            receiver.recv_many(&mut batch, BATCH_REQUESTS).await;
            batch.retain(|submission| !submission.answer.is_closed());
            let (started, is_shared) = (self.host.elapsed(), batch.len() > 1);
            self.answer_batch(batch).await;
            if is_shared {
                self.host.sleep((started + LINGER).saturating_sub(self.host.elapsed())).await;
            }
        }
    }

    /// Each slice is a job of its own, so a leader's call for transactions waits for one at most.
    async fn answer_batch(&self, mut batch: Vec<Submission>) {
        let counts = Vec::from_iter(batch.iter().map(|submission| submission.transactions.len()));
        let lists =
            Vec::from_iter(batch.iter_mut().map(|submission| mem::take(&mut submission.transactions)));
        let (mut transactions, mut verdicts) = (lists.into_iter().flatten(), VecDeque::new());
        for (submission, count) in batch.into_iter().zip(counts) {
            while verdicts.len() < count {
                // What is taken now waits for several blocks anyway, and refused clients often return at once.
                if self.pool.gauges().is_backlogged {
                    self.between_blocks(self.short_patience()).await;
                }
                let slice = Vec::from_iter(transactions.by_ref().take(CHECKED_AT_ONCE));
                let length = slice.len();
                let admitted = self.pool.ask(|owner, node| owner.admit(node, slice)).await;
                verdicts.extend(admitted.unwrap_or_else(|unavailable| vec![Err(unavailable.into()); length]));
            }
            // A client that has gone needs no answer.
            let _ = submission.answer.send(verdicts.drain(..count).collect());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::{Hash, Nonce, SecretKey};

    #[test]
    fn hanging_up_does_not_free_the_room_of_what_still_waits() {
        let (intake, key) = (Intake::default(), SecretKey::from_seed([1; 32]));
        let large =
            Transaction::sign(&Hash::default(), &key, 9, Nonce::default(), " ".repeat(WAITING_BYTES / 2));
        let hang_up = || intake.enqueue(vec![large.clone()]).map(drop);
        assert_eq!([hang_up(), hang_up()], [Some(()), None]);
        let small = Transaction::sign(&Hash::default(), &key, 9, Nonce::default(), String::new());
        assert!(intake.enqueue(vec![small; 150_000]).is_some(), "small ones have room of their own");
        drop(intake.receiver.blocking_lock().try_recv());
        assert_eq!(hang_up(), Some(()));
    }
}
