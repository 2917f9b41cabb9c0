//! Bounds the requests that one client address makes in a second.

use super::caller::client;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    net::IpAddr,
    num::NonZeroU32,
    time::{Duration, Instant},
};

/// Counts by whole seconds and then forgets, so its memory is bounded by a second's requests.
pub struct Rate {
    limit: NonZeroU32,
    second: Mutex<(Instant, HashMap<IpAddr, u32>)>,
}

impl Rate {
    pub fn new(limit: NonZeroU32) -> Self {
        Self { limit, second: Mutex::new((Instant::now(), HashMap::new())) }
    }

    /// Counts a request, and says whether it is within the limit.
    pub fn allows(&self, address: IpAddr, now: Instant) -> bool {
        let (began, counts) = &mut *self.second.lock();
        if now.duration_since(*began) >= Duration::from_secs(1) {
            *began = now;
            counts.clear();
        }
        let count = counts.entry(client(address)).or_default();
        *count = count.saturating_add(1);
        *count <= self.limit.get()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_client_has_its_own_count_each_second() {
        let (rate, start) = (Rate::new(NonZeroU32::new(2).unwrap()), Instant::now());
        let ask = |addresses: [&str; 3], second| {
            addresses
                .map(|address| rate.allows(address.parse().unwrap(), start + Duration::from_secs(second)))
        };
        assert_eq!(ask(["192.0.2.1", "::ffff:192.0.2.1", "192.0.2.1"], 1), [true, true, false]);
        assert_eq!(ask(["2001:db8::1", "2001:db8::2", "2001:db8::3"], 1), [true, true, false]);
        assert_eq!(ask(["192.0.2.2", "2001:db8:0:1::1", "192.0.2.1"], 1), [true, true, false]);
        assert_eq!(ask(["192.0.2.1"; 3], 2), [true, true, false]);
    }
}
