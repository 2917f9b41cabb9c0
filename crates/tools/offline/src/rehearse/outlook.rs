//! What the rehearsed blocks would mean for a network whose slowest validator is slower than this machine.
//!
//! Blocks follow the slowest validator, and payments go before the sweep. So half the speed can take far
//! more than twice the time. This scales what the node's own pace reported for each block.

use indicatif::HumanCount;
use std::{ops::Range, time::Duration};
use stepwise_producer::pace::{Capacity, room_to_offer};
use stepwise_types::Params;

/// How many times as long the slowest validator is taken to need. Among 60 machines of one kind it needed
/// about twice the median's time, and a live node also serves clients and votes.
const SLOWDOWN: f64 = 2.0;

/// Less is thin. The slowest of those machines needed up to this many times as long as a quiet one.
const SOUND_HEADROOM: f64 = 4.0;

/// The blocks after H in which the sweep eases on a bad day, for validators that crash at H and restart five blocks
/// later. They ask for that after six blocks, and have caught up within their absence and ten more.
const EASED_BLOCKS: Range<f64> = 6.0..20.0;

/// How many times as long the sweep then takes as on a good day.
const EASING: f64 = 3.0;

/// The most headroom that is reported.
const MOST_HEADROOM: f64 = 20.0;

/// One rehearsed block.
pub struct Slot {
    /// What this machine could take in it.
    pub capacity: Capacity,
    /// The steps that it took.
    pub steps: u32,
    /// The calls that came for it.
    pub arriving: u32,
    /// The time of its staging and its steps.
    pub converting: Duration,
    /// The rest of its time.
    pub calls: Duration,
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
                "thin headroom: one validator that needs over {headroom:.1} times as long as this machine would hold \
                 blocks below the traffic. Payments would queue and expire, and the sweep would crawl. Cut the \
                 traffic to {percent}% for the migration, or use faster machines"
            )
        });
        let slower = || queue(slots, SLOWDOWN, "half as fast").filter(|_| thin.is_none());
        let queue = queue(slots, 1.0, "like this machine").or_else(slower);
        let seconds = |eased| (planning_blocks(slots, params, eased) * params.block_time_ms) as f64 / 1000.0;
        Self {
            headroom,
            planning_seconds: seconds(0.0..0.0),
            bad_day_seconds: seconds(EASED_BLOCKS),
            planning_traffic_percent: percent,
            warnings: lasting.into_iter().chain(queue).collect(),
        }
    }
}

/// How many times as long a validator may need, and still have room for the calls in three blocks of four.
fn headroom(slots: &[Slot], params: &Params) -> Option<f64> {
    let busy = slots.iter().filter(|slot| slot.arriving > 0);
    let needed = |slot: &Slot| f64::from(room_to_offer(slot.arriving, params.budget()));
    let mut ratios = Vec::from_iter(busy.map(|slot| slot.room(1.0) / needed(slot)));
    ratios.sort_by(f64::total_cmp);
    ratios.get(ratios.len() / 4).map(|ratio| (ratio.min(MOST_HEADROOM) * 10.0).floor() / 10.0)
}

/// The blocks that the migration takes with a slow validator, if the sweep is `eased` in some. Absent validators
/// cost nothing. Traffic is first cut to what leaves enough
/// headroom: with more, the time left for the sweep would be a small difference of two large, noisy times.
fn planning_blocks(slots: &[Slot], params: &Params, eased: Range<f64>) -> u64 {
    let stretched = |slot: &Slot| {
        let calls = slot.room(SOUND_HEADROOM).min(slot.arriving.into());
        let busy = slot.calls.min(params.budget().div_f64(SOUND_HEADROOM)).mul_f64(SLOWDOWN);
        let staging = SLOWDOWN * slot.converting.div_duration_f64(params.block_time().saturating_sub(busy));
        slot.stretch(SLOWDOWN, calls).max(staging)
    };
    let add = |blocks: f64, slot: &Slot| {
        // A ceiling or the last steps may leave a slot half idle, and easing takes nothing from that.
        let filled =
            slot.converting.div_duration_f64(params.block_time().saturating_sub(slot.calls)).min(1.0);
        blocks + stretched(slot).max(if eased.contains(&blocks) { EASING * filled } else { 0.0 })
    };
    slots.iter().fold(0.0, add).ceil() as u64
}

/// Says so if calls would queue. One short block is no news: the next one makes up for it.
fn queue(slots: &[Slot], slowdown: f64, machine: &str) -> Option<String> {
    let (mut backlog, mut longest, mut crowded) = (0u32, 0, Vec::new());
    for slot @ &Slot { arriving, .. } in slots {
        let room = slot.room(slowdown) as u32;
        for _ in 0..slot.stretch(slowdown, arriving.into()).round() as u32 {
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
    /// The calls that fit on a machine that needs `slowdown` times as long.
    fn room(&self, slowdown: f64) -> f64 {
        f64::from(self.capacity.transactions) / slowdown
    }

    /// How many blocks this one becomes there, beside so many calls in each.
    fn stretch(&self, slowdown: f64, calls: f64) -> f64 {
        // A step costs as much time as the calls for which it takes the room.
        let Some((first, last)) = self.capacity.beside_step.first().zip(self.capacity.beside_step.last())
        else {
            return 1.0;
        };
        let each = f64::from(first - last) / (self.capacity.beside_step.len() as f64 - 1.0).max(1.0);
        let fitting =
            (f64::from(*first) + each - calls * slowdown) / (each * slowdown).max(f64::MIN_POSITIVE);
        let floor = (f64::from(self.capacity.floor) / slowdown).max(1.0);
        (f64::from(self.steps) / fitting.max(floor)).max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_producer::pace::{Measured, Pace, Step};

    /// Forty blocks of 20,000 calls under a budget of 2 s. Each has as many steps of 20 ms as fit here.
    /// `microseconds` gives the cost of a call in each block.
    fn outlook(microseconds: impl Fn(u32) -> u64) -> Outlook {
        staged_outlook(Duration::ZERO, microseconds)
    }

    fn staged_outlook(converting: Duration, microseconds: impl Fn(u32) -> u64) -> Outlook {
        let params = Params::for_devnet(Duration::from_secs(6), 2);
        let (mut pace, mut slots) = (Pace::without_margin(&params), Vec::new());
        let steps = [Step { time: Duration::from_millis(20), ..Step::default() }; 100];
        for block in 0..40 {
            let execution = Duration::from_micros(20_000 * microseconds(block));
            let measured = Measured { transactions: 20_000, execution, ..Measured::default() };
            pace.observe(measured);
            let capacity = pace.capacity(&steps);
            slots.push(Slot {
                steps: capacity.steps(20_000),
                capacity,
                arriving: 20_000,
                converting,
                calls: execution,
            });
        }
        Outlook::of(&slots, &params)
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
        let seconds = |converting| staged_outlook(Duration::from_millis(converting), |_| 15).planning_seconds;
        assert!(seconds(11_400) > 1000.0 && seconds(1000) == seconds(0), "{}", seconds(11_400));
    }

    #[test]
    fn a_bad_day_costs_a_few_blocks_more_unless_the_sweep_is_slow_anyway() {
        let more = |converting| {
            let outlook = staged_outlook(Duration::from_millis(converting), |_| 5);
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
