//! Gathers what the nodes and folders that were named after a disaster hold.
//!
//! A node that is below the chain's end may only be behind, or may hold final payments of another history. So its last
//! block is looked up in the history that leads to the end.

use super::refused;
use anyhow::Result;
use std::{cmp::Reverse, path::Path};
use stepwise_chain::{Disks, History, Request, Response};
use stepwise_client::Client;
use stepwise_node::recorded_halt;
use stepwise_state::OsDisk;
use stepwise_trust::{Survivor, Testimony};
use stepwise_types::{Header, Height};

/// A survivor, and the way to its earlier headers.
pub struct Holder {
    pub survivor: Survivor,
    headers: Headers,
}

enum Headers {
    Node(Client),
    Files(Option<History>),
}

impl Holder {
    /// A node that has given this testimony.
    pub async fn running(client: &Client, testimony: &Testimony) -> Result<Self> {
        let reached = match client.sync(&Request::Tip).await? {
            Response::Tip(sealed) => sealed.map(|sealed| sealed.header),
            _ => None,
        };
        let survivor = Survivor {
            name: client.url().to_owned(),
            // Blocks can outlive a state, and must be of the same history.
            last: testimony.last.clone().or_else(|| reached.clone()),
            held: testimony.height(),
            reached,
            cuts: Some(testimony.cuts.clone()),
            has_met_fork: client.node().await?.has_met_fork(),
            has_unread_votes: false,
            has_unread_handovers: false,
            testimony: Some(testimony.clone()),
        };
        Ok(Self { survivor, headers: Headers::Node(client.clone()) })
    }

    /// A snapshot, or a home that may be too damaged to start.
    pub fn stored(dir: &Path) -> Self {
        let disks = Disks::existing(dir);
        let history = History::open_read_only(disks.history.clone()).ok();
        let last = history.as_ref().and_then(|history| history.header(history.last()?).ok()?);
        let survivor = Survivor {
            name: dir.display().to_string(),
            last: last
                .or_else(|| Some(disks.reached().ok()??.header))
                .or_else(|| Some(Disks::peek(dir).ok()?.1)),
            has_met_fork: recorded_halt(&OsDisk::new(dir)).is_some_and(|halt| halt.is_fork()),
            ..Survivor::default()
        };
        Self { survivor, headers: Headers::Files(history) }
    }

    async fn header(&self, height: Height) -> Result<Option<Header>> {
        let header = match &self.headers {
            Headers::Files(history) => history.as_ref().and_then(|it| it.header(height).ok()?),
            Headers::Node(client) => match client.sync(&Request::Headers { from: height }).await? {
                Response::Headers(run) => run.into_iter().next().map(|(header, _)| header),
                _ => None,
            },
        };
        Ok(header.filter(|header| header.height == height))
    }
}

/// Refuses a holder whose last block is not on the history that leads to `end`, and says why others may know of final
/// blocks beside it. Those that are past `end` are left to the caller.
pub async fn doubts(end: &Header, holders: &[Holder]) -> Result<Vec<String>> {
    let height_of = |holder: &Holder| holder.survivor.last.as_ref().map_or(0, |last| last.height);
    let mut holders = Vec::from_iter(holders);
    holders.sort_by_key(|holder| Reverse(height_of(holder)));
    let (mut guides, mut doubts) = (Vec::<&Holder>::new(), Vec::new());
    for holder in holders {
        let (height, mut ancestor) = (height_of(holder), None);
        for guide in &guides {
            if ancestor.is_none() && (1..end.height).contains(&height) {
                ancestor = guide.header(height).await?;
            }
        }
        let relation = holder.survivor.relation_to(end, ancestor.as_ref());
        doubts.extend(holder.survivor.doubt(end.height, relation).map_err(refused)?);
        guides.extend(relation.agrees().then_some(holder));
    }
    Ok(doubts)
}
