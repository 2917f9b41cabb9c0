//! Roots, the code that runs, and the migration's counters.

use super::*;

#[test]
fn two_roots_at_one_height_break_the_second_promise() {
    let report =
        caught(showing(4, |header, _| header.ledger_root.0[0] ^= 1), Check::Agreement, "another block 4");
    assert_eq!(report.roots_agree, Some(false));
}

#[test]
fn early_late_or_unauthorized_code_breaks_the_third_promise() {
    // With no counters, only the code is out of place.
    let running = |codes: [Hash; 5]| {
        after(|run| {
            run.blocks
                .iter_mut()
                .zip(codes)
                .for_each(|(block, code)| (block.code, block.items) = (code, Progress::default()))
        })
    };
    assert!(running([V1, V1, V2, V2, V2]).passed);
    caught(running([V1, V2, V2, V2, V2]), Check::Enactment, "began at block 2");
    caught(running([V1, V1, V1, V2, V2]), Check::Enactment, "began at block 4");
    caught(running([V1; 5]), Check::Enactment, "not the locked-in");
    caught(running([V1, V1, CHAIN, CHAIN, CHAIN]), Check::Enactment, "without authority");
    caught(running([V1, V1, V2, V2, V1]), Check::Enactment, "began at block 5");
    caught(after(|run| run.decisions.insert(1, (2, Action::Cancel))), Check::Enactment, "without authority");
}

#[test]
fn a_cancellation_withdraws_the_latest_change_that_is_still_open() {
    let roster = |height| Action::Roster(RosterChange { height, ..RosterChange::default() });
    let code = || Action::Upgrade(upgrade(V2, 3));
    let deciding =
        |decisions: &[(Height, Action)]| after(|run| drop(run.decisions.splice(..1, decisions.to_vec())));
    let withdraw = |change, decision| Action::Withdraw(Authorization { change, decision });
    for cancel in [Action::Cancel, withdraw(ChangeKind::Roster, 1)] {
        let report = deciding(&[(1, code()), (1, roster(9)), (1, cancel)]);
        assert!(report.passed, "{report}");
    }
    for decisions in [
        &[(1, roster(9)), (1, code()), (1, Action::Cancel)][..],
        &[(1, code()), (1, roster(9)), (1, Action::Cancel), (1, Action::Cancel)],
        &[(1, code()), (1, roster(9)), (1, withdraw(ChangeKind::Upgrade, 0))],
        &[(0, code()), (0, roster(2)), (1, Action::Cancel)],
    ] {
        caught(deciding(decisions), Check::Enactment, "without authority");
    }
}

#[test]
fn an_item_counted_twice_skipped_or_converted_again_breaks_the_fifth_promise() {
    caught(after(|run| run.blocks[2].items.on_access = 1), Check::Migration, "do not add up");
    caught(after(|run| run.blocks[2].items.phase = Phase::Finished), Check::Migration, "old items left");
    let restarted = |run: &mut Run| {
        run.blocks[3..].iter_mut().for_each(|block| (block.items.swept, block.items.on_access) = (0, 2))
    };
    caught(after(restarted), Check::Migration, "went back");
}

#[test]
fn each_migration_has_its_own_figures_and_the_top_level_has_the_first() {
    let (v3, first) = (Hash([33; 32]), after(|_| {}).items);
    let items = Progress { phase: Phase::Migrating, total: 9, remaining: 9, ..Progress::default() };
    let report = after(|run| {
        run.decisions.insert(1, (4, Action::Upgrade(upgrade(v3, 5))));
        (run.blocks[4].code, run.blocks[4].items) = (v3, items);
    });
    assert!(report.passed, "{report}");
    let figures = report.migrations.iter().map(|it| (it.enactment_height, it.finish_height, it.items));
    assert_eq!(Vec::from_iter(figures), [(Some(3), Some(4), first), (Some(5), None, items)]);
    assert_eq!((report.enactment_height, report.finish_height, report.items), (Some(3), Some(4), first));
}

#[test]
fn new_code_without_a_migration_does_not_lend_its_height_to_a_later_migration() {
    let logic = Hash([11; 32]);
    let report = after(|run| {
        run.decisions
            .splice(..1, [(1, Action::Upgrade(upgrade(logic, 2))), (2, Action::Upgrade(upgrade(V2, 3)))]);
        run.blocks[1].code = logic;
    });
    assert!(report.passed, "{report}");
    assert_eq!((report.enactment_height, report.migration_seconds), (Some(3), Some(6.0)));
}

#[test]
fn counters_start_again_only_at_an_authorized_return_which_parks_nothing() {
    let going_back = |mode, parked| {
        after(|run| {
            run.decisions = vec![
                (1, Action::Upgrade(upgrade(V2, 3))),
                (3, Action::Upgrade(Upgrade { mode, ..upgrade(V1, 4) })),
            ];
            let items = Progress {
                phase: Phase::Migrating,
                total: 2,
                parked,
                remaining: 2 - parked,
                ..Progress::default()
            };
            run.blocks[3..].iter_mut().for_each(|block| (block.code, block.items) = (V1, items));
            run.blocks[4].results.clear();
            run.sent.retain(|(height, _)| *height < 5);
            run.extra.pop();
        })
    };
    let report = going_back(Mode::Return, 0);
    assert!(report.passed, "{report}");
    let seen = report
        .migrations
        .iter()
        .map(|it| (it.enactment_height, it.is_return, it.return_height, it.items.total));
    assert_eq!(Vec::from_iter(seen), [(Some(3), false, Some(4), 3), (Some(4), true, None, 2)]);
    caught(going_back(Mode::Final, 0), Check::Migration, "went back");
    caught(going_back(Mode::Return, 1), Check::Migration, "a return has parked");
}
