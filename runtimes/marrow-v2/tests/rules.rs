//! Marrow's rules. Whatever v1 can do is run under both versions, which must not differ by a byte.

use marrow_v1::MarrowV1;
use marrow_v2::MarrowV2;
use serde_json::{Value, json};
use stepwise_sdk::testing::TestLedger;
use stepwise_sdk::{PublicKey, Result, Signer};

const ANN_KEY: PublicKey = PublicKey([1; 32]);
const BOB_KEY: PublicKey = PublicKey([2; 32]);
const ANN: Signer = Signer::Member(ANN_KEY);
const BOB: Signer = Signer::Member(BOB_KEY);
const MAX: u128 = i64::MAX as u128;

/// One ledger that stays on v1, and one that was upgraded at the start.
struct Both(TestLedger<MarrowV1>, TestLedger<MarrowV2>);

impl Both {
    fn new(rows: &[Value]) -> Self {
        let mut old = TestLedger::default();
        for row in rows {
            old.import(row["account"].as_str().unwrap(), &row.to_string()).unwrap();
        }
        let new = old.upgrade().unwrap();
        Self(old, new)
    }

    fn small() -> Self {
        Self::new(&[
            json!({"account": "ann", "owner": ANN_KEY, "balance": 100}),
            json!({"account": "ann", "hold": 7, "amount": "30", "memo": "rent"}),
            json!({"account": "bob", "owner": BOB_KEY, "balance": "0"}),
        ])
    }

    #[track_caller]
    fn call(&mut self, signer: Signer, call: Value) -> Result<()> {
        let result = self.0.call(signer, &call.to_string());
        assert_eq!(self.1.call(signer, &call.to_string()), result);
        assert_eq!(self.1.export(), self.0.export());
        assert_eq!(self.1.export(), self.0.upgrade::<MarrowV2>().unwrap().export());
        assert_eq!(
            self.1.revert::<MarrowV1>().unwrap().into_bodies(),
            self.0.switch::<MarrowV1>().into_bodies()
        );
        result
    }

    #[track_caller]
    fn query(&self, request: Value) -> Value {
        assert_eq!(self.1.query(&request.to_string()), self.0.query(&request.to_string()));
        ask(&self.1, request)
    }

    fn balance(&self, account: &str) -> u128 {
        self.query(json!({"account": {"account": account}}))["balance"].as_str().unwrap().parse().unwrap()
    }
}

fn ask(ledger: &TestLedger<MarrowV2>, request: Value) -> Value {
    serde_json::from_str(&ledger.query(&request.to_string()).unwrap()).unwrap()
}

fn transfer(from: &str, to: &str, amount: u128) -> Value {
    json!({"transfer": {"from": from, "to": to, "amount": amount.to_string()}})
}

fn place(account: &str, hold: u128, amount: u128, memo: &str) -> Value {
    json!({"place_hold": {"account": account, "hold": hold.to_string(), "amount": amount.to_string(), "memo": memo}})
}

fn release(account: &str, hold: u128) -> Value {
    json!({"release_hold": {"account": account, "hold": hold.to_string()}})
}

fn add(currency: &str) -> Value {
    json!({"add_currency": {"currency": currency, "decimals": 8, "issuer": BOB_KEY}})
}

fn issue(currency: &str, to: &str, amount: u128) -> Value {
    json!({"issue": {"currency": currency, "to": to, "amount": amount.to_string()}})
}

fn in_currency(mut call: Value, currency: &str) -> Value {
    call.as_object_mut().unwrap().values_mut().for_each(|fields| fields["currency"] = currency.into());
    call
}

fn send(ledger: &mut TestLedger<MarrowV2>, signer: Signer, call: Value) -> Result<()> {
    ledger.call(signer, &call.to_string())
}

#[track_caller]
fn assert_fails(result: Result<()>, reason: &str) {
    let error = result.expect_err(reason);
    assert!(error.as_str().contains(reason), "expected `{reason}`, got `{error}`");
}

