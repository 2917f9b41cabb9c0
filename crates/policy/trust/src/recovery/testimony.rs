//! What nodes say of the end of a stopped chain, and what follows from that. No clock, disk or socket.
//!
//! A final block had a quorum's votes to finalize it, so one of any f + 1 intact records has such a vote, and every
//! block that had a vote in a later view descends from it. The branch of the highest vote therefore has every final
//! block. A recovery that keeps that branch stands in for the vote, with the vote's view, until its own term has votes.
//! That holds within one epoch. If the branch ends it, only the next roster's records can rule out later blocks.
//! Views are those of [`crate::Committee::chain_view`], so they compare across terms.

use super::{Basis, Heard, Occasion, Recovery, RecoveryFile, SignedRecovery, blocks_in_hex};
use crate::{Cut, Error};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};
use stepwise_types::{Block, Hash, Header, Height, PublicKey, encode, faults, quorum};

/// What one node knows of the end of a stopped chain. A node of 0.5.0 leaves out the fields that have a default.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// The chain.
    pub chain_id: Hash,
    /// The node's identity, if it is a validator of the present term.
    pub identity: Option<PublicKey>,
    /// A random name for this run of its process. No copy of a home has it.
    #[serde(default)]
    pub run: Option<Hash>,
    /// The epoch of the block after `last`.
    pub epoch: u64,
    /// That epoch's recoveries so far.
    pub recoveries: u8,
    /// The hash of the latest of them.
    #[serde(default)]
    pub recovery: Option<Hash>,
    /// The node's term, as [`crate::Committee::id`] names it.
    #[serde(default)]
    pub term: Option<Hash>,
    /// Where the recoveries that it has taken may have given up blocks, oldest first.
    #[serde(default)]
    pub cuts: Vec<Cut>,
    /// How many validators the epoch has.
    pub validators: u32,
    /// Its operators.
    pub operators: Vec<PublicKey>,
    /// The change of roster that is pending at `last`.
    #[serde(default)]
    pub next_roster: Option<NextRoster>,
    /// The fewest blocks from a motion to the change of roster that it decides.
    #[serde(default)]
    pub notice_blocks: u64,
    /// The last final block that the node holds.
    pub last: Header,
    /// Its clock, when this run first testified to that block. So later drafts from the same processes are alike.
    #[serde(default)]
    pub asked_ms: u64,
    /// Whether it finds that the chain has stopped.
    pub is_stopped: bool,
    /// The highest height that it knows to be final.
    pub known_height: Height,
    /// Whether it knows that its epoch has ended. It then takes only blocks that lead to that end, or to a signed loss.
    #[serde(default)]
    pub knows_later_epoch: bool,
    /// Whether its consensus storage may show a still later final block: it is unread, or has a certificate for one.
    pub may_know_more: bool,
    /// Whether consensus has failed in this run, and too seldom yet for the node to testify from its record alone.
    #[serde(default)]
    pub is_failing: bool,
    /// Whether `blocks` has every block above `last` that may be final by its votes, or that a recovery keeps.
    pub is_intact: bool,
    /// Whether its birthmarks are those of 0.5.0, which gave them to backups too. It is then not intact.
    #[serde(default)]
    pub is_inherited: bool,
    /// The highest view that it has voted to finalize, or that a recovery keeps.
    pub view: u64,
    /// The highest view that a certificate shows it to be final.
    #[serde(default)]
    pub final_view: u64,
    /// `last` and `blocks` have every block that became final in this view or an earlier one.
    #[serde(default)]
    pub held_view: u64,
    /// The branch above `last` that may be final, oldest first.
    #[serde(with = "blocks_in_hex")]
    pub blocks: Vec<Arc<Block>>,
}

/// The validators of an epoch that has been authorized.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextRoster {
    /// The first height that they seal.
    pub first_height: Height,
    /// Their identities.
    pub validators: Vec<PublicKey>,
}

