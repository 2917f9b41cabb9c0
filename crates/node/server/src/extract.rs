//! Reads a request's path, parameters and body. Whatever is wrong with them becomes a problem.

use crate::refusal::Refusal;
use axum::{
    extract::{FromRequestParts, Path, Query},
    http::request::Parts,
};
use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeOwned, MapAccess, SeqAccess, Visitor, value::MapAccessDeserializer},
};
use serde_json::value::RawValue;
use std::{fmt, str::FromStr, time::Duration};
use stepwise_types::{
    Height, Transaction,
    api::{Cause, MAX_BATCH, MAX_WAIT_SECONDS, Problem, Submission},
};
use tokio::time::Instant;

/// Nodes apply a block at slightly different moments. Holding a read this long hides that from a
/// client that saw its write on another node.
pub const NEXT_BLOCK_WAIT: Wait = Wait(Duration::from_secs(2));

/// The one variable part of a path.
pub struct Segment<T>(pub T);

impl<S: Send + Sync, T: FromStr<Err: fmt::Display>> FromRequestParts<S> for Segment<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let Path(text) = Path::<String>::from_request_parts(parts, state).await.map_err(malformed)?;
        Ok(Self(text.parse().map_err(|error| malformed(format!("{error} in the path: {text:?}")))?))
    }
}

/// A query string. Its type should deny unknown fields: a misspelt `min_height` must not pass for none.
pub struct Parameters<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for Parameters<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        Ok(Self(Query::try_from_uri(&parts.uri).map_err(malformed)?.0))
    }
}

/// The parameters of a route that can wait.
#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Waiting {
    /// Seconds to hold the request until there is a final answer. More than 60 counts as 60.
    #[serde(default)]
    #[param(value_type = Option<f64>, minimum = 0)]
    pub wait: Wait,
    /// Refuse, retryably, rather than answer from a state older than this block.
    #[param(value_type = Option<u64>)]
    pub min_height: Option<Height>,
}

/// The parameter of a route that shows the latest state. Such a route never waits, since waiting requests would take
/// the places that operators need. Other parameters are ignored, because monitors add their own.
#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct MinHeight {
    /// Refuse, retryably, rather than show a state older than this block.
    #[param(value_type = Option<u64>)]
    #[serde(default)]
    pub min_height: Height,
}

/// How long a request may be held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "f64")]
pub struct Wait(pub Duration);

impl TryFrom<f64> for Wait {
    type Error = &'static str;

    fn try_from(seconds: f64) -> Result<Self, Self::Error> {
        let duration = Duration::try_from_secs_f64(seconds.clamp(f64::MIN, MAX_WAIT_SECONDS as f64));
        duration.map(Self).map_err(|_| "expected a number of seconds, zero or more")
    }
}

impl Wait {
    pub fn deadline(self) -> Instant {
        Instant::now() + self.0
    }
}

/// Reads a JSON body, whatever its `Content-Type` says.
pub fn json<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Problem> {
    serde_json::from_slice(body).map_err(malformed)
}

/// The calls of a transaction or an envelope. There is at least one.
pub type Calls = Vec<Transaction>;

/// Reads one transaction or envelope.
pub fn transaction(text: &[u8]) -> Result<Calls, Problem> {
    // Serde would also take an array of the five values, which is no part of the format.
    if text.trim_ascii_start().starts_with(b"{") {
        json::<Submission>(text)?.into_calls()
    } else {
        Err(malformed("a transaction is a JSON object with signer, expires, nonce, call and signature"))
    }
}

/// Reads an array of transactions. One bad element does not spoil the others.
pub fn transactions(body: &[u8]) -> Result<Vec<Result<Calls, Problem>>, Problem> {
    // Most arrays are sound, and need only one pass.
    if let Ok(all) = serde_json::from_slice::<Vec<Object>>(body) {
        return within_limit(all.into_iter().map(|Object(submission)| submission.into_calls()));
    }
    let Elements(elements) = json(body)?;
    within_limit(elements.ok_or_else(too_many)?.iter().map(|element| transaction(element.get().as_bytes())))
}