#[test]
fn money_moves_and_is_held() {
    let mut ledger = Both::small();
    ledger.call(BOB, json!({"open": {"account": "new"}})).unwrap();
    ledger.call(ANN, transfer("ann", "new", 60)).unwrap();
    ledger.call(BOB, place("new", 0, 25, "é")).unwrap();
    ledger.call(ANN, release("ann", 7)).unwrap();
    ledger.call(ANN, transfer("ann", "ann", 70)).unwrap();
    ledger.call(BOB, transfer("bob", "ann", 0)).unwrap();
    assert_eq!(["ann", "bob"].map(|id| ledger.balance(id)), [70, 0]);
    assert_eq!(
        ledger.query(json!({"account": {"account": "new"}})),
        json!({"account": "new", "owner": BOB_KEY, "balance": "35"})
    );
    let hold = ledger.query(json!({"hold": {"account": "new", "hold": "0"}}));
    assert_eq!(hold, json!({"account": "new", "hold": "0", "amount": "25", "memo": "é"}));
    assert_eq!(ledger.query(json!({"hold": {"account": "ann", "hold": "7"}})), Value::Null);
    assert_eq!(ledger.query(json!({"account": {"account": "Ann"}})), Value::Null);
}

#[test]
fn each_failure_says_why_and_changes_nothing() {
    let mut ledger = Both::small();
    let before = ledger.0.export();
    let open = |id: &str| json!({"open": {"account": id}});
    for (signer, call, reason) in [
        (ANN, transfer("ann", "bob", 101), "insufficient funds"),
        (ANN, transfer("ann", "ann", 101), "insufficient funds"),
        (ANN, place("ann", 8, 101, ""), "insufficient funds"),
        (BOB, transfer("ann", "bob", 1), "does not own"),
        (Signer::Operators, transfer("ann", "bob", 1), "does not own"),
        (BOB, place("ann", 8, 1, ""), "does not own"),
        (BOB, release("ann", 7), "does not own"),
        (ANN, transfer("nobody", "bob", 1), "the account does not exist"),
        (ANN, transfer("ann", "nobody", 1), "the receiving account does not exist"),
        (ANN, release("ann", 8), "the hold does not exist"),
        (ANN, place("ann", 7, 1, ""), "the hold id is in use"),
        (BOB, open("ann"), "the account id is in use"),
        (Signer::Operators, open("new"), "only a member"),
        (ANN, open(""), "1 to 128 bytes"),
        (ANN, open(&"é".repeat(65)), "1 to 128 bytes"),
        (ANN, transfer("ann", "bob", MAX + 1), "at most 9223372036854775807"),
        (ANN, place("ann", 8, MAX + 1, ""), "at most 9223372036854775807"),
        (ANN, place("ann", MAX + 1, 1, ""), "at most 9223372036854775807"),
        (ANN, place("ann", 8, 1, &"m".repeat(16385)), "at most 16384 bytes"),
    ] {
        assert_fails(ledger.call(signer, call), reason);
    }
    assert_eq!(ledger.0.export(), before);
    ledger.call(ANN, open(&"é".repeat(64))).unwrap();
    ledger.call(ANN, place("ann", MAX, 1, &"m".repeat(16384))).unwrap();
}

#[test]
fn the_largest_amounts_add_up_and_stay_reachable() {
    let mut rows =
        ["a", "b"].map(|id| json!({"account": id, "owner": ANN_KEY, "balance": i64::MAX})).to_vec();
    rows.extend((0..3).map(|hold| json!({"account": "b", "hold": hold, "amount": i64::MAX})));
    let mut ledger = Both::new(&rows);
    ledger.call(ANN, transfer("a", "b", MAX)).unwrap();
    (0..3).for_each(|hold| ledger.call(ANN, release("b", hold)).unwrap());
    assert_eq!(ledger.balance("b"), 5 * MAX);
    (0..5).for_each(|_| ledger.call(ANN, transfer("b", "a", MAX)).unwrap());
    assert_eq!((ledger.balance("a"), ledger.balance("b")), (5 * MAX, 0));
}

