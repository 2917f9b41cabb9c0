//! Checking a proven read from the genesis document, trusting no node.

use crate::{Client, Error, Nodes};
use std::{
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use stepwise_chain::{Epochs, Peers, Source};
use stepwise_engine::{Runtimes, check_query, modules_of_proof};
use stepwise_host::Host;
use stepwise_types::{
    Genesis, Hash, Height,
    api::{Cause, Problem, ProofForm, ProvenAnswer, SignedAnswer},
    same_json,
};

/// How far a fresh block's stamp may be ahead of the reader's clock.
const MAX_AHEAD: Duration = Duration::from_secs(10);

/// It does not follow the block time, which may have changed since the genesis and which no proof shows.
const USUAL_AGE: Duration = Duration::from_secs(120);

/// Why a proven read must not be believed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct FalseProof(pub String);

/// Checks the proofs of one chain. It keeps the modules that it has compiled, and each change of validators
/// that it has seen: from then on the former ones prove nothing.
pub struct Verifier {
    genesis: Arc<Genesis>,
    epochs: Mutex<Epochs>,
    checkpoint: Option<Hash>,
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
        Self {
            epochs: epochs.into(),
            genesis: genesis.into(),
            checkpoint: None,
            runtimes: Runtimes::default(),
        }
    }

    /// The same, after a proof that was saved earlier. Validators that had been removed by then can prove nothing.
    pub fn since(genesis: Genesis, earlier: &ProvenAnswer) -> Option<Self> {
        let epochs = Epochs::new(&genesis).ok()?.extended_by_encoded(&earlier.handovers).ok()?;
        epochs.verify(&earlier.header, &earlier.seal).then(|| Self::knowing(genesis, epochs))
    }

    /// The same, for which validators that had been removed by this checkpoint can prove nothing.
    pub fn from_checkpoint(self, checkpoint: Option<Hash>) -> Self {
        Self { checkpoint, ..self }
    }

    /// The checkpoint of the validators after a block, as far as their handovers are known.
    pub fn checkpoint_at(&self, height: Height) -> Result<Hash, FalseProof> {
        Ok(self.learn(&[])?.reached_at(height).checkpoint(self.chain_id()))
    }

    /// The chain whose proofs it checks.
    pub fn chain_id(&self) -> Hash {
        self.genesis.chain_id()
    }

    /// Reads with a proof from a block that is at most `max_age` old, by default two minutes.
    /// `warn` hears of each node that is passed over for good.
    pub async fn read(
        &self,
        nodes: &Nodes,
        request: &str,
        min_height: Height,
        max_age: Option<Duration>,
        form: Option<ProofForm>,
        warn: impl Fn(&Error),
    ) -> anyhow::Result<ProvenAnswer> {
        // One honest node is then enough to show that a former set of validators has been removed.
        if nodes.clients().len() > 1 {
            let sources = nodes.clients().iter().map(|client| Arc::new(client.clone()) as Arc<dyn Source>);
            let peers = Peers::knowing(Host::current(), &self.genesis, self.learn(&[])?, sources.collect());
            peers.learn_terms().await?;
            self.learn(&peers.epochs().encoded())?;
        }
        let attempt = async |client: Client| {
            let proven = client.proof_as(request, min_height, form, None, self).await;
            proven.as_ref().err().filter(|error| error.rules_out_node()).inspect(|error| warn(error));
            let proven = proven?;
            check_age(proven.header.time_ms, SystemTime::now(), max_age)?;
            Ok(proven)
        };
        let mut proven = nodes.renewed().retry(attempt).await?;
        if self.check_enough(&proven).is_err() {
            proven = self.gather(&nodes.renewed(), request, proven.height).await?;
        }
        // It was checked with all the handovers that are known here.
        Ok(ProvenAnswer { handovers: self.learn(&[])?.encoded(), ..proven })
    }

    /// Checks the handovers of a proof and remembers them. It gives all that are known.
    pub fn learn(&self, handovers: &[u8]) -> Result<Epochs, FalseProof> {
        let mut epochs = self.epochs.lock().unwrap_or_else(PoisonError::into_inner);
        *epochs = extended(&epochs, handovers)?;
        Ok(epochs.clone())
    }

    /// The same without remembering them. A node that catches up adds handovers from after the proof's block, and
    /// those must not count against it halfway through its check. A forger would just leave them out.
    fn consider(&self, handovers: &[u8]) -> Result<Epochs, FalseProof> {
        extended(&self.learn(&[])?, handovers)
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
        self.check_enough(proven).and_then(|()| self.check_part(proven))
    }

    /// The modules that a compact proof needs, and that [`Self::runtimes`] has yet to compile.
    pub fn lacks(&self, proven: &ProvenAnswer) -> Result<Vec<Hash>, FalseProof> {
        if proven.proof.first() != Some(&(ProofForm::Compact as u8)) {
            return Ok(Vec::new());
        }
        self.check_seal(proven)?;
        let mut modules =
            modules_of_proof(&self.genesis, &proven.header, &proven.proof).map_err(FalseProof)?;
        modules.retain(|hash| self.runtimes.get(hash).is_none());
        Ok(modules)
    }

    /// Refuses a signed answer with too few signatures for one to be an honest validator's.
    pub(crate) fn check_enough(&self, proven: &ProvenAnswer) -> Result<(), FalseProof> {
        let Some(SignedAnswer { signatures, .. }) = SignedAnswer::from_proof(&proven.proof) else {
            return Ok(());
        };
        let needed = self.consider(&proven.handovers)?.after(proven.height).committee.faults() + 1;
        let lack =
            || FalseProof(format!("it has {} of the {needed} signatures that it needs", signatures.len()));
        (signatures.len() >= needed).then_some(()).ok_or_else(lack)
    }

    fn check_seal(&self, proven: &ProvenAnswer) -> Result<(), FalseProof> {
        let ProvenAnswer { height, header, seal, handovers, .. } = proven;
        self.check_term(*height)?;
        let epochs = self.consider(handovers)?;
        let reached = epochs.reached_at(*height).require(self.chain_id(), self.checkpoint);
        reached.map_err(|error| FalseProof(error.to_string()))?;
        if *height != header.height || !epochs.verify(header, seal) {
            let chain_id = self.genesis.chain_id();
            return Err(FalseProof(format!("the validators of {chain_id} did not seal this block {height}")));
        }
        Ok(())
    }

    /// All of [`Self::check`] but the number of signatures.
    pub(crate) fn check_part(&self, proven: &ProvenAnswer) -> Result<(), FalseProof> {
        let ProvenAnswer { height, result, query, header, proof, .. } = proven;
        self.check_seal(proven)?;
        let epochs = self.learn(&proven.handovers)?;
        let answer = match SignedAnswer::from_proof(proof) {
            None => check_query(&self.runtimes, &self.genesis, header, query, proof).map_err(FalseProof)?,
            Some(signed) => {
                // Those of the next block count, so validators that leave with this one prove nothing.
                if !signed.is_by(epochs.after(*height).committee.members(), &self.chain_id(), header, query) {
                    return Err(FalseProof(
                        "a signature on the answer is false, or is no validator's".to_owned(),
                    ));
                }
                signed.result
            }
        };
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

fn extended(epochs: &Epochs, handovers: &[u8]) -> Result<Epochs, FalseProof> {
    epochs.extended_by_encoded(handovers).map_err(|error| FalseProof(error.to_string()))
}

/// The time since a stamp, or else the time until it.
pub fn age(stamp_ms: u64, now: SystemTime) -> Result<Duration, Duration> {
    let (stamp, now) = (Duration::from_millis(stamp_ms), now.duration_since(UNIX_EPOCH).unwrap_or_default());
    now.checked_sub(stamp).ok_or_else(|| stamp - now)
}

fn check_age(stamp_ms: u64, now: SystemTime, max_age: Option<Duration>) -> Result<(), Problem> {
    let detail = match age(stamp_ms, now) {
        Ok(age) if age > max_age.unwrap_or(USUAL_AGE) => {
            format!("its block is {} s old by this clock; see --max-age", age.as_secs())
        }
        Err(ahead) if ahead > MAX_AHEAD => format!(
            "its block is stamped {} s in the future, so its age is unknown; check this clock and the validators'",
            ahead.as_secs()
        ),
        _ => return Ok(()),
    };
    Err(Problem::new(Cause::Stale, detail))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn by_default_a_proof_may_be_two_minutes_old() {
        let now = UNIX_EPOCH + Duration::from_secs(1000);
        assert_eq!([879_999, 880_000].map(|stamp_ms| check_age(stamp_ms, now, None).is_ok()), [false, true]);
    }

    #[test]
    fn a_future_stamp_is_not_fresh_however_old_a_block_may_be() {
        let (now, day) = (UNIX_EPOCH + Duration::from_secs(100_000), Duration::from_secs(86_400));
        let fresh = [0, 20_000, 100_010, 100_011, u64::MAX / 1000]
            .map(|stamp| check_age(stamp * 1000, now, Some(day)).is_ok());
        assert_eq!(fresh, [false, true, true, false, false]);
    }
}
