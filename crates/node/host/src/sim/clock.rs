//! A simulated machine's memory of its steady clock.

use crate::{ClockMemory, ClockSetting};
use parking_lot::Mutex;

/// See [`super::Machine::clock_memory`].
#[derive(Default)]
pub struct KeptClock {
    setting: Mutex<Option<ClockSetting>>,
    accepted_offset_ms: Mutex<Option<i64>>,
}

impl KeptClock {
    /// Does what a reboot does.
    pub fn forget(&self) {
        self.setting.lock().take();
    }

    /// Does what `stepwise node accept-clock` does.
    pub fn accept(&self, offset_ms: i64) {
        *self.accepted_offset_ms.lock() = Some(offset_ms);
    }
}

impl ClockMemory for KeptClock {
    fn setting(&self) -> Option<ClockSetting> {
        *self.setting.lock()
    }

    fn keep(&self, setting: ClockSetting) {
        *self.setting.lock() = Some(setting);
    }

    fn take_acceptance(&self) -> Option<i64> {
        self.accepted_offset_ms.lock().take()
    }
}
