//! Owns the producer: tells it of events, runs its jobs on threads, and hands out its answers.

use crate::Node;
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};
use stepwise_producer::{Answer, Commit, Event, Job, Machine, Output, Producer, Request, Ticket};
use stepwise_types::{Genesis, PublicKey};
use tokio::sync::oneshot;

/// The producer, and who waits for its answers. Its lock is never held over work, a wait or another lock, so
/// any thread may take it.
pub struct Driver(Mutex<Owned>);

struct Owned {
    producer: Producer,
    next_ticket: Ticket,
    askers: BTreeMap<Ticket, oneshot::Sender<Answer>>,
}

impl Driver {
    pub fn new(genesis: &Genesis, identity: Option<PublicKey>) -> Self {
        let producer = Producer::new(genesis, identity);
        Self(Mutex::new(Owned { producer, next_ticket: 0, askers: BTreeMap::new() }))
    }
}

impl Node {
    /// Reads the producer.
    pub(crate) fn producer<T>(&self, read: impl FnOnce(&Producer) -> T) -> T {
        read(&self.driver.0.lock().producer)
    }

    /// Forgets the state unless it has reached `height`, and says whether the node has none now.
    pub(crate) fn forget_state_below(&self, height: u64) -> bool {
        self.driver.0.lock().producer.give_up_below(height)
    }

    /// Has the producer serve a request. It does so even if the future is dropped.
    pub(super) async fn ask(&self, request: Request) -> Answer {
        let (asker, answer) = oneshot::channel();
        let ticket = {
            let mut owned = self.driver.0.lock();
            owned.next_ticket += 1;
            let ticket = owned.next_ticket;
            owned.askers.insert(ticket, asker);
            ticket
        };
        self.tell(Event::Asked(ticket, request));
        answer.await.unwrap_or(Answer::Unknown)
    }

    /// Tells the producer of an event, and acts on what follows.
    pub(crate) fn tell(&self, event: Event) {
        let outputs = self.driver.0.lock().producer.handle(self.host.elapsed(), event);
        for output in outputs {
            match output {
                Output::Job(job) => self.start(job),
                Output::Answer(ticket, answer) => {
                    let asker = self.driver.0.lock().askers.remove(&ticket);
                    // It may have stopped waiting.
                    if let Some(asker) = asker {
                        drop(asker.send(answer));
                    }
                }
                Output::Committed { state, transactions, work } => self.account(state, transactions, work),
                Output::Disagrees(block, disagreement) => self.disagree(&block.header, *disagreement),
                Output::Fault(fault) => drop(self.fault(fault)),
            }
        }
    }

    fn start(&self, job: Job) {
        let node = self.clone();
        drop(self.host.blocking(move || node.tell(Event::Done(job.run(&node)))));
    }
}

impl Machine for Node {
    fn now(&self) -> Duration {
        self.host.elapsed()
    }

    fn commit(&self, commit: Commit<'_>) -> Option<Duration> {
        self.store(commit)
    }
}
