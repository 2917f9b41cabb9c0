//! Follows the chain: every node's headers, and each block's order from one of them.

use super::{
    REQUEST_TIMEOUT, ask, deliver, envelopes, parked,
    session::{Session, Signed, Tip, failure},
    source,
};
use crate::{
    network::Devnet,
    record::{Answer, Event, Shown},
};
use anyhow::{Context, Result, ensure};
use std::{
    collections::HashSet,
    future::pending,
    ops::RangeInclusive,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use stepwise_client::{Client, Error};
use stepwise_timekeeper::Standing;
use stepwise_types::{
    Hash, Header, Height, Phase,
    api::{
        BlockResults, CallOrigin, Cause, Condition, Cursor, FeedRequest, Issuer, Stage, are_sent_together,
    },
    correction::Correcting,
    quorum,
};
use tokio::time::sleep;

/// How long a node holds a request for the next block. A paused node is noticed after this and the
/// client's timeout.
const POLL: Duration = Duration::from_secs(1);

/// A query that shows whether a node answers from a block.
const ANY_READ: &str = r#"{"account": {"account": "-"}}"#;

const REST: Duration = Duration::from_millis(200);

/// The blocks that a node is asked for again when it comes back.
const RECHECKED_BLOCKS: u64 = 5;

/// Asks one node for each block as soon as it is final, for ever.
pub async fn watch_node(session: Arc<Session>, node: usize, mut height: Height) {
    let target = &session.nodes[node];
    let first = height;
    loop {
        if target.hand_over().await {
            deliver::resend_orphans(&session);
        }
        let Some(shown) = ask_block(&session, node, height, POLL).await else {
            target.outages.fetch_add(u64::from(target.serving.swap(false, Relaxed)), Relaxed);
            // The search holds up all sending, and an absent node comes here several times a second.
            if target.has_taken.swap(false, Relaxed) {
                deliver::resend_orphans(&session);
            }
            sleep(REST).await;
            continue;
        };
        if !target.serving.swap(true, Relaxed) {
            target.outages.fetch_add(1, Relaxed);
            deliver::resend_orphans(&session);
            recheck(&session, node, first.max(height.saturating_sub(RECHECKED_BLOCKS))..=height - 1).await;
        }
        if shown != Shown::NotYet {
            height += 1;
            if let Ok(status) = target.client().node().await {
                let (peak_rss_bytes, disk_bytes) = (status.peak_rss_bytes, status.disk_bytes);
                session.recorder.add(Event::Usage { node, peak_rss_bytes, disk_bytes });
            }
        }
    }
}

/// Asks one node how it stands, several times in each block, for ever.
pub async fn watch_standing(session: Arc<Session>, node: usize) {
    let mut has_served = false;
    loop {
        let (rest, slow) =
            ((session.params().block_time() / 12).max(REST), session.params().budget().max(POLL));
        let (asked, status) = (session.now(), session.nodes[node].client().node().await.ok());
        let at = session.now();
        // Until then it may be on its way back from a fault that came before the run.
        has_served |= status.as_ref().is_some_and(|it| it.condition == Condition::Serving);
        let is_troubled = !has_served
            || at - asked > slow.as_micros() as u64
            || status.as_ref().is_none_or(|it| {
                it.condition == Condition::Halted
                    || it.voters.is_some() && it.peers + 1 < quorum(it.validators)
            });
        let disk_bytes = status.as_ref().map_or(0, |it| it.disk_bytes);
        let standing = status.map(|it| Standing {
            height: it.applied_height,
            serves: it.condition == Condition::Serving,
            votes: (it.voting || it.voters.is_some()).then_some(it.voting),
        });
        session.recorder.add(Event::Standing { asked, at, node, standing, is_troubled, disk_bytes });
        sleep(rest).await;
    }
}

/// Names a successor for each node that the devnet in `dir` replaces, for ever.
pub async fn watch_devnet(session: Arc<Session>, dir: PathBuf) {
    loop {
        // While the folder cannot be read, the run keeps the nodes that it has.
        let seats = Devnet::open(&dir).map(|devnet| devnet.nodes).unwrap_or_default();
        for (target, seat) in session.nodes.iter().zip(seats) {
            let mut successor = target.successor.lock();
            if seat.api != successor.clone().unwrap_or_else(|| target.client()).url()
                && let Ok(client) = Client::new(&seat.api)
            {
                *successor = Some(client.with_timeout(REQUEST_TIMEOUT));
            }
        }
        sleep(REST).await;
    }
}

/// Asks a node again for blocks that it has shown, until it stops answering. Gives its word on the last.
pub async fn recheck(session: &Session, node: usize, heights: RangeInclusive<Height>) -> Option<Shown> {
    let mut last = None;
    for height in heights {
        last = Some(ask_block(session, node, height, Duration::ZERO).await?);
    }
    last
}

/// Records a node's word on one block. Gives nothing if the node is not serving.
async fn ask_block(session: &Session, node: usize, height: Height, wait: Duration) -> Option<Shown> {
    let target = &session.nodes[node];
    let (floor, client) = (target.floor.load(Relaxed), target.client());
    // A node answers from a block while it still writes the state, and only then knows its time on it.
    let mut read_at = None;
    let read = async {
        if !wait.is_zero() && client.query(ANY_READ, height).await.is_ok() {
            read_at = Some(session.now());
        }
        pending().await
    };
    let block = tokio::select! {
        block = client.block(height, wait) => block,
        never = read => never,
    };
    let answer = match block {
        Ok(block) => {
            let work_ms = block.work.map(|work| work.total_ms);
            if let Some(ms) = block.work.map(|work| work.recovery_ms).filter(|ms| *ms > 0.0) {
                session.recorder.add(Event::Recovered { node, height, ms });
            }
            target.floor.fetch_max(height, Relaxed);
            session.tip.send_if_modified(|tip| raise(tip, &block.header, work_ms));
            match block.state_root == block.header.state_root() {
                true => Answer::Given(Shown::Final { header: Box::new(block.header), work_ms }),
                false => Answer::Rejected("its state root is not the one in its header".into()),
            }
        }
        Err(error) if error.is(Cause::NotYet) && height > floor => return Some(Shown::NotYet),
        Err(error) if error.is(Cause::NotYet) => Answer::Given(Shown::NotYet),
        Err(error) if error.is(Cause::Pruned) => Answer::Given(Shown::Pruned),
        Err(error) => failure(&error),
    };
    let at = read_at.unwrap_or_else(|| session.now());
    session.recorder.add(Event::Block { at, node, floor, height, answer: answer.clone() });
    if let Answer::Given(shown) = answer { Some(shown) } else { None }
}

fn raise(tip: &mut Tip, header: &Header, work_ms: Option<f64>) -> bool {
    let higher = header.height > tip.header.height;
    let slower = header.height == tip.header.height && work_ms > tip.work_ms;
    if higher {
        *tip = Tip { header: header.clone(), work_ms, seen: Instant::now() };
    } else if slower {
        tip.work_ms = work_ms;
    }
    higher || slower
}

/// How far the chain's governance has been followed.
#[derive(Default)]
struct Followed {
    decisions: u64,
    correction: Option<Correcting>,
    /// No later block that has been seen holds a call of a correction.
    corrected_by: Height,
    probed: parked::Probed,
    /// The module of the last block in the record.
    code: Hash,
}

/// Records each block's order, and the decisions up to it. Returns only if no node can give one.
pub async fn follow_order(session: Arc<Session>, code: Hash) -> anyhow::Error {
    let mut followed = Followed { code, ..Followed::default() };
    let mut tip = session.tip.subscribe();
    loop {
        let height = *session.ordered.borrow() + 1;
        let _ = tip.wait_for(|tip| tip.header.height >= height).await;
        let deadline = session.now() + session.patience().as_micros() as u64;
        let mut pruned = HashSet::new();
        let mut node = session.pick();
        for attempt in 1.. {
            let Err(error) = record_block(&session, node, height, &mut followed).await else { break };
            if error.downcast_ref::<Error>().is_some_and(|error| error.is(Cause::Pruned)) {
                pruned.insert(node);
            }
            if pruned.len() == session.nodes.len() {
                return error.context(format!("no node holds block {height} any more; use a newer snapshot"));
            }
            if session.now() > deadline {
                return error.context(format!("no node gave the results of block {height}"));
            }
            node = session.fail_over(node, attempt).await;
        }
        session.ordered.send_replace(height);
    }
}

async fn record_block(
    session: &Arc<Session>,
    node: usize,
    height: Height,
    followed: &mut Followed,
) -> Result<()> {
    let client = &session.nodes[node].client();
    let header = client.block(height, POLL).await?.header;
    let BlockResults { results, postings, .. } = client.results(height, Duration::ZERO).await?;
    record_governance(session, client, &header, followed).await?;
    let strangers: HashSet<Hash> = {
        let open = session.open.lock();
        results.iter().map(|result| result.id).filter(|id| !open.contains_key(id)).collect()
    };
    let mut foreign = Vec::new();
    if !strangers.is_empty() || height <= followed.corrected_by {
        let body = source::body(client, height).await.context("cannot fetch what others sent")?;
        let accounts = source::corrected_accounts(&body);
        if !accounts.is_empty() {
            session.recorder.add(Event::Corrected { height, accounts });
        }
        let (calls, chain_id) = (body.transactions.into_iter(), session.chain_id);
        foreign =
            crate::blocking(move || Ok(calls.filter(|it| strangers.contains(&it.id(&chain_id))).collect()))
                .await?;
    }
    // The run may end as soon as nothing is open, and must then wait for this block.
    session.named.fetch_max(height, Relaxed);
    let mut open = session.open.lock();
    let ours: Vec<Arc<Signed>> =
        results.iter().filter_map(|result| Some(open.remove(&result.id)?.signed)).collect();
    open.retain(|_, open| open.signed.transaction.expires > height);
    drop(open);
    let results =
        results.into_iter().map(|result| (result.id, result.coded_error.or(result.error))).collect();
    session.recorder.add(Event::Order { node, header: Box::new(header), results, foreign, postings });
    if !ours.is_empty() {
        let drawn = &ours[rand::random_range(0..ours.len())];
        session.requests.spawn(probe(session.clone(), drawn.clone()));
        let siblings =
            || ours.iter().filter(|it| are_sent_together(&it.transaction, &drawn.transaction)).count();
        if drawn
            .transaction
            .envelope()
            .is_some_and(|it| it.payment_id().is_some() && siblings() == it.count())
        {
            session.requests.spawn(envelopes::probe(session.clone(), drawn.clone(), height));
        }
    }
    Ok(())
}

async fn record_governance(
    session: &Session,
    client: &Client,
    header: &Header,
    Followed { decisions, correction, corrected_by, probed, code }: &mut Followed,
) -> Result<()> {
    let chain = client.governance().await?;
    ensure!(chain.height >= header.height, "the node's state is behind its blocks");
    while *decisions < chain.sequence {
        session.recorder.add(Event::Decided(Box::new(client.decision(*decisions).await?)));
        *decisions += 1;
    }
    for change in chain.block_times {
        if !session.block_times.lock().contains(&change) {
            session.block_times.lock().push(change);
            session.recorder.add(Event::BlockTime(change));
        }
    }
    if chain.correction != *correction {
        (*correction, *corrected_by) = (chain.correction, chain.height.max(*corrected_by));
    }
    if chain.pending.is_some() || matches!(header.migration.phase, Phase::Migrating | Phase::Paused) {
        session.upgrading_at.fetch_max(header.height, Relaxed);
    }
    if let Some(pending) = chain.pending.filter(|pending| pending.stage == Stage::LockedIn) {
        session.recorder.add(Event::LockedIn(pending.terms));
    }
    if header.code_hash != *code && chain.rules.in_force().converts_at_rate {
        record_taken(session, client, header.height).await?;
    }
    *code = header.code_hash;
    parked::follow(session, client, header, probed).await
}

/// Records the money that the upgrade in a block takes from accounts. The feed lists that before the block's calls.
async fn record_taken(session: &Session, client: &Client, height: Height) -> Result<()> {
    let mut from = Cursor { height, index: 0, conversions: None, issuer: Issuer::Client, after: None };
    loop {
        let request = FeedRequest {
            from,
            limit: 1000,
            account: None,
            owner: None,
            until: None,
            past_corrections: true,
        };
        let page = client.feed(&request, Duration::ZERO).await?;
        let (taken, later): (Vec<_>, Vec<_>) = (page.calls.into_iter())
            .partition(|it| it.height == height && it.origin == Some(CallOrigin::Conversion));
        let postings = Vec::from_iter(taken.into_iter().filter_map(|it| it.postings).flatten());
        if !postings.is_empty() {
            session.recorder.add(Event::Taken { height, postings });
        }
        from = page.next;
        if !later.is_empty() || from.height > height {
            return Ok(());
        }
    }
}

/// Sends a final transaction again, which must not run it again, and asks every node for its status.
async fn probe(session: Arc<Session>, signed: Arc<Signed>) {
    let id = signed.id;
    deliver::submit(&session, session.pick(), vec![signed]).await;
    for node in (0..session.nodes.len()).filter(|&node| session.nodes[node].serving.load(Relaxed)) {
        ask::status(&session, node, id).await;
    }
}
