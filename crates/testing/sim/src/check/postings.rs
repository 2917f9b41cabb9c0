//! The first state's balances and the postings since give every balance after every block.

use crate::Record;
use anyhow::{Context, Result, ensure};
use std::collections::BTreeMap;
use stepwise_engine::{Fault, State, Totals};
use stepwise_types::{api::RanCall, postings::PostingRef};

/// An account has none while its module cannot tell.
type Balances = BTreeMap<String, Option<Totals>>;

/// Reading a whole state is slow, and no wrong posting is made good by a later one.
const COMPARED_EVERY: u64 = 8;

pub fn check(record: &Record) -> Result<()> {
    let (mut parent, mut copy) = (&record.first, balances(&record.first)?);
    for (index, entry) in record.chain.iter().enumerate() {
        let (state, height) = (&entry.state, entry.state.height());
        let calls = state.calls_of(entry.block.clone(), entry.receipts.clone())?;
        // A parked account's gift is known only once it is repaired.
        let mut listings = record.chain[index..].iter().map(|later| gifts(&later.state, [parent, state]));
        match listings.find_map(Result::transpose).transpose()?.filter(|_| parent.rules().commits_postings) {
            None => copy = balances(state)?,
            Some(gifts) => {
                for call in gifts.iter().chain(&calls) {
                    post(&mut copy, call)
                        .map_err(|why| anyhow::anyhow!("in block {height}, {}: {why}", call.call))?;
                }
            }
        }
        if height % COMPARED_EVERY == 0 || index + 1 == record.chain.len() {
            for (account, totals) in balances(state)? {
                let posted = copy.insert(account.clone(), totals.clone()).unwrap_or(Some(Totals::new()));
                let agree = posted.is_none() || totals.is_none() || posted == totals;
                ensure!(
                    agree,
                    "after block {height}, {account:?} holds {totals:?}, and its postings give {posted:?}"
                );
            }
        }
        parent = state;
    }
    Ok(())
}

fn balances(state: &State) -> Result<Balances, Fault> {
    let mut all = Balances::new();
    state.balances(|account, totals| {
        all.insert(account.to_owned(), totals);
        Ok::<_, Fault>(())
    })?;
    Ok(all)
}

/// What `state` says that an earlier block's upgrade took from accounts, if it knows.
fn gifts(state: &State, around: [&State; 2]) -> Result<Option<Vec<RanCall>>> {
    let (mut calls, mut next) = (Vec::new(), Some(0));
    while let Some(from) = next {
        let Ok(page) = state.gifts_in(around.map(State::header), from)? else { return Ok(None) };
        calls.extend(page.calls.into_iter().map(|(_, call)| call));
        next = page.next;
    }
    Ok(Some(calls))
}

fn post(copy: &mut Balances, call: &RanCall) -> Result<()> {
    for posting in call.postings.as_ref().context("it has no postings")?.iter(&call.call) {
        let PostingRef { account, entry, asset, bucket, before, after } = posting?;
        let Some(totals) = copy.entry(account.to_owned()).or_insert(Some(Totals::new())) else { continue };
        let name = (str::from_utf8(asset)?.to_owned(), str::from_utf8(bucket)?.to_owned());
        let held = totals.remove(&name).unwrap_or(0);
        ensure!(
            held == before || entry.is_some() && held > before,
            "{account:?} had {held} in {name:?}, not {before}"
        );
        totals.extend(Some((name, held - before + after)).filter(|(_, amount)| *amount > 0));
    }
    Ok(())
}
