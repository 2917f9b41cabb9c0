//! Who votes, and who is kept from it. Nothing here decides what may be signed.

use std::{collections::BTreeSet, fmt, time::Duration};
use stepwise_types::PublicKey;

/// Why a validator that has started can neither vote nor answer clients.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Too many have just restarted to know that none had its disk put back, so these silent
    /// validators are given some time.
    Briefly(BTreeSet<PublicKey>),
    /// Too many homes are copies or replacements, so only these silent validators may hold the last blocks.
    Silent(BTreeSet<PublicKey>),
    /// All have answered, but too few from homes that are originals. These are the others.
    Doubtful(BTreeSet<PublicKey>),
    /// Nobody knows of a vote, but these validators' keys may have had other homes, which may have founded the chain.
    SecondHomes(BTreeSet<PublicKey>),
    /// The vote records of these validators, who are more than f, are lost or old.
    LostRecords(BTreeSet<PublicKey>),
    /// The chain has stalled, and its own home is a copy, which cannot help it on.
    Copied,
    /// It is not a validator of the present epoch.
    NoSeat,
}

impl Wait {
    /// Whether the chain stays stopped until a person acts.
    pub fn has_stopped(&self) -> bool {
        matches!(self, Self::Doubtful(_) | Self::SecondHomes(_) | Self::LostRecords(_))
    }
}

/// The most validators that a message names.
const NAMED: usize = 20;

fn names(validators: &BTreeSet<PublicKey>) -> String {
    let names = Vec::from_iter(validators.iter().take(NAMED).map(PublicKey::to_string)).join(", ");
    match validators.len().saturating_sub(NAMED) {
        0 => names,
        more => format!("{names} and {more} more"),
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Briefly(silent) => {
                write!(
                    f,
                    "most validators have just restarted, so it waits a moment for the silent ones: {}",
                    names(silent)
                )
            }
            Self::Silent(silent) => write!(
                f,
                "too many homes are copies, new or long unused to tell how far the chain got, so it waits for \
                 validators that may hold later blocks: {}. Start them. If they are gone for good, see `stepwise \
                 node vouch` and docs/disaster-recovery.md",
                names(silent)
            ),
            Self::Doubtful(doubtful) => write!(
                f,
                "the chain has stopped, because too many homes are copies, new or long unused to tell how far it \
                 got: {}. For each that is its validator's latest home, and no backup or disk image, stop it and \
                 run `stepwise node vouch`. Otherwise it needs a recovery: see docs/disaster-recovery.md",
                names(doubtful)
            ),
            Self::SecondHomes(second) => write!(
                f,
                "the chain cannot begin, because these validators' keys have joined it before or are copies, or \
                 their homes are copies over a day old: {}. Only if this chain never had a block, stop them and run \
                 `stepwise node vouch` on each. Otherwise their vote records are lost, and it needs a recovery: see \
                 docs/disaster-recovery.md",
                names(second)
            ),
            Self::LostRecords(lost) => write!(
                f,
                "the chain has stopped, because the vote records of a third of the validators or more are lost \
                 or old: {}. It cannot resume without a recovery: see docs/disaster-recovery.md",
                names(lost)
            ),
            Self::Copied => write!(
                f,
                "the chain has stalled, and this home is a copy, which may lack its last votes. It signs once the \
                 others have gone on without it, so start those that are off. If it is its validator's latest home, \
                 and no backup or disk image, stop it and run `stepwise node vouch`. Otherwise see \
                 docs/disaster-recovery.md"
            ),
            Self::NoSeat => {
                write!(f, "its key is not a validator's in the present epoch, so it only keeps up")
            }
        }
    }
}

/// The last thing heard from a validator, and when.
#[derive(Clone, Copy)]
enum Sign {
    Vote(Duration),
    LostRecord(Duration),
}

/// By the validators' places in the committee.
pub struct Attendance(Vec<Option<Sign>>);

impl Attendance {
    pub fn new(validators: usize) -> Self {
        Self(vec![None; validators])
    }

    pub fn voted(&mut self, validator: usize, now: Duration) {
        self.0[validator] = Some(Sign::Vote(now));
    }

    /// Notes that a validator has halted, or is coming back.
    pub fn abstains(&mut self, validator: usize) {
        self.0[validator].take_if(|sign| matches!(sign, Sign::Vote(_)));
    }

    pub fn lost_record(&mut self, validator: usize, now: Duration) {
        self.0[validator] = Some(Sign::LostRecord(now));
    }

    pub fn is_voting(&self, validator: usize, since: Duration) -> bool {
        matches!(self.0[validator], Some(Sign::Vote(at)) if at >= since)
    }

    pub fn has_lost_record(&self, validator: usize, since: Duration) -> bool {
        matches!(self.0[validator], Some(Sign::LostRecord(at)) if at >= since)
    }
}
