//! Every finalized call, in order, from any place in the chain.

use super::Shared;
use crate::{
    checkpoints,
    extract::{self, Parameters, Wait},
    refusal::Refusal,
};
use axum::{Json, extract::State};
use serde::Deserialize;
use stepwise_chain::{Error, History};
use stepwise_node::{Cut, Recovery};
use stepwise_types::{
    Block, Hash, Height, Outcome,
    api::{Cause, Cursor, FeedPage, FinalCall, Issuer, MAX_FEED_CALLS, Problem, TransactionStatus},
    governance::{Action, Message},
};

const DEFAULT_CALLS: usize = 1000;

/// A page ends once its calls have this much text.
const PAGE_BYTES: usize = 4 << 20;

/// A page ends after this many blocks, however empty they are.
const PAGE_BLOCKS: u64 = 1000;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Paging {
    /// The `next` of the page before, or the first block's height. A dash and the hash of the block before may follow that.
    #[param(value_type = String, pattern = "^[0-9]{1,19}(\\.[0-9]{1,9}(\\.[0-9]{1,10})?)?(-[0-9a-fA-F]{64})?$", example = "1")]
    from: Cursor,
    /// The most calls to give. The default is 1,000.
    #[param(minimum = 1, maximum = 10_000)]
    limit: Option<usize>,
    /// Seconds to hold the request until the block at `from` is final. More than 60 counts as 60.
    #[serde(default)]
    #[param(value_type = Option<f64>, minimum = 0)]
    wait: Wait,
    /// Read on through blocks in which a correction changed records. The feed does not show those changes.
    #[serde(default)]
    #[param(value_type = Option<bool>)]
    past_corrections: bool,
}

/// Read the calls that finalized blocks ran, with their outcomes
///
/// Pass each page's `next` as `from`, to any node, to see every call exactly once.
#[utoipa::path(get, path = "/v1/feed", params(Paging),
    responses((status = 200, description = "A page, which may be empty", body = FeedPage)))]
pub async fn feed(
    State(app): Shared,
    Parameters(Paging { from, limit, wait, past_corrections }): Parameters<Paging>,
) -> Result<Json<FeedPage>, Refusal> {
    let limit = limit.unwrap_or(DEFAULT_CALLS);
    if !(1..=MAX_FEED_CALLS).contains(&limit) {
        return Err(extract::malformed(format!("`limit` must be from 1 to {MAX_FEED_CALLS}")).into());
    }
    app.await_height(from.height.max(1), wait.deadline()).await?;
    let (state, history) = (app.node.serving()?, app.node.history()?);
    let branches = Branches::new(first_issuer(&state), &app.node.epochs()?.losses());
    if ![Issuer::Client, branches.issuer(from)].contains(&from.issuer) {
        let advice = match branches.last_shared(from) {
            Some(end) => format!(
                "a recovery gave up the blocks after {end}, so undo those and read on from {}",
                end + 1
            ),
            None => {
                "after a change of chain, or if its recovery was given up, start from an export".to_owned()
            }
        };
        return Err(extract::malformed(format!("no page of this chain ended at {from}: {advice}")).into());
    }
    // Block 0 ran nothing.
    let from = if from.height == 0 { Cursor { height: 1, index: 0, ..from } } else { from };
    let read = move || page(&state, &history, from, limit, past_corrections);
    let mut page = app.feed.read(&app.node, read).await??;
    page.next.issuer = branches.issuer(page.next);
    Ok(Json(page))
}

/// What a chain's pages say before any loss. A successor that was founded before protocol 3 has given out no marks.
fn first_issuer(state: &stepwise_engine::State) -> Issuer {
    let params = &state.genesis_document().params;
    if params.is_successor() && params.protocol.version >= 3 {
        mark(*state.chain_id())
    } else {
        Issuer::Chain
    }
}

fn mark(hash: Hash) -> Issuer {
    Issuer::Marked(u32::from_be_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")))
}

/// The branches that lead to the chain's tip. A cursor has the mark of the one that it has read from last.
struct Branches {
    first: Issuer,
    cuts: Vec<Cut>,
}

impl Branches {
    /// A reader may have seen other final blocks in place of those that a loss keeps, so its branch begins before them.
    fn new(first: Issuer, losses: &[&Recovery]) -> Self {
        let cuts = losses.iter().map(|loss| Cut { end: loss.last.height, recovery: loss.hash() });
        Self { first, cuts: cuts.collect() }
    }

    /// What this chain's pages say at `cursor`.
    fn issuer(&self, cursor: Cursor) -> Issuer {
        Cut::last_below(&self.cuts, cursor.last_read()).map_or(self.first, |cut| mark(cut.recovery))
    }

    /// Where the chain left the branch of `cursor`, if that is known and the cursor has read further.
    fn last_shared(&self, cursor: Cursor) -> Option<Height> {
        let marks = [self.first].into_iter().chain(self.cuts.iter().map(|cut| mark(cut.recovery)));
        let later = marks.zip(&self.cuts).skip_while(|(mark, _)| *mark != cursor.issuer);
        later.map(|(_, cut)| cut.end).min().filter(|end| *end < cursor.last_read())
    }
}

fn page(
    state: &stepwise_engine::State,
    history: &History,
    from: Cursor,
    limit: usize,
    past_corrections: bool,
) -> Result<Result<FeedPage, Problem>, Error> {
    let hash_at = |cursor: Cursor| checkpoints::hash_at(state, history, cursor.last_read());
    if from.after.is_some() && hash_at(from)?.is_some_and(|own| Some(own) != from.after) {
        return Ok(Err(checkpoints::other_history(from.last_read())));
    }
    let (mut calls, mut next, mut bytes) = (Vec::new(), from, 0);
    'blocks: while next.height <= state.height() && next.height - from.height < PAGE_BLOCKS {
        let all = match calls_at(state, history, next.height, past_corrections)? {
            Ok(all) => all,
            Err(problem) if next == from => return Ok(Err(problem)),
            Err(_) => break,
        };
        if next.index > all.len() {
            let detail = format!("block {} has {} calls, so no page ended at {from}", next.height, all.len());
            return Ok(Err(extract::malformed(detail)));
        }
        for call in all.into_iter().skip(next.index) {
            if calls.len() == limit || bytes >= PAGE_BYTES {
                break 'blocks;
            }
            (bytes, next.index) = (bytes + call.call.len(), next.index + 1);
            calls.push(call);
        }
        next = Cursor { height: next.height + 1, index: 0, ..next };
    }
    // Before protocol 4 a node of 0.6.0 may get the cursor, and cannot read a hash.
    if next != from {
        next.after = if state.rules().version >= 4 { hash_at(next)? } else { None };
    }
    Ok(Ok(FeedPage { calls, next, complete_height: next.height - 1, height: state.height() }))
}

