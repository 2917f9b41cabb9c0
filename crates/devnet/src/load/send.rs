//! Sends on schedule whatever the answers do, and retries the same bytes elsewhere.

use super::{
    Action, Step,
    session::{Open, Session, failure},
};
use crate::record::{Answer, Event, Micros, Reading, Status};
use anyhow::{Context, Result};
use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};
use stepwise_client::Error;
use stepwise_types::{
    Hash, Nonce, PublicKey, SecretKey, Transaction,
    api::{Cause, Fate, MAX_BODY_BYTES},
};
use tokio::runtime::Handle;

/// Transactions that fall due within this time travel in one request.
const TICK: Duration = Duration::from_millis(10);

/// The calls in one request, in bytes. Escaping can at most double them.
const BATCH_BYTES: usize = MAX_BODY_BYTES / 64;

/// The furthest expiry that every node must accept.
const EXPIRY_BLOCKS: u64 = 50;

/// With fewer blocks left, a refused transaction is given up. The next blocks may be made already, so
/// no node could answer for it.
const LAST_OFFER_BLOCKS: u64 = 10;

/// One batch in this many also goes to a second node, to test that an id runs at most once.
const REPEAT_EVERY: u64 = 100;

/// How long a read is retried.
const READ_PATIENCE: Micros = 20_000_000;

