//! The evidence that one term of consensus has ended, and of who decides the next.

use crate::{Epochs, Error, Result, Sealed, SignedRecovery, Term};
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_engine::epoch_key;
use stepwise_state::{Proof, Range, empty_root, ledger_root};
use stepwise_types::{Epoch, Hash, Header, encode};

/// Begins a term. Variants are only ever appended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Handover {
    /// The validators of one epoch name those of the next.
    Epoch {
        /// The new epoch's number.
        number: u64,
        /// The old epoch's last block.
        last: Sealed,
        /// Shows the new epoch's record in that block's state.
        proof: Proof,
        /// The [halves](stepwise_state::ledger_halves) of that block's ledger root.
        ledger: [Hash; 2],
    },
    /// The operators let a stopped chain go on.
    Recovery(SignedRecovery),
}

impl Handover {
    /// The term that it claims to begin.
    pub fn term(&self) -> Term {
        match self {
            Self::Epoch { number, .. } => Term { epoch: *number, recoveries: 0 },
            Self::Recovery(SignedRecovery { recovery, .. }) => {
                Term { epoch: recovery.epoch, recoveries: recovery.number }
            }
        }
    }

    /// The last block before that term.
    pub fn last(&self) -> &Header {
        match self {
            Self::Epoch { last, .. } => &last.header,
            Self::Recovery(signed) => &signed.recovery.last,
        }
    }

    /// The recovery, if it is one.
    pub fn recovery(&self) -> Option<&SignedRecovery> {
        match self {
            Self::Epoch { .. } => None,
            Self::Recovery(signed) => Some(signed),
        }
    }

    /// Names the term that it begins, whoever signed it. The first term's name is the chain id.
    pub fn checkpoint(&self) -> Hash {
        let (Term { epoch, recoveries }, recovery) =
            (self.term(), self.recovery().map(|it| it.recovery.hash()));
        Hash::of_parts(&[b"stepwise-term-v1", &encode(&(epoch, recoveries, self.last().hash(), recovery))])
    }

    /// Whether both decide the same, whoever signed each.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let [ours, theirs] =
            [self, other].map(|it| (it.last(), it.recovery().map(|signed| &signed.recovery)));
        ours == theirs
    }
}

impl Epochs {
    /// The [checkpoint](Handover::checkpoint) of the latest term.
    pub fn checkpoint(&self, chain_id: Hash) -> Hash {
        self.latest().handover.as_ref().map_or(chain_id, Handover::checkpoint)
    }

    /// Refuses terms that do not lead through the one of a checkpoint. Keys that had left by then cannot forge any that do.
    pub fn require(&self, chain_id: Hash, checkpoint: Option<Hash>) -> Result<()> {
        match checkpoint {
            Some(wanted) if wanted != chain_id && self.handovers().all(|it| it.checkpoint() != wanted) => {
                Err(Error(format!(
                    "this history does not reach the checkpoint {wanted}. It is older, or was given up, or former validators have forged it"
                )))
            }
            _ => Ok(()),
        }
    }
}

/// The epoch with this number, if `proof` shows that it begins right after `last`.
pub(super) fn proven_epoch(number: u64, last: &Header, proof: &Proof, ledger: &[Hash; 2]) -> Result<Epoch> {
    if ledger_root(&ledger[0], &ledger[1]) != last.ledger_root {
        return Err(Error(format!("a handover's roots are not those of block {}", last.height)));
    }
    let roots = Range::ALL.map(|range| if range == Range::System { last.system_root } else { empty_root() });
    let tree = proof.clone().open(roots);
    let record = tree.and_then(|tree| tree.get(Range::System, &epoch_key(number))).ok().flatten();
    let epoch = record.and_then(|bytes| borsh::from_slice::<Epoch>(&bytes).ok());
    let follows =
        |epoch: &Epoch| epoch.number == number && epoch.first_height.checked_sub(1) == Some(last.height);
    epoch
        .filter(follows)
        .ok_or_else(|| Error(format!("nothing shows that epoch {number} follows block {}", last.height)))
}
