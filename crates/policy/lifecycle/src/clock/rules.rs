//! Which stamp a leader gives its block, and when a voter accepts one.

use crate::Anchor;
use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, UNIX_EPOCH},
};
use stepwise_types::{PublicKey, api::TimeGuess, faults, quorum};

/// A clock may be this far ahead of its peers', whose readings took time to come.
const TOLERANCE_MS: u64 = 250;

/// A clock or a stamp that is further off than this is reported.
const NOTICED_MS: u64 = 5000;

/// Validators show each other their clocks once a block, and at most this often.
const SHORTEST_PERIOD: Duration = Duration::from_secs(1);

/// A peer's reading counts for so many periods.
const FRESH_PERIODS: u32 = 4;

/// The accepted stamps that are remembered.
const PARENTS: usize = 16;

/// A validator's steady clock, or its wall clock while it has none.
#[derive(Clone, Copy, Debug)]
pub struct Shown {
    /// What it showed, and when.
    pub clock: Anchor,
    /// Whether it is the steady one.
    pub is_steady: bool,
}

/// The other validators' clocks, and the stamps that this node has accepted.
pub struct Clocks {
    validators: usize,
    block_time: Duration,
    peers: BTreeMap<PublicKey, Shown>,
    parents: VecDeque<Anchor>,
}

/// What the clocks say at one instant, in Unix milliseconds.
#[derive(Clone, Debug)]
pub struct Reading {
    /// This validator's clock.
    own: u64,
    is_steady: bool,
    /// The steady clocks that are heard, its own among them, in order.
    heard: Vec<u64>,
    validators: usize,
    /// The latest time that a quorum's clocks have reached, and the earliest that a quorum's have not passed.
    /// Nothing is agreed while fewer than a quorum are heard.
    agreed: Option<(u64, u64)>,
    /// The parent's stamp.
    parent: u64,
    /// That stamp plus the time since this node accepted it, which no wall clock affects.
    carried: u64,
    block_ms: u64,
}

impl Clocks {
    /// None has been heard yet.
    pub fn new(validators: usize, block_time: Duration) -> Self {
        Self { validators, block_time, peers: BTreeMap::new(), parents: VecDeque::new() }
    }

    /// `validators` is sorted.
    pub fn set_validators(&mut self, validators: &[PublicKey]) {
        self.validators = validators.len();
        self.peers.retain(|peer, _| validators.binary_search(peer).is_ok());
    }

    /// Follows a change of the block time.
    pub fn set_block_time(&mut self, block_time: Duration) {
        self.block_time = block_time;
    }

    /// How often a validator shows its clock.
    pub fn period(&self) -> Duration {
        self.block_time.max(SHORTEST_PERIOD)
    }

    /// How far a right clock may seem to be from its peers', whose readings can wait a period before they are read.
    pub fn slack_ms(&self) -> u64 {
        NOTICED_MS + self.period().as_millis() as u64
    }

    /// Notes what a peer has shown.
    pub fn hear(&mut self, peer: PublicKey, clock: Shown) {
        self.peers.insert(peer, clock);
    }

    /// Notes a stamp that blocks may follow, and gives it as it was first noted.
    pub fn accept(&mut self, stamp: Anchor) -> Anchor {
        self.parents.iter().find(|it| it.time_ms == stamp.time_ms).copied().unwrap_or_else(|| {
            self.parents.truncate(PARENTS - 1);
            self.parents.push_front(stamp);
            stamp
        })
    }

    /// The peers that have been heard lately.
    fn fresh(&self, now: Duration) -> impl Iterator<Item = Shown> {
        let lifetime = self.period() * FRESH_PERIODS;
        self.peers.values().copied().filter(move |it| now.saturating_sub(it.clock.seen) <= lifetime)
    }

    /// What the steady ones among those and `own` show, in order.
    fn steady_times(&self, own: Shown) -> Vec<u64> {
        let now = own.clock.seen;
        let mut times =
            Vec::from_iter(self.fresh(now).chain([own]).filter(|it| it.is_steady).map(|it| it.clock.at(now)));
        times.sort_unstable();
        times
    }

    /// The time from which a validator may start its steady clock: its peers', or else its `wall` clock's, if that is
    /// evident. `last_block_ms` is given once nobody else can tell it the time.
    pub fn time_to_take(&self, wall: Anchor, last_block_ms: Option<u64>) -> Option<u64> {
        let is_evident = last_block_ms.is_some_and(|last_ms| self.guess(wall, last_ms).is_evident());
        self.time_of_peers(wall).or((is_evident || self.is_among_peers(wall)).then_some(wall.time_ms))
    }