/// Signs and sends `steps`, each when it is due. Blocks until they end or the run stops.
pub fn play(
    session: &Arc<Session>,
    keys: &HashMap<PublicKey, SecretKey>,
    steps: impl Iterator<Item = Step>,
) -> Result<()> {
    let mut outbox = Outbox { session, batch: Vec::new(), bytes: 0, batches: 0 };
    let mut origin = session.now();
    for Step { after, action } in steps {
        let due = origin.saturating_add(after.as_micros().try_into().unwrap_or(Micros::MAX));
        while session.now() < due && !session.stopping.load(Relaxed) {
            outbox.flush();
            thread::sleep(TICK);
        }
        if session.stopping.load(Relaxed) {
            break;
        }
        match action {
            Action::Call { signer, call } => {
                outbox.sign(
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

struct Outbox<'a> {
    session: &'a Arc<Session>,
    batch: Vec<Transaction>,
    bytes: usize,
    batches: u64,
}

impl Outbox<'_> {
    fn sign(&mut self, key: &SecretKey, call: String, due: Micros) {
        let session = self.session;
        let expires = session.height() + EXPIRY_BLOCKS;
        let transaction = Transaction::sign(&session.chain_id, key, expires, Nonce(rand::random()), call);
        session.recorder.add(Event::Signed { due, transaction: transaction.clone() });
        let open = Open { transaction: transaction.clone(), holder: None };
        session.open.lock().insert(transaction.id(&session.chain_id), open);
        self.bytes += transaction.encoded_size();
        self.batch.push(transaction);
        if self.bytes >= BATCH_BYTES {
            self.flush();
        }
    }

    fn flush(&mut self) {
        if self.batch.is_empty() {
            return;
        }
        let (session, batch) = (self.session, std::mem::take(&mut self.batch));
        (self.bytes, self.batches) = (0, self.batches + 1);
        let repeat = self.batches.is_multiple_of(REPEAT_EVERY).then(|| batch.clone());
        for batch in [batch].into_iter().chain(repeat) {
            session.requests.spawn(deliver(session.clone(), session.pick(), batch));
        }
    }
}

/// Waits until each transaction sent so far is final, expired, or waiting for a repair.
pub async fn settle(session: &Session, give_up: impl Fn() -> bool) {
    let mut waiting: Vec<Hash> = session.open.lock().keys().copied().collect();
    // A call on an account with a parked item may not touch that item, so it gets a few blocks to run.
    let grace = session.height() + 5;
    while !waiting.is_empty() && !give_up() {
        tokio::time::sleep(Duration::from_millis(50)).await;
        let excused: Vec<String> = match session.height() >= grace {
            true => {
                session.parked.lock().iter().map(|account| serde_json::json!(account).to_string()).collect()
            }
            false => Vec::new(),
        };
        let is_excused = |open: &Open| excused.iter().any(|account| open.transaction.call.contains(account));
        let open = session.open.lock();
        waiting.retain(|id| open.get(id).is_some_and(|open| !is_excused(open)));
    }
}

/// Sends again whatever a node took before it went away.
pub fn resend_orphans(session: &Arc<Session>) {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    let send = |batch| drop(session.requests.spawn(deliver(session.clone(), session.pick(), batch)));
    for open in session.open.lock().values_mut() {
        if open
            .holder
            .take_if(|(node, outages)| session.nodes[*node].outages.load(Relaxed) != *outages)
            .is_some()
        {
            bytes += open.transaction.encoded_size();
            batch.push(open.transaction.clone());
        }
        if bytes >= BATCH_BYTES {
            send(std::mem::take(&mut batch));
            bytes = 0;
        }
    }
    if !batch.is_empty() {
        send(batch);
    }
}

/// Offers transactions to one node after another, until each is taken, final or about to expire.
async fn deliver(session: Arc<Session>, mut node: usize, mut batch: Vec<Transaction>) {
    for attempt in 1.. {
        batch = submit(&session, node, batch).await;
        if batch.is_empty() {
            return;
        }
        node = session.fail_over(node, attempt).await;
        let (least_expiry, open) = (session.height() + LAST_OFFER_BLOCKS, session.open.lock());
        batch.retain(|it| it.expires >= least_expiry && open.contains_key(&it.id(&session.chain_id)));
        if batch.is_empty() {
            return;
        }
    }
}

/// One attempt. Gives back the transactions that are worth another.
pub async fn submit(session: &Session, node: usize, batch: Vec<Transaction>) -> Vec<Transaction> {
    let target = &session.nodes[node];
    let _slot = target.slots.acquire().await;
    let outages = target.outages.load(Relaxed);
    let answers: Vec<Result<Hash, Error>> = match target.client.submit_all(&batch).await {
        Ok(answers) => answers.into_iter().map(|answer| Ok(answer?)).collect(),
        Err(error) => vec![Err(error); batch.len()],
    };
    let mut by_answer: BTreeMap<Answer<()>, Vec<Hash>> = BTreeMap::new();
    let mut again = Vec::new();
    let mut open = session.open.lock();
    for (transaction, answer) in batch.into_iter().zip(answers) {
        let id = transaction.id(&session.chain_id);
        let answer = match answer {
            Ok(given) if given == id => Answer::Given(()),
            Ok(given) => Answer::Rejected(format!("the node gave it the id {given}")),
            Err(error) => failure(&error),
        };
        match (&answer, open.get_mut(&id)) {
            (Answer::Given(()), Some(entry)) => entry.holder = Some((node, outages)),
            (Answer::Rejected(_), Some(Open { holder: None, .. })) => drop(open.remove(&id)),
            (Answer::Refused(_) | Answer::Silent(_), Some(_)) => again.push(transaction),
            _ => {}
        }
        by_answer.entry(answer).or_default().push(id);
    }
    drop(open);
    for (answer, ids) in by_answer {
        session.recorder.add(Event::Submitted { at: session.now(), node, ids, answer });
    }
    again
}

/// Asks one node after another until one answers.
async fn read(session: Arc<Session>, request: String) {
    let number = session.reads.fetch_add(1, Relaxed);
    let deadline = session.now() + READ_PATIENCE;
    let mut node = session.pick();
    for attempt in 1.. {
        let target = &session.nodes[node];
        let slot = target.slots.acquire().await;
        let floor = target.floor.load(Relaxed);
        let result = match session.now() < deadline {
            true => target.client.query(&request, 0).await,
            false => Err(Error::Unreachable {
                url: target.client.url().into(),
                reason: "the read timed out".into(),
            }),
        };
        drop(slot);
        let retry = result.as_ref().is_err_and(|error| error.is_retryable() && !error.is(Cause::Parked));
        let answer = match result {
            Ok(answer) => {
                session.named.fetch_max(answer.height, Relaxed);
                let result =
                    serde_json::from_str(answer.result.get()).unwrap_or_else(|_| answer.result.get().into());
                Answer::Given(Reading { height: answer.height, result })
            }
            Err(error) => failure(&error),
        };
        let (at, request) = (session.now(), request.clone());
        session.recorder.add(Event::Read { number, at, node, floor, request, answer });
        if !retry || at >= deadline {
            return;
        }
        node = session.fail_over(node, attempt).await;
    }
}

/// Asks a node what became of a transaction.
pub async fn ask_status(session: &Session, node: usize, id: Hash) {
    let target = &session.nodes[node];
    let floor = target.floor.load(Relaxed);
    let answer = match target.client.transaction(&id, Duration::ZERO).await {
        Ok(status) => match (status.status, status.height) {
            (Fate::Succeeded, Some(height)) => Answer::Given(Status::Succeeded(height)),
            (Fate::Failed, Some(height)) => Answer::Given(Status::Failed(height)),
            (Fate::Succeeded | Fate::Failed, None) => Answer::Rejected("a final status has no height".into()),
            (Fate::Expired, _) => Answer::Given(Status::Expired),
            (Fate::Pending | Fate::Unknown, _) => Answer::Given(Status::Open),
        },
        Err(error) => failure(&error),
    };
    session.recorder.add(Event::Status { at: session.now(), node, floor, id, answer });
}
