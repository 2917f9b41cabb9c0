//! What may and may not pass over a correction that has not finished.

use super::*;
use crate::{Dropped, SuccessorOptions, Uncorrected, export_balances, fixture::open, from_snapshot, migrate};
use stepwise_types::governance::Upgrade;

fn next_layout(chain: &Chain) -> Action {
    let (code_hash, height) = (Hash::of(&module("marrow-v3")), chain.state.height() + 20);
    Action::Upgrade(Upgrade { skip_trial: true, ..Upgrade::new(code_hash, height, 3) })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successor_is_refused_a_module_whose_conversion_it_would_not_use() {
    let mut chain = after_a_wrong_conversion();
    chain.decide(Action::Pause);
    let snapshot = Snapshot::open(chain.save().await, crate::runtimes()).unwrap();
    let out = chain.ledger.root.path().join("successor");
    let options = SuccessorOptions { drop: vec![Dropped::Pause], ..Default::default() };
    for code in [faulty("repair"), module("marrow-v2-correction")] {
        let refusal = from_snapshot(&snapshot, Some(&code), &options, &out).unwrap_err().to_string();
        assert!(refusal.contains("converts differently") && !out.exists(), "{refusal}");
    }
    assert!(from_snapshot(&snapshot, Some(&faulty("wrong")), &options, &out).unwrap().converted > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_correction_lets_a_successor_take_only_a_module_that_converts_as_it_does() {
    let fixed = module("marrow-v2-correction");
    // A custom section changes the hash, and nothing else.
    let alike = [&fixed[..], &[0, 2, 1, b'x']].concat();
    for (first, is_taken) in [(faulty("half"), false), (fixed.clone(), true)] {
        let mut chain = after_a_wrong_conversion();
        chain.decide(Action::Pause);
        chain.is_quiet = true;
        chain.decide(Action::Hold(None));
        let (report, file) = prepared(&chain, &first).await;
        chain.authorize(&first);
        chain.decide(Action::Correct(report.terms));
        let snapshot = Snapshot::open(chain.save().await, crate::runtimes()).unwrap();
        let drop = vec![Dropped::Pause, Dropped::Holds];
        let options = SuccessorOptions { correction: Some(file), drop, ..Default::default() };
        for (name, code) in [("fixed", &fixed), ("alike", &alike)] {
            let out = chain.ledger.root.path().join(name);
            let refusal = from_snapshot(&snapshot, Some(code), &options, &out).err().map(|it| it.to_string());
            assert_eq!((refusal.is_none(), out.exists()), (is_taken, is_taken), "{name}: {refusal:?}");
            assert!(
                refusal.is_none_or(|it| it.contains("another module") && it.contains("converts differently"))
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_of_layout_cuts_a_correction_short() {
    for protocol in [2, 3] {
        let mut chain = quiet_after(V2_WRONG, protocol);
        let messages = authorized(&mut chain, &module("marrow-v2-correction")).await;
        let resume = Action::Correct(chain.state.system().latest_correction().unwrap().terms);
        let harm =
            |chain: &Chain, action| chain.state.harm_to_correction(&chain.approvals(action)[0]).unwrap();
        chain.block(messages[..1].to_vec());
        chain.decide(Action::StopCorrection);
        assert!(harm(&chain, next_layout(&chain)).unwrap().contains("a correction is unfinished"));
        if protocol == 2 {
            let draft = chain.state.draft().unwrap();
            let led = draft.propose(0, 0, chain.approvals(next_layout(&chain)), Vec::new(), &|| true);
            assert_eq!(led.unwrap().block.body.governance, []);
        } else {
            assert!(chain.refusal_of(next_layout(&chain)).unwrap().contains("a correction is unfinished"));
        }
        chain.decide(resume.clone());
        chain.block(messages[1..].to_vec());
        assert_eq!(harm(&chain, next_layout(&chain)), None);
        chain.decide(next_layout(&chain));
        assert!(harm(&chain, resume.clone()).unwrap().contains("a change of layout is pending"));
        assert_eq!(chain.refusal_of(resume).is_some(), protocol == 3);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successor_finishes_the_correction_or_is_refused() {
    let (mut chain, code) = (after_a_wrong_conversion(), module("marrow-v2-correction"));
    chain.decide(Action::Pause);
    chain.is_quiet = true;
    let (_, unheld) = prepared(&chain, &code).await;
    chain.decide(Action::Hold(None));
    let (report, file) = prepared(&chain, &code).await;
    chain.authorize(&code);
    chain.decide(Action::Correct(report.terms));
    let messages = messages_in(&file);
    chain.block(messages[1..2].to_vec());
    let (path, out) = (chain.save().await, chain.ledger.root.path().join("successor"));
    let snapshot = Snapshot::open(&path, crate::runtimes()).unwrap();

    let refusals = [
        from_snapshot(&snapshot, None, &SuccessorOptions::default(), &out).unwrap_err(),
        migrate(&path, &module("marrow-v3"), Default::default(), &out).unwrap_err(),
        export_balances(snapshot.state(), None, Uncorrected::default(), tempfile::tempfile().unwrap())
            .unwrap_err(),
    ];
    assert!(refusals.iter().all(|it| it.to_string().contains("is unfinished: 1 of")) && !out.exists());
    Uncorrected { skip_correction: true }.check(snapshot.state()).unwrap();

    let options = |file| SuccessorOptions {
        correction: Some(file),
        drop: vec![Dropped::Pause],
        ..SuccessorOptions::default()
    };
    assert!(
        from_snapshot(&snapshot, None, &options(unheld), &out)
            .unwrap_err()
            .to_string()
            .contains("could overwrite")
    );
    let successor = from_snapshot(&snapshot, None, &options(file), &out).unwrap();
    assert_eq!(successor.correction_calls, report.terms.calls - 1);
    chain.block([&messages[..1], &messages[2..]].concat());
    assert_eq!(exported(&open(&out), Format::JsonLines), exported(&chain.state, Format::JsonLines));
    Uncorrected::default().check(&chain.state).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successor_drops_nothing_of_the_operators_unless_told_to_and_names_it() {
    let mut chain = after_a_wrong_conversion();
    chain.is_quiet = true;
    let code_hash = Hash::of(b"a later version");
    let (height, ceiling) = (chain.state.height() + 50, Ceiling::default());
    chain.decide(Action::Pause);
    chain.decide(Action::Hold(Some("transfer".to_owned())));
    chain.decide(Action::Upgrade(Upgrade {
        ceiling,
        skip_trial: true,
        ..Upgrade::new(code_hash, height, 2)
    }));
    chain.decide(Action::BlockWeight(chain.state.system().block_weight - 1));
    chain.block(chain.approvals(Action::Resume)[..1].to_vec());
    let (path, out) = (chain.save().await, chain.ledger.root.path().join("successor"));
    let snapshot = Snapshot::open(&path, crate::runtimes()).unwrap();
    let found = |drop| from_snapshot(&snapshot, None, &SuccessorOptions { drop, ..Default::default() }, &out);

    let all = [Dropped::Pause, Dropped::Changes, Dropped::Motions, Dropped::Weight];
    for kept in all {
        let refusal = found(all.into_iter().filter(|kind| *kind != kept).collect()).unwrap_err().to_string();
        assert!(refusal.contains("--drop pause,changes,motions,weight`") && !out.exists(), "{refusal}");
    }
    let report = found(all.into()).unwrap().to_string();
    assert!(report.contains("suspends calls of the kinds [\"transfer\"]"), "{report}");
    assert_eq!(open(&out).holds().carried(), chain.state.holds().carried());
    for format in [Format::JsonLines, Format::Csv] {
        let (rows, lacked) = export_file(&path, format);
        for named in ["pause", &code_hash.to_string(), "open motion", "block weight"] {
            assert!(report.contains(named), "{report}");
            assert!(lacked.contains(named), "{lacked}");
        }
        for kept in all {
            let refusal = import(&rows, all.into_iter().filter(|kind| *kind != kept).collect()).unwrap_err();
            assert!(refusal.contains("--drop pause,changes,motions,weight`"), "{refusal}");
        }
        assert_eq!(import(&rows, all.into()).unwrap(), chain.state.holds().carried());
    }
}

/// The file of a snapshot's rows, and what they lack.
fn export_file(snapshot: &std::path::Path, format: Format) -> (PathBuf, String) {
    let rows = snapshot.with_extension("rows");
    let file = std::fs::File::create(&rows).unwrap();
    (rows, crate::export_snapshot(snapshot, format, Default::default(), file).unwrap().concat())
}

/// The calls that a chain holds if it is founded on these rows.
fn import(rows: &std::path::Path, drop: Vec<Dropped>) -> Result<stepwise_types::Held, String> {
    let (out, options) = (tempfile::tempdir().unwrap(), crate::ImportOptions { drop, ..Default::default() });
    crate::import(rows, out.path(), &options).map_err(|error| error.to_string())?;
    Ok(open(out.path()).holds().carried())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_migrations_correction_does_not_excuse_an_unfinished_one() {
    let mut chain = quiet_after(V2_WRONG, 2);
    authorized(&mut chain, &module("marrow-v2-correction")).await;
    let inside = chain.save().await;
    chain.authorize(&module(V3_WRONG));
    chain.sweep();
    let messages = authorized(&mut chain, &module("marrow-v3-correction")).await;
    chain.block(messages);
    let later = crate::verify(&inside, vec![chain.node()], &VerifyOptions::default()).await.unwrap();
    for audit in [audit(&chain).await, later] {
        assert!(!audit.passed && audit.problems[0].contains("is unfinished: 0 of"), "{audit}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_does_not_pass_over_a_correction_in_pruned_blocks() {
    let (mut chain, code) = (Chain::archived(), module("marrow-v2-correction"));
    chain.is_quiet = true;
    let enactment = chain.authorize(&faulty("wrong"));
    chain.decide(Action::Pause);
    chain.authorize(&code);
    chain.decide(Action::Resume);
    let finish = chain.sweep();
    let archive = chain.ledger.root.path().join(format!("archive/{}", enactment - 1));
    let verify = async |chain: &mut Chain, until| {
        (0..130).for_each(|_| chain.block(Vec::new()));
        // Without these, the wrong conversion itself would fail the audit.
        let kinds = [
            "header.owner",
            "entry.memo",
            "account.owner",
            "exported-account.owner",
            "hold.memo",
            "exported-hold.memo",
        ];
        let options =
            VerifyOptions { until, accepted: kinds.map(str::to_owned).into(), ..Default::default() };
        crate::verify(&archive, vec![chain.node_of_migrations()], &options).await
    };
    assert!(verify(&mut chain, None).await.unwrap().passed, "the sealed state shows that there was none");

    let (code_hash, root) = (Hash::of(&code), Hash::default());
    chain.decide(Action::Correct(Correction { enactment_height: enactment, code_hash, root, calls: 1 }));
    let refusal = verify(&mut chain, None).await.unwrap_err().to_string();
    assert!(refusal.contains("a correction cannot be checked"), "{refusal}");
    let audit = verify(&mut chain, Some(finish)).await.unwrap();
    assert!(audit.passed && audit.checked_height == finish && audit.warnings.len() == 1, "{audit}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_keeps_the_blocks_of_a_correction() {
    let (mut chain, code) = (Chain::archived(), module("marrow-v2-correction"));
    chain.is_quiet = true;
    let enactment_height = chain.authorize(&faulty("wrong"));
    chain.authorize(&code);
    let finish = chain.sweep();
    let (code_hash, root) = (Hash::of(&code), Hash::default());
    chain.decide(Action::Correct(Correction { enactment_height, code_hash, root, calls: 1 }));
    (0..20).for_each(|_| chain.block(Vec::new()));
    chain.decide(Action::StopCorrection);
    let end = chain.state.height();
    (0..130).for_each(|_| chain.block(Vec::new()));

    let holds = |height| chain.data.whole_history().block(height).unwrap().is_some();
    assert!((finish..=end).all(holds) && chain.data.history().first() > Some(end));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_hold_on_calls_is_lost_between_an_export_and_its_import() {
    let mut chain = quiet_after(V2_WRONG, 2);
    chain.decide(Action::Hold(None));
    let path = chain.save().await;
    for format in [Format::JsonLines, Format::Csv] {
        let (rows, _) = export_file(&path, format);
        assert!(import(&rows, Vec::new()).unwrap().all, "the new chain would run held calls");
        assert!(import(&rows, vec![Dropped::Holds]).unwrap().is_empty());
    }
    let (snapshot, out) = (Snapshot::open(&path, crate::runtimes()).unwrap(), path.with_extension("new"));
    let options = SuccessorOptions { drop: vec![Dropped::Holds], ..Default::default() };
    let report = from_snapshot(&snapshot, None, &options, &out).unwrap();
    assert!(report.dropped == ["the suspension of every call"] && open(&out).holds().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn payments_in_envelopes_are_corrected_audited_and_remembered_by_a_successor() {
    let mut chain = Chain::archived();
    chain.encloses = true;
    let wrong = chain.authorize(&faulty("wrong"));
    chain.decide(Action::Pace(Ceiling::default()));
    chain.sweep();
    let record = |state: &State| state.payment(&key(1).public(), &wrong.to_string()).unwrap().unwrap();
    let first = record(&chain.state);
    for message in authorized(&mut chain, &module("marrow-v2-correction")).await {
        chain.block(vec![message]);
    }
    let audit = audit(&chain).await;
    assert!(audit.transactions_replayed > 100 && record(&chain.state) == first, "{audit}");
    assert!(audit.passed, "{audit}");

    let path = chain.save().await;
    let (snapshot, out) = (Snapshot::open(&path, crate::runtimes()).unwrap(), path.with_extension("new"));
    from_snapshot(&snapshot, None, &SuccessorOptions::default(), &out).unwrap();
    let carried = record(&open(&out));
    assert_eq!(carried.ran(32), first.ran(32).map(|(id, _, outcome)| (id, 0, outcome)));
    assert!(carried.digest == first.digest && carried.ran(32).is_some());

    let (rows, lacked) = export_file(&path, Format::JsonLines);
    assert!(
        lacked.contains("payment ids")
            && import(&rows, Vec::new()).unwrap_err().contains("--drop payment-ids")
    );
    assert!(import(&rows, vec![Dropped::PaymentIds]).is_ok());
}
