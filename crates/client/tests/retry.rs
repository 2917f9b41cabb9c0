//! Retry and failover, against scripted nodes.

use axum::{Router, http::StatusCode, response::IntoResponse};
use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};
use stepwise_client::{Client, Error, Nodes, governance};
use stepwise_types::{
    Hash, Nonce, Outcome, SecretKey, Transaction,
    api::{Accepted, BlockResults, Cause, Fate, Problem, TransactionStatus},
    governance::Action,
};
use tokio::net::TcpListener;

const PATIENCE: Duration = Duration::from_secs(60);

type Reply = (u16, String);

const READY: Reply = (200, String::new());

/// A node that gives these replies in turn, then the last for ever. It records when it was asked.
async fn node(replies: Vec<Reply>) -> (Client, Arc<Mutex<Vec<Instant>>>) {
    let asked = Arc::new(Mutex::new(Vec::new()));
    let record = asked.clone();
    let handler = move || {
        let mut record = record.lock().unwrap();
        let (status, body) = replies[record.len().min(replies.len() - 1)].clone();
        record.push(Instant::now());
        async move { (StatusCode::from_u16(status).unwrap(), body).into_response() }
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(axum::serve(listener, Router::new().fallback(handler)).into_future());
    (client, asked)
}

fn refusal(cause: Cause) -> Reply {
    let problem = Problem::new(cause, "scripted");
    (problem.status, serde_json::to_string(&problem).unwrap())
}

fn answer(height: u64) -> Reply {
    (200, format!(r#"{{"height": {height}, "result": null}}"#))
}

async fn query(clients: Vec<Client>, patience: Duration) -> Result<u64, Error> {
    let nodes = Nodes::new(clients, patience)?;
    Ok(nodes.retry(|client| async move { client.query("{}", 5).await }).await?.height)
}

#[tokio::test]
async fn a_node_is_not_asked_again_before_its_retry_after() {
    let (client, asked) = node(vec![refusal(Cause::Syncing), answer(7)]).await;
    assert_eq!(query(vec![client], PATIENCE).await.unwrap(), 7);
    let asked = asked.lock().unwrap();
    assert!(asked[1] - asked[0] >= Duration::from_secs(1));
}

#[tokio::test]
async fn a_request_passes_over_silent_halted_and_proxied_nodes() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let frozen = Client::new(&silent.local_addr().unwrap().to_string()).unwrap();
    let clients = vec![
        frozen.with_timeout(Duration::from_millis(50)),
        node(vec![refusal(Cause::Halted)]).await.0,
        node(vec![(502, "<html>Bad Gateway</html>".into())]).await.0,
        node(vec![answer(9)]).await.0,
    ];
    assert_eq!(query(clients, PATIENCE).await.unwrap(), 9);
}

#[tokio::test]
async fn a_final_refusal_is_not_repeated() {
    let (first, _) = node(vec![refusal(Cause::BadQuery)]).await;
    let (second, asked) = node(vec![answer(9)]).await;
    assert!(query(vec![first, second], PATIENCE).await.unwrap_err().is(Cause::BadQuery));
    assert!(asked.lock().unwrap().is_empty());
}

#[tokio::test]
async fn the_deadline_ends_in_a_retryable_error() {
    let (client, _) = node(vec![refusal(Cause::PoolFull)]).await;
    assert!(query(vec![client], Duration::from_millis(200)).await.unwrap_err().is_retryable());
}

#[tokio::test]
async fn an_error_names_the_node_without_its_password() {
    for status in [401, 502] {
        let url = node(vec![(status, String::new())]).await.0.url().replace("//", "//bank:secret@");
        let error = Client::new(&url).unwrap().ready().await.unwrap_err().to_string();
        assert!(error.contains("http://bank@127.0.0.1") && !error.contains("secret"), "{error}");
    }
}

#[tokio::test]
async fn an_answer_below_the_minimum_height_is_an_error() {
    let (client, _) = node(vec![answer(4)]).await;
    assert!(matches!(query(vec![client], PATIENCE).await, Err(Error::Unexpected { .. })));
}

/// It expires at height 3.
fn payment() -> Transaction {
    Transaction::sign(&Hash::default(), &SecretKey::from_seed([1; 32]), 3, Nonce::default(), "{}".into())
}

fn json(body: impl serde::Serialize) -> Reply {
    (200, serde_json::to_string(&body).unwrap())
}

fn taken() -> Reply {
    json(Accepted { id: payment().id(&Hash::default()) })
}

fn ran() -> TransactionStatus {
    TransactionStatus::ran(payment().id(&Hash::default()), 2, Outcome::Succeeded)
}

fn unknown() -> Reply {
    json(TransactionStatus::not_run(ran().id, Fate::Unknown))
}

fn block(results: &[TransactionStatus]) -> Reply {
    json(BlockResults { height: 2, results: results.to_vec() })
}

async fn finalize(replies: Vec<Reply>) -> Result<Fate, Error> {
    let nodes = Nodes::new(vec![node(replies).await.0], PATIENCE)?;
    Ok(nodes.finalize(&Hash::default(), &payment()).await?.status)
}

#[tokio::test]
async fn a_refusal_after_a_lost_answer_does_not_hide_that_the_transaction_ran() {
    let in_other_words = r#"{"type": "about:blank", "title": "Oops", "status": 500, "detail": ""}"#;
    for lost in [(504, ""), (500, "<html>"), (500, in_other_words)] {
        let replies = vec![READY, (lost.0, lost.1.into()), READY, refusal(Cause::NotMember), json(ran())];
        assert_eq!(finalize(replies).await.unwrap(), Fate::Succeeded, "{lost:?}");
    }
}

#[tokio::test]
async fn a_refusal_is_final_if_no_node_can_have_taken_the_transaction() {
    let clients =
        vec![node(vec![refusal(Cause::Syncing)]).await.0, node(vec![READY, refusal(Cause::BadCall)]).await.0];
    let result = Nodes::new(clients, PATIENCE).unwrap().finalize(&Hash::default(), &payment()).await;
    assert!(result.unwrap_err().is(Cause::BadCall));
}

#[tokio::test]
async fn no_error_is_final_once_a_node_may_have_taken_the_transaction() {
    let scripts = [
        vec![READY, (202, "cut sho".into())],
        vec![READY, taken(), refusal(Cause::Malformed)],
        vec![READY, taken(), unknown(), refusal(Cause::NotFound)],
    ];
    for replies in scripts {
        assert!(finalize(replies.clone()).await.unwrap_err().is_retryable(), "{replies:?}");
    }
}

#[tokio::test]
async fn the_blocks_decide_once_it_is_too_late_to_send() {
    let search = |blocks: &[Reply]| finalize([&[READY, refusal(Cause::Expired), unknown()], blocks].concat());
    assert_eq!(search(&[block(&[]), block(&[]), block(&[ran()])]).await.unwrap(), Fate::Succeeded);
    assert_eq!(search(&[refusal(Cause::Pruned), block(&[ran()])]).await.unwrap(), Fate::Succeeded);
    assert_eq!(search(&[block(&[])]).await.unwrap(), Fate::Expired);
    assert!(search(&[refusal(Cause::Pruned), block(&[])]).await.unwrap_err().is_retryable());
}

#[tokio::test]
async fn a_sender_that_does_not_wait_is_not_misled_by_a_later_refusal() {
    let replies = vec![READY, (504, String::new()), READY, refusal(Cause::NotMember), json(ran())];
    let nodes = Nodes::new(vec![node(replies).await.0], PATIENCE).unwrap();
    assert_eq!(nodes.submit(&Hash::default(), &payment()).await.unwrap(), ran());
}

/// Governance at a height, with nothing open.
fn at(height: u64) -> Reply {
    let migration = serde_json::json!({"phase": "none", "total": 0, "swept": 0, "on_access": 0, "deleted": 0, "parked": 0, "remaining": 0});
    let chain = serde_json::json!({
        "chain_id": Hash::default(), "height": height, "code_hash": Hash::default(), "layout": 1,
        "block_weight": 1, "notice_blocks": 5, "sequence": 0, "operators": [], "threshold": 3,
        "motions": [], "migration": migration, "decisions": [],
    });
    (200, chain.to_string())
}

#[tokio::test]
async fn a_governance_step_passes_over_a_node_that_is_behind_the_last_step() {
    let (client, asked) = node(vec![at(20), at(17), at(20)]).await;
    let nodes = Nodes::new(vec![client], PATIENCE).unwrap();
    for expected in [1, 3] {
        let failure = governance::await_ready(&nodes, Hash::default()).await.unwrap_err();
        assert_eq!(
            (failure.to_string(), asked.lock().unwrap().len()),
            ("no upgrade is pending".to_owned(), expected)
        );
    }
}

#[tokio::test]
async fn a_motion_is_drafted_from_the_node_that_is_furthest() {
    let (behind, asked) = node(vec![at(17)]).await;
    let (ahead, _) = node(vec![at(20), refusal(Cause::Malformed)]).await;
    let nodes = Nodes::new(vec![behind, ahead], PATIENCE).unwrap();
    let failure = governance::decide(&nodes, Action::Pause, &[]).await.unwrap_err();
    assert!(failure.to_string().contains("scripted"), "{failure}");
    assert_eq!(asked.lock().unwrap().len(), 2);
}
