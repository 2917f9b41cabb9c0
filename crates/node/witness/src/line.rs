//! The way to a node's [`Desk`](crate::Desk).

use crate::unusable;
use futures::future::BoxFuture;
use std::time::Duration;
use stepwise_client::Client;
use stepwise_signer::WitnessError;
use stepwise_types::api::Cause;

/// Enough to connect across the world, with TLS.
const TIMEOUT: Duration = Duration::from_secs(2);

/// Carries requests to one node: over HTTP, or in a simulation.
pub trait Line: Send + Sync {
    /// The node's address, for messages.
    fn url(&self) -> &str;

    /// The same with any password.
    fn secret_url(&self) -> &str {
        self.url()
    }

    /// Gives the body of the reply. A request that fails may still have arrived.
    fn post(&self, body: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, WitnessError>>;
}

/// Makes the line to a URL.
pub type Dial = Box<dyn Fn(&str) -> Result<Box<dyn Line>, WitnessError> + Send + Sync>;

pub fn over_http(url: &str) -> Result<Box<dyn Line>, WitnessError> {
    Ok(Box::new(Client::new(url).map_err(unusable)?.with_timeout(TIMEOUT)))
}

/// What a line gives if the node at `url` does not know the kind of request.
pub fn unreadable(url: &str) -> WitnessError {
    unusable(format_args!(
        "{url} cannot read the request, so it runs an earlier release. Restart it with this one"
    ))
}

impl Line for Client {
    fn url(&self) -> &str {
        self.url()
    }

    fn secret_url(&self) -> &str {
        self.secret_url()
    }

    fn post(&self, body: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, WitnessError>> {
        let explain = |error: stepwise_client::Error| match error.is(Cause::Malformed) {
            true => unreadable(self.url()),
            false => unusable(error),
        };
        Box::pin(async move { self.witness(body).await.map(Vec::from).map_err(explain) })
    }
}
