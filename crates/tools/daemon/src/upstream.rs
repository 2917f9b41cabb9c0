//! A follower's upstream node, over HTTP.

use futures::{FutureExt, future::BoxFuture};
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_client::Client;
use stepwise_node::{Reply, Upstream};
use stepwise_types::{
    Height, Transaction,
    api::{Cause, Problem},
    governance::Message,
};

pub struct Http(pub Client);

impl Source for Http {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        self.0.ask(request)
    }

    fn name(&self) -> String {
        self.0.name()
    }
}

impl Upstream for Http {
    fn ready(&self) -> BoxFuture<'_, Result<(), SourceError>> {
        async move { self.0.ready().await.map_err(|error| SourceError(error.to_string())) }.boxed()
    }

    fn ask_tip(&self, hops: u8) -> BoxFuture<'_, Option<Height>> {
        self.0.ask_tip(hops).map(Result::ok).boxed()
    }

    fn submit(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Result<Vec<Reply>, SourceError>> {
        let reply = |verdict: Result<_, Problem>| match verdict {
            Ok(_) => Reply::Taken,
            Err(problem) if problem.is(Cause::Queued) => Reply::Queued,
            Err(problem) if problem.is(Cause::PoolFull) => Reply::Full,
            Err(_) => Reply::Unsure,
        };
        async move {
            let verdicts = self.0.submit_all(&transactions).await;
            Ok(verdicts.map_err(|error| SourceError(error.to_string()))?.into_iter().map(reply).collect())
        }
        .boxed()
    }

    fn govern(&self, message: Message) -> BoxFuture<'_, Result<(), SourceError>> {
        async move {
            match self.0.govern(&message).await {
                Err(error) if error.is_retryable() => Err(SourceError(error.to_string())),
                _ => Ok(()),
            }
        }
        .boxed()
    }
}
