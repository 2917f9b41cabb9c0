//! What the validators have staged, and how many steps that allows a block.
//!
//! A block takes `min(quorum's report, max(lowest report, schedule))`. Nobody rests while the cursor holds, so holding
//! it costs little: it jumps afterwards, and F comes when the slowest validator has staged everything.

use super::{Report, Staged};
use std::collections::BTreeMap;
use stepwise_types::{Height, Position, PublicKey, faults, quorum};

/// A report stands for so many blocks, and the schedule starts so many after H.
pub const STANDING_BLOCKS: Height = 10;

/// The schedule is one part in so many of the validators' common rate. A slower machine cannot be told from a liar.
const SCHEDULE_PARTS: u32 = 6;

/// A block makes up for so many blocks of the schedule at most, since a pause or a ceiling may have held the sweep.
const MOST_OWED_BLOCKS: i64 = 2;

/// Whatever the reports say, a block takes one part in so many of that rate. With f validators away, a liar is in every
/// quorum and could otherwise stop the sweep. A machine at half speed converts so little within its budget.
const TRICKLE_PARTS: u32 = 16;

/// Below this rate, even one step is too much for that.
const LEAST_TRICKLING_RATE: u32 = 6;

/// A validator must catch up within its absence and ten blocks, beside new blocks. So once one has been away for so many
/// blocks of a migration, the others take only this percent of their rate.
const LONG_ABSENCE_BLOCKS: Height = 20;
const LONG_ABSENCE_PERCENT: u64 = 66;

/// A splice has so many steps if nobody has timed one or any staging, as when all have just restarted.
const UNTIMED_SPLICE: u32 = 32;

/// A validator is slow if it stages under this percent of the median's rate.
const SLOW_PERCENT: u64 = 70;

/// What limits the pace of a sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limiter {
    /// The operators' ceiling.
    Ceiling,
    /// The weight that a block's steps may have.
    Allowance,
    /// A validator that stages much less than the others.
    Slow(PublicKey),
    /// A validator that has just fallen silent, or is catching up.
    CatchingUp(PublicKey),
    /// The speed that the validators have in common.
    Nobody,
}

/// How far a leader sweeps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Plan {
    /// So many of the steps that it has run ahead.
    Steps(u32),
    /// Towards each of these positions in turn, while the block has fewer steps than stand beside it.
    Ends([(Position, u32); 3]),
}

/// The block that this node has prepared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Next {
    /// Its height.
    pub height: Height,
    /// H, if it sweeps.
    pub enacted_at: Option<Height>,
    /// Whether a call or a query waits for its first step.
    pub is_awaited: bool,
    /// Whether its steps are of a kind that can be staged.
    pub can_be_staged: bool,
}

/// The latest word of every validator, this one included.
pub struct Reports {
    identity: Option<PublicKey>,
    next: Next,
    own: Word,
    own_splice: u32,
    others: BTreeMap<PublicKey, Peer>,
    /// Those that are to get a seat. Their reaches hold the cursor as a validator's do, but count towards no quorum.
    newcomers: BTreeMap<PublicKey, Peer>,
    /// The steps of the last blocks.
    taken: BTreeMap<Height, u32>,
    /// The steps by which the cursor is behind the schedule. It is negative while the cursor is ahead.
    owed: i64,
    /// Where the sweep of the last final block ended, if it moved and its protocol names that.
    cursor: Option<Position>,
    limiter: Option<Limiter>,
}

#[derive(Default)]
struct Peer {
    /// These come just before the report that they belong to.
    staged: Option<Staged>,
    reach: Option<Position>,
    splice: Option<u32>,
    word: Option<Word>,
}

/// How far a validator had come before one block.
struct Word {
    height: Height,
    /// The steps that it had run for that block.
    ready: u32,
    staged: Staged,
    reach: Option<Position>,
}

/// What a report that stands means for the next block.
#[derive(Clone, Copy)]
struct Claim {
    identity: Option<PublicKey>,
    /// What is left of its steps for the next block.
    steps: u32,
    rate: u32,
    is_present: bool,
}

