//! Mistakes in rules that no example shows, in a ledger whose accounts may spend up to a cap.

use borsh::{BorshDeserialize, BorshSerialize, from_slice, to_vec};
use serde_json::{Value, json};
use stepwise_abi::{Block, Imbalance, Signer};
use stepwise_schema::{Description, Expectations, Module, Records, Review, Subject, TRAPPED};
use stepwise_sdk::Stored;

#[derive(BorshSerialize, BorshDeserialize, Stored)]
struct Account {
    cap: u64,
    spent: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    Right,
    MintsInAPaymentToItself,
    TrapsOverTheCap,
    NeverEndsItsJob,
    HasNoSchedule,
    IgnoresHighCaps,
}

impl Module for Rules {
    fn import(&self, records: &mut Records, account: &str, _: &str) -> Result<(), String> {
        records.insert((account.to_owned(), Vec::new()), to_vec(&Account { cap: 50, spent: 0 }).unwrap());
        Ok(())
    }

    fn call(&self, records: &mut Records, _: Block, signer: Signer, call: &str) -> Result<(), String> {
        let call: Value = serde_json::from_str(call).unwrap();
        let (name, call) = call.as_object().unwrap().iter().next().unwrap();
        let place = (call["account"].as_str().unwrap().to_owned(), Vec::new());
        let (mut account, amount) =
            (from_slice::<Account>(&records[&place]).unwrap(), call["amount"].as_u64());
        match (name.as_str(), signer) {
            (_, Signer::Schedule) if *self == Self::HasNoSchedule => return Err("not due".into()),
            ("due", Signer::Schedule) if account.spent == 0 => return Err("not due".into()),
            ("due", Signer::Schedule) => {
                account.spent -= u64::from(*self != Self::NeverEndsItsJob || account.spent > 1)
            }
            ("due", _) | (_, Signer::Schedule) => return Err("unknown call".into()),
            ("set_cap", _) if *self == Self::IgnoresHighCaps && amount > Some(100) => {}
            ("set_cap", _) => account.cap = amount.unwrap(),
            _ if *self == Self::MintsInAPaymentToItself && call["to"] == call["account"] => {
                return Err(Imbalance::Created("MRW").to_string());
            }
            _ => {
                let spent = account.spent.checked_add(amount.unwrap());
                account.spent = spent.filter(|it| *it <= account.cap).ok_or("over the cap")?;
            }
        }
        records.insert(place, to_vec(&account).unwrap());
        Ok(())
    }

    fn query(&self, records: &Records, _: Block, query: &str) -> Result<String, String> {
        let id = serde_json::from_str::<Value>(query).unwrap()["left"].as_str().unwrap().to_owned();
        let Account { cap, spent } = from_slice(&records[&(id, Vec::new())]).unwrap();
        match *self == Self::TrapsOverTheCap && spent > cap {
            true => Err(TRAPPED.into()),
            false => Ok(cap.saturating_sub(spent).to_string()),
        }
    }

    fn convert(&self, _: &Records) -> Result<Records, String> {
        unreachable!("no older layout has examples")
    }
}

const EXAMPLES: &str = r#"rows = ['{"account": "ann"}', '{"account": "bob"}']
    examples.cap.steps = [{ signer = "ann", call = '{"set_cap": {"account": "ann", "amount": 70}}' }]
    examples.spend.steps = [
      { signer = "ann", call = '{"spend": {"account": "ann", "to": "bob", "amount": 9}}' },
      { query = '{"left": "ann"}', answer = "41" }]
    examples.refund.steps = [
      { signer = "bob", call = '{"spend": {"account": "bob", "to": "ann", "amount": 3}}' },
      { signer = "schedule", call = '{"due": {"account": "bob"}}', writes."header[bob].spent" = "2" }]
    "#;

