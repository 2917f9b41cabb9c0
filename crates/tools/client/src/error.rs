//! Why a request gave no answer.

use std::time::Duration;
use stepwise_types::{
    Hash,
    api::{Cause, Problem},
};

pub(crate) const OVER_PROXY_LIMIT: &str =
    "it said 413, so a proxy there must allow larger requests (in nginx, by client_max_body_size)";

/// A field or a variant that this release does not know is most likely a later one's.
fn release_hint(reason: &str) -> String {
    let is_unknown =
        ["unknown field", "unknown variant", "Unexpected variant"].iter().any(|words| reason.contains(words));
    let own = env!("CARGO_PKG_VERSION");
    match is_unknown {
        true => {
            format!(". This is stepwise {own}, and the node may run a later release. Install that one here")
        }
        false => String::new(),
    }
}

/// Why a request gave no answer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The node said no.
    #[error(transparent)]
    Refused(#[from] Problem),
    /// The connection failed or timed out. The node may have taken the request all the same.
    #[error("no answer from {url}: {reason}")]
    Unreachable {
        /// The node.
        url: String,
        /// What the connection did.
        reason: String,
    },
    /// The answer is not one that a node gives.
    #[error("{url} does not answer like a Stepwise node: {reason}{}", release_hint(reason))]
    Unexpected {
        /// The node.
        url: String,
        /// What is wrong with the answer.
        reason: String,
    },
    /// The node's proof does not hold. Another node may be honest.
    #[error("{url} gave a false proof: {reason}")]
    FalseProof {
        /// The node.
        url: String,
        /// What the check found.
        reason: String,
    },
    /// The node serves another chain than the one that is meant.
    #[error("{url} serves another chain, {chain_id}")]
    OtherChain {
        /// The node.
        url: String,
        /// The chain that it named.
        chain_id: Hash,
    },
    /// The address cannot be used.
    #[error("{0}")]
    Address(String),
}

impl Error {
    pub(crate) fn two_chains(one: Hash, other: Hash) -> Self {
        Self::Address(format!("the nodes serve different chains, {one} and {other}: name only those of one"))
    }

    /// Whether the same request may work later, or on another node.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Refused(problem) => problem.is_retryable() || problem.is(Cause::SlowRequest),
            Self::Unreachable { .. } => true,
            Self::Unexpected { .. }
            | Self::FalseProof { .. }
            | Self::OtherChain { .. }
            | Self::Address(_) => false,
        }
    }

    /// Whether this node will never do better, though another may.
    pub fn rules_out_node(&self) -> bool {
        matches!(self, Self::Unexpected { .. } | Self::FalseProof { .. } | Self::OtherChain { .. })
            || [Cause::Pruned, Cause::NotFound, Cause::WrongHost, Cause::Unauthorized, Cause::OtherHistory]
                .into_iter()
                .any(|cause| self.is(cause))
    }

    /// Whether a proxy found the request too large. No node has seen it.
    pub fn is_over_proxy_limit(&self) -> bool {
        matches!(self, Self::Unexpected { reason, .. } if reason == OVER_PROXY_LIMIT)
    }

    /// How long the node asked to be left alone.
    pub fn retry_after(&self) -> Option<Duration> {
        self.problem()?.retry_after.map(Duration::from_secs)
    }

    /// What the node said, if it refused.
    pub fn problem(&self) -> Option<&Problem> {
        match self {
            Self::Refused(problem) => Some(problem),
            _ => None,
        }
    }

    /// Whether the node refused for this cause.
    pub fn is(&self, cause: Cause) -> bool {
        self.problem().is_some_and(|problem| problem.is(cause))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::governance::{Action, Ceiling};

    #[test]
    fn an_answer_of_a_later_release_names_this_one() {
        let names_release = |error: serde_json::Error| {
            let error = Error::Unexpected { url: String::new(), reason: error.to_string() };
            error.to_string().contains(concat!("stepwise ", env!("CARGO_PKG_VERSION")))
        };
        assert!(names_release(serde_json::from_str::<Action>(r#""later""#).unwrap_err()));
        assert!(names_release(serde_json::from_str::<Ceiling>(r#"{"later": 1}"#).unwrap_err()));
        assert!(!names_release(serde_json::from_str::<Action>("<html>").unwrap_err()));
    }
}
