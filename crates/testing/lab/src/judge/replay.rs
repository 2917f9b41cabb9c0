//! The second reading: runs the finalized order on the books, and holds only what can still matter.

use super::{
    Judge,
    calls::Op,
    latency::Latency,
    reads::{Attempt, Reads},
    writes::{Circumstances, Writes},
};
use crate::{record::Event, report::Check};
use anyhow::Result;
use stepwise_offline::MARROW_V1;
use stepwise_types::{Hash, Height, governance::Action};

/// A record, and the highest order that has been taken from it.
pub struct Cursor<Events> {
    events: Events,
    ordered: Height,
}

impl<Events> Cursor<Events> {
    pub fn new(events: Events) -> Self {
        Self { events, ordered: 0 }
    }
}

/// The transactions and reads that are not settled yet.
#[derive(Default)]
pub struct Traffic {
    pub writes: Writes,
    pub reads: Reads,
}

impl Judge {
    /// Reads the records side by side, block by block up to `end`, and checks their traffic.
    pub(super) fn replay(
        &mut self,
        records: impl Iterator<Item = impl Iterator<Item = Result<Event>>>,
        end: Height,
    ) -> Result<()> {
        let (mut cursors, mut traffic) = (Vec::from_iter(records.map(Cursor::new)), Traffic::default());
        let end = self.run_blocks(&mut cursors, end, &mut traffic)?;
        self.take(&mut cursors, Height::MAX, &mut traffic)?;
        let Self { start, names, blocks, parked, budget, report, .. } = self;
        let last_of_v1 = blocks.last_with(Hash::of(MARROW_V1), start);
        traffic.writes.close(
            &Circumstances { end, last_of_v1, params: &start.params, parked, blocks, names, budget },
            report,
        );
        traffic.reads.close(report);
        Ok(())
    }

    /// Gives the last height that the books reached.
    pub(super) fn run_blocks(
        &mut self,
        cursors: &mut [Cursor<impl Iterator<Item = Result<Event>>>],
        end: Height,
        traffic: &mut Traffic,
    ) -> Result<Height> {
        let opening = self.start.opening.height;
        let mut latency = Latency::new(self.start.giant.as_ref().and_then(|giant| self.names.find(giant)));
        let last_of_v1 = self.blocks.last_with(Hash::of(MARROW_V1), &self.start);
        let mut decrees = self.decrees().into_iter().peekable();
        let mut reached = end;
        for height in opening..=end {
            self.take(cursors, height.saturating_add(self.horizon.lag), traffic)?;
            let Self {
                start, names, books, blocks, parked, corrected, taken, horizon, budget, report, ..
            } = self;
            while let Some((decided, op)) = decrees.next_if(|(decided, _)| *decided <= height) {
                books.decree(&op, decided > opening && !traffic.writes.has_postings(decided));
            }
            books.doubt(corrected.remove(&height).unwrap_or_default());
            if height > opening {
                taken.book(height, books, names, report);
                let Some(order) = traffic.writes.run(height, books, names, report) else {
                    report.fail(Check::Coverage, format!("the order of block {height} is not in the record"));
                    reached = height - 1;
                    break;
                };
                latency.add(height, order, blocks.final_at(height), report);
            }
            traffic.reads.check(height, books, names, report);
            let known =
                Circumstances { end, last_of_v1, params: &start.params, parked, blocks, names, budget };
            traffic.writes.settle(height, &horizon.stragglers, &known, report);
        }
        self.report.finality_ms = latency.finish(&mut self.report.migrations);
        Ok(reached)
    }

    /// The operators' calls that took effect, each with its height.
    fn decrees(&mut self) -> Vec<(Height, Op)> {
        let carried = self.blocks.decisions.values().filter(|decision| decision.refusal.is_none());
        Vec::from_iter(carried.filter_map(|decision| match &decision.motion.action {
            Action::Call(call) => Some((decision.height, Op::parse(call, &mut self.names))),
            _ => None,
        }))
    }

    /// Takes each record's events up to its first order after block `height`.
    fn take(
        &mut self,
        cursors: &mut [Cursor<impl Iterator<Item = Result<Event>>>],
        height: Height,
        traffic: &mut Traffic,
    ) -> Result<()> {
        for cursor in cursors {
            while cursor.ordered <= height
                && let Some(event) = cursor.events.next().transpose()?
            {
                if let Event::Order { header, .. } = &event {
                    cursor.ordered = cursor.ordered.max(header.height);
                }
                self.follow(event, traffic);
            }
        }
        Ok(())
    }

    fn follow(&mut self, event: Event, Traffic { writes, reads }: &mut Traffic) {
        let Self { start, names, books, barred, report, .. } = self;
        match event {
            Event::Signed { due, transaction } => writes.add(&start.chain_id, &transaction, Some(due), names),
            Event::Submitted { at, node, ids, answer } => {
                writes.submitted((node, at), &ids, &answer, books, report)
            }
            Event::Read { number, node, floor, request, answer, .. } => {
                reads.attempt(Attempt { number, node, floor, request, answer }, names, report);
            }
            Event::Status { node, floor, id, answer, .. } => writes.status(node, floor, id, answer, report),
            Event::Order { header, results, foreign, postings, .. } => {
                for (id, _) in results.iter().filter(|(id, _)| barred.contains(id)) {
                    let detail =
                        format!("call {id} ran in block {}, though its payment id had run", header.height);
                    report.fail(Check::Finality, detail);
                }
                foreign.iter().for_each(|transaction| writes.add(&start.chain_id, transaction, None, names));
                writes.order(&header, results, postings, report);
            }
            _ => {}
        }
    }
}