/// The calls of one block: first the operators', then the members'.
fn calls_at(
    state: &stepwise_engine::State,
    history: &History,
    height: Height,
    past_corrections: bool,
) -> Result<Result<Vec<FinalCall>, Problem>, Error> {
    let (Some(block), Some(receipts)) = (history.block(height)?, history.receipts(height)?) else {
        return Ok(Err(pruned(history, height)));
    };
    if !past_corrections && block.body.governance.iter().any(|it| matches!(it, Message::Correction(_))) {
        return Ok(Err(corrected(height)));
    }
    let (decisions, Block { header, body }) = (state.decisions_of(&block)?, block);
    let mut calls = Vec::with_capacity(receipts.len());
    let mut push = |id, signer, nonce, expires, call, outcome| {
        let TransactionStatus { status, error, .. } = TransactionStatus::ran(id, height, outcome);
        let (index, time_ms) = (calls.len(), header.time_ms);
        calls.push(FinalCall { height, index, time_ms, id, signer, nonce, expires, call, status, error });
    };
    for decision in decisions {
        if let Action::Call(call) = &decision.motion.action {
            let outcome = decision.refusal.map_or(Outcome::Succeeded, Outcome::Failed);
            push(decision.motion.hash(), None, None, decision.motion.expires, call.clone(), outcome);
        }
    }
    for (sent, receipt) in body.transactions.into_iter().zip(receipts) {
        push(receipt.id, Some(sent.signer), Some(sent.nonce), sent.expires, sent.call, receipt.outcome);
    }
    Ok(Ok(calls))
}

fn corrected(height: Height) -> Problem {
    let detail = format!(
        "block {height} has calls of a correction. Start a copy of the ledger again from an export that is taken after \
         the correction has ended. To read on all the same, give past_corrections=true"
    );
    Problem::new(Cause::Corrected, detail)
}

fn pruned(history: &History, height: Height) -> Problem {
    let held = history.first().map_or("it holds no whole block yet".to_owned(), |first| {
        format!("its unbroken history starts at block {first}")
    });
    Problem::new(Cause::Pruned, format!("block {height} is gone, and {held}; ask another node or an archive"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_that_has_read_at_the_height_of_a_kept_block_is_sent_back_before_it() {
        let file = include_str!("../../../consensus/tests/network/recovery.json");
        let loss = serde_json::from_str::<stepwise_node::RecoveryFile>(file).unwrap().signed.recovery;
        let (branches, last) = (Branches::new(Issuer::Chain, &[&loss]), loss.last.height);
        assert!(loss.end() > last);
        for height in [last + 2, loss.end() + 9] {
            let cursor = Cursor { height, index: 0, issuer: Issuer::Chain, after: None };
            assert_eq!(
                (branches.issuer(cursor), branches.last_shared(cursor)),
                (mark(loss.hash()), Some(last))
            );
        }
    }

    #[test]
    fn a_cursor_is_sent_back_to_the_first_loss_after_its_own_branch() {
        let cuts = [10, 20, 30].map(|end| Cut { end, recovery: Hash([end as u8; 32]) });
        let branches = Branches { first: Issuer::Chain, cuts: cuts.into() };
        let at = |height, issuer| Cursor { height, index: 0, issuer, after: None };
        let [first, second, third] = cuts.map(|cut| mark(cut.recovery));
        let issued = [11, 12, 21, 22, 40].map(|height| branches.issuer(at(height, Issuer::Client)));
        assert_eq!(issued, [Issuer::Chain, first, first, second, third]);
        let advised = [Issuer::Chain, first, second].map(|issuer| branches.last_shared(at(40, issuer)));
        assert_eq!(advised, [Some(10), Some(20), Some(30)]);
        // Nothing shows where a recovery that the chain does not have left it.
        assert_eq!(branches.last_shared(at(40, mark(Hash([9; 32])))), None);
        assert_eq!(branches.last_shared(at(15, second)), None);
    }
}
