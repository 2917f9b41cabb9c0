//! The part of the books that concerns registers: holds expire once, never early and soon, each account is charged once a year, and
//! every index and sum is right.

use crate::{Books, Final, Question, modules::TREASURY};
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use stepwise_types::{Outcome, postings::Origin};

/// The blocks for which a hold may outlive its expiry.
const PATIENCE_BLOCKS: usize = 15;

/// Applies the scheduled calls of a block.
pub fn run(books: &mut Books, entry: &Final) -> Result<()> {
    for posted in entry
        .receipts
        .postings
        .calls()
        .collect::<Result<Vec<_>, _>>()?
        .into_iter()
        .filter(|it| it.origin == Origin::Schedule)
    {
        let (text, outcome) = posted.unsigned.context("it has no text")?;
        let (due, has_treasury) =
            (&serde_json::from_str::<Value>(&text)?["due"], books.0.contains_key(TREASURY));
        let (id, time_ms) = (due["account"].as_str().unwrap_or_default(), entry.block.header.time_ms);
        let account = books.0.get_mut(id).context("no such account")?;
        if due["schedule"] == "merges" {
            account.assess(time_ms, None);
            books.move_holds(id, time_ms).with_context(|| format!("{text} is not due"))?;
            ensure!(outcome == Outcome::Succeeded, "{text} ended as {outcome:?}");
            continue;
        }
        let hold = due["entry"].as_str().and_then(|key| u64::from_str_radix(key.get(8..)?, 16).ok());
        let has_expired = |hold| account.expiries.get(&hold).is_some_and(|time| *time <= time_ms);
        let mut charged = account.clone();
        if entry.layout == 5 {
            charged.assess(time_ms, None);
        }
        ensure!(hold.map_or(charged.owed > 0, has_expired), "{text} is not due");
        ensure!(
            (outcome == Outcome::Succeeded) == (hold.is_some() || has_treasury),
            "{text} ended as {outcome:?}"
        );
        if let Some(hold) = hold {
            *account = charged;
            account.release(hold);
        } else if has_treasury {
            *account = charged;
            let owed = std::mem::take(&mut account.owed);
            books.1 += owed;
        }
        if outcome == Outcome::Succeeded {
            books.forward(id, time_ms);
        }
    }
    Ok(())
}

/// Compares the registers after the last block of `chain` with the books.
pub fn check(books: &Books, chain: &[Final]) -> Result<()> {
    let Some(Final { state, layout, .. }) = chain.last().filter(|entry| entry.layout >= 4) else {
        return Ok(());
    };
    let (height, earlier) = (state.height(), &chain[chain.len().saturating_sub(PATIENCE_BLOCKS)..]);
    let first = books.0.values().flat_map(|account| account.expiries.values().copied()).min();
    let listed = state.due_by(u64::MAX)?.into_iter().find(|it| it.schedule == "expiry");
    ensure!(
        listed.map(|it| u64::MAX - it.late_ms) == first,
        "block {height} lists another first expiry than {first:?}"
    );
    let is_late = first.is_some_and(|first| earlier.iter().all(|it| first <= it.block.header.time_ms));
    ensure!(!is_late, "block {height} still has a hold that expired {PATIENCE_BLOCKS} blocks before");
    if state.system().open_migration().is_some_and(|migration| migration.to == 4) {
        return Ok(());
    }
    for name in books.0.keys().filter(|name| books.id_of(name).is_some()) {
        let row = state.query(&Question::Account { account: name.clone() }.text())?;
        let (id, account) = books.holder(name, None).context("no such account")?;
        let right = account.row(id);
        ensure!(without_added_fields(row.parse()?) == right, "block {height} leaves {row}, not {right}");
        ensure!(row.parse::<Value>()?["number"] == json!(account.number), "block {height} misnumbers {row}");
        let owed = (*layout == 5).then(|| account.owed.to_string());
        ensure!(
            row.parse::<Value>()?["owed"] == json!(owed),
            "block {height} leaves {row}, which owes {owed:?}"
        );
    }
    if *layout == 5 {
        let vault = state.query(r#"{"vault": {}}"#)?.parse::<Value>()?;
        let (collected, right) = (vault["owed"].as_str().unwrap_or("0"), books.1.to_string());
        ensure!(collected == right, "block {height} leaves {collected} in the vault, not {right}");
    }
    for owner in BTreeSet::from_iter(books.0.values().map(|account| account.owner)) {
        let ask = |name: &str| {
            Ok::<Value, anyhow::Error>(state.query(&json!({name: {"owner": owner}}).to_string())?.parse()?)
        };
        let owned = || books.0.iter().filter(|(_, account)| account.owner == owner);
        let available: u64 = owned().map(|(_, account)| account.balance).sum();
        let held: u64 = owned().flat_map(|(_, account)| account.holds.values()).map(|hold| hold.0).sum();
        let [accounts, available, held] = [owned().count() as u64, available, held].map(|it| it.to_string());
        let right = json!({"accounts": accounts, "available": available, "held": held});
        let position = ask("position")?;
        ensure!(position == right, "in block {height}, the position of {owner} is {position}, not {right}");
        let listed: BTreeSet<String> = serde_json::from_value(ask("accounts")?["accounts"].take())?;
        ensure!(listed.iter().eq(owned().map(|it| it.0)), "block {height} lists {listed:?} for {owner}");
    }
    Ok(())
}

/// An answer without the fields that the layout after v4 adds to an account.
pub fn without_added_fields(mut answer: Value) -> Value {
    if let Some(row) = answer.as_object_mut().filter(|row| row.contains_key("owed")) {
        row.retain(|field, _| ["account", "owner", "balance"].contains(&field.as_str()));
    }
    answer
}
