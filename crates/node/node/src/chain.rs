//! The chain that a node has stored, and what follows from its handovers.

use crate::health::Unavailable;
use std::sync::OnceLock;
use stepwise_chain::{Data, Epochs, Handover, History, Server, Tenure};
use stepwise_engine::State;
use stepwise_types::{Block, Hash, Header, Height, Protocol, Rules, Void};

/// A node's data, once it has been opened.
#[derive(Default)]
pub struct Chain {
    opened: OnceLock<(Data, Server)>,
}

impl Chain {
    /// Keeps the data for the rest of the run.
    pub fn keep(&self, data: Data) -> &Data {
        &self.opened.get_or_init(|| (data.clone(), Server::new(data))).0
    }

    pub fn data(&self) -> Option<&Data> {
        self.opened.get().map(|(data, _)| data)
    }

    /// What answers peers from the data.
    pub fn server(&self) -> Option<&Server> {
        self.opened.get().map(|(_, server)| server)
    }

    pub fn history(&self) -> Result<History, Unavailable> {
        self.data().map(Data::whole_history).ok_or(Unavailable::Syncing)
    }

    pub fn epochs(&self) -> Result<Epochs, Unavailable> {
        self.data().map(Data::epochs).ok_or(Unavailable::Syncing)
    }

    /// The last block that the latest recovery keeps.
    pub fn recovered_through(&self) -> Option<Height> {
        Some(self.epochs().ok()?.handovers().filter_map(Handover::recovery).last()?.recovery.end())
    }

    /// The hash of the last accepted loss, which approvals must sign. A loss that 0.5.0 signed has none.
    pub fn present_branch(&self) -> Option<Hash> {
        Some(self.epochs().ok()?.branch()?.hash())
    }

    /// The branch that the approvals and reports of readiness in the block after `parent` must sign.
    pub fn bound_branch(&self, parent: &State) -> Option<Hash> {
        bound_branch(&self.epochs().ok()?, parent)
    }

    /// The transactions that an accepted loss keeps out of the block with this height and these rules.
    pub fn void_at(&self, height: Height, rules: &Rules) -> Option<Void> {
        self.epochs().ok()?.void_at(height, rules)
    }

    /// Whether a block has a transaction that nodes call void, although an earlier protocol may allow it.
    pub fn has_void_transaction(&self, block: &Block) -> bool {
        // After a loss that began a branch, every protocol has the same ones.
        let rules = self.present_branch().and(Protocol::FIRST.rules().ok());
        let void = rules.and_then(|rules| self.void_at(block.header.height, rules));
        void.is_some_and(|void| block.body.transactions.iter().any(|it| void.covers(it)))
    }

    /// The transactions that an accepted loss keeps out of every block after this one.
    pub fn void_after(&self, header: &Header) -> Option<Void> {
        let height = header.height.max(self.epochs().ok()?.losses().pop()?.end()) + 1;
        self.void_at(height, self.data()?.state()?.rules())
    }
}

fn bound_branch(epochs: &Epochs, parent: &State) -> Option<Hash> {
    let by_protocol = epochs.branch().filter(|_| parent.rules().binds_branch);
    epochs.bound_branch(parent.height() + 1).or_else(|| Some(by_protocol?.hash()))
}

/// The rules that a voter applies to a block besides running it. The blocks that an accepted loss keeps were made before
/// its branch began, so they name none.
pub fn check_votable(epochs: &Epochs, parent: &State, block: &Block) -> Result<(), &'static str> {
    let (Header { height, time_ms, .. }, parent_ms) = (block.header.clone(), parent.header().time_ms);
    let (branch, block_time_ms) = (bound_branch(epochs, parent), parent.params().block_time_ms);
    let predates_branch = epochs.branch().is_some_and(|loss| height <= loss.end());
    if !predates_branch && !block.body.governance.iter().all(|message| message.is_bound_to(branch.as_ref())) {
        return Err("it has a vote that was signed for another branch");
    }
    let returns = parent.rules().stamps_return && time_ms < parent_ms;
    if !returns && time_ms < parent_ms.saturating_add(block_time_ms) {
        return Err("its stamp is before its slot");
    }
    check_void(epochs, parent, block)
}

/// The last of those rules.
pub fn check_void(epochs: &Epochs, parent: &State, block: &Block) -> Result<(), &'static str> {
    let void =
        epochs.invalid_in(&block.header, parent.rules(), parent.genesis_document().params.block_time_ms);
    if void.is_some_and(|void| block.body.transactions.iter().any(|it| void.covers(it))) {
        return Err("it has a transaction that an accepted loss made void");
    }
    Ok(())
}

/// The last block before a term, which is final.
pub fn handed_over(tenure: &Tenure) -> Height {
    tenure.handover.as_ref().map_or(0, |handover| handover.last().height)
}