    /// Whether more than f peers' steady clocks are no later than the `wall` clock, and as many no earlier. A right one
    /// is then on either side of it, however far the others have drifted apart.
    fn is_among_peers(&self, wall: Anchor) -> bool {
        let (times, slack_ms) = (self.steady_times(Shown { clock: wall, is_steady: false }), self.slack_ms());
        let no_later = times.iter().filter(|time| **time <= wall.time_ms.saturating_add(slack_ms)).count();
        let no_earlier = times.iter().filter(|time| time.saturating_add(slack_ms) >= wall.time_ms).count();
        no_later.min(no_earlier) > faults(self.validators)
    }

    /// The time on which more than f peers' steady clocks agree, so that one of them is right. Between the closest such
    /// clocks, it is the nearest to this machine's `wall` clock.
    fn time_of_peers(&self, wall: Anchor) -> Option<u64> {
        let (times, wrong) =
            (self.steady_times(Shown { clock: wall, is_steady: false }), faults(self.validators));
        let groups = times.windows(wrong + 1).map(|group| (group[0], group[wrong]));
        let (first, last) = groups.min_by_key(|(first, last)| last - first)?;
        (last - first <= self.slack_ms()).then(|| wall.time_ms.clamp(first, last))
    }

    /// Compares this machine's `wall` clock with the peers' clocks, steady or not.
    pub fn guess(&self, wall: Anchor, last_block_ms: u64) -> TimeGuess {
        let is_near = |peer: &Shown| peer.clock.at(wall.seen).abs_diff(wall.time_ms) <= self.slack_ms();
        let (near, far): (Vec<_>, Vec<_>) = self.fresh(wall.seen).partition(is_near);
        let others = || far.iter().map(|peer| peer.clock.at(wall.seen));
        TimeGuess {
            time_ms: wall.time_ms,
            last_block_ms,
            agreeing: near.len() + 1,
            is_backed: near.iter().any(|peer| peer.is_steady),
            disagreeing: far.len(),
            next_earlier_ms: others().filter(|time| *time < wall.time_ms).max(),
            next_later_ms: others().filter(|time| *time > wall.time_ms).min(),
            validators: self.validators,
        }
    }

    /// Reads the clocks for a child of the block stamped `parent`. `own` is this machine's clock, now.
    pub fn read(&mut self, own: Shown, parent: u64) -> Reading {
        let (now, heard) = (own.clock.seen, self.steady_times(own));
        let carried = self.accept(Anchor { time_ms: parent, seen: now }).at(now);
        Reading {
            own: own.clock.time_ms,
            is_steady: own.is_steady,
            agreed: agree(&heard, self.validators, carried),
            heard,
            validators: self.validators,
            parent,
            carried,
            block_ms: self.block_time.as_millis() as u64,
        }
    }
}

/// The slowest and the fastest clock but for f at each end. A silent validator counts as showing the clock that is
/// nearest to the `chain`'s time of those `heard`. So silence never takes the chain further than to a right clock.
fn agree(heard: &[u64], validators: usize, chain: u64) -> Option<(u64, u64)> {
    let (spare, wrong) = (heard.len().checked_sub(quorum(validators))?, faults(validators));
    let (spare, last) = (spare.min(wrong), heard.len() - 1);
    let silent = heard.iter().copied().min_by_key(|clock| clock.abs_diff(chain))?;
    Some((silent.clamp(heard[spare], heard[wrong]), silent.clamp(heard[last - wrong], heard[last - spare])))
}

impl Reading {
    /// The same for a parent that need not be final, and so may be followed by another block time than the latest final block.
    pub fn for_blocks_of(self, block_ms: u64) -> Self {
        Self { block_ms, ..self }
    }

    /// The stamp for a block that this node leads. It `may_return` to before its parent's.
    pub fn stamp(&self, may_return: bool) -> u64 {
        match self.agreed {
            Some(_) if may_return && self.ceiling().saturating_add(TOLERANCE_MS) < self.parent => {
                self.ceiling()
            }
            Some(_) => self.slot().max(self.shared()),
            // The genesis has no time.
            None if self.parent == 0 => self.slot().max(self.own),
            None => self.slot().max(self.own.min(self.carried)),
        }
    }

    /// The time left until a leader may show its block.
    pub fn until_slot(&self) -> Duration {
        Duration::from_millis(self.slot().saturating_sub(self.shared().max(self.carried)))
    }

