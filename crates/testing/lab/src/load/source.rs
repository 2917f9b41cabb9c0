//! What a run fetches from the nodes besides answers: members, others' transactions and a snapshot.

use anyhow::{Context, Result, bail};
use serde_json::Value;
use std::{
    collections::{BTreeSet, HashSet},
    path::Path,
    sync::Arc,
};
use stepwise_chain::{Part, Peers, Request, Response, Snapshot, Source};
use stepwise_client::{Client, Error, Nodes};
use stepwise_engine::Runtimes;
use stepwise_host::Host;
use stepwise_offline::Meter;
use stepwise_types::{
    Body, Height, PublicKey,
    governance::{Action, Message},
    limits::MAX_BLOCK_BYTES,
};

/// The keys that may sign now: the first members, as the operators have since changed them.
pub async fn members(nodes: &Nodes) -> Result<HashSet<PublicKey>, Error> {
    nodes
        .retry(|client| async move {
            let mut members: HashSet<PublicKey> = client.genesis().await?.members.into_iter().collect();
            for sequence in 0..client.governance().await?.sequence {
                let decision = client.decision(sequence).await?;
                match (decision.motion.action, decision.refusal) {
                    (Action::AddMembers(keys), None) => members.extend(keys),
                    (Action::RemoveMembers(keys), None) => members.retain(|member| !keys.contains(member)),
                    _ => {}
                }
            }
            Ok(members)
        })
        .await
}

/// A block's body. The judge ties its transactions to the header through their ids.
pub async fn body(client: &Client, height: Height) -> Result<Body> {
    let mut bytes = Vec::new();
    for index in 0.. {
        match client.ask(Request::Piece { part: Part::Body, height, index }).await? {
            Response::Piece(piece) if !piece.is_empty() && bytes.len() < MAX_BLOCK_BYTES => {
                bytes.extend(piece)
            }
            _ => break,
        }
        // A large block would hold up the requests that are due meanwhile.
        let body;
        (body, bytes) = crate::blocking(move || Ok((borsh::from_slice::<Body>(&bytes), bytes))).await?;
        if let Ok(body) = body {
            return Ok(body);
        }
    }
    bail!("{} does not give the body of block {height}", client.url())
}

/// The accounts that a block's calls of a correction name.
pub fn corrected_accounts(body: &Body) -> Vec<String> {
    let mut accounts = BTreeSet::new();
    for message in &body.governance {
        let Message::Correction(it) = message else { continue };
        let call: Value = serde_json::from_str(&it.call).unwrap_or_default();
        let records = call["correct"]["records"].as_array().into_iter().flatten();
        accounts.extend(records.filter_map(|record| Some(record["account"].as_str()?.to_owned())));
    }
    accounts.into_iter().collect()
}

/// Saves the nodes' latest state into `dir`.
pub async fn save_snapshot(nodes: &Nodes, dir: &Path) -> Result<Snapshot> {
    let genesis = nodes.retry(|client| async move { client.genesis().await }).await?;
    eprintln!("Saving a snapshot for the starting balances. With --snapshot, this is not needed.");
    let sources = nodes.clients().iter().map(|client| Arc::new(client.clone()) as Arc<dyn Source>).collect();
    let peers = Peers::new(Host::current(), &genesis, sources)?;
    let meter = Meter::of_bytes("downloading", 0);
    peers
        .save(dir, Runtimes::default(), &|transfer| meter.follow(transfer))
        .await
        .context("cannot save a snapshot")
}
