//! A follower's upstream node, over HTTP.

use futures::{FutureExt, future::BoxFuture};
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_client::{Certificates, Client};
use stepwise_node::{Reply, Upstream};
use stepwise_types::{
    Height, Transaction,
    api::{Cause, Problem},
    governance::Message,
};

/// A node that is up to date may have run this many blocks that have no seal of their own.
const UNSEALED_BLOCKS: Height = 3;

pub struct Http(Client);

impl Http {
    pub fn new(url: &str, certificates: &Certificates) -> anyhow::Result<Self> {
        Ok(Self(Client::with_certificates(url, certificates)?))
    }

    /// Behind a balancer, the node that is found ready need not be the one whose tip comes next. So the tip must reach
    /// the height in an answer that only a node which is up to date gives.
    async fn fresh_tip(&self) -> Result<Response, SourceError> {
        let served = self.0.governance().await.map_err(|error| SourceError(error.to_string()))?.height;
        match self.0.ask(Request::Tip).await? {
            Response::Tip(tip)
                if tip.as_ref().map_or(0, |it| it.header.height) < served.saturating_sub(UNSEALED_BLOCKS) =>
            {
                Err(SourceError(format!("its tip is far below height {served}, which it serves")))
            }
            answer => Ok(answer),
        }
    }

    /// Halves the requests until a proxy lets them through.
    async fn submit_in_parts(&self, transactions: &[Transaction]) -> Result<Vec<Reply>, SourceError> {
        let reply = |verdict: Result<_, Problem>| match verdict {
            Ok(_) => Reply::Taken,
            Err(problem) if problem.is(Cause::Queued) => Reply::Queued,
            Err(problem) if problem.is(Cause::PoolFull) => Reply::Full,
            Err(_) => Reply::Unsure,
        };
        let (mut replies, mut count) = (Vec::new(), transactions.len().max(1));
        while let Some(part) = transactions[replies.len()..].chunks(count).next() {
            match self.0.submit_all(part).await {
                Ok(verdicts) => replies.extend(verdicts.into_iter().map(reply)),
                Err(error) if error.is_over_proxy_limit() && part.len() > 1 => count = part.len() / 2,
                Err(error) if error.is_over_proxy_limit() => replies.push(Reply::Unsure),
                Err(error) => return Err(SourceError(error.to_string())),
            }
        }
        Ok(replies)
    }
}

impl Source for Http {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        match request {
            Request::Tip => self.fresh_tip().boxed(),
            _ => self.0.ask(request),
        }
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
        async move { self.0.ask_tip(hops).await.ok() }.boxed()
    }

    fn submit(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Result<Vec<Reply>, SourceError>> {
        async move { self.submit_in_parts(&transactions).await }.boxed()
    }

    fn govern(&self, message: Message) -> BoxFuture<'_, Result<(), SourceError>> {
        async move {
            match self.0.govern(&message).await {
                Err(error) if error.is_retryable() => Err(SourceError(error.to_string())),
                Err(error) if error.is_over_proxy_limit() => {
                    tracing::warn!("a governance message cannot be relayed: {error}");
                    Ok(())
                }
                _ => Ok(()),
            }
        }
        .boxed()
    }
}
