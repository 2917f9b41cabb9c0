//! Follows which accounts and holds wait for a repair, since only calls that need one may fail to run.

use super::session::{Open, Session, Signed};
use crate::record::Event;
use anyhow::Result;
use futures::{StreamExt, stream};
use serde_json::{Value, json};
use std::collections::{BTreeSet, HashMap};
use stepwise_client::{Client, Error};
use stepwise_offline::traffic::account_query;
use stepwise_types::{
    Hash, Header, Height,
    api::{Cause, ParkedItem},
};

/// A transaction this close to its expiry is suspected of needing a parked item.
const LATE_BLOCKS: u64 = 35;

/// The reads that look for parked items at once.
const PROBES: usize = 16;

/// The most that a block gets while none is known to be parked, so that an overload does not hold up the record.
const PROBES_UNPROMPTED: usize = 4 * PROBES;

/// A record that is behind gets the time of this many blocks to catch up, between two looks at what is parked.
const CATCH_UP_BLOCKS: u64 = 5;

/// Whether each item that a late transaction needs is parked, as far as a read has shown. Only new code changes that,
/// and to read them all for every block would leave the record far behind the chain.
#[derive(Default)]
pub struct Probed {
    code: Hash,
    verdicts: HashMap<String, bool>,
    /// The height of the last look, and the tip when it had ended.
    height: Height,
    tip: Height,
}

/// Records what has been parked or repaired by the time that block `header` is followed.
pub async fn follow(session: &Session, client: &Client, header: &Header, probed: &mut Probed) -> Result<()> {
    let (mut now, mut height, mut verdicts) = (BTreeSet::new(), header.height, HashMap::new());
    if header.migration.phase.is_open() {
        let is_same_code = probed.code == header.code_hash;
        if is_same_code && header.height <= probed.height && session.height() < probed.tip + CATCH_UP_BLOCKS {
            return Ok(());
        }
        let listed = client.parked().await?;
        now.extend(listed.items.iter().filter_map(query_of));
        let mut suspects = suspects(session, &now);
        if is_same_code {
            verdicts.extend(suspects.iter().filter_map(|it| Some((it.clone(), *probed.verdicts.get(it)?))));
            suspects.retain(|it| !verdicts.contains_key(it));
        }
        if now.is_empty() && session.parked.lock().is_empty() {
            suspects.truncate(PROBES_UNPROMPTED);
        }
        let mut reads = Vec::new();
        for (query, answer) in probe(client, suspects, header.height).await {
            match answer {
                Ok(height) => {
                    reads.push((query.clone(), height));
                    verdicts.insert(query, false);
                }
                Err(error) if error.is(Cause::Parked) => _ = verdicts.insert(query, true),
                // A node that does not answer shows no repair.
                Err(_) => now.extend(session.parked.lock().get(&query).cloned()),
            }
        }
        if !reads.is_empty() {
            session.recorder.add(Event::Sound { reads });
        }
        now.extend(verdicts.iter().filter(|(_, is_parked)| **is_parked).map(|(query, _)| query.clone()));
        height = height.max(listed.height);
    }
    let mut known = session.parked.lock();
    // The list is of the node's height. What a read had found is free from this block, which has the repair.
    let (repaired, delisted): (Vec<_>, _) =
        known.difference(&now).cloned().partition(|it| probed.verdicts.contains_key(it));
    let changes = [(header.height, Vec::new(), repaired), (height, Vec::from_iter(&now - &known), delisted)];
    for (height, parked, freed) in changes {
        if !parked.is_empty() || !freed.is_empty() {
            session.recorder.add(Event::Parking { height, parked, freed });
        }
    }
    (*known, *probed) = (now, Probed { code: header.code_hash, verdicts, height, tip: session.height() });
    Ok(())
}

/// The queries for the accounts and the holds that a call names.
pub fn needs(signed: &Signed) -> Vec<String> {
    let mut queries = Vec::new();
    collect(&serde_json::from_str(&signed.transaction.call).unwrap_or_default(), &mut queries);
    queries
}

