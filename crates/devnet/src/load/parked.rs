//! Follows which accounts and holds wait for a repair, since only calls that need one may fail to run.

use super::session::{Open, Session, Signed};
use crate::record::Event;
use anyhow::Result;
use futures::{StreamExt, stream};
use serde_json::{Value, json};
use std::{collections::BTreeSet, future::ready};
use stepwise_client::Client;
use stepwise_offline::traffic::account_query;
use stepwise_types::{
    Header, Height,
    api::{Cause, ParkedItem},
};

/// A transaction this close to its expiry is suspected of needing a parked item.
const LATE_BLOCKS: u64 = 35;

/// The reads that look for parked items at once.
const PROBES: usize = 16;

/// The most that a block gets while the chain lists none, so that an overload does not hold up the record.
const PROBES_UNPROMPTED: usize = 4 * PROBES;

/// Records what has been parked or repaired by the time that block `header` is followed.
pub async fn follow(session: &Session, client: &Client, header: &Header) -> Result<()> {
    let (mut now, mut height) = (BTreeSet::new(), header.height);
    if header.migration.phase.is_open() {
        let listed = client.parked().await?;
        now.extend(listed.items.iter().filter_map(query_of));
        now.extend(unlisted(session, client, header.height, &now).await);
        height = height.max(listed.height);
    }
    let mut known = session.parked.lock();
    if *known != now {
        let [parked, freed] = [(&now, &*known), (&*known, &now)].map(|(a, b)| Vec::from_iter(a - b));
        session.recorder.add(Event::Parking { height, parked, freed });
        *known = now;
    }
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

/// The chain lists a failing item only once the sweep has passed it. So this reads the items of
/// transactions that are about to expire, the oldest first, and gives those that are refused as parked.
async fn unlisted(
    session: &Session,
    client: &Client,
    height: Height,
    listed: &BTreeSet<String>,
) -> Vec<String> {
    let is_late = |open: &&Open| open.signed.transaction.expires < height + LATE_BLOCKS;
    let mut late = Vec::from_iter(session.open.lock().values().filter(is_late).map(|it| it.signed.clone()));
    late.sort_by_key(|signed| signed.due);
    let mut seen = listed.clone();
    let suspects = late.iter().flat_map(|signed| needs(signed)).filter(|query| seen.insert(query.clone()));
    let suspects =
        Vec::from_iter(suspects.take(if listed.is_empty() { PROBES_UNPROMPTED } else { usize::MAX }));
    let probe = |query: String| async move {
        // A node that does not answer shows no repair.
        let is_parked = match client.query(&query, 0).await {
            Err(error) => error.is(Cause::Parked) || session.parked.lock().contains(&query),
            Ok(_) => false,
        };
        is_parked.then_some(query)
    };
    stream::iter(suspects).map(probe).buffer_unordered(PROBES).filter_map(ready).collect().await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Recorder;
    use std::{sync::Arc, time::Duration};
    use stepwise_types::{Nonce, Phase, SecretKey, Transaction, api::Problem};
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
    };

    /// Answers as a node that lists nothing, though it cannot convert the account `broken`.
    async fn answer(mut stream: TcpStream) {
        let mut request = String::new();
        while !request.ends_with(if request.starts_with("GET") { "\r\n\r\n" } else { "}}" }) {
            request.push(stream.read_u8().await.unwrap().into());
        }
        let (status, body) = if request.starts_with("GET") {
            (200, json!({"height": 0, "items": []}))
        } else if request.contains("broken") {
            (503, json!(Problem::new(Cause::Parked, "its conversion failed")))
        } else {
            (503, json!(Problem::new(Cause::Busy, "try again")))
        };
        let response = format!("HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n{body}");
        stream.write_all(response.as_bytes()).await.unwrap();
    }

    #[tokio::test]
    async fn a_failing_item_is_found_before_the_sweep_has_parked_any() {
        let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(&node.local_addr().unwrap().to_string()).unwrap();
        let client = client.with_timeout(Duration::from_secs(600));
        tokio::spawn(async move {
            while let Ok((stream, _)) = node.accept().await {
                tokio::spawn(answer(stream));
            }
        });
        let start = crate::judge::tests::start();
        let (chain_id, mut header, key) = (start.chain_id, start.opening, SecretKey::from_seed([7; 32]));
        let (recorder, _recording) = Recorder::start(tempfile::tempfile().unwrap());
        let session = Session::new(chain_id, start.params, &[], recorder, 0, header.clone(), None);
        // More calls wait behind it than a block has probes.
        for due in 0..10 * PROBES_UNPROMPTED as u64 {
            let from = if due == 3 { "broken".to_owned() } else { format!("a{due}") };
            let call = json!({"transfer": {"from": from, "to": "b", "amount": 1}}).to_string();
            let transaction = Transaction::sign(&chain_id, &key, 5, Nonce::default(), call);
            let signed =
                Arc::new(Signed { id: transaction.id(&chain_id), due, transaction, refusals: 0.into() });
            session.open.lock().insert(signed.id, Open { signed, holder: None });
        }
        for (phase, parked) in [(Phase::Migrating, vec![account_query("broken")]), (Phase::Finished, vec![])]
        {
            header.migration.phase = phase;
            follow(&session, &client, &header).await.unwrap();
            assert_eq!(Vec::from_iter(session.parked.lock().clone()), parked);
        }
    }
}
