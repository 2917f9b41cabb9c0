//! Answers a client only from a history that has the latest block that it has seen, and those that the node slept through.

use crate::{App, extract, limits::Lane, pauses, refusal::Refusal};
use axum::{
    extract::Request,
    http::{Method, StatusCode},
    middleware::Next,
    response::{AppendHeaders, IntoResponse, Response},
};
use stepwise_chain::{self as chain, Error, History, Sealed};
use stepwise_engine::State;
use stepwise_node::Unavailable;
use stepwise_trust::{Epochs, Relation};
use stepwise_types::{
    Hash, Height,
    api::{Cause, Checkpoint, Problem, SEEN_HEADER, SealedHeader},
};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// The routes in operators' lanes whose answers depend on the ledger's state.
const SHOWING_STATE: [&str; 10] = [
    "/v1/status",
    "/v1/members/{id}",
    "/v1/upgrade",
    "/v1/decisions/{sequence}",
    "/v1/parked",
    "/v1/blocks",
    "/v1/validators",
    "/v1/briefing",
    "/v1/governance",
    "/v1/keys",
];

/// Whether a request passes [`exchange`].
pub fn apply_to(route: &str, lane: &Lane) -> bool {
    !lane.bounds.reserved || SHOWING_STATE.contains(&route)
}

/// The route in whose lane a request runs. The check of a checkpoint may wait, and must not take monitors' places.
pub fn lane_route<'a>(request: &Request, route: &'a str) -> &'a str {
    let is_checked = SHOWING_STATE.contains(&route) && request.headers().contains_key(SEEN_HEADER);
    if is_checked && request.method() != Method::POST { "/v1/blocks/{height}" } else { route }
}

/// Catches up after a pause. Then it checks the request's checkpoint, if it has one, and gives it the next.
pub async fn exchange(app: &App, request: Request, next: Next) -> Result<Response, Refusal> {
    // These hand something to the node, which must not wait for a quorum. Nodes also catch up through the first.
    if !matches!(request.uri().path(), "/v1/sync" | "/v1/seals" | "/v1/transactions") {
        pauses::catch_up(app).await?;
    }
    let Some(text) = request.headers().get(SEEN_HEADER) else { return Ok(next.run(request).await) };
    let seen: Checkpoint = text.to_str().unwrap_or_default().parse().map_err(extract::malformed)?;
    // A node that does not serve refuses by itself, or marks its answer as stale. But it may be waiting for an operator's
    // word, which a later block must stop. One such block is enough, or a node that catches up would chase the newest.
    if let Err(why) = app.node.serving() {
        let is_news = why != Unavailable::Disputed && seen.height > *app.node.heights().borrow();
        if let Some(sealed) = seen.sealed.filter(|_| is_news) {
            Box::pin(show_later(app, sealed)).await.ok();
        }
        return Ok(next.run(request).await);
    }
    let is_void = Box::pin(check(app, &seen)).await? == Standing::Void;
    let is_submission = request.uri().path() == "/v1/transactions";
    let response = next.run(request).await;
    let is_read = response.status() == StatusCode::OK && !is_submission;
    // This is read after the answer, so that it covers every block that the answer shows.
    let latest = match app.node.serving() {
        Ok(state) if is_void || seen.sealed.is_none() || state.height() > seen.height => {
            let deadline = if is_read { extract::NEXT_BLOCK_WAIT.deadline() } else { Instant::now() };
            match Box::pin(once_sealed(app.node.heights(), deadline, || latest(app))).await {
                Err(problem) if is_read => return Err(problem.into()),
                latest => latest.unwrap_or_default(),
            }
        }
        _ => None,
    };
    Ok((AppendHeaders(latest.map(|it| (SEEN_HEADER, it.to_string()))), response).into_response())
}

/// Why a checkpoint keeps no request from being answered.
#[derive(PartialEq)]
enum Standing {
    /// The node has its block, or has pruned that height.
    Held,
    /// The operators have given its block up.
    Void,
}

async fn check(app: &App, seen: &Checkpoint) -> Result<Standing, Refusal> {
    let height = seen.height;
    app.await_height(height, extract::NEXT_BLOCK_WAIT.deadline()).await?;
    let (state, history) = (app.node.serving()?, app.node.history()?);
    let reached = state.height();
    let differs =
        own_hash(app, state, history, height).await?.zip(seen.hash).is_some_and(|(own, its)| own != its);
    // Nodes apply a block at different moments, so the very next one is no news.
    if let Some(sealed) = seen.sealed.clone().filter(|_| differs || height > reached + 1) {
        let (epochs, shown) = (app.node.epochs()?, sealed.clone());
        match app
            .limits
            .proofs
            .read(&app.node, move || Ok::<_, Error>(judge(&epochs, &shown, differs)))
            .await?
        {
            Verdict::Sound => _ = show(app, sealed).await?,
            Verdict::GivenUp => return Ok(Standing::Void),
            Verdict::Unknown => {}
        }
    }
    crate::refusal::unless_reached(reached, height)?;
    if differs { Err(other_history(height).into()) } else { Ok(Standing::Held) }
}

