//! Refusals.

use super::NodeStatus;
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

macro_rules! causes {
    ($($variant:ident, $name:literal, $status:literal, $title:literal;)*) => {
        /// Every reason for which a node refuses a request.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Cause {
            $(#[doc = $title] $variant,)*
        }

        impl Cause {
            /// All of them.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Its stable `type`, its HTTP status and its title.
            pub fn describe(self) -> (&'static str, u16, &'static str) {
                match self {
                    $(Self::$variant => (concat!("urn:stepwise:", $name), $status, $title),)*
                }
            }
        }
    };
}

causes! {
    Malformed, "malformed", 400, "The request is malformed";
    BadSignature, "bad-signature", 400, "The signature does not hold";
    BadCall, "bad-call", 400, "The runtime refuses the call";
    BadQuery, "bad-query", 400, "The runtime refuses the query";
    BadMessage, "bad-message", 400, "The governance message is invalid";
    Expired, "expired", 400, "The expiry height has passed";
    ExpiryTooFar, "expiry-too-far", 400, "The expiry height is too far ahead";
    Unauthorized, "unauthorized", 401, "The request needs the node's token";
    Forbidden, "forbidden", 403, "The client's certificate does not allow this";
    NotMember, "not-member", 403, "The signer is not a member";
    WrongHost, "wrong-host", 403, "The node is not known by this name";
    NotFound, "not-found", 404, "There is nothing at this address";
    WrongMethod, "wrong-method", 405, "The route does not take this method";
    SlowRequest, "slow-request", 408, "The request's body came too slowly";
    Superseded, "superseded", 409, "The chain has moved past this governance message";
    OtherHistory, "other-history", 409, "The node's history lacks a block that the client has seen";
    Corrected, "corrected", 409, "A correction has changed records by calls that the feed does not list";
    ChangedHands, "changed-hands", 409, "An account has passed to or from the member";
    PaymentIdReused, "payment-id-reused", 409, "The member has used this payment id for other calls";
    NoPostings, "no-postings", 409, "Blocks have postings only from protocol 4 on";
    Pruned, "pruned", 410, "This node does not hold the block";
    TooLarge, "too-large", 413, "The request is past a size limit";
    PoolFull, "pool-full", 429, "The pool is full";
    Busy, "busy", 429, "The node has too many requests of this kind";
    NotYet, "not-yet", 503, "The node has not reached the height that this needs";
    Parked, "parked", 503, "The item waits for a repair of its conversion";
    Converting, "converting", 503, "The account is large, and is being converted";
    Building, "building", 503, "The index or sum is being built, and can be read once the migration has finished";
    Held, "held", 503, "The operators suspend all calls, or those of this kind";
    Queued, "queued", 503, "The transaction waits for its member's turn, and may run";
    AnswerLost, "answer-lost", 503, "The request may have been taken, and the node cannot confirm it";
    Archive, "archive", 503, "The node cannot read that block from its archive";
    Inconsistent, "inconsistent", 503, "The node met a bug in this request, and has logged it";
    Certificates, "certificates", 503, "The node cannot check certificates";
    Syncing, "syncing", 503, "The node is catching up";
    Stale, "stale", 503, "The node has not seen a recent block";
    Halted, "halted", 503, "The node has stopped for safety";
}

/// An error, as RFC 9457 describes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// Names the cause. Clients branch on this, never on the text.
    #[serde(rename = "type")]
    pub kind: String,
    /// The cause in words.
    pub title: String,
    /// The HTTP status.
    pub status: u16,
    /// What was wrong with this request.
    pub detail: String,
    /// Seconds to wait before trying again. Present exactly when the refusal is retryable.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after: Option<u64>,
    /// The node's own condition, when `/v1/status` is refused because of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node: Option<Box<NodeStatus>>,
    /// The place of the call that it is about, from 0, if that is one of an envelope's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub call: Option<u16>,
}

impl Problem {
    /// A problem with this cause. A long detail is cut, since it may quote the request.
    pub fn new(cause: Cause, detail: impl fmt::Display) -> Self {
        let (kind, status, title) = cause.describe();
        // A copy, since a string that is cut keeps all its memory.
        let whole = detail.to_string();
        let detail = whole[..whole.floor_char_boundary(500)].to_owned();
        let retry_after = matches!(status, 429 | 503).then_some(1);
        Self {
            kind: kind.to_owned(),
            title: title.to_owned(),
            status,
            detail,
            retry_after,
            node: None,
            call: None,
        }
    }

    /// The same about one call of an envelope.
    pub fn of_call(self, index: usize) -> Self {
        Self { call: index.try_into().ok(), ..self }
    }

    /// Whether it has this cause.
    pub fn is(&self, cause: Cause) -> bool {
        self.kind == cause.describe().0
    }

    /// Whether a node gave it, and not a proxy that also follows RFC 9457.
    pub fn is_from_a_node(&self) -> bool {
        self.kind.starts_with("urn:stepwise:")
    }

    /// Whether the same request may work later, or on another node.
    pub fn is_retryable(&self) -> bool {
        self.retry_after.is_some()
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.title, self.detail)
    }
}

impl std::error::Error for Problem {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_detail_that_is_cut_frees_the_rest() {
        assert!(Problem::new(Cause::Malformed, "x".repeat(1 << 20)).detail.capacity() < 1000);
    }
}
