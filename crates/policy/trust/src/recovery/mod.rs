//! The operators' word that a stopped chain goes on from a certain block.

mod ending;
mod survivors;
mod testimony;
mod verdict;

pub use ending::Ending;
pub use survivors::{Succession, Survivor};
pub use testimony::{NextRoster, Objection, Testimony};
pub use verdict::{Assurance, Loss, Verdict};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, io, sync::Arc};
use stepwise_types::{Block, Hash, Header, Height, PublicKey, SecretKey, Signature, Signing, encode, quorum};

/// Ends a term of consensus whose vote records are lost. The same validators begin a new one, in which
/// nothing that they signed before counts. No state changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recovery {
    /// The chain.
    pub chain_id: Hash,
    /// The epoch of the block after `last`.
    pub epoch: u64,
    /// Counts that epoch's recoveries, from 1.
    pub number: u8,
    /// The highest block that is known to be final.
    pub last: Header,
    /// The hashes of the headers that must follow it, since those blocks may have been final too.
    pub kept: Vec<Hash>,
    /// Too few vote records were left to rule out that still later blocks were final.
    pub may_lose_payments: bool,
    /// A recovery of 0.5.0 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub occasion: Option<Occasion>,
}

/// What tells a recovery from any other. After a loss, heights and the numbers of terms are used again, while old
/// homes still hold the seals and recoveries of the branch that was given up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Occasion {
    /// The hash of the names of the processes that testified. It is new whenever homes are put back.
    pub runs: Hash,
    /// The terms that it may follow, each as [`crate::Committee::id`] names it. There are several if validators took
    /// different drafts.
    pub follows: Vec<Hash>,
    /// The latest of the validators' clocks, if 0.6.0 drafted it, and otherwise zero.
    pub time_ms: u64,
    /// Whether every later transaction, approval and report of readiness must name the recovery, under any protocol.
    /// Every loss since 0.7.0 has it. Earlier releases cannot read it, so no voter on such a branch lacks the rule.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_bound: bool,
}

/// The bits of the byte after `kept`. In 0.5.0 it held only the first, and in 0.6.0 the first two.
const MAY_LOSE: u8 = 1;
const HAS_OCCASION: u8 = 2;
const IS_BOUND: u8 = 4;

impl BorshSerialize for Recovery {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { chain_id, epoch, number, last, kept, may_lose_payments, occasion } = self;
        let flags = u8::from(*may_lose_payments) * MAY_LOSE
            + u8::from(occasion.is_some()) * HAS_OCCASION
            + u8::from(self.is_bound()) * IS_BOUND;
        BorshSerialize::serialize(&(chain_id, epoch, number, last, kept, flags), writer)?;
        occasion.iter().try_for_each(|occasion| BorshSerialize::serialize(occasion, writer))
    }
}

impl BorshDeserialize for Recovery {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (chain_id, epoch, number, last, kept, flags): (_, _, _, _, _, u8) =
            BorshDeserialize::deserialize_reader(reader)?;
        if flags > MAY_LOSE + HAS_OCCASION + IS_BOUND || flags & (HAS_OCCASION | IS_BOUND) == IS_BOUND {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a recovery of an unknown format"));
        }
        let occasion =
            (flags & HAS_OCCASION > 0).then(|| Occasion::deserialize_reader(reader)).transpose()?;
        let occasion = occasion.map(|it| Occasion { is_bound: flags & IS_BOUND > 0, ..it });
        Ok(Self { chain_id, epoch, number, last, kept, may_lose_payments: flags & MAY_LOSE > 0, occasion })
    }
}

impl Recovery {
    /// What operators sign.
    pub fn hash(&self) -> Hash {
        Hash::of_parts(&[b"stepwise-recovery-v1", &encode(self)])
    }

    /// The height of the last block that it keeps.
    pub fn end(&self) -> Height {
        self.last.height.saturating_add(self.kept.len() as u64)
    }

    /// Whether it begins a branch, whose later epochs all sign under its hash.
    pub fn begins_branch(&self) -> bool {
        self.may_lose_payments && self.occasion.is_some()
    }

    /// Whether the operators accepted that an earlier final block at this height may be lost.
    pub fn gives_up(&self, height: Height) -> bool {
        self.may_lose_payments && self.last.height < height
    }

    /// See [`Occasion::is_bound`].
    pub fn is_bound(&self) -> bool {
        self.occasion.as_ref().is_some_and(|occasion| occasion.is_bound)
    }

    /// Whether it names this term as one that it may follow.
    pub fn follows(&self, term: &Hash) -> bool {
        self.occasion.as_ref().is_some_and(|occasion| occasion.follows.contains(term))
    }

    /// Whether the chain that it goes on with may have this block. It names none below `last`.
    pub fn allows(&self, header: &Header) -> bool {
        match header.height.checked_sub(self.last.height) {
            None => true,
            Some(0) => *header == self.last,
            Some(later) => self.kept.get(later as usize - 1) == Some(&header.hash()),
        }
    }

