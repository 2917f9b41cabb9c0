//! Old versions of the state that a node keeps readable while peers download them.
//!
//! While a peer leases a state, the store cannot free what later blocks replace. So there are few leases, each
//! expires, and all end before half of the free space is gone. That bound is shared: with one for each lease, a
//! lease that began when half was gone would take half of the rest, and so on.

use super::Version;
use std::{
    collections::BTreeMap,
    ops::Range,
    time::{Duration, SystemTime},
};
use stepwise_types::{Height, limits::EXPIRY_WINDOW};

const MAX_LEASES: usize = 4;

/// A lease ends after this long without a request.
const MAX_IDLE: Duration = Duration::from_secs(120);

/// A lease gives way to a newer state after this long without a request, if there is no room for both.
const YIELD_IDLE: Duration = Duration::from_secs(5);

/// Enough for 900 GB at 200 Mbit/s. A download that takes longer goes on from a newer state.
const MAX_AGE: Duration = Duration::from_secs(12 * 3600);

/// A lease keeps later blocks from being pruned until so many have passed without a request.
const MAX_QUIET_BLOCKS: u64 = EXPIRY_WINDOW;

struct Lease {
    version: Version,
    granted: SystemTime,
    used: SystemTime,
    /// The node's height when a peer last fetched some of the state, or an old block after it.
    fetched_at: Height,
}

/// The disk's free space since there was last no lease.
#[derive(Default)]
struct Room {
    most: u64,
    latest: u64,
    /// The largest fall from one look to the next. A block of a fast migration can pin gigabytes.
    largest_fall: u64,
}

/// The leases of one node, by height. Peers that want the same height share one.
#[derive(Default)]
pub struct Leases {
    held: BTreeMap<Height, Lease>,
    room: Room,
}

/// A step back of the clock counts as time passing, so that it cannot prolong a lease.
fn between(earlier: SystemTime, now: SystemTime) -> Duration {
    now.duration_since(earlier).unwrap_or_else(|error| error.duration())
}

impl Leases {
    /// The leased state at `height`. Using a lease renews it.
    pub fn renew(&mut self, height: Height, now: SystemTime) -> Option<Version> {
        let lease = self.held.get_mut(&height)?;
        lease.used = now;
        Some(lease.version.clone())
    }

    /// Leases `version`, unless every place is in use.
    pub fn grant(&mut self, version: Version, now: SystemTime) -> Option<Version> {
        let height = version.header.height;
        if !self.held.contains_key(&height) {
            if self.held.len() == MAX_LEASES {
                let (&idlest, lease) = self.held.iter().max_by_key(|(_, lease)| between(lease.used, now))?;
                if between(lease.used, now) < YIELD_IDLE {
                    return None;
                }
                self.held.remove(&idlest);
            }
            self.held.insert(height, Lease { version, granted: now, used: now, fetched_at: height });
        }
        self.renew(height, now)
    }

    /// The latest height that is leased.
    pub fn newest(&self) -> Option<Height> {
        self.held.keys().next_back().copied()
    }

    /// Notes that a peer of the leases at `heights` is still catching up, while the node is at `last`.
    pub fn note_fetch(&mut self, heights: Range<Height>, last: Height, now: SystemTime) {
        self.held.range_mut(heights).for_each(|(_, lease)| (lease.used, lease.fetched_at) = (now, last));
    }

    /// The first block that a peer will need after its download. It would have to download again if that were pruned,
    /// and so for ever.
    pub fn first_wanted(&self, last: Height) -> Option<Height> {
        let active = self.held.iter().find(|(_, lease)| last <= lease.fetched_at + MAX_QUIET_BLOCKS);
        active.map(|(height, _)| height + 1)
    }

    /// Ends the leases that are too old, idle or costly.
    pub fn expire(&mut self, now: SystemTime, free_bytes: u64) {
        self.held.retain(|_, lease| {
            between(lease.used, now) <= MAX_IDLE && between(lease.granted, now) <= MAX_AGE
        });
        let Room { most, latest, largest_fall } = self.room;
        let largest_fall = largest_fall.max(latest.saturating_sub(free_bytes));
        self.room = Room { most: most.max(free_bytes), latest: free_bytes, largest_fall };
        if !self.held.is_empty() && free_bytes.saturating_sub(largest_fall) <= most / 2 {
            tracing::info!(free_mib = free_bytes >> 20, "ending the leases on old states, to spare the disk");
            self.held.clear();
        }
        if self.held.is_empty() {
            self.room = Room { most: free_bytes, latest: free_bytes, largest_fall: 0 };
        }
    }
}
