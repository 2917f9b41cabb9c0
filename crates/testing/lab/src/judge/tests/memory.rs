//! The judge forgets what is settled, and still checks what comes late.

use super::*;
use crate::judge::replay::{Cursor, Traffic};

const BLOCKS: Height = 300;

/// A transaction for block `height`, which fails.
fn overdraft(height: Height) -> Transaction {
    Transaction::sign(&CHAIN, &key(), height + 5, Nonce::default(), transfer(1000 + height).call)
}

/// The honest run, and then a transaction, its status and a read in each block, recorded as they happen.
fn long_run() -> (Start, Vec<Event>) {
    let mut run = Run::honest();
    let (code, items) = (V2, run.blocks[4].items);
    run.blocks.extend((6..=BLOCKS).map(|height| Block {
        code,
        items,
        results: vec![(overdraft(height), NO_FUNDS)],
    }));
    let (start, recorded) = run.record();
    let mut events = Vec::new();
    // The honest run's reads belong to its first blocks.
    events.extend(run.extra);
    for event in recorded {
        match event {
            Event::Order { ref header, .. } if header.height > 5 => {
                let (height, transaction) = (header.height, overdraft(header.height));
                let (id, status) = (transaction.id(&CHAIN), Answer::Given(Status::Failed(height)));
                events.extend([
                    Event::Signed { due: 0, transaction },
                    Event::Submitted { at: 0, node: 0, ids: vec![id], answer: Answer::Given(()) },
                    event,
                    Event::Status { at: 0, node: 0, floor: height, id, answer: status },
                    read(height - 1, json!({"account": {"account": "b"}}), account("b", 105)),
                ]);
            }
            Event::Read { .. } => {}
            Event::End { at, .. } => events.push(Event::End { at, height: BLOCKS }),
            event => events.push(event),
        }
    }
    (start, events)
}

#[test]
fn the_judge_forgets_transactions_that_expired_long_ago() {
    let (start, events) = long_run();
    let report = judge_events(start.clone(), events.clone());
    assert!(report.passed, "{report}");
    assert_eq!((report.writes.finalized, report.reads.checked), (BLOCKS + 1, BLOCKS - 2));

    for end in [BLOCKS / 3, BLOCKS] {
        let mut judge = Judge::read(start.clone(), as_record(&start, &events)).unwrap();
        let records = as_record(&start, &events).into_iter().map(|record| record.events);
        let mut cursors = Vec::from_iter(records.map(Cursor::new));
        let mut traffic = Traffic::default();
        judge.run_blocks(&mut cursors, end, &mut traffic).unwrap();
        let held = traffic.writes.held() + traffic.reads.held() + judge.horizon.stragglers.len();
        assert!(held < 20, "{held} are held after block {end}");
    }
}

#[test]
fn what_is_said_long_after_a_block_is_still_checked() {
    let ending_with = |event| {
        let (start, mut events) = long_run();
        events.push(event);
        judge_events(start, events)
    };
    let id = overdraft(10).id(&CHAIN);
    let status = |status| Event::Status { at: 0, node: 1, floor: 10, id, answer: Answer::Given(status) };
    let submitted = |answer| Event::Submitted { at: 0, node: 1, ids: vec![id], answer };
    for right in [status(Status::Failed(10)), submitted(Answer::Given(())), read_a(2, account("a", 40))] {
        let report = ending_with(right);
        assert!(report.passed && report.writes.submitted == BLOCKS + 1, "{report}");
    }
    caught(ending_with(status(Status::Succeeded(10))), Check::Finality, "the order says");
    caught(ending_with(submitted(Answer::Rejected("no".into()))), Check::Answers, "rejected the valid");
    caught(ending_with(read_a(2, account("a", 41))), Check::Answers, "answered");

    let mut run = Run::honest();
    let (code, items) = (V2, run.blocks[4].items);
    run.blocks.extend((6..=BLOCKS).map(|_| Block { code, items, results: Vec::new() }));
    run.blocks[200].results.push((transfer(60), NO_FUNDS));
    let (start, mut events) = run.record();
    events.push(Event::End { at: 0, height: BLOCKS });
    caught(judge_events(start, events), Check::Finality, "ran in block 1 and again in 201");
}
