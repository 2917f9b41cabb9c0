//! Every outcome and every read is right by independent books. Only a marked item may be refused, and
//! in a fold an unconverted account with many holds.

use super::{returns, schedules};
use crate::{
    Answer, Books, Call, Question, Record, Said,
    books::{Account, PAGE},
    modules::{MARK, V3},
    run::{GIANT, MARKED_HOLD, account_id},
};
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use stepwise_types::{Height, Outcome};

/// Generous bounds on what folding a hold weighs: its bytes besides the memo count as so many, each at
/// this weight.
const HOLD_BYTES: usize = 600;
const BYTE_WEIGHT: u64 = 4;

pub fn check(record: &Record) -> Result<()> {
    let mut by_height = returns::books(record)?;
    let first = by_height.len();
    for (height, entry) in (1..).zip(&record.chain).skip(first - 1) {
        let mut books = by_height[height - 1].clone();
        if entry.layout == 5 && record.chain[height - 2].layout < 5 {
            books.give_numbers();
        }
        schedules::run(&mut books, entry)
            .with_context(|| format!("in block {height}, a scheduled call is wrong"))?;
        for (transaction, receipt) in entry.block.body.transactions.iter().zip(&entry.receipts) {
            let call = record.calls.get(&receipt.id).context("a transaction ran that no client sent")?;
            let is_right = match call {
                Call::PlaceExpiring { expires_ms, .. } if *expires_ms <= entry.block.header.time_ms => {
                    receipt.outcome != Outcome::Succeeded
                }
                _ if entry.layout == 5 => books.confirms_jobs(
                    &transaction.signer,
                    call,
                    &receipt.outcome,
                    entry.block.header.time_ms,
                ),
                _ => books.confirms(&transaction.signer, call, &receipt.outcome),
            };
            ensure!(is_right, "in block {height}, {call:?} ended as {:?}", receipt.outcome);
        }
        schedules::check(&books, &record.chain[..height])?;
        by_height.push(books);
    }
    let is_own = |answer: &&Answer| !record.scenario.returns() || answer.height >= first as Height;
    record.answers.iter().filter(is_own).try_for_each(|answer| {
        let books = by_height.get(..=answer.height as usize);
        check_answer(record, books.with_context(|| format!("its height is not final: {answer:?}"))?, answer)
    })
}

/// `books` has every height up to the answer's.
fn check_answer(record: &Record, books: &[Books], answer: &Answer) -> Result<()> {
    let before = record.before_migration.as_ref().and_then(|before| books.get(before.height() as usize));
    // The account as it was before the fold, if it was still so when the question was asked.
    let unfolded = |question: &Question, asked_at: Height| {
        let chain = &record.chain[..answer.height as usize];
        let before = chain.iter().position(|it| it.layout == V3.layout)?;
        let first = chain.get((asked_at as usize).max(before + 1) - 1)?;
        let is_old = first.layout == V3.layout && first.old_accounts.contains(question.account());
        books[before].0.get(question.account()).filter(|_| is_old)
    };
    match &answer.said {
        Said::Read(question, result) => {
            let given = result.as_ref().ok().and_then(|text| serde_json::from_str::<Value>(text).ok());
            let given = given.map(schedules::without_added_fields);
            let right = books[answer.height as usize].answer(question);
            ensure!(given == right, "the books say {}, against {answer:?}", json!(right));
        }
        Said::Parked(question, asked_at) => {
            let is_marked = |books| before.is_some_and(|before| touches_mark(before, books, question));
            let is_marked = match record.scenario.folds() {
                true => unfolded(question, *asked_at)
                    .is_some_and(|it| it.holds.values().any(|hold| hold.0 == MARK)),
                false => books.iter().skip(*asked_at as usize).any(is_marked),
            };
            ensure!(
                is_marked && record.scenario.upgrade().is_some_and(|it| it.faulty_runtime.is_some()),
                "a read was refused without cause: {answer:?}"
            );
        }
        Said::Converting(question, asked_at) => {
            let is_large = |account: &Account| {
                let bytes: usize = account.holds.values().map(|(_, memo)| HOLD_BYTES + memo.len()).sum();
                record.state(*asked_at).is_some_and(|it| bytes as u64 * BYTE_WEIGHT > it.params().step_weight)
            };
            let may_refuse = unfolded(question, *asked_at).is_some_and(is_large);
            ensure!(may_refuse, "a read was kept waiting without cause: {answer:?}");
        }
        Said::Status(..) | Said::Rejected(..) => {}
    }
    Ok(())
}

/// `before` has the books at H-1.
fn touches_mark(before: &Books, books: &Books, question: &Question) -> bool {
    let account = question.account();
    let names_marked_hold = match *question {
        Question::Account { .. } => false,
        Question::Hold { hold, .. } => hold == MARKED_HOLD,
        // A page looks one hold ahead.
        Question::Holds { after, .. } => {
            let holds = &books.0[&account_id(GIANT)].holds;
            holds.range(after + 1..).take(PAGE + 1).any(|(&hold, _)| hold == MARKED_HOLD)
        }
    };
    // Releasing the marked hold into an empty balance marks the giant's header too.
    let is_marked = |books: &Books| books.0.get(account).is_some_and(|account| account.balance == MARK);
    let has_marked_header = is_marked(before) && is_marked(books);
    has_marked_header || account == account_id(GIANT) && names_marked_hold
}
