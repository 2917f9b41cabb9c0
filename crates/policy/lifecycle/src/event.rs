//! What happens to a node.

use crate::halt::Halt;
use std::time::Duration;
use stepwise_types::Height;

/// Something that bears on whether a node may serve. `W` is consensus's reason to wait, which is only passed on.
#[derive(Clone, Debug)]
pub enum Event<W> {
    /// The last run ended with this halt.
    Restarted(Halt),
    /// The node holds a state that it has opened or downloaded.
    Installed {
        /// The state's block.
        height: Height,
        /// That block's timestamp.
        time_ms: u64,
    },
    /// The next block is durable.
    Committed {
        /// The block.
        height: Height,
        /// Its timestamp.
        time_ms: u64,
    },
    /// The coming blocks are this far apart.
    BlockTime(Duration),
    /// The node has put its state aside, to download a later one.
    DroppedState,
    /// A certificate shows that this height is final.
    HeardFinal(Height),
    /// The operators have given up every block above this height.
    LostAbove(Height),
    /// Enough peers have said how far the chain is.
    TipShown {
        /// When they were asked. The chain may have moved on since, so their answers age from the question.
        asked: Duration,
        /// The highest block that they showed.
        tip: Height,
    },
    /// The node has fetched all that its peers had.
    CaughtUp {
        /// When they were asked.
        asked: Duration,
    },
    /// A final block waits for work that the node has yet to do, so it must catch up again.
    FellBehind,
    /// A validator has no place in consensus yet, or has none any more.
    Unseated,
    /// A validator has reached the highest block that consensus showed when it joined.
    Rejoined,
    /// Why consensus cannot go on, or that it can.
    Waits(Option<W>),
    /// Whether the node has been shown a sealed block that it lacks, and cannot account for.
    Disputed(bool),
    /// The run cannot go on for now. Unlike a halt, this may pass, and leaves no record.
    Obstructed(Halt),
    /// The obstacle has passed.
    Cleared,
    /// The run is over. The first reason stands, unless a later one is graver.
    Halted(Halt),
}
