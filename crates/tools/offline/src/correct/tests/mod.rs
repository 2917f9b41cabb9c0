mod effects;
mod history;
mod model;
mod unfinished;

use super::*;
use crate::{
    Audit, Format, MARROW_V2, VerifyOptions,
    fixture::{Chain, exported, faulty, key, module},
    traffic::account_query,
};
use serde_json::{Value, json};
use stepwise_client::correction::CorrectionFile;
use stepwise_types::{
    correction::{CorrectionCall, Leaves},
    governance::{Action, Message},
};

/// It accepts what the modules that cure only half are known to leave.
async fn try_preparing(chain: &Chain, code: &[u8]) -> Result<(Prepared, PathBuf), Error> {
    let is_half = ["v2", "v3"].iter().any(|it| code == module(&format!("faulty/marrow-{it}-half")));
    let left =
        ["entry.memo", "exported-hold.memo", "hold.memo", "holds.memo", "invariant.header.hold_counts"];
    try_accepting(chain, code, if is_half { &left } else { &[] }).await
}

async fn try_accepting(chain: &Chain, code: &[u8], kinds: &[&str]) -> Result<(Prepared, PathBuf), Error> {
    let accepted = Vec::from_iter(kinds.iter().map(|kind| kind.to_string()));
    let out = chain.ledger.root.path().join(format!("calls-{}", chain.state.height()));
    let (before, snapshot) = (chain.ledger.path.clone(), chain.save().await);
    let options = CorrectionOptions { before, snapshot, out: out.clone(), scratch: None, accepted };
    Ok((tokio::task::block_in_place(|| prepare_correction(code, vec![chain.node()], &options))?, out))
}

async fn prepared(chain: &Chain, code: &[u8]) -> (Prepared, PathBuf) {
    try_preparing(chain, code).await.unwrap()
}

fn messages_in(path: &std::path::Path) -> Vec<Message> {
    CorrectionFile::open(path).unwrap().messages().unwrap().map(Result::unwrap).collect()
}

/// Enacts `code`, and has the operators authorize its correction. Gives the messages, last first.
async fn authorized(chain: &mut Chain, code: &[u8]) -> Vec<Message> {
    let (report, path) = prepared(chain, code).await;
    assert!(report.passed, "{report}");
    chain.authorize(code);
    chain.decide(Action::Correct(report.terms));
    let mut messages = messages_in(&path);
    messages.reverse();
    messages
}

async fn audit(chain: &Chain) -> Audit {
    let options = VerifyOptions { chain_id: Some(*chain.state.chain_id()), ..VerifyOptions::default() };
    crate::verify(&chain.ledger.path, vec![chain.node()], &options).await.unwrap()
}

fn rows(chain: &Chain) -> Vec<Value> {
    exported(&chain.state, Format::JsonLines).lines().map(|row| serde_json::from_str(row).unwrap()).collect()
}

fn refusal(chain: &Chain, message: &Message) -> String {
    chain.state.check_message(message).unwrap().unwrap_err().to_string()
}

/// A chain without traffic whose migration by `wrong` has finished.
fn quiet_after(wrong: &str, protocol: usize) -> Chain {
    let mut chain = Chain::on_protocol(protocol);
    chain.is_quiet = true;
    for name in ["marrow-v2"].into_iter().filter(|_| wrong.contains("v3")).chain([wrong]) {
        chain.authorize(&module(name));
        chain.decide(Action::Pace(Ceiling::default()));
        chain.sweep();
    }
    chain
}

/// Runs one call in a block of its own, and says whether it succeeded.
fn succeeds(chain: &mut Chain, call: Value) -> bool {
    chain.waiting.push(call.to_string());
    let proposal = chain.propose(Vec::new());
    let outcome = proposal.applied.receipts[0].outcome.clone();
    chain.commit(proposal, true);
    outcome == stepwise_types::Outcome::Succeeded
}

fn answer(chain: &Chain, query: Value) -> Value {
    serde_json::from_str(&chain.state.query(&query.to_string()).unwrap()).unwrap()
}

fn hold_count(chain: &Chain, account: &str) -> usize {
    let counts = answer(chain, json!({"hold_counts": {"account": account}}));
    counts[0]["count"].as_str().map_or(0, |count| count.parse().unwrap())
}

/// The id of the empty hold that the wrong fold gives every account.
const PHANTOM: u64 = 0x7f7f_7f7f_7f7f_7f7f;
const V2_WRONG: &str = "faulty/marrow-v2-wrong";
const V3_WRONG: &str = "faulty/marrow-v3-wrong";

