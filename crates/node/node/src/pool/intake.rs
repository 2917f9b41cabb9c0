//! Gathers clients' transactions into batches, and refuses cheaply what has no room.

use super::admit::{Admission, Verdicts};
use crate::health::{Refused, Unavailable};
use std::sync::Arc;
use stepwise_engine::Checked;
use stepwise_types::{Transaction, api::SentBytes};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

/// The size of the requests that may wait for an answer. Those with a large transaction may take as much again.
const WAITING_BYTES: usize = 32 << 20;

/// A transaction past this size is large.
const SMALL_BYTES: usize = 1024;

/// The requests that may wait.
const WAITING_REQUESTS: usize = 16_384;

pub struct Submission {
    pub transactions: Vec<Transaction>,
    pub answer: oneshot::Sender<Verdicts>,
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
    pub fn new(submission: Submission, admissions: impl Iterator<Item = Admission>) -> Self {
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
    pub fn may_have_come_round(&self) -> bool {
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
    pub(super) receiver: Mutex<mpsc::Receiver<Submission>>,
}

impl Default for Intake {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(WAITING_REQUESTS);
        let rooms = [(); 2].map(|()| Semaphore::new(WAITING_BYTES).into());
        Self { rooms, sender, receiver: Mutex::new(receiver) }
    }
}

impl Intake {
    pub async fn submit(&self, transactions: Vec<Transaction>) -> Verdicts {
        let count = transactions.len();
        let refuse = |refusal: Refused| vec![Err(refusal); count];

        let Some(verdicts) = self.enqueue(transactions) else { return refuse(Refused::Full) };
        verdicts.await.unwrap_or_else(|_| refuse(Unavailable::Syncing.into()))
    }

    fn enqueue(&self, transactions: Vec<Transaction>) -> Option<oneshot::Receiver<Verdicts>> {
        let bytes = SentBytes::of_all(&transactions).min(WAITING_BYTES);
        let room = &self.rooms[usize::from(transactions.iter().any(|it| it.encoded_size() > SMALL_BYTES))];
        let _room = room.clone().try_acquire_many_owned(bytes as u32).ok()?;
        let (answer, verdicts) = oneshot::channel();
        self.sender.try_send(Submission { transactions, answer, _room }).ok()?;
        Some(verdicts)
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
