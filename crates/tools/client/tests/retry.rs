//! Retry and failover, against scripted nodes.

use axum::{Router, http::StatusCode, response::IntoResponse};
use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};
use stepwise_client::{Client, Error, Nodes, governance};
use stepwise_types::{
    Hash,
    api::{Cause, Problem},
};
use tokio::net::TcpListener;

const PATIENCE: Duration = Duration::from_secs(60);

type Reply = (u16, String);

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
async fn one_bad_url_stops_no_request() {
    let html = |status| (status, "<html>".to_owned());
    let own = [Cause::WrongHost, Cause::NotFound, Cause::SlowRequest].map(refusal);
    for bad in [html(200), html(400), html(403), html(404)].into_iter().chain(own) {
        let clients = vec![node(vec![bad.clone()]).await.0, node(vec![answer(9)]).await.0];
        assert_eq!(query(clients, PATIENCE).await.unwrap(), 9, "{bad:?}");
    }
}

#[tokio::test]
async fn a_refusal_is_final_once_more_than_a_third_give_it() {
    for (refusers, is_final) in [(1, false), (2, true)] {
        let mut clients = Vec::new();
        for index in 0..3 {
            clients.push(
                node(vec![if index < refusers { refusal(Cause::BadQuery) } else { answer(9) }]).await.0,
            );
        }
        assert_eq!(query(clients, PATIENCE).await.is_err(), is_final);
    }
}

#[tokio::test]
async fn the_deadline_ends_in_a_retryable_error() {
    let (client, _) = node(vec![refusal(Cause::PoolFull)]).await;
    assert!(query(vec![client], Duration::from_millis(200)).await.unwrap_err().is_retryable());
}

#[tokio::test]
async fn a_refused_token_or_host_names_its_node_and_not_the_token() {
    for cause in [Cause::Unauthorized, Cause::WrongHost] {
        let (plain, _) = node(vec![refusal(cause)]).await;
        let client = Client::new(&plain.url().replace("//", "//:secret@")).unwrap();
        let error = client.query("{}", 5).await.unwrap_err();
        let text = error.to_string();
        assert!(error.is(cause) && text.contains(plain.url()) && !text.contains("secret"), "{text}");
    }
}

#[tokio::test]
async fn an_error_names_the_node_without_its_password() {
    for status in [401, 502] {
        let url = node(vec![(status, String::new())]).await.0.url().replace("//", "//bank:secret@");
        let error = Client::new(&url).unwrap().ready().await.unwrap_err().to_string();
        assert!(error.contains("http://bank@127.0.0.1") && !error.contains("secret"), "{error}");
        assert!(!Client::new(&url).unwrap().url().contains("secret"));
        assert!(!Client::new(&url.replace("http", "htp")).unwrap_err().to_string().contains("secret"));
    }
}

#[tokio::test]
async fn an_answer_below_the_minimum_height_is_an_error() {
    let (client, _) = node(vec![answer(4)]).await;
    assert!(matches!(query(vec![client], PATIENCE).await, Err(Error::Unexpected { .. })));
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

async fn nodes_that_show(views: &[Reply]) -> Nodes {
    let mut clients = Vec::new();
    for view in views {
        clients.push(node(vec![view.clone()]).await.0);
    }
    Nodes::new(clients, PATIENCE).unwrap()
}

#[tokio::test]
async fn a_governance_step_passes_over_a_node_that_is_behind_the_last_step() {
    let (client, asked) = node(vec![at(20), at(17), at(20)]).await;
    let nodes = Nodes::new(vec![client], PATIENCE).unwrap();
    for _ in 0..2 {
        assert_eq!(governance::view(&nodes).await.unwrap().height, 20);
    }
    assert_eq!(asked.lock().unwrap().len(), 3);
}

#[tokio::test]
async fn the_view_is_the_furthest_that_has_its_witnesses() {
    for (heights, witnessed) in [(&[17, 20][..], 20), (&[900, 17, 20], 20), (&[1, 20, 20, 900], 20)] {
        let nodes = nodes_that_show(&Vec::from_iter(heights.iter().map(|height| at(*height)))).await;
        assert_eq!(governance::view(&nodes).await.unwrap().height, witnessed);
    }
}

#[tokio::test]
async fn a_view_passes_over_a_node_of_another_chain_unless_that_has_witnesses_too() {
    let (status, body) = at(900);
    let other = (status, body.replacen(&Hash::default().to_string(), &Hash([1; 32]).to_string(), 1));
    let view = governance::view(&nodes_that_show(&[other.clone(), at(20), at(20)]).await).await.unwrap();
    assert_eq!((view.chain_id, view.height), (Hash::default(), 20));
    let error = governance::view(&nodes_that_show(&[other, at(20)]).await).await.unwrap_err();
    assert!(error.to_string().contains("different chains"), "{error}");
}