    /// The time left until a voter accepts a stamp, or nothing if waiting will not help.
    pub fn until_accepted(&self, stamp: u64) -> Option<Duration> {
        if !self.is_steady {
            return None;
        }
        if stamp >= self.parent {
            return Some(Duration::from_millis(stamp.saturating_sub(self.latest().max(self.carried))));
        }
        let earliest = self.agreed.map_or(self.own, |(_, unpassed)| self.own.min(unpassed));
        let is_needed = earliest.saturating_add(self.block_ms / 2) < self.carried;
        let is_recent = stamp.saturating_add(2 * self.block_ms + NOTICED_MS) >= earliest;
        (is_needed && is_recent).then(|| Duration::from_millis(stamp.saturating_sub(self.ceiling())))
    }

    /// The chain's time, moved as far as a quorum's clocks demand, if a quorum is heard.
    pub fn agreed(&self) -> Option<u64> {
        self.agreed.map(|(reached, unpassed)| self.carried.clamp(reached, unpassed))
    }

    /// A time by which to judge a stamp's age, since no stamp affects it. It is right with up to f wrong clocks.
    pub fn now(&self) -> u64 {
        self.agreed.map_or(self.own, |_| self.heard[faults(self.validators)])
    }

    /// What is wrong with this machine's `wall` clock, with the steady clocks or with the parent's stamp.
    pub fn trouble(&self, wall: u64) -> Option<Trouble> {
        let (reached, unpassed) = self.agreed?;
        (gap(wall, unpassed).map(Trouble::Ahead))
            .or(gap(reached, wall).map(Trouble::Behind))
            .or(gap(unpassed, reached).map(Trouble::Split))
            .or(gap(self.parent, unpassed).map(Trouble::StampsAhead))
    }

    fn slot(&self) -> u64 {
        self.parent.saturating_add(self.block_ms)
    }

    /// This machine's clock, moved to a time that a quorum would vote for.
    fn shared(&self) -> u64 {
        self.agreed
            .map_or(self.own, |(reached, _)| self.own.clamp(reached, reached.saturating_add(TOLERANCE_MS)))
    }

    /// The later of this machine's clock and a quorum's.
    fn latest(&self) -> u64 {
        self.agreed.map_or(self.own, |(reached, _)| self.own.max(reached))
    }

    /// The earliest time that neither this machine's clock nor a quorum's have passed. A stamp returns only to there.
    fn ceiling(&self) -> u64 {
        self.agreed.map_or(self.own, |(_, unpassed)| self.own.max(unpassed))
    }
}

/// What an operator should know about the clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    /// The wall clock is fast.
    #[error("this machine's clock is {} ahead of a quorum's", humantime::format_duration(*.0))]
    Ahead(Duration),
    /// The wall clock is slow.
    #[error("this machine's clock is {} behind a quorum's", humantime::format_duration(*.0))]
    Behind(Duration),
    /// The steady clocks differ.
    #[error("no quorum of clocks agrees: they are {} apart", humantime::format_duration(*.0))]
    Split(Duration),
    /// The chain is early.
    #[error("the last block's stamp is {} ahead of a quorum's clocks", humantime::format_duration(*.0))]
    StampsAhead(Duration),
    /// A block is held back.
    #[error("its vote on block {height} waits, since the stamp is {} {} its clock", humantime::format_duration(*.gap), .side)]
    #[expect(missing_docs, reason = "the message explains them")]
    Waits { height: u64, gap: Duration, side: &'static str },
    /// A follower differs from the chain.
    #[error("this machine's clock and the blocks' stamps are {} apart", humantime::format_duration(*.0))]
    Apart(Duration),
    /// The validator has no steady clock.
    #[error(
        "this validator makes no block, since too few steady clocks outlasted the outage. Its wall clock says {}, and {} of {} \
         validators' clocks agree. Correct the wrong ones. If this one is right, run `stepwise node accept-clock`",
        humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(.0.time_ms)), .0.agreeing, .0.validators
    )]
    Lost(TimeGuess),
}

impl Trouble {
    /// A follower hears no clocks, so it goes by the `chain`'s time, which it may have heard `late`.
    pub fn of_follower(wall: u64, chain: u64, late: Duration) -> Option<Self> {
        let ahead = gap(wall, chain).filter(|ahead| *ahead > late + Duration::from_millis(NOTICED_MS));
        ahead.or(gap(chain, wall)).map(Self::Apart)
    }
}