#[test]
fn bad_rows_are_refused() {
    let mut ledger = Both::small().0;
    for (row, reason) in [
        (json!({"account": "ann", "owner": ANN_KEY, "balance": 1}), "duplicate account"),
        (json!({"account": "new", "hold": 1, "amount": 1}), "account does not exist"),
        (json!({"account": "new", "owner": ANN_KEY}), "a row has either"),
        (json!({"account": "new", "owner": ANN_KEY, "balance": 1, "hold": 1}), "a row has either"),
        (json!({"account": "new", "owner": ANN_KEY, "balance": 1u64 << 63}), "at most 9223372036854775807"),
        (json!({"account": "ann", "hold": 1, "amount": 1u64 << 63}), "at most 9223372036854775807"),
        (json!({"account": "new", "owner": ANN_KEY, "balance": -1}), "`balance`: expected a whole number"),
        (json!({"account": "new", "owner": "12", "balance": 1}), "64 hex digits"),
        (json!({"account": "", "owner": ANN_KEY, "balance": 1}), "1 to 128 bytes"),
        (json!({"account": "ann", "hold": 1, "amount": 0, "currency": "USD"}), "unknown field `currency`"),
    ] {
        assert_fails(ledger.import(row["account"].as_str().unwrap(), &row.to_string()), reason);
    }
}

