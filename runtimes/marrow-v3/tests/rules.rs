//! What v2.1 and v3 add. `crates/ledger/vm/tests/fold.rs` compares v3 with v2 on random calls.

use marrow_v2::MarrowV2;
use marrow_v2_1::MarrowV2_1;
use marrow_v3::MarrowV3;
use serde_json::json;
use stepwise_sdk::testing::TestLedger;
use stepwise_sdk::{PublicKey, Runtime, Signer};

const KEY: PublicKey = PublicKey([1; 32]);
const OWNER: Signer = Signer::Member(KEY);
const COUNTS: &str = r#"{"hold_counts":{"account":"a"}}"#;

fn ledger<R: Runtime>() -> TestLedger<R> {
    let mut ledger = TestLedger::default();
    for row in [
        json!({"account": "a", "owner": KEY, "balance": 10}),
        json!({"account": "a", "hold": 1, "amount": 5}),
        json!({"account": "a", "hold": 2, "amount": 0}),
        json!({"account": "b", "owner": KEY, "balance": 0}),
    ] {
        ledger.import(row["account"].as_str().unwrap(), &row.to_string()).unwrap();
    }
    ledger
}

fn batch(amounts: &[u64]) -> String {
    let transfers = amounts.iter().map(|amount| json!({"from": "a", "to": "b", "amount": amount}));
    json!({"batch": {"transfers": transfers.collect::<Vec<_>>()}}).to_string()
}

fn check_batches(mut ledger: TestLedger<impl Runtime>) {
    let before = ledger.export();
    assert_eq!(ledger.call(OWNER, &batch(&[6, 5])), Err("insufficient funds".into()));
    for amounts in [&[][..], &[0; 17]] {
        assert_eq!(ledger.call(OWNER, &batch(amounts)), Err("a batch has 1 to 16 transfers".into()));
    }
    assert_eq!(ledger.export(), before);
    ledger.call(OWNER, &batch(&[6, 4])).unwrap();
    assert!(ledger.query(r#"{"account":{"account":"b"}}"#).unwrap().contains(r#""balance":"10""#));
}

#[test]
fn a_batch_runs_whole_or_not_at_all_from_v2_1_on() {
    let mut v2 = ledger::<MarrowV2>();
    assert!(v2.call(OWNER, &batch(&[1])).unwrap_err().as_str().contains("unknown name `batch`"));
    check_batches(v2.switch::<MarrowV2_1>());
    check_batches(v2.fold::<MarrowV3>().unwrap());
}

#[test]
fn counts_follow_the_holds_whether_folded_or_imported() {
    for mut ledger in [ledger::<MarrowV2>().fold().unwrap(), ledger::<MarrowV3>()] {
        assert_eq!(ledger.query(COUNTS).unwrap(), r#"[{"currency":"MRW","count":"2"}]"#);
        for hold in [1, 2] {
            ledger.call(OWNER, &json!({"release_hold": {"account": "a", "hold": hold}}).to_string()).unwrap();
        }
        assert_eq!(ledger.query(COUNTS).unwrap(), "[]");
    }
}
