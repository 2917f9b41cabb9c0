//! Finds when a node had caught up after its faults, and whether that was in time.

use crate::{
    Breach, Chain, FaultKind, Log, Standing,
    log::{SHORTEST_DOWNLOAD, Stretch},
};
use std::{ops::Range, time::Duration};
use stepwise_types::Height;

/// The blocks that a node has for catching up, beyond the time that it was away.
pub const RETURN_BLOCKS: u32 = 10;

/// Leaders may have sized so many blocks beyond the tip already. A node that must wait for one has not caught up.
const SIZED_BLOCKS: Height = 2;

/// One fault, with any that followed before the node had caught up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Absence {
    /// From the start of the first fault to the end of the last.
    pub span: Range<Duration>,
    /// The latest final block when it began.
    pub height: Height,
    /// When the node served the tip, voted, and waited for staging no more.
    pub caught_up: Option<Duration>,
    /// The time that it had for this, from the end of `span`. It is longer while the chain is late with the ten blocks.
    pub allowed: Duration,
    /// How long it was seen to be behind, from the same moment.
    pub behind_for: Duration,
}

impl Absence {
    /// Whether the node was away or catching up at `time`.
    pub fn covers(&self, time: Duration) -> bool {
        self.span.start <= time && self.caught_up.is_none_or(|end| time <= end)
    }

    pub(crate) fn lateness(&self) -> Option<Breach> {
        let Self { height, allowed, behind_for: took, .. } = *self;
        (took > allowed).then_some(Breach::Late { height, took, allowed })
    }

    fn new(chain: &Chain, log: &Log, span: Range<Duration>, has_lost_data: bool, next: Duration) -> Self {
        let later = || log.since(span.end).take_while(|it| it.from <= next);
        let caught_up = later().find_map(|it| caught_up_in(chain, log, it, span.end..next));
        let behind = later().take_while(|it| caught_up.is_none_or(|end| it.from.max(span.end) < end));
        let behind_for = behind.last().map_or(Duration::ZERO, |it| it.until.min(next) - span.end);

        let before = log.stretches[..log.stretches.partition_point(|it| it.from <= span.start)].last();
        let held = before.map_or(0, |it| it.standing.height).max(1);
        let downloading = later().take_while(|it| has_lost_data && it.standing.height < held);
        let download = downloading.last().map_or(Duration::ZERO, |it| it.until - span.end);
        let download = download.min(log.longest_download.unwrap_or(SHORTEST_DOWNLOAD));

        let grace = (span.end - span.start).saturating_add(download);
        let tenth = chain.tip_at(span.end.saturating_add(grace)) + Height::from(RETURN_BLOCKS);
        let by_blocks = chain.final_at(tenth).map_or(behind_for, |time| time.saturating_sub(span.end));
        let slots = (0..RETURN_BLOCKS).map(|back| chain.block_time(tenth - Height::from(back))).sum();
        let allowed = grace.saturating_add(slots).max(by_blocks);
        Self { height: chain.tip_at(span.start), span, caught_up, allowed, behind_for }
    }
}

pub fn absences(chain: &Chain, log: &Log) -> Vec<Absence> {
    let mut faults = Vec::from_iter(&log.faults);
    faults.sort_by_key(|fault| fault.span.start);
    let (mut absences, mut open) = (Vec::new(), None);
    for (index, fault) in faults.iter().enumerate() {
        let (span, has_lost_data) = open.get_or_insert((fault.span.start..fault.span.start, false));
        span.end = span.end.max(fault.span.end);
        *has_lost_data |= fault.kind == FaultKind::DataLoss;
        let next = faults.get(index + 1).map(|next| next.span.start);
        if next.is_some_and(|next| next <= span.end) {
            continue;
        }
        let absence = Absence::new(chain, log, span.clone(), *has_lost_data, next.unwrap_or(Duration::MAX));
        // A new fault does not make up for a deadline that has passed.
        if absence.caught_up.is_some() || absence.lateness().is_some() || next.is_none() {
            absences.push(absence);
            open = None;
        }
    }
    absences
}

/// The first moment of a stretch in the `calm` between two faults, if the node had caught up then.
fn caught_up_in(chain: &Chain, log: &Log, stretch: &Stretch, calm: Range<Duration>) -> Option<Duration> {
    let Standing { height, serves, votes } = stretch.standing;
    let time = stretch.from.max(calm.start);
    let tip = chain.tip_at(time);
    let waits = || {
        let coming = log.blocks.iter().filter(|it| it.height > height && it.height <= tip + SIZED_BLOCKS);
        coming
            .filter(|it| calm.contains(&it.told_at))
            .any(|it| it.work.saturating_add(it.wait) > chain.budget(it.height))
    };
    (serves && votes != Some(false) && height >= tip && !waits()).then_some(time)
}
