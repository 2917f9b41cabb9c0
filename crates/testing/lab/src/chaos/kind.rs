//! The faults that a run can inject.

use clap::ValueEnum;
use serde::Serialize;
use std::fmt;

/// One kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// Kill one validator, and restart it.
    Kill,
    /// Kill as many as may fail, at once.
    KillF,
    /// Kill every validator at once.
    KillAll,
    /// Kill the coming leader.
    Leader,
    /// Freeze one validator, and wake it.
    Pause,
    /// Cut off as many as may fail.
    Isolate,
    /// Cut them off in one direction only.
    OneWay,
    /// Split the network in halves, so that neither has a quorum.
    Split,
    /// Kill one validator, and restart it on an empty disk.
    Empty,
    /// Kill one validator, and restart it on a backup from before the upgrade.
    Restore,
    /// Kill one validator, and restart it with a damaged page.
    Damage,
    /// Reboot the machines of as many as may fail, which erases their memory.
    Reboot,
    /// Reboot every validator's machine. Without remote witnesses, all must stay silent until operators vouch.
    PowerCut,
}

impl Kind {
    pub(super) fn stops_chain(self) -> bool {
        matches!(self, Self::KillAll | Self::PowerCut | Self::Split)
    }

    pub(super) fn cuts_wires(self) -> bool {
        matches!(self, Self::Isolate | Self::OneWay | Self::Split)
    }

    pub(super) fn loses_data(self) -> bool {
        matches!(self, Self::Empty | Self::Restore | Self::Damage)
    }

    pub(super) fn reboots(self) -> bool {
        matches!(self, Self::Reboot | Self::PowerCut)
    }

    /// Whether it may land before the last fault's victims are back. A validator that has lost its votes or mark
    /// counts among the f, and the coming leader is known only while views succeed.
    pub(super) fn may_overlap(self) -> bool {
        !self.loses_data() && !self.reboots() && self != Self::Leader
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
