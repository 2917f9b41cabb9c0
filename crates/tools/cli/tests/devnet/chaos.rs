//! The main job under faults.

use crate::harness::{BLOCK_TIME, Ended, count, start};
use serde_json::Value;
use std::fs;

fn list<'a>(report: &'a Value, field: &str) -> &'a [Value] {
    report[field].as_array().unwrap_or_else(|| panic!("there is no {field} in {report}"))
}

#[test]
fn the_promises_hold_through_a_crash_of_all_a_cut_and_an_old_disk() {
    check("kill-all,one-way,restore", "restore");
}

#[test]
fn the_promises_hold_through_reboots_and_a_power_cut_that_operators_vouch_for() {
    check("kill,reboot,power-cut", "power-cut");
}

fn check(faults: &str, must_land: &str) {
    let dir = tempfile::tempdir().unwrap();
    let line =
        format!("chaos --faults {faults} --accounts 2000 --rate 100 --block-time {BLOCK_TIME} --scratch .");
    let Ended { code, json: report, stderr } = start(dir.path(), &line).wait();
    // A busy machine may miss the budget, or a fault's aim. Nothing else may go wrong.
    let (problems, is_void) = (list(&report, "problems"), !report["void"].is_null());
    assert!(problems.iter().all(|problem| problem["check"] == "budget"), "{problems:#?}\n{stderr}");
    assert_eq!(
        code,
        Some(if !problems.is_empty() {
            3
        } else if is_void {
            4
        } else {
            0
        })
    );
    assert_eq!([&report["roots_agree"], &report["offline_root_matches"]], [true, true]);
    assert_eq!(report["writes"]["final"], report["writes"]["submitted"]);
    assert!(count(&report["reads"]["checked"]) > 0 && count(&report["reads"]["wrong"]) == 0);
    for (number, promise) in (1..).zip(list(&report, "promises")) {
        let unbroken = if is_void { "unproven" } else { "held" };
        assert_eq!(promise["verdict"], if number == 4 && !problems.is_empty() { "broken" } else { unbroken });
    }

    let (enactment, finish) = (count(&report["enactment_height"]), count(&report["finish_height"]));
    let faults = list(&report, "faults");
    let inside: Vec<_> =
        faults.iter().filter(|it| (enactment - 1..=finish).contains(&count(&it["height"]))).collect();
    let has_missed = inside.len() < 6 || faults.iter().any(|fault| fault["on_target"] == false);
    assert!(inside.len() >= 5 && is_void == has_missed, "{faults:#?}");
    for aim in ["before_enactment", "enactment", "after_enactment", "giant"] {
        assert!(inside.iter().any(|fault| fault["aim"] == aim), "{faults:#?}");
    }
    assert!(inside.iter().any(|fault| fault["fault"] == must_land), "{faults:#?}");
    assert!(list(&report, "nodes").iter().all(|node| count(&node["silent_requests"]) > 0));
    assert!(fs::read_dir(dir.path()).unwrap().next().is_none());
}

#[test]
fn an_unknown_fault_is_refused_with_the_list() {
    let dir = tempfile::tempdir().unwrap();
    let Ended { code, stderr, .. } = start(dir.path(), "chaos --faults kill,flood").wait();
    assert!(code == Some(2) && stderr.contains("kill-all"), "{stderr}");
}
