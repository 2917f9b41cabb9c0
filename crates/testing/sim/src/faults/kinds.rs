//! The kinds of fault.

use crate::Character;

/// A kind of fault. `docs/internals/simulation.md` lists them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// A process is killed.
    Kill,
    /// A process is killed again and again, just after each start.
    Flap,
    /// A process is stopped for a while.
    Pause,
    /// A machine is off until its peers may have pruned what it missed.
    Outage,
    /// A machine's blocking calls take up to a block time.
    Overload,
    /// A machine loses power, and reboots.
    PowerCut,
    /// Every machine does.
    Blackout,
    /// A machine loses power in the middle of a commit.
    TornCommit,
    /// Writes to the state or the history fail.
    FailedWrites,
    /// One of those disks fills up.
    FullDisk,
    /// Writes to the storage of consensus fail.
    FailedVoteWrites,
    /// A machine reboots from an image of any age.
    Rollback,
    /// A machine reboots with empty disks.
    Wipe,
    /// Bytes of the state or the history are damaged.
    FlippedBytes,
    /// A byte of work that a node has staged and saved is damaged.
    FlippedStagedByte,
    /// A node has only the free disk that readiness asks for, from now on.
    ExactRoom,
    /// A byte of the storage of consensus is damaged.
    FlippedVoteByte,
    /// The validators are split in two.
    Partition,
    /// One validator is cut off.
    Isolation,
    /// A validator is not heard by some, or does not hear them.
    OneWayCut,
    /// Every message takes up to a block time.
    Congestion,
    /// One clock is wrong, or most are wrong alike.
    Skew,
    /// Blocks are held back until they lose their view.
    Slowness,
    /// A second machine runs with a liar's keys.
    Twins,
    /// A quorum runs on old disks while the rest are off, until the true disks are found.
    Restoration,
    /// All validators but one go back to the first state, and keep their vote records.
    Discard,
    /// Any number of validators lose power at once.
    Reboots,
    /// Any number reboot from images, while those that know better may be away.
    Images,
    /// The same, but most come back with empty disks or new homes.
    LostHomes,
    /// Any number move to new machines, and later the homes that they left may be started.
    Moves,
    /// Every validator stops, and the chain must resume although f stay off.
    Shutdown,
    /// Any number of remote witnesses cannot be reached.
    WitnessOutage,
    /// Any number of remote witnesses reboot, and come back empty.
    WitnessRestart,
}

impl Fault {
    /// The faults after which every final block is still on some disk, if at most f validators are frail.
    pub const ORDINARY: [Self; 23] = [
        Self::Overload,
        Self::Pause,
        Self::Outage,
        Self::Kill,
        Self::PowerCut,
        Self::Blackout,
        Self::TornCommit,
        Self::FailedWrites,
        Self::FullDisk,
        Self::FailedVoteWrites,
        Self::Rollback,
        Self::Wipe,
        Self::FlippedBytes,
        Self::FlippedVoteByte,
        Self::Partition,
        Self::Isolation,
        Self::OneWayCut,
        Self::Congestion,
        Self::Skew,
        Self::Slowness,
        Self::Twins,
        Self::Restoration,
        Self::Discard,
    ];

    /// The faults that hit any number of validators or witnesses.
    pub const DISASTERS: [Self; 7] = [
        Self::Reboots,
        Self::Images,
        Self::LostHomes,
        Self::Moves,
        Self::Shutdown,
        Self::WitnessOutage,
        Self::WitnessRestart,
    ];

    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Kill => "kills",
            Self::Flap => "flapping machines",
            Self::Overload => "overloads",
            Self::Pause => "paused processes",
            Self::Outage => "outages",
            Self::PowerCut => "power cuts",
            Self::Blackout => "blackouts",
            Self::TornCommit => "doomed writes",
            Self::FailedWrites => "failing disks",
            Self::FullDisk => "full disks",
            Self::FailedVoteWrites => "failing vote disks",
            Self::Rollback => "rollbacks",
            Self::Wipe => "wipes",
            Self::FlippedBytes => "damaged disks",
            Self::FlippedStagedByte => "tries to damage staged work",
            Self::ExactRoom => "disks with just enough room",
            Self::FlippedVoteByte => "damaged vote disks",
            Self::Partition => "partitions",
            Self::Isolation => "isolations",
            Self::OneWayCut => "one-way cuts",
            Self::Congestion => "congestions",
            Self::Skew => "skewed clocks",
            Self::Slowness => "slow machines",
            Self::Twins => "twins",
            Self::Restoration => "restored quorums",
            Self::Discard => "discarded histories",
            Self::Reboots => "mass reboots",
            Self::Images => "restored groups",
            Self::LostHomes => "lost groups",
            Self::Moves => "moves",
            Self::Shutdown => "shutdowns",
            Self::WitnessOutage => "witness outages",
            Self::WitnessRestart => "witness restarts",
        }
    }

    /// Whom it may hit.
    pub(super) fn victims(self) -> &'static [Character] {
        use Character::{Follower, Frail, Liar, Steady, Twin};
        match self {
            Self::Rollback | Self::Wipe | Self::FlippedBytes => &[Frail, Follower],
            Self::FlippedVoteByte | Self::Restoration | Self::Discard => &[Frail],
            Self::Images | Self::LostHomes | Self::Moves => &[Frail],
            Self::Reboots | Self::Shutdown | Self::WitnessOutage | Self::WitnessRestart => &[Steady, Frail],
            Self::Twins => &[Twin],
            Self::FailedVoteWrites | Self::Isolation | Self::OneWayCut | Self::Slowness => {
                &[Steady, Frail, Liar]
            }
            _ => &[Steady, Frail, Liar, Follower],
        }
    }
}
