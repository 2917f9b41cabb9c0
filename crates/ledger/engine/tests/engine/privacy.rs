//! A member's query reads nothing of others.

use serde_json::{Value, json};
use stepwise_engine::QueryError;
use stepwise_fixtures::ledger::*;
use stepwise_types::Phase;

#[test]
fn all_through_a_fold_the_owner_gets_the_plain_answer_and_another_member_one_refusal() {
    let mut chain = Chain::on_v2(&accounts(30, 3000));
    chain.prepare("marrow-v3");
    let mut waits = 0;
    while chain.state.system().layout < 3 || chain.phase() != Phase::Finished {
        chain.block(u32::from(waits > 0) * 20, &[]);
        for (name, account) in [("account", "a0"), ("holds", "a0"), ("hold_counts", "a0"), ("account", "a7")]
        {
            let query = json!({name: {"account": account}}).to_string();
            let [plain, own, other] = [None, Some(member().public()), Some(validator(9).public())]
                .map(|only| chain.state.query_as(only, &query));
            assert_eq!(format!("{own:?}"), format!("{plain:?}"));
            assert!(matches!(other, Err(QueryError::Private)), "{other:?}");
            waits += usize::from(matches!(own, Err(QueryError::Converting(_))));
        }
        assert!(waits > 0, "the large account waits at first");
    }
}

#[test]
fn only_its_owner_reads_a_list_of_accounts_or_a_position() {
    let mut chain = Chain::on_v2(&accounts(3, 2));
    for name in ["marrow-v3", "marrow-v4"] {
        chain.prepare(name);
        chain.sweep();
    }
    chain.block(0, &[]);
    for name in ["accounts", "position"] {
        let query = json!({name: {"owner": member().public()}}).to_string();
        assert_eq!(
            chain.state.query_as(Some(member().public()), &query).unwrap(),
            chain.state.query(&query).unwrap()
        );
        assert!(matches!(
            chain.state.query_as(Some(validator(9).public()), &query),
            Err(QueryError::Private)
        ));
    }
}

#[test]
fn a_member_reads_its_own_account_by_its_new_number() {
    let chain = crate::due::upgraded(&accounts(3, 0), &["marrow-jobs"]);
    let query = |name: &Value| json!({"account": {"account": name}}).to_string();
    let own: Value = serde_json::from_str(&chain.state.query(&query(&json!("a1"))).unwrap()).unwrap();
    assert!(own["number"].is_string());
    let (by_number, unused) = (query(&own["number"]), query(&json!("MR00000000000000001")));
    assert_eq!(
        chain.state.query_as(Some(member().public()), &by_number).unwrap(),
        chain.state.query(&by_number).unwrap()
    );
    for (reader, query) in [(validator(9), by_number), (member(), unused)] {
        assert!(matches!(chain.state.query_as(Some(reader.public()), &query), Err(QueryError::Private)));
    }
}

#[test]
fn no_charge_posts_to_a_members_account_but_the_one_that_it_charges() {
    let accounts =
        [accounts(9, 0), vec![("treasury".into(), 0, vec![]), ("small".into(), 7, vec![])]].concat();
    let chain = &mut crate::due::upgraded(&accounts, &[]);
    for currency in ["HRK", "EUR"] {
        let add = json!({"add_currency": {"currency": currency, "decimals": 2, "issuer": member().public()}});
        assert_eq!(chain.decide(stepwise_types::governance::Action::Call(add.to_string())), None);
    }
    chain.block(0, &[json!({"issue": {"currency": "HRK", "to": "a1", "amount": 5000}})]);
    chain.prepare("marrow-jobs");
    chain.sweep();
    let before = chain.history.len();
    while !crate::due::run(chain, 0, 60, &[]).is_empty() {}

    let (state, mut schedules) = (&chain.state, std::collections::BTreeSet::new());
    for (block, receipts, _) in &chain.history[before..] {
        for call in state.calls_of(block.clone(), receipts.clone()).unwrap() {
            let due = &call.call.parse::<Value>().unwrap()["due"];
            schedules.insert(due["schedule"].as_str().unwrap().to_owned());
            for posting in call.at(0, 0, 0).postings.unwrap() {
                let is_members = state.is_member(&state.owner_of(&posting.account).unwrap().unwrap());
                assert_eq!(
                    is_members,
                    due["account"] == posting.account,
                    "{due} posts to {}",
                    posting.account
                );
            }
        }
    }
    assert_eq!(Vec::from_iter(schedules), ["changeover", "dormancy", "fees"]);
    assert!(matches!(state.query_as(Some(member().public()), r#"{"vault": {}}"#), Err(QueryError::Private)));
    let vault = state.query(r#"{"vault": {}}"#).unwrap().parse::<Value>().unwrap()["account"].take();
    assert!(vault.as_str().unwrap().len() > 128, "a member could open it");
}

#[test]
fn no_refusal_shows_which_closed_settings_exist() {
    // With another name for one field, the row of a currency is not known to be public.
    let (open, mut closed) = (code("marrow-v2"), code("marrow-v2").to_vec());
    while let Some(at) = closed.windows(6).position(|it| it == b"supply") {
        closed[at] = b'z';
    }
    for (module, is_open) in [(open, true), (closed, false)] {
        let mut chain = Chain::of_code(&module);
        let add = json!({"add_currency": {"currency": "USD", "decimals": 2, "issuer": member().public()}});
        assert_eq!(chain.decide(stepwise_types::governance::Action::Call(add.to_string())), None);
        for currency in ["USD", "EUR"] {
            let query = json!({"currency": {"currency": currency}}).to_string();
            match chain.state.query_as(Some(member().public()), &query) {
                Err(QueryError::Private) => assert!(!is_open, "{currency}"),
                answer => assert!(answer.is_ok() && is_open, "{currency}: {answer:?}"),
            }
        }
    }
}
