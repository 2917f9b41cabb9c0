//! What a witness holds for one key on one chain.

use crate::Joins;
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_trust::{Committee, Term};
use stepwise_types::{Hash, Height};

/// How a token begins whose next bytes are a [`Writer`].
const NAMES_WRITER: [u8; 4] = *b"run:";

/// The [`Place::horizon`] of a mark that [rests on a word](Place::rests_on_word).
pub(crate) const UNCHECKED: Height = Height::MAX;

/// Names the process that wrote a mark. Commands and 0.7.0 have no name.
pub type Writer = Option<[u8; 6]>;

/// A bound on everything that a key has signed. It lives in memory only, so no disk image holds an old one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// Changes with every write, so that a process which was resumed from a snapshot fails its next one. It also names the process.
    pub token: [u8; 16],
    /// What the key has signed.
    pub past: Past,
    /// The join number under which the mark was made.
    pub number: u32,
    /// Whether an operator has said that the home is the validator's latest. The node clears it when it has read it.
    pub is_vouched: bool,
    /// The join numbers that the validator has acknowledged.
    pub joins: Joins,
}

/// What a mark says of its key's votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Past {
    /// It says nothing.
    Unknown,
    /// The key has cast none, in any term.
    Unused,
    /// The key has cast none in a later term than this.
    In(Place),
}

/// How far a key has voted in one term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    /// The term's id, which no term of another branch shares.
    pub term: Hash,
    /// The latest recovery that accepted a loss, up to that term.
    pub branch: Option<Hash>,
    /// The term's epoch.
    pub epoch: u64,
    /// The recoveries in that epoch, up to the term.
    pub recoveries: u8,
    /// The highest view of any vote under this mark.
    pub voted: u64,
    /// The highest view of a vote to finalize under this mark.
    pub finalized: u64,
    /// Under earlier marks, the key may have cast any vote up to this view.
    pub floor: u64,
    /// No block above this height was final when the mark was made. So earlier marks may have voted in an epoch that
    /// follows a block up to here, and in no other.
    pub horizon: Height,
}

impl Mark {
    /// The mark of a key that has just been made. There must never be two of them for one key.
    pub fn first() -> Self {
        Self::new(Past::Unused, 0)
    }

    /// The process that wrote it.
    pub fn writer(&self) -> Writer {
        self.token.strip_prefix(&NAMES_WRITER)?.first_chunk().copied()
    }

    /// Makes its fresh token name the process that wrote the token `earlier`.
    pub(crate) fn written_by(mut self, earlier: &[u8; 16]) -> Self {
        self.token[..4].copy_from_slice(&NAMES_WRITER);
        self.token[4..10].copy_from_slice(&earlier[4..10]);
        self
    }

    pub(crate) fn new(past: Past, number: u32) -> Self {
        Self { token: [0; 16], past, number, is_vouched: false, joins: Joins::default() }
    }
}

impl Place {
    /// The place of a key that has cast no vote in a term, or in a later one.
    pub(crate) fn start(committee: &Committee) -> Self {
        let Term { epoch, recoveries } = committee.term();
        Self { term: committee.id(), branch: committee.branch(), epoch, recoveries, ..Self::default() }
    }

    /// Whether an operator's word made the mark, and too few validators have answered to expose a false one.
    pub(crate) fn rests_on_word(&self) -> bool {
        self.horizon == UNCHECKED
    }

    /// The highest view in which the key may have voted.
    pub(crate) fn top(&self) -> u64 {
        self.voted.max(self.floor)
    }
}

impl Past {
    /// What it shows of the key's votes in a term. That is nothing if the term is an earlier one or of another
    /// branch, or if it may have begun before the mark was made.
    pub(crate) fn place_in(&self, committee: &Committee) -> Option<Place> {
        let (start, place) = match self {
            Self::Unknown => return None,
            Self::Unused => return Some(Place::start(committee)),
            Self::In(place) if place.term == committee.id() => return Some(*place),
            Self::In(place) => (Place::start(committee), place),
        };
        let is_later = committee.descends_from(place.branch)
            && (start.branch != place.branch
                || (start.epoch, start.recoveries) > (place.epoch, place.recoveries));
        if place.rests_on_word() {
            return is_later.then_some(Place { horizon: UNCHECKED, ..start });
        }
        (is_later && (start.epoch == place.epoch || committee.base() > place.horizon)).then_some(start)
    }
}