fn collect(part: &Value, queries: &mut Vec<String>) {
    match part {
        Value::Array(parts) => parts.iter().for_each(|part| collect(part, queries)),
        Value::Object(fields) => {
            let accounts = ["from", "to", "account"].into_iter().filter_map(|field| part[field].as_str());
            queries.extend(accounts.map(account_query));
            let id = part["hold"].as_u64().or_else(|| part["hold"].as_str()?.parse().ok());
            queries.extend(part["account"].as_str().zip(id).map(|(account, id)| hold_query(account, id)));
            fields.values().for_each(|part| collect(part, queries));
        }
        _ => {}
    }
}

/// In each of Marrow's layouts, a hold's key ends with its id.
fn query_of(ParkedItem { account, entry, .. }: &ParkedItem) -> Option<String> {
    let Some(key) = entry else { return Some(account_query(account)) };
    let id = key.get(key.len().checked_sub(2 * size_of::<u64>())?..)?;
    Some(hold_query(account, u64::from_str_radix(id, 16).ok()?))
}

fn hold_query(account: &str, id: u64) -> String {
    json!({"hold": {"account": account, "hold": id.to_string()}}).to_string()
}

/// The chain lists a failing item only once the sweep has passed it. So these are the other items of the transactions
/// that are about to expire, the oldest first. That goes by the tip, since a repair hides what was parked before it.
fn suspects(session: &Session, listed: &BTreeSet<String>) -> Vec<String> {
    let tip = session.height();
    let is_late = |open: &&Open| open.signed.transaction.expires < tip + LATE_BLOCKS;
    let mut late = Vec::from_iter(session.open.lock().values().filter(is_late).map(|it| it.signed.clone()));
    late.sort_by_key(|signed| signed.due);
    let mut seen = listed.clone();
    late.iter().flat_map(|signed| needs(signed)).filter(|query| seen.insert(query.clone())).collect()
}