fn within_limit(
    elements: impl Iterator<Item = Result<Calls, Problem>>,
) -> Result<Vec<Result<Calls, Problem>>, Problem> {
    let mut calls = 0;
    let count = |element: Result<Calls, Problem>| {
        calls += element.as_ref().map_or(1, Vec::len);
        if calls <= MAX_BATCH { Ok(element) } else { Err(too_many()) }
    };
    elements.map(count).collect()
}

fn too_many() -> Problem {
    Problem::new(
        Cause::TooLarge,
        format!("an array holds {MAX_BATCH} transactions at most, counting each call of an envelope"),
    )
}

/// A transaction that is written as a JSON object.
struct Object(Submission<'static>);

impl<'de> Deserialize<'de> for Object {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Fields).map(Self)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Submission<'static>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a transaction")
    }

    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<Self::Value, A::Error> {
        Submission::deserialize(MapAccessDeserializer::new(fields))
    }
}

/// An array's elements as text, or nothing if it has too many. Those are skipped without being stored.
struct Elements<'a>(Option<Vec<&'a RawValue>>);

impl<'de> Deserialize<'de> for Elements<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(None))
    }
}

impl<'de> Visitor<'de> for Elements<'de> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array of transactions")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<Self, A::Error> {
        let mut elements = Vec::new();
        while let Some(element) = array.next_element()? {
            if elements.len() == MAX_BATCH {
                while array.next_element::<de::IgnoredAny>()?.is_some() {}
                return Ok(Self(None));
            }
            elements.push(element);
        }
        Ok(Self(Some(elements)))
    }
}

/// A problem with the form of a request.
pub fn malformed(detail: impl fmt::Display) -> Problem {
    Problem::new(Cause::Malformed, detail)
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::{Hash, Nonce, SecretKey};

    #[test]
    fn a_bad_element_spoils_only_itself() {
        let key = SecretKey::from_seed([1; 32]);
        let good = Transaction::sign(&Hash::default(), &key, 9, Nonce::default(), "{\"é\":1}".into());
        let text = serde_json::to_string(&good).unwrap();
        let as_array = serde_json::json!([good.signer, 9, good.nonce, good.call, good.signature]);
        let lone_surrogate = text.replace('é', "\\ud800");
        let body = format!(" [null, {text}, {as_array}, {lone_surrogate}, {{\"expires\": 1e999}}, {text}]");
        let read: Vec<_> = transactions(body.as_bytes()).unwrap().into_iter().map(Result::ok).collect();
        assert_eq!(read, [None, Some(vec![good.clone()]), None, None, None, Some(vec![good.clone()])]);
        assert_eq!(transactions(format!("[{text}]").as_bytes()).unwrap(), [Ok(vec![good])]);
        assert!(transactions(format!("[{as_array}]").as_bytes()).unwrap()[0].is_err());
    }

    #[test]
    fn an_array_is_refused_just_past_its_limit() {
        let array = |count| format!("[{}]", vec!["0"; count].join(","));
        assert_eq!(transactions(array(MAX_BATCH).as_bytes()).unwrap().len(), MAX_BATCH);
        assert!(transactions(array(MAX_BATCH + 1).as_bytes()).unwrap_err().is(Cause::TooLarge));
    }

    #[test]
    fn a_wait_is_bounded() {
        assert_eq!(Wait::try_from(0.25), Ok(Wait(Duration::from_millis(250))));
        assert_eq!(Wait::try_from(f64::INFINITY), Ok(Wait(Duration::from_secs(MAX_WAIT_SECONDS))));
        assert!(Wait::try_from(-1.0).is_err() && Wait::try_from(f64::NAN).is_err());
    }
}
