//! The way in for messages that repair missed blocks. They wait until the node has time for them.

use crate::{app::App, network::Inbox, protocol::Peer};
use commonware_p2p::{Message, Receiver};
use std::{convert::Infallible, fmt, num::NonZeroUsize, sync::Arc};

pub struct Repairs {
    inbox: Inbox,
    app: Arc<dyn App>,
    /// The message that waits. It is kept here, since the library may drop the future that waits.
    next: Option<Message<Peer>>,
}

impl Repairs {
    pub fn new(inbox: Inbox, app: Arc<dyn App>) -> Self {
        Self { inbox, app, next: None }
    }
}

impl fmt::Debug for Repairs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Repairs").finish_non_exhaustive()
    }
}

impl Receiver for Repairs {
    type Error = Infallible;
    type PublicKey = Peer;

    async fn recv(&mut self) -> Result<Message<Peer>, Infallible> {
        if self.next.is_none() {
            self.next = Some(self.inbox.pop().await);
        }
        self.app.before_repair().await;
        Ok(self.next.take().expect("a message has come"))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inbox.capacity()
    }
}
