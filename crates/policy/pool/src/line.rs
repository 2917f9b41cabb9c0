//! What waits outside after an outage, so that the oldest get in first.
//!
//! Room that goes to whoever asks next leaves some out until they expire, although blocks carry all of the traffic.
//! What a node accepts does not show what it keeps refusing. So it checks a sample of that, and remembers it.
//!
//! Flooders always have the oldest, so they must go last. While blocks carry the traffic, nothing waits much longer
//! than the outage's own transactions did. So a line that gets older than that holds a flood.
//!
//! A flood that is never resent, or that gets in, does not grow old. It shows by having more than its part.

use crate::{admitted::size, room::LEAST_BLOCKS, shares::Shares};
use std::collections::{BTreeMap, BTreeSet};
use stepwise_engine::Checked;
use stepwise_types::{Hash, Height, PublicKey, Transaction, limits::PROMISED_EXPIRY};

/// One refused transaction in so many is checked.
const ONE_IN: usize = 16;

/// It bounds the memory, and the work for each block.
const MAX_WAITERS: usize = 1 << 16;

/// The blocks after which one that has not come again has left the line. Clients rest between their tries.
const MEMORY_BLOCKS: Height = 4;

/// The blocks that a chain may take to get back to its pace, and clients to find it again.
const RECOVERY_BLOCKS: Height = 8;

/// Under one part in so many of the line, or of its members, are stragglers and decide nothing.
const FEW: usize = 8;

/// So many of a member's resent transactions may be missing from the sample by chance.
const CHANCE: usize = 2;

/// A transaction of the sample.
struct Waiter {
    signer: PublicKey,
    expires: Height,
    size: usize,
    /// The finalized height at its last try.
    tried: Height,
    is_resent: bool,
}

/// It lasts from an outage until nothing waits outside, or until blocks cannot carry it even without the flooders.
pub struct Line {
    /// Nobody who lacks it can aim for the sample, or avoid it.
    salt: [u8; 16],
    /// The finalized height, and the outage's last.
    height: Height,
    outage: Height,
    /// The last height at which any waited.
    waited: Height,
    /// The height by which all but a few members' transactions of the outage have run.
    stranded: Height,
    /// The most that a block was expected to hold since.
    block: usize,
    waiters: BTreeMap<Hash, Waiter>,
    /// Those that left because they did not come again in time. A slow client's still count as resent.
    lapsed: BTreeSet<Hash>,
    /// As of the last block: who floods, and the size of the others' by member and up to each expiry.
    flooders: BTreeSet<PublicKey>,
    members: Shares,
    up_to: BTreeMap<Height, usize>,
    /// How many of each of those members' have been resent.
    resent: Shares,
}

/// Where a transaction stands in the line.
pub struct Rank {
    /// The percent of the line that expires before it.
    pub percent: usize,
    /// The blocks that the line's first has left, or this one if that is fewer.
    pub blocks_left: Height,
}

impl Line {
    pub fn after(outage: Height, salt: [u8; 16]) -> Self {
        let (waiters, lapsed, flooders, members, up_to, resent) = Default::default();
        let (height, waited, stranded) = (outage, outage, outage + RECOVERY_BLOCKS);
        Self {
            salt,
            height,
            outage,
            waited,
            stranded,
            block: 0,
            waiters,
            lapsed,
            flooders,
            members,
            up_to,
            resent,
        }
    }

    /// Notes that a transaction is refused, and says whether it should be checked so that it can [`join`](Self::join).
    pub fn refuse(&mut self, id: &Hash, expires: Height) -> bool {
        if let Some(waiter) = self.waiters.get_mut(id) {
            (waiter.tried, waiter.is_resent) = (self.height, true);
            return false;
        }
        self.explains(expires)
            && self.waiters.len() < MAX_WAITERS
            && usize::from(Hash::of_parts(&[&self.salt, &id.0]).0[0]) % ONE_IN == 0
    }

    /// Notes that a checked transaction is refused.
    pub fn join(&mut self, checked: &Checked) {
        let (id, signer, expires) = (checked.id(), checked.signer, checked.expires);
        if self.refuse(&id, expires) {
            let (size, tried, is_resent) = (size(checked), self.height, self.lapsed.remove(&id));
            self.waiters.insert(id, Waiter { signer, expires, size, tried, is_resent });
        }
    }

    pub fn leave(&mut self, id: &Hash) {
        self.waiters.remove(id);
    }

    /// Notes that some wait. A node that came back late may see that only in blocks, until clients have found it.
    pub fn see_backlog(&mut self) {
        self.waited = self.height;
    }

