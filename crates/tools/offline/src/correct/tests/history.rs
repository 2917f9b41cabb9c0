//! Records that calls or earlier corrections have changed.

use super::*;
use crate::{correct::unfinished::check_seen, fixture::older_module};
use stepwise_chain::{Request, Response};
use stepwise_state::Range;

/// Releases hold 2, whose memo the wrong conversion dropped, and places an equal one under its id.
fn reuse_a_hold(chain: &mut Chain) {
    assert!(succeeds(chain, release("a2", 2)) && succeeds(chain, place("a2", 2, 5)));
}

fn has_the_hold(message: &Message) -> bool {
    matches!(message, Message::Correction(it) if it.call.contains(r#""account":"a2","key""#))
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

/// Reuses the hold after `prepare`, as calls can if the operators sign a motion that no command has checked.
async fn reused_after_preparing(protocol: usize) -> Chain {
    let mut chain = quiet_after(V2_WRONG, protocol);
    let messages = authorized(&mut chain, &module("marrow-v2-correction")).await;
    reuse_a_hold(&mut chain);
    chain.block(messages);
    chain
}

/// Why `correction propose` would refuse a file in the next block.
fn objection(chain: &mut Chain, path: &std::path::Path) -> Option<String> {
    chain.block(Vec::new());
    let checked = check_seen(&CorrectionFile::open(path).unwrap(), &chain.state);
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
    assert!(objection(&mut chain, &unheld).unwrap().contains("did not suspend all calls"));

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
    let audit = audit(&reused_after_preparing(3).await).await;
    assert!(
        !audit.passed && audit.problems[0].contains("entry 0000000000000002: calls had rewritten"),
        "{audit}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_correction_without_a_hold_leaves_a_rewritten_record_alone() {
    let chain = reused_after_preparing(6).await;
    assert_eq!([memo(&chain, 2), memo(&chain, 9)], ["", "m9"]);
    assert!(audit(&chain).await.passed);
}

/// The records on lists of writes, ended or not.
fn listed(chain: &Chain) -> usize {
    let keys = chain.state.tree().items(Range::System, b"written/").map(|item| item.unwrap().0);
    keys.take_while(|key| key.starts_with(b"written/")).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_begun_correction_needs_no_hold_whenever_a_record_is_rewritten() {
    for moment in 0..5 {
        let (mut chain, code) = (quiet_after(V2_WRONG, 6), module("marrow-v2-correction"));
        let pass = |chain: &mut Chain, now| {
            if now == moment { reuse_a_hold(chain) } else { chain.block(Vec::new()) }
        };
        pass(&mut chain, 0);
        chain.decide(Action::BeginCorrection);
        let (early, _) = prepared(&chain, &code).await;
        pass(&mut chain, 1);
        let (report, file) = prepared(&chain, &code).await;
        assert!(
            report.warnings.is_empty() && report.terms == early.terms,
            "each snapshot gives one root: {report}"
        );
        pass(&mut chain, 2);
        chain.authorize(&code);
        assert_eq!(objection(&mut chain, &file), None);
        chain.decide(Action::Correct(report.terms));
        let (mut last, rest): (Vec<_>, _) = messages_in(&file).into_iter().partition(has_the_hold);
        chain.block(rest);
        chain.decide(Action::StopCorrection);
        pass(&mut chain, 3);
        assert_eq!(objection(&mut chain, &file), None);
        assert_eq!(listed(&chain), if (1..=3).contains(&moment) { 2 } else { 0 });
        chain.decide(Action::Correct(report.terms));

        let proposal = chain.propose(std::mem::take(&mut last));
        let (block, receipts) = (proposal.block.clone(), proposal.applied.receipts.clone());
        chain.commit(proposal, true);
        let shown = chain.state.calls_of(block, receipts).unwrap();
        assert_eq!(shown[0].call.contains(r#""written":true"#), moment < 4);
        assert_eq!(
            [memo(&chain, 2), memo(&chain, 9)],
            [if moment < 4 { "" } else { "m2" }, "m9"],
            "{moment}"
        );
        assert_eq!((chain.state.system().writes_listed_from, listed(&chain)), (None, 0));
        let audit = audit(&chain).await;
        assert!(audit.passed, "{moment}: {audit}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_that_is_written_before_and_after_the_list_begins_changes_no_root() {
    for is_released_first in [false, true] {
        let (mut chain, code) = (quiet_after(V2_WRONG, 6), module("marrow-v2-correction"));
        reuse_a_hold(&mut chain);
        assert!(!is_released_first || succeeds(&mut chain, release("a2", 2)));
        chain.decide(Action::BeginCorrection);
        let (early, _) = prepared(&chain, &code).await;
        assert!(succeeds(&mut chain, if is_released_first { place("a2", 2, 5) } else { release("a2", 2) }));
        let (late, file) = prepared(&chain, &code).await;
        assert!(late.passed && late.terms == early.terms, "{late}");

        if !is_released_first {
            assert!(succeeds(&mut chain, place("a2", 2, 5)));
        }
        chain.authorize(&code);
        chain.decide(Action::Correct(late.terms));
        chain.block(messages_in(&file));
        assert_eq!([memo(&chain, 2), memo(&chain, 9)], ["", "m9"]);
        assert!(audit(&chain).await.passed);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_is_refused_unless_every_later_write_was_held_or_listed() {
    let (mut chain, code) = (quiet_after(V2_WRONG, 6), module("marrow-v2-correction"));
    let (_, unguarded) = prepared(&chain, &code).await;
    chain.decide(Action::Hold(None));
    let (_, lifted_early) = prepared(&chain, &code).await;
    chain.decide(Action::Lift(None));
    chain.decide(Action::Hold(None));
    let (_, held) = prepared(&chain, &code).await;
    chain.decide(Action::BeginCorrection);
    chain.decide(Action::Lift(None));
    reuse_a_hold(&mut chain);
    let (_, begun) = prepared(&chain, &code).await;
    assert!(objection(&mut chain, &unguarded).unwrap().contains("did not suspend all calls"));
    assert!(objection(&mut chain, &lifted_early).unwrap().contains("have been able to run"));
    assert_eq!([&held, &begun].map(|file| objection(&mut chain, file)), [None, None]);

    chain.decide(Action::StopCorrection);
    assert_eq!(listed(&chain), 0);
    chain.decide(Action::BeginCorrection);
    assert!(objection(&mut chain, &held).unwrap().contains("have been able to run"));
    assert!(objection(&mut chain, &begun).unwrap().contains("has ended"));
    chain.authorize(&module("marrow-v3"));
    chain.block(Vec::new());
    assert_eq!(chain.state.system().writes_listed_from, None, "the list ends with its layout");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successor_that_finishes_a_correction_leaves_a_listed_record_alone() {
    let (mut chain, code) = (quiet_after(V2_WRONG, 6), module("marrow-v2-correction"));
    chain.decide(Action::BeginCorrection);
    let (report, file) = prepared(&chain, &code).await;
    chain.authorize(&code);
    chain.decide(Action::Correct(report.terms));
    reuse_a_hold(&mut chain);
    let (snapshot, out) = (chain.save().await, chain.ledger.root.path().join("successor"));
    let options = crate::SuccessorOptions { correction: Some(file.clone()), ..Default::default() };
    let snapshot = Snapshot::open(snapshot, crate::runtimes()).unwrap();
    let successor = crate::from_snapshot(&snapshot, None, &options, &out).unwrap();
    chain.block(messages_in(&file));
    assert!(memo(&chain, 2) == "" && successor.ledger_root == chain.state.header().ledger_root);
}

#[test]
fn no_list_begins_before_protocol_6_or_without_a_migration() {
    let chain = quiet_after(V2_WRONG, 5);
    assert!(refusal(&chain, &chain.approvals(Action::BeginCorrection)[0]).contains("no such motion"));
    assert!(Chain::new().refusal_of(Action::BeginCorrection).unwrap().contains("can be corrected"));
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
async fn without_the_blocks_since_h_nothing_is_prepared() {
    let chain = quiet_after(V2_WRONG, 3);
    let finish = chain.state.system().migration.as_ref().unwrap().finished_at.unwrap();
    let node = chain.lying_node(move |request, response| {
        if matches!(request, Request::Piece { height, .. } if *height >= finish) {
            *response = Response::Pruned;
        }
    });
    let (before, snapshot) = (chain.ledger.path.clone(), chain.save().await);
    let out = chain.ledger.root.path().join("calls");
    let options =
        CorrectionOptions { before, snapshot, out: out.clone(), scratch: None, accepted: Vec::new() };
    let code = module("marrow-v2-correction");
    let refusal =
        tokio::task::block_in_place(|| prepare_correction(&code, vec![node], &options)).unwrap_err();
    assert!(refusal.to_string().contains("every block since H") && !out.exists(), "{refusal}");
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

    // Without a hold, the release can come after `prepare`.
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
