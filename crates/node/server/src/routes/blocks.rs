//! Finalized blocks. They never change, so a node that is behind still gives those that it has.

use super::Shared;
use crate::{
    App,
    access::{Sent, Viewer},
    checkpoints,
    extract::{self, Parameters, Segment, Waiting},
    refusal::Refusal,
    reports::views,
};
use axum::{
    Extension, Json,
    extract::State,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use std::time::Duration;
use stepwise_chain::{History, Request};
use stepwise_trust::Relation;
use stepwise_types::{
    Height, Outcome, Receipts,
    api::{BlockResults, BlockSummary, Cause, Problem, RecentBlock, SealedHeader, Shown, TransactionStatus},
    encode,
    lag::{stale_after, tip_lifetime},
    limits::EXPIRY_WINDOW,
};

/// List the latest 120 blocks, oldest first, with this node's work on each
#[utoipa::path(get, path = "/v1/blocks", responses((status = 200, description = "The blocks", body = [RecentBlock])))]
pub async fn recent(State(app): Shared) -> Result<Json<Vec<RecentBlock>>, Refusal> {
    app.node.serving()?;
    Ok(Json(app.recent.blocks()))
}

/// Get a finalized block's header and counts
#[utoipa::path(get, path = "/v1/blocks/{height}", params(("height" = u64, Path), Waiting),
    responses((status = 200, description = "The block", body = BlockSummary)))]
pub async fn block(
    State(app): Shared,
    Segment(height): Segment<Height>,
    Parameters(waiting): Parameters<Waiting>,
) -> Result<Json<BlockSummary>, Refusal> {
    let history = reach(&app, height, waiting).await?;
    if height == *app.node.heights().borrow() {
        app.node.stored().await;
    }
    let work = app.node.work(height).map(views::work);
    let summary = app.limits.turns_for(&app.limits.blocks, &history, height).read(&app.node, move || {
        let (Some(header), Some(receipts)) = (history.header(height)?, history.receipts(height)?) else {
            return Ok(None);
        };
        Ok::<_, stepwise_chain::Error>(Some(BlockSummary {
            hash: header.hash(),
            state_root: header.state_root(),
            transactions: receipts.len(),
            failed: receipts.iter().filter(|it| it.outcome != Outcome::Succeeded).count(),
            header,
            work,
        }))
    });
    summary.await?.map(Json).ok_or_else(|| pruned(height))
}

/// Get the ids and outcomes of a finalized block's transactions, in order
#[utoipa::path(get, path = "/v1/blocks/{height}/results", params(("height" = u64, Path), Waiting),
    responses((status = 200, description = "The results", body = BlockResults)))]
pub async fn results(
    State(app): Shared,
    Extension(viewer): Extension<Viewer>,
    Segment(height): Segment<Height>,
    Parameters(waiting): Parameters<Waiting>,
) -> Result<Response, Refusal> {
    let history = reach(&app, height, waiting).await?;
    let (stale, member) = (app.node.serving().is_err(), viewer.member());
    // A full block's answer has tens of megabytes, and writing it would stall this thread's other clients.
    let answer = move |Receipts { list, postings }| {
        let results = list.into_iter().map(|it| TransactionStatus::ran(it.id, height, it.outcome));
        Json(BlockResults { height, results: results.collect(), postings, stale, member }).into_response()
    };
    let turns = app.limits.turns_for(&app.limits.blocks, &history, height);
    let read = move || Sent::receipts(&history, height, member).map(|receipts| receipts.map(answer));
    turns.read(&app.node, read).await?.ok_or_else(|| pruned(height))
}

/// Fetch verifiable blocks and state, as a peer does
///
/// Both bodies are Borsh. Followers, `snapshot save` and `verify` use this route.
#[utoipa::path(post, path = "/v1/sync", request_body(content_type = "application/octet-stream"),
    responses((status = 200, description = "The answer", content_type = "application/octet-stream")))]
pub async fn sync(State(app): Shared, body: Bytes) -> Result<Vec<u8>, Refusal> {
    let request = Request::decode(&body).map_err(extract::malformed)?;
    let node = app.node.clone();
    node.stored().await;
    app.limits.copies.run(async move { encode(&node.answer(request).await) }).await
}

/// Show the node a sealed header, as a proof has it
///
/// A node whose history lacks that block stops serving. If it has another block at that height, it halts.
#[utoipa::path(post, path = "/v1/seals", request_body = SealedHeader,
    responses((status = 200, description = "How its history stands to the block", body = Shown)))]
pub async fn seals(State(app): Shared, body: Bytes) -> Result<Json<Shown>, Refusal> {
    match checkpoints::show(&app, extract::json(&body)?).await? {
        Relation::Unknown => {
            let detail = "the present validators did not make this seal, or the node has pruned its height";
            Err(Problem::new(Cause::BadSignature, detail).into())
        }
        relation => Ok(Json(Shown { relation: relation.name().to_owned() })),
    }
}

/// Waits until the node has applied `height`. A block that other nodes may have is never called absent.
async fn reach(app: &App, height: Height, Waiting { wait, min_height }: Waiting) -> Result<History, Refusal> {
    app.reach(min_height).await?;
    let heights = app.node.heights();
    let applied = || {
        let history = app.node.history()?;
        Ok((*heights.borrow() >= height && history.last().is_some()).then_some(history))
    };
    if let Some(history) = app.until(wait.deadline(), applied).await? {
        return Ok(history);
    }
    let (current, lag) = (app.node.serving()?.height(), most_lag(app.node.params().block_time()));
    let cause = if height.saturating_sub(current) > lag { Cause::NotFound } else { Cause::NotYet };
    Err(Problem::new(cause, format!("the latest block is {current}, not {height}")).into())
}

/// The blocks that may be final beyond those of a node that serves.
fn most_lag(block_time: Duration) -> Height {
    EXPIRY_WINDOW
        .max((tip_lifetime(block_time) + stale_after(block_time)).div_duration_f64(block_time) as Height)
}

fn pruned(height: Height) -> Refusal {
    Problem::new(Cause::Pruned, format!("block {height} is older than its history; ask an archive")).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_with_short_blocks_may_be_more_than_a_hundred_behind() {
        assert_eq!([100, 1000].map(|ms| most_lag(Duration::from_millis(ms))), [350, 100]);
    }
}
