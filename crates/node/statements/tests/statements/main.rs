//! The index gives what the states themselves hold, or refuses.

mod answers;
mod damage;

use serde_json::json;
use std::{collections::BTreeMap, sync::Arc};
use stepwise_chain::{History, Retention};
use stepwise_engine::{Fault, State, Totals};
use stepwise_fixtures::ledger::{Chain as Ledger, *};
use stepwise_fixtures::tally::{DUST, Tally, opening};
use stepwise_state::MemDisk;
use stepwise_statements::{Chain, Error, Index, Listed, NodeChain, Numbering, PastOwners, Result};
use stepwise_trust::Cut;
use stepwise_types::{
    Hash, Header, Height, Phase, PublicKey,
    api::{
        Balance, BalanceRequest, CallOrigin, Cause, FinalCall, PaymentsRequest, Problem, RanCall, Statement,
        StatementRequest,
    },
    governance::{Action, Mode},
    postings::{CallPostings, PostingRef},
};
use tempfile::TempDir;

fn index() -> (TempDir, Index) {
    let dir = TempDir::new().unwrap();
    let index = Index::open(dir.path(), &Hash::default()).unwrap();
    (dir, index)
}

fn state_at(ledger: &Ledger, height: Height) -> &State {
    ledger.history.get(height as usize).map_or(&ledger.state, |(.., before)| before)
}

/// A node that has the headers from `base` to `tip`, and the blocks after `base`.
fn node(ledger: &Ledger, base: Height, tip: Height) -> NodeChain {
    let history = History::open(Arc::new(MemDisk::new()), Retention::default()).unwrap();
    let receipts = base.checked_sub(1).map(|index| ledger.history[index as usize].1.clone());
    history.append_header(state_at(ledger, base).header(), &receipts.unwrap_or_default(), None).unwrap();
    for (block, receipts, _) in &ledger.history[base as usize..tip as usize] {
        history.append(block, receipts, None).unwrap();
    }
    NodeChain { state: state_at(ledger, tip).clone(), history, cuts: Vec::new(), now_ms: u64::MAX }
}

fn whole(ledger: &Ledger) -> NodeChain {
    node(ledger, 0, ledger.state.height())
}

fn catch_up(index: &Index, chain: &NodeChain) {
    while index.grow(chain).unwrap() {}
}

fn pay(ledger: &mut Ledger, blocks: u64, amount: u64) {
    for _ in 0..blocks {
        let hold = 1000 + ledger.state.height();
        let holds = [place_hold("a0", hold, amount + hold % 3), release_hold("a0", hold - 2)];
        let transfers = [transfer("a1", "a0", amount), transfer("a2", "a3", 5000), transfer("a0", "a2", 1)];
        ledger.block(1, &[&transfers[..], &holds].concat());
    }
}

fn request(from: impl ToString, to: impl ToString) -> StatementRequest {
    StatementRequest {
        account: "a0".into(),
        from: from.to_string(),
        to: Some(to.to_string()),
        after: None,
        limit: Some(3),
        min_height: None,
    }
}

/// All pages as one.
fn statement(index: &Index, chain: &NodeChain, mut request: StatementRequest) -> Result<Statement> {
    let mut whole = index.statement(chain, &request, &mut |_| Ok(true))?;
    while let Some(next) = whole.page.next.take() {
        request.after = Some(next);
        let later = index.statement(chain, &request, &mut |_| Ok(true))?;
        assert_eq!((&later.opening, &later.closing), (&whole.opening, &whole.closing));
        whole.page.calls.extend(later.page.calls);
        whole.page.next = later.page.next;
    }
    Ok(whole)
}

#[track_caller]
fn refused<T: std::fmt::Debug>(answer: Result<T>, cause: Cause) {
    assert!(matches!(&answer, Err(Error::Refused(problem)) if problem.is(cause)), "{answer:?}");
}

