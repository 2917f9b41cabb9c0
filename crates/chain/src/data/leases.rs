//! Old versions of the state that a node keeps readable while peers download them.
//!
//! A lease stops the store from freeing what later blocks replace. So leases are few and mortal, and one
//! ends as soon as half of the space that was free when it began is gone.

use super::Version;
use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};
use stepwise_types::Height;

const MAX_LEASES: usize = 4;

/// A lease ends after this long without a request.
const MAX_IDLE: Duration = Duration::from_secs(120);

/// A lease gives way to a newer state after this long without a request, if there is no room for both.
const YIELD_IDLE: Duration = Duration::from_secs(5);

/// Enough for 900 GB at 200 Mbit/s. A download that takes longer goes on from a newer state.
const MAX_AGE: Duration = Duration::from_secs(12 * 3600);

struct Lease {
    version: Version,
    granted: SystemTime,
    used: SystemTime,
    least_free_bytes: u64,
}

/// The leases of one node, by height. Peers that want the same height share one.
#[derive(Default)]
pub struct Leases(BTreeMap<Height, Lease>);

/// A step back of the clock counts as time passing, so that it cannot prolong a lease.
fn between(earlier: SystemTime, now: SystemTime) -> Duration {
    now.duration_since(earlier).unwrap_or_else(|error| error.duration())
}

impl Leases {
    /// The leased state at `height`. Using a lease renews it.
    pub fn renew(&mut self, height: Height, now: SystemTime) -> Option<Version> {
        let lease = self.0.get_mut(&height)?;
        lease.used = now;
        Some(lease.version.clone())
    }

    /// Leases `version`, unless every place is in use.
    pub fn grant(&mut self, version: Version, now: SystemTime, free_bytes: u64) -> Option<Version> {
        let height = version.header.height;
        if !self.0.contains_key(&height) {
            if self.0.len() == MAX_LEASES {
                let (&idlest, lease) = self.0.iter().max_by_key(|(_, lease)| between(lease.used, now))?;
                if between(lease.used, now) < YIELD_IDLE {
                    return None;
                }
                self.0.remove(&idlest);
            }
            self.0
                .insert(height, Lease { version, granted: now, used: now, least_free_bytes: free_bytes / 2 });
        }
        self.renew(height, now)
    }

    /// The latest height that is leased.
    pub fn newest(&self) -> Option<Height> {
        self.0.keys().next_back().copied()
    }

    /// Ends the leases that are too old, idle or costly.
    pub fn expire(&mut self, now: SystemTime, free_bytes: u64) {
        self.0.retain(|_, lease| {
            between(lease.used, now) <= MAX_IDLE
                && between(lease.granted, now) <= MAX_AGE
                && free_bytes >= lease.least_free_bytes
        });
    }
}
