//! What was not checked does not pass.

use super::*;
use std::ops::RangeInclusive;

#[test]
fn a_rejected_call_of_a_later_version_passes_only_where_v1_may_have_run() {
    let rejected = |call: Value, first_code| {
        let (mut start, mut events) = Run::honest().record();
        let transaction = signed(call);
        let (ids, answer) = (vec![transaction.id(&CHAIN)], Answer::Rejected("malformed call".into()));
        events.extend([
            Event::Signed { due: 0, transaction },
            Event::Submitted { at: 0, node: 0, ids, answer },
        ]);
        start.opening.code_hash = first_code;
        judge_events(start, events).problems.iter().any(|problem| problem.detail.contains("was rejected"))
    };
    let pay = |currency| json!({"from": "a", "to": "b", "amount": 1, "currency": currency});
    for call in [json!({"transfer": pay("MRW")}), json!({"batch": {"transfers": [pay("GOLD")]}})] {
        assert!(rejected(call.clone(), V1) && !rejected(call, Hash::of(stepwise_offline::MARROW_V1)));
    }
    assert!(!rejected(json!({"transfer": pay("no code")}), V1) && !rejected(json!({"merge": {}}), V1));
}

#[test]
fn a_run_whose_reads_were_all_refused_fails() {
    let report = judge(
        |_| {},
        |events| {
            for event in events {
                if let Event::Read { answer, .. } = event {
                    *answer = Answer::Refused("busy".into());
                }
            }
        },
    );
    caught(report, Check::Coverage, "none of the 3 reads");
}

