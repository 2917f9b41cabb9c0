//! Prepares for an authorized upgrade or protocol, and tells the chain whether this validator is ready.

use crate::{MIN_FREE_BYTES, Node, priority::in_background};
use std::convert::Infallible;
use stepwise_engine::{Pending, Scheduled, State};
use stepwise_state::Range;
use stepwise_types::{
    Protocol, SecretKey,
    governance::{Action, Message, Readiness},
};

impl Node {
    /// Tries each authorized module once it is stored. A follower has no key, and only compiles it.
    pub(crate) async fn prepare_upgrades(&self, identity: Option<&SecretKey>) -> Infallible {
        let mut heights = self.heights();
        let mut tried: Option<(u64, Option<String>)> = None;
        loop {
            // The node holds the sender, so this never fails.
            let _ = heights.changed().await;
            let Some(state) = self.condition.lock().state.clone() else { continue };
            if let (Some(identity), Some(change)) = (identity, state.system().protocols.pending()) {
                let obstacle = self.protocol_obstacle(&state, change);
                let report = Readiness::sign(&self.chain_id, identity, change.sequence, obstacle);
                let _ = self.admit_message(&state, Message::Readiness(report), true);
            }
            let Some(pending) = state.system().pending.clone().filter(|pending| pending.code_stored) else {
                continue;
            };
            if tried.as_ref().is_none_or(|(sequence, _)| *sequence != pending.sequence) {
                let state = state.clone();
                let trial = self
                    .blocking(move |node| in_background(|| state.trial()).map_err(|fault| node.fault(fault)));
                let Ok(obstacle) = trial.await else { continue };
                tracing::info!(code = %pending.upgrade.code_hash, ?obstacle, "tried the authorized code");
                tried = Some((pending.sequence, obstacle));
            }
            if let (Some(identity), Some((_, obstacle)), Ok(_)) = (identity, &tried, self.serving()) {
                let obstacle = obstacle.clone().or_else(|| self.lack_of_room(&state, &pending));
                let report = Readiness::sign(&self.chain_id, identity, pending.sequence, obstacle);
                // The engine refuses a report that adds nothing to what is on chain.
                let _ = self.admit_message(&state, Message::Readiness(report), true);
            }
        }
    }

    /// A leader on 0.5.0 takes the motion whoever lacks the protocol. It then lapses, unless it leaves those behind.
    fn protocol_obstacle(&self, state: &State, change: &Scheduled<Protocol>) -> Option<String> {
        if let Err(lack) = change.to.rules() {
            return Some(lack.to_string());
        }
        let first = *self.lacking(change.to)?.first()?;
        let action = state.decision(change.sequence).ok().flatten().map(|decision| decision.motion.action);
        let leaves_behind = matches!(action, Some(Action::Protocol(terms)) if terms.leave_behind);
        (!leaves_behind).then(|| format!("validator {first} has not said that it has {}", change.to))
    }

    /// A migration stores both forms of an item until the old one's space is reclaimed.
    fn lack_of_room(&self, state: &State, pending: &Pending) -> Option<String> {
        let ledger_bytes = [Range::Headers, Range::Entries].map(|range| state.tree().totals(range).bytes);
        let rewritten =
            if pending.upgrade.layout == state.system().layout { 0 } else { ledger_bytes.iter().sum() };
        let needed = MIN_FREE_BYTES + rewritten / 2;
        (self.free_bytes() < needed)
            .then(|| format!("its disk has less than the {} MiB free that it needs", needed >> 20))
    }
}
