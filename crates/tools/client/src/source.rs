//! A node's API as a source of verifiable blocks and state.

use crate::{Client, Error};
use futures::future::{BoxFuture, join_all};
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_types::{api::Cause, encode};

impl Client {
    /// Sends a message to the node as a witness. `stepwise_witness` writes it, and checks the answer.
    pub async fn witness(&self, request: Vec<u8>) -> Result<bytes::Bytes, Error> {
        self.send(self.post_bytes("/v1/witness", "application/octet-stream", request)).await
    }

    /// Asks what a peer would. Nothing in the answer is checked: `stepwise_chain::Peers` does that.
    pub async fn sync(&self, request: &Request) -> Result<Response, Error> {
        let answer =
            self.send(self.post_bytes("/v1/sync", "application/octet-stream", encode(request))).await?;
        Response::decode(&answer).map_err(|error| self.unexpected(error.to_string()))
    }
}

/// How often a request is made of one URL. A balancer there may give each to another node, of which some are down,
/// lag, have pruned more, or have not been asked for a lease.
pub(crate) const TRIES: usize = 6;

impl Client {
    /// The first useful answer from behind this URL, or else the last.
    async fn sync_with_any(&self, request: &Request) -> Result<Response, Error> {
        for _ in 1..TRIES {
            match (request, self.sync(request).await) {
                (Request::Chunk(height, _) | Request::Changes(height, ..), Ok(Response::Unavailable)) => {
                    let lease = Request::Lease(Some(*height));
                    self.sync_with_all(&lease).await;
                }
                // A follower that is up to date hears this at every poll.
                (Request::Headers { .. }, answer @ Ok(Response::Behind)) => return answer,
                (_, Ok(Response::Unavailable | Response::Behind | Response::Pruned)) => {}
                (_, Err(error)) if error.is(Cause::Busy) => {}
                (_, answer) => return answer,
            }
        }
        self.sync(request).await
    }

    async fn sync_with_all(&self, request: &Request) -> Vec<Result<Response, Error>> {
        join_all([request; TRIES].map(|request| self.sync(request))).await
    }

    /// The highest tip from behind this URL.
    async fn highest_tip(&self) -> Result<Response, Error> {
        let height = |answer: &Result<Response, Error>| match answer {
            Ok(Response::Tip(tip)) => Some(tip.as_ref().map(|tip| tip.header.height)),
            _ => None,
        };
        self.sync_with_all(&Request::Tip).await.into_iter().max_by_key(height).expect("it asks at least once")
    }
}

impl Source for Client {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        Box::pin(async move {
            let answer = match request {
                Request::Tip => self.highest_tip().await,
                _ => self.sync_with_any(&request).await,
            };
            answer.map_err(|error| SourceError(error.to_string()))
        })
    }

    fn name(&self) -> String {
        self.url().to_owned()
    }
}
