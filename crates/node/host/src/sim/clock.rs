//! A simulated machine's memory of its steady clock.

use crate::ClockMemory;
use parking_lot::Mutex;

/// See [`super::Machine::clock_memory`].
#[derive(Default)]
pub struct KeptClock {
    offset_ms: Mutex<Option<i64>>,
    accepted_offset_ms: Mutex<Option<i64>>,
}

impl KeptClock {
    /// Does what a reboot does.
    pub fn forget(&self) {
        self.offset_ms.lock().take();
    }

    /// Does what `stepwise node accept-clock` does.
    pub fn accept(&self, offset_ms: i64) {
        *self.accepted_offset_ms.lock() = Some(offset_ms);
    }
}

impl ClockMemory for KeptClock {
    fn offset_ms(&self) -> Option<i64> {
        *self.offset_ms.lock()
    }

    fn keep(&self, offset_ms: i64) {
        *self.offset_ms.lock() = Some(offset_ms);
    }

    fn take_acceptance(&self) -> Option<i64> {
        self.accepted_offset_ms.lock().take()
    }
}
