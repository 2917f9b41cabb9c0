//! Blocks that clients have shown to a waiting validator, with seals that it cannot check.
//!
//! Such a seal is forged, or of a term that this home has lost. So it holds up an operator's word, and no peer is told.

use crate::{env::Env, life::Life};
use parking_lot::Mutex;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};
use stepwise_types::{Height, encode};

/// The file in a validator's home. A client does not show its block again after a restart.
const FILE: &str = "claimed-height";

/// The highest such block since the node last served.
pub struct Claims {
    env: Arc<Env>,
    life: Arc<Life>,
    height: AtomicU64,
    storing: Mutex<()>,
}

impl Claims {
    pub fn recall(env: Arc<Env>, life: Arc<Life>) -> Self {
        let stored = env.storage.home.read(FILE).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
        Self { env, life, height: AtomicU64::new(stored.unwrap_or(0)), storing: Mutex::default() }
    }

    /// Notes one. It blocks.
    pub fn note(&self, height: Height) {
        if self.env.identity.is_some() && self.height.fetch_max(height, SeqCst) < height {
            self.store();
        }
    }

    /// Forgets them, since a quorum has shown how far the chain is.
    pub fn forget(&self) {
        if self.height.swap(0, SeqCst) > 0 {
            self.store();
        }
    }

    /// Why no operator's word counts, if the node has not reached such a block.
    pub fn refusal(&self) -> Option<String> {
        let height = self.height.load(SeqCst);
        (height > self.life.height()).then(|| {
            format!(
                "a client has shown block {height}, which this home lacks and whose seal it cannot check. The home may \
                 be from before a recovery or a change of validators. If that checkpoint is forged or of another chain, \
                 keep its sender from the API, delete the home's file {FILE} and restart the node"
            )
        })
    }

    fn store(&self) {
        let _storing = self.storing.lock();
        if let Err(error) = self.env.storage.home.replace(FILE, &encode(&self.height.load(SeqCst))) {
            tracing::warn!(%error, "could not store the height that a client has shown");
        }
    }
}
