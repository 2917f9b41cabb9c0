//! The operators' word that a stopped chain goes on from a certain block.

use crate::Error;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use stepwise_types::{Block, Hash, Header, Height, PublicKey, SecretKey, Signature, encode, faults, quorum};

/// Ends a term of consensus whose vote records are lost. The same validators begin a new one, in which
/// nothing that they signed before counts. No state changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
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
}

impl Recovery {
    /// What operators sign.
    pub fn hash(&self) -> Hash {
        Hash::of_parts(&[b"stepwise-recovery-v1", &encode(self)])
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
        self.approvals.retain(|(key, _)| *key != operator.public());
        self.approvals.push((operator.public(), operator.sign(&self.recovery.hash().0)));
    }

    /// How many more of these operators must sign it.
    pub fn missing(&self, operators: &[PublicKey]) -> usize {
        let hash = self.recovery.hash();
        let has_signed = |operator: &&PublicKey| {
            let approval = self.approvals.iter().find(|(key, _)| key == *operator);
            approval.is_some_and(|(key, signature)| key.signed(&hash.0, signature))
        };
        quorum(operators.len()).saturating_sub(operators.iter().filter(has_signed).count())
    }
}

/// What one node knows of the end of a stopped chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// The chain.
    pub chain_id: Hash,
    /// The node's identity, if it is a validator of the present term.
    pub identity: Option<PublicKey>,
    /// The epoch of the block after `last`.
    pub epoch: u64,
    /// That epoch's recoveries so far.
    pub recoveries: u8,
    /// How many validators it has.
    pub validators: usize,
    /// Its operators.
    pub operators: Vec<PublicKey>,
    /// The last final block that the node holds.
    pub last: Header,
    /// Whether it finds that the chain has stopped.
    pub is_stopped: bool,
    /// The highest height that it knows to be final.
    pub known_height: Height,
    /// Whether its consensus storage may show a still later final block: it is unread, or has a certificate for one.
    pub may_know_more: bool,
    /// Whether its vote record holds every vote that it cast above `last`.
    pub is_intact: bool,
    /// The highest view in which it voted to finalize a block.
    pub view: u64,
    /// That block and its ancestors above `last`, oldest first.
    #[serde(with = "blocks_in_hex")]
    pub blocks: Vec<Block>,
}

/// A recovery as operators pass it round, and then give it to the nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoveryFile {
    /// The terms and the signatures.
    pub signed: SignedRecovery,
    /// Who may sign, as the nodes said. Each node checks that by itself.
    pub operators: Vec<PublicKey>,
    /// The blocks that it keeps.
    #[serde(with = "blocks_in_hex")]
    pub blocks: Vec<Block>,
}

impl RecoveryFile {
    /// Drafts the recovery that these nodes' words call for, once a quorum of validators holds the last final block.
    /// Each has checked that block's seal.
    pub fn draft(testimonies: &[Testimony]) -> Result<Self, Error> {
        let highest = testimonies.iter().max_by_key(|it| (it.last.height, it.recoveries));
        let Testimony { chain_id, epoch, recoveries, validators, operators, last, .. } =
            highest.ok_or_else(|| Error("no node has a state".to_owned()))?.clone();
        let height = last.height;
        if testimonies.iter().any(|it| it.chain_id != chain_id || it.last.height == height && it.last != last)
        {
            return Err(Error(format!("the nodes hold different chains at height {height}")));
        }
        if let Some(known) =
            testimonies.iter().map(|it| it.known_height).max().filter(|known| *known > height)
        {
            return Err(Error(format!("block {known} is final, but these nodes hold only {height}")));
        }
        let level = testimonies.iter().filter(|it| it.last == last && it.recoveries == recoveries);
        let level: BTreeMap<_, _> = level.filter_map(|it| Some((it.identity?, it))).collect();
        if level.len() < quorum(validators) {
            let (count, needed) = (level.len(), quorum(validators));
            return Err(Error(format!(
                "{count} validators hold the last final block, {height}, and {needed} must"
            )));
        }
        if let Some(identity) = level.iter().find_map(|(identity, it)| (!it.is_stopped).then_some(identity)) {
            return Err(Error(format!("validator {identity} does not find that the chain has stopped")));
        }
        let branches =
            level.values().filter(|it| it.blocks.first().is_some_and(|it| it.header.parent == last.hash()));
        let blocks = branches.max_by_key(|it| it.view).map_or(Vec::new(), |it| it.blocks.clone());
        let recovery = Recovery {
            chain_id,
            epoch,
            number: recoveries
                .checked_add(1)
                .ok_or_else(|| Error("the epoch has had too many recoveries".to_owned()))?,
            kept: blocks.iter().map(|block| block.header.hash()).collect(),
            may_lose_payments: level.values().filter(|it| it.is_intact).count() <= faults(validators),
            last,
        };
        Ok(Self { signed: SignedRecovery { recovery, approvals: Vec::new() }, operators, blocks })
    }
}

mod blocks_in_hex {
    use serde::{Deserializer, Serializer, de::Error};
    use stepwise_types::{Block, encode};

    pub fn serialize<S: Serializer>(blocks: &[Block], serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(encode(&blocks), serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Block>, D::Error> {
        borsh::from_slice(&hex::deserialize::<_, Vec<u8>>(deserializer)?).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block(parent: &Header, time_ms: u64) -> Block {
        let header = Header { height: parent.height + 1, parent: parent.hash(), time_ms, ..parent.clone() };
        Block { header, body: Default::default() }
    }

    /// Five of seven validators, of which the first three are intact.
    fn testimonies() -> Vec<Testimony> {
        let last: Header = BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        let testimony = |index| Testimony {
            chain_id: Hash::default(),
            identity: Some(PublicKey([index; 32])),
            epoch: 0,
            recoveries: 0,
            validators: 7,
            operators: Vec::new(),
            last: last.clone(),
            is_stopped: true,
            known_height: 0,
            may_know_more: false,
            is_intact: index < 3,
            view: 0,
            blocks: Vec::new(),
        };
        (0..5).map(testimony).collect()
    }

    #[test]
    fn a_draft_keeps_the_branch_of_the_highest_vote_and_says_when_payments_may_be_lost() {
        let mut words = testimonies();
        let [earlier, later] = [1, 2].map(|time_ms| block(&words[0].last, time_ms));
        (words[0].view, words[0].blocks) = (8, vec![earlier.clone(), block(&earlier.header, 3)]);
        (words[1].view, words[1].blocks) = (9, vec![later.clone()]);
        let recovery = RecoveryFile::draft(&words).unwrap().signed.recovery;
        assert_eq!((recovery.kept, recovery.may_lose_payments), (vec![later.header.hash()], false));
        words[2].is_intact = false;
        words.push(words[1].clone());
        assert!(RecoveryFile::draft(&words).unwrap().signed.recovery.may_lose_payments);
    }

    #[test]
    fn no_draft_falls_below_a_final_block_or_lacks_a_quorum() {
        let refusal = |spoil: fn(&mut Testimony)| {
            let mut words = testimonies();
            spoil(&mut words[4]);
            RecoveryFile::draft(&words).unwrap_err().to_string()
        };
        assert!(refusal(|it| it.known_height = 1).contains("block 1 is final"));
        assert!(refusal(|it| it.last.height = 1).starts_with("1 validators hold"));
        assert!(refusal(|it| it.identity = None).starts_with("4 validators hold"));
        assert!(refusal(|it| it.is_stopped = false).ends_with("has stopped"));
        assert!(refusal(|it| it.last.weight = 1).contains("different chains"));
    }
}
