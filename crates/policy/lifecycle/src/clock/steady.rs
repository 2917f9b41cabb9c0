//! The clock that a validator shows its peers, which setting its wall clock does not move.
//!
//! It runs with the time since the machine's boot, and drifts slowly towards the wall clock. So however many wall clocks
//! are set, timestamps gain or lose at most 43 s a day. A machine that has booted has none, until it is told the time.

/// The steady clock moves a millisecond towards the wall clock in so many, which is 0.05%.
const SLEW_MS: u64 = 2000;

/// A machine's clocks at one instant, in milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct Dials {
    /// Unix time, as the machine has it.
    pub wall: u64,
    /// The time since its boot.
    pub since_boot: u64,
}

/// A clock that runs with the time since the boot.
#[derive(Clone, Copy, Debug)]
pub struct Steady {
    /// What it is ahead of the time since the boot.
    pub offset_ms: i64,
    /// The time since the boot up to which it has drifted.
    slewed_until: u64,
}

impl Steady {
    /// One that is so far ahead of the time since the boot.
    pub fn with_offset(offset_ms: i64, dials: Dials) -> Self {
        Self { offset_ms, slewed_until: dials.since_boot }
    }

    /// One that shows `time` now.
    pub fn at(time: u64, dials: Dials) -> Self {
        Self::with_offset(offset_for(time, dials.since_boot), dials)
    }

    /// The time, in Unix milliseconds.
    pub fn read(&self, dials: Dials) -> u64 {
        dials.since_boot.saturating_add_signed(self.offset_ms)
    }

    /// Drifts towards the wall clock for the time that has passed.
    pub fn slew(&mut self, dials: Dials) {
        let (own, most) = (self.read(dials), dials.since_boot.saturating_sub(self.slewed_until) / SLEW_MS);
        let time = dials.wall.clamp(own.saturating_sub(most), own.saturating_add(most));
        self.offset_ms = offset_for(time, dials.since_boot);
        self.slewed_until += most * SLEW_MS;
    }

    /// Jumps to the wall clock, if only that is within `slack_ms` of the time that a quorum has `agreed` on. The peers
    /// alone are not enough, since their readings may have been delayed.
    pub fn compare(&mut self, dials: Dials, agreed: u64, slack_ms: u64) {
        let is_near = |time: u64| time.abs_diff(agreed) <= slack_ms;
        if !is_near(self.read(dials)) && is_near(dials.wall) {
            *self = Self::at(dials.wall, dials);
        }
    }
}

/// How far `time` is ahead of a machine's time `since_boot`.
pub fn offset_for(time: u64, since_boot: u64) -> i64 {
    i64::try_from(time).unwrap_or(i64::MAX).saturating_sub_unsigned(since_boot)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000;
    const HOUR: u64 = 3_600_000;

    fn at_boot(wall: u64) -> Dials {
        Dials { wall, since_boot: 0 }
    }

    #[test]
    fn a_wrong_wall_clock_moves_it_by_43_seconds_a_day_however_often_it_looks() {
        for (wall, error, step) in [(NOW + HOUR, 43_200, 100), (NOW - HOUR, -43_200, HOUR as usize)] {
            let mut steady = Steady::at(NOW, at_boot(NOW));
            let after = |since_boot| Dials { wall: wall + since_boot, since_boot };
            (0..=24 * HOUR).step_by(step).for_each(|time| steady.slew(after(time)));
            assert_eq!(steady.read(after(24 * HOUR)), (NOW + 24 * HOUR).saturating_add_signed(error));
        }
    }

    #[test]
    fn it_jumps_only_when_both_its_wall_clock_and_a_quorum_contradict_it() {
        let wrong = NOW + HOUR;
        for (time, wall, expected) in
            [(NOW, wrong, NOW), (wrong, NOW + 900, NOW + 900), (wrong, wrong, wrong)]
        {
            let mut steady = Steady::at(time, at_boot(wall));
            steady.compare(at_boot(wall), NOW, 1000);
            assert_eq!(steady.read(at_boot(wall)), expected, "{time} {wall}");
        }
    }
}