/// Why a node cannot take a recovery.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    /// The draft no longer holds, or never did, so no node should take it.
    #[error("{0}. Draft again if the chain is still stopped, and name this node")]
    Ahead(String),
    /// It may take the recovery later, from its peers.
    #[error("it has yet to get block {0}, and then learns of the recovery from its peers")]
    Behind(Height),
    /// It cannot tell whether its key has voted since the draft.
    #[error(
        "its vote record is not intact, and the draft did not hear this run of it, so it cannot tell whether the \
         chain went on since. It follows once the others seal a block. If they need it, draft again"
    )]
    Unheard,
    /// It does not vote.
    #[error("it is no validator, and follows once the validators seal a block")]
    NoValidator,
}

impl Testimony {
    fn highest_view(&self) -> u64 {
        self.view.max(self.final_view)
    }

    /// Whether its last block is on the branch of `other`, as far as their recoveries show.
    fn is_on_branch_of(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|it| Cut::last_below(&it.cuts, self.last.height));
        self.term.is_none() || other.term.is_none() || ours == theirs
    }

    /// Why the next epoch may have final blocks, if the chain has `blocks` above `height`. An `intact` validator has
    /// cast no vote in that epoch, so more than f of its members rule that out.
    fn doubt_of_next_epoch(
        &self,
        height: Height,
        blocks: &[Arc<Block>],
        intact: &BTreeSet<PublicKey>,
    ) -> Option<String> {
        let next = height.saturating_add(blocks.len() as u64 + 1);
        let with_motions = blocks.iter().find(|block| !block.body.governance.is_empty());
        let unseen = (self.last.height < height).then(|| self.last.height + 1);
        if let Some(decided) = unseen.or(with_motions.map(|block| block.header.height))
            && decided.saturating_add(self.notice_blocks) <= next
        {
            return Some(format!("block {decided} or a later one may have decided a change of validators"));
        }
        let NextRoster { first_height, validators } =
            self.next_roster.as_ref().filter(|roster| roster.first_height <= next)?;
        let count = validators.iter().filter(|identity| intact.contains(identity)).count();
        let needed = faults(validators.len()) + 1;
        (count < needed).then(|| {
            format!(
                "other validators take over at block {first_height}. {count} of them have intact vote records, \
                 and it takes {needed} to rule out blocks of theirs"
            )
        })
    }

    /// Whether only this recovery can show the node which blocks to fetch, so that it can then take it.
    pub fn must_be_led_by(&self, recovery: &Recovery, basis: &Basis) -> bool {
        self.knows_later_epoch
            && recovery.begins_branch()
            && self.run.is_some_and(|run| basis.names(&run))
            && matches!(self.weigh(recovery, basis), Err(Objection::Behind(_)))
    }

    /// Whether it knows of a final block that the recovery neither keeps nor gives up.
    pub fn is_past(&self, recovery: &Recovery, basis: &Basis) -> bool {
        let given_up = if recovery.may_lose_payments { basis.known_height } else { 0 };
        self.last.height > recovery.end() || self.known_height > recovery.end().max(given_up)
    }

    /// Whether the node may leave its term for the one that `recovery` begins.
    ///
    /// A final block that the recovery lacks had a quorum's votes, and the new term needs a quorum too. So more than
    /// f of those that are needed have such a vote, and object here unless the operators knew it when they signed.
    pub fn weigh(&self, recovery: &Recovery, basis: &Basis) -> Result<(), Objection> {
        let (end, height) = (recovery.end(), self.last.height);
        let ahead = |reason| Err(Objection::Ahead(reason));
        if self.is_past(recovery, basis) {
            return ahead(format!("block {} is final, and the recovery ends at {end}", self.known_height));
        }
        if !recovery.allows(&self.last) {
            return ahead(format!("it holds another block {height} than the recovery"));
        }
        let heard = basis.heard.iter().find(|heard| Some(heard.identity) == self.identity);
        let is_known = self.highest_view() <= basis.view.max(heard.map_or(0, |heard| heard.view));
        let is_kept = self.highest_view() <= self.held_view
            && self.blocks.iter().all(|block| recovery.allows(&block.header));
        if !is_known && !is_kept {
            return ahead(
                "it has a vote for a block that the recovery lacks, and that may be final".to_owned(),
            );
        }
        if self.identity.is_none() {
            return Err(Objection::NoValidator);
        }
        if height < recovery.last.height {
            return Err(Objection::Behind(recovery.last.height));
        }
        let is_named = self.run.is_some_and(|run| basis.names(&run));
        if is_named || self.is_intact { Ok(()) } else { Err(Objection::Unheard) }
    }
}

