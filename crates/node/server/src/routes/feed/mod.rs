//! Every finalized call, in order, from any place in the chain.

mod cache;
mod filter;
#[cfg(test)]
mod owner_tests;
mod page;

pub use cache::Cache;
pub use filter::{Filter, Subject};

use super::Shared;
use crate::{
    access::Viewer,
    extract::{self, Parameters, Wait},
    indexing,
    refusal::Refusal,
};
use axum::{Extension, extract::State, http::header, response::IntoResponse};
use page::Reading;
use serde::Deserialize;
use stepwise_chain::Error;
use stepwise_node::{Cut, Recovery};
use stepwise_types::{
    Hash, Height, PublicKey,
    api::{Cause, Cursor, FeedPage, Issuer, MAX_FEED_CALLS, Problem},
};

const DEFAULT_CALLS: usize = 1000;

/// About the JSON of a transfer with its postings.
const CALL_BYTES: usize = 768;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Paging {
    /// The `next` of the page before, or the first block's height. A dash and the hash of the block before may follow that.
    #[param(value_type = String, pattern = "^[0-9]{1,19}(\\.[0-9]{1,9}(\\.[0-9]{1,10})?(~[0-9a-f]{1,32}|_[0-9]{1,9})?)?(-[0-9a-fA-F]{64})?$", example = "1")]
    from: Cursor,
    /// The most calls to give. The default is 1,000.
    #[param(minimum = 1, maximum = 10_000)]
    limit: Option<usize>,
    /// Seconds to hold the request until the block at `from` is final. More than 60 counts as 60.
    #[serde(default)]
    #[param(value_type = Option<f64>, minimum = 0)]
    wait: Wait,
    /// Only the calls that post to this account, each with its postings alone.
    account: Option<String>,
    /// The same for all accounts that this member owned at the time, and every call that it signed.
    owner: Option<PublicKey>,
    /// End the page with this block at the latest, so that it can be compared with a shorter one from another node.
    #[param(value_type = Option<u64>)]
    until: Option<Height>,
    /// Read on through changes that the feed does not show: a correction or a fold before protocol 4, or whatever gives an account to or takes it from the `owner`.
    #[serde(default)]
    #[param(value_type = Option<bool>)]
    past_corrections: bool,
    /// Refuse, retryably, rather than answer from a state older than this block.
    #[param(value_type = Option<u64>)]
    min_height: Option<Height>,
}

/// Read the calls that finalized blocks ran, with their outcomes
///
/// Pass each page's `next` as `from`, to any node, to see every call exactly once.
#[utoipa::path(get, path = "/v1/feed", params(Paging),
    responses((status = 200, description = "A page, which may be empty", body = FeedPage)))]
pub async fn feed(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Parameters(Paging { from, limit, wait, account, owner, until, past_corrections, min_height }): Parameters<
        Paging,
    >,
) -> Result<impl IntoResponse, Refusal> {
    if account.is_some() && owner.is_some() {
        return Err(extract::malformed("give `account` or `owner`, and not both").into());
    }
    owner.iter().try_for_each(|owner| viewer.acts_for(owner))?;
    let limit = limit.unwrap_or(DEFAULT_CALLS);
    if !(1..=MAX_FEED_CALLS).contains(&limit) {
        return Err(extract::malformed(format!("`limit` must be from 1 to {MAX_FEED_CALLS}")).into());
    }
    // After a loss the chain may take long to reach the height of a cursor that it will only refuse.
    let branches =
        || Ok::<_, Refusal>(Branches::new(first_issuer(&app.node.serving()?), &app.node.epochs()?.losses()));
    if branches()?.last_shared(from).is_none() {
        app.await_height(from.height.max(1), wait.deadline()).await?;
    }
    app.reach(min_height).await?;
    let (state, history) = (app.node.serving()?, app.node.history()?);
    let (branches, epochs) = (branches()?, app.node.epochs()?);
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
    let (subject, shared) = (Subject { account, owner, reader: viewer.member() }, app.clone());
    let turns = app.limits.turns_for(&app.limits.feed, &history, from.height);
    let read = move || {
        let (state, history, cache) = (&state, &history, &shared.feed_cache);
        let upgrades = subject.upgrades(&shared, (state, history, &epochs), from.height)?;
        let page = match Filter::new(subject, state, &upgrades, cache)? {
            Ok(filter) => {
                Reading { state, history, cache, filter, limit, past_corrections }.page(from, until)?
            }
            // The account may be opened in a block that the node has yet to get.
            Err(_) if from.height > state.height() => Err(Problem::new(
                Cause::NotYet,
                format!("it is at height {}, where the member owns no such account", state.height()),
            )),
            Err(problem) => Err(problem),
        };
        // Writing it takes as long as reading it, and would stall other clients on the thread that serves.
        Ok::<_, Error>(page.map(|mut page: FeedPage| {
            page.next.issuer = branches.issuer(page.next);
            let mut json = Vec::with_capacity(CALL_BYTES * (page.calls.len() + 1));
            serde_json::to_writer(&mut json, &page).expect("it has only text keys");
            json
        }))
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], turns.read(&app.node, read).await??))
}

/// What a chain's pages say before any loss. A successor that was founded before protocol 3 has given out no marks.
fn first_issuer(state: &stepwise_engine::State) -> Issuer {
    let params = &state.genesis_document().params;
    if params.is_successor() && params.protocol.rules().is_ok_and(|rules| rules.formats.marks_successors) {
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
    fn new(first: Issuer, losses: &[&Recovery]) -> Self {
        Self { first, cuts: indexing::cuts(losses) }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_that_has_read_at_the_height_of_a_kept_block_is_sent_back_before_it() {
        let file = include_str!("../../../../consensus/tests/network/recovery.json");
        let loss = serde_json::from_str::<stepwise_node::RecoveryFile>(file).unwrap().signed.recovery;
        let (branches, last) = (Branches::new(Issuer::Chain, &[&loss]), loss.last.height);
        assert!(loss.end() > last);
        for height in [last + 2, loss.end() + 9] {
            let cursor = Cursor { height, index: 0, conversions: None, issuer: Issuer::Chain, after: None };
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
        let at = |height, issuer| Cursor { height, index: 0, conversions: None, issuer, after: None };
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
