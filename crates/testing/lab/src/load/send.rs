//! Signs and sends on schedule, whatever the answers do.

use super::{
    Action, Step,
    ask::read,
    deliver::{BATCH_BYTES, Batch, deliver},
    envelopes::{Filling, Sheaf},
    parked::needs,
    session::{Open, Session, Signed},
};
use crate::record::{Event, Micros};
use anyhow::{Context, Result};
use rayon::prelude::*;
use std::{
    collections::BTreeSet,
    iter,
    sync::{Arc, atomic::Ordering::Relaxed, mpsc},
    thread,
    time::{Duration, Instant},
};
use stepwise_types::{Hash, PublicKey, SecretKey, api::Submission, limits::PROMISED_EXPIRY};
use tokio::runtime::Handle;

/// Transactions that fall due within this time travel in one request.
const TICK: Duration = Duration::from_millis(10);

/// Fewer signatures than this are not worth another thread.
const SIGNED_PER_THREAD: usize = 32;

/// One batch in this many also goes to a second node, to test that an id runs at most once.
const REPEAT_EVERY: u64 = 100;

/// The steps that are drawn together, and how many such chunks are kept ready.
const CHUNK: usize = 256;
const CHUNKS_AHEAD: usize = 64;

/// Signs and sends `steps`, each when it is due. Blocks until they end or the run stops.
pub fn play(session: &Arc<Session>, mut steps: impl Iterator<Item = Step> + Send) -> Result<()> {
    // Drawing rare accounts reads the snapshot, which at high rates takes most of a thread.
    let (drawn, chunks) = mpsc::sync_channel(CHUNKS_AHEAD);
    thread::scope(|scope| {
        scope.spawn(move || {
            let chunk = || Some(Vec::from_iter(steps.by_ref().take(CHUNK))).filter(|it| !it.is_empty());
            iter::from_fn(chunk).try_for_each(|chunk| drawn.send(chunk))
        });
        follow(session, chunks.into_iter().flatten())
    })
}

fn follow(session: &Arc<Session>, steps: impl Iterator<Item = Step>) -> Result<()> {
    let mut outbox = Outbox { session, filling: Filling::default(), ready: Vec::new(), bytes: 0, batches: 0 };
    let mut origin = session.now();
    for Step { after, action } in steps {
        let due = origin.saturating_add(after.as_micros().try_into().unwrap_or(Micros::MAX));
        while session.now() < due && !session.stopping.load(Relaxed) {
            let began = Instant::now();
            outbox.flush(session.now());
            thread::sleep(TICK.saturating_sub(began.elapsed()));
        }
        if session.stopping.load(Relaxed) {
            break;
        }
        match action {
            Action::Call { signer, call } => {
                let key = session.keys.get().and_then(|keys| keys.get(&signer));
                outbox.add(signer, key.with_context(|| format!("no key for {signer} was given"))?, call, due);
            }
            Action::Read(request) => drop(session.requests.spawn(read(session.clone(), request))),
            Action::Settle => {
                outbox.flush(Micros::MAX);
                Handle::current().block_on(settle(session, || session.stopping.load(Relaxed)));
                origin += session.now() - due;
            }
        }
    }
    outbox.flush(Micros::MAX);
    Ok(())
}

/// Calls that have fallen due.
struct Outbox<'a> {
    session: &'a Arc<Session>,
    filling: Filling<'a>,
    ready: Vec<Sheaf<'a>>,
    bytes: usize,
    batches: u64,
}

impl<'a> Outbox<'a> {
    fn add(&mut self, member: PublicKey, key: &'a SecretKey, call: String, due: Micros) {
        if !self.session.packing().envelopes {
            return self.push(Sheaf::of(key, call, due));
        }
        self.close_by(due);
        self.filling.add(member, key, call, due).into_iter().for_each(|full| self.push(full));
    }

    fn push(&mut self, sheaf: Sheaf<'a>) {
        self.bytes += sheaf.calls.iter().map(|(call, _)| call.len()).sum::<usize>();
        self.ready.push(sheaf);
        if self.bytes >= BATCH_BYTES {
            self.send();
        }
    }

    /// Closes the envelopes that have waited long enough by this time.
    fn close_by(&mut self, time: Micros) {
        let begun = time.checked_sub(self.session.fill_time());
        while let Some(sheaf) = begun.and_then(|time| self.filling.take_begun_by(time)) {
            self.push(sheaf);
        }
    }

    /// Sends all that is to go by this time.
    fn flush(&mut self, time: Micros) {
        self.close_by(time);
        self.send();
    }

    /// Signs what is ready on all cores, and sends it together.
    fn send(&mut self) {
        if self.ready.is_empty() {
            return;
        }
        let (session, expires) = (self.session, self.session.height() + PROMISED_EXPIRY);
        let sign = |mut sheaf: Sheaf| {
            let (calls, due) = (sheaf.sign(session, expires), sheaf.calls[0].1);
            let event = match calls[0].part {
                None => Event::Signed { due, transaction: calls[0].clone() },
                Some(_) => Event::Enveloped {
                    dues: sheaf.calls.iter().map(|(_, due)| *due).collect(),
                    envelope: Submission::of(&calls[0]).into_owned().into(),
                },
            };
            session.recorder.add(event);
            calls.into_iter().map(move |transaction| {
                Arc::new(Signed {
                    id: transaction.id(&session.chain_id),
                    due,
                    transaction,
                    refusals: 0.into(),
                })
            })
        };
        let batch: Batch =
            self.ready.par_drain(..).with_min_len(SIGNED_PER_THREAD).flat_map_iter(sign).collect();
        session.open.lock().extend(batch.iter().map(|it| (it.id, Open { signed: it.clone(), holder: None })));
        (self.bytes, self.batches) = (0, self.batches + 1);
        let repeat = self.batches.is_multiple_of(REPEAT_EVERY).then(|| batch.clone());
        for batch in [batch].into_iter().chain(repeat) {
            session.requests.spawn(deliver(session.clone(), batch));
        }
    }
}

/// Waits until each transaction sent so far is final, expired, or waiting for a repair.
pub async fn settle(session: &Session, give_up: impl Fn() -> bool) {
    let mut waiting: Vec<Hash> = session.open.lock().keys().copied().collect();
    // What is known of parked items may be behind, so each call gets a few blocks to run.
    let grace = session.height() + 5;
    while !waiting.is_empty() && !give_up() {
        tokio::time::sleep(Duration::from_millis(50)).await;
        let parked = if session.height() >= grace { session.parked.lock().clone() } else { BTreeSet::new() };
        let is_excused =
            |open: &Open| !parked.is_empty() && needs(&open.signed).iter().any(|it| parked.contains(it));
        let open = session.open.lock();
        waiting.retain(|id| open.get(id).is_some_and(|open| !is_excused(open)));
    }
}