/// The heights at stake when a chain goes on without proof that nothing is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss {
    /// The last block that is sure to stay.
    pub end: Height,
    /// How many blocks are kept after it. They had a vote, but others may have become final in their place.
    pub kept: u64,
    /// The highest height that is known to be final.
    pub known_height: Height,
}

impl Loss {
    /// Whether a block that is known to be final is given up.
    pub fn is_certain(&self) -> bool {
        self.known_height > self.end.saturating_add(self.kept)
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (first, known) = (self.end.saturating_add(1), self.known_height);
        match self.kept {
            _ if !self.is_certain() => write!(f, "payments may be lost from block {first} on"),
            0 => write!(f, "blocks {first} to {known} are lost, and later payments may be lost too"),
            kept => {
                write!(
                    f,
                    "blocks {} to {known} are lost, and payments may be lost from block {first} on",
                    first + kept
                )
            }
        }
    }
}

/// Where the chain ended, by the words of several nodes.
pub struct Ending<'a> {
    /// The node that is furthest on. It has checked the seal of its last block.
    pub highest: &'a Testimony,
    /// The later blocks that may be final.
    pub blocks: Vec<Arc<Block>>,
    /// The highest height that is known to be final.
    pub known_height: Height,
    /// Why a still later block may be final. With none, that is ruled out.
    pub doubts: Vec<String>,
    /// As in [`Basis::view`].
    view: u64,
    /// The epoch's validators that testified.
    validators: BTreeMap<PublicKey, &'a Testimony>,
}

impl<'a> Ending<'a> {
    /// Fails if the nodes contradict each other.
    pub fn of(testimonies: &'a [Testimony]) -> Result<Self, Error> {
        let highest = testimonies.iter().max_by_key(|it| (it.last.height, it.recoveries));
        let highest = highest.ok_or_else(|| Error("no node has a state".to_owned()))?;
        let Testimony { chain_id, epoch, last, .. } = highest;
        let height = last.height;
        if testimonies
            .iter()
            .any(|it| it.chain_id != *chain_id || it.last.height == height && it.last != *last)
        {
            return Err(Error(format!("the nodes hold different chains at height {height}")));
        }
        let informed = testimonies.iter().filter(|it| it.term.is_some()).max_by_key(|it| it.last.height);
        if let Some(furthest) = informed
            && let Some(other) = testimonies.iter().find(|it| !it.is_on_branch_of(furthest))
        {
            return Err(Error(format!(
                "the nodes that hold blocks {} and {} are on different branches, and a recovery gave up one of \
                 those. Leave out its old homes",
                other.last.height, furthest.last.height
            )));
        }
        let of_epoch = || testimonies.iter().filter(|it| it.epoch == *epoch);
        let validators: BTreeMap<_, _> = of_epoch().filter_map(|it| Some((it.identity?, it))).collect();
        let branches = of_epoch().filter_map(|it| {
            let first = it.blocks.iter().position(|block| block.header.parent == last.hash())?;
            Some((if it.run.is_some() { it.held_view } else { it.view }, &it.blocks[first..]))
        });
        let branch = branches.max_by_key(|(view, blocks)| (*view, blocks.len()));
        let blocks = branch.map_or(Vec::new(), |(_, blocks)| blocks.to_vec());
        let view = of_epoch().map(|it| it.held_view).max().unwrap_or(0);
        let known_height = testimonies.iter().map(|it| it.known_height).fold(height, Height::max);

        let mut doubts = Vec::new();
        if known_height > height.saturating_add(blocks.len() as u64) {
            doubts.push(format!("block {known_height} is final, but these nodes hold only {height}"));
        } else if testimonies.iter().any(|it| it.final_view > view) {
            doubts.push(
                "a validator has the certificate of a later final block, and none has the block".to_owned(),
            );
        }
        let intact = validators.iter().filter(|(_, it)| it.is_intact && it.run.is_some());
        let intact = BTreeSet::from_iter(intact.map(|(identity, _)| *identity));
        let (count, needed) = (intact.len(), faults(highest.validators as usize) + 1);
        if count < needed {
            doubts.push(format!(
                "{count} vote records are intact, and it takes {needed} to rule out later blocks"
            ));
        }
        let inherited = validators.values().filter(|it| it.is_inherited).count();
        if count < needed && inherited > 0 {
            doubts.push(format!(
                "{inherited} homes last voted under 0.5.0, which took backups for originals. Stop each one that was \
                 never put back, and run `stepwise node vouch` on it"
            ));
        }
        let witness = of_epoch().filter(|it| it.run.is_some()).max_by_key(|it| it.last.height);
        doubts.extend(witness.and_then(|it| it.doubt_of_next_epoch(height, &blocks, &intact)));
        if of_epoch().any(|it| it.last.height == height && it.cuts.iter().any(|cut| cut.end >= height)) {
            doubts.push("an earlier recovery could not rule out later blocks".to_owned());
        }
        Ok(Self { highest, blocks, known_height, doubts, view, validators })
    }

