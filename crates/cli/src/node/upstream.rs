//! A follower's upstream node, over HTTP.

use futures::{FutureExt, future::BoxFuture};
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_client::{Client, Error};
use stepwise_node::Upstream;
use stepwise_types::{Transaction, api::MAX_BATCH, governance::Message};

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

    fn submit(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Result<(), SourceError>> {
        async move {
            let mut result = Ok(());
            for batch in transactions.chunks(MAX_BATCH) {
                let verdicts =
                    self.0.submit_all(batch).await.map_err(|error| SourceError(error.to_string()))?;
                let judge = |verdict: Result<_, _>| worth_repeating(verdict.map_err(Error::from));
                result = result.and(verdicts.into_iter().try_for_each(judge));
            }
            result
        }
        .boxed()
    }

    fn govern(&self, message: Message) -> BoxFuture<'_, Result<(), SourceError>> {
        async move { worth_repeating(self.0.govern(&message).await) }.boxed()
    }
}

fn worth_repeating<T>(result: Result<T, Error>) -> Result<(), SourceError> {
    match result {
        Err(error) if error.is_retryable() => Err(SourceError(error.to_string())),
        _ => Ok(()),
    }
}
