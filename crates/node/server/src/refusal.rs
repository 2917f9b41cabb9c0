//! Turns every way of saying no into one shape of error.

use axum::{
    Json,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use stepwise_engine::Rejection;
use stepwise_host::panics::Panicked;
use stepwise_node::{Refused, Unanswered, Unavailable};
use stepwise_types::{
    Height,
    api::{Cause, Problem},
};

/// The media type of every error.
pub const PROBLEM_JSON: &str = "application/problem+json";

/// A [`Problem`] as a handler's error.
#[derive(Debug)]
pub struct Refusal(pub Problem);

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let mut response = (status, Json(&self.0)).into_response();
        let headers = response.headers_mut();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(PROBLEM_JSON));
        headers.extend(self.0.retry_after.map(|seconds| (header::RETRY_AFTER, seconds.into())));
        if self.0.is(Cause::Unauthorized) {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Basic realm=\"Stepwise\""));
        }
        // For the gate, which shortens it for those who are not operators.
        response.extensions_mut().insert(self.0);
        response
    }
}

impl From<Problem> for Refusal {
    fn from(problem: Problem) -> Self {
        Self(problem)
    }
}

impl From<Panicked> for Refusal {
    fn from(panicked: Panicked) -> Self {
        Unavailable::from(panicked).into()
    }
}

impl From<Unavailable> for Refusal {
    fn from(unavailable: Unavailable) -> Self {
        Self(match unavailable {
            Unavailable::Syncing => Problem::new(Cause::Syncing, "it answers once it has the latest block"),
            Unavailable::Stale => Problem::new(Cause::Stale, "it is cut off, or the network has no quorum"),
            Unavailable::Waiting(ref wait, _) if wait.has_stopped() => {
                Problem::new(Cause::Stale, unavailable)
            }
            Unavailable::Waiting(..) | Unavailable::Disputed => Problem::new(Cause::Syncing, unavailable),
            Unavailable::Archive(reason) => Problem::new(Cause::Archive, reason),
            Unavailable::Inconsistent(reason) => {
                Problem { retry_after: Some(5), ..Problem::new(Cause::Inconsistent, reason) }
            }
            Unavailable::Halted(halt) => {
                Problem { retry_after: Some(5), ..Problem::new(Cause::Halted, halt) }
            }
        })
    }
}

impl From<Refused> for Refusal {
    fn from(refused: Refused) -> Self {
        Self(match refused {
            Refused::Invalid(rejection) => rejected(rejection),
            Refused::Void(_) => Problem::new(Cause::Expired, refused),
            Refused::Rejected(reason) => Problem::new(Cause::BadMessage, reason),
            Refused::Stale(reason) => Problem::new(Cause::Superseded, reason),
            Refused::Early(reason) => Problem::new(Cause::NotYet, reason),
            Refused::Full => Problem::new(Cause::PoolFull, "nothing was taken; send the same bytes again"),
            Refused::Queued => Problem {
                retry_after: Some(5),
                ..Problem::new(Cause::Queued, "ask for its status, or send the same bytes again")
            },
            Refused::Unconfirmed => Problem::new(
                Cause::AnswerLost,
                "no upstream node has confirmed it; send the same bytes again",
            ),
            Refused::Held => Problem {
                retry_after: Some(5),
                ..Problem::new(
                    Cause::Held,
                    "nothing was taken; send the same bytes once the suspension is lifted",
                )
            },
            Refused::Unavailable(unavailable) => return unavailable.into(),
        })
    }
}

impl From<Unanswered> for Refusal {
    fn from(unanswered: Unanswered) -> Self {
        Self(match unanswered {
            Unanswered::Rejected(reason) => Problem::new(Cause::BadQuery, reason),
            Unanswered::Private(reason) => Problem::new(Cause::Forbidden, reason),
            Unanswered::Parked(reason) => {
                Problem { retry_after: Some(5), ..Problem::new(Cause::Parked, reason) }
            }
            Unanswered::Building(reason) => {
                Problem { retry_after: Some(5), ..Problem::new(Cause::Building, reason) }
            }
            Unanswered::Converting(reason) => Problem::new(Cause::Converting, reason),
            Unanswered::Unavailable(unavailable) => return unavailable.into(),
        })
    }
}

/// Refuses to show a state that is older than the client asked for.
pub fn unless_reached(height: Height, min_height: Height) -> Result<(), Refusal> {
    if height < min_height {
        return Err(Problem::new(Cause::NotYet, format!("it is at height {height}, not {min_height}")).into());
    }
    Ok(())
}

fn rejected(rejection: Rejection) -> Problem {
    let cause = match rejection {
        Rejection::TooLarge => Cause::TooLarge,
        Rejection::Expired { .. } => Cause::Expired,
        Rejection::NotStarted { .. } => Cause::NotYet,
        Rejection::TooEarly { .. }
        | Rejection::BadLife
        | Rejection::NoLongLives
        | Rejection::PaymentLife
        | Rejection::OutlivesRecord => Cause::ExpiryTooFar,
        Rejection::NotMember(_) | Rejection::NotItsKey { .. } => Cause::NotMember,
        Rejection::BadSignature => Cause::BadSignature,
        Rejection::Malformed(_) | Rejection::NoEnvelopes | Rejection::OtherForm => Cause::BadCall,
        Rejection::PaymentIdReused | Rejection::PaymentIdOfList => Cause::PaymentIdReused,
    };
    Problem::new(cause, rejection)
}