    /// Moves to a height, unless the line has ended. A `block` may hold so many bytes, and what gets in now will
    /// `wait` so many blocks.
    pub fn advance(mut self, height: Height, block: usize, wait: Height) -> Option<Self> {
        (self.height, self.block) = (height, self.block.max(block));
        if self.lapsed.len() > MAX_WAITERS {
            self.lapsed.clear();
        }
        let has_left = |_: &Hash, it: &mut Waiter| {
            it.tried + MEMORY_BLOCKS <= height || it.expires < height + LEAST_BLOCKS
        };
        self.lapsed.extend(self.waiters.extract_if(.., has_left).map(|(id, _)| id));
        self.add_up(BTreeSet::new());
        let from_outage = self.waiters.values().filter(|it| it.expires <= self.outage + PROMISED_EXPIRY);
        if FEW * BTreeSet::from_iter(from_outage.map(|it| it.signer)).len() > self.members.count() {
            self.stranded = self.stranded.max(height + wait);
        }
        if !self.waiters.is_empty() {
            self.see_backlog();
        }
        let stands_out = if self.holds_flood() { Shares::is_large } else { Shares::is_dominant };
        let is_flooder =
            |key: &&PublicKey| stands_out(&self.members, key) || self.exceeds_part(&self.members, key);
        let flooders = BTreeSet::from_iter(self.members.keys().filter(is_flooder).copied());
        if !flooders.is_empty() {
            self.add_up(flooders);
        }
        (height <= self.waited + RECOVERY_BLOCKS && !self.holds_flood()).then_some(self)
    }

    fn add_up(&mut self, flooders: BTreeSet<PublicKey>) {
        self.flooders = flooders;
        (self.members, self.up_to, self.resent) = Default::default();
        for waiter in self.waiters.values().filter(|it| !self.flooders.contains(&it.signer)) {
            self.members.take(waiter.signer, waiter.size);
            *self.up_to.entry(waiter.expires).or_default() += waiter.size;
            if waiter.is_resent {
                self.resent.take(waiter.signer, 1);
            }
        }
        let mut sum = 0;
        for size in self.up_to.values_mut() {
            sum += *size;
            *size = sum;
        }
    }

    /// Whether a member holds over an eighth of `shares`, and half as much again as its part of what is being resent.
    fn exceeds_part(&self, shares: &Shares, key: &PublicKey) -> bool {
        let (held, resent) = (shares.held_by(key), self.resent.held_by(key) + CHANCE);
        FEW * held > shares.bytes() && 2 * held * self.resent.bytes() > 3 * resent * shares.bytes()
    }

    /// Whether the line has grown too old, or more of the traffic since the outage waits than whole blocks could hold.
    fn holds_flood(&self) -> bool {
        let later = self.members.bytes() - self.before(self.outage + PROMISED_EXPIRY + 1);
        let blocks = self.height.saturating_sub(self.outage).min(PROMISED_EXPIRY) + RECOVERY_BLOCKS;
        FEW * self.before(self.first_explained()) > self.members.bytes()
            || ONE_IN * later > blocks as usize * self.block
    }

    fn first_explained(&self) -> Height {
        (self.height + PROMISED_EXPIRY).saturating_sub(self.stranded - self.outage + RECOVERY_BLOCKS)
    }

    /// Whether the outage explains an expiry, as its own or by the wait since. Clients choose theirs, and a nearer one must gain nothing.
    fn explains(&self, expires: Height) -> bool {
        let last = self.outage + PROMISED_EXPIRY;
        expires >= self.first_explained() || (last - RECOVERY_BLOCKS..=last).contains(&expires)
    }

    fn before(&self, expires: Height) -> usize {
        self.up_to.range(..expires).next_back().map_or(0, |(_, size)| *size)
    }

    /// The first expiry, unless none but flooders wait.
    pub fn first(&self) -> Option<Height> {
        self.up_to.keys().next().copied()
    }

    /// Gives nothing for an outsider beside a few members' line, who would otherwise wait for all of their backlog.
    /// A flood that gets in shows only in what is `queued`.
    pub fn rank(&self, &Transaction { signer, expires, .. }: &Transaction, queued: &Shares) -> Option<Rank> {
        let blocks_left = expires.min(self.first()?).saturating_sub(self.height);
        if self.flooders.contains(&signer)
            || queued.is_dominant(&signer)
            || self.exceeds_part(queued, &signer)
        {
            return Some(Rank { percent: 100, blocks_left });
        }
        let is_bound = self.members.count() >= FEW || self.members.held_by(&signer) > 0;
        let percent = 100 * self.before(expires) / self.members.bytes();
        (is_bound && self.explains(expires)).then_some(Rank { percent, blocks_left })
    }
}
