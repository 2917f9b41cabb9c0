//! Mistakes that need two features at once, or another set-up than any example has.

use borsh::{BorshDeserialize, BorshSerialize, from_slice, to_vec};
use serde_json::{Value, json};
use stepwise_abi::{Block, Signer};
use stepwise_schema::{Description, Expectations, Module, Records, Review, Subject};
use stepwise_sdk::Stored;

#[derive(Default, BorshSerialize, BorshDeserialize, Stored)]
struct Account {
    /// The key of the first member to sign for it.
    owner: Vec<u8>,
    held: u64,
    held_abroad: u64,
}

#[derive(BorshSerialize, BorshDeserialize, Stored)]
struct Hold {
    amount: u64,
    is_foreign: bool,
    expires: u64,
    /// It equals `expires`, so that no single stored value can be changed.
    shown_expiry: u64,
}

/// Rules in which `expire` fails on the holds that the function picks.
struct Rules(fn(&Hold) -> bool);

impl Module for Rules {
    fn import(&self, records: &mut Records, account: &str, _: &str) -> Result<(), String> {
        records.insert((account.to_owned(), Vec::new()), to_vec(&Account::default()).unwrap());
        Ok(())
    }

    fn call(&self, records: &mut Records, _: Block, signer: Signer, call: &str) -> Result<(), String> {
        let call: Value = serde_json::from_str(call).unwrap();
        let (name, call) = call.as_object().unwrap().iter().next().unwrap();
        let [id, key] = ["account", "hold"].map(|it| call[it].as_str().unwrap().to_owned());
        let (header, entry) = ((id.clone(), Vec::new()), (id, key.into_bytes()));
        let mut account: Account = from_slice(&records[&header]).unwrap();
        match signer {
            Signer::Member(key) if account.owner.is_empty() || account.owner == key => {
                account.owner = key.into()
            }
            _ => return Err("not the owner".into()),
        }
        let expires = call["expires"].as_u64().unwrap_or(0);
        let (hold, sign) =
            match (name.as_str(), records.get(&entry).map(|it| from_slice::<Hold>(it).unwrap())) {
                ("place", None) => {
                    let amount = call["amount"].as_u64().filter(|it| *it < 1 << 40).ok_or("too much")?;
                    (Hold { amount, is_foreign: call["foreign"] == true, expires, shown_expiry: expires }, 1)
                }
                ("date", Some(hold)) => (Hold { expires, shown_expiry: expires, ..hold }, 0),
                ("expire", Some(hold)) if hold.expires > 0 && self.0(&hold) => return Err("mistake".into()),
                ("expire", Some(hold)) if hold.expires > 0 => (hold, -1),
                _ => return Err("no such hold".into()),
            };
        let held = if hold.is_foreign { &mut account.held_abroad } else { &mut account.held };
        *held = held.strict_add_signed(sign * hold.amount as i64);
        records.insert(header, to_vec(&account).unwrap());
        _ = if sign < 0 { records.remove(&entry) } else { records.insert(entry, to_vec(&hold).unwrap()) };
        Ok(())
    }

    fn query(&self, _: &Records, _: Block, _: &str) -> Result<String, String> {
        unreachable!("no example has a query")
    }

    fn convert(&self, _: &Records) -> Result<Records, String> {
        unreachable!("the layout stays")
    }
}

/// Reviews rules with a mistake. Bob's example has a foreign hold, and Ann's has `calls`.
fn problems(calls: &[&str], mistake: fn(&Hold) -> bool) -> Vec<String> {
    let [header, entry, unit] = [Account::shape(), Hold::shape(), <()>::shape()]
        .map(|it| serde_json::from_str::<Value>(&it.0).unwrap());
    let schema = json!({"name": "v1", "layout": 1, "header": header, "entry": entry, "setting": unit, "queries": {},
        "calls": {"place": "object", "place.foreign": "optional bool", "date": "object", "expire": "object"}});
    let steps =
        String::from_iter(calls.iter().map(|call| format!("{{ signer = 'anna', call = '{call}' }},")));
    let stated = format!(
        r#"rows = ['{{"account": "ann"}}', '{{"account": "bob"}}']
        examples.expiry.steps = [{steps}]
        examples.foreign.steps = [
          {{ signer = 'rob', call = '{{"place": {{"account": "bob", "hold": "b", "amount": 4, "foreign": true}}}}' }}]
        [invariants]
        "header.held" = "header.held == entries.sum(|it| if it.is_foreign {{ 0 }} else {{ it.amount }})"
        "header.held_abroad" = "header.held_abroad == entries.sum(|it| if it.is_foreign {{ it.amount }} else {{ 0 }})"
        "entry.expires" = "entry.expires == entry.shown_expiry""#
    );
    let description =
        &Description::new(serde_json::from_value(schema).unwrap(), Expectations::parse(&stated).unwrap())
            .unwrap();
    let old = Subject { description, module: &Rules(|_| false) };
    let review = Review::of(Some(old), Subject { description, module: &Rules(mistake) });
    review.problems().map(|it| it.kind.clone()).collect()
}

const EXPIRE: &str = r#"{"expire": {"account": "ann", "hold": "a"}}"#;

#[test]
fn a_call_is_tried_on_what_other_examples_and_other_numbers_set_up() {
    let dated_later = [
        r#"{"place": {"account": "ann", "hold": "a", "amount": 7}}"#,
        r#"{"date": {"account": "ann", "hold": "a", "expires": 9}}"#,
        EXPIRE,
    ];
    let dated_at_once = [r#"{"place": {"account": "ann", "hold": "a", "amount": 7, "expires": 9}}"#, EXPIRE];
    for calls in [&dated_later[..], &dated_at_once] {
        assert_eq!(problems(calls, |_| false), [""; 0]);
        assert_eq!(problems(calls, |hold| hold.is_foreign), ["fails: mistake"]);
        assert_eq!(problems(calls, |hold| hold.amount > 60_000), ["fails: mistake"]);
    }
}

#[test]
fn a_call_that_fails_only_with_three_features_at_once_is_found() {
    let calls = [r#"{"place": {"account": "ann", "hold": "a", "amount": 7, "expires": 9}}"#, EXPIRE];
    let found = problems(&calls, |hold| hold.is_foreign && hold.amount > 60_000);
    assert_eq!(found, ["fails: mistake"]);
}