fn described<T: Stored>(name: &str, layout: u16, stated: &str) -> Description {
    let [header, unit] = [T::shape(), <()>::shape()].map(|it| serde_json::from_str::<Value>(&it.0).unwrap());
    let schema = json!({"name": name, "layout": layout, "header": header, "entry": unit,
        "setting": unit, "calls": {"set_cap": "object", "spend": "object"}, "queries": {"left": "string"}});
    Description::new(serde_json::from_value(schema).unwrap(), Expectations::parse(stated).unwrap()).unwrap()
}

fn kinds([old, new]: [&Description; 2], rules: Rules) -> Vec<String> {
    let old = Subject { description: old, module: &Rules::Right };
    let review = Review::of(Some(old), Subject { description: new, module: &rules });
    review.problems().map(|it| it.kind.clone()).collect()
}

fn problems(rules: Rules) -> Vec<String> {
    let kept = EXAMPLES.find("examples.refund").filter(|_| rules == Rules::HasNoSchedule);
    let kept = &EXAMPLES[..kept.unwrap_or(EXAMPLES.len())];
    let stated =
        format!(r#"{kept} changes = {{ from = ["old"], accept = ["fails: not due", "example.refund"] }}"#);
    kinds([&described::<Account>("old", 2, EXAMPLES), &described::<Account>("new", 2, &stated)], rules)
}

#[test]
fn sound_rules_pass_also_if_they_drop_a_schedule() {
    assert_eq!([Rules::Right, Rules::HasNoSchedule].map(problems), [[""; 0]; 2]);
}

#[test]
fn a_call_that_the_host_would_fail_is_found() {
    assert!(problems(Rules::MintsInAPaymentToItself).contains(&"call.spend-unbalanced".into()));
}

#[test]
fn a_query_that_traps_once_a_limit_is_lowered_is_found() {
    assert!(problems(Rules::TrapsOverTheCap).contains(&"query.left-traps".into()));
}

#[test]
fn a_job_that_never_ends_is_found() {
    assert!(problems(Rules::NeverEndsItsJob).contains(&"call.due-endless".into()));
}

/// The problems of rules that add `spent`, and have no earlier example to be held against.
fn problems_as_new(stated: &str, rules: Rules) -> Vec<String> {
    #[derive(BorshSerialize, BorshDeserialize, Stored)]
    struct Old {
        cap: u64,
    }
    kinds([&described::<Old>("old", 1, ""), &described::<Account>("new", 2, stated)], rules)
}

#[test]
fn an_invariant_that_leaves_a_value_open_stands_in_for_no_example() {
    let stated = format!(r#"{EXAMPLES} invariants."header.spent" = "header.spent < 1000""#);
    assert_eq!(problems_as_new(&stated, Rules::Right), ["invariant.header.spent-weak"]);
}

/// A stated limit. Two authors may hand in these rules and examples, and only one has meant them.
#[test]
fn a_new_rule_that_is_wrong_is_found_only_where_an_example_goes() {
    let verdicts =
        |stated: &str| [Rules::Right, Rules::IgnoresHighCaps].map(|it| problems_as_new(stated, it));
    let [right, wrong] = verdicts(EXAMPLES);
    assert_eq!(right, wrong);
    let [right, wrong] = verdicts(&format!(
        r#"{EXAMPLES} examples.high.steps = [
          {{ signer = "ann", call = '{{"set_cap": {{"account": "ann", "amount": 200}}}}' }},
          {{ query = '{{"left": "ann"}}', answer = "200" }}]"#
    ));
    let fails = |kinds: &[String]| kinds.iter().any(|kind| kind.starts_with("example.high"));
    assert!(fails(&wrong) && !fails(&right), "{right:?} {wrong:?}");
}

#[test]
fn an_example_can_start_with_money_in_a_pot() {
    let pot =
        r#"rows = ['{"pot": "dust", "key": "02", "asset": "MRW", "bucket": "available", "amount": "56"}', "#;
    let description = described::<Account>("new", 2, &EXAMPLES.replace("rows = [", pot));
    assert_eq!(kinds([&description; 2], Rules::Right), [""; 0]);
}
