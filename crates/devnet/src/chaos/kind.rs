//! The faults that a run can inject.

use serde::{Serialize, Serializer};

/// One kind of fault. [`Kind::summary`] says what each does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "`describe` documents them for the command's help too")]
pub enum Kind {
    Kill,
    KillF,
    KillAll,
    Leader,
    Pause,
    Isolate,
    OneWay,
    Split,
    Empty,
    Restore,
    Damage,
}

impl Kind {
    /// Every kind.
    pub const ALL: [Self; 11] = [
        Self::Kill,
        Self::KillF,
        Self::KillAll,
        Self::Leader,
        Self::Pause,
        Self::Isolate,
        Self::OneWay,
        Self::Split,
        Self::Empty,
        Self::Restore,
        Self::Damage,
    ];

    /// Its name in options and reports.
    pub fn name(self) -> &'static str {
        self.describe().0
    }

    /// What it does.
    pub fn summary(self) -> &'static str {
        self.describe().1
    }

    fn describe(self) -> (&'static str, &'static str) {
        match self {
            Self::Kill => ("kill", "Kill one validator, and restart it"),
            Self::KillF => ("kill-f", "Kill as many as may fail, at once"),
            Self::KillAll => ("kill-all", "Kill every validator at once"),
            Self::Leader => ("leader", "Kill the coming leader"),
            Self::Pause => ("pause", "Freeze one validator, and wake it"),
            Self::Isolate => ("isolate", "Cut off as many as may fail"),
            Self::OneWay => ("one-way", "Cut them off in one direction only"),
            Self::Split => ("split", "Split the network in halves, so that neither has a quorum"),
            Self::Empty => ("empty", "Kill one validator, and restart it on an empty disk"),
            Self::Restore => {
                ("restore", "Kill one validator, and restart it on a backup from before the upgrade")
            }
            Self::Damage => ("damage", "Kill one validator, and restart it with a damaged page"),
        }
    }

    pub(super) fn stops_chain(self) -> bool {
        matches!(self, Self::KillAll | Self::Split)
    }

    pub(super) fn cuts_wires(self) -> bool {
        matches!(self, Self::Isolate | Self::OneWay | Self::Split)
    }

    pub(super) fn loses_data(self) -> bool {
        matches!(self, Self::Empty | Self::Restore | Self::Damage)
    }

    /// Whether it may land before the last fault's victims are back. A validator that has lost its votes
    /// counts among the f, and the coming leader is known only while views succeed.
    pub(super) fn may_overlap(self) -> bool {
        !self.loses_data() && self != Self::Leader
    }
}

impl Serialize for Kind {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.name())
    }
}
