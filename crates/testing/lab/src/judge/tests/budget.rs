//! Slow and skipped blocks, and what a fault excuses.

use super::*;
use crate::{record::Fault, report::Return};
use stepwise_timekeeper::{FaultKind, Standing};

#[test]
fn a_wait_that_a_node_leaves_out_of_its_time_counts_once() {
    let waits = [3, 3, 4].map(|height| Event::Recovered { node: 1, height, ms: 700.0 });
    let report = after(|run| run.extra.extend(waits));
    assert_eq!([report.nodes[0].recovery_ms, report.nodes[1].recovery_ms], [0.0, 1400.0]);
    assert!(matches!(&report.notes[..], [note] if note.contains("waited 1400 ms")), "{report}");
    assert_eq!((report.passed, report.block_ms.unwrap().max), (true, 704.0));
}

#[test]
fn a_wait_for_staging_breaks_the_budget_unless_the_node_is_not_yet_back_from_a_fault() {
    let waits = || (0..2).map(|node| Event::Recovered { node, height: 3, ms: 999.0 });
    let away_until = |last| (0..2).map(move |node| Event::Away { node, first: 1, last, was_paused: false });
    caught(after(|run| run.extra.extend(waits())), Check::Budget, "spent 1002 ms on block 3");
    caught(after(|run| run.extra.extend(waits().chain(away_until(2)))), Check::Budget, "spent 1002 ms");
    let report = after(|run| run.extra.extend(waits().chain(away_until(3))));
    assert_eq!((report.passed, report.over_budget_blocks, report.over_budget_with_waits), (true, 1, 1));
    assert_eq!(report.excused, Excused { restaged_blocks: 2, ..Excused::default() });
    assert!(report.to_string().contains("2 blocks that waited for staging"), "{report}");
}

#[test]
fn a_fault_excuses_one_block_for_a_pause_and_none_for_being_replayed() {
    let slow_in_3_and_4 = |was_paused, replayed: &[Height]| {
        let replays = replayed.iter().map(|&height| Event::Replayed { node: 1, height });
        let slow_down = |event: &mut Event| {
            if let Event::Block {
                node: 1, height, answer: Answer::Given(Shown::Final { work_ms, .. }), ..
            } = event
            {
                *work_ms = Some([1.0, 1.0, 9000.0, 1500.0, 1.0][*height as usize - 1]);
            }
        };
        judge(
            |run| run.extra.extend(replays.chain([Event::Away { node: 1, first: 2, last: 5, was_paused }])),
            |events| events.iter_mut().for_each(slow_down),
        )
    };
    caught(slow_in_3_and_4(true, &[]), Check::Budget, "spent 1500 ms on block 4");
    caught(slow_in_3_and_4(false, &[4]), Check::Budget, "spent 9000 ms on block 3");
    caught(slow_in_3_and_4(true, &[4]), Check::Budget, "spent 1500 ms on block 4");
}

#[test]
fn no_fault_explains_a_block_that_is_slow_on_every_node() {
    let report = judge(
        |run| run.extra.extend((0..4).map(|node| Event::Away { node, first: 2, last: 3, was_paused: true })),
        |events| {
            for event in events {
                if let Event::Block {
                    height: 3, answer: Answer::Given(Shown::Final { work_ms, .. }), ..
                } = event
                {
                    *work_ms = Some(5000.0);
                }
            }
        },
    );
    assert_eq!((report.over_budget_blocks, report.over_budget_explained), (1, 0));
    caught(report, Check::Budget, "spent 5000 ms on block 3");
}