    /// Whether these are the blocks that it keeps.
    pub fn keeps(&self, blocks: &[Arc<Block>]) -> bool {
        let is_named = |(block, hash): (&Arc<Block>, &Hash)| {
            block.header.hash() == *hash && block.body.hash() == block.header.body_hash
        };
        blocks.len() == self.kept.len() && blocks.iter().zip(&self.kept).all(is_named)
    }
}

/// A recovery with the signatures that it has so far.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedRecovery {
    /// What is signed.
    pub recovery: Recovery,
    /// Operators, each with their signature of its hash.
    pub approvals: Vec<(PublicKey, Signature)>,
}

impl SignedRecovery {
    /// Adds an operator's signature.
    pub fn approve(&mut self, operator: &SecretKey) {
        let Ok(()) = approve(&mut self.approvals, &self.recovery.hash(), operator);
    }

    /// How many more of these operators must sign it.
    pub fn missing(&self, operators: &[PublicKey]) -> usize {
        missing(&self.approvals, &self.recovery.hash(), operators)
    }
}

fn approve<K: Signing>(
    approvals: &mut Vec<(PublicKey, Signature)>,
    hash: &Hash,
    operator: &K,
) -> Result<(), K::Error> {
    let signature = operator.try_sign(&hash.0)?;
    approvals.retain(|(key, _)| *key != operator.public());
    approvals.push((operator.public(), signature));
    Ok(())
}

fn missing(approvals: &[(PublicKey, Signature)], hash: &Hash, operators: &[PublicKey]) -> usize {
    let has_signed = |operator: &&PublicKey| {
        let approval = approvals.iter().find(|(key, _)| key == *operator);
        approval.is_some_and(|(key, signature)| key.signed(&hash.0, signature))
    };
    quorum(operators.len()).saturating_sub(operators.iter().filter(has_signed).count())
}

/// What the nodes had said when a recovery was drafted. By it a validator tells whether the draft still holds.
/// It counts only until the new term has sealed a block, so it is no part of the chain of trust.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Basis {
    /// The recovery has every block that became final in this view or an earlier one.
    pub view: u64,
    /// The highest height that was known to be final.
    pub known_height: Height,
    /// The validators that testified, in the order of their identities.
    pub heard: Vec<Heard>,
    /// Operators, each with their signature of [`Basis::hash`].
    pub approvals: Vec<(PublicKey, Signature)>,
}

/// A validator that testified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Heard {
    /// Its identity.
    pub identity: PublicKey,
    /// As in [`Testimony::run`].
    pub run: Hash,
    /// The highest view that it had voted to finalize, or knew to be final.
    pub view: u64,
    /// As in [`Testimony::is_intact`].
    pub is_intact: bool,
}

impl Basis {
    /// What operators sign besides the recovery's own hash.
    pub fn hash(&self, recovery: &Recovery) -> Hash {
        let facts = encode(&(self.view, self.known_height, &self.heard));
        Hash::of_parts(&[b"stepwise-recovery-basis-v1", &recovery.hash().0, &facts])
    }

    /// How many more of these operators must sign it as the basis of `recovery`.
    pub fn missing(&self, recovery: &Recovery, operators: &[PublicKey]) -> usize {
        missing(&self.approvals, &self.hash(recovery), operators)
    }

    /// Whether this very process testified.
    pub fn names(&self, run: &Hash) -> bool {
        self.heard.iter().any(|heard| heard.run == *run)
    }
}

/// A recovery as operators pass it round, and then give it to the nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoveryFile {
    /// The terms and the signatures.
    pub signed: SignedRecovery,
    /// Who may sign, as the nodes said. Each node checks that by itself.
    pub operators: Vec<PublicKey>,
    /// A draft of 0.5.0 has none, and no node takes that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub basis: Option<Basis>,
    /// How well the testimonies ruled out a loss. It informs those who sign, and binds no node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub assurance: Option<Assurance>,
    /// The blocks that it keeps.
    #[serde(with = "blocks_in_hex")]
    pub blocks: Vec<Arc<Block>>,
}

impl RecoveryFile {
    /// Its basis, or why it has none.
    pub fn basis(&self) -> Result<&Basis, crate::Error> {
        let reason =
            "0.5.0 drafted this recovery, so no node can tell whether it still holds: draft it again";
        self.basis.as_ref().ok_or_else(|| crate::Error(reason.to_owned()))
    }

    /// Adds an operator's signatures.
    pub fn approve(&mut self, operator: &SecretKey) {
        let Ok(()) = self.approve_with(operator);
    }