impl Reports {
    /// Has heard nobody yet. A follower has no identity.
    pub fn new(identity: Option<PublicKey>, validators: impl Iterator<Item = PublicKey>) -> Self {
        let mut reports = Self {
            identity,
            next: Next::default(),
            own: Word { height: 0, ready: 0, staged: Staged::UNKNOWN, reach: None },
            own_splice: u32::MAX,
            others: BTreeMap::new(),
            newcomers: BTreeMap::new(),
            taken: BTreeMap::new(),
            owed: 0,
            cursor: None,
            limiter: None,
        };
        reports.set_validators(validators);
        reports
    }

    /// Follows a change of validators, and keeps what it knows of those who stay.
    pub fn set_validators(&mut self, validators: impl Iterator<Item = PublicKey>) {
        let others = validators.filter(|key| Some(*key) != self.identity);
        self.others = others.map(|key| (key, self.others.remove(&key).unwrap_or_default())).collect();
    }

    /// Follows a change of those that are to be validators. It may list the present ones too.
    pub fn set_newcomers(&mut self, coming: impl Iterator<Item = PublicKey>) {
        let new = coming.filter(|key| Some(*key) != self.identity && !self.others.contains_key(key));
        self.newcomers = new.map(|key| (key, self.newcomers.remove(&key).unwrap_or_default())).collect();
    }

    /// Notes that this node has run `ready` steps for the `next` block, and says whether that is news.
    pub fn set_own(&mut self, next: Next, ready: u32, staged: Staged, reach: Option<Position>) -> bool {
        let is_news = self.ready_for(next.height) != Some(ready)
            || self.own.staged.steps != staged.steps
            || self.own.reach != reach;
        if next.enacted_at != self.next.enacted_at {
            self.owed = 0;
        }
        (self.next, self.own) = (next, Word { height: next.height, ready, staged, reach });
        is_news
    }

    /// The steps that this node has reported for the block at `height`, if that is the last that it has prepared.
    pub fn ready_for(&self, height: Height) -> Option<u32> {
        (self.own.height == height).then_some(self.own.ready)
    }

    /// Keeps another validator's report.
    pub fn hear(&mut self, from: PublicKey, report: &Report) {
        if let Some(peer) = self.others.get_mut(&from).or(self.newcomers.get_mut(&from)) {
            let staged = peer.staged.unwrap_or(Staged::UNKNOWN);
            peer.word = Some(Word {
                height: report.height,
                ready: report.ready(),
                staged,
                reach: peer.reach.clone(),
            });
        }
    }

    /// Keeps how far another validator has staged. One that is behind has no steps for the next block, but keeps the reach
    /// that it has saved.
    pub fn hear_staged(&mut self, from: PublicKey, staged: Staged) {
        match self.others.get_mut(&from) {
            Some(peer) if staged == Staged::BEHIND => {
                peer.word =
                    Some(Word { height: self.next.height, ready: 0, staged, reach: peer.reach.clone() });
            }
            Some(peer) => peer.staged = Some(staged),
            None => {}
        }
    }

    /// Keeps where another validator's staged work ends, and the most steps that it takes in one splice.
    pub fn hear_reach(&mut self, from: PublicKey, reach: Position, splice: u32) {
        if let Some(peer) = self.others.get_mut(&from).or(self.newcomers.get_mut(&from)) {
            (peer.reach, peer.splice) = (Some(reach), Some(splice));
        }
    }

    /// Notes the latter for this node.
    pub fn set_own_splice(&mut self, steps: u32) {
        self.own_splice = steps;
    }

    /// Notes the steps of a block that this node has run, which come off every earlier report.
    pub fn ran(&mut self, height: Height, steps: u32) {
        self.taken.insert(height, steps);
        self.taken.retain(|at, _| at + 2 * STANDING_BLOCKS >= height);
    }

    /// Notes where the sweep ends in the block that is about to be [committed](Self::committed).
    pub fn set_cursor(&mut self, end: Option<Position>) {
        self.cursor = end;
    }

    /// Notes a final block, whether its sweep goes on, and the rule that left no room for another step.
    pub fn committed(&mut self, height: Height, steps: u32, goes_on: bool, bound: Option<Limiter>) {
        let standing = self.standing();
        let has_quorum = self.next.height == height && standing.len() >= self.quorum();
        self.limiter =
            bound.or_else(|| has_quorum.then(|| self.holder(&standing, steps))).filter(|_| goes_on);
        let scheduled = self.scheduled(self.common_rate(&standing));
        self.owed = (self.owed + scheduled - i64::from(steps)).min((MOST_OWED_BLOCKS - 1) * scheduled);
        self.ran(height, steps);
    }

