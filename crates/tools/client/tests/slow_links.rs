//! Answers that arrive slowly.

use std::time::Duration;
use stepwise_client::{Client, Error, Nodes};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    time::sleep,
};

const PATIENCE: Duration = Duration::from_secs(2);

/// A node whose answer, of this height, takes so many seconds with so many bytes in each tenth of one.
async fn node(height: u64, seconds: usize, bytes: usize) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            tokio::spawn(async move {
                stream.set_nodelay(true)?;
                let (_, body) =
                    (stream.read(&mut [0; 4096]).await?, format!(r#"{{"height": {height}, "result": 0}}"#));
                let length = seconds * 10 * bytes + body.len();
                let head =
                    format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n");
                stream.write_all(head.as_bytes()).await?;
                for _ in 0..seconds * 10 {
                    sleep(Duration::from_millis(100)).await;
                    stream.write_all(&vec![b' '; bytes]).await?;
                }
                stream.write_all(body.as_bytes()).await?;
                stream.read_to_end(&mut Vec::new()).await
            });
        }
    });
    client.with_timeout(PATIENCE)
}

async fn first_answer(clients: Vec<Client>, patience: Duration) -> Result<u64, Error> {
    let nodes = Nodes::new(clients, patience)?;
    Ok(nodes.retry(|client| async move { client.query("{}", 0).await }).await?.height)
}

#[tokio::test]
async fn an_answer_that_keeps_arriving_outlasts_every_limit() {
    assert_eq!(first_answer(vec![node(7, 4, 2000).await], PATIENCE).await.unwrap(), 7);
    let nodes = Nodes::new(vec![node(7, 4, 2000).await, node(7, 5, 2000).await], PATIENCE).unwrap();
    assert_eq!(nodes.query("{}", 0).await.unwrap().height, 7);
}

#[tokio::test]
async fn a_few_bytes_now_and_then_count_as_silence() {
    assert!(node(7, 30, 1).await.query("{}", 0).await.is_err());
    assert!(first_answer(vec![node(7, 30, 1).await], PATIENCE).await.is_err());
}

#[tokio::test]
async fn one_slow_node_of_several_holds_up_neither_an_answer_nor_the_deadline() {
    assert_eq!(
        first_answer(vec![node(7, 30, 2000).await, node(9, 0, 0).await], 10 * PATIENCE).await.unwrap(),
        9
    );
    let nodes = Nodes::new(vec![node(9, 30, 2000).await, node(9, 0, 0).await], PATIENCE).unwrap();
    assert!(nodes.query("{}", 0).await.is_err());
}