/// The time between the two, if it is worth a notice.
fn gap(later: u64, earlier: u64) -> Option<Duration> {
    let gap_ms = later.saturating_sub(earlier);
    (gap_ms > NOTICED_MS).then_some(Duration::from_secs(gap_ms / 1000))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000;
    const HOUR: i64 = 3_600_000;
    const BLOCK: u64 = 6000;

    #[test]
    fn a_follower_notices_a_clock_that_differs_from_the_stamps_but_not_a_late_block() {
        let trouble =
            |offset| Trouble::of_follower(NOW.saturating_add_signed(offset), NOW, Duration::from_secs(18));
        let hour = Some(Trouble::Apart(Duration::from_secs(3600)));
        assert_eq!([HOUR, -HOUR, 20_000, -4000].map(trouble), [hour, hour, None, None]);
    }

    /// One of four validators, a block time after its parent. The first offset is its own clock's.
    fn reading(parent_offset: i64, offsets: &[i64]) -> Reading {
        let (mut clocks, now) = (Clocks::new(4, Duration::from_millis(BLOCK)), Duration::from_millis(BLOCK));
        let clock = |offset| Shown {
            clock: Anchor { time_ms: NOW.saturating_add_signed(offset), seen: now },
            is_steady: true,
        };
        for (peer, &offset) in (0..).zip(&offsets[1..]) {
            clocks.hear(PublicKey([peer; 32]), clock(offset));
        }
        let parent = (NOW - BLOCK).saturating_add_signed(parent_offset);
        clocks.accept(Anchor { time_ms: parent, seen: Duration::ZERO });
        clocks.read(clock(offsets[0]), parent)
    }

    #[test]
    fn no_stamp_follows_clocks_that_are_fewer_than_a_quorum() {
        let few: [&[i64]; 8] = [
            &[HOUR, HOUR, 0],
            &[0, HOUR, HOUR],
            &[HOUR, 0, 0, 0],
            &[HOUR, HOUR, 0, 0],
            &[HOUR, 0, 0],
            &[HOUR, HOUR],
            &[-HOUR, -HOUR, 0, 0],
            &[0, i64::MAX, i64::MIN, 0],
        ];
        for offsets in few {
            let reading = reading(0, offsets);
            assert!((NOW..=NOW + TOLERANCE_MS).contains(&reading.stamp(true)), "{offsets:?}");
            assert_eq!(reading.until_slot(), Duration::ZERO);
        }
    }

    #[test]
    fn stamps_follow_a_quorum_forwards_and_by_the_newer_rules_backwards() {
        assert_eq!(reading(0, &[0, HOUR, HOUR, HOUR]).stamp(false), NOW + HOUR as u64);
        let corrected = reading(HOUR, &[0, 0, 0, HOUR]);
        assert_eq!((corrected.stamp(true), corrected.stamp(false)), (NOW, NOW + HOUR as u64));
        assert_eq!(corrected.until_accepted(NOW), Some(Duration::ZERO));
        assert_eq!(corrected.until_accepted(NOW + HOUR as u64), Some(Duration::ZERO));
    }

    #[test]
    fn one_wrong_clock_holds_no_stamp_back_while_another_validator_is_silent() {
        for offsets in [[0, 0, -HOUR], [-HOUR, 0, 0], [0, 0, HOUR]] {
            for parent_offset in [-60_000, 60_000] {
                let reading = reading(parent_offset, &offsets);
                assert_eq!(reading.stamp(true), NOW, "{offsets:?}");
                assert_eq!(reading.until_accepted(NOW), Some(Duration::ZERO), "{offsets:?}");
            }
        }
    }

    #[test]
    fn a_leader_cannot_turn_the_time_back_without_need_or_too_far() {
        assert_eq!(reading(0, &[0; 4]).until_accepted(NOW - BLOCK - 1), None);
        assert_eq!(reading(HOUR, &[0; 4]).until_accepted(NOW - 60_000), None);
    }

    #[test]
    fn each_trouble_is_named() {
        let said = |parent, offsets: &[i64]| {
            reading(parent, offsets).trouble(NOW.saturating_add_signed(offsets[0])).map(|it| it.to_string())
        };
        assert_eq!(said(0, &[0, 900, -900, HOUR]), None);
        assert_eq!(said(0, &[HOUR, 0, 0, 0]).unwrap(), "this machine's clock is 1h ahead of a quorum's");
        assert_eq!(said(0, &[-HOUR, 0, 0, 0]).unwrap(), "this machine's clock is 1h behind a quorum's");
        assert_eq!(said(0, &[0, 0, HOUR, HOUR]).unwrap(), "no quorum of clocks agrees: they are 1h apart");
        assert!(said(HOUR, &[0; 4]).unwrap().starts_with("the last block's stamp is 59m 54s ahead"));
    }
}