    /// The sweep of the next block, if this node leads it after so many `failed` proposals of that height.
    ///
    /// Liars may report work that no quorum then votes for. So each failure halves it.
    pub fn plan(&self, failed: u32) -> Plan {
        let standing = self.standing();
        let rate = self.common_rate(&standing);
        let schedule = match self.next.is_awaited {
            true => self.part_of(rate),
            false => (self.owed + self.scheduled(rate)).clamp(0, u32::MAX.into()) as u32,
        };
        let Some(own) = &self.own.reach else {
            let steps = self.bounds(standing.iter().map(|it| it.steps).collect(), self.own.ready);
            let most = [self.most_steps(rate), schedule, trickle(rate)];
            let steps = steps.into_iter().zip(most).map(|(steps, most)| steps.min(most)).max();
            return Plan::Steps(steps.unwrap_or(0).unbounded_shr(failed));
        };
        let reaches = self.words().map(|(_, it)| it.reach.clone().unwrap_or_default());
        let [lowest, of_quorum, own] = self.bounds(reaches.collect(), own.clone());
        let lowest = self.coming().filter_map(|(_, it)| it.reach.clone()).fold(lowest, Position::min);
        // One that is away has timed no splice since, and the block's weight still bounds what it replays.
        let splices = standing
            .iter()
            .filter(|it| it.is_present)
            .filter_map(|it| self.others.get(&it.identity?)?.splice);
        let spliced = splices.chain([self.own_splice]).filter(|most| *most < u32::MAX).min();
        let spliced = spliced.unwrap_or(UNTIMED_SPLICE);
        // Parts of a rate that nobody has timed are no bound.
        let owed = |steps: u32| if rate < u32::MAX { steps } else { steps.min(spliced.max(UNTIMED_SPLICE)) };
        let halved =
            |most: u32| if failed == 0 { most } else { most.min(self.own.ready).unbounded_shr(failed) };
        Plan::Ends([
            (lowest, halved(self.most_steps(rate).min(spliced))),
            (of_quorum, halved(owed(schedule))),
            (own, halved(owed(trickle(rate)))),
        ])
    }

    /// How far a block may go freely, for the schedule, and for the trickle: to the lowest of the `reports`, to a quorum's,
    /// and to this node's `own`, which is among them. Only the last counts until a quorum has been heard.
    fn bounds<T: Clone + Default + Ord>(&self, mut reports: Vec<T>, own: T) -> [T; 3] {
        reports.sort_unstable();
        let spare = reports.len().checked_sub(self.quorum());
        let at =
            |rank: Option<usize>| rank.map_or(T::default(), |rank| reports[rank].clone().min(own.clone()));
        [at(spare.and(Some(0))), at(spare), own]
    }

    /// The steps that a block may take even if this node reports none. It stages those before all else.
    pub fn least_steps(&self) -> u32 {
        let standing = self.standing();
        let median = |read: fn(&Claim) -> u32| ranked(&standing, standing.len() / 2, read);
        (median(|it| it.rate) / SCHEDULE_PARTS * MOST_OWED_BLOCKS as u32).min(median(|it| it.steps)).max(1)
    }

    /// Whether this rate is well below the validators' median.
    pub fn is_slow(&self, rate: u32) -> bool {
        let rates = self.others.values().filter_map(|peer| Some(peer.staged?.rate));
        let mut rates = Vec::from_iter(rates.filter(|rate| *rate < u32::MAX));
        rates.sort_unstable();
        rates
            .get(rates.len() / 2)
            .is_some_and(|&median| u64::from(rate) * 100 < u64::from(median) * SLOW_PERCENT)
    }

    /// What limited the last block of a running sweep, if this node can tell.
    pub fn limiter(&self) -> Option<Limiter> {
        self.limiter
    }

    /// The steps that each validator has staged beyond the cursor, by the reports that stand.
    pub fn staged(&self) -> Vec<(PublicKey, u32)> {
        let ahead = |(key, it): (Option<PublicKey>, &Word)| Some((key?, self.left_of(it.staged.steps, it)));
        self.words().filter_map(ahead).collect()
    }

