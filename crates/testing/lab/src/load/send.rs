//! Signs and sends on schedule, whatever the answers do.

use super::{
    Action, Step,
    ask::read,
    deliver::{BATCH_BYTES, Batch, deliver},
    parked::needs,
    session::{Open, Session, Signed},
};
use crate::record::{Event, Micros};
use anyhow::{Context, Result};
use rayon::prelude::*;
use std::{
    collections::{BTreeSet, HashMap},
    iter,
    sync::{Arc, atomic::Ordering::Relaxed, mpsc},
    thread,
    time::{Duration, Instant},
};
use stepwise_types::{Hash, Nonce, PublicKey, SecretKey, Transaction, limits::PROMISED_EXPIRY};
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
pub fn play(
    session: &Arc<Session>,
    keys: &HashMap<PublicKey, SecretKey>,
    mut steps: impl Iterator<Item = Step> + Send,
) -> Result<()> {
    // Drawing rare accounts reads the snapshot, which at high rates takes most of a thread.
    let (drawn, chunks) = mpsc::sync_channel(CHUNKS_AHEAD);
    thread::scope(|scope| {
        scope.spawn(move || {
            let chunk = || Some(Vec::from_iter(steps.by_ref().take(CHUNK))).filter(|it| !it.is_empty());
            iter::from_fn(chunk).try_for_each(|chunk| drawn.send(chunk))
        });
        follow(session, keys, chunks.into_iter().flatten())
    })
}

fn follow(
    session: &Arc<Session>,
    keys: &HashMap<PublicKey, SecretKey>,
    steps: impl Iterator<Item = Step>,
) -> Result<()> {
    let mut outbox = Outbox { session, calls: Vec::new(), bytes: 0, batches: 0 };
    let mut origin = session.now();
    for Step { after, action } in steps {
        let due = origin.saturating_add(after.as_micros().try_into().unwrap_or(Micros::MAX));
        while session.now() < due && !session.stopping.load(Relaxed) {
            let began = Instant::now();
            outbox.flush();
            thread::sleep(TICK.saturating_sub(began.elapsed()));
        }
        if session.stopping.load(Relaxed) {
            break;
        }
        match action {
            Action::Call { signer, call } => {
                outbox.add(
                    keys.get(&signer).with_context(|| format!("no key for {signer} was given"))?,
                    call,
                    due,
                );
            }
            Action::Read(request) => drop(session.requests.spawn(read(session.clone(), request))),
            Action::Settle => {
                outbox.flush();
                Handle::current().block_on(settle(session, || session.stopping.load(Relaxed)));
                origin += session.now() - due;
            }
        }
    }
    outbox.flush();
    Ok(())
}

/// Calls that have fallen due.
struct Outbox<'a> {
    session: &'a Arc<Session>,
    calls: Vec<(&'a SecretKey, String, Micros)>,
    bytes: usize,
    batches: u64,
}

impl<'a> Outbox<'a> {
    fn add(&mut self, key: &'a SecretKey, call: String, due: Micros) {
        self.bytes += call.len();
        self.calls.push((key, call, due));
        if self.bytes >= BATCH_BYTES {
            self.flush();
        }
    }

    /// Signs them on all cores, and sends them together.
    fn flush(&mut self) {
        if self.calls.is_empty() {
            return;
        }
        let (session, expires) = (self.session, self.session.height() + PROMISED_EXPIRY);
        let sign = |(key, call, due)| {
            let nonce = Nonce(rand::random()).after(session.void);
            let transaction = Transaction::sign(&session.chain_id, key, expires, nonce, call);
            Arc::new(Signed { id: transaction.id(&session.chain_id), due, transaction, refusals: 0.into() })
        };
        let batch: Batch = self.calls.par_drain(..).with_min_len(SIGNED_PER_THREAD).map(sign).collect();
        for signed in &batch {
            session.recorder.add(Event::Signed { due: signed.due, transaction: signed.transaction.clone() });
        }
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
