//! What one node says of the end of a stopped chain, and whether it may take a recovery.
//!
//! Views are those of [`crate::Committee::chain_view`], so they compare across terms.

use super::{Basis, Recovery, blocks_in_hex};
use crate::{Cut, Outline};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
use stepwise_types::{Block, Hash, Header, Height, PublicKey};

/// What one node knows of the end of a stopped chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// The chain.
    pub chain_id: Hash,
    /// The node's identity, if it is a validator of the present term.
    pub identity: Option<PublicKey>,
    /// A random name for this run of its process. No copy of a home has it.
    pub run: Hash,
    /// The epoch of the block after `last`, or else the latest that it knows.
    pub epoch: u64,
    /// That epoch's recoveries so far.
    pub recoveries: u8,
    /// The hash of the latest of them.
    pub recovery: Option<Hash>,
    /// The node's term, as [`crate::Committee::id`] names it.
    pub term: Hash,
    /// Where the recoveries that it has taken may have given up blocks, oldest first.
    pub cuts: Vec<Cut>,
    /// How many validators the epoch has.
    pub validators: u32,
    /// Its operators.
    pub operators: Vec<PublicKey>,
    /// The change of roster that is pending at `last`.
    pub next_roster: Option<NextRoster>,
    /// The fewest blocks from a motion to the change of roster that it decides.
    pub notice_blocks: u64,
    /// The last final block that the node holds. It has none if it can fetch no state until the chain is recovered.
    pub last: Option<Header>,
    /// If it has none, the epochs in which it is a validator.
    #[serde(default)]
    pub seats: Vec<u64>,
    /// Whether it finds that the chain has stopped.
    pub is_stopped: bool,
    /// The highest height that it knows to be final.
    pub known_height: Height,
    /// Whether it knows that its epoch has ended. It then takes only blocks that lead to that end, or to a signed loss.
    pub knows_later_epoch: bool,
    /// Whether its consensus storage may show a still later final block: it is unread, or has a certificate for one.
    pub may_know_more: bool,
    /// Whether consensus has failed in this run, and too seldom yet for the node to testify from its record alone.
    pub is_failing: bool,
    /// Whether `blocks` has every block above `last` that may be final by its votes, or that a recovery keeps.
    /// Only the mark in its witness can show that.
    pub is_intact: bool,
    /// Whether it may have got that mark from a recovery that has sealed no block. The record then says nothing of the
    /// blocks before that recovery. A node also sets it with [`Self::rests_on_word`], which a command of 0.9.0 does not read.
    #[serde(default)]
    pub is_renewed: bool,
    /// Whether that mark comes from an operator's word which too few validators have checked. The home may then be a backup.
    /// A node of 0.9.0 cannot tell, so it counts as such.
    #[serde(default = "may_be_so")]
    pub rests_on_word: bool,
    /// The join number of that mark, or zero if it has none. A node of 0.6.0 knows of no marks.
    pub join: Option<u32>,
    /// The highest join number that it knows of each validator.
    #[serde(default)]
    pub joins: BTreeMap<PublicKey, u32>,
    /// The highest view that it has voted to finalize, or that a recovery keeps.
    pub view: u64,
    /// The highest view that a certificate shows it to be final.
    pub final_view: u64,
    /// `last` and `blocks` have every block that became final in this view or an earlier one.
    pub held_view: u64,
    /// The branch above `last` that may be final, oldest first.
    #[serde(with = "blocks_in_hex")]
    pub blocks: Vec<Arc<Block>>,
}

fn may_be_so() -> bool {
    true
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
    pub(super) fn highest_view(&self) -> u64 {
        self.view.max(self.final_view)
    }

    /// The height of its last block.
    pub fn height(&self) -> Height {
        self.last.as_ref().map_or(0, |last| last.height)
    }

    /// Whether this is its last block.
    pub fn holds(&self, last: &Header) -> bool {
        self.last.as_ref() == Some(last)
    }

    pub(super) fn outline(&self) -> Outline {
        Outline::up_to(0).with(self.last.as_ref()).with_cuts(self.cuts.clone())
    }

    /// Whether it is in this epoch, or will be a validator there once it has a state.
    pub(super) fn speaks_of(&self, epoch: u64) -> bool {
        if self.last.is_some() { self.epoch == epoch } else { self.seats.contains(&epoch) }
    }

    /// Whether it shows that the key of `other` may have voted without that one's mark: the key has joined again since,
    /// or runs in this process too.
    pub(super) fn voids(&self, other: &Self) -> bool {
        other.identity.and_then(|identity| self.joins.get(&identity)).copied() > other.join
            || self.identity == other.identity && self.run != other.run
    }

    /// Whether only this recovery can show the node which blocks to fetch, so that it can then take it.
    pub fn must_be_led_by(&self, recovery: &Recovery, basis: &Basis) -> bool {
        self.knows_later_epoch
            && recovery.begins_branch()
            && basis.names(&self.run)
            && matches!(self.weigh(recovery, basis), Err(Objection::Behind(_)))
    }

    /// Whether it knows of a final block that the recovery neither keeps nor gives up.
    pub fn is_past(&self, recovery: &Recovery, basis: &Basis) -> bool {
        let given_up = if recovery.may_lose_payments { basis.known_height } else { 0 };
        self.height() > recovery.end() || self.known_height > recovery.end().max(given_up)
    }

    /// Whether the node may leave its term for the one that `recovery` begins.
    ///
    /// A final block that the recovery lacks had a quorum's votes, and the new term needs a quorum too. So more than
    /// f of those that are needed have such a vote, and object here unless the operators knew it when they signed.
    pub fn weigh(&self, recovery: &Recovery, basis: &Basis) -> Result<(), Objection> {
        let (end, height) = (recovery.end(), self.height());
        let ahead = |reason| Err(Objection::Ahead(reason));
        if self.is_past(recovery, basis) {
            return ahead(format!("block {} is final, and the recovery ends at {end}", self.known_height));
        }
        if !self.last.iter().all(|last| recovery.allows(last)) {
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
        if self.last.is_none() || height < recovery.last.height {
            return Err(Objection::Behind(recovery.last.height));
        }
        if self.is_unheard(basis) { Err(Objection::Unheard) } else { Ok(()) }
    }

    /// See [`Objection::Unheard`].
    pub(super) fn is_unheard(&self, basis: &Basis) -> bool {
        !basis.names(&self.run) && !self.is_intact
    }

    /// Whether the node has taken this recovery, and the chain has made blocks since.
    pub fn has_used(&self, recovery: &Recovery, basis: &Basis) -> bool {
        self.recovery == Some(recovery.hash()) && self.is_past(recovery, basis)
    }

    /// What the node will say when it is sent a recovery.
    pub fn foresee(&self, recovery: &Recovery, basis: &Basis) -> Result<(), Objection> {
        let is_past_term =
            self.last.is_some() && (self.epoch, self.recoveries) >= (recovery.epoch, recovery.number);
        match self.weigh(recovery, basis) {
            _ if self.has_used(recovery, basis) && self.is_stopped => Err(Objection::Ahead(format!(
                "this is an earlier recovery, and the chain has gone on to block {} since",
                self.known_height
            ))),
            _ if self.recovery == Some(recovery.hash()) => {
                self.identity.map(drop).ok_or(Objection::NoValidator)
            }
            _ if is_past_term => Err(Objection::Ahead("it is in another or a later term".to_owned())),
            _ if self.must_be_led_by(recovery, basis) => Ok(()),
            Ok(()) if !recovery.follows(&self.term) => Err(Objection::Behind(recovery.last.height)),
            verdict => verdict,
        }
    }
}
