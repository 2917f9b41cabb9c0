//! A node's API as a source of verifiable blocks and state.

use crate::{Client, Error};
use futures::future::BoxFuture;
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_types::encode;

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

impl Source for Client {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        Box::pin(async move { self.sync(&request).await.map_err(|error| SourceError(error.to_string())) })
    }

    fn name(&self) -> String {
        self.url().to_owned()
    }
}
