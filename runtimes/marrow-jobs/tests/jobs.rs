//! What the examples in `upgrade.toml` cannot show: converted accounts, many holds, and the order of calls.

use marrow_jobs::{CUT_OFF_MS, Jobs};
use marrow_v4_1::MarrowV4_1;
use serde_json::{Value, json};
use stepwise_sdk::testing::TestLedger;
use stepwise_sdk::{PublicKey, Result, Runtime, Signer};

const KEY: PublicKey = PublicKey([1; 32]);

fn call(ledger: &mut TestLedger<impl Runtime>, call: Value) -> Result<()> {
    ledger.call(Signer::Member(KEY), &call.to_string())
}

fn ask(ledger: &TestLedger<Jobs>, name: &str, account: &str) -> Value {
    serde_json::from_str(&ledger.query(&json!({name: {"account": account}}).to_string()).unwrap()).unwrap()
}

fn pay(from: &str, to: &str, amount: u64, currency: &str) -> Value {
    json!({"transfer": {"from": from, "to": to, "amount": amount, "currency": currency}})
}

/// The ledger at the cut-off. `a` has 60 holds of 10.00 kuna and 100.00 more, and `b` has one hold with the id 7.
fn upgraded(others: &[&str]) -> TestLedger<Jobs> {
    let mut old = TestLedger::<MarrowV4_1>::default();
    for (id, balance) in
        [("a", 9000), ("b", 2000), ("c", 40)].into_iter().chain(others.iter().map(|id| (*id, 0)))
    {
        old.import(id, &json!({"account": id, "owner": KEY, "balance": balance}).to_string()).unwrap();
    }
    for code in ["HRK", "EUR"] {
        let add = json!({"add_currency": {"currency": code, "decimals": 2, "issuer": KEY}});
        old.call(Signer::Operators, &add.to_string()).unwrap();
    }
    call(&mut old, json!({"issue": {"currency": "HRK", "to": "a", "amount": 70_000}})).unwrap();
    for hold in 0..60 {
        call(
            &mut old,
            json!({"place_hold": {"account": "a", "hold": hold, "amount": 1000, "currency": "HRK"}}),
        )
        .unwrap();
    }
    call(&mut old, json!({"place_hold": {"account": "b", "hold": 7, "amount": 0}})).unwrap();
    let mut ledger = old.upgrade().unwrap();
    ledger.set_block(1, CUT_OFF_MS);
    ledger
}

fn finish(ledger: &mut TestLedger<Jobs>) {
    assert!((0..9).any(|_| ledger.run_due().unwrap() == 0), "records stay due");
}