/// [`hash_at`], which leaves the thread that serves if it must ask the archive.
async fn own_hash(
    app: &App,
    state: State,
    history: History,
    height: Height,
) -> Result<Option<Hash>, Refusal> {
    let near = history.without_archive();
    let (found, state) =
        app.limits.queries.quick_read(move || (hash_at(&state, &near, height), state)).await?;
    match found.map_err(|fault| app.node.fault(fault))? {
        None if height < state.height() => {
            app.limits.archived.read(&app.node, move || hash_at(&state, &history, height)).await
        }
        found => Ok(found),
    }
}

/// Shows the node a seal. If its history lacks that block, it stops serving.
pub async fn show(app: &App, SealedHeader { header, seal }: SealedHeader) -> Result<Relation, Refusal> {
    let (node, request) = (app.node.clone(), chain::Request::Show(Sealed { header, seal }.into()));
    match app.limits.proofs.run(async move { node.answer(request).await }).await? {
        chain::Response::Shown(relation) => Ok(relation),
        _ => Err(Problem::new(Cause::Syncing, "it has no history to compare the block with yet").into()),
    }
}

/// Shows a later block to a node that does not serve. A checkpoint has no handovers, so a home from an earlier term cannot
/// tell a true one from a forged one.
async fn show_later(app: &App, sealed: SealedHeader) -> Result<(), Refusal> {
    if show(app, sealed.clone()).await? == Relation::Unknown {
        let (epochs, node) = (app.node.epochs()?, app.node.clone());
        let weigh = move || {
            if let Verdict::Unknown = judge(&epochs, &sealed, false) {
                node.note_claim(sealed.header.height);
            }
            Ok::<_, Error>(())
        };
        app.limits.proofs.read(&app.node, weigh).await?;
    }
    Ok(())
}

/// What a node can tell of a sealed block that it does not hold.
enum Verdict {
    Sound,
    GivenUp,
    /// It may be forged, or sealed by validators that the node has not heard of.
    Unknown,
}

/// A loss may also give up changes of validators, whose seals nobody can check. Only another block at their height shows that.
fn judge(epochs: &Epochs, SealedHeader { header, seal }: &SealedHeader, is_replaced: bool) -> Verdict {
    if epochs.verify(header, seal) {
        Verdict::Sound
    } else if epochs.losses().iter().any(|loss| loss.last.height < header.height)
        && (is_replaced || epochs.tenures().any(|it| it.committee.verify(header, seal)))
    {
        Verdict::GivenUp
    } else {
        Verdict::Unknown
    }
}

/// A block that became final through its child has no seal. An answer from it waits for the child, or no checkpoint would cover it.
async fn once_sealed<T, F: Future<Output = Option<T>>>(
    mut heights: watch::Receiver<Height>,
    deadline: Instant,
    look: impl Fn() -> F,
) -> Result<T, Problem> {
    loop {
        heights.mark_unchanged();
        if let Some(found) = look().await {
            return Ok(found);
        }
        if !matches!(timeout_at(deadline, heights.changed()).await, Ok(Ok(()))) {
            return Err(Problem::new(Cause::NotYet, "it has no seal for its latest block yet"));
        }
    }
}

/// Nothing while the seal is missing. Block 0, and a seal that is too long for a header, make no checkpoint.
async fn latest(app: &App) -> Option<Option<Checkpoint>> {
    let (state, history) = (app.node.serving().ok()?, app.node.history().ok()?.without_archive());
    let height @ 1.. = state.height() else { return Some(None) };
    let seal = app.limits.queries.quick_read(move || history.seal(height)).await.ok()?;
    Some(Checkpoint::sealed(state.header().clone(), seal.map_err(|fault| app.node.fault(fault)).ok()??))
}

/// The hash of the block at `height`, if `state` has reached it and the node still knows it.
pub fn hash_at(state: &State, history: &History, height: Height) -> Result<Option<Hash>, Error> {
    Ok(match state.height().checked_sub(height) {
        None => None,
        Some(0) => Some(state.header().hash()),
        Some(1) => Some(state.header().parent),
        Some(_) => history.header(height + 1)?.map(|child| child.parent),
    })
}

pub fn other_history(height: Height) -> Problem {
    let detail = format!(
        "its block {height} has another hash. Either it serves another chain, or final blocks were lost; ask the operators"
    );
    Problem::new(Cause::OtherHistory, detail)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[tokio::test]
    async fn an_answer_from_a_block_with_no_seal_gets_its_childs_or_is_refused() {
        let heights = watch::Sender::new(985);
        let refused = once_sealed(heights.subscribe(), Instant::now(), async || None::<Height>).await;
        assert!(refused.unwrap_err().is(Cause::NotYet));

        let look = || std::future::ready(Some(heights.send_replace(986)).filter(|height| *height == 986));
        let deadline = Instant::now() + Duration::from_secs(300);
        assert_eq!(once_sealed(heights.subscribe(), deadline, look).await.unwrap(), 986);
    }
}
