//! Files of rows and of keys, and the SDK's JSON.

use serde::{Deserialize, Serialize};
use stepwise_offline::{read_rows, rows_as_csv};
use stepwise_sdk::json;
use stepwise_types::api::SignedAnswer;

pub fn files() -> Vec<Vec<u8>> {
    let owner = stepwise_fixtures::ledger::member().public();
    let csv =
        format!("account,owner,balance,hold,amount,memo\n=a,{owner},5,,,\n=a,,,7,5,\"r,\"\"e\r\nnt\"\n");
    let lines = format!(
        "{{\"account\":\"é\",\"owner\":\"{owner}\",\"balance\":5}}\n\
         {{\"account\":\"é\",\"hold\":\"7\",\"amount\":9007199254740993,\"memo\":\"\\ud83e\\udd80\"}}\n"
    );
    let utf16 =
        format!("\u{feff}{}", csv.replace(',', "\t")).encode_utf16().flat_map(u16::to_le_bytes).collect();
    let titled = "sep=;\nHolds\n\nAccount; Hold; Amount;guarded\r\n\"'1\";1;2;account\r\n";
    let alone = |byte: u8| format!(r#"{{"account":"a\u{byte:04x}b","hold":1,"amount":2}}"#).into_bytes();
    (0..128).map(alone).chain([csv.into(), lines.into(), utf16, titled.into()]).collect()
}

/// Whatever a file gives must survive an export in either format.
pub fn rows(input: &[u8]) {
    let Ok(rows) = read_rows(input) else { return };
    assert_eq!(read_rows(rows.join("\n").as_bytes()).unwrap(), rows);
    assert_eq!(read_rows(&rows_as_csv(&rows).unwrap()).unwrap(), rows);
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Shape {
    Unit,
    Text(String),
    List(Vec<Shape>),
    Fields { small: u8, wide: Option<u64>, flag: Option<bool> },
}

pub fn documents() -> Vec<Vec<u8>> {
    let list = r#"{"list": ["unit", {"text": "a\"\\\n\u00e9\ud83e\udd80🦀"}, {"list": []}]}"#;
    [list, r#"{"fields": {"small": 7, "wide": 9007199254740991, "flag": null}}"#].map(Vec::from).into()
}

/// What the SDK accepts means the same to `serde_json`, and so does what it writes.
pub fn json(input: &[u8]) {
    let Ok(text) = str::from_utf8(input) else { return };
    let Ok(shape) = json::from_str::<Shape>(text) else { return };
    assert_eq!(serde_json::from_str::<Shape>(text).unwrap(), shape);
    let written = json::to_string(&shape).unwrap();
    assert_eq!(serde_json::from_str::<Shape>(&written).unwrap(), shape);
    assert_eq!(json::from_str::<Shape>(&written).unwrap(), shape);
}

pub fn key_texts() -> Vec<Vec<u8>> {
    let answer = SignedAnswer { result: "null".into(), signatures: [Default::default()].into() };
    vec![b"pkcs11:token=a%20b;id=%01;type=private?module-path=/a.so&pin-value=1".into(), answer.to_proof()]
}

/// A key's URI, and the list of keys that signed an answer.
pub fn key_text(input: &[u8]) {
    let _ = String::from_utf8_lossy(input).parse::<stepwise_client::KeyUri>();
    assert!(
        SignedAnswer::from_proof(input).is_none_or(|answer| answer.to_proof() == input),
        "a second encoding"
    );
}
