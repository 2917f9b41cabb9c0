//! A follower's connection to a node that it reads from.

use super::{Cluster, Endpoint, site::Misinform};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_host::Host;
use stepwise_node::{Node, Reply, Unavailable, Upstream};
use stepwise_types::{Transaction, encode, governance::Message};

struct Direct {
    index: usize,
    endpoint: Endpoint,
    misinform: Option<Misinform>,
    host: Host,
    distance: Duration,
    jitter: Duration,
    fetch_time: Arc<Mutex<Duration>>,
    is_silent: Arc<Mutex<bool>>,
    is_unready: Arc<Mutex<bool>>,
}

impl Cluster {
    /// Connects a follower on `host` to the node on machine `index`.
    pub(super) fn upstream(&self, host: &Host, index: usize) -> Arc<dyn Upstream> {
        let site = &self.sites[index];
        Arc::new(Direct {
            index,
            endpoint: site.endpoint.clone(),
            misinform: site.misinform.clone(),
            host: host.clone(),
            distance: site.settings.distance,
            jitter: site.settings.jitter,
            fetch_time: self.fetch_time.clone(),
            is_silent: if index == 0 { self.is_silent.clone() } else { Arc::default() },
            is_unready: self.is_unready.clone(),
        })
    }
}

impl Direct {
    async fn call<F>(&self, request: impl FnOnce(Node) -> F) -> Result<F::Output, SourceError>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let delay = self.distance + self.jitter * u32::from(self.host.random::<1>()[0]) / 255;
        if !delay.is_zero() {
            self.host.sleep(delay).await;
        }
        if *self.is_silent.lock() {
            self.host.sleep(Duration::from_secs(10)).await;
            return Err(failure("it timed out"));
        }
        self.endpoint.request(request).await.ok_or_else(|| failure("it is off"))
    }
}

fn failure(reason: impl ToString) -> SourceError {
    SourceError(reason.to_string())
}

impl Source for Direct {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        async move {
            if let Request::Piece { .. } = request {
                let time = *self.fetch_time.lock();
                self.host.sleep(time).await;
            }
            let answer = self.call(async move |node| node.answer(request).await).await?;
            match &self.misinform {
                Some(misinform) => Response::decode(&misinform(encode(&answer))).map_err(failure),
                None => Ok(answer),
            }
        }
        .boxed()
    }

    fn name(&self) -> String {
        format!("node {}", self.index)
    }
}

impl Upstream for Direct {
    fn ready(&self) -> BoxFuture<'_, Result<(), SourceError>> {
        async move {
            let condition = self.call(async |node| node.serving().map(drop)).await?;
            if *self.is_unready.lock() { Err(Unavailable::Syncing) } else { condition }.map_err(failure)
        }
        .boxed()
    }

    fn submit(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Result<Vec<Reply>, SourceError>> {
        self.call(async move |node| node.submit(transactions).await.into_iter().map(Reply::from).collect())
            .boxed()
    }

    fn govern(&self, message: Message) -> BoxFuture<'_, Result<(), SourceError>> {
        let verdict = self.call(async move |node| node.govern(message).await);
        async { verdict.await?.map(drop).map_err(failure) }.boxed()
    }
}
