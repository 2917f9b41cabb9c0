//! What the access log says of a request. Only what is named here gets into it, so no secret, call or reference does.

use axum::{
    extract::Query,
    http::{Method, Uri},
};
use serde::Deserialize;
use std::collections::BTreeMap;
use stepwise_chain::Request;
use stepwise_types::{governance::Message, limits::MAX_CALL_BYTES};

/// Enough for any query, so that no padding hides its account.
pub const READ_BODY_BYTES: usize = MAX_CALL_BYTES;

const SUBJECT_BYTES: usize = 200;

/// The file that a request goes to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Read,
    Refusal,
    Governance,
}

/// The parameters of a URL, and the fields of a query, that say whose data it reads.
#[derive(Deserialize)]
struct Named {
    account: Option<String>,
    owner: Option<String>,
}

impl Named {
    fn words(&self) -> impl Iterator<Item = String> {
        let fields = [("account", &self.account), ("owner", &self.owner)].into_iter();
        fields.filter_map(|(name, value)| Some(format!("{name}={}", value.as_ref()?)))
    }
}

pub fn is_in_body(route: &str) -> bool {
    matches!(route, "/v1/query" | "/v1/proof" | "/v1/sync" | "/v1/governance")
}

/// A request's kind, if it is logged without being refused, and its subject.
pub fn of(method: &Method, route: &str, uri: &Uri, body: &[u8]) -> (Option<Kind>, Option<String>) {
    let (kind, mut subject) = match route {
        "/livez" | "/readyz" | "/metrics" | "/v1/witness" => return (None, None),
        "/v1/query" | "/v1/proof" => (Kind::Read, query(body)),
        "/v1/sync" => copy(body),
        "/v1/governance" => (Kind::Governance, message(body)),
        "/v1/keys" | "/v1/recovery" if method == Method::POST => (Kind::Governance, None),
        "/v1/blocks/{height}"
        | "/v1/blocks/{height}/results"
        | "/v1/members/{id}"
        | "/v1/decisions/{sequence}" => (Kind::Read, Some(uri.path().to_owned())),
        _ => (Kind::Read, uri.query().and_then(|_| joined(Query::<Named>::try_from_uri(uri).ok()?.words()))),
    };
    subject.iter_mut().for_each(|text| text.truncate(text.floor_char_boundary(SUBJECT_BYTES)));
    (Some(kind), subject)
}

fn joined(words: impl Iterator<Item = String>) -> Option<String> {
    words.reduce(|all, word| all + " " + &word)
}

fn query(body: &[u8]) -> Option<String> {
    let (kind, fields) =
        serde_json::from_slice::<BTreeMap<String, &serde_json::value::RawValue>>(body).ok()?.pop_first()?;
    let named = serde_json::from_str::<Named>(fields.get()).ok();
    joined([kind].into_iter().chain(named.iter().flat_map(Named::words)))
}

fn copy(body: &[u8]) -> (Kind, Option<String>) {
    match Request::decode(body) {
        Ok(Request::Chunk(height, _) | Request::Changes(height, ..)) => {
            (Kind::Governance, Some(format!("download of the state at height {height}")))
        }
        Ok(Request::Piece { height, .. }) => (Kind::Read, Some(format!("block {height}"))),
        _ => (Kind::Read, None),
    }
}

fn message(body: &[u8]) -> Option<String> {
    if let Ok(Message::Approval(approval)) = serde_json::from_slice(body) {
        return Some(format!("approval of motion {} by {}", approval.motion.hash(), approval.operator));
    }
    // A module is longer than what was read of it.
    let kind = body.split(|byte| *byte == b'"').nth(1)?;
    ["approval", "upload", "readiness", "demand", "correction", "keys"]
        .into_iter()
        .find(|known| known.as_bytes() == kind)
        .map(str::to_owned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_subject_names_the_account_and_nothing_of_a_payment() {
        let padded = format!(r#"{}{{"hold": {{"hold": "7", "account": "a\nn"}}}}"#, " ".repeat(5000));
        for (uri, body, expected) in [
            ("/v1/query", &*padded, Some("hold account=a\nn")),
            ("/v1/proof", r#"{"position": {"owner": "ab"}}"#, Some("position owner=ab")),
            ("/v1/query", r#"{"by_memo": "rent"}"#, Some("by_memo")),
            ("/v1/payments?reference=INV-4711", "", None),
            ("/v1/statement?account=DE%2002&reference=INV", "", Some("account=DE 02")),
            ("/v1/governance", r#"{"upload": "0061"#, Some("upload")),
            ("/v1/governance", r#"{"secret": 1}"#, None),
        ] {
            let uri = Uri::from_static(uri);
            assert_eq!(of(&Method::POST, uri.path(), &uri, body.as_bytes()).1.as_deref(), expected);
        }
    }
}
