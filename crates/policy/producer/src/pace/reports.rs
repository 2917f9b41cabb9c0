//! The latest word of every validator. [`Reports::plan`] says how far that lets a block go.

use super::{Limiter, Report, Saved, Staged};
use std::collections::BTreeMap;
use stepwise_types::{Height, Position, PublicKey, faults, quorum};

/// The schedule starts so many blocks after H, and the status shows a report for so many.
pub const STANDING_BLOCKS: Height = 10;

/// A validator is slow if it stages under this percent of the median's rate.
const SLOW_PERCENT: u64 = 70;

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

/// The calls of a final block.
#[derive(Clone, Copy, Debug, Default)]
pub struct Calls {
    /// Their number.
    pub count: u64,
    /// What they weigh.
    pub weight: u64,
    /// What they could have weighed.
    pub limit: u64,
    /// Whether the block is H or a later one of a migration.
    pub follow_h: bool,
}

/// What this node has heard, and has said itself.
pub struct Reports {
    pub(super) identity: Option<PublicKey>,
    pub(super) next: Next,
    /// Where the sweep of that block starts, if its protocol names positions.
    pub(super) cursor: Option<Position>,
    pub(super) own: Word,
    pub(super) own_splice: u32,
    pub(super) own_levelling_rate: u32,
    pub(super) others: BTreeMap<PublicKey, Peer>,
    /// Those that are to get a seat. While they report, they hold the cursor as a validator does, but count towards no quorum.
    pub(super) newcomers: BTreeMap<PublicKey, Peer>,
    /// The steps of the last blocks.
    taken: BTreeMap<Height, u32>,
    pub(super) calls: Calls,
    /// The steps by which the cursor is behind the schedule. It is negative while the cursor is ahead.
    pub(super) owed: i64,
    limiter: Option<Limiter>,
}

#[derive(Default)]
pub(super) struct Peer {
    /// These come just before the report that they belong to.
    staged: Option<Staged>,
    reach: Option<Position>,
    pub splice: Option<u32>,
    pub word: Option<Word>,
    pub saved: Saved,
    /// The calls that its saved work has yet to be brought level with when a block adopts it.
    pub unlevelled: u64,
}

/// How far a validator had come before one block.
pub(super) struct Word {
    pub height: Height,
    /// The steps that it had run for that block.
    pub ready: u32,
    pub staged: Staged,
    pub reach: Option<Position>,
}

/// How a validator takes part in the next block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Presence {
    Silent,
    /// It says that it is catching up.
    Behind,
    /// Its last report was for the block before.
    Late,
    Present,
}

/// What one validator allows the next block.
pub(super) struct Claim {
    pub identity: Option<PublicKey>,
    pub presence: Presence,
    pub has_seat: bool,
    /// As in [`Staged`].
    pub rate: u32,
    /// The most steps in one splice.
    pub splice: u32,
    /// What is left of the steps that it has run ahead.
    pub steps: u32,
    /// How far a chunk may go with any turns of large accounts, and how far with few.
    pub reach: Position,
    pub but_for_turns: Position,
}

impl Claim {
    /// Whether it runs blocks as they come.
    pub fn is_live(&self) -> bool {
        self.presence >= Presence::Late
    }

    pub fn is_heard(&self) -> bool {
        self.has_seat && self.presence > Presence::Silent
    }
}

impl Reports {
    /// Has heard nobody yet. A follower has no identity.
    pub fn new(identity: Option<PublicKey>, validators: impl Iterator<Item = PublicKey>) -> Self {
        let mut reports = Self {
            identity,
            next: Next::default(),
            cursor: None,
            own: Word { height: 0, ready: 0, staged: Staged::UNKNOWN, reach: None },
            own_splice: u32::MAX,
            own_levelling_rate: u32::MAX,
            others: BTreeMap::new(),
            newcomers: BTreeMap::new(),
            taken: BTreeMap::new(),
            calls: Calls::default(),
            owed: 0,
            limiter: None,
        };
        reports.set_validators(validators);
        reports
    }

