//! Getting the state before a migration into the archive, even if the node's own copy is damaged.
//!
//! Copying and checking that state can take hours, while peers keep a state for two blocks unless it is leased. So the
//! node leases it first, and asks for that as soon as it knows of the upgrade, since it may be behind by then.

use super::{Peers, Request, Response, offers::Lease};
use crate::{Data, Error, Result, snapshot::Folder};
use futures::future::join_all;
use std::{convert::Infallible, path::Path, time::Duration};
use stepwise_types::{Header, Height};

/// How often the lease is used while the node copies. That keeps it from giving way to another.
const RENEWAL: Duration = Duration::from_secs(2);

/// How often the download is tried while peers offer the state. Each attempt goes on from the one before.
const ATTEMPTS: u32 = 10;

/// How long the node puts off its own repair for a peer that is away, and may come back with the state.
const ABSENCE: Duration = Duration::from_secs(600);

impl Peers {
    /// Keeps asking the peers to lease the state that the node is to archive next. They do so once they reach it.
    pub async fn reserve_archives(&self, data: &Data) -> Infallible {
        loop {
            if let Some(height) = data.next_archive() {
                let ask = |peer| self.ask(peer, Request::Lease(Some(height)));
                join_all(self.everyone().into_iter().map(ask)).await;
            }
            self.host().sleep(data.state().map_or(RENEWAL, |it| RENEWAL.min(it.params().block_time()))).await;
        }
    }

    /// Archives the node's state, if it keeps archives and `next` opens a migration. If that state is damaged, it
    /// archives the peers' instead, and then fails with [`Error::Damaged`].
    pub async fn archive_before(&self, data: &Data, next: &Header) -> Result<()> {
        let Some(dir) = data.missing_archive(next) else { return Ok(()) };
        let (lease, own) = (self.lease_exactly(next.height - 1).await, data.clone());
        let copied = tokio::select! {
            biased;
            copied = self.blocking(move |_| own.archive_state()) => copied,
            never = self.renew(lease.as_ref()) => match never {},
        };
        if let Err(Error::Damaged(_)) = copied {
            match self.archive_from(next.height - 1, &dir, data).await {
                Ok(()) => {
                    tracing::warn!("the state before the migration is damaged, so the peers' was archived")
                }
                Err(error) => {
                    tracing::error!("there is no archive, so an audit needs an earlier snapshot: {error}")
                }
            }
        }
        copied
    }

    /// Leases the state that the node is to archive, since a sync to a later one would skip it for good. A peer that
    /// offers it and keeps failing to give it must not hold up the node.
    pub(super) async fn lease_for_archive(&self, data: &Data, least: Height) -> Option<Lease> {
        let height = data.next_archive().filter(|height| *height >= least)?;
        self.lease_exactly(height).await.filter(|_| self.count_archive_sync(height) <= ATTEMPTS)
    }

    async fn renew(&self, lease: Option<&Lease>) -> Infallible {
        let Some(Lease { offer, holders, .. }) = lease else { return std::future::pending().await };
        loop {
            self.host().sleep(RENEWAL).await;
            join_all(holders.iter().map(|&peer| self.ask(peer, Request::Lease(Some(offer.height()))))).await;
        }
    }

    async fn archive_from(&self, height: Height, dir: &Path, data: &Data) -> Result<()> {
        let attempt = || async {
            let (lease, claimed) = (self.lease_patiently(height).await?, dir.to_owned());
            let folder = self.blocking(move |_| Folder::claim(&claimed)).await?;
            self.save_leased(&lease, folder, data.runtimes(), &|_| ()).await
        };
        for _ in 1..ATTEMPTS {
            match attempt().await {
                Err(Error::Retry(_)) => self.host().sleep(RENEWAL).await,
                saved => return saved,
            }
        }
        attempt().await
    }

    /// Waits for peers that restart. While all are away the wait is free, since none could repair the node either.
    async fn lease_patiently(&self, height: Height) -> Result<Lease> {
        let (mut waited, mut is_first) = (Duration::ZERO, true);
        loop {
            let since = self.host().elapsed();
            let tips = join_all(self.everyone().into_iter().map(|peer| self.ask(peer, Request::Tip))).await;
            let present = tips.iter().filter(|tip| matches!(tip, Ok(Response::Tip(_)))).count();
            if let Some(lease) = self.lease_exactly(height).await {
                return Ok(lease);
            }
            if present == tips.len() || waited >= ABSENCE {
                return Err(Error::Refused("no peer still offered that state".to_owned()));
            }
            if std::mem::take(&mut is_first) {
                tracing::warn!(
                    height,
                    "waiting: only an upstream node that is away may have the state to archive"
                );
            }
            self.host().sleep(RENEWAL).await;
            if present > 0 {
                waited += self.host().elapsed().saturating_sub(since);
            }
        }
    }
}
