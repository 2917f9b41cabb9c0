//! Records that calls or earlier corrections have changed.

use super::*;
use crate::{Unheld, fixture::older_module};
use stepwise_chain::{Request, Response};

/// Releases hold 2, whose memo the wrong conversion dropped, and places an equal one under its id.
fn reuse_a_hold(chain: &mut Chain) {
    assert!(succeeds(chain, release("a2", 2)) && succeeds(chain, place("a2", 2, 5)));
}

fn memo(chain: &Chain, hold: u64) -> Value {
    answer(chain, json!({"hold": {"account": "a2", "hold": hold.to_string()}}))["memo"].clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_hold_with_the_bytes_of_a_wrong_one_is_left_alone() {
    let mut chain = quiet_after(V2_WRONG, 3);
    reuse_a_hold(&mut chain);
    let messages = authorized(&mut chain, &module("marrow-v2-correction")).await;
    chain.block(messages);
    assert_eq!([memo(&chain, 2), memo(&chain, 9)], ["", "m9"]);
    assert!(audit(&chain).await.passed);
}

#[test]
fn only_the_blocks_show_that_a_hold_was_placed_again() {
    let mut chain = quiet_after(V2_WRONG, 3);
    let untouched = chain.state.header().ledger_root;
    reuse_a_hold(&mut chain);
    assert_eq!(chain.state.header().ledger_root, untouched);
}

/// Reuses the hold after `prepare`, as calls can if the operators give `--without-hold`.
async fn reused_after_preparing() -> Chain {
    let mut chain = quiet_after(V2_WRONG, 3);
    let messages = authorized(&mut chain, &module("marrow-v2-correction")).await;
    reuse_a_hold(&mut chain);
    chain.block(messages);
    chain
}

/// Why `correction propose` would refuse a file in the next block.
fn objection(chain: &mut Chain, path: &std::path::Path) -> Option<String> {
    chain.block(Vec::new());
    let checked = Unheld::default().check(&CorrectionFile::open(path).unwrap(), &chain.state);
    checked.err().map(|error| error.to_string())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_from_blocks_that_were_given_up_does_not_pass_under_another_hold() {
    let (mut lost, mut live) = (quiet_after(V2_WRONG, 3), quiet_after(V2_WRONG, 3));
    reuse_a_hold(&mut live);
    for chain in [&mut lost, &mut live] {
        chain.decide(Action::Hold(None));
    }
    while lost.state.height() < live.state.height() + 1 {
        lost.block(Vec::new());
    }
    let (_, file) = prepared(&lost, &module("marrow-v2-correction")).await;
    assert_eq!(objection(&mut lost, &file), None);
    // At the file's own height, and after it.
    for _ in 0..2 {
        assert!(objection(&mut live, &file).is_some_and(|it| it.contains("another branch")));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_that_is_reused_after_preparing_is_left_alone() {
    let (mut chain, code) = (quiet_after(V2_WRONG, 3), module("marrow-v2-correction"));
    let (_, unheld) = prepared(&chain, &code).await;
    assert!(objection(&mut chain, &unheld).unwrap().contains("did not hold all calls"));

    chain.decide(Action::Hold(None));
    let (_, lifted) = prepared(&chain, &code).await;
    assert_eq!(objection(&mut chain, &lifted), None);
    chain.decide(Action::Lift(None));
    reuse_a_hold(&mut chain);
    chain.decide(Action::Hold(None));
    assert!(objection(&mut chain, &lifted).unwrap().contains("have been able to run"));

    let messages = authorized(&mut chain, &code).await;
    chain.block(messages);
    assert!(memo(&chain, 2) == "" && audit(&chain).await.passed);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_call_gets_past_the_hold_under_which_a_correction_runs() {
    for protocol in [2, 3] {
        let (mut chain, code) = (quiet_after(V2_WRONG, protocol), module("marrow-v2-correction"));
        chain.decide(Action::Hold(None));
        let messages = authorized(&mut chain, &code).await;
        chain.block(messages[..1].to_vec());
        for action in [Action::Lift(None), Action::Call("{}".into())] {
            assert!(is_kept_out(&chain, action.clone(), "runs under the hold"));
            assert!(protocol == 2 || chain.refusal_of(action).unwrap().contains("runs under the hold"));
        }

        chain.decide(Action::StopCorrection);
        let early = chain.approvals(Action::Correct(chain.state.system().latest_correction().unwrap().terms));
        chain.decide(Action::Lift(None));
        assert!(refusal(&chain, &early[0]).contains(["has let calls run", "voided"][protocol - 2]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_lift_a_correction_goes_on_only_if_it_would_overwrite_nothing() {
    let (mut chain, code) = (quiet_after(V2_WRONG, 3), module("marrow-v2-correction"));
    chain.decide(Action::Hold(None));
    let mut messages = authorized(&mut chain, &code).await;
    let terms = chain.state.system().latest_correction().unwrap().terms;
    let has_the_hold =
        |it: &Message| matches!(it, Message::Correction(it) if it.call.contains(r#""account":"a2","key""#));
    let other = messages.iter().position(|it| !has_the_hold(it)).unwrap();
    chain.block(vec![messages.remove(other)]);
    chain.decide(Action::StopCorrection);

    for (amount, is_refused) in [(5, true), (7, false)] {
        chain.decide(Action::Lift(None));
        assert!(succeeds(&mut chain, release("a2", 2)) && succeeds(&mut chain, place("a2", 2, amount)));
        chain.decide(Action::Hold(None));
        let (report, path) = prepared(&chain, &code).await;
        assert_eq!((report.terms, objection(&mut chain, &path).is_some()), (terms, is_refused), "{report}");
        assert_eq!(report.warnings.concat().contains("entry 0000000000000002"), is_refused, "{report}");
    }
    chain.decide(Action::Correct(terms));
    chain.block(messages);
    assert!([memo(&chain, 2), memo(&chain, 9)] == ["", "m9"] && audit(&chain).await.passed);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_names_a_record_that_was_wrongly_taken_for_untouched() {
    let audit = audit(&reused_after_preparing().await).await;
    assert!(
        !audit.passed && audit.problems[0].contains("entry 0000000000000002: calls had rewritten"),
        "{audit}"
    );
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: it has the old hold's memo")]
async fn known_issue_a_correction_without_a_hold_leaves_a_rewritten_record_alone() {
    assert_eq!(memo(&reused_after_preparing().await, 2), "", "known issue: it has the old hold's memo");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_module_of_0_5_0_corrects_unless_a_record_needs_the_mark() {
    let (mut chain, code) = (quiet_after(V2_WRONG, 2), older_module("marrow-v2-correction-0.5.0"));
    let messages = authorized(&mut chain, &code).await;
    chain.block(messages);
    assert!(memo(&chain, 2) == "m2" && audit(&chain).await.passed);

    let mut chain = quiet_after(V2_WRONG, 2);
    reuse_a_hold(&mut chain);
    let (report, path) = prepared(&chain, &code).await;
    assert!(!path.exists() && report.problems[0].contains("this release's SDK"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_module_of_0_5_0_may_not_guess_whether_a_call_has_set_a_wrong_field() {
    let mut chain = quiet_after(V2_WRONG, 2);
    // The payee has its wrong owner still, which that SDK takes for a field that no call has set.
    assert!(succeeds(&mut chain, json!({"transfer": {"from": "a2", "to": "a1", "amount": "2"}})));
    let (report, path) = prepared(&chain, &older_module("marrow-v2-correction-0.5.0")).await;
    assert!(!path.exists() && report.problems[0].contains("overwrite a field"), "{report}");
    chain.block(Vec::new());
    assert!(prepared(&chain, &module("marrow-v2-correction")).await.0.passed);
}

#[tokio::test(flavor = "multi_thread")]
async fn without_the_blocks_since_h_nothing_is_prepared_unless_asked() {
    let chain = quiet_after(V2_WRONG, 3);
    let finish = chain.state.system().migration.as_ref().unwrap().finished_at.unwrap();
    let node = chain.lying_node(move |request, response| {
        if matches!(request, Request::Piece { height, .. } if *height >= finish) {
            *response = Response::Pruned;
        }
    });
    let (before, snapshot) = (chain.ledger.path.clone(), chain.save().await);
    let out = chain.ledger.root.path().join("calls");
    let prepare = |assume_untouched| {
        let (before, snapshot, out) = (before.clone(), snapshot.clone(), out.clone());
        let options = CorrectionOptions {
            before,
            snapshot,
            out,
            scratch: None,
            assume_untouched,
            accepted: Vec::new(),
        };
        let code = module("marrow-v2-correction");
        tokio::task::block_in_place(|| prepare_correction(&code, vec![node.clone()], &options))
    };
    assert!(prepare(false).unwrap_err().to_string().contains("--assume-untouched"));
    assert!(prepare(true).unwrap().warnings[0].contains("no block since H"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_released_hold_that_only_the_wrong_fold_made_is_not_subtracted_twice() {
    let mut chain = quiet_after(V3_WRONG, 3);
    assert!(["a1", "a150"].into_iter().all(|account| succeeds(&mut chain, release(account, PHANTOM))));
    let messages = authorized(&mut chain, &module("marrow-v3-correction")).await;
    chain.block(messages);
    assert_eq!([hold_count(&chain, "a1"), hold_count(&chain, "a150")], [43, 0]);
    assert!(audit(&chain).await.passed);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_module_that_would_subtract_it_twice_is_refused_and_fails_the_audit() {
    let (mut chain, code) = (quiet_after(V3_WRONG, 3), older_module("marrow-v3-correction-0.5.0"));
    let (untouched, file) = prepared(&chain, &code).await;
    assert!(untouched.passed, "{untouched}");
    assert!(succeeds(&mut chain, release("a1", PHANTOM)));
    let (report, path) = prepared(&chain, &code).await;
    assert!(!path.exists() && report.problems[0].contains("miscounted: 1, first account \"a1\""), "{report}");

    // With `--without-hold`, the release can come after `prepare`.
    chain.authorize(&code);
    chain.decide(Action::Correct(untouched.terms));
    chain.block(messages_in(&file));
    let audit = audit(&chain).await;
    assert!(hold_count(&chain, "a1") == 42 && audit.problems[0].contains("break an invariant: 1"), "{audit}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_passes_only_after_the_last_of_the_corrections_that_are_needed() {
    let mut chain = quiet_after(V2_WRONG, 3);
    for (name, passes) in [("faulty/marrow-v2-half", false), ("marrow-v2-correction", true)] {
        let messages = authorized(&mut chain, &module(name)).await;
        chain.block(messages);
        let audit = audit(&chain).await;
        assert!(audit.passed == passes && audit.warnings[0].contains("until later code"), "{audit}");
    }
}

/// Whether a node would refuse the motion, with words that hold `cause`.
fn is_kept_out(chain: &Chain, action: Action, cause: &str) -> bool {
    let harm = chain.state.harm_to_correction(&chain.approvals(action)[0]).unwrap();
    harm.is_some_and(|harm| harm.contains(cause))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_correction_that_is_part_done_is_not_replaced() {
    for protocol in [2, 3] {
        let (mut chain, right) = (quiet_after(V3_WRONG, protocol), module("marrow-v3-correction"));
        let (second, path) = prepared(&chain, &right).await;
        chain.block(Vec::new());
        let first = authorized(&mut chain, &module("faulty/marrow-v3-half")).await;
        chain.block(first[..1].to_vec());
        chain.decide(Action::StopCorrection);
        assert!(
            try_preparing(&chain, &right).await.unwrap_err().to_string().contains("an earlier correction")
        );

        chain.authorize(&right);
        let (again, _) = prepared(&chain, &module("faulty/marrow-v3-half")).await;
        let latest = chain.state.system().latest_correction().unwrap().clone();
        assert!(again.passed && again.terms == latest.terms, "a lost file can be written again: {again}");
        let fit = CorrectionFile::open(&path).unwrap().check_fit(Some(&latest), second.terms.code_hash);
        assert!(
            fit.unwrap_err().contains("1 of") && is_kept_out(&chain, Action::Correct(second.terms), "1 of")
        );

        // Only a leader of 0.5.0 would take the motion.
        if chain.refusal_of(Action::Correct(second.terms)).is_none() {
            assert_eq!(protocol, 2);
            chain.block(messages_in(&path));
            assert!(audit(&chain).await.problems.iter().any(|it| it.contains("replaced when part done")));
            let refusal = try_preparing(&chain, &module("faulty/marrow-v3-half")).await.unwrap_err();
            assert!(refusal.to_string().contains("no exact correction"));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_does_not_run_after_a_correction_that_it_does_not_know() {
    for protocol in [2, 3] {
        let (mut chain, half) = (quiet_after(V3_WRONG, protocol), module("faulty/marrow-v3-half"));
        let (stale, stale_path) = prepared(&chain, &half).await;
        chain.block(Vec::new());
        let first = authorized(&mut chain, &module("marrow-v3-correction")).await;
        chain.block(first.clone());
        let latest = chain.state.system().latest_correction().unwrap().clone();
        let fit = CorrectionFile::open(&stale_path).unwrap().check_fit(Some(&latest), stale.terms.code_hash);
        assert!(fit.unwrap_err().contains("could correct records twice"));

        chain.authorize(&half);
        chain.decide(Action::Correct(stale.terms));
        chain.decide(Action::StopCorrection);
        chain.authorize(&module("marrow-v3-correction"));
        assert!(is_kept_out(&chain, Action::Correct(latest.terms), "and another since"));
        chain.decide(Action::Correct(latest.terms));
        assert_eq!(chain.state.check_message(&first[0]).unwrap().is_ok(), protocol == 2);
    }
}
