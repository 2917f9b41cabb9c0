//! The clock that a validator shows its peers, which setting its wall clock does not move. No I/O.
//!
//! It runs with the time since the machine's boot, and drifts slowly towards the wall clock. So however many wall clocks
//! are set, timestamps gain or lose at most 43 s a day.

use super::rules::Reading;
use stepwise_host::ClockSetting;

/// The steady clock moves a millisecond towards the wall clock in so many, which is 0.05%.
const SLEW_MS: u64 = 2000;

/// A machine's clocks at one instant, in milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct Dials {
    pub wall: u64,
    pub since_boot: u64,
}

#[derive(Debug)]
pub struct Steady {
    /// What it is ahead of the time since the boot.
    offset_ms: i64,
    /// The time since the boot up to which it has drifted.
    slewed_until: u64,
    standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    /// No block has come since the boot. A wall clock is often wrong then, so all its corrections count.
    Booted,
    /// No block has had a quorum's clocks at its time. A correction counts unless a quorum's clocks contradict it.
    Unconfirmed,
    /// A correction counts only if it leads to the agreed time.
    Confirmed,
}

impl Steady {
    /// Goes on from what the machine remembers, or else starts at the wall clock.
    pub fn start(remembered: Option<ClockSetting>, dials: Dials) -> Self {
        let (offset_ms, standing) = match remembered {
            None => (offset_for(dials.wall, dials), Standing::Booted),
            Some(ClockSetting { offset_ms, is_confirmed: false }) => (offset_ms, Standing::Unconfirmed),
            Some(ClockSetting { offset_ms, is_confirmed: true }) => (offset_ms, Standing::Confirmed),
        };
        Self { offset_ms, slewed_until: dials.since_boot, standing }
    }

    /// What to remember, once a block has come.
    pub fn setting(&self) -> Option<ClockSetting> {
        let setting = ClockSetting { offset_ms: self.offset_ms, is_confirmed: self.is_confirmed() };
        (self.standing != Standing::Booted).then_some(setting)
    }

    pub fn is_confirmed(&self) -> bool {
        self.standing == Standing::Confirmed
    }

    /// The time, in Unix milliseconds.
    pub fn read(&self, dials: Dials) -> u64 {
        dials.since_boot.saturating_add_signed(self.offset_ms)
    }

    /// Sets it to a time that the operator or a quorum stands for.
    pub fn accept(&mut self, offset_ms: i64) {
        (self.offset_ms, self.standing) = (offset_ms, Standing::Confirmed);
    }

    /// Drifts towards the wall clock for the time that has passed.
    pub fn slew(&mut self, dials: Dials) {
        let (own, most) = (self.read(dials), dials.since_boot.saturating_sub(self.slewed_until) / SLEW_MS);
        self.offset_ms = offset_for(dials.wall.clamp(own.saturating_sub(most), own + most), dials);
        self.slewed_until += most * SLEW_MS;
    }

    /// Jumps as its standing allows. The `reading` is for the latest final block, which counts only if it
    /// `is_new_block`, since a machine may boot with the time of the last one before.
    pub fn adjust(&mut self, dials: Dials, reading: &Reading, is_new_block: bool, slack_ms: u64) {
        if self.standing == Standing::Booted && is_new_block {
            self.standing = Standing::Unconfirmed;
        }
        match (self.standing, reading.agreed()) {
            (Standing::Booted, _) => *self = Self::start(None, dials),
            (_, None) => {}
            (Standing::Unconfirmed, _) if !reading.is_confirmed(slack_ms) => {
                if self.read(dials).abs_diff(dials.wall) > slack_ms
                    && !reading.contradicts(dials.wall, slack_ms)
                {
                    self.offset_ms = offset_for(dials.wall, dials);
                }
            }
            (_, Some(agreed)) => self.compare(dials, agreed, slack_ms),
        }
    }

    /// Jumps if it is more than `slack_ms` from the time that a quorum has `agreed` on. It takes the wall clock if that
    /// is with the quorum. Only a new clock goes by its peers alone, since their readings may have been delayed.
    fn compare(&mut self, dials: Dials, agreed: u64, slack_ms: u64) {
        let (own, is_near) = (self.read(dials), |time: u64| time.abs_diff(agreed) <= slack_ms);
        let time = match (is_near(own), is_near(dials.wall)) {
            (false, true) => dials.wall,
            (false, false) if !self.is_confirmed() => agreed,
            _ => own,
        };
        self.accept(offset_for(time, dials));
    }
}

fn offset_for(time: u64, dials: Dials) -> i64 {
    i64::try_from(time).unwrap_or(i64::MAX).saturating_sub_unsigned(dials.since_boot)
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
            let mut steady = Steady::start(None, at_boot(NOW));
            let after = |since_boot| Dials { wall: wall + since_boot, since_boot };
            (0..=24 * HOUR).step_by(step).for_each(|time| steady.slew(after(time)));
            assert_eq!(steady.read(after(24 * HOUR)), (NOW + 24 * HOUR).saturating_add_signed(error));
        }
    }

    #[test]
    fn a_restart_confirms_no_clock() {
        for standing in [Standing::Booted, Standing::Unconfirmed, Standing::Confirmed] {
            let steady = Steady { standing, ..Steady::start(None, at_boot(NOW)) };
            assert_eq!(Steady::start(steady.setting(), at_boot(NOW)).standing, standing);
        }
    }

    #[test]
    fn it_jumps_only_when_it_is_new_or_both_its_wall_clock_and_a_quorum_contradict_it() {
        let wrong = NOW + HOUR;
        let confirmed = |time: u64| ClockSetting { offset_ms: time as i64, is_confirmed: true };
        for (remembered, wall, expected) in [
            (None, wrong, NOW),
            (None, NOW + 900, NOW + 900),
            (Some(NOW), wrong, NOW),
            (Some(wrong), NOW + 900, NOW + 900),
            (Some(wrong), wrong, wrong),
        ] {
            let mut steady = Steady::start(remembered.map(confirmed), at_boot(wall));
            assert_eq!(steady.setting().is_some(), remembered.is_some());
            steady.compare(at_boot(wall), NOW, 1000);
            assert_eq!(steady.setting(), Some(confirmed(expected)), "{remembered:?} {wall}");
        }
    }
}
