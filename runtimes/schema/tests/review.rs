//! Mistakes that no example shows, in an upgrade that stores a limit of 0 as no limit.

use borsh::{BorshDeserialize, BorshSerialize, from_slice, to_vec};
use serde_json::{Value, json};
use stepwise_abi::{Block, Signer};
use stepwise_schema::{Description, Expectations, Module, Records, Review, Subject};
use stepwise_sdk::{Integer, Stored};

#[derive(BorshSerialize, BorshDeserialize, Stored)]
struct Old {
    balance: Integer,
    tags: Vec<u16>,
    limit: u64,
}

#[derive(BorshSerialize, BorshDeserialize, Stored)]
struct New {
    balance: Integer,
    tags: Vec<u16>,
    limit: Option<u64>,
    is_rich: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Code {
    Running,
    Right,
    MovesTheThreshold,
    DropsRepeatedTags,
    SortsTags,
    StoresZero,
    NeverClears,
}

impl Code {
    fn converted(self, Old { balance, mut tags, limit }: Old) -> Vec<u8> {
        match self {
            Self::DropsRepeatedTags => tags.dedup(),
            Self::SortsTags => tags.sort(),
            _ => {}
        }
        let is_rich = balance.0 >= 1_000_000 + u128::from(self == Self::MovesTheThreshold);
        to_vec(&New { balance, tags, limit: (limit != 0).then_some(limit), is_rich }).unwrap()
    }
}

impl Module for Code {
    fn import(&self, records: &mut Records, account: &str, _: &str) -> Result<(), String> {
        let old = Old { balance: Integer(100), tags: vec![7], limit: 0 };
        let body = if *self == Self::Running { to_vec(&old).unwrap() } else { self.converted(old) };
        records.insert((account.to_owned(), Vec::new()), body);
        Ok(())
    }

    fn call(&self, records: &mut Records, _: Block, _: Signer, call: &str) -> Result<(), String> {
        let limit = serde_json::from_str::<Value>(call).unwrap()["set"]["limit"].as_u64();
        let body = records.values_mut().next().unwrap();
        let new = |limit| to_vec(&New { limit, ..from_slice(body).unwrap() }).unwrap();
        *body = match self {
            Self::Running => to_vec(&Old { limit: limit.unwrap_or(0), ..from_slice(body).unwrap() }).unwrap(),
            Self::NeverClears if limit.is_none() => return Ok(()),
            Self::StoresZero => new(limit),
            _ => new(limit.filter(|limit| *limit != 0)),
        };
        Ok(())
    }

    fn query(&self, _: &Records, _: Block, _: &str) -> Result<String, String> {
        unreachable!("no example has a query")
    }

    fn convert(&self, old: &Records) -> Result<Records, String> {
        Ok(old
            .iter()
            .map(|(place, body)| (place.clone(), self.converted(from_slice(body).unwrap())))
            .collect())
    }
}

fn described<T: Stored>(layout: u16, written: &str) -> Description {
    let [header, unit] = [T::shape(), <()>::shape()].map(|it| serde_json::from_str::<Value>(&it.0).unwrap());
    let schema = json!({"name": format!("v{layout}"), "layout": layout, "header": header, "entry": unit,
        "setting": unit, "calls": {"set": "object", "set.limit": "optional u64"}, "queries": {}});
    let stated = format!(
        r#"rows = ['{{"account": "ann"}}']
        [conversion]
        from_layout = 1
        values."header.limit" = "if old.limit == 0 {{ None }} else {{ Some(old.limit) }}"
        values."header.is_rich" = "old.balance >= 1000000"
        [[examples.set.steps]]
        signer = "ann"
        call = '{{"set": {{"limit": 20}}}}'
        writes."header[ann].limit" = "{written}""#
    );
    Description::new(serde_json::from_value(schema).unwrap(), Expectations::parse(&stated).unwrap()).unwrap()
}

#[test]
fn each_mistake_fails_with_its_field() {
    let (old, new) = (described::<Old>(1, "20"), described::<New>(2, "Some(20)"));
    let kinds = |code: Code| {
        let old = Subject { description: &old, module: &Code::Running };
        let review = Review::of(Some(old), Subject { description: &new, module: &code });
        Vec::from_iter(review.problems().map(|it| it.kind.as_str())).join(", ")
    };
    assert_eq!(kinds(Code::Right), "");
    assert_eq!(kinds(Code::MovesTheThreshold), "header.is_rich");
    assert_eq!([Code::DropsRepeatedTags, Code::SortsTags].map(kinds), ["header.tags", "header.tags[]"]);
    assert_eq!([Code::StoresZero, Code::NeverClears].map(kinds), ["call.set.writes.header.limit"; 2]);
}