    /// What to do in place of accepting a loss, if the doubts may clear up by themselves.
    pub fn advice(&self) -> Option<&'static str> {
        (!self.doubts.is_empty() && self.validators.values().any(|it| it.is_failing)).then_some(
            "Consensus is failing on some validators, whose vote records count only from its third failure. Wait \
             until they log that it keeps failing, or mend the fault that they name, and then try again",
        )
    }

    /// The recovery that it calls for, once a quorum of validators holds the last final block, or needs a loss's word
    /// to fetch it.
    pub fn draft(&self) -> Result<RecoveryFile, Error> {
        let Testimony { chain_id, epoch, recoveries, validators, operators, last, .. } = self.highest;
        let is_ready = |it: &Testimony| it.last == *last || it.knows_later_epoch && !self.doubts.is_empty();
        let level = Vec::from_iter(self.validators.iter().filter(|(_, it)| is_ready(it)));
        if level.len() < quorum(*validators as usize) {
            let (count, height, needed) = (level.len(), last.height, quorum(*validators as usize));
            return Err(Error(format!(
                "{count} validators hold the last final block, {height}, and {needed} must. If the others cannot \
                 fetch it, restore a snapshot of it into their homes"
            )));
        }
        if let Some((identity, _)) = level.iter().find(|(_, it)| !it.is_stopped) {
            return Err(Error(format!("validator {identity} does not find that the chain has stopped")));
        }
        let heard = self.validators.iter().map(|(&identity, it)| {
            let run = it.run.ok_or_else(|| Error(format!("validator {identity} must run 0.6.0 or later")))?;
            Ok(Heard { identity, run, view: it.highest_view(), is_intact: it.is_intact })
        });
        let basis = Basis {
            view: self.view,
            known_height: self.known_height,
            heard: heard.collect::<Result<_, _>>()?,
            approvals: Vec::new(),
        };
        let runs = encode(&Vec::from_iter(basis.heard.iter().map(|heard| heard.run)));
        let holders = level.iter().filter(|(_, it)| it.last == *last);
        let follows = BTreeSet::from_iter(holders.filter_map(|(_, it)| it.term));
        let time_ms = self.validators.values().map(|it| it.asked_ms).max().unwrap_or(0);
        let recovery = Recovery {
            chain_id: *chain_id,
            epoch: *epoch,
            number: recoveries
                .checked_add(1)
                .ok_or_else(|| Error("the epoch has had too many recoveries".to_owned()))?,
            last: last.clone(),
            kept: self.blocks.iter().map(|block| block.header.hash()).collect(),
            may_lose_payments: !self.doubts.is_empty(),
            occasion: Some(Occasion {
                runs: Hash::of(&runs),
                follows: follows.into_iter().collect(),
                time_ms,
                is_bound: false,
            }),
        };
        Ok(RecoveryFile {
            signed: SignedRecovery { recovery, approvals: Vec::new() },
            operators: operators.clone(),
            basis: Some(basis),
            blocks: self.blocks.clone(),
        })
    }
}