    /// The reports that stand. The first is this node's.
    fn words(&self) -> impl Iterator<Item = (Option<PublicKey>, &Word)> {
        let others = self.others.iter().filter_map(|(key, peer)| Some((Some(*key), peer.word.as_ref()?)));
        [(self.identity, &self.own)].into_iter().chain(others.filter(|(_, word)| self.stands(word)))
    }

    /// Those of the newcomers.
    fn coming(&self) -> impl Iterator<Item = (Option<PublicKey>, &Word)> {
        let words = self.newcomers.iter().filter_map(|(key, peer)| Some((Some(*key), peer.word.as_ref()?)));
        words.filter(|(_, word)| self.stands(word))
    }

    fn is_present(&self, word: &Word) -> bool {
        word.height + 1 >= self.next.height && word.staged != Staged::BEHIND
    }

    fn stands(&self, word: &Word) -> bool {
        let Next { height, enacted_at, is_awaited, can_be_staged } = self.next;
        let waits_for_absent = can_be_staged && !is_awaited;
        let is_of_migration = enacted_at.is_some_and(|at| word.height >= at);
        let blocks = if is_of_migration && waits_for_absent { STANDING_BLOCKS } else { 1 };
        (height.saturating_sub(blocks)..=height + 1).contains(&word.height)
            && (waits_for_absent || word.staged != Staged::BEHIND)
    }

    fn standing(&self) -> Vec<Claim> {
        let standing = |(identity, it): (Option<PublicKey>, &Word)| Claim {
            identity,
            // However far it has staged, it adopts no more in one block than it has shown.
            steps: match self.next.can_be_staged {
                true => self.left_of(it.staged.steps.max(it.ready), it).min(it.ready),
                false => it.ready,
            },
            rate: it.staged.rate,
            is_present: self.is_present(it),
        };
        self.words().map(standing).collect()
    }

    /// What the blocks since a report have left of its `steps`.
    fn left_of(&self, steps: u32, report: &Word) -> u32 {
        let since = self.taken.range(report.height.min(self.next.height)..self.next.height);
        since.fold(steps, |left, (_, taken)| left.saturating_sub(*taken))
    }

    /// The steps that all but the slowest f stage in a slot. No liar can raise it above this node's own.
    fn common_rate(&self, standing: &[Claim]) -> u32 {
        let rank = faults(self.others.len() + 1).min(standing.len() - 1);
        ranked(standing, rank, |it| it.rate).min(self.own.staged.rate)
    }

    /// What a block may take, so that those who are away can still catch up in time.
    fn most_steps(&self, rate: u32) -> u32 {
        let Next { height, enacted_at, is_awaited, .. } = self.next;
        let last_heard = self.others.values().map(|peer| peer.word.as_ref().map_or(0, |it| it.height)).min();
        let since = last_heard.unwrap_or(height).max(enacted_at.unwrap_or(height));
        let is_long = !is_awaited && height.saturating_sub(since) >= LONG_ABSENCE_BLOCKS;
        if is_long { (u64::from(rate) * LONG_ABSENCE_PERCENT).div_ceil(100) as u32 } else { u32::MAX }
    }

    /// What the schedule adds with the next block.
    fn scheduled(&self, rate: u32) -> i64 {
        let has_begun = self.next.enacted_at.is_some_and(|at| self.next.height >= at + STANDING_BLOCKS);
        if has_begun { self.part_of(rate).into() } else { 0 }
    }

    /// The schedule's part of a rate in the next block. If that is less than a step, some blocks have one.
    fn part_of(&self, rate: u32) -> u32 {
        let has_step = self.next.height % u64::from(SCHEDULE_PARTS) < rate.into();
        (rate / SCHEDULE_PARTS).max(has_step.into())
    }

    fn quorum(&self) -> usize {
        quorum(self.others.len() + 1)
    }

    /// Whose report has bounded a block that took so many `steps`, by the measure that [`Self::plan`] goes by.
    ///
    /// Among equal machines one always reports the least, while the others pile up steps. So that alone names nobody.
    fn holder(&self, standing: &[Claim], steps: u32) -> Limiter {
        match self.own.reach {
            Some(_) => self.holder_by_reach(standing, steps).unwrap_or(Limiter::Nobody),
            None => self.holder_by_steps(standing),
        }
    }

