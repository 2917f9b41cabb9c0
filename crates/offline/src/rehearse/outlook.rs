//! What the rehearsed blocks would mean for a network whose slowest validator is slower than this machine.
//!
//! Blocks follow the slowest validator, and payments go before the sweep. So half the speed can take far
//! more than twice the time. This puts each block's costs, multiplied, to the node's own [`Pace`].

use indicatif::HumanCount;
use stepwise_node::pace::{Measured, Pace, Step};
use stepwise_types::Params;

/// How many times as long the slowest validator is taken to need. Among 60 machines of one kind it needed
/// about twice the median's time, and a live node also serves clients and votes.
pub const SLOWDOWN: u32 = 2;

/// The blocks that a network would make for the same work.
pub struct Outlook {
    slowdown: u32,
    pace: Pace,
    pub blocks: u64,
    /// The steps that those blocks have done beyond the rehearsed ones.
    ahead: u32,
    backlog: u32,
    /// The blocks that left calls waiting, and the tightest of them as (room, calls arriving).
    crowded: u64,
    tightest: Option<(u32, u32)>,
    /// The largest backlog, in blocks of traffic.
    longest_queue: u32,
}

impl Outlook {
    pub fn new(params: &Params, slowdown: u32) -> Self {
        Self {
            slowdown,
            pace: Pace::new(params),
            blocks: 0,
            ahead: 0,
            backlog: 0,
            crowded: 0,
            tightest: None,
            longest_queue: 0,
        }
    }

    /// Learns from a block that this machine has committed.
    pub fn observe(&mut self, block: Measured) {
        self.pace.observe(Measured {
            signatures: block.signatures.map(|time| time * self.slowdown),
            execution: block.execution * self.slowdown,
            running: block.running.map(|time| time * self.slowdown),
            commit: block.commit * self.slowdown,
            ..block
        });
    }

    /// Makes blocks, each with `arriving` new calls, until they have done the first `taken` of `steps`.
    pub fn follow(&mut self, steps: &[Step], taken: u32, arriving: u32) {
        let slower = |step: &Step| Step { time: step.time * self.slowdown, ..*step };
        let (capacity, taken) = (self.pace.capacity(&Vec::from_iter(steps.iter().map(slower))), taken.max(1));
        while self.ahead < taken {
            self.backlog = self.backlog.saturating_add(arriving);
            let plan = capacity.plan(&[], 0, self.backlog, 0);
            self.backlog -= plan.transactions;
            self.ahead += plan.steps.clamp(1, taken);
            self.blocks += 1;
            if plan.transactions < arriving {
                self.crowded += 1;
                self.longest_queue = self.longest_queue.max(self.backlog.div_ceil(arriving));
                self.tightest = self.tightest.into_iter().chain([(plan.transactions, arriving)]).min();
            }
        }
        self.ahead -= taken;
    }

    /// Says so if the traffic does not fit. One short block is no news: the next one makes up for it.
    pub fn warning(&self) -> Option<String> {
        let (room, arriving) = self.tightest.filter(|_| self.crowded > 1 || self.backlog > 0)?;
        let [room, arriving] = [room, arriving].map(|calls| HumanCount(calls.into()));
        let machine = match self.slowdown {
            1 => "like this machine".to_owned(),
            times => format!("that needs {times} times as long"),
        };
        Some(format!(
            "with a validator {machine}, the traffic does not fit in {} of {} blocks after H: one holds {room} of \
             {arriving} calls. Up to {} block(s) of payments would queue",
            self.crowded, self.blocks, self.longest_queue
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    /// Thirty blocks of 20,000 calls under a budget of 2 s. Each has as many steps of 20 ms as fit here.
    fn outlook(slowdown: u32, microseconds_a_call: u64) -> Outlook {
        let execution = Duration::from_micros(20_000 * microseconds_a_call);
        let block = Measured { transactions: 20_000, execution, ..Measured::default() };
        let steps = [Step { time: Duration::from_millis(20), ..Step::default() }; 100];
        let [mut here, mut outlook] =
            [1, slowdown].map(|times| Outlook::new(&Params::for_devnet(Duration::from_secs(6), 2), times));
        here.observe(block);
        outlook.observe(block);
        for _ in 0..30 {
            let taken = here.pace.capacity(&steps).plan(&[], 0, 20_000, 0).steps;
            outlook.follow(&steps, taken, 20_000);
            here.observe(block);
            outlook.observe(block);
        }
        outlook
    }

    #[test]
    fn half_the_speed_takes_more_than_twice_the_blocks_beside_traffic() {
        let [same, slow] = [1, 2].map(|slowdown| outlook(slowdown, 15));
        assert_eq!(same.blocks, 30);
        assert!((61..120).contains(&slow.blocks), "{}", slow.blocks);
        assert_eq!((same.warning(), slow.warning()), (None, None));
    }

    #[test]
    fn traffic_that_does_not_fit_is_named_for_the_machine_that_it_overloads() {
        assert_eq!(outlook(1, 55).warning(), None);
        assert!(outlook(2, 55).warning().unwrap().contains("2 times as long"));
        assert!(
            outlook(1, 200)
                .warning()
                .unwrap()
                .contains("like this machine, the traffic does not fit in 30 of 30")
        );
    }
}
