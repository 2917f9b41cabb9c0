//! Keeps a validator's steady clock in its own machine's memory, wherever its mark is.

use crate::Memory;
use std::{io, time::SystemTime};
use stepwise_home::Home;
use stepwise_host::{ClockMemory, ClockSetting, runtime::since_boot};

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

    /// Has the validator go on from `now`, at once if it runs, and otherwise when it starts.
    pub fn accept(&self, now: SystemTime) -> io::Result<()> {
        let wall = now.duration_since(SystemTime::UNIX_EPOCH).map_err(io::Error::other)?;
        let offset_ms = wall.as_millis() as i64 - since_boot().as_millis() as i64;
        self.memory.with(|folder| folder.write(&self.acceptance, &offset_ms.to_le_bytes()))
    }

    fn offset_file(&self, is_confirmed: bool) -> String {
        if is_confirmed { self.offset.clone() } else { format!("{}.unconfirmed", self.offset) }
    }

    fn offset_in(&self, file: &str) -> Option<i64> {
        let bytes = self.memory.with(|folder| folder.read(file)).ok()??;
        bytes.try_into().ok().map(i64::from_le_bytes)
    }
}

/// A validator whose memory is unusable says so and does not vote. So here an error only means that nothing is kept.
impl ClockMemory for ClockFiles {
    fn setting(&self) -> Option<ClockSetting> {
        [true, false].into_iter().find_map(|is_confirmed| {
            Some(ClockSetting { offset_ms: self.offset_in(&self.offset_file(is_confirmed))?, is_confirmed })
        })
    }

    fn keep(&self, setting: ClockSetting) {
        let file = self.offset_file(setting.is_confirmed);
        let _ = self.memory.with(|folder| folder.write(&file, &setting.offset_ms.to_le_bytes()));
    }

    fn take_acceptance(&self) -> Option<i64> {
        let path = Some(self.memory.path().join(&self.acceptance)).filter(|path| path.exists())?;
        let offset_ms = self.offset_in(&self.acceptance);
        std::fs::remove_file(path).ok().and(offset_ms)
    }
}
