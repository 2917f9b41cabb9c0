//! Who is asking, and what they may see.
//!
//! A listener's [`Door`] names the [`Viewer`] of each request. [`audience`] lists the routes that anybody but an operator
//! may use, so a new route is closed until it is added there. A handler that members reach must narrow its answer to
//! [`Viewer::member`].

mod expiry;
mod log;
mod own;
mod pem;
mod public;
mod tls;
mod token;

pub use expiry::{Trouble, Troubles};
pub use log::AccessLog;
pub use own::Sent;
pub use public::{public_problem, public_status};
pub use tls::{Bar, Peer, Tls};
pub use token::Token;

use axum::http::Method;
use std::sync::Arc;
use stepwise_types::{
    PublicKey,
    api::{Cause, Problem},
};

/// How a listener learns who is asking.
#[derive(Clone)]
pub enum Door {
    /// Everybody counts as an operator.
    Open,
    /// Whoever shows the token is an operator.
    Token(Token),
    /// The client's certificate says.
    Tls(Arc<Tls>),
}

/// Who is asking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Viewer {
    /// Somebody on the plain listener without its token.
    Stranger,
    /// Somebody whose certificate does not count, for this reason.
    Barred(Bar),
    /// Somebody whose certificate holds, but gives no single role.
    Unnamed,
    /// Sees the metrics, and no account.
    Monitor,
    /// Sees its own accounts, payments and postings.
    Member(PublicKey),
    /// Sees everything. Followers and auditors have this role too.
    Operator,
}

/// Who may use a route, beside operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    Anybody,
    /// Whoever reaches the plain listener.
    Strangers,
    MembersAndMonitors,
    Members,
    Monitors,
    Nobody,
}

pub fn audience(method: &Method, route: &str) -> Audience {
    match (if method == Method::HEAD { "GET" } else { method.as_str() }, route) {
        ("GET", "/livez" | "/readyz" | "/openapi.json") => Audience::Anybody,
        // A witness checks the validator's signature itself.
        ("POST", "/v1/witness") => Audience::Strangers,
        ("GET", "/v1/status") => Audience::MembersAndMonitors,
        // The dashboard's files hold no data. It shows what the other routes give its reader.
        ("GET", page) if page == "/" || page.starts_with("/dashboard/") => Audience::MembersAndMonitors,
        ("GET", "/metrics") => Audience::Monitors,
        // These show nothing of any account or payment.
        ("GET", "/v1/genesis" | "/v1/code/{hash}" | "/v1/blocks/{height}")
        | ("POST", "/v1/tip" | "/v1/seals") => Audience::Members,
        // These narrow their answers to the member.
        ("GET", "/v1/feed" | "/v1/statement" | "/v1/balance" | "/v1/payments")
        | (
            "GET",
            "/v1/transactions/{id}"
            | "/v1/blocks/{height}/results"
            | "/v1/members/{id}"
            | "/v1/payment-ids/{id}",
        )
        | (
            "POST",
            "/v1/transactions" | "/v1/check" | "/v1/outcome" | "/v1/query" | "/v1/proof" | "/v1/keys",
        ) => Audience::Members,
        _ => Audience::Nobody,
    }
}

impl Viewer {
    /// The only member whose data the answer may show, or none if it may show everybody's. Anybody who is neither a
    /// member nor an operator gets the zero key, which no member can have.
    pub fn member(self) -> Option<PublicKey> {
        match self {
            Self::Operator => None,
            Self::Member(member) => Some(member),
            Self::Stranger | Self::Barred(_) | Self::Unnamed | Self::Monitor => Some(PublicKey::default()),
        }
    }

    /// Refuses a request in another member's name.
    pub fn acts_for(self, member: &PublicKey) -> Result<(), Problem> {
        match self.member().filter(|own| own != member) {
            Some(own) => {
                Err(Problem::new(Cause::Forbidden, format!("it names the member {own}, not {member}")))
            }
            None => Ok(()),
        }
    }

    /// Refuses a route that is for others.
    pub fn belongs_to(self, audience: Audience) -> Result<(), Problem> {
        match (self, audience) {
            (Self::Barred(reason), _) => Err(reason.problem()),
            (Self::Operator, _)
            | (Self::Stranger, Audience::Strangers)
            | (_, Audience::Anybody)
            | (Self::Member(_), Audience::Members | Audience::MembersAndMonitors)
            | (Self::Monitor, Audience::Monitors | Audience::MembersAndMonitors) => Ok(()),
            (Self::Stranger, _) => Err(Problem::new(
                Cause::Unauthorized,
                "send the file api.token of its home as a bearer token or a password; for commands, set STEPWISE_TOKEN_FILE; \
                 for a follower, write the upstream URL as http://:TOKEN@HOST:PORT",
            )),
            (Self::Unnamed, _) => {
                Err(Problem::new(Cause::Forbidden, "it must name exactly one member or role"))
            }
            _ => Err(Problem::new(Cause::Forbidden, "this route needs another role")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_route_or_method_that_is_not_listed_is_for_operators_alone() {
        let viewers =
            [Viewer::Stranger, Viewer::Monitor, Viewer::Member(PublicKey([1; 32])), Viewer::Operator];
        for (method, route) in [(Method::GET, "/v1/new"), (Method::GET, "/v1/transactions")] {
            let allowed = viewers.map(|viewer| viewer.belongs_to(audience(&method, route)).is_ok());
            assert_eq!(allowed, [false, false, false, true]);
        }
    }
}