#[test]
fn a_fault_explains_a_slow_block_only_on_its_own_node_and_in_its_own_blocks() {
    let slow_while_away = |node, first, last| {
        judge(
            |run| run.extra.push(Event::Away { node, first, last, was_paused: true }),
            |events| {
                for event in events {
                    if let Event::Block {
                        node: 1,
                        height: 3,
                        answer: Answer::Given(Shown::Final { work_ms, .. }),
                        ..
                    } = event
                    {
                        *work_ms = Some(5000.0);
                    }
                }
            },
        )
    };
    let explained = slow_while_away(1, 3, 3);
    assert!(explained.passed);
    assert_eq!((explained.over_budget_blocks, explained.over_budget_explained), (1, 1));
    assert_eq!(explained.block_ms.unwrap().max, 5000.0);
    for (node, first, last) in [(0, 1, 5), (1, 1, 2), (1, 4, 5)] {
        assert_eq!(
            caught(slow_while_away(node, first, last), Check::Budget, "node 1").over_budget_explained,
            0
        );
    }
}

/// Node 1 is silent from 2.1 s to 2.6 s if `is_silent`, waits 1.4 s for block 3, and has it after 4.6 s.
fn returning(is_silent: bool, serves_meanwhile: bool, faults: Option<Vec<Fault>>) -> Report {
    let look = |tenth: u64| {
        let (at, is_behind) = (tenth * SECOND / 10, (21..46).contains(&tenth));
        let height = if is_behind { 2 } else { tenth / 10 };
        let standing = Standing { height, serves: !is_behind || serves_meanwhile, votes: Some(!is_behind) };
        let is_troubled = is_silent && (21..26).contains(&tenth);
        Event::Standing {
            asked: at,
            at,
            node: 1,
            standing: Some(standing).filter(|_| !is_troubled),
            is_troubled,
            disk_bytes: 0,
        }
    };
    let wait = Event::Recovered { node: 1, height: 3, ms: 1400.0 };
    let tell_later = |event: &mut Event| {
        if let Event::Block { node: 1, height: 3 | 4, at, .. } = event {
            *at = 46 * SECOND / 10;
        }
    };
    judge(
        |run| run.extra.extend((10..55).map(look).chain([wait]).chain(faults.map(Event::Faults))),
        |events| events.iter_mut().for_each(tell_later),
    )
}

fn outage(node: &str) -> Option<Vec<Fault>> {
    Some(vec![Fault { node: node.to_owned(), kind: FaultKind::Outage, from: 2.1, until: Some(2.6) }])
}

#[test]
fn once_faults_are_listed_only_a_listed_one_excuses_a_wait() {
    let report = returning(false, false, outage("two"));
    assert!(report.passed, "{report}");
    assert_eq!((report.over_budget_blocks, report.over_budget_with_waits), (1, 1));
    let back =
        Return { node: 1, height: 2, away_seconds: 0.5, back_seconds: Some(2.0), allowed_seconds: 30.5 };
    assert_eq!(report.returns, [back]);
    for faults in [Some(Vec::new()), outage("one")] {
        caught(returning(true, false, faults), Check::Budget, "waited 1400 ms for staging");
    }
}

#[test]
fn without_a_list_nothing_excuses_a_wait() {
    caught(returning(true, false, None), Check::Budget, "nobody listed the faults");
    caught(returning(false, false, None), Check::Budget, "waited 1400 ms for staging");
}

#[test]
fn a_node_that_serves_while_it_stages_a_missed_block_fails_the_run() {
    caught(returning(true, true, outage("two")), Check::Answers, "answered clients while it staged block 3");
}

#[test]
fn a_bad_line_of_faults_is_named() {
    let line = |rest| format!("\n{{\"node\": \"http://one:1\", \"kind\": {rest}}}");
    assert_eq!(Fault::read(line(r#""pause", "from": 5"#).as_bytes()).unwrap()[0].until, None);
    for bad in [r#""nap", "from": 5"#, r#""pause", "from": 5, "until": 4"#, r#""pause", "from": 1e13"#] {
        assert!(Fault::read(line(bad).as_bytes()).unwrap_err().to_string().contains("line 2"), "{bad}");
    }
    assert!(Fault::read(std::io::repeat(b' ')).unwrap_err().to_string().contains("more than"));
}
