//! Runs the calls of each schedule that both modules have, under both, however far off they are due.

use super::{
    Comparison,
    calls::{Rules, account_in, new_outcome},
    shortened,
    writes::written,
};
use crate::{Error, Finding};
use stepwise_engine::State;
use stepwise_inspect::accepts;

/// Of a schedule with more records, so many are compared, evenly spread.
const MAX_CALLS: u64 = 18_000;

/// Up to so many calls that one block could run do so in a row, at the time at which the last of them is due.
const CALLS_TOGETHER: usize = 256;

/// Some calls of a schedule, in the order in which they are due, each with that time.
pub type DueCalls = Vec<(u64, String)>;

/// Groups calls by the block in which they fall due, of those that follow `now_ms`.
fn by_block(due: &DueCalls, now_ms: u64, block_time_ms: u64) -> impl Iterator<Item = &[(u64, String)]> {
    let block = move |(time_ms, _): &(u64, String)| time_ms.saturating_sub(now_ms).div_ceil(block_time_ms);
    due.chunk_by(move |a, b| block(a) == block(b)).flat_map(|calls| calls.chunks(CALLS_TOGETHER))
}

impl Comparison<'_> {
    /// The calls to compare, of each schedule.
    pub fn scheduled_calls(&mut self, [old, new]: &[State; 2]) -> Result<Vec<DueCalls>, Error> {
        let (mut all, successors) = (Vec::new(), new.schedules()?);
        for (schedule, size) in old.schedules()? {
            let name = schedule.name();
            if successors.iter().all(|it| it.0.name() != name) {
                continue;
            }
            let (taken, mut calls) = (size.min(MAX_CALLS), DueCalls::new());
            for earlier in (0..taken).map(|number| number * size / taken) {
                calls.extend(old.scheduled_call(schedule, earlier)?);
            }
            let left = size - taken;
            self.left_out
                .extend((left > 0).then(|| format!("{left} of the {size} calls of the schedule `{name}`")));
            all.push(calls);
        }
        Ok(all)
    }

    /// Compares the outcomes and the writes of some scheduled calls. Gives how many of them a side could not run.
    pub fn same_scheduled(&mut self, rules: Rules, sides: &[State; 2], due: &DueCalls) -> Result<u64, Error> {
        let mut waiting = 0;
        for together in by_block(due, sides[0].header().time_ms, sides[0].params().block_time_ms) {
            let time_ms = together.iter().map(|it| it.0).fold(sides[0].header().time_ms, u64::max);
            let mut calls = Vec::from_iter(together.iter().map(|it| it.1.clone()));
            // A call that waits, or whose new outcome is accepted, is left out, so that it hides no other change.
            let [was, is] = loop {
                let tried =
                    [sides[0].try_scheduled(time_ms, &calls)?, sides[1].try_scheduled(time_ms, &calls)?];
                let mut outcomes = tried[0].outcomes.iter().zip(&tried[1].outcomes);
                calls.retain(|_| match outcomes.next() {
                    Some((Some(was), Some(is))) => !new_outcome(was, is)
                        .is_some_and(|(kind, _)| accepts(self.accepted, &kind) && self.count(kind, 1)),
                    _ => {
                        waiting += 1;
                        false
                    }
                });
                if calls.len() == tried[0].outcomes.len() {
                    break tried;
                }
            };
            for (call, (was, is)) in
                calls.iter().zip(was.outcomes.iter().flatten().zip(is.outcomes.iter().flatten()))
            {
                if let Some((kind, reason)) = new_outcome(was, is) {
                    self.count(kind, 1);
                    self.outcomes.push(Finding { account: account_in(call), item: shortened(call), reason });
                }
            }
            let written = written(was.trace.iter().chain(&is.trace));
            self.same_writes(rules, &sides[0], &[was.state, is.state], &written)?;
        }
        Ok(waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_that_is_due_later_moves_no_other_to_its_time() {
        let due = Vec::from_iter([5, 100, 101, 110, 111, u64::MAX].map(|time_ms| (time_ms, String::new())));
        assert_eq!(Vec::from_iter(by_block(&due, 100, 10).map(<[_]>::len)), [2, 2, 1, 1]);
    }
}
