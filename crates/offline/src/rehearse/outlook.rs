//! What the rehearsed blocks would mean for a network whose slowest validator is slower than this machine.
//!
//! Blocks follow the slowest validator, and payments go before the sweep. So half the speed can take far
//! more than twice the time. This puts each block's costs, multiplied, to the node's own [`Pace`].

use indicatif::HumanCount;
use stepwise_producer::pace::{Capacity, Measured, Pace, Step};
use stepwise_types::Params;

/// How many times as long the slowest validator is taken to need. Among 60 machines of one kind it needed
/// about twice the median's time, and a live node also serves clients and votes.
const SLOWDOWN: f64 = 2.0;

/// Less is thin. The slowest of those machines needed up to this many times as long as a quiet one.
const SOUND_HEADROOM: f64 = 4.0;

/// Headroom is sought in tenths, up to this many.
const MOST_TENTHS: u32 = 200;

/// What each rehearsed block cost.
pub struct Trace {
    params: Params,
    /// Those before the first block too.
    measured: Vec<Measured>,
    blocks: Vec<Block>,
}

struct Block {
    /// How much of `measured` came before it.
    known: usize,
    steps: Vec<Step>,
    taken: u32,
    arriving: u32,
}

/// The projections of a [`Rehearsal`](super::Rehearsal).
#[derive(Debug)]
pub struct Outlook {
    pub headroom: Option<f64>,
    pub planning_seconds: f64,
    pub planning_traffic_percent: u32,
    pub warnings: Vec<String>,
}

impl Trace {
    pub fn new(params: Params) -> Self {
        Self { params, measured: Vec::new(), blocks: Vec::new() }
    }

    /// Notes a block that this machine has committed.
    pub fn observe(&mut self, block: Measured) {
        self.measured.push(block);
    }

    /// Notes that the next block took the first `taken` of `steps`, while `arriving` calls came.
    pub fn follow(&mut self, steps: &[Step], taken: u32, arriving: u32) {
        self.blocks.push(Block { known: self.measured.len(), steps: steps.to_vec(), taken, arriving });
    }

    pub fn outlook(&self) -> Outlook {
        let headroom = self.headroom();
        let thin = headroom.filter(|&headroom| headroom < SOUND_HEADROOM);
        let percent = thin.map_or(100, |headroom| (20.0 * headroom / SOUND_HEADROOM) as u32 * 5);
        let lasting = thin.map(|headroom| {
            format!(
                "thin headroom: one validator that needs over {headroom:.1} times as long as this machine would hold \
                 blocks below the traffic. Payments would queue and expire, and the sweep would crawl. Cut the \
                 traffic to {percent}% for the migration, or use faster machines"
            )
        });
        let slower = || self.queue(SLOWDOWN, "half as fast").filter(|_| thin.is_none());
        let queue = self.queue(1.0, "like this machine").or_else(slower);
        Outlook {
            headroom,
            planning_seconds: (self.planning_blocks() * self.params.block_time_ms) as f64 / 1000.0,
            planning_traffic_percent: percent,
            warnings: lasting.into_iter().chain(queue).collect(),
        }
    }

    /// How many times as long a validator may need, and still have room for the calls in three blocks of four.
    fn headroom(&self) -> Option<f64> {
        let busy = self.blocks.iter().filter(|block| block.arriving > 0).count();
        let fits = |tenths: &u32| {
            let capacities = self.capacities(f64::from(*tenths) / 10.0);
            capacities.filter(|(block, capacity)| capacity.transactions < block.arriving).count() * 4 <= busy
        };
        (busy > 0).then(|| Vec::from_iter(1..=MOST_TENTHS).partition_point(fits) as f64 / 10.0)
    }

