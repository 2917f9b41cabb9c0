//! What an observer has seen. All times are by its one clock.

use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range, time::Duration};
use stepwise_types::{BlockTimeChange, Height, Params};

/// The time that a node has for fetching the smallest state.
pub const SHORTEST_DOWNLOAD: Duration = Duration::from_secs(60);

/// The bytes a second at which it must fetch a larger one, if the links' rate is not known.
const SLOWEST_DOWNLOAD: u64 = 1 << 20;

/// When each block became final.
#[derive(Clone, Debug)]
pub struct Chain {
    founded: Params,
    block_times: Vec<BlockTimeChange>,
    /// Both parts rise.
    finals: Vec<(Height, Duration)>,
}

impl Chain {
    /// `final_at` has the first time at which any node showed each block.
    pub fn new(params: &Params, final_at: BTreeMap<Height, Duration>) -> Self {
        let (mut finals, mut later) = (Vec::from_iter(final_at), Duration::MAX);
        for (_, time) in finals.iter_mut().rev() {
            later = later.min(*time);
            *time = later;
        }
        Self { founded: *params, block_times: Vec::new(), finals }
    }

    /// The same chain, if it has enacted these changes.
    pub fn with_block_times(self, changes: &[BlockTimeChange]) -> Self {
        Self { block_times: changes.to_vec(), ..self }
    }

    pub(crate) fn budget(&self, height: Height) -> Duration {
        self.founded.at_height(&self.block_times, height).budget()
    }

    pub(crate) fn block_time(&self, height: Height) -> Duration {
        self.founded.at_height(&self.block_times, height).block_time()
    }

    /// When the block was known to be final.
    pub fn final_at(&self, height: Height) -> Option<Duration> {
        Some(self.finals.get(self.finals.partition_point(|it| it.0 < height))?.1)
    }

    /// The latest block that was final at `time`.
    pub fn tip_at(&self, time: Duration) -> Height {
        match self.finals.partition_point(|it| it.1 <= time).checked_sub(1) {
            Some(last) => self.finals[last].0,
            None => self.finals.first().map_or(0, |it| it.0.saturating_sub(1)),
        }
    }
}

/// What is known of one node.
#[derive(Clone, Debug, Default)]
pub struct Log {
    /// What was done to it, in any order.
    pub faults: Vec<Fault>,
    /// Its time on each block that it ran.
    pub blocks: Vec<Spent>,
    /// For each block that faults on all its holders kept from this node, when that ended.
    pub unsupplied: BTreeMap<Height, Duration>,
    pub(crate) longest_download: Option<Duration>,
    pub(crate) stretches: Vec<Stretch>,
}

/// Something that kept a node from the chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// What it did.
    pub kind: FaultKind,
    /// From when it landed until it was undone.
    pub span: Range<Duration>,
}

/// What a fault does to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// It is killed or cut off.
    Outage,
    /// Its process stands still, which the block under way counts as time.
    Pause,
    /// The same for a time that nobody has measured.
    #[serde(skip)]
    UntimedPause,
    /// Its disk is emptied, damaged or restored from a backup.
    DataLoss,
}

/// A node's wall time on one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spent {
    /// The block.
    pub height: Height,
    /// When the node told this.
    pub told_at: Duration,
    /// Signatures, adopting the steps, calls, roots and the durable commit.
    pub work: Duration,
    /// The wait for staging.
    pub wait: Duration,
}

/// How far a node is, and what it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Its last block, or zero without a state.
    pub height: Height,
    /// Whether it answers clients.
    pub serves: bool,
    /// Whether it votes, if it has a seat.
    pub votes: Option<bool>,
}

/// Looks at a node that all showed the same. It was so by `from`, and still so at `until`.
#[derive(Clone, Copy, Debug)]
pub struct Stretch {
    pub standing: Standing,
    pub from: Duration,
    pub until: Duration,
}

impl Log {
    /// An empty log of a node that can fetch the whole state in this time. By default it has a minute.
    pub fn downloading_for(longest: Duration) -> Self {
        Self { longest_download: Some(longest), ..Self::default() }
    }

    /// Bounds its downloads by the size of the state.
    pub fn may_download(&mut self, bytes: u64) {
        self.longest_download = Some(SHORTEST_DOWNLOAD + Duration::from_secs(bytes / SLOWEST_DOWNLOAD));
    }

    /// Adds a look that was taken at some moment of `span`, such as from a question to its answer.
    pub fn see(&mut self, span: Range<Duration>, standing: Standing) {
        let place = self.stretches.partition_point(|it| it.from <= span.end);
        match self.stretches[..place].last_mut() {
            Some(last) if last.standing == standing => last.until = last.until.max(span.start),
            _ => self.stretches.insert(place, Stretch { standing, from: span.end, until: span.start }),
        }
    }

    /// Adds a fault, or prolongs the last one if that is of the same kind and reaches this one.
    pub fn suffer(&mut self, kind: FaultKind, span: Range<Duration>) {
        match self.faults.last_mut() {
            Some(last) if last.kind == kind && (last.span.start..=last.span.end).contains(&span.start) => {
                last.span.end = last.span.end.max(span.end)
            }
            _ => self.faults.push(Fault { kind, span }),
        }
    }

    /// What was seen at `time` and later.
    pub fn since(&self, time: Duration) -> impl Iterator<Item = &Stretch> {
        let first = self.stretches.partition_point(|it| it.from < time).saturating_sub(1);
        self.stretches[first..].iter().filter(move |it| it.until >= time)
    }
}
