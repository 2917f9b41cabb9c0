//! What the rehearsed blocks would mean for a network whose slowest validator is slower than this machine.
//!
//! The sweep follows the slowest validator, which stages in the time that its blocks leave. So half the speed can take
//! more than twice the time. This scales what each block took here.

use indicatif::HumanCount;
use std::time::Duration;
use stepwise_types::Params;

/// How many times as long the slowest validator is taken to need. Among 60 machines of one kind it needed
/// about twice the median's time, and a live node also serves clients and votes.
const SLOWDOWN: f64 = 2.0;

/// Less is thin. The slowest of those machines needed up to this many times as long as a quiet one.
const SOUND_HEADROOM: f64 = 4.0;

/// The part of the budget that a block's calls can take, beside its steps and some noise.
const CALLS_PART: f64 = 0.7;

/// On a bad day, validators crash at H and restart so many blocks later. They then have everything to stage.
const ABSENT_BLOCKS: f64 = 6.0;

/// The most headroom that is reported.
const MOST_HEADROOM: f64 = 20.0;

/// One rehearsed block.
pub struct Slot {
    /// The calls that came for it.
    pub arriving: u32,
    /// Those that it ran, and how many such calls its limit holds.
    pub ran: u32,
    pub limit: Option<u64>,
    /// Whether it was full by weight, and the calls that still waited for room.
    pub is_full: bool,
    pub backlog: u64,
    /// The time of its staging and its steps.
    pub converting: Duration,
    /// The rest of its time.
    pub calls: Duration,
    pub demand: super::disk::Demand,
}

/// The projections of a [`Rehearsal`](super::Rehearsal).
#[derive(Debug)]
pub struct Outlook {
    pub headroom: Option<f64>,
    pub planning_seconds: f64,
    pub bad_day_seconds: f64,
    pub planning_traffic_percent: u32,
    pub warnings: Vec<String>,
}

impl Outlook {
    pub fn of(slots: &[Slot], params: &Params) -> Self {
        let headroom = headroom(slots, params);
        let thin = headroom.filter(|&headroom| headroom < SOUND_HEADROOM);
        let percent = thin.map_or(100, |headroom| (20.0 * headroom / SOUND_HEADROOM) as u32 * 5);
        let lasting = thin.map(|headroom| {
            format!(
                "thin headroom: one validator that needs over {headroom:.1} times as long as this machine would pass \
                 its budget on this traffic, and the sweep would crawl. Cut the \
                 traffic to {percent}% for the migration, or use faster machines"
            )
        });
        let slower = || queue(slots, params, SLOWDOWN, "half as fast").filter(|_| thin.is_none());
        let queue = queue(slots, params, 1.0, "like this machine").or_else(slower);
        let seconds = |blocks: f64| blocks.ceil() * params.block_time_ms as f64 / 1000.0;
        let blocks: f64 = slots.iter().map(|slot| slot.stretch(params, SLOWDOWN).max(1.0)).sum();
        let restarted = ABSENT_BLOCKS + slots.iter().map(|slot| slot.stretch(params, SLOWDOWN)).sum::<f64>();
        Self {
            headroom,
            planning_seconds: seconds(blocks),
            bad_day_seconds: seconds(blocks.max(restarted)),
            planning_traffic_percent: percent,
            warnings: lasting.into_iter().chain(queue).collect(),
        }
    }
}

/// How many times as long a validator may need, and still have room for the calls in three blocks of four.
fn headroom(slots: &[Slot], params: &Params) -> Option<f64> {
    let busy = slots.iter().filter(|slot| slot.arriving > 0);
    let mut ratios = Vec::from_iter(busy.map(|slot| slot.in_time(params) / f64::from(slot.arriving)));
    ratios.sort_by(f64::total_cmp);
    ratios.get(ratios.len() / 4).map(|ratio| (ratio.min(MOST_HEADROOM) * 10.0).floor() / 10.0)
}

/// Says so if calls would queue. One short block is no news: the next one makes up for it.
fn queue(slots: &[Slot], params: &Params, slowdown: f64, machine: &str) -> Option<String> {
    let (mut backlog, mut longest, mut crowded) = (0u32, 0, Vec::new());
    for slot @ &Slot { arriving, .. } in slots {
        let room = (slot.in_time(params) / slowdown).min(slot.limit.unwrap_or(u64::MAX) as f64) as u32;
        for _ in 0..slot.stretch(params, slowdown).max(1.0).round() as u32 {
            backlog = backlog.saturating_add(arriving).saturating_sub(room);
            if room < arriving {
                longest = longest.max(backlog.div_ceil(arriving));
                crowded.push([room, arriving]);
            }
        }
    }
    let tightest = crowded.iter().min().filter(|_| crowded.len() > 1 || backlog > 0)?;
    let [room, arriving] = tightest.map(|calls| HumanCount(calls.into()));
    Some(format!(
        "with a validator {machine}, the traffic does not fit in {} block(s) after H: one holds {room} of \
         {arriving} calls. Up to {longest} block(s) of payments would queue",
        crowded.len()
    ))
}