    /// The blocks that the slow validator needs, beside no more calls than leave a sound headroom. Beside
    /// more, its sweep would get the small difference of two large and noisy times.
    fn planning_blocks(&self) -> u64 {
        let blocks = self.capacities(SLOWDOWN).map(|(block, capacity)| {
            let sound = f64::from(capacity.transactions) * SLOWDOWN / SOUND_HEADROOM;
            block.stretch(capacity.steps(block.arriving.min(sound as u32)))
        });
        blocks.sum::<f64>().ceil() as u64
    }

    /// Says so if calls would queue. One short block is no news: the next one makes up for it.
    fn queue(&self, slowdown: f64, machine: &str) -> Option<String> {
        let (mut backlog, mut longest, mut crowded) = (0u32, 0, Vec::new());
        for (block @ &Block { arriving, .. }, capacity) in self.capacities(slowdown) {
            for _ in 0..block.stretch(capacity.steps(arriving)).round() as u32 {
                backlog = backlog.saturating_add(arriving).saturating_sub(capacity.transactions);
                if capacity.transactions < arriving {
                    longest = longest.max(backlog.div_ceil(arriving));
                    crowded.push([capacity.transactions, arriving]);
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

    /// What a validator that needs `slowdown` times as long could take in each block.
    fn capacities(&self, slowdown: f64) -> impl Iterator<Item = (&Block, Capacity)> {
        let (mut pace, mut known) = (Pace::new(&self.params), 0);
        self.blocks.iter().map(move |block| {
            for measured in &self.measured[std::mem::replace(&mut known, block.known)..block.known] {
                pace.observe(Measured {
                    signatures: measured.signatures.map(|time| time.mul_f64(slowdown)),
                    execution: measured.execution.mul_f64(slowdown),
                    running: measured.running.map(|time| time.mul_f64(slowdown)),
                    commit: measured.commit.mul_f64(slowdown),
                    ..*measured
                });
            }
            let slower = |step: &Step| Step { time: step.time.mul_f64(slowdown), ..*step };
            (block, pace.capacity(&Vec::from_iter(block.steps.iter().map(slower))))
        })
    }
}

impl Block {
    /// How many blocks this one becomes, if each has room for only so many of its steps.
    fn stretch(&self, steps: u32) -> f64 {
        (f64::from(self.taken) / f64::from(steps.max(1))).max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    /// Forty blocks of 20,000 calls under a budget of 2 s. Each has as many steps of 20 ms as fit here.
    /// `microseconds` gives the cost of a call in each block.
    fn outlook(microseconds: impl Fn(u32) -> u64) -> Outlook {
        let params = Params::for_devnet(Duration::from_secs(6), 2);
        let (mut pace, mut trace) = (Pace::new(&params), Trace::new(params));
        let steps = [Step { time: Duration::from_millis(20), ..Step::default() }; 100];
        for block in 0..40 {
            let execution = Duration::from_micros(20_000 * microseconds(block));
            let measured = Measured { transactions: 20_000, execution, ..Measured::default() };
            pace.observe(measured);
            trace.observe(measured);
            trace.follow(&steps, pace.capacity(&steps).steps(20_000), 20_000);
        }
        trace.outlook()
    }

    #[test]
    fn half_the_speed_takes_more_than_twice_the_time_beside_traffic() {
        let outlook = outlook(|_| 15);
        assert!((481.0..720.0).contains(&outlook.planning_seconds), "{outlook:?}");
        assert_eq!((outlook.headroom, outlook.planning_traffic_percent), (Some(4.4), 100));
        assert_eq!(outlook.warnings, [""; 0]);
    }

    /// Half as fast, a validator still carries these calls.
    #[test]
    fn a_conversion_that_makes_calls_dear_leaves_thin_headroom() {
        let outlook = outlook(|block| if block < 15 { 30 } else { 15 });
        assert_eq!((outlook.headroom, outlook.planning_traffic_percent), (Some(2.2), 55));
        let [warning] = &outlook.warnings[..] else { panic!("{outlook:?}") };
        assert!(warning.contains("over 2.2 times as long") && warning.contains("to 55%"), "{warning}");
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
