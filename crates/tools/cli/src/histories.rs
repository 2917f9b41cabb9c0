//! Whether the nodes that were named after a disaster are all on one history.
//!
//! A node that is below the chain's end may only be behind, or may hold final payments of another history. So its last
//! block is looked up in the history that leads to the end.

use crate::output::Exit;
use anyhow::{Result, bail, ensure};
use std::{cmp::Reverse, path::Path};
use stepwise_chain::{Disks, History, Request, Response};
use stepwise_client::Client;
use stepwise_node::{TWO_HISTORIES, recorded_halt};
use stepwise_state::OsDisk;
use stepwise_types::{Header, Height};

/// Whatever has final blocks.
pub struct Holder {
    name: String,
    /// Its last final block, if that can be read.
    last: Option<Header>,
    /// Whether it has halted on two histories.
    has_met_fork: bool,
    headers: Headers,
}

enum Headers {
    Node(Client),
    Files(Option<History>),
}

impl Holder {
    /// A node that has testified to this last block.
    pub async fn running(client: &Client, last: &Header) -> Result<Self> {
        Ok(Self {
            name: client.url().to_owned(),
            last: Some(last.clone()),
            has_met_fork: client.node().await?.reason.is_some_and(|it| it.contains(TWO_HISTORIES)),
            headers: Headers::Node(client.clone()),
        })
    }

    /// A snapshot, or a home that may be too damaged to start.
    pub fn stored(dir: &Path) -> Self {
        let disks = Disks::existing(dir);
        let history = History::open_read_only(disks.history.clone()).ok();
        let last = history.as_ref().and_then(|history| history.header(history.last()?).ok()?);
        Self {
            name: dir.display().to_string(),
            last: last
                .or_else(|| Some(disks.reached().ok()??.header))
                .or_else(|| Some(Disks::peek(dir).ok()?.1)),
            has_met_fork: recorded_halt(&OsDisk::new(dir)).is_some_and(|halt| halt.is_fork()),
            headers: Headers::Files(history),
        }
    }

    /// Refuses one that has halted on two histories, since a recovery would give up the other without naming its heights.
    pub fn check_met_no_fork(&self) -> Result<()> {
        let reason = format!(
            "{} has halted on two histories, and may hold final payments that the others lack. If a recovery gave up \
             its branch, leave it out. Otherwise found a new chain: see docs/disaster-recovery.md",
            self.name
        );
        ensure!(!self.has_met_fork, Exit::CheckFailed(reason));
        Ok(())
    }

    async fn header(&self, height: Height) -> Result<Option<Header>> {
        Ok(match &self.headers {
            Headers::Files(history) => history.as_ref().and_then(|it| it.header(height).ok()?),
            Headers::Node(client) => match client.sync(&Request::Headers { from: height }).await? {
                Response::Headers(run) => run.into_iter().next().map(|(header, _)| header),
                _ => None,
            },
        })
    }
}

/// Refuses a holder whose last block is not on the history that leads to `end`, and says why others may know of final
/// blocks beside it. Those that are past `end` are left to the caller.
pub async fn compare(end: &Header, holders: &[Holder]) -> Result<Vec<String>> {
    let mut holders = Vec::from_iter(holders);
    holders.sort_by_key(|holder| Reverse(holder.last.as_ref().map(|last| last.height)));
    let (mut agreeing, mut doubts) = (Vec::<&Holder>::new(), Vec::new());
    for holder @ Holder { name, last, has_met_fork, .. } in holders {
        let Some(last @ Header { height, .. }) = last else {
            doubts.push(format!("{name} is too damaged to show which history it is on"));
            continue;
        };
        if *height == 0 || *height > end.height {
            continue;
        }
        let mut ours = (*height == end.height).then(|| end.clone());
        for guide in &agreeing {
            if ours.is_none() {
                ours = guide.header(*height).await?;
            }
        }
        match ours {
            Some(ours) if ours == *last => {
                agreeing.push(holder);
                let doubt = format!("{name} has halted on two histories, and the other has final blocks too");
                doubts.extend(has_met_fork.then_some(doubt));
            }
            None if !has_met_fork => doubts.push(format!(
                "{name} is at block {height}, and no named node goes back far enough to show that it is on this \
                 history. Let it catch up"
            )),
            _ => bail!(Exit::CheckFailed(format!(
                "{name} and block {} are on two histories, so its block {height} and earlier ones may hold final \
                 payments that would be lost. Agree on one history and name only its nodes, as \
                 docs/disaster-recovery.md says",
                end.height
            ))),
        }
    }
    Ok(doubts)
}
