//! How far a validator trusts the stamps with scheduled calls, which cannot be undone.
//!
//! To machines that have booted, a long outage looks the same as clocks that are wrong alike. So a validator trusts
//! a leap of the stamps only if its own clock ran through it, or its operator has accepted that clock.
//! A fetched state shows no earlier leap, so it also doubts any time that is a leap ahead of its wall clock.

use crate::env::Env;
use parking_lot::Mutex;
use std::{convert::Infallible, io::ErrorKind, sync::Arc};
use stepwise_types::{Header, Height, encode, lag::stale_after};
use tokio::sync::watch;

/// It holds the last trusted stamp while a leap is in doubt, so that no restart ends the doubt.
const FILE: &str = "trusted-time";

/// A step between stamps is a leap if it is this much longer than [`LATE_BLOCKS`]. Machines reboot in less time, and
/// a clock in the wrong time zone is off by more.
const LEAP_MS: u64 = 15 * 60_000;
const LATE_BLOCKS: u64 = 4;

pub struct Leaps {
    env: Arc<Env>,
    times: Mutex<Times>,
    /// What the file should hold.
    to_store: watch::Sender<Option<u64>>,
}

/// Unix milliseconds, or zero if there is none yet.
#[derive(Default)]
struct Times {
    /// The latest final stamp, and the latest that no leap in doubt led to.
    last: u64,
    trusted: u64,
    /// This validator's clock, if it can confirm a leap.
    sure: u64,
    /// The latest time that its clock or a quorum's may give the next block.
    coming: u64,
    /// The height of the latest final stamp.
    height: Height,
}

impl Leaps {
    pub fn new(env: Arc<Env>) -> Self {
        let stored_ms = match env.storage.home.read(FILE) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            // A damaged file leaves every stamp in doubt.
            read => Some(read.and_then(|bytes| borsh::from_slice(&bytes)).unwrap_or(1)),
        };
        let in_doubt = |trusted| Times { trusted, coming: u64::MAX, ..Times::default() };
        let times = Mutex::new(stored_ms.map(in_doubt).unwrap_or_default());
        Self { env, times, to_store: watch::Sender::new(stored_ms) }
    }

    /// Whether a block with this stamp may run scheduled calls, if this validator leads it.
    pub fn trusts(&self, time_ms: u64) -> bool {
        self.believes(&self.times.lock(), time_ms)
    }

    fn believes(&self, times: &Times, time_ms: u64) -> bool {
        self.covers(times, time_ms) && self.is_shown(times, time_ms)
    }

    /// Whether the wall clock or a sure one has come within a leap of this time.
    fn is_shown(&self, times: &Times, time_ms: u64) -> bool {
        time_ms.saturating_sub(self.env.host.now_ms().max(times.sure)) <= self.longest_ms(1)
    }

    fn covers(&self, times: &Times, time_ms: u64) -> bool {
        times.trusted == 0 || time_ms.saturating_sub(times.trusted.max(times.sure)) <= self.longest_ms(1)
    }

    /// How long so many blocks may take without a leap.
    fn longest_ms(&self, blocks: u64) -> u64 {
        LEAP_MS.saturating_add(blocks.saturating_mul(LATE_BLOCKS * self.env.params().block_time_ms))
    }

    /// Takes each final block that the node reaches. The blocks that a sync skips account for their own time.
    pub fn reach(&self, &Header { height, time_ms, .. }: &Header) {
        self.change(|times| {
            let longest_ms = self.longest_ms(height.saturating_sub(times.height));
            if times.trusted == times.last && time_ms.saturating_sub(times.last) <= longest_ms {
                times.trusted = time_ms;
            }
            (times.last, times.height) = (time_ms, height);
        });
    }

    /// Takes a clock that the machine has remembered. It is sure unless the last process left it in doubt.
    pub fn recall(&self, own_ms: u64) {
        self.change(|times| {
            if self.covers(times, times.coming) && self.is_shown(times, own_ms) {
                times.sure = own_ms;
            }
        });
    }

    /// Takes a clock that is sure from now on.
    pub fn accept(&self, own_ms: u64) {
        self.change(|times| times.sure = own_ms);
    }

    /// Notes how far this validator's clock has jumped ahead. It has not run through a leap that it makes itself.
    pub fn jump(&self, by_ms: u64) {
        if by_ms > self.longest_ms(1) {
            self.change(|times| times.sure = 0);
        }
    }

    /// Takes this validator's clock and a quorum's. Its own becomes sure once it `is_confirmed` at a trusted time.
    pub fn tick(&self, own_ms: u64, is_confirmed: bool, shared_ms: u64) {
        self.change(|times| {
            times.coming = own_ms.max(shared_ms);
            if times.sure > 0 || is_confirmed && self.believes(times, own_ms) {
                times.sure = own_ms;
            }
        });
    }

    fn change(&self, change: impl FnOnce(&mut Times)) {
        let mut times = self.times.lock();
        change(&mut times);
        if times.last > 0 && self.covers(&times, times.last) {
            times.trusted = times.last;
        }
        let to_store = (!self.covers(&times, times.last.max(times.coming))).then_some(times.trusted);
        self.to_store.send_if_modified(|known| std::mem::replace(known, to_store) != to_store);
    }

    /// Keeps the file from before a leap in doubt is made, and until the doubt ends.
    pub async fn keep(&self) -> Infallible {
        let mut changes = self.to_store.subscribe();
        loop {
            // This holds the sender, so that never fails.
            let _ = changes.changed().await;
            let wanted_ms = *changes.borrow();
            let storing = self.env.on_disk(move |storage| match wanted_ms {
                Some(time_ms) => storage.home.replace(FILE, &encode(&time_ms)),
                None => storage.home.remove(FILE).and_then(|()| storage.home.sync()),
            });
            if let Err(error) = storing.await
                && error.kind() != ErrorKind::NotFound
            {
                tracing::warn!(%error, "could not store the trusted time");
                changes.mark_changed();
                self.env.rest(stale_after(self.env.block_time())).await;
            }
        }
    }
}
