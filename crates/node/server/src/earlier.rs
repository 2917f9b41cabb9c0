//! The states of the last moments, so that a client can compare this node's answer with a slower node's.

use crate::{App, extract, refusal::Refusal};
use axum::{extract::FromRequestParts, http::request::Parts};
use parking_lot::Mutex;
use std::{collections::VecDeque, time::Duration};
use stepwise_engine::State;
use stepwise_types::{Height, api::AT_HEADER};
use tokio::time::{Instant, timeout};

/// How long a state is kept after the next. Meanwhile the store cannot free what later blocks have replaced, so
/// none is kept while a migration is short of room.
const KEPT_FOR: Duration = Duration::from_secs(2);
const KEPT_STATES: usize = 16;

/// The block that a read names. It is a header, which a release that does not know it ignores.
#[derive(Clone, Copy, utoipa::IntoParams)]
#[into_params(parameter_in = Header, names("Stepwise-At"))]
pub struct At(
    /// Answer from this recent block in place of the latest, if the node can. The answer names its block.
    #[param(value_type = Option<u64>)]
    Option<Height>,
);

impl<S: Send + Sync> FromRequestParts<S> for At {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        let Some(text) = parts.headers.get(AT_HEADER) else { return Ok(Self(None)) };
        let height = text.to_str().ok().and_then(|text| Height::try_from(text.parse::<i64>().ok()?).ok());
        let unfit = || extract::malformed("Stepwise-At must be a height, which is 2^63-1 at most");
        Ok(Self(Some(height.ok_or_else(unfit)?)))
    }
}

impl At {
    /// The height, unless the node has yet to reach it or the request rules it out.
    pub fn within(self, min_height: Height, latest: Height) -> Option<Height> {
        self.0.filter(|height| (min_height..=latest).contains(height))
    }
}

/// Oldest first, each with the time at which a later one replaced it.
#[derive(Default)]
pub struct Earlier(Mutex<VecDeque<(State, Instant)>>);

impl Earlier {
    /// The state that a read names, or else the `latest`.
    pub fn choose(&self, at: At, min_height: Height, latest: State) -> State {
        let Some(height) = at.within(min_height, latest.height()).filter(|it| *it < latest.height()) else {
            return latest;
        };
        self.0.lock().iter().find(|(it, _)| it.height() == height).map_or(latest, |(it, _)| it.clone())
    }

    /// Takes in a state that has just been `replaced`, and gives up those that it may keep no longer.
    fn advance(&self, replaced: Option<State>, may_keep_any: bool) -> Vec<State> {
        let mut kept = self.0.lock();
        kept.extend(replaced.map(|state| (state, Instant::now())));
        let is_over = |(_, since): &(State, Instant)| !may_keep_any || since.elapsed() >= KEPT_FOR;
        let ended = kept.partition_point(is_over).max(kept.len().saturating_sub(KEPT_STATES));
        kept.drain(..ended).map(|(state, _)| state).collect()
    }
}

/// Keeps the states that the node has served. It returns only if the node is gone.
pub async fn follow(app: &App) {
    let (mut changes, mut last) = (app.node.heights(), None::<State>);
    loop {
        changes.mark_unchanged();
        let latest = app.node.serving().ok();
        let replaced = last.filter(|it| latest.as_ref().is_some_and(|new| new.height() > it.height()));
        let ended = app.earlier.advance(replaced, latest.is_some() && !app.node.is_short_of_room());
        if !ended.is_empty() {
            // Freeing a large block's state would stall the thread that serves.
            drop(tokio::task::spawn_blocking(move || drop(ended)));
        }
        last = latest;
        if let Ok(Err(_)) = timeout(KEPT_FOR / 4, changes.changed()).await {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_fixtures::ledger::{Chain, accounts};

    #[test]
    fn a_node_that_is_short_of_room_keeps_no_earlier_state() {
        let (mut chain, earlier) = (Chain::new(&accounts(2, 0)), Earlier::default());
        let mut given_up = Vec::new();
        for may_keep_any in [true, true, false] {
            given_up.extend(earlier.advance(Some(chain.state.clone()), may_keep_any));
            chain.block(0, &[]);
        }
        assert_eq!(Vec::from_iter(given_up.iter().map(State::height)), [0, 1, 2]);
        assert_eq!(earlier.choose(At(Some(2)), 0, chain.state.clone()).height(), 3);
    }
}
