//! Checks each read against the books at the height that its answer names.

use super::{
    books::{Books, DOUBTFUL, LOST_TRACK},
    rows::{Item, Names, Row},
};
use crate::{
    record::{Answer, Reading},
    report::{Check, Report},
};
use std::collections::{BTreeMap, HashSet};
use stepwise_types::Height;

#[derive(Default)]
pub struct Reads {
    by_height: BTreeMap<Height, Vec<Answered>>,
    /// Reads with a failed attempt and no answer so far.
    unanswered: HashSet<u64>,
    refused: HashSet<u64>,
}

struct Answered {
    node: usize,
    item: Item,
    row: Row,
}

/// One attempt at a read.
pub struct Attempt {
    pub number: u64,
    pub node: usize,
    pub floor: Height,
    pub request: String,
    pub answer: Answer<Reading>,
}

impl Reads {
    pub fn attempt(&mut self, attempt: Attempt, names: &mut Names, report: &mut Report) {
        let Attempt { number, node, floor, request, answer } = attempt;
        let item = Item::parse(&request, names);
        let Answer::Given(Reading { height, result }) = answer else {
            self.unanswered.insert(number);
            self.refused.extend((!matches!(answer, Answer::Silent(_))).then_some(number));
            if let (Answer::Rejected(why), Some(_)) = (answer, item) {
                report.fail(Check::Answers, format!("node {node} rejected the valid read {request}: {why}"));
            }
            return;
        };
        self.unanswered.remove(&number);
        let Some(item) = item else {
            report.reads.unchecked += 1;
            return;
        };
        let complaint = match Row::parse(item, &result, names) {
            _ if height < floor => format!("answered from block {height} after it had shown block {floor}"),
            None => format!("answered {request} with {result}"),
            Some(row) => return self.by_height.entry(height).or_default().push(Answered { node, item, row }),
        };
        report.reads.checked += 1;
        report.reads.wrong += 1;
        report.fail(Check::Answers, format!("node {node} {complaint}"));
    }

    /// Checks the answers that name `height`, at which the books now stand.
    pub fn check(&mut self, height: Height, books: &Books, names: &Names, report: &mut Report) {
        for Answered { node, item, row } in self.by_height.remove(&height).unwrap_or_default() {
            let Some(expected) = books.row(item) else {
                report.reads.unchecked += 1;
                report.fail_unchecked(format!("at block {height}, {} {LOST_TRACK}", item.request(names)));
                continue;
            };
            if row != *expected && books.is_doubtful(item) {
                report.reads.unchecked += 1;
                report.fail_unchecked(format!("at block {height}, {} {DOUBTFUL}", item.request(names)));
                continue;
            }
            report.reads.checked += 1;
            if row != *expected {
                report.reads.wrong += 1;
                let (request, row, expected) =
                    (item.request(names), row.describe(names), expected.describe(names));
                let detail =
                    format!("node {node} answered {request} at block {height} with {row}, not {expected}");
                report.fail(Check::Answers, detail);
            }
        }
    }

    #[cfg(test)]
    pub fn held(&self) -> usize {
        self.by_height.values().flatten().count()
    }

    pub fn close(self, report: &mut Report) {
        report.reads.refused = self.refused.len() as u64;
        report.reads.unanswered = self.unanswered.len() as u64;
        for (height, reads) in self.by_height {
            report.reads.unchecked += reads.len() as u64;
            report.fail(
                Check::Coverage,
                format!("{} answers name block {height}, which the books lack", reads.len()),
            );
        }
    }
}
