//! Follows which accounts and holds wait for a repair, since only calls that need one may fail to run.

use super::session::{Open, Session};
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

/// Records what has been parked or repaired by the time that block `header` is followed.
pub async fn follow(session: &Session, client: &Client, header: &Header) -> Result<()> {
    let (mut now, mut height) = (BTreeSet::new(), header.height);
    if header.migration.parked > 0 {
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
pub fn needs(open: &Open) -> Vec<String> {
    let mut queries = Vec::new();
    collect(&serde_json::from_str(&open.signed.transaction.call).unwrap_or_default(), &mut queries);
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
/// transactions that are about to expire, and gives those that are refused as parked.
async fn unlisted(
    session: &Session,
    client: &Client,
    height: Height,
    listed: &BTreeSet<String>,
) -> Vec<String> {
    let is_late = |open: &&Open| open.signed.transaction.expires < height + LATE_BLOCKS;
    let suspects = BTreeSet::from_iter(session.open.lock().values().filter(is_late).flat_map(needs));
    let probe = |query: String| async move {
        // A node that does not answer shows no repair.
        let is_parked = match client.query(&query, 0).await {
            Err(error) => error.is(Cause::Parked) || session.parked.lock().contains(&query),
            Ok(_) => false,
        };
        is_parked.then_some(query)
    };
    stream::iter(&suspects - listed).map(probe).buffer_unordered(PROBES).filter_map(ready).collect().await
}