#[test]
fn foreign_traffic_is_followed_and_losing_track_of_an_account_fails_the_run() {
    let report = after(|run| drop(run.sent.remove(0)));
    assert!(report.passed);
    assert_eq!((report.foreign_transactions, report.reads.checked), (1, 3));

    let report =
        after(|run| run.blocks[3].results.push((signed(json!({"merge": {"accounts": ["a"]}})), None)));
    let report = caught(report, Check::Coverage, r#"in block 5, issuing 9 to "a" is unchecked"#);
    assert!(report.notes.iter().any(|note| note.contains("unchecked")));
    assert_eq!((report.reads.checked, report.reads.unchecked, report.writes.unchecked), (2, 1, 2));
    assert_eq!(report.problem_count, 3);
}

#[test]
fn a_run_passes_only_if_at_least_half_of_it_was_checked() {
    // The honest run has 6 outcomes and 3 reads.
    let other_queries =
        |count| after(|run| run.extra.extend(vec![read(2, json!({"holds": {}}), json!([])); count]));
    let report = other_queries(9);
    assert!(report.passed && report.notes[0].contains("9 reads are unchecked"), "{report}");
    caught(other_queries(10), Check::Coverage, "only 9 of 19");

    let never_accepted = (100..110).flat_map(|amount| {
        let (ids, answer) = (vec![transfer(amount).id(&CHAIN)], Answer::Refused("busy".into()));
        [
            Event::Signed { due: 0, transaction: transfer(amount) },
            Event::Submitted { at: 0, node: 0, ids, answer },
        ]
    });
    let mut report = after(|run| run.extra.extend(never_accepted));
    assert_eq!(report.problems.remove(0).check, Check::Capacity);
    caught(report, Check::Coverage, "only 9 of 19");
}

#[test]
fn what_could_not_be_checked_shows() {
    let without =
        |unwanted: fn(&Event) -> bool| judge(|_| {}, |events| events.retain(|event| !unwanted(event)));
    let skips = |extra: Option<Event>| {
        judge(
            |_| {},
            |events| {
                events.retain(|event| !matches!(event, Event::Block { node: 1, height: 4.., .. }));
                events.extend(extra);
            },
        )
    };
    let silence = |node| Event::Block {
        at: 4 * SECOND,
        node,
        floor: 3,
        height: 4,
        answer: Answer::Silent("gone".into()),
    };
    for extra in [None, Some(silence(0))] {
        let report = caught(skips(extra), Check::Budget, "node 1 told no time on 2 blocks from 4 on");
        assert!(report.notes[0].contains("Node 1") && report.nodes[1].unchecked_blocks == 2);
    }
    let away = skips(Some(Event::Away { node: 1, first: 3, last: 5, was_paused: false }));
    assert_eq!((away.passed, away.excused.skipped_in_fault), (true, 2));
    let silent = caught(skips(Some(silence(1))), Check::Coverage, "node 1 did not show the run's last block");
    assert_eq!(silent.excused.skipped_in_silence, 2);
    let untimed = caught(showing(2, |_, work_ms| *work_ms = None), Check::Budget, "no time on 1 blocks");
    assert_eq!(untimed.nodes[1].untimed_blocks, 1);

    caught(
        without(|event| matches!(event, Event::Block { height: 4, .. })),
        Check::Coverage,
        "its time on block 4",
    );
    caught(
        without(|event| matches!(event, Event::Order { header, .. } if header.height == 4)),
        Check::Coverage,
        "order of block 4",
    );
    caught(without(|event| matches!(event, Event::End { .. })), Check::Coverage, "ends before");
    caught(with(Event::CutShort("no upgrade".into())), Check::Coverage, "cut short: no upgrade");
    caught(with(read_a(6, account("a", 0))), Check::Coverage, "name block 6");
}

#[test]
fn a_node_that_does_not_show_the_last_block_fails_the_run_unless_it_is_down_on_purpose() {
    let silent_in = |heights: RangeInclusive<Height>, extra: &[Event]| {
        let silence = |event: &mut Event| match event {
            Event::Block { node: 1, height, answer, .. } if heights.contains(height) => {
                *answer = Answer::Silent("gone".into())
            }
            _ => {}
        };
        judge(|run| run.extra.extend_from_slice(extra), |events| events.iter_mut().for_each(silence))
    };
    for (first, roots_agree) in [(1, None), (2, Some(true)), (5, Some(true))] {
        for extra in [&[][..], &[Event::Down { node: 0 }]] {
            caught(silent_in(first..=5, extra), Check::Coverage, "give --down two");
        }
        let report = silent_in(first..=5, &[Event::Down { node: 1 }]);
        assert!(report.passed && report.notes[0].contains("may be down"), "{report}");
        assert_eq!(report.roots_agree, roots_agree);
    }
    let returned = silent_in(1..=4, &[]);
    assert_eq!((returned.passed, returned.excused.skipped_in_silence), (true, 4));
}

#[test]
fn a_later_block_stands_for_the_last_only_if_headers_link_them() {
    // Node 1 is silent all run, and then shows block 7. Node 0 shows these blocks after the end, which is 5.
    let returning = |others: &[Height], is_made_up: bool| {
        judge(
            |_| {},
            |events| {
                let mut last = None;
                for event in events.iter_mut() {
                    match event {
                        Event::Block { node: 1, answer, .. } => *answer = Answer::Silent("gone".into()),
                        Event::Order { header, .. } => last = Some(header.clone()),
                        _ => {}
                    }
                }
                let mut header = last.unwrap();
                for height in [6, 7] {
                    header.parent = if is_made_up && height == 7 { CHAIN } else { header.hash() };
                    header.height = height;
                    for (node, shows) in [(0, others.contains(&height)), (1, height == 7)] {
                        let answer = Answer::Given(Shown::Final { header: header.clone(), work_ms: None });
                        let at = height * SECOND;
                        events.extend(shows.then_some(Event::Block { at, node, floor: 0, height, answer }));
                    }
                }
            },
        )
    };
    for report in [returning(&[6], false), returning(&[6, 7], false)] {
        assert!(report.passed, "{report}");
    }
    for report in [returning(&[], false), returning(&[6], true)] {
        caught(report, Check::Coverage, "node 1 did not show the run's last block");
    }
}
