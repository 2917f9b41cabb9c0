//! The ways in and out for votes. Their senders are noted as they come. A vote to finalize is kept in the
//! birthmarks before it leaves, and a simulation notes every vote.

use crate::{
    network::{Inbox, Sender},
    protocol::{Peer, Vote},
    shared::Shared,
};
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::Viewable;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::IoBufs;
use std::{
    convert::Infallible,
    fmt,
    num::NonZeroUsize,
    sync::{Arc, atomic::Ordering},
    time::SystemTime,
};
use stepwise_host::{
    runtime::Context,
    sim::{Choice, SignedVote},
};
use stepwise_types::Hash;

#[derive(Clone)]
pub struct Outlet<S> {
    pub inner: S,
    pub shared: Arc<Shared>,
}

impl LimitedSender for Outlet<Sender> {
    type PublicKey = Peer;
    type Checked<'a> = Outlet<Option<<Sender as LimitedSender>::Checked<'a>>>;

    fn check(&mut self, recipients: Recipients<Peer>) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(Outlet { inner: self.inner.check(recipients).ok(), shared: self.shared.clone() })
    }
}

impl<S: CheckedSender<PublicKey = Peer>> CheckedSender for Outlet<Option<S>> {
    type PublicKey = Peer;

    fn recipients(&self) -> Vec<Peer> {
        self.inner.as_ref().map(S::recipients).unwrap_or_default()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let message = message.into();
        let vote = Vote::decode(message.clone()).expect("the library sends only votes here");
        let view = self.shared.committee.chain_view(vote.view().get());
        // This holds up the library's voter, so no certificate with the vote leaves or is delivered earlier either.
        if matches!(vote, Vote::Finalize(_)) && view > self.shared.origin.last_vote() {
            if self.shared.is_doubted.load(Ordering::SeqCst) {
                self.shared.origin.disown(view);
            } else {
                self.shared.origin.renew(view);
                self.shared.is_original.store(true, Ordering::SeqCst);
            }
        }
        if let Some(boot) = self.shared.host.context().and_then(Context::boot) {
            let signer = self.shared.committee.members()[self.shared.index];
            boot.observe(SignedVote { signer, view, choice: choice(&vote) });
        }
        self.inner.map_or(Unreliable::new(Feedback::Ok), |inner| inner.send(message, priority))
    }
}

pub struct Inlet {
    pub inner: Inbox,
    pub shared: Arc<Shared>,
}

impl fmt::Debug for Inlet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Inlet").finish_non_exhaustive()
    }
}

impl Receiver for Inlet {
    type Error = Infallible;
    type PublicKey = Peer;

    async fn recv(&mut self) -> Result<Message<Peer>, Infallible> {
        loop {
            let (peer, message) = self.inner.pop().await;
            if let Some(index) = self.shared.committee.peers().position(&peer) {
                self.shared.attendance.lock().voted(index, self.shared.host.elapsed());
            }
            if !self.shared.is_left_behind() {
                return Ok((peer, message));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inner.capacity()
    }
}

fn choice(vote: &Vote) -> Choice {
    match vote {
        Vote::Notarize(vote) => Choice::Notarize(Hash::of(&vote.proposal.encode())),
        Vote::Nullify(_) => Choice::Nullify,
        Vote::Finalize(vote) => Choice::Finalize(Hash::of(&vote.proposal.encode())),
    }
}
