//! Lets other work keep a state through a restart.

use std::fmt::Debug;
use stepwise_engine::State;
use stepwise_state::Store;

/// Sees every commit, also of a block that a start replays. Blocks wait for all but [`Self::before_checkpoint`].
pub trait Watcher: Debug + Send + Sync {
    /// The first state is the store's latest commit, and no client has seen the second yet.
    fn before_commit(&self, around: [&State; 2], store: &Store);

    /// The state is the store's latest commit, which was just made or opened.
    fn after_commit(&self, state: &State, store: &Store);

    /// From now on, no power cut may make the node replay the commits so far.
    fn before_checkpoint(&self);
}
