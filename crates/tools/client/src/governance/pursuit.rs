//! Sends messages to one node after another, until the witnesses show what became of them.

use super::{
    Failure,
    views::{present_from, recall, view, view_from},
};
use crate::{Client, Error, Nodes, nodes::not_yet};
use futures::lock::Mutex;
use std::collections::BTreeSet;
use stepwise_types::{
    Height,
    api::{Cause, Governance, Problem},
};

/// What a view says of a step.
pub(crate) enum Finding<T> {
    /// It has not taken yet, for this reason.
    Open(String),
    /// It has taken, and no later block can change that.
    Lasting(T),
    /// It has taken or is ruled out, unless the view is old.
    ForNow(Result<T, String>),
}

/// What the rounds so far have met.
#[derive(Default)]
struct Rounds {
    /// Whether they look at the present, as they do once an old view may have misled them.
    is_wary: bool,
    /// The block that the next look waits for.
    next: Height,
    refusers: BTreeSet<String>,
    last_error: Option<Error>,
}

/// Has `send` give the next node what the view lacks, once a block, until `judge` has a verdict or the witnesses refuse.
/// The views list every decision from the number `since` on.
pub(crate) async fn pursue<T, F>(
    nodes: &Nodes,
    since: u64,
    judge: impl Fn(&Governance) -> Finding<T>,
    send: impl Fn(Client, Governance) -> F,
) -> Result<T, Failure>
where
    F: Future<Output = Result<(), Error>>,
{
    view(nodes).await?;
    let rounds = Mutex::new(Rounds::default());
    let round = async |client: Client| {
        let mut rounds = rounds.lock().await;
        let (chain, detail) = loop {
            let chain = match look(nodes, since, &rounds).await {
                Ok(chain) => chain,
                Err(error) if error.is(Cause::Halted) => return Ok(Err(error.into())),
                Err(error) => return Ok(Err(rounds.last_error.take().unwrap_or(error).into())),
            };
            match judge(&chain) {
                Finding::Open(detail) => break (chain, detail),
                Finding::Lasting(value) => return Ok(Ok(value)),
                Finding::ForNow(verdict) if rounds.is_wary => return Ok(verdict.map_err(Failure::RuledOut)),
                Finding::ForNow(_) => (rounds.is_wary, rounds.last_error) = (true, None),
            }
        };
        let error = match hand_over(nodes, &client, &chain, &send).await {
            Ok(()) => {
                rounds.next = chain.height.saturating_add(1);
                not_yet(detail)
            }
            Err(error) if error.is(Cause::Halted) || error.rules_out_node() => hearsay(&error),
            Err(error) if error.is_retryable() => error,
            Err(refusal) if !rounds.is_wary => {
                rounds.is_wary = true;
                not_yet(refusal.to_string())
            }
            Err(refusal) => {
                rounds.refusers.insert(client.url().to_owned());
                if rounds.refusers.len() >= nodes.witnesses() {
                    return Ok(Err(refusal.into()));
                }
                hearsay(&refusal)
            }
        };
        rounds.last_error = Some(error.clone());
        Err(error)
    };
    nodes.retry(round).await?
}

async fn look(nodes: &Nodes, since: u64, rounds: &Rounds) -> Result<Governance, Error> {
    let mut chain = match rounds.is_wary {
        true => present_from(nodes, rounds.next).await?,
        false => view_from(nodes, rounds.next).await?,
    };
    recall(nodes, &mut chain, since).await.map(|()| chain)
}

/// Sends to a node that is not behind.
async fn hand_over<F: Future<Output = Result<(), Error>>>(
    nodes: &Nodes,
    client: &Client,
    chain: &Governance,
    send: &impl Fn(Client, Governance) -> F,
) -> Result<(), Error> {
    nodes.governance(client).await?;
    match send(client.clone(), chain.clone()).await {
        // A block may have landed since the view. The next look tells what it did.
        Err(refusal) if !refusal.is_retryable() && has_moved(chain, &nodes.governance(client).await?) => {
            Err(not_yet(refusal.to_string()))
        }
        result => result,
    }
}

fn has_moved(before: &Governance, after: &Governance) -> bool {
    let place = |chain: &Governance| {
        let motions = Vec::from_iter(chain.motions.iter().map(|open| (open.hash, open.approved_by.len())));
        (chain.sequence, chain.epoch, motions, chain.pending.as_ref().map(|it| it.stage))
    };
    place(before) != place(after)
}

/// One node's word ends no step.
fn hearsay(error: &Error) -> Error {
    Problem::new(Cause::NotYet, error).into()
}
