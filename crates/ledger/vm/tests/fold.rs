//! The fold's ABI, and Marrow v3 as Wasm.

mod common;

use common::{Items, MANIFEST, reply, shipped, text, trapped, with_manifest};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use stepwise_types::PublicKey;
use stepwise_vm::{Failure, Instance, NewEntries, Place, Runtime, Signer, check};

const OWNER: PublicKey = PublicKey([7; 32]);
const FOLDS: stepwise_abi::Manifest = stepwise_abi::Manifest { folds: true, ..MANIFEST };

fn folding(declarations: &str, body: &str) -> Vec<u8> {
    let exports = ["begin", "step", "finish"].map(|name| format!(r#"(export "fold_{name}" (func $main))"#));
    let text = text(&format!("{declarations} {}", exports.concat()), body);
    with_manifest(wat::parse_str(text.replace(r#""convert""#, r#""unused""#)).unwrap(), &FOLDS.encode())
}

fn instance(code: &[u8]) -> Instance {
    Runtime::compile(code).unwrap().instance().unwrap()
}

#[test]
fn only_a_module_that_folds_needs_the_exports() {
    assert!(check(&folding("", "(i64.const 0)")).unwrap().folds);
    let other_use = wat::parse_str(text(r#"(func (export "fold_begin"))"#, "(i64.const 0)")).unwrap();
    check(&with_manifest(other_use.clone(), &MANIFEST.encode())).unwrap();
    let refusal = check(&with_manifest(other_use, &FOLDS.encode())).unwrap_err();
    assert_eq!(refusal.to_string(), "the module does not export `fold_begin`");
}

#[test]
fn the_encodings_are_pinned() {
    assert_eq!(FOLDS.encode()[..6], *b"\x01\x05\x02\0\x01\0");
    let echo =
        "(i64.or (i64.extend_i32_u (local.get 0)) (i64.shl (i64.extend_i32_u (local.get 1)) (i64.const 32)))";
    let mut echo = instance(&folding("", echo));
    let (mut state, mut entries) = (Vec::new(), NewEntries::default());
    echo.fold_begin(false, b"header", &mut state).unwrap().result.unwrap();
    assert_eq!(state, b"header");
    state.clear();
    echo.fold_step(&mut state, b"key", b"body", &mut entries).unwrap().result.unwrap();
    assert_eq!(state, b"\0\0\0\x03keybody");
    echo.fold_finish(b"\x01k\x02\0\0\0ab\x01j\0\0\0\0\0head", &mut state, &mut entries)
        .unwrap()
        .result
        .unwrap();
    assert_eq!(state, b"head");
    assert_eq!(entries.iter().collect::<Vec<_>>(), [(&b"k"[..], &b"ab"[..]), (b"j", b"")]);
}

#[test]
fn output_past_a_limit_fails_and_changes_nothing() {
    let sizes = "a new entry needs a sub-key of 1 to 64 bytes and a body of at most 65536";
    let entry = r"\01k\00\00\00\00";
    for (data, length, expected) in [
        (entry.repeat(8), 49 + 65536, Ok(())),
        (entry.repeat(9), 55, trapped("one call of a fold may give at most 8 entries")),
        (entry.into(), 7 + 65537, trapped("an accumulator or a header may have at most 65536 bytes")),
        (entry.into(), 6, trapped(sizes)),
        (r"\41".into(), 100, trapped(sizes)),
        (r"\01k\01\00\01\00".into(), 70_000, trapped(sizes)),
        (r"\01k\ff\ff\ff\ff".into(), 7, trapped(sizes)),
    ] {
        let mut module = instance(&folding(&format!(r#"(data (i32.const 0) "{data}")"#), &reply(0, length)));
        let (mut state, mut entries) = (b"old".to_vec(), NewEntries::default());
        assert_eq!(module.fold_step(&mut state, b"k", b"", &mut entries).unwrap().result, expected);
        assert!(module.fold_begin(false, b"", &mut state).unwrap().result.is_err());
        assert_eq!(expected.is_err(), state == b"old" && entries == NewEntries::default());
    }
}

/// A module and a ledger in its layout.
struct Marrow(Instance, Items);

impl Marrow {
    /// v2.1 with one account, `a`, that has money in `MRW`, `EUR` and `USD`. `MRW1` exists too.
    fn new() -> Self {
        let mut marrow = Self(instance(&shipped("marrow-v2.1")), Items::default());
        let row = json!({"account": "a", "owner": OWNER, "balance": 1_000_000});
        marrow.1.import(&mut marrow.0, "a", &row.to_string()).unwrap();
        for (code, amount) in [("EUR", 1000), ("USD", 20), ("MRW1", 0)] {
            let add = json!({"add_currency": {"currency": code, "decimals": 2, "issuer": OWNER}});
            marrow.call_as(Signer::Operators, &add).unwrap();
            marrow.call(&json!({"issue": {"currency": code, "to": "a", "amount": amount}})).unwrap();
        }
        marrow
    }

    fn call_as(&mut self, signer: Signer, call: &Value) -> Result<(), Failure> {
        self.0.prepare(&call.to_string()).unwrap().result?;
        let writes = self.0.execute(signer, &call.to_string(), &mut self.1).unwrap().result?;
        self.1.apply(writes);
        Ok(())
    }

    fn call(&mut self, call: &Value) -> Result<(), Failure> {
        self.call_as(Signer::Member(OWNER), call)
    }

    fn place(&mut self, hold: u64, currency: &str, amount: u64, memo: &str) {
        let hold =
            json!({"account": "a", "hold": hold, "currency": currency, "amount": amount, "memo": memo});
        self.call(&json!({"place_hold": hold})).unwrap();
    }

    fn query(&mut self, request: &Value) -> String {
        self.0.query(&request.to_string(), &mut self.1).unwrap().result.unwrap()
    }

    fn rows(&mut self) -> Vec<String> {
        let row = |(place, body): (&Place, &Vec<u8>)| {
            self.0.export(&place.account, place.entry.as_deref(), body).unwrap().result.unwrap()
        };
        let mut rows: Vec<_> = self.1.0.iter().map(row).filter(|row| !row.is_empty()).collect();
        rows.sort();
        rows
    }

    fn fold(&self, name: &str) -> Result<Self, Failure> {
        let (mut new, mut items) = (instance(&shipped(name)), Items::default());
        for (header, body) in self.1.0.iter().filter(|(place, _)| place.entry.is_none()) {
            let (mut state, mut entries, mut folded) = Default::default();
            new.fold_begin(header.account.is_empty(), body, &mut state).unwrap().result?;
            for (place, body) in self.1.0.iter().filter(|(place, _)| place.account == header.account).skip(1)
            {
                new.fold_step(&mut state, place.entry.as_ref().unwrap(), body, &mut entries)
                    .unwrap()
                    .result?;
            }
            new.fold_finish(&state, &mut folded, &mut entries).unwrap().result?;
            items.0.insert(header.clone(), folded);
            items
                .0
                .extend(entries.iter().map(|(key, body)| (Place::entry(&header.account, key), body.into())));
        }
        Ok(Self(new, items))
    }
}

#[test]
fn layout_3_is_pinned() {
    let mut old = Marrow::new();
    old.place(258, "MRW", 5, "rent");
    old.place(1, "USD", 9, "x");
    let new = old.fold("marrow-v3").unwrap().1.0;
    let counts = b"\x02\0\0\0MRW\0\0\0\0\0\x01\0\0\0\0\0\0\0USD\0\0\0\0\0\x01\0\0\0\0\0\0\0";
    let expected = [
        (Place::header("a"), [&counts[..], &old.1.0[&Place::header("a")]].concat()),
        (Place::entry("a", b"\0\0\0\0\0\0\0\0\x01"), b"USD\0\0\0\0\0\0\0\0\0\0".to_vec()),
        (Place::entry("a", b"MRW\0\0\0\0\0\0\0\x01\x02"), b"MRW\0\0\0\0\0\x04\0\0\0rent\x05".to_vec()),
        (Place::entry("a", b"USD\0\0\0\0\0\0\0\0\x01"), b"USD\0\0\0\0\0\x01\0\0\0x\x09".to_vec()),
    ];
    let settings = old.1.0.into_iter().filter(|(place, _)| place.account.is_empty());
    assert_eq!(new, settings.chain(expected).collect());
}

#[test]
fn v3_answers_as_v2_does_and_stores_what_a_later_fold_would() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(3);
    let mut old = Marrow::new();
    let mut new = old.fold("marrow-v3").unwrap();
    let mut outcomes = std::collections::BTreeSet::new();
    for _ in 0..3000 {
        let (hold, amount) = (random.random_range(0..40) * 100, random.random_range(0..4));
        let currency = ["MRW", "MRW", "EUR", "USD", "MRW1", "GBP"][random.random_range(0..6)];
        let call = match random.random_range(0..3) {
            0 => {
                json!({"place_hold": {"account": "a", "hold": hold, "currency": currency, "amount": amount}})
            }
            _ => json!({"release_hold": {"account": "a", "hold": hold, "currency": currency}}),
        };
        let outcome = old.call(&call);
        assert_eq!(new.call(&call), outcome);
        outcomes.insert(format!("{outcome:?}"));
        for request in [
            json!({"account": {"account": "a"}}),
            json!({"hold": {"account": "a", "hold": hold}}),
            json!({"holds": {"account": "a"}}),
            json!({"holds": {"account": "a", "after": hold, "limit": amount + 1}}),
        ] {
            assert_eq!(new.query(&request), old.query(&request));
        }
    }
    assert_eq!(outcomes.len(), 6, "{outcomes:?}");
    assert_eq!(new.rows(), old.rows());
    for name in ["marrow-v3", "faulty/marrow-v3-split"] {
        assert_eq!(old.fold(name).unwrap().1, new.1);
    }
}

#[test]
fn a_full_page_before_a_long_memo_fits_the_heap() {
    let mut old = Marrow::new();
    (0..100).for_each(|hold| old.place(hold, "EUR", 1, &"\u{1}".repeat(320)));
    old.place(100, "MRW", 1, &"m".repeat(16384));
    let mut new = old.fold("marrow-v3").unwrap();
    let page = json!({"holds": {"account": "a"}});
    assert_eq!(new.query(&page), old.query(&page));
    let counts = r#"[{"currency":"EUR","count":"100"},{"currency":"MRW","count":"1"}]"#;
    assert_eq!(new.query(&json!({"hold_counts": {"account": "a"}})), counts);
}

#[test]
fn a_panic_in_a_step_gives_its_message_and_line() {
    let mut old = Marrow::new();
    old.place(1, "MRW", 424242, "");
    let failure = old.fold("faulty/marrow-v3-trap-one").err().unwrap().to_string();
    assert!(failure.contains("cannot convert 424242 cents (marrow-v3-faulty/src/lib.rs:"), "{failure}");
}
