//! The routes of `stepwise recover`, which a node answers in every condition.

use super::Shared;
use crate::{extract, refusal::Refusal};
use axum::{
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
};
use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;
use std::sync::{Arc, Weak};
use stepwise_node::{RecoveryFile, Testimony};
use stepwise_types::{
    Header,
    api::{Cause, MAX_RECOVERY_BYTES, Problem},
};
use tokio::sync::Mutex;

/// The most that a recovery holds beside its blocks.
const MAX_TERMS_BYTES: usize = 1 << 20;

/// Get this node's last final block, and the later ones that it has voted to finalize
#[utoipa::path(get, path = "/v1/recovery",
    responses((status = 200, description = "What `recover draft` reads", body = Object)))]
pub async fn testify(State(app): Shared) -> Result<impl IntoResponse, Refusal> {
    let mut last = app.testimony.0.lock().await;
    let testimony = app.node.testify().await?;
    Ok(([(CONTENT_TYPE, "application/json")], Bytes::from_owner(last.json_of(testimony))))
}

/// Anybody may ask for a testimony, which can take hundreds of megabytes. So one is made at a time, and equal
/// answers that are under way share their bytes.
#[derive(Default)]
pub struct LastTestimony(Mutex<Answered>);

#[derive(Default)]
struct Answered {
    /// The testimony without its blocks, and their headers.
    outline: Option<(Testimony, Vec<Header>)>,
    json: Weak<Vec<u8>>,
}

struct SharedBytes(Arc<Vec<u8>>);

impl AsRef<[u8]> for SharedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Answered {
    fn json_of(&mut self, testimony: Testimony) -> SharedBytes {
        let headers = testimony.blocks.iter().map(|block| block.header.clone()).collect();
        let outline = Some((Testimony { blocks: Vec::new(), ..testimony.clone() }, headers));
        let json = self.json.upgrade().filter(|_| outline == self.outline).unwrap_or_else(|| {
            // Growing would copy it. Room that is never written takes no memory.
            let mut json =
                Vec::with_capacity(if testimony.blocks.is_empty() { 0 } else { MAX_RECOVERY_BYTES });
            serde_json::to_writer(&mut json, &testimony).expect("a testimony has only text keys");
            Arc::new(json)
        });
        *self = Self { outline, json: Arc::downgrade(&json) };
        SharedBytes(json)
    }
}

/// Send a recovery that the operators have signed
#[utoipa::path(post, path = "/v1/recovery", request_body = Object,
    responses((status = 204, description = "The node has taken it")))]
pub async fn recover(State(app): Shared, body: Bytes) -> Result<StatusCode, Refusal> {
    app.node.check_recovery(without_blocks(&body)?).await?;
    app.node.recover(extract::json::<RecoveryFile>(&body)?).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Reads all of a recovery but its blocks. Anybody may send one, so no large part is decoded, or quoted in an error.
fn without_blocks(body: &[u8]) -> Result<RecoveryFile, Problem> {
    #[derive(Deserialize)]
    struct Outline<'a> {
        #[serde(borrow)]
        blocks: &'a RawValue,
    }
    let malformed = || {
        Problem::new(Cause::Malformed, "a recovery is a JSON object, with its blocks as one string of hex")
    };
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(malformed());
    }
    let blocks = extract::json::<Outline>(body)?.blocks.get();
    if !blocks.starts_with('"') || blocks.contains('\\') {
        return Err(malformed());
    }
    if body.len() - blocks.len() > MAX_TERMS_BYTES {
        let detail = format!("a recovery holds {MAX_TERMS_BYTES} bytes at most beside its blocks");
        return Err(Problem::new(Cause::TooLarge, detail));
    }
    let start = blocks.as_ptr().addr() - body.as_ptr().addr();
    let no_blocks = br#""00000000""#;
    extract::json(&[&body[..start], no_blocks, &body[start + blocks.len()..]].concat())
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::{Value, json};
    use stepwise_types::limits::MAX_BLOCK_BYTES;

    const FILE: &str = include_str!("../../../consensus/tests/network/recovery.json");

    fn with(field: &str, value: Value) -> Vec<u8> {
        let mut file: Value = serde_json::from_str(FILE).unwrap();
        file[field] = value;
        serde_json::to_vec(&file).unwrap()
    }

    #[test]
    fn the_signatures_are_read_without_decoding_two_full_blocks() {
        let signed = serde_json::from_str::<RecoveryFile>(FILE).unwrap().signed;
        let body =
            FILE.replacen(r#""blocks": ""#, &format!(r#""blocks": "{}"#, "z".repeat(4 * MAX_BLOCK_BYTES)), 1);
        assert!((4 * MAX_BLOCK_BYTES..=stepwise_types::api::MAX_RECOVERY_BYTES).contains(&body.len()));
        assert_eq!(without_blocks(body.as_bytes()).unwrap().signed, signed);
    }

    #[test]
    fn equal_testimonies_share_their_bytes_for_as_long_as_one_is_being_sent() {
        let file: RecoveryFile = serde_json::from_str(FILE).unwrap();
        let word = |view: u64| Testimony { blocks: file.blocks.clone(), view, ..Testimony::default() };
        let mut answered = Answered::default();
        let [first, second, other] = [1, 1, 2].map(|view| answered.json_of(word(view)).0);
        assert!(Arc::ptr_eq(&first, &second));
        assert_eq!(serde_json::from_slice::<Testimony>(&other).unwrap(), word(2));
        drop(other);
        assert!(answered.json.upgrade().is_none());
    }

    #[test]
    fn nothing_large_is_quoted_in_a_refusal() {
        let large = "z".repeat(2 * MAX_TERMS_BYTES);
        let bodies = [
            json!(large).to_string().into_bytes(),
            with("signed", json!(large)),
            with(&large, json!(0)),
            with("blocks", json!([large])),
            with("blocks", json!(large.clone() + "\n")),
        ];
        for body in bodies {
            assert!(format!("{:?}", without_blocks(&body).unwrap_err()).len() < 1000);
        }
    }
}
