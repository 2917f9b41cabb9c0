//! Why a validator waits, in words for its operator.

use std::{collections::BTreeSet, fmt};
use stepwise_signer::Trouble;
use stepwise_types::{Names, PublicKey};

/// Why a validator that has started cannot vote. Unless [`crate::Status::only_abstains`], it answers no client either.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wait {
    /// It is still learning how far the chain got, as are these validators. That is part of any start.
    Briefly(BTreeSet<PublicKey>),
    /// Too many have old disks or no marks, so only these silent validators may hold the last blocks.
    Silent(BTreeSet<PublicKey>),
    /// These validators, who are more than f, have lost their marks.
    Unmarked(BTreeSet<PublicKey>),
    /// The same on a chain that has had no vote, as far as this validator knows.
    Unfounded(BTreeSet<PublicKey>),
    /// All have answered, and these, who are more than f, have cast votes whose certificates nobody holds.
    LostRecords(BTreeSet<PublicKey>),
    /// It has lost its own mark, and the chain cannot go on without it while these validators are silent.
    Needed(BTreeSet<PublicKey>),
    /// Its witness does not answer, for this reason.
    Witness(String),
    /// The quorum needs these validators, whose witnesses do not answer.
    Unwitnessed(BTreeSet<PublicKey>),
    /// Another process has used its mark, so this run must end.
    Superseded,
    /// Its witness has lost its mark, so this run must end.
    MarkLost,
    /// Its vote record cannot be read.
    Damaged,
    /// It is not a validator of the present epoch.
    NoSeat,
}

impl Wait {
    /// Whether the chain stays stopped until a person acts.
    pub fn has_stopped(&self) -> bool {
        matches!(self, Self::Unmarked(_) | Self::Unfounded(_) | Self::LostRecords(_))
    }
}

impl From<&Trouble> for Wait {
    fn from(trouble: &Trouble) -> Self {
        match trouble {
            Trouble::Superseded => Self::Superseded,
            Trouble::Lost => Self::MarkLost,
            Trouble::Unreachable(reason) => Self::Witness(reason.clone()),
        }
    }
}

/// The most validators that a message names.
const NAMED: usize = 20;

fn list(validators: &BTreeSet<PublicKey>, known: &Names) -> String {
    let name = |key: &PublicKey| known.0.get(key).map_or_else(|| key.to_string(), String::clone);
    let names = Vec::from_iter(validators.iter().take(NAMED).map(name)).join(", ");
    match validators.len() {
        0 => String::new(),
        1..=NAMED => format!(": {names}"),
        count => format!(": {names} and {} more", count - NAMED),
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(f, &Names::default())
    }
}

impl Wait {
    /// Its text, with the validators' names in place of their keys.
    pub fn naming(&self, known: &Names) -> impl fmt::Display {
        fmt::from_fn(move |f| self.write(f, known))
    }

    fn write(&self, f: &mut fmt::Formatter<'_>, known: &Names) -> fmt::Result {
        let names = |validators| list(validators, known);
        match self {
            Self::Briefly(others) => {
                write!(f, "it has just started, and waits a moment for the other validators{}", names(others))
            }
            Self::Silent(silent) => write!(
                f,
                "too many validators have old disks or no marks to tell how far the chain got, so it waits for \
                 those that may hold later blocks{}. Start them: `stepwise node vouch` needs their answers too. If they are \
                 gone for good, see docs/operate/disaster-recovery.md",
                names(silent)
            ),
            Self::Unmarked(unmarked) => write!(
                f,
                "the chain has stopped, because a third of the validators or more have lost their marks, as after a \
                 reboot, and cannot prove that their disks are the latest{}. For each of those whose home is its \
                 latest, and no backup or disk image, run `stepwise node vouch`. The chain goes on once a quorum has \
                 marks and all validators run. If too few homes are the latest, it needs a recovery: see docs/operate/disaster-recovery.md",
                names(unmarked)
            ),
            Self::Unfounded(unmarked) => write!(
                f,
                "the chain cannot begin, because a third of the validators or more lack their first marks{}. Run \
                 `stepwise deploy found` on the machine that made their keys. If this chain has had a block, their \
                 vote records are lost, and it needs a recovery: see docs/operate/disaster-recovery.md",
                names(unmarked)
            ),
            Self::LostRecords(lost) => write!(
                f,
                "the chain has stopped, because the vote records of a third of the validators or more are lost \
                 or old{}. It cannot resume without a recovery: run `stepwise recover draft`, and see \
                 docs/operate/disaster-recovery.md",
                names(lost)
            ),
            Self::Needed(silent) => write!(
                f,
                "this validator has lost its mark, as after a reboot or a move, and cannot prove that its disk is the \
                 latest. It signs once a quorum has gone on without it, so start those that are off{}. If this home \
                 is its latest, and no backup or disk image, run `stepwise node vouch`. Otherwise see \
                 docs/operate/disaster-recovery.md",
                names(silent)
            ),
            Self::Witness(reason) => write!(f, "it does not vote until its witness can be used: {reason}"),
            Self::Unwitnessed(others) => write!(
                f,
                "it waits for validators that cannot reach their witnesses{}. Start those witnesses, or mend the links \
                 to them",
                names(others)
            ),
            Self::Superseded => write!(
                f,
                "another process has used this validator's mark: this one was resumed from a snapshot, or the \
                 validator runs twice"
            ),
            Self::MarkLost => write!(
                f,
                "its witness has lost its mark, as in a reboot, and cannot say whether another process has used that. \
                 The validator must rejoin"
            ),
            Self::Damaged => write!(
                f,
                "its vote record is damaged, so nobody can vouch for this home. It discards the record and rejoins once \
                 the chain goes on without it. If the chain cannot, see docs/operate/disaster-recovery.md"
            ),
            Self::NoSeat => {
                write!(f, "its key is not a validator's in the present epoch, so it only keeps up")
            }
        }
    }
}
