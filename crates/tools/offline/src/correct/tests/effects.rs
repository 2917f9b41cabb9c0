//! Modules that get the right calls, and write something else.

use super::*;

/// The kinds that problems offer to `--accept`.
fn kinds(problems: &[String]) -> Vec<&str> {
    problems
        .iter()
        .map(|problem| problem.split_once("give --accept ").map_or(&problem[..], |it| it.1))
        .collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_module_that_writes_other_values_than_its_calls_give_is_refused_and_fails_the_audit() {
    for (name, expected) in [
        ("idle", &["merged-header.owner", "untouched-entry", "untouched-header"][..]),
        ("careless", &["merged-header.owner", "unnamed-header", "untouched-header"]),
    ] {
        let (mut chain, code) = (after_a_wrong_conversion(), faulty(name));
        chain.sweep();
        let (report, path) = prepared(&chain, &code).await;
        assert_eq!((kinds(&report.problems), path.exists()), (expected.to_vec(), false), "{report}");

        chain.block(Vec::new());
        let (report, path) = try_accepting(&chain, &code, expected).await.unwrap();
        assert!(report.passed && report.not_covered.concat().contains("merged"), "{report}");
        chain.authorize(&code);
        chain.decide(Action::Correct(report.terms));
        chain.block(messages_in(&path));
        let audit = audit(&chain).await;
        // Only the first call that spoils the bystander changes it, and that one names it.
        let left = expected.iter().copied().filter(|kind| *kind != "unnamed-header");
        assert_eq!((audit.passed, kinds(&audit.problems)), (false, left.collect()), "{audit}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_module_whose_own_conversion_differs_from_the_old_code_is_refused() {
    for (wrong, half, words) in [(V2_WRONG, "v2", "`memo` was"), (V3_WRONG, "v3", "hold_counts")] {
        let (chain, code) = (quiet_after(wrong, 3), module(&format!("faulty/marrow-{half}-half")));
        let (report, path) = try_accepting(&chain, &code, &[]).await.unwrap();
        assert!(!path.exists() && report.problems.concat().contains(words), "{report}");
    }
}