    /// Follows a change of validators, and keeps what it knows of those who stay or join.
    pub fn set_validators(&mut self, validators: impl Iterator<Item = PublicKey>) {
        let mut known = |key| self.others.remove(&key).or_else(|| self.newcomers.remove(&key));
        let others = validators.filter(|key| Some(*key) != self.identity);
        self.others = others.map(|key| (key, known(key).unwrap_or_default())).collect();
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

    /// Notes where the sweep of that block starts.
    pub fn set_cursor(&mut self, cursor: Option<Position>) {
        self.cursor = cursor;
    }

    /// Notes the most steps that this node takes in one splice.
    pub fn set_own_splice(&mut self, steps: u32) {
        self.own_splice = steps;
    }

    /// Notes what this node has said in [`Saved::levelling_rate`].
    pub fn set_own_levelling_rate(&mut self, units: u32) {
        self.own_levelling_rate = units;
    }

    /// The steps that this node has reported for the block at `height`, if that is the last that it has prepared.
    pub fn ready_for(&self, height: Height) -> Option<u32> {
        (self.own.height == height).then_some(self.own.ready)
    }

    /// Keeps another validator's report.
    pub fn hear(&mut self, from: PublicKey, report: &Report) {
        let unlevelled = self.calls.count;
        if let Some(peer) = self.peer(from) {
            let (staged, reach) = (peer.staged.unwrap_or(Staged::UNKNOWN), peer.reach.clone());
            peer.word = Some(Word { height: report.height, ready: report.ready(), staged, reach });
            peer.unlevelled = unlevelled;
        }
    }

    /// Keeps how far another validator has staged, or that it is behind.
    pub fn hear_staged(&mut self, from: PublicKey, staged: Staged) {
        match self.others.get_mut(&from) {
            Some(peer) if staged == Staged::BEHIND => {
                peer.word = Some(Word { height: self.next.height, ready: 0, staged, reach: None });
            }
            Some(peer) => (peer.staged, peer.saved.rate) = (Some(staged), staged.rate),
            None => {}
        }
    }

    /// Keeps where another validator's staged work ends, and the most steps that it takes in one splice.
    pub fn hear_reach(&mut self, from: PublicKey, reach: Position, splice: u32) {
        if let Some(peer) = self.peer(from) {
            // It reports only what it has saved.
            for saved in [&mut peer.saved.kept.reach, &mut peer.saved.kept.but_for_turns] {
                *saved = reach.clone().max(saved.clone());
            }
            (peer.reach, peer.splice) = (Some(reach), Some(splice));
        }
    }

    /// Keeps what another validator has saved. That may be less than it has said before.
    pub fn hear_saved(&mut self, from: PublicKey, saved: Saved) {
        if let Some(peer) = self.peer(from) {
            peer.saved = saved;
        }
    }

    /// Notes that no upgrade is pending or under way, so that nothing saved is of use any more.
    pub fn forget_saved(&mut self) {
        self.peers().for_each(|peer| peer.saved = Saved::default());
    }

    /// Notes the steps of a block that this node has run, which come off every earlier report.
    pub fn ran(&mut self, height: Height, steps: u32) {
        self.taken.insert(height, steps);
        self.taken.retain(|at, _| at + 2 * STANDING_BLOCKS >= height);
    }

    /// Notes the steps of a final block and where they end, whether its sweep goes on, and the rule that left no room for
    /// another step.
    pub fn committed(
        &mut self,
        height: Height,
        (steps, end): (u32, Option<&Position>),
        goes_on: bool,
        bound: Option<Limiter>,
    ) {
        let claims = self.claims();
        let has_quorum = self.next.height == height && heard(&claims).count() >= self.quorum();
        self.limiter =
            bound.or_else(|| has_quorum.then(|| self.holder(&claims, steps, end))).filter(|_| goes_on);
        self.follow_schedule(&claims, steps);
        self.ran(height, steps);
    }

    /// Notes the calls of that block. Before H a replay keeps saved work level with all but the last block.
    pub fn set_calls(&mut self, calls: Calls) {
        self.calls = calls;
        for peer in self.peers() {
            peer.unlevelled = calls.count + if calls.follow_h { peer.unlevelled } else { 0 };
        }
    }

    /// Whether this rate is well below the validators' median.
    pub fn is_slow(&self, rate: u32) -> bool {
        median_of_timed(self.others.values().filter_map(|peer| Some(peer.staged?.rate)))
            .is_some_and(|median| u64::from(rate) * 100 < u64::from(median) * SLOW_PERCENT)
    }

    /// What limited the last block of a running sweep, if this node can tell.
    pub fn limiter(&self) -> Option<Limiter> {
        self.limiter
    }

    /// The steps that each validator has staged beyond the cursor, by the recent reports.
    pub fn staged(&self) -> Vec<(PublicKey, u32)> {
        let Next { height, enacted_at, .. } = self.next;
        let since = enacted_at.unwrap_or(height).min(height.saturating_sub(1));
        let recent = since.max(height.saturating_sub(STANDING_BLOCKS))..=height + 1;
        let others = self.others.iter().filter_map(|(key, peer)| Some((*key, peer.word.as_ref()?)));
        let words = self.identity.map(|key| (key, &self.own)).into_iter().chain(others);
        let words = words.filter(|(_, it)| recent.contains(&it.height));
        words.map(|(key, it)| (key, self.left_of(it.staged.steps, it))).collect()
    }

    /// Those of all that the next block must suit. The first is this node's.
    pub(super) fn claims(&self) -> Vec<Claim> {
        let own = Claim { identity: self.identity, splice: self.own_splice, ..self.reported(&self.own) };
        let levelling_rate = self.levelling_rate();
        let of = |(key, peer): (&PublicKey, &Peer)| Claim {
            identity: Some(*key),
            ..self.claim_of(peer, levelling_rate)
        };
        // What cannot be staged has a limit that suits any validator, and so the absent ones.
        let others = self.others.iter().map(of).filter(|it| it.is_live() || self.next.can_be_staged);
        let coming =
            self.newcomers.iter().filter(|(_, peer)| self.own.reach.is_some() && peer.reach.is_some());
        let coming = coming.map(of).filter(Claim::is_live).map(|it| Claim { has_seat: false, ..it });
        [own].into_iter().chain(others).chain(coming).collect()
    }

    fn claim_of(&self, peer: &Peer, levelling_rate: Option<u32>) -> Claim {
        let (height, splice) = (self.next.height, peer.splice.unwrap_or(u32::MAX));
        let word = peer.word.as_ref().filter(|it| it.height <= height + 1);
        let saved = |presence| self.claim_by_saved(peer, presence, levelling_rate);
        match word.map(|it| (it, it.staged == Staged::BEHIND, height.saturating_sub(it.height))) {
            // It says so once in a block time, which may fall just after a block.
            Some((_, true, 0..=2)) => Claim { rate: 0, ..saved(Presence::Behind) },
            Some((word, false, 0)) => Claim { splice, ..self.reported(word) },
            Some((word, false, 1)) => {
                let (reported, saved) = (self.reported(word), saved(Presence::Late));
                Claim {
                    presence: Presence::Late,
                    splice,
                    reach: saved.reach.max(reported.reach.clone()),
                    but_for_turns: saved.but_for_turns.max(reported.reach.clone()),
                    ..reported
                }
            }
            _ => saved(Presence::Silent),
        }
    }

    fn reported(&self, word: &Word) -> Claim {
        let reach = word.reach.clone().unwrap_or_default();
        Claim {
            identity: None,
            presence: Presence::Present,
            has_seat: true,
            rate: word.staged.rate,
            splice: u32::MAX,
            // However far it has staged, it adopts no more in one block than it has shown.
            steps: match self.next.can_be_staged {
                true => self.left_of(word.staged.steps.max(word.ready), word).min(word.ready),
                false => word.ready,
            },
            but_for_turns: reach.clone(),
            reach,
        }
    }

    /// What the blocks since a report have left of its `steps`.
    fn left_of(&self, steps: u32, report: &Word) -> u32 {
        let since = self.taken.range(report.height.min(self.next.height)..self.next.height);
        since.fold(steps, |left, (_, taken)| left.saturating_sub(*taken))
    }

    /// The steps that all but the slowest f stage in a slot. No liar can raise it above this node's own.
    pub(super) fn common_rate(&self, claims: &[Claim]) -> u32 {
        let mut rates = Vec::from_iter(heard(claims).map(|it| it.rate));
        let rank = faults(self.others.len() + 1).min(rates.len() - 1);
        (*rates.select_nth_unstable(rank).1).min(self.own.staged.rate)
    }

    pub(super) fn quorum(&self) -> usize {
        quorum(self.others.len() + 1)
    }

    fn peer(&mut self, key: PublicKey) -> Option<&mut Peer> {
        self.others.get_mut(&key).or(self.newcomers.get_mut(&key))
    }

    fn peers(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.others.values_mut().chain(self.newcomers.values_mut())
    }
}

/// The claims that count towards a quorum. This node's is always among them.
pub(super) fn heard(claims: &[Claim]) -> impl Iterator<Item = &Claim> {
    claims.iter().filter(|it| it.is_heard())
}

/// The median of a figure over those.
pub(super) fn median<T: Ord>(claims: &[Claim], read: impl Fn(&Claim) -> T) -> T {
    let mut values = Vec::from_iter(heard(claims).map(read));
    values.sort_unstable();
    values.swap_remove(values.len() / 2)
}

/// The median of the rates that somebody has timed.
pub(super) fn median_of_timed(rates: impl Iterator<Item = u32>) -> Option<u32> {
    let mut rates = Vec::from_iter(rates.filter(|rate| *rate < u32::MAX));
    rates.sort_unstable();
    rates.get(rates.len() / 2).copied()
}