#[test]
fn holds_are_listed_in_pages_by_id() {
    let mut ledger = Both::small();
    for (hold, memo_bytes) in [(MAX, 0), (256, 16384), (0, 0), (255, 16384), (257, 0)] {
        ledger.call(ANN, place("ann", hold, 1, &"m".repeat(memo_bytes))).unwrap();
    }
    let page = |fields: Value| {
        let page = ledger.query(json!({"holds": fields}));
        json!([
            page["holds"].as_array().unwrap().iter().map(|row| &row["hold"]).collect::<Vec<_>>(),
            page["next"]
        ])
    };
    assert_eq!(page(json!({"account": "ann", "limit": 1})), json!([["0"], "0"]));
    assert_eq!(page(json!({"account": "ann", "after": "0"})), json!([["7", "255", "256"], "256"]));
    assert_eq!(
        page(json!({"account": "ann", "after": "256", "limit": 2})),
        json!([["257", MAX.to_string()], null])
    );
    assert_eq!(page(json!({"account": "bob"})), json!([[], null]));
    assert_eq!(ledger.query(json!({"holds": {"account": "nobody"}})), Value::Null);
    assert!(ledger.0.query(r#"{"holds":{"account":"ann","limit":101}}"#).is_err());
}

#[test]
fn v1_refuses_a_call_that_names_a_currency() {
    let mut ledger = Both::small().0;
    for call in [transfer("ann", "bob", 1), place("ann", 8, 1, ""), release("ann", 7)] {
        assert_fails(ledger.call(ANN, &in_currency(call, "USD").to_string()), "`currency`: unknown field");
    }
}

#[test]
fn only_operators_add_and_only_the_issuer_issues() {
    let ledger = &mut Both::small().1;
    assert_fails(send(ledger, BOB, add("USD")), "only the operators");
    assert_fails(send(ledger, BOB, issue("USD", "ann", 1)), "the currency does not exist");
    assert_fails(
        send(ledger, ANN, in_currency(transfer("ann", "bob", 0), "USD")),
        "the currency does not exist",
    );
    send(ledger, Signer::Operators, add("USD")).unwrap();
    for (code, reason) in
        [("USD", "in use"), ("MRW", "in use"), ("usd", "capital"), ("US", "3 to 8"), ("ABCDEFGHI", "3 to 8")]
    {
        assert_fails(send(ledger, Signer::Operators, add(code)), reason);
    }
    let too_fine = json!({"add_currency": {"currency": "FINE", "decimals": 19, "issuer": BOB_KEY}});
    assert_fails(send(ledger, Signer::Operators, too_fine), "at most 18 decimals");
    assert_fails(send(ledger, ANN, issue("USD", "ann", 1)), "not the currency's issuer");
    assert_fails(send(ledger, BOB, issue("MRW", "ann", 1)), "cannot be issued");
    assert_fails(send(ledger, BOB, issue("USD", "nobody", 1)), "does not exist");

    send(ledger, BOB, issue("USD", "ann", u128::MAX - 1)).unwrap();
    send(ledger, BOB, issue("USD", "bob", 1)).unwrap();
    assert_fails(send(ledger, BOB, issue("USD", "bob", 1)), "at most 2^128-1");
    send(ledger, ANN, in_currency(transfer("ann", "bob", u128::MAX - 1), "USD")).unwrap();
    let bob = ask(ledger, json!({"account": {"account": "bob"}}));
    assert_eq!(bob["currencies"][0]["available"], u128::MAX.to_string());
}

#[test]
fn an_old_client_never_takes_another_currency_for_the_original() {
    let ledger = &mut Both::small().1;
    send(ledger, Signer::Operators, add("USD")).unwrap();
    send(ledger, BOB, issue("USD", "ann", 5000)).unwrap();
    send(ledger, ANN, in_currency(place("ann", 8, 2000, "trip"), "USD")).unwrap();
    assert_fails(send(ledger, ANN, transfer("ann", "bob", 101)), "insufficient funds");
    assert_fails(send(ledger, ANN, place("ann", 8, 1, "")), "in use");
    assert_fails(send(ledger, ANN, release("ann", 8)), "another currency");
    assert_fails(send(ledger, ANN, in_currency(release("ann", 7), "USD")), "another currency");

    let rows: Vec<Value> =
        ledger.export().unwrap().iter().map(|row| serde_json::from_str(row).unwrap()).collect();
    let expected = [
        json!({"currency": "USD", "decimals": 8, "issuer": BOB_KEY, "supply": "5000"}),
        json!({"account": "ann", "owner": ANN_KEY, "balance": "100",
            "currencies": [{"currency": "USD", "available": "3000", "held": "2000"}]}),
        json!({"account": "ann", "hold": "7", "amount": "30", "memo": "rent"}),
        json!({"account": "ann", "hold": "8", "amount": "0", "memo": "trip", "currency": "USD", "units": "2000"}),
        json!({"account": "bob", "owner": BOB_KEY, "balance": "0"}),
    ];
    assert_eq!(rows, expected);
    assert_eq!(ask(ledger, json!({"currency": {"currency": "USD"}})), expected[0]);
    assert_eq!(ask(ledger, json!({"hold": {"account": "ann", "hold": "8"}})), expected[3]);
    assert_eq!(ask(ledger, json!({"currency": {"currency": "MRW"}}))["decimals"], 2);

    send(ledger, ANN, in_currency(release("ann", 8), "USD")).unwrap();
    send(ledger, ANN, in_currency(release("ann", 7), "MRW")).unwrap();
    let ann = ask(ledger, json!({"account": {"account": "ann"}}));
    assert_eq!(json!([ann["balance"], ann["currencies"][0]["available"]]), json!(["130", "5000"]));
}

#[test]
fn an_account_full_of_currencies_still_receives_the_original_and_can_make_room() {
    let ledger = &mut Both::small().1;
    for index in 0..33 {
        let code = format!("COIN{index:04}");
        send(ledger, Signer::Operators, add(&code)).unwrap();
        send(ledger, BOB, issue(&code, if index < 32 { "bob" } else { "ann" }, 1)).unwrap();
    }
    let one_more = in_currency(transfer("ann", "bob", 1), "COIN0032");
    assert_fails(send(ledger, ANN, one_more.clone()), "at most 32 currencies");
    send(ledger, ANN, transfer("ann", "bob", 1)).unwrap();
    send(ledger, BOB, in_currency(place("bob", 1, 1, ""), "COIN0005")).unwrap();
    send(ledger, BOB, in_currency(release("bob", 1), "COIN0005")).unwrap();
    send(ledger, BOB, in_currency(transfer("bob", "ann", 1), "COIN0005")).unwrap();
    send(ledger, ANN, one_more).unwrap();
}

#[test]
fn the_whole_supply_can_be_held_and_moved_and_more_is_insufficient_funds() {
    let ledger = &mut Both::small().1;
    send(ledger, Signer::Operators, add("USD")).unwrap();
    send(ledger, BOB, issue("USD", "ann", u128::MAX)).unwrap();
    let mut dollars = |call| send(ledger, ANN, in_currency(call, "USD"));
    dollars(place("ann", 1, 1, "")).unwrap();
    assert_fails(dollars(place("ann", 2, u128::MAX, "")), "insufficient funds");
    assert_fails(dollars(transfer("ann", "bob", u128::MAX)), "insufficient funds");
    dollars(place("ann", 2, u128::MAX - 1, "")).unwrap();
    [release("ann", 1), release("ann", 2), transfer("ann", "bob", u128::MAX)]
        .into_iter()
        .try_for_each(dollars)
        .unwrap();
}