    /// The same with any kind of key.
    pub fn approve_with<K: Signing>(&mut self, operator: &K) -> Result<(), K::Error> {
        approve(&mut self.signed.approvals, &self.signed.recovery.hash(), operator)?;
        if let Some(basis) = &mut self.basis {
            let hash = basis.hash(&self.signed.recovery);
            approve(&mut basis.approvals, &hash, operator)?;
        }
        Ok(())
    }

    /// Takes the signatures of another copy, and says whether that is of the same draft.
    pub fn merge(&mut self, other: Self) -> bool {
        let (Some(ours), Some(theirs)) = (&mut self.basis, other.basis) else { return false };
        if ours.hash(&self.signed.recovery) != theirs.hash(&other.signed.recovery) {
            return false;
        }
        let lists =
            [(&mut ours.approvals, theirs.approvals), (&mut self.signed.approvals, other.signed.approvals)];
        for (ours, theirs) in lists {
            ours.extend(theirs);
            ours.sort();
            ours.dedup();
        }
        true
    }

    /// How many more operators must sign it.
    pub fn missing(&self) -> usize {
        let of_basis = self.basis.as_ref().map(|basis| basis.missing(&self.signed.recovery, &self.operators));
        self.signed.missing(&self.operators).max(of_basis.unwrap_or(0))
    }

    /// Whether the chain that it goes on with lacks final payments.
    pub fn verdict(&self) -> Verdict {
        let without_doubt = self.assurance.map_or(Verdict::Unproven(0), Assurance::verdict);
        self.loss().map_or(without_doubt, Verdict::Loss)
    }

    /// Says why it must not be sent to the nodes that gave these testimonies, if so. A validator that takes a recovery
    /// gives up its votes in the old term, so it must not be left alone in the new one.
    pub fn check_worth_sending(&self, testimonies: &[Testimony]) -> crate::Result<()> {
        let (recovery, basis) = (&self.signed.recovery, self.basis()?);
        let refuse = |reason: &str| Err(crate::Error(reason.to_owned()));
        if testimonies.iter().any(|word| matches!(word.foresee(recovery, basis), Err(Objection::Ahead(_)))) {
            return refuse("the draft no longer holds");
        }
        let willing = Vec::from_iter(testimonies.iter().filter(|word| word.foresee(recovery, basis).is_ok()));
        let Some(validators) = willing.iter().find(|it| it.last.is_some()).map(|it| it.validators as usize)
        else {
            return refuse("no validator that was named can take it");
        };
        let lost = basis.heard.iter().filter(|heard| !heard.is_intact).count();
        let (count, needed) =
            (BTreeSet::from_iter(willing.iter().map(|it| it.identity)).len(), quorum(validators));
        let has_begun = willing.iter().any(|word| word.recovery == Some(recovery.hash()));
        if validators.saturating_sub(lost) >= needed && !has_begun && count < needed {
            return refuse(&format!(
                "a quorum may still have its vote records, and have gone on. Name {needed} validators that can take \
                 it, not {count}"
            ));
        }
        let has_gone_on = willing.iter().any(|word| word.has_used(recovery, basis));
        let unheard =
            testimonies.iter().filter(|word| word.is_unheard(basis)).filter_map(|word| word.identity);
        let unable =
            BTreeSet::from_iter(unheard.filter(|key| willing.iter().all(|it| it.identity != Some(*key))))
                .len();
        if validators.saturating_sub(unable) < needed && !has_gone_on {
            return refuse(&format!(
                "it needs {needed} of the {validators} validators, and {unable} cannot take it because the draft did \
                 not hear them as they run now. Draft again, and name them"
            ));
        }
        Ok(())
    }

    /// What signing it gives up.
    pub fn loss(&self) -> Option<Loss> {
        let recovery = &self.signed.recovery;
        let known_height = self.basis.as_ref().map_or(0, |basis| basis.known_height);
        let (end, kept) = (recovery.last.height, recovery.kept.len() as u64);
        recovery.may_lose_payments.then_some(Loss { end, kept, known_height })
    }
}

mod blocks_in_hex {
    use serde::{Deserializer, Serializer, de::Error};
    use std::{fmt, sync::Arc};
    use stepwise_types::{Block, encode};

    /// Written a part at a time, since the whole can take hundreds of megabytes.
    struct Hex(Vec<u8>);

    impl fmt::Display for Hex {
        fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            self.0.chunks(1 << 16).try_for_each(|part| f.write_str(&hex::encode(part)))
        }
    }

    pub fn serialize<S: Serializer>(blocks: &[Arc<Block>], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&Hex(encode(&Vec::from_iter(blocks.iter().map(Arc::as_ref)))))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Arc<Block>>, D::Error> {
        let blocks: Vec<Block> =
            borsh::from_slice(&hex::deserialize::<_, Vec<u8>>(deserializer)?).map_err(D::Error::custom)?;
        Ok(blocks.into_iter().map(Arc::new).collect())
    }
}

#[cfg(test)]
mod tests;
