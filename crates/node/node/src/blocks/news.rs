//! What the work on blocks announces.

use parking_lot::Mutex;
use std::{
    mem,
    sync::{Arc, Weak},
};
use stepwise_engine::{Signatures, State};
use stepwise_pool::Volume;
use stepwise_types::Receipt;
use tokio::sync::Notify;

/// News that its one reader has yet to take. It has no bound, so that a commit never waits, but a block adds only two.
#[derive(Default)]
pub struct NewsFeed {
    unread: Mutex<Vec<News>>,
    bell: Notify,
}

impl NewsFeed {
    pub(super) fn publish(&self, news: News) {
        self.unread.lock().push(news);
        self.ring();
    }

    /// Takes all that has come, oldest first.
    pub fn take(&self) -> Vec<News> {
        mem::take(&mut self.unread.lock())
    }

    /// Wakes the reader, which may have other work too.
    pub fn ring(&self) {
        self.bell.notify_one();
    }

    /// Waits for a ring, unless there was one since the last wait.
    pub async fn rung(&self) {
        self.bell.notified().await
    }
}

#[allow(clippy::large_enum_variant, reason = "there are as many of the large one")]
pub enum News {
    /// A block is about to run, and needs these signatures checked.
    Coming { signatures: Weak<Signatures>, count: usize },
    /// The next block is durable. This is sent before its state is served.
    Final {
        state: State,
        receipts: Arc<[Receipt]>,
        /// What each member had in it.
        volume: Volume,
    },
}
