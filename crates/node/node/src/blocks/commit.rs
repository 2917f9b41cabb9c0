//! Makes finalized blocks durable, and only then lets clients see them.

use super::{
    news::{News, NewsFeed},
    work::WorkLog,
};
use crate::{chain::Chain, env::Env, life::Life, priority::in_background};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use stepwise_engine::{Applied, State};
use stepwise_lifecycle::Halt;
use stepwise_producer::{Commit, Disagreement};
use stepwise_types::Header;

/// The one place where a block becomes durable.
pub struct Commits {
    env: Arc<Env>,
    chain: Arc<Chain>,
    life: Arc<Life>,
    work: Arc<WorkLog>,
    news: Arc<NewsFeed>,
    /// This node's own result of the finalized block that it could not reproduce.
    disputed: Mutex<Option<State>>,
}

impl Commits {
    pub fn new(
        env: Arc<Env>,
        chain: Arc<Chain>,
        life: Arc<Life>,
        work: Arc<WorkLog>,
        news: Arc<NewsFeed>,
    ) -> Self {
        Self { env, chain, life, work, news, disputed: Mutex::default() }
    }

    /// Writes a block and its state, and gives the time that went on telling clients.
    pub fn store(&self, commit: Commit<'_>) -> Option<Duration> {
        let data = self.chain.data().filter(|_| !self.life.is_halted())?;
        // A restart replays what the history holds, so clients need not wait for the sweep's writes.
        let mut announcing = Duration::ZERO;
        let announce = || {
            let start = self.env.host.elapsed();
            self.publish(&commit);
            announcing = self.env.host.elapsed().saturating_sub(start);
        };
        let stored = data.commit_announcing(commit.block, commit.applied, commit.seal, announce);
        if let Err(error) = stored {
            self.work.set_storing(None);
            self.life.fault(error);
            return None;
        }
        let (data, life) = (data.clone(), self.life.clone());
        // After a splice it reads all that was adopted, while the next blocks run.
        let checkpoint =
            move || in_background(|| data.checkpoint_if_due()).map_err(|error| life.fault(error));
        drop(self.env.host.blocking(checkpoint));
        Some(announcing)
    }

    fn publish(&self, commit: &Commit<'_>) {
        let Applied { state, receipts, weights, calls_weight, .. } = commit.applied;
        self.news.publish(News::Final {
            state: state.clone(),
            receipts: Arc::from(&**receipts),
            volume: stepwise_pool::Volume::of(&commit.block.body.transactions, weights, *calls_weight),
        });
        self.work.set_storing(Some(state.height()));
        let limit = state.system().call_limit(state.last_params().block_time_ms);
        self.work.set_load(super::gauge::Load { weight: commit.applied.calls_weight, limit });
        self.work.note_weight(commit.applied);
        self.life.commit(state);
    }

    /// Halts over a final block that this node cannot reproduce.
    pub fn disagree(&self, finalized: &Header, Disagreement { reason, ours, state }: Disagreement) {
        *self.disputed.lock() = state;
        self.life.halt(Halt::Disagreement {
            fork: None,
            height: finalized.height,
            finalized_root: finalized.state_root(),
            our_root: ours.as_ref().map(Header::state_root),
            reason,
        });
    }

    /// Takes this node's own result of the block over which it has halted.
    pub fn take_disputed(&self) -> Option<State> {
        self.disputed.lock().take()
    }
}