/// Reads each at block `height` or later, and gives the height of its answer.
async fn probe(
    client: &Client,
    queries: Vec<String>,
    height: Height,
) -> Vec<(String, Result<Height, Error>)> {
    let read = |query: String| async move {
        let answer = client.query(&query, height).await;
        (query, answer.map(|it| it.height))
    };
    stream::iter(queries).map(read).buffer_unordered(PROBES).collect().await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Recorder, Recording};
    use std::{
        fs,
        sync::{
            Arc,
            atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
        },
        time::Duration,
    };
    use stepwise_types::{Nonce, Phase, SecretKey, Transaction, api::Problem};
    use tempfile::NamedTempFile;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
    };

    const TIP: Height = 100;

    /// A node that lists nothing, though it cannot convert the account `broken`. It answers for `fine`, and no other.
    #[derive(Default)]
    struct Node {
        is_repaired: AtomicBool,
        lists: AtomicUsize,
        reads: AtomicUsize,
    }

    async fn answer(node: Arc<Node>, mut stream: TcpStream) {
        let mut request = String::new();
        while !request.ends_with(if request.starts_with("GET") { "\r\n\r\n" } else { "}}" }) {
            request.push(stream.read_u8().await.unwrap().into());
        }
        if request.starts_with("GET") { &node.lists } else { &node.reads }.fetch_add(1, Relaxed);
        let (status, body) = if request.starts_with("GET") {
            (200, json!({"height": TIP, "items": []}))
        } else if request.contains("fine") || node.is_repaired.load(Relaxed) {
            (200, json!({"height": TIP, "result": null}))
        } else if request.contains("broken") {
            (503, json!(Problem::new(Cause::Parked, "its conversion failed")))
        } else {
            (503, json!(Problem::new(Cause::Busy, "try again")))
        };
        let response = format!("HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n{body}");
        stream.write_all(response.as_bytes()).await.unwrap();
    }

    /// A run in a migration, with a transfer from each of `payers` that is about to expire.
    struct Run {
        node: Arc<Node>,
        client: Client,
        session: Arc<Session>,
        header: Header,
        probed: Probed,
        record: (NamedTempFile, Recording),
    }

    impl Run {
        async fn new(payers: impl Iterator<Item = String>) -> Self {
            let (listener, node) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<Node>::default());
            let client = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
            let (client, served) = (client.with_timeout(Duration::from_secs(600)), node.clone());
            tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(answer(served.clone(), stream));
                }
            });
            let (start, file) = (crate::judge::tests::start(), NamedTempFile::new().unwrap());
            let (chain_id, mut header, key) = (start.chain_id, start.opening, SecretKey::from_seed([7; 32]));
            (header.height, header.migration.phase) = (TIP, Phase::Migrating);
            let (recorder, recording) = Recorder::start(file.reopen().unwrap());
            let session = Session::new(chain_id, start.params, &[], recorder, 0, header.clone(), None);
            for (due, from) in (0..).zip(payers) {
                let call = json!({"transfer": {"from": from, "to": "fine", "amount": 1}}).to_string();
                let transaction = Transaction::sign(&chain_id, &key, TIP + 5, Nonce::default(), call);
                let signed =
                    Arc::new(Signed { id: transaction.id(&chain_id), due, transaction, refusals: 0.into() });
                session.open.lock().insert(signed.id, Open { signed, holder: None });
            }
            Self { node, client, session, header, probed: Probed::default(), record: (file, recording) }
        }

        /// Follows a block, and gives what is then known to be parked.
        async fn follow(&mut self, height: Height) -> Vec<String> {
            self.header.height = height;
            follow(&self.session, &self.client, &self.header, &mut self.probed).await.unwrap();
            Vec::from_iter(self.session.parked.lock().clone())
        }
    }

    #[tokio::test]
    async fn a_failing_item_is_found_before_the_sweep_has_parked_any() {
        // More calls wait behind it than a block has probes.
        let payer = |number| if number == 3 { "broken".to_owned() } else { format!("a{number}") };
        let mut run = Run::new((0..10 * PROBES_UNPROMPTED).map(payer)).await;
        assert_eq!(run.follow(TIP).await, [account_query("broken")]);
        run.header.migration.phase = Phase::Finished;
        assert!(run.follow(TIP + 1).await.is_empty());
    }

    #[tokio::test]
    async fn a_record_that_is_behind_reads_an_item_once_and_frees_it_in_the_block_of_its_repair() {
        let (mut run, broken) =
            (Run::new(["broken".to_owned()].into_iter()).await, vec![account_query("broken")]);
        assert_eq!(run.follow(10).await, broken);
        run.node.is_repaired.store(true, Relaxed);
        for (height, blocks_made, lists) in [(11, 1, 1), (12, CATCH_UP_BLOCKS, 2)] {
            run.session.tip.send_modify(|tip| tip.header.height += blocks_made);
            assert_eq!(run.follow(height).await, broken);
            assert_eq!([&run.node.lists, &run.node.reads].map(|it| it.load(Relaxed)), [lists, 2]);
        }
        run.header.code_hash = Hash::of(b"repair");
        assert!(run.follow(13).await.is_empty());

        let (file, recording) = run.record;
        recording.close().unwrap();
        let record = fs::read_to_string(file.path()).unwrap();
        let events = record.lines().map(|line| serde_json::from_str::<Event>(line).unwrap());
        let (sound, events): (Vec<_>, Vec<_>) = events.partition(|it| matches!(it, Event::Sound { .. }));
        let parked = Event::Parking { height: TIP, parked: broken.clone(), freed: Vec::new() };
        assert_eq!(events[..2], [parked, Event::Parking { height: 13, parked: Vec::new(), freed: broken }]);
        assert_eq!(sound[0], Event::Sound { reads: vec![(account_query("fine"), TIP)] });
    }
}
