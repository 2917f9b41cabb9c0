//! Offers the same bytes to one node after another. What no node can answer for waits, and goes oldest first.

use super::session::{Open, Session, Signed, failure};
use crate::record::{Answer, Event, LAST_OFFER_BLOCKS};
use futures::future::join_all;
use std::{
    collections::BTreeMap,
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use stepwise_client::Error;
use stepwise_types::{
    Hash,
    api::{Cause, MAX_BODY_BYTES, SentBytes},
};

/// The calls in one request, in bytes. Escaping can at most double them.
pub const BATCH_BYTES: usize = MAX_BODY_BYTES / 64;

/// The serving nodes that a batch is offered to between two rests. In an overload all would refuse it.
const TRIES: usize = 2;

/// The refusals of one transaction that the record holds. Further ones would tell the judge nothing.
const RECORDED_REFUSALS: u64 = 2;

/// The blocks after which a transaction that a node has queued is offered again.
const QUEUED_BLOCKS: u32 = 15;

/// How often the oldest transactions are offered while no node serves.
const PROBE_PAUSE: Duration = Duration::from_millis(200);

/// Transactions that travel together.
pub type Batch = Vec<Arc<Signed>>;

/// Offers transactions until each is taken, final, about to expire, or stranded.
pub async fn deliver(session: Arc<Session>, batch: Batch) {
    let refused = offer_around(&session, batch).await;
    insist(session, refused).await;
}

/// Goes on offering what serving nodes have refused, with longer and longer rests.
async fn insist(session: Arc<Session>, mut batch: Batch) {
    for round in 0.. {
        if batch.is_empty() {
            return;
        }
        session.rest(round).await;
        batch = offer_around(&session, still_wanted(&session, batch)).await;
    }
}

/// Tries one node after another, and gives back what is left. If none of them serves, it strands that instead.
async fn offer_around(session: &Arc<Session>, mut batch: Batch) -> Batch {
    let (mut node, mut serving) = (session.pick(), 0);
    for _ in &session.nodes {
        if batch.is_empty() || serving == TRIES {
            break;
        }
        let (again, is_serving) = submit(session, node, batch).await;
        serving += usize::from(is_serving);
        (node, batch) = (session.after(node), still_wanted(session, again));
        let open = session.open.lock();
        let is_kept = |signed: &mut Arc<Signed>| open.get(&signed.id).is_some_and(|it| it.holder.is_some());
        let queued = Vec::from_iter(batch.extract_if(.., is_kept));
        if !queued.is_empty() {
            tokio::spawn(remind(session.clone(), queued));
        }
    }
    if serving == 0 {
        strand(session, mem::take(&mut batch));
    }
    batch
}

/// Offers queued transactions again if they have not run after a while, since a node may drop them for lack of memory.
async fn remind(session: Arc<Session>, batch: Batch) {
    let (pause, weak) = (session.params().block_time() * QUEUED_BLOCKS, Arc::downgrade(&session));
    drop(session);
    tokio::time::sleep(pause).await;
    weak.upgrade().inspect(|session| strand(session, still_wanted(session, batch)));
}

fn still_wanted(session: &Session, mut batch: Batch) -> Batch {
    let (least_expiry, open) = (session.height() + LAST_OFFER_BLOCKS, session.open.lock());
    batch.retain(|signed| signed.transaction.expires >= least_expiry && open.contains_key(&signed.id));
    batch
}

fn strand(session: &Session, batch: Batch) {
    if !batch.is_empty() {
        session.stranded.lock().extend(batch.into_iter().map(|signed| ((signed.due, signed.id), signed)));
        session.stranding.notify_one();
    }
}

/// Sends again whatever a node took before it went away.
pub fn resend_orphans(session: &Session) {
    let is_lost = |(node, outages): &mut (usize, u64)| session.nodes[*node].outages.load(Relaxed) != *outages;
    let orphan = |open: &mut Open| open.holder.take_if(is_lost).map(|_| open.signed.clone());
    let orphans = session.open.lock().values_mut().filter_map(orphan).collect();
    strand(session, orphans);
}

/// Offers the oldest stranded transactions until a node answers for them, and then the rest in order. It never ends.
pub async fn rescue(session: Arc<Session>) {
    let oldest = || {
        let (mut stranded, mut batch, mut bytes) = (session.stranded.lock(), Vec::new(), 0);
        let mut size = SentBytes::default();
        while bytes < BATCH_BYTES
            && let Some((_, signed)) = stranded.pop_first()
        {
            bytes += signed
                .transaction
                .part
                .as_ref()
                .map_or(signed.transaction.call.len(), |_| size.of(&signed.transaction));
            batch.push(signed);
        }
        Some(batch).filter(|batch| !batch.is_empty())
    };
    // It says whether the batch has left the stranded ones.
    let offer = |batch: Batch| {
        let session = session.clone();
        async move {
            let first = (batch[0].due, batch[0].id);
            let refused = offer_around(&session, batch).await;
            session.requests.spawn(insist(session.clone(), refused));
            !session.stranded.lock().contains_key(&first)
        }
    };
    loop {
        let Some(probe) = oldest() else {
            session.stranding.notified().await;
            continue;
        };
        let mut is_moving = offer(probe).await;
        while is_moving
            && let wave = Vec::from_iter(std::iter::from_fn(oldest).take(2 * session.nodes.len()))
            && !wave.is_empty()
        {
            is_moving = join_all(wave.into_iter().map(offer)).await.contains(&true);
        }
        if !is_moving {
            tokio::time::sleep(PROBE_PAUSE).await;
        }
    }
}

/// One attempt. It gives back the transactions that are worth another, and says whether the node serves.
pub async fn submit(session: &Session, node: usize, batch: Batch) -> (Batch, bool) {
    let target = &session.nodes[node];
    let _slot = target.slots.acquire().await;
    let outages = target.outages.load(Relaxed);
    let transactions = Vec::from_iter(batch.iter().map(|signed| &signed.transaction));
    let answers = target.client().submit_all(&transactions).await;
    let is_serving =
        answers.as_ref().err().is_none_or(|error| error.is(Cause::Busy) || !error.is_retryable());
    let answers: Vec<Result<Hash, Error>> = match answers {
        Ok(answers) => answers.into_iter().map(|answer| Ok(answer?)).collect(),
        Err(error) => vec![Err(error); batch.len()],
    };
    let mut by_answer: BTreeMap<Answer<()>, Vec<Hash>> = BTreeMap::new();
    let mut again = Vec::new();
    let mut open = session.open.lock();
    let hold = |entry: &mut Open| {
        entry.holder = Some((node, outages));
        target.has_taken.store(true, Relaxed);
    };
    for (signed, answer) in batch.into_iter().zip(answers) {
        let id = signed.id;
        if answer.as_ref().is_err_and(|error| error.is(Cause::Queued))
            && let Some(entry) = open.get_mut(&id)
        {
            hold(entry);
        }
        let answer = match answer {
            Ok(given) if given == id => Answer::Given(()),
            Ok(given) => Answer::Rejected(format!("the node gave it the id {given}")),
            Err(error) => failure(&error),
        };
        let is_old_news = matches!(answer, Answer::Refused(_))
            && signed.refusals.fetch_add(1, Relaxed) >= RECORDED_REFUSALS;
        match (&answer, open.get_mut(&id)) {
            (Answer::Given(()), Some(entry)) => hold(entry),
            (Answer::Rejected(_), Some(Open { holder: None, .. })) => drop(open.remove(&id)),
            (Answer::Refused(_) | Answer::Silent(_), Some(_)) => again.push(signed),
            _ => {}
        }
        if !is_old_news {
            by_answer.entry(answer).or_default().push(id);
        }
    }
    drop(open);
    for (answer, ids) in by_answer {
        session.recorder.add(Event::Submitted { at: session.now(), node, ids, answer });
    }
    (again, is_serving)
}