fn release(account: &str, hold: u64) -> Value {
    json!({"release_hold": {"account": account, "hold": hold.to_string()}})
}

fn place(account: &str, hold: u64, amount: u64) -> Value {
    json!({"place_hold": {"account": account, "hold": hold.to_string(), "amount": amount.to_string()}})
}

fn after_a_wrong_conversion() -> Chain {
    let mut chain = Chain::new();
    chain.authorize(&faulty("wrong"));
    chain
}

#[tokio::test(flavor = "multi_thread")]
async fn a_correction_is_exact_and_the_same_wherever_the_cursor_is() {
    let mut results = Vec::new();
    for pace in [
        Action::Pause,
        Action::Pace(Ceiling { steps: None, items: Some(20) }),
        Action::Pace(Ceiling::default()),
    ] {
        let mut chain = after_a_wrong_conversion();
        chain.decide(pace);
        (0..3).for_each(|_| chain.block(Vec::new()));
        let messages = authorized(&mut chain, &module("marrow-v2-correction")).await;
        let is_wrong = |row: &Value| match row["hold"].as_str().map(|id| id.parse::<u64>().unwrap()) {
            Some(id) => id < 300 && row["memo"] != format!("m{id}"),
            None => ![1, 2].iter().any(|owner| row["owner"] == json!(key(*owner).public())),
        };
        assert!(rows(&chain).iter().filter(|row| is_wrong(row)).count() > 300 && messages.len() > 2);
        for message in messages {
            chain.block(vec![message.clone()]);
            assert!(refusal(&chain, &message).contains("has run"));
        }
        assert_eq!(rows(&chain).into_iter().find(is_wrong), None);
        results.push((chain.state.header().migration.swept, rows(&chain)));

        if chain.state.header().migration.phase.is_open() {
            chain.block(Vec::new());
            assert!(!audit(&chain).await.passed);
        }
        if chain.state.system().open_migration().is_some_and(|migration| migration.pause.is_some()) {
            chain.decide(Action::Resume);
        }
        chain.sweep();
        let audit = audit(&chain).await;
        assert!(audit.passed && audit.corrections[0].records > 400, "{audit}");
        let later = crate::overruled(&chain.state, MARROW_V2).unwrap().unwrap();
        assert_eq!(later.problem(), None, "the right conversion now counts as the enacted one");
    }
    assert!(results[0].0 != results[2].0 && results.iter().all(|(_, rows)| *rows == results[0].1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fold_is_corrected_in_its_counts_and_its_entries() {
    let mut chain = Chain::on_v2();
    chain.authorize(&module("faulty/marrow-v3-wrong"));
    chain.sweep();
    let messages = authorized(&mut chain, &module("marrow-v3-correction")).await;
    let miscounted = |chain: &Chain| {
        let rows = rows(chain);
        let is_miscounted = |id: &&str| {
            let counts = chain.state.query(&json!({"hold_counts": {"account": id}}).to_string()).unwrap();
            let counted =
                serde_json::from_str::<Value>(&counts).unwrap()[0]["count"].as_str().map(str::to_owned);
            let holds = rows.iter().filter(|row| row["account"] == *id && row["hold"].is_string()).count();
            counted.map_or(0, |count| count.parse().unwrap()) != holds
        };
        let invented = rows.iter().filter(|row| row["amount"] == "0").count();
        (["a0", "a1", "a6", "a150"].into_iter().filter(is_miscounted).count(), invented)
    };
    assert!(miscounted(&chain) >= (3, 202), "{:?}", miscounted(&chain));
    chain.block(messages);
    assert_eq!(miscounted(&chain), (0, 0));
    let audit = audit(&chain).await;
    assert!(audit.passed && audit.corrections.len() == 1, "{audit}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_fails_is_never_passed_over() {
    let (mut chain, stubborn) = (after_a_wrong_conversion(), faulty("no-merge"));
    chain.sweep();
    let (report, path) = prepared(&chain, &stubborn).await;
    assert!(!report.passed && !path.exists() && report.problems[0].contains("planted bug"), "{report}");

    // The operators authorize it all the same. Its calls are those of the module that can merge.
    chain.block(Vec::new());
    let (merging, path) = prepared(&chain, &module("marrow-v2-correction")).await;
    assert_eq!(merging.terms.root, report.terms.root);
    let messages = messages_in(&path);
    chain.authorize(&stubborn);
    assert!(refusal(&chain, &messages[0]).contains("no correction is authorized"));
    chain.decide(Action::Correct(report.terms));
    chain.block(messages[..1].to_vec());
    assert!(refusal(&chain, &messages[1]).contains("fails under the running code"));
    assert!(audit(&chain).await.problems[0].contains("is unfinished: 0 of"));

    chain.authorize(&module("marrow-v2-correction"));
    chain.block(messages[..1].to_vec());
    chain.decide(Action::StopCorrection);
    assert!(refusal(&chain, &messages[1]).contains("stopped"));
    chain.decide(Action::Correct(report.terms));
    assert!(refusal(&chain, &messages[0]).contains("has run"));
    chain.block(messages[1..].to_vec());
    assert!(audit(&chain).await.passed);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_calls_that_follow_from_the_old_ledger_pass() {
    let (mut chain, code) = (after_a_wrong_conversion(), module("marrow-v2-correction"));
    chain.sweep();
    let messages = authorized(&mut chain, &code).await;
    let Message::Correction(proven) = messages[0].clone() else { panic!("it is no correction") };
    let changed = CorrectionCall { call: proven.call.replace("\"right\"", "\"right\" "), ..proven.clone() };
    assert!(refusal(&chain, &Message::Correction(changed)).contains("not one of the authorized"));

    let before = chain.state.query(&account_query("quiet")).unwrap();
    let all = chain.state.system().latest_correction().unwrap().clone();
    let calls =
        messages.iter().map(|it| if let Message::Correction(it) = it { it.call.clone() } else { panic!() });
    chain.waiting.extend(calls);
    chain.block(Vec::new());
    assert_eq!(chain.state.query(&account_query("quiet")).unwrap(), before, "a member cannot correct");

    let mut leaves = Leaves::default();
    leaves.push(&proven.call);
    chain.decide(Action::StopCorrection);
    let part = leaves.finish().following(Some(all.mark()));
    chain.decide(Action::Correct(Correction { root: part.root(), calls: 1, ..all.terms }));
    chain.block(vec![Message::Correction(part.prove(0, proven.call))]);
    let audit = audit(&chain).await;
    assert!(!audit.passed && audit.problems[0].contains("the ledger of H-1 gives"), "{audit}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_cut_or_changed_does_not_open() {
    let mut chain = after_a_wrong_conversion();
    chain.block(Vec::new());
    let (_, path) = prepared(&chain, &module("marrow-v2-correction")).await;
    let text = std::fs::read_to_string(&path).unwrap();
    for (text, cause) in [
        (format!("\u{feff}{}\n", text.replace('\n', "\r\n")), None),
        (text[..text.len() / 2].to_owned(), Some("cut short")),
        (text.replacen("a1", "a2", 1), Some("have changed")),
    ] {
        std::fs::write(&path, text).unwrap();
        let refusal = CorrectionFile::open(&path).err().map(|error| error.to_string());
        assert_eq!(refusal.is_some(), cause.is_some());
        assert!(refusal.unwrap_or_default().contains(cause.unwrap_or_default()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_calls_that_correct_one_account_are_tried_in_bounded_memory() {
    let (mut chain, code) = (quiet_after(V3_WRONG, 3), module("marrow-v3-correction"));
    let messages = authorized(&mut chain, &code).await;
    let calls =
        messages.iter().filter_map(|it| if let Message::Correction(it) = it { Some(&it.call) } else { None });
    let records = Vec::from_iter(calls.flat_map(|call| Record::all_in(call)).filter(|it| it.account == "a1"));
    let recent = Snapshot::open(&chain.save().await, crate::runtimes()).unwrap();
    chain.block(messages);
    // Calls that change nothing stand between the header and the entry that it no longer counts.
    let idle = Record { account: "a1".into(), key: Some(calls::Bytes(vec![9; 9])), ..Record::default() };
    for (rest, miscounted) in [(&records[1..], 0), (&[], 1)] {
        let scratch = Folder::beside(&recent, None, 0).unwrap();
        let store = reference::fork(&recent, &scratch, "calls", Writing::Least).unwrap().store;
        let (state, description) =
            (recent.state().with_tree(store.latest().0), description_of(&chain.state).unwrap());
        let mut trial = Trial::new((state, store), description, Some(chain.state.clone()), None);
        for record in [&records[0]].into_iter().chain([&idle; 2 * TRIED_TOGETHER]).chain(rest) {
            trial.add(call_of(&[record.text()])).unwrap();
            assert!(trial.waiting.len() <= TRIED_TOGETHER);
        }
        trial.run(false).unwrap();
        assert_eq!((trial.failing.problem("failures"), trial.miscounts.by_merging.count), (None, miscounted));
    }
}
