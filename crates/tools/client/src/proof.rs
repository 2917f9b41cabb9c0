//! Checking a proven read from the genesis document, trusting no node.

use crate::same_json::same_json;
use std::sync::{Arc, Mutex, PoisonError};
use stepwise_chain::Epochs;
use stepwise_engine::{Runtimes, check_query};
use stepwise_types::{Genesis, Height, api::ProvenAnswer};

/// Why a proven read must not be believed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct FalseProof(pub String);

/// Checks the proofs of one chain. It keeps the modules that it has compiled, and each change of validators
/// that it has seen: from then on the former ones prove nothing.
pub struct Verifier {
    genesis: Arc<Genesis>,
    epochs: Mutex<Epochs>,
    runtimes: Runtimes,
}

impl Verifier {
    /// Trusts `genesis`, and nothing else.
    pub fn new(genesis: Genesis) -> stepwise_chain::Result<Self> {
        let epochs = Epochs::new(&genesis)?;
        Ok(Self::knowing(genesis, epochs))
    }

    /// The same, for a caller that has checked some of that chain's handovers already.
    pub fn knowing(genesis: Genesis, epochs: Epochs) -> Self {
        Self { epochs: epochs.into(), genesis: genesis.into(), runtimes: Runtimes::default() }
    }

    /// Checks the handovers of a proof and remembers them. It gives all that are known.
    pub fn learn(&self, handovers: &[u8]) -> Result<Epochs, FalseProof> {
        let mut epochs = self.epochs.lock().unwrap_or_else(PoisonError::into_inner);
        *epochs = epochs.extended_by_encoded(handovers).map_err(|error| FalseProof(error.to_string()))?;
        Ok(epochs.clone())
    }

    /// Refuses a block from before the latest known handover. Those who left can seal another one at that height, with any stamp.
    pub(crate) fn check_term(&self, height: Height) -> Result<(), FalseProof> {
        let first = self.learn(&[])?.latest().committee.first_height();
        if height.saturating_add(1) < first {
            return Err(FalseProof(format!(
                "block {height} is from before the validators' handover at {first}, so it cannot be told from a forgery"
            )));
        }
        Ok(())
    }

    /// Succeeds only if `result` is the answer to `query` at the finalized block `height`. The caller
    /// must still see that this is the query that it asked, and that the block is recent enough.
    pub fn check(&self, proven: &ProvenAnswer) -> Result<(), FalseProof> {
        let ProvenAnswer { height, result, query, header, seal, proof, handovers } = proven;
        self.check_term(*height)?;
        if *height != header.height || !self.learn(handovers)?.verify(header, seal) {
            let chain_id = self.genesis.chain_id();
            return Err(FalseProof(format!("the validators of {chain_id} did not seal this block {height}")));
        }
        let answer = check_query(&self.runtimes, &self.genesis, header, query, proof).map_err(FalseProof)?;
        if !same_json(&answer, result.get()) {
            return Err(FalseProof(format!("the proof shows another result: {answer}")));
        }
        Ok(())
    }

    /// The compiled modules of the proofs that it has checked.
    pub fn runtimes(&self) -> &Runtimes {
        &self.runtimes
    }
}