impl Slot {
    /// The calls that this machine has time for.
    fn in_time(&self, params: &Params) -> f64 {
        match self.ran {
            0 => f64::INFINITY,
            ran => f64::from(ran) * CALLS_PART * params.budget().div_duration_f64(self.calls),
        }
    }

    /// The slots that its conversions fill on a machine that needs `slowdown` times as long. Traffic is first cut to what
    /// leaves enough headroom: with more, the time left for the sweep would be a small difference of two noisy times.
    fn stretch(&self, params: &Params, slowdown: f64) -> f64 {
        let busy = self.calls.min(params.budget().div_f64(SOUND_HEADROOM)).mul_f64(slowdown);
        slowdown * self.converting.div_duration_f64(params.block_time().saturating_sub(busy))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Forty blocks of 20,000 calls under a budget of 2 s. Each converts for the rest of its slot.
    /// `microseconds` gives the cost of a call in each block.
    fn outlook(microseconds: impl Fn(u32) -> u64) -> Outlook {
        staged_outlook(None, microseconds)
    }

    fn staged_outlook(converting_ms: Option<u64>, microseconds: impl Fn(u32) -> u64) -> Outlook {
        let params = Params::for_devnet(Duration::from_secs(6), 2);
        let slot = |block| {
            let calls = Duration::from_micros(20_000 * microseconds(block));
            let converting = converting_ms.map_or(params.block_time() - calls, Duration::from_millis);
            Slot {
                arriving: 20_000,
                ran: 20_000,
                limit: Some(40_000),
                is_full: false,
                backlog: 0,
                converting,
                calls,
                demand: Default::default(),
            }
        };
        Outlook::of(&Vec::from_iter((0..40).map(slot)), &params)
    }

    #[test]
    fn half_the_speed_takes_more_than_twice_the_time_beside_traffic() {
        let outlook = outlook(|_| 15);
        assert!((481.0..720.0).contains(&outlook.planning_seconds), "{outlook:?}");
        assert_eq!((outlook.headroom, outlook.planning_traffic_percent), (Some(4.6), 100));
        assert_eq!(outlook.warnings, [""; 0]);
    }

    #[test]
    fn a_migration_that_fills_the_idle_time_follows_the_speed_of_staging() {
        let seconds = |converting| staged_outlook(Some(converting), |_| 15).planning_seconds;
        assert!(seconds(11_400) > 1000.0 && seconds(1000) == seconds(0), "{}", seconds(11_400));
    }

    #[test]
    fn a_bad_day_costs_a_few_blocks_more_unless_the_sweep_is_slow_anyway() {
        let more = |converting| {
            let outlook = staged_outlook(Some(converting), |_| 5);
            outlook.bad_day_seconds - outlook.planning_seconds
        };
        assert!((18.0..=36.0).contains(&more(5800)) && more(1000) == 0.0, "{}", more(5800));
    }

    /// Half as fast, a validator still carries these calls.
    #[test]
    fn a_conversion_that_makes_calls_dear_leaves_thin_headroom() {
        let outlook = outlook(|block| if block < 15 { 30 } else { 15 });
        assert_eq!((outlook.headroom, outlook.planning_traffic_percent), (Some(2.3), 55));
        let [warning] = &outlook.warnings[..] else { panic!("{outlook:?}") };
        assert!(warning.contains("over 2.3 times as long") && warning.contains("to 55%"), "{warning}");
    }

    #[test]
    fn the_time_does_not_leap_where_calls_would_fill_the_slow_validator() {
        for microseconds in 17..40 {
            let seconds = outlook(|_| microseconds).planning_seconds;
            assert!((1.5..3.2).contains(&(seconds / 240.0)), "{microseconds}: {seconds}");
        }
    }

    #[test]
    fn a_short_overload_keeps_the_headroom_and_is_named_for_the_machine_that_has_it() {
        for (microseconds, machine) in [(55, "half as fast"), (200, "like this machine")] {
            let outlook = outlook(|block| if block < 2 { microseconds } else { 15 });
            let [warning] = &outlook.warnings[..] else { panic!("{outlook:?}") };
            assert!(warning.contains(machine) && outlook.planning_traffic_percent == 100, "{outlook:?}");
        }
    }
}
