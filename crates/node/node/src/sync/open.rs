//! Opens a node's data, and starts its parts on the state.

use crate::{
    blocks::{Heads, Jobs},
    chain::Chain,
    env::Env,
    life::Life,
    pool::{OUTCOME_BYTES, OUTCOME_COUNT, Outcomes, Pool, recall_volumes},
};
use std::sync::Arc;
use stepwise_chain::{Data, Result, Storage};
use stepwise_engine::{Stager, State};
use stepwise_producer::Event;
use stepwise_types::{Height, limits::EXPIRY_WINDOW};

/// The most blocks that are read for their outcomes at a start.
const REMEMBERED_BLOCKS: Height = 5000;

/// Brings a stored or downloaded state into use.
pub struct Opener {
    pub env: Arc<Env>,
    pub chain: Arc<Chain>,
    pub life: Arc<Life>,
    pub heads: Arc<Heads>,
    pub jobs: Arc<Jobs>,
    pub pool: Arc<Pool>,
}

impl Opener {
    /// Opens the data, and publishes its state if it has one.
    pub async fn open(self: &Arc<Self>) -> Result<Data> {
        self.env
            .blocking(self, |this| {
                let Storage { disks, options, runtimes, .. } = this.env.storage.clone();
                let data = Data::open(disks, &this.env.genesis, runtimes, options)?;
                if let Some(state) = data.state() {
                    this.install(&data, state)?;
                }
                Ok(this.chain.keep(data).clone())
            })
            .await
    }

    /// Continues from a state that this process did not reach block by block.
    pub fn install(&self, data: &Data, state: State) -> Result<()> {
        state.compile_ahead()?;
        let outcomes = self.read_outcomes(data, state.height())?;
        self.heads.reset(Some(state.clone()));
        self.pool.jump(state.clone(), outcomes, recall_volumes(data, &state));
        // The producer starts last, so that no commit can come before the lifecycle has this state.
        self.life.install(&state, || self.start_producer(data, &state));
        Ok(())
    }

    fn start_producer(&self, data: &Data, state: &State) {
        let (store, options) = (data.store().expect("it has a state"), &self.env.storage.options);
        let stager = Stager::keeping(store, state, options.staging_bytes);
        if options.snapshots.is_some() {
            stager.leave_room_for_copy();
        }
        self.jobs.tell(Event::Start(state.clone(), stager));
    }

    fn read_outcomes(&self, data: &Data, last: Height) -> Result<Outcomes> {
        let (history, mut outcomes) = (data.history(), Outcomes::new(self.env.host.random(), OUTCOME_BYTES));
        let (mut blocks, mut count) = (Vec::new(), 0);
        for height in (last.saturating_sub(REMEMBERED_BLOCKS) + 1..=last).rev() {
            let is_wanted = count < OUTCOME_COUNT || height + EXPIRY_WINDOW > last;
            let Some(receipts) = is_wanted.then(|| history.receipts(height)).transpose()?.flatten() else {
                break;
            };
            count += receipts.len();
            blocks.push(outcomes.digest(height, &receipts, &[]));
        }
        blocks.into_iter().rev().for_each(|block| outcomes.add(block));
        Ok(outcomes)
    }
}