#[test]
fn the_result_is_the_same_whether_payments_or_scheduled_calls_come_first() {
    let capture = json!({"capture": {"account": "a", "hold": 59, "to": "c", "currency": "EUR"}});
    let payments =
        [pay("a", "c", 8000, "MRW"), pay("a", "b", 1327, "EUR"), capture, pay("b", "a", 1998, "MRW")];
    let exports = Vec::from_iter((0..=payments.len()).map(|first| {
        let mut ledger = upgraded(&["treasury"]);
        for part in [&payments[..first], &payments[first..]] {
            part.iter().for_each(|payment| call(&mut ledger, payment.clone()).unwrap());
            finish(&mut ledger);
        }
        let vault: Value = ledger.query(r#"{"vault": {}}"#).unwrap().parse().unwrap();
        assert_eq!(vault["owed"], (9 + 2 + 40).to_string());
        assert_eq!(vault["exchanged"], json!({"kuna": "70000", "euros": (1327 + 60 * 133).to_string()}));
        ledger.export().unwrap()
    }));
    assert!(exports.iter().all(|export| *export == exports[0]));
}

#[test]
fn a_merge_moves_every_hold_but_one_whose_id_is_taken() {
    let mut ledger = upgraded(&["treasury"]);
    call(&mut ledger, json!({"merge": {"account": "a", "into": "b"}})).unwrap();
    finish(&mut ledger);
    let counts = json!([{"currency": "EUR", "count": "59"}, {"currency": "MRW", "count": "1"}]);
    assert_eq!(ask(&ledger, "hold_counts", "b"), counts);
    for hold in [7, 8] {
        call(&mut ledger, json!({"release_hold": {"account": "a", "hold": hold, "currency": "EUR"}}))
            .unwrap();
    }
    assert_eq!(ask(&ledger, "account", "b")["currencies"][0]["available"], (1327 + 2 * 133).to_string());
    let merge = json!({"merge": {"account": "treasury", "into": "b"}});
    assert_eq!(call(&mut ledger, merge), Err("the treasury cannot be merged".into()));
}

#[test]
fn a_new_number_works_like_the_id_unless_two_accounts_have_it() {
    let twins = ["an id with the same first 31 bytes", "an id with the same first 31 bytes too"];
    let mut ledger = upgraded(&twins);
    let [a, b, twin] =
        ["a", "b", twins[0]].map(|id| ask(&ledger, "account", id)["number"].as_str().unwrap().to_owned());
    call(&mut ledger, pay(&a, &b, 5, "MRW")).unwrap();
    assert_eq!(ask(&ledger, "account", &b), ask(&ledger, "account", "b"));
    assert_eq!(ask(&ledger, "account", "b")["balance"], "2003");
    assert_eq!(call(&mut ledger, pay("a", &twin, 1, "MRW")), Err("two accounts have this number".into()));
    assert_eq!(ledger.run_due(), Err("the account `treasury` does not exist".into()));
}

#[test]
fn no_member_can_make_the_treasury_its_own() {
    let mut ledger = upgraded(&[]);
    call(&mut ledger, json!({"open": {"account": "treasury"}})).unwrap();
    finish(&mut ledger);
    assert_eq!(call(&mut ledger, pay("treasury", "a", 1, "MRW")), Err("insufficient funds".into()));
    let pay_out = json!({"pay_out": {"to": "c", "amount": 51}});
    assert_eq!(call(&mut ledger, pay_out.clone()), Err("only the operators can pay out the fees".into()));
    ledger.call(Signer::Operators, &pay_out.to_string()).unwrap();
    assert_eq!(ask(&ledger, "account", "c")["balance"], "51");
}

#[test]
fn a_number_that_is_also_an_id_pays_nobody_and_locks_no_money_in() {
    let number = ask(&upgraded(&[]), "account", "b")["number"].as_str().unwrap().to_owned();
    let mut ledger = upgraded(&[&number]);
    let paid = call(&mut ledger, pay("a", &number, 5, "MRW"));
    assert_eq!(paid, Err("this is one account's number and another's id".into()));
    assert_eq!(call(&mut ledger, pay(&number, "a", 1, "MRW")), Err("insufficient funds".into()));
    call(&mut ledger, pay(&number, "a", 0, "MRW")).unwrap();
}

#[test]
fn a_merged_id_lists_every_hold_however_many_have_moved() {
    let mut ledger = upgraded(&["treasury"]);
    call(&mut ledger, json!({"merge": {"account": "a", "into": "b"}})).unwrap();
    call(&mut ledger, json!({"merge": {"account": "b", "into": "c"}})).unwrap();
    for _ in 0..9 {
        let (mut listed, mut after) = (0, Value::Null);
        while listed == 0 || !after.is_null() {
            let query = json!({"holds": {"account": "a", "after": after, "limit": 8}});
            let page: Value = ledger.query(&query.to_string()).unwrap().parse().unwrap();
            (listed, after) = (listed + page["holds"].as_array().unwrap().len().max(1), page["next"].clone());
        }
        let counts = ask(&ledger, "hold_counts", "a");
        let count = |row: &Value| row["count"].as_str().unwrap().parse::<usize>().unwrap();
        assert_eq!((listed, counts.as_array().unwrap().iter().map(count).sum()), (61, 61));
        ledger.run_due().unwrap();
    }
    assert_eq!(ask(&ledger, "holds", "c")["holds"].as_array().unwrap().len(), 60);
}

#[test]
fn a_merged_payee_exchanges_under_either_id() {
    for to in ["c", "b"] {
        let mut ledger = upgraded(&["treasury"]);
        let mut offer = json!({"account": "a", "hold": 99, "amount": 3, "currency": "EUR", "to": "c", "price": {"amount": 100}});
        call(&mut ledger, json!({"place_hold": offer})).unwrap();
        call(&mut ledger, json!({"merge": {"account": "c", "into": "b"}})).unwrap();
        offer["to"] = to.into();
        call(&mut ledger, json!({"exchange": offer})).unwrap();
        let row = ask(&ledger, "account", "b");
        assert_eq!([&row["balance"], &row["currencies"][0]["available"]], ["1898", "3"]);
    }
}

#[test]
fn euros_are_issued_redeemed_and_paid_as_a_price_beside_kuna() {
    let mut ledger = upgraded(&["treasury"]);
    ledger.set_block(1, CUT_OFF_MS - 1);
    let mut offer = json!({"account": "b", "hold": 1, "amount": 3, "to": "a", "price": {"amount": 753, "currency": "HRK"}});
    call(&mut ledger, json!({"place_hold": offer})).unwrap();
    ledger.set_block(2, CUT_OFF_MS);
    call(&mut ledger, json!({"issue": {"currency": "EUR", "to": "a", "amount": 5}})).unwrap();
    call(&mut ledger, json!({"redeem": {"currency": "EUR", "from": "a", "amount": 32}})).unwrap();
    offer["price"] = json!({"amount": 100, "currency": "EUR"});
    call(&mut ledger, json!({"exchange": offer})).unwrap();
    assert_eq!(ask(&ledger, "account", "a")["currencies"][0]["available"], "1200");
}
