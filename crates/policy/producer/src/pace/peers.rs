//! What the validators have offered, and who is present.

use super::{
    Capacity, Limiter, Limits, Report, Staged,
    limiter::{History, SLOW_PERCENT, percent},
    limits::{NOTHING, Offer},
};
use std::collections::{BTreeMap, VecDeque};
use stepwise_types::{Height, PublicKey, faults, quorum};

/// A wait of more block times than this is a stall, and as many blocks after it take in its backlog.
pub const STALL_BLOCKS: u32 = 3;

/// The percent that is trusted of everybody's speed after a stall.
const DOUBT_PERCENT: u64 = 80;

/// A leader remembers so many of its blocks that left no call waiting.
pub const CARRIED_BLOCKS: usize = 4;

/// A validator asks the sweep to ease once in each block time, and that stands for so many blocks.
const EASING_BLOCKS: Height = 2;

/// The offers of every validator, this one included.
pub struct Peers {
    identity: Option<PublicKey>,
    own: Report,
    own_staged: Staged,
    chunk: Chunk,
    others: BTreeMap<PublicKey, Peer>,
    /// The height of this node's first report.
    first: Option<Height>,
    /// The last block that came after a stall.
    stalled: Option<Height>,
    /// The calls of this node's last blocks that left none waiting, newest first.
    carried: VecDeque<u32>,
    /// The steps by which the last leaders fell short of the least pace.
    shortfall: i64,
    history: History,
}

#[derive(Default)]
struct Peer {
    report: Option<Report>,
    staged: Option<Staged>,
    /// The last block for which it has asked the sweep to ease.
    eases_through: Option<Height>,
}

/// What a node knows of the steps that it offers, which is the same for every validator.
#[derive(Clone, Copy, Debug, Default)]
pub struct Chunk {
    /// Whether they reach the end of the sweep or the ceiling on steps, after a whole slot of staging.
    pub is_all: bool,
    /// Whether a block takes no more of them than a quorum stages for one, however many have piled up.
    pub leaves_slack: bool,
}

/// A final block of a running sweep.
#[derive(Clone, Copy, Debug)]
pub struct Swept {
    /// Its steps.
    pub steps: u32,
    /// Its transactions.
    pub calls: u32,
    /// The rule that left no room for another step, if one did.
    pub bound: Option<Limiter>,
}

impl Peers {
    /// Has heard nobody yet. A follower has no identity.
    pub fn new(identity: Option<PublicKey>, validators: impl Iterator<Item = PublicKey>) -> Self {
        let mut peers = Self {
            identity,
            own: Report { height: 0, time_ms: 0, capacity: Capacity::default() },
            own_staged: Staged::UNKNOWN,
            chunk: Chunk::default(),
            others: BTreeMap::new(),
            first: None,
            stalled: None,
            carried: VecDeque::new(),
            shortfall: 0,
            history: History::default(),
        };
        peers.set_validators(validators);
        peers
    }

    /// Follows a change of validators, and keeps what it knows of those who stay.
    pub fn set_validators(&mut self, validators: impl Iterator<Item = PublicKey>) {
        let others = validators.filter(|key| Some(*key) != self.identity);
        self.others = others.map(|key| (key, self.others.remove(&key).unwrap_or_default())).collect();
    }

    /// Keeps this node's own offer. Plans are for its block.
    pub fn set_own(&mut self, report: Report, staged: Staged, chunk: Chunk) {
        self.first.get_or_insert(report.height);
        (self.own, self.own_staged, self.chunk) = (report, staged, chunk);
    }

    /// This node's last report.
    pub fn own(&self) -> &Report {
        &self.own
    }

    /// Keeps another validator's report.
    pub fn hear(&mut self, from: PublicKey, report: Report) {
        self.others.entry(from).and_modify(|peer| peer.report = Some(report));
    }

    /// Keeps how far another validator has staged.
    pub fn hear_staged(&mut self, from: PublicKey, staged: Staged) {
        if let Some(peer) = self.others.get_mut(&from) {
            peer.staged = Some(staged);
            peer.eases_through = (staged == Staged::BEHIND).then_some(self.own.height + EASING_BLOCKS);
        }
    }

