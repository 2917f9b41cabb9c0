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
#[should_panic(expected = "known issue: K82")]
fn known_issue_a_member_reads_its_own_account_by_its_new_number() {
    let chain = crate::due::upgraded(&accounts(3, 0), &["marrow-jobs"]);
    let query = |name: &Value| json!({"account": {"account": name}}).to_string();
    let own: Value = serde_json::from_str(&chain.state.query(&query(&json!("a1"))).unwrap()).unwrap();
    assert!(own["number"].is_string());
    assert!(
        chain.state.query_as(Some(member().public()), &query(&own["number"])).is_ok(),
        "known issue: K82"
    );
}