/// A statement has the balances that the states have, and exactly the calls that post to the account, which lead from
/// one to the other.
#[track_caller]
fn check(index: &Index, (ledger, chain): (&Ledger, &NodeChain), account: &str, from: Height, to: Height) {
    let held = |height| {
        let mut found = None;
        let keep = |id: &str, totals: Option<Totals>| {
            found = found.take().or(totals.filter(|_| id == account));
            Ok::<_, Fault>(())
        };
        state_at(ledger, height).balances(keep).unwrap();
        found.unwrap()
    };
    let totals = |balances: Vec<Balance>| -> Totals {
        balances
            .into_iter()
            .filter(|it| it.amount.0 > 0)
            .map(|it| ((it.asset, it.bucket), it.amount.0))
            .collect()
    };
    let asked = StatementRequest { account: account.into(), ..request(from, to) };
    let Statement { opening, closing, page, .. } = statement(index, chain, asked).unwrap();
    let (mut running, closing) = (totals(opening), totals(closing));
    assert_eq!((&running, &closing), (&held(from - 1), &held(to)), "{from} to {to}");

    let (all, mut expected) = (whole(ledger), Vec::new());
    for header in (from..=to).map(|height| state_at(ledger, height).header()) {
        let mut calls = Vec::new();
        let listed = all.calls(header, &mut |part| {
            calls.extend(part);
            Ok(())
        });
        assert_eq!(listed.unwrap(), Listed::Whole);
        expected.extend(calls.iter().zip(0..).map(|(call, at)| call.at(header.height, at, header.time_ms)));
    }
    expected.retain(|call| call.postings.iter().flatten().any(|it| it.account == account));
    assert_eq!(page.calls, expected);
    for posting in
        page.calls.into_iter().flat_map(|it| it.postings.unwrap()).filter(|it| it.account == account)
    {
        let amount = running.entry((posting.asset, posting.bucket)).or_default();
        *amount = *amount + posting.after.0 - posting.before.0;
    }
    running.retain(|_, amount| *amount > 0);
    assert_eq!(running, closing);
}

/// A chain that behaves as no fixture does.
struct Odd(NodeChain, Oddity);

#[derive(Clone, Copy)]
enum Oddity {
    /// It stops once it has given a block's calls, or many balances that a later seed must not keep.
    Crashes,
    /// The upgrade at this height has moved 1,000 in each bucket from each account's entries to its header.
    FoldsAt(Height),
    /// This block cannot be read.
    FailsAt(Height),
}

fn crash<T>() -> Result<T> {
    Err(Problem::new(Cause::Halted, "").into())
}

impl Chain for Odd {
    fn tip(&self) -> &Header {
        self.0.tip()
    }

    fn now_ms(&self) -> u64 {
        self.0.now_ms
    }

    fn cuts(&self) -> &[Cut] {
        &[]
    }

    fn header(&self, height: Height) -> Result<Option<Header>> {
        self.0.header(height)
    }

    fn calls(&self, header: &Header, visit: &mut dyn FnMut(Vec<RanCall>) -> Result<()>) -> Result<Listed> {
        if let Oddity::FailsAt(height) = self.1 {
            let fault = Fault::Inconsistent("a damaged file".to_owned());
            return if header.height == height { Err(fault.into()) } else { self.0.calls(header, visit) };
        }
        let Oddity::FoldsAt(upgrade) = self.1 else { return self.0.calls(header, visit).and(crash()) };
        let moved = if header.height < upgrade { 0 } else { 1000 };
        let shift = |call: RanCall| {
            let mut shifted = CallPostings::default();
            for it in call.postings.iter().flat_map(|it| it.iter(&call.call).flatten()) {
                shifted.push(
                    &call.call,
                    PostingRef { before: it.before + moved, after: it.after + moved, ..it },
                );
            }
            RanCall { postings: Some(shifted), ..call }
        };
        self.0.calls(header, &mut |calls| visit(calls.into_iter().map(shift).collect()))
    }

    fn has_postings(&self) -> bool {
        true
    }

    fn balances(&self, visit: &mut dyn FnMut(&str, Option<Totals>) -> Result<()>) -> Result<()> {
        visit("a0", Some((0..20_000).map(|asset| ((asset.to_string(), "b".into()), 1)).collect()))
            .and(crash())
    }
}
