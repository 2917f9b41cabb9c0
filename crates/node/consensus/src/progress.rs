//! How far one term has got, by its certificates and by the blocks that the node has applied.

use crate::{
    certificates::Certificates,
    network::Inbox,
    pacer::Pacer,
    protocol::{Certificate, Peer},
};
use commonware_codec::Encode;
use parking_lot::{Mutex, MutexGuard};
use std::sync::Arc;
use stepwise_types::Height;
use tokio::sync::watch;

/// Peers can fetch the blocks of about this long ago, within the bounds below.
const KEEP_MS: u64 = 30_000;
const KEEP_BLOCKS: (u64, u64) = (8, 64);

pub struct Progress {
    certificates: Mutex<Certificates>,
    applied: watch::Sender<Height>,
    /// Whether the node gets the library's blocks. Those from before a start may have been given up since.
    delivers: watch::Sender<bool>,
    pacer: Arc<Pacer>,
    /// The library's queue of certificates, and our own name in it.
    inbox: (Inbox, Peer),
}

impl Progress {
    pub fn new(pacer: Arc<Pacer>, certificates: Certificates, applied: Height, inbox: (Inbox, Peer)) -> Self {
        let (applied, delivers) = (watch::Sender::new(applied), watch::Sender::new(false));
        Self { certificates: Mutex::new(certificates), applied, delivers, pacer, inbox }
    }

    /// Lets the node have the library's blocks, and says whether they were held back until now.
    pub fn begin_delivery(&self) -> bool {
        !self.delivers.send_replace(true)
    }

    pub async fn delivery_begun(&self) {
        let _ = self.delivers.subscribe().wait_for(|delivers| *delivers).await;
    }

    pub fn certificates(&self) -> MutexGuard<'_, Certificates> {
        self.certificates.lock()
    }

    /// The node is known to hold every block up to here.
    pub fn applied(&self) -> Height {
        *self.applied.borrow()
    }

    pub fn watch_applied(&self) -> watch::Receiver<Height> {
        self.applied.subscribe()
    }

    pub fn raise_applied(&self, height: Height) {
        self.applied.send_modify(|applied| *applied = height.max(*applied));
    }

    /// How many blocks the library keeps below the last one applied.
    pub fn kept_blocks(&self) -> u64 {
        let block_time_ms = self.pacer.timeouts().block_time.as_millis() as u64;
        (KEEP_MS / block_time_ms.max(1)).clamp(KEEP_BLOCKS.0, KEEP_BLOCKS.1)
    }

    /// Whether the library should hear no votes and certificates for now, as if it were cut off. It stores every final
    /// block until the node has applied it, and a node that is this far behind fetches blocks by itself.
    pub fn is_left_behind(&self) -> bool {
        let reach = self.applied().saturating_add(self.kept_blocks());
        self.certificates().height() > reach
    }

    /// Gives the library a certificate that came by another way than its own channel.
    pub fn introduce(&self, certificate: &Certificate) {
        self.inbox.0.push(self.inbox.1.clone(), certificate.encode().into());
    }
}
