//! Slow and skipped blocks, and what a fault excuses.

use super::*;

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
    assert_eq!((report.passed, report.over_budget_blocks), (true, 1));
    assert_eq!(report.excused, Excused { restaged_blocks: 2, ..Excused::default() });
    assert!(report.to_string().contains("2 blocks that waited for staging"), "{report}");
}

#[test]
fn a_fault_excuses_one_block_for_a_pause_and_those_that_are_replayed() {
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
    let report = slow_in_3_and_4(true, &[4]);
    assert!(report.passed, "{report}");
    assert_eq!(report.excused, Excused { paused_blocks: 1, replayed_blocks: 1, ..Excused::default() });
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