    /// Notes a block that took all of the `calls` that waited for it.
    pub fn carry(&mut self, calls: u32) {
        self.carried.push_front(calls);
        self.carried.truncate(CARRIED_BLOCKS);
    }

    /// The most calls that one of the last such blocks took.
    pub fn carried(&self) -> u32 {
        self.carried.iter().copied().max().unwrap_or(0)
    }

    /// Notes that the block at `height` comes after a stall.
    pub fn stall(&mut self, height: Height) {
        self.stalled = Some(height);
    }

    /// Notes a final block, with its sweep if that goes on.
    pub fn committed(&mut self, height: Height, swept: Option<Swept>) {
        let mut history = std::mem::take(&mut self.history);
        let limits = Some(self.limits()).filter(|it| self.own.height == height && it.has_quorum());
        let shortfall = swept.zip(limits.as_ref()).map_or(0, |(swept, limits)| limits.shortfall_after(swept));
        if let Some(swept) = swept {
            history.note(swept, limits.as_ref());
            self.history = history;
        }
        self.shortfall = shortfall;
    }

    /// Whether this rate is well below the median of those that the others last gave.
    pub fn is_slow(&self, rate: u32) -> bool {
        self.median_rate().is_some_and(|median| percent(rate, median) < SLOW_PERCENT)
    }

    /// That median, if any validator has timed its staging.
    pub fn median_rate(&self) -> Option<u32> {
        let rates = self.others.values().filter_map(|peer| Some(peer.staged?.rate));
        let mut rates = Vec::from_iter(rates.filter(|rate| (1..u32::MAX).contains(rate)));
        rates.sort_unstable();
        rates.get(rates.len() / 2).copied()
    }

    /// What limits the pace of a running sweep, if this node can tell.
    pub fn limiter(&self) -> Option<Limiter> {
        self.history.limiter()
    }

    /// The steps that each validator has staged, but for those that have fallen silent.
    pub fn staged(&self) -> Vec<(PublicKey, u32)> {
        let Limits { offers, behind, .. } = self.limits();
        let present = offers.iter().filter_map(|it| Some((it.identity?, it.staged.steps)));
        present.chain(behind.into_iter().map(|key| (key, 0))).collect()
    }

    /// The offers for the block that this node last reported for. One for the block before still stands.
    pub fn limits(&self) -> Limits<'_> {
        let (height, validators) = (self.own.height, self.others.len() + 1);
        let is_soon_after =
            |event: Option<Height>| event.is_some_and(|at| height < at + Height::from(STALL_BLOCKS));
        let percent = if is_soon_after(self.stalled) { DOUBT_PERCENT } else { 100 };
        let own = Offer {
            identity: self.identity,
            capacity: &self.own.capacity,
            percent: 100,
            staged: self.own_staged,
        };
        let (mut offers, mut behind) = (vec![own], Vec::new());
        for (&key, peer) in &self.others {
            if peer.eases_through >= Some(height) {
                behind.push(key);
            } else if let Some(report) = peer.report.as_ref().filter(|it| it.height.abs_diff(height) <= 1) {
                let staged = peer.staged.unwrap_or(Staged::UNKNOWN);
                offers.push(Offer { identity: Some(key), capacity: &report.capacity, percent, staged });
            }
        }
        // Costs are least known in the first blocks after a start or a stall.
        let is_unsure = is_soon_after(self.identity.and(self.first)) || is_soon_after(self.stalled);
        Limits {
            has_absent: offers.len() + behind.len() < validators,
            offers,
            behind,
            faults: faults(validators),
            quorum: quorum(validators),
            chunk: self.chunk,
            shortfall: self.shortfall,
            carried: if is_unsure { 0 } else { self.carried() },
        }
    }

    /// The same for a leader. Its block needs a quorum, so those that it lacks of one count as offering nothing.
    pub fn limits_to_lead(&self) -> Limits<'_> {
        let mut limits = self.limits();
        limits.offers.resize(limits.offers.len().max(limits.quorum), NOTHING);
        limits
    }
}
