//! The SDK's JSON against serde_json: it may refuse more, but never reads or writes anything else.

use serde::{Deserialize, Serialize};
use stepwise_sdk::{Integer, PublicKey, json};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Call {
    Pay { to: String, amount: Integer, tags: Option<Vec<u8>> },
    Note(Note),
    Stop,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Note {
    urgent: bool,
    replies: Vec<Note>,
}

#[track_caller]
fn assert_same_reading(text: &str) {
    assert_eq!(json::from_str::<String>(text).ok(), serde_json::from_str(text).ok(), "{text:?}");
}

#[test]
fn every_character_is_written_and_read_as_serde_json_does() {
    for character in '\0'..=char::MAX {
        let text = character.to_string();
        assert_eq!(json::to_string(&text).unwrap(), serde_json::to_string(&text).unwrap());
        let escaped: String = text.encode_utf16().map(|unit| format!("\\u{unit:04x}")).collect();
        assert_eq!(json::from_str::<String>(&format!("\"{escaped}\"")).unwrap(), text);
        assert_same_reading(&format!("\"{character}\""));
        assert_same_reading(&format!("\"\\{character}\""));
    }
}

#[test]
fn special_bytes_are_found_at_every_position_of_a_long_string() {
    for character in '\0'..='\u{200}' {
        for (before, filler) in
            (0..18).flat_map(|before| ["a", "é", "!", "#", "]", " "].map(|filler| (before, filler)))
        {
            let text = format!("{}{character}{}", filler.repeat(before), filler.repeat(9));
            assert_eq!(json::to_string(&text).unwrap(), serde_json::to_string(&text).unwrap());
            assert_same_reading(&format!("\"{text}\""));
        }
    }
}

#[test]
fn every_short_sequence_of_escapes_is_read_as_serde_json_does() {
    let pieces = [
        "", "a", "é", "\"", "\\", "\n", "\\n", "\\\\", "\\u", "\\u004", "\\u+041", "\\u0000", "\\uD7FF",
        "\\ud800", "\\uDBFF", "\\udc00", "\\uDFFF", "\\ue000",
    ];
    for index in 0..pieces.len().pow(4) {
        let text: String =
            (0..4).map(|place| pieces[index / pieces.len().pow(place) % pieces.len()]).collect();
        assert_same_reading(&format!("\"{text}\""));
    }
}

#[test]
fn a_damaged_document_is_refused_or_read_as_serde_json_does() {
    let originals = [
        r#"{"pay":{"to":"a\n","amount":10,"tags":[1,20]}}"#,
        r#" { "note" : { "urgent" : true , "replies" : [ {"replies":[],"urgent":false} ] } } "#,
        r#"{"pay":{"amount":"7","tags":null,"t\u006f":""}}"#,
        r#""stop""#,
    ];
    let insertions =
        ["", ",", ":", "{", "}", "[", "]", "\"", "\\", " ", "\x0c", "\0", "0", "-", ".", "e", "é", "null"];
    let mut accepted = 0;
    for original in originals {
        let call: Call = json::from_str(original).unwrap();
        assert_eq!(json::to_string(&call).unwrap(), serde_json::to_string(&call).unwrap());
        for start in 0..=original.len() {
            for (end, insertion) in
                (start..=original.len()).flat_map(|end| insertions.map(|text| (end, text)))
            {
                let text = [&original[..start], insertion, &original[end..]].concat();
                if let Ok(call) = json::from_str::<Call>(&text) {
                    assert_eq!(serde_json::from_str::<Call>(&text).ok(), Some(call), "{text}");
                    accepted += 1;
                }
            }
        }
    }
    assert!(accepted > 500, "{accepted}");
}

#[test]
fn ambiguous_documents_are_refused_in_plain_words() {
    let deep = format!(r#"{{"note":{}"#, r#"{"replies":["#.repeat(1000));
    for (text, reason) in [
        (r#"{"pay":{"to":"a","amount":1,"currency":"USD"}}"#, "unknown field `currency`"),
        (r#"{"pay":{"to":"a","amount":1,"amount":2}}"#, "duplicate field `amount`"),
        (r#"{"pay":{"to":"a","t\u006f":"b","amount":1}}"#, "duplicate field `to`"),
        (r#"{"pay":{"to":"a"}}"#, "missing field `amount`"),
        (r#"{"pay":{"to":"a","amount":1},"stop":null}"#, "exactly one name"),
        (r#"{"pay":{"to":"a","amount":1}} {}"#, "text follows"),
        (r#"{"pay":["a",1,null]}"#, "expected a JSON object"),
        (r#"{"pay":{"to":5,"amount":1}}"#, "`to`: expected a string"),
        (r#"{"send":{}}"#, "unknown name `send`, expected one of: pay, note, stop"),
        ("", "expected a JSON object"),
        (&deep, "at most 16 deep"),
    ] {
        let error = json::from_str::<Call>(text).unwrap_err();
        assert!(error.as_str().contains(reason), "{text}: {error}");
    }
}

#[test]
fn integers_are_whole_unsigned_and_exact() {
    let read = |text: &str| (json::from_str(text).ok(), json::from_row(text).ok());
    for bad in [
        "-1",
        "-0",
        "+1",
        "1.0",
        "1e2",
        "",
        " ",
        "1_0",
        "0x1",
        "١",
        "340282366920938463463374607431768211456",
    ] {
        assert_eq!(read(bad), (None, None), "{bad}");
        assert_eq!(read(&format!("\"{bad}\"")), (None, None), "{bad}");
    }
    for bad in ["01", "\" 1\"", "null", "true", "[1]"] {
        assert_eq!(read(bad), (None, None), "{bad}");
    }
    assert_eq!(read("\"007\"").0, Some(Integer(7)));
    for value in (0..128).flat_map(|bits| [1u128 << bits, u128::MAX >> bits]).chain([0]) {
        let number = Some(Integer(value));
        assert_eq!(read(&format!("\"{value}\"")), (number, number));
        assert_eq!(read(&value.to_string()), (number.filter(|_| value < 1 << 53), number));
        assert_eq!(json::to_string(&number).unwrap(), format!("\"{value}\""));
        let stored = borsh::to_vec(&Integer(value)).unwrap();
        assert_eq!(borsh::from_slice(&stored).ok(), number);
        assert!(borsh::from_slice::<Integer>(&stored[..stored.len() - 1]).is_err());
    }
    assert!(borsh::from_slice::<Integer>(&[[0xff; 18].as_slice(), &[4]].concat()).is_err());
}

#[test]
fn keys_are_64_hex_digits() {
    let key: PublicKey = json::from_str(&format!("\"{}\"", "0aF1".repeat(16))).unwrap();
    assert_eq!(json::to_string(&key).unwrap(), format!("\"{}\"", "0af1".repeat(16)));
    for bad in ["0a".repeat(31), "0a".repeat(33), "+a".repeat(32), "é".repeat(32)] {
        assert!(json::from_str::<PublicKey>(&format!("\"{bad}\"")).is_err());
    }
}