    fn holder_by_reach(&self, standing: &[Claim], steps: u32) -> Option<Limiter> {
        let newcomers = self.coming().filter(|(_, it)| it.reach.is_some());
        let mut words = Vec::from_iter(self.words().chain(newcomers));
        words.sort_by_key(|&(_, it)| (&it.reach, self.is_present(it)));
        let ((key, lowest), (_, median)) = (words[0], words[words.len() / 2]);
        // A block that has stopped short of every reach had another bound.
        let has_stopped_it = self.cursor.is_none() || lowest.reach <= self.cursor;
        let key = key.filter(|_| has_stopped_it && lowest.reach < median.reach)?;
        let staged = ranked(standing, standing.len() / 2, |it| it.steps);
        let is_idle = steps < staged.min(self.common_rate(standing)) / SCHEDULE_PARTS;
        if !self.is_present(lowest) || self.newcomers.contains_key(&key) {
            Some(Limiter::CatchingUp(key))
        } else {
            (is_idle || self.is_slow(lowest.staged.rate)).then_some(Limiter::Slow(key))
        }
    }

    fn holder_by_steps(&self, standing: &[Claim]) -> Limiter {
        let lowest =
            standing.iter().min_by_key(|it| (it.steps, it.is_present)).expect("its own report stands");
        let median = ranked(standing, standing.len() / 2, |it| it.steps);
        let is_idle = || lowest.steps < median.min(self.common_rate(standing)) / SCHEDULE_PARTS;
        match lowest.identity.filter(|_| lowest.steps < median) {
            Some(key) if !lowest.is_present => Limiter::CatchingUp(key),
            Some(key) if self.is_slow(lowest.rate) || is_idle() => Limiter::Slow(key),
            _ => Limiter::Nobody,
        }
    }
}

fn trickle(rate: u32) -> u32 {
    (rate / TRICKLE_PARTS).max((rate >= LEAST_TRICKLING_RATE).into())
}

/// The value that has `rank` others below it.
fn ranked(standing: &[Claim], rank: usize, read: impl Fn(&Claim) -> u32) -> u32 {
    *Vec::from_iter(standing.iter().map(read)).select_nth_unstable(rank).1
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEIGHT: Height = 20;

    fn key(number: u8) -> PublicKey {
        PublicKey([number; 32])
    }

    fn at(key: u8) -> Position {
        Position { key: vec![key], ..Position::default() }
    }

    /// Four validators and a newcomer have staged 600 steps each. One of them reported a lower reach so many blocks ago.
    fn limiter((laggard, age): (u8, Height), (cursor, steps): (u8, u32)) -> Option<Limiter> {
        let (mut reports, staged) =
            (Reports::new(Some(key(0)), (0..4).map(key)), Staged { steps: 600, rate: 600 });
        reports.set_newcomers([key(4)].into_iter());
        let next =
            Next { height: HEIGHT, enacted_at: Some(HEIGHT - 5), is_awaited: false, can_be_staged: true };
        reports.set_own(next, 600, staged, Some(at(200)));
        for peer in 1..=4 {
            let (reach, age) = if peer == laggard { (50, age) } else { (200, 0) };
            reports.hear_staged(key(peer), staged);
            reports.hear_reach(key(peer), at(reach), u32::MAX);
            reports.hear(key(peer), &Report::new(HEIGHT - age, 600, 0));
        }
        reports.set_cursor(Some(at(cursor)));
        reports.committed(HEIGHT, steps, true, None);
        reports.limiter()
    }

    #[test]
    fn whoever_has_the_reach_that_a_block_stopped_at_is_named() {
        assert_eq!(limiter((3, 4), (51, 37)), Some(Limiter::CatchingUp(key(3))), "it is silent");
        assert_eq!(limiter((3, 0), (51, 37)), Some(Limiter::Slow(key(3))), "it is slow to level");
        assert_eq!(limiter((4, 0), (50, 37)), Some(Limiter::CatchingUp(key(4))), "it is a newcomer");
    }

    #[test]
    fn nobody_is_named_for_a_block_that_went_far_or_had_another_bound() {
        assert_eq!(limiter((3, 0), (50, 500)), Some(Limiter::Nobody));
        assert_eq!(limiter((3, 4), (20, 37)), Some(Limiter::Nobody));
    }
}
