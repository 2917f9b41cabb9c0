//! Keeps a validator's steady clock in its own machine's memory, wherever its mark is.

use crate::Memory;
use std::io;
use stepwise_home::Home;
use stepwise_host::ClockMemory;

/// The files of one validator's clock.
pub struct ClockFiles {
    memory: Memory,
    offset: String,
    acceptance: String,
}

impl ClockFiles {
    /// Those of a home's validator.
    pub fn of(home: &Home) -> io::Result<Self> {
        let key = home.identity().ok_or_else(|| io::Error::other("a follower's clock sets no timestamp"))?;
        let (offset, acceptance) = (format!("clock-{key}"), format!("clock-{key}.accepted"));
        Ok(Self { memory: Memory::of(home.dir())?, offset, acceptance })
    }

    /// Has the validator take its wall clock, at once if it runs, and otherwise when it starts.
    pub fn accept(&self) -> io::Result<()> {
        self.memory.with(|folder| folder.write(&self.acceptance, &[]))
    }
}

/// A validator whose memory is unusable says so and does not vote. So here an error only means that nothing is kept.
impl ClockMemory for ClockFiles {
    fn offset_ms(&self) -> Option<i64> {
        let bytes = self.memory.with(|folder| folder.read(&self.offset)).ok()??;
        bytes.try_into().ok().map(i64::from_le_bytes)
    }

    fn keep_offset_ms(&self, offset_ms: i64) {
        let _ = self.memory.with(|folder| folder.write(&self.offset, &offset_ms.to_le_bytes()));
    }

    fn take_acceptance(&self) -> bool {
        std::fs::remove_file(self.memory.path().join(&self.acceptance)).is_ok()
    }
}
