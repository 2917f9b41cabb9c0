//! Gathers clients' transactions into batches, and refuses cheaply what has no room.

use super::{
    admit::{Admission, Verdicts},
    queue::is_large,
};
use crate::{Node, Refused, Unavailable, gossip::Turns};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{collections::VecDeque, convert::Infallible, mem, pin::pin, sync::Arc, time::Duration};
use stepwise_engine::Checked;
use stepwise_types::Transaction;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

/// The size of the requests that may wait for an answer. Those with a large transaction may take as much again.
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

/// A submission that has been checked.
pub struct Judged {
    submission: Submission,
    pub verdicts: Verdicts,
    /// The transactions on which an upstream node decides, each with its place among the verdicts.
    pub new: Vec<(usize, Arc<Checked>)>,
}

impl Judged {
    fn new(submission: Submission, admissions: impl Iterator<Item = Admission>) -> Self {
        let mut new = Vec::new();
        let verdict = |(place, admission)| match admission {
            Admission::Decided(verdict) => verdict,
            Admission::Open(checked) => {
                let id = checked.id();
                new.push((place, checked));
                Ok(id)
            }
        };
        Self { submission, verdicts: admissions.enumerate().map(verdict).collect(), new }
    }

    /// Whether it repeats a transaction that this follower is asking about.
    fn may_have_come_round(&self) -> bool {
        self.verdicts.contains(&Err(Refused::Unconfirmed))
    }

    pub fn answer(self) {
        // A client that has gone needs no answer.
        let _ = self.submission.answer.send(self.verdicts);
    }
}

/// Clients' transactions that are not answered yet.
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
    /// Has the pool's owner check what clients submit, a batch at a time. On a follower, the next batch does not wait
    /// for the replies of `upstream` nodes.
    pub(super) async fn answer_clients(&self, upstream: Option<&Turns<'_>>) -> Infallible {
        let (mut receiver, mut asking) = (self.pool.intake.receiver.lock().await, FuturesUnordered::new());
        loop {
            let mut batch = Vec::new();
            beside(&mut asking, receiver.recv_many(&mut batch, BATCH_REQUESTS)).await;
            batch.retain(|submission| !submission.answer.is_closed());
            let (started, is_shared) = (self.host.elapsed(), batch.len() > 1 || !asking.is_empty());
            let open = beside(&mut asking, self.answer_batch(batch)).await;
            if let Some(turns) = upstream {
                // Two followers that list each other would never answer, if each took its own clients' along.
                let (round, others) = open.into_iter().partition(Judged::may_have_come_round);
                let groups = [round, others].into_iter().filter(|group: &Vec<_>| !group.is_empty());
                asking.extend(groups.map(|group| self.ask_upstream(turns, group)));
            }
            if is_shared {
                let rest = (started + LINGER).saturating_sub(self.host.elapsed());
                beside(&mut asking, self.host.sleep(rest)).await;
            }
        }
    }

    /// Gives the submissions on which an upstream node decides. Each slice is a job of its own, so a leader's call
    /// for transactions waits for one at most.
    async fn answer_batch(&self, mut batch: Vec<Submission>) -> Vec<Judged> {
        let counts = Vec::from_iter(batch.iter().map(|submission| submission.transactions.len()));
        let lists =
            Vec::from_iter(batch.iter_mut().map(|submission| mem::take(&mut submission.transactions)));
        let (mut transactions, mut admissions) = (lists.into_iter().flatten(), VecDeque::new());
        let mut open = Vec::new();
        for (submission, count) in batch.into_iter().zip(counts) {
            while admissions.len() < count {
                // What is taken now waits for several blocks anyway, and refused clients often return at once.
                if self.pool.gauges().is_backlogged {
                    self.between_blocks(self.short_patience()).await;
                }
                let slice = Vec::from_iter(transactions.by_ref().take(CHECKED_AT_ONCE));
                let length = slice.len();
                let admitted = self.pool.ask(|owner, node| owner.admit(node, slice)).await;
                let refuse = |it: Unavailable| vec![Admission::Decided(Err(it.into())); length];
                admissions.extend(admitted.unwrap_or_else(refuse));
            }
            match Judged::new(submission, admissions.drain(..count)) {
                judged if judged.new.is_empty() => judged.answer(),
                judged => open.push(judged),
            }
        }
        open
    }
}

/// Drives `others` until `work` is done.
async fn beside<T>(
    others: &mut FuturesUnordered<impl Future<Output = ()>>,
    work: impl Future<Output = T>,
) -> T {
    let mut work = pin!(work);
    loop {
        tokio::select! {
            biased;
            Some(()) = others.next() => {}
            output = &mut work => return output,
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
