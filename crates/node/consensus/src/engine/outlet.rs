//! The ways in and out for votes. Their senders are noted as they come, and a simulation notes every one that leaves.

use crate::{
    attendance::Attendance,
    gate::Gate,
    network::{Inbox, Sender},
    progress::Progress,
    protocol::{Committee, Peer, Vote},
};
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::Viewable;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::IoBufs;
use std::{convert::Infallible, fmt, num::NonZeroUsize, sync::Arc, time::SystemTime};
use stepwise_host::sim::{Boot, Choice, SignedVote};
use stepwise_types::{Hash, PublicKey};

#[derive(Clone)]
pub struct Outlet<S> {
    pub inner: S,
    pub gate: Gate,
    pub committee: Committee,
    /// A simulated machine, and our identity.
    pub observer: Option<(Arc<Boot>, PublicKey)>,
}

impl LimitedSender for Outlet<Sender> {
    type PublicKey = Peer;
    type Checked<'a> = Outlet<Option<<Sender as LimitedSender>::Checked<'a>>>;

    fn check(&mut self, recipients: Recipients<Peer>) -> Result<Self::Checked<'_>, SystemTime> {
        let (gate, committee, observer) = (self.gate.clone(), self.committee.clone(), self.observer.clone());
        Ok(Outlet { inner: self.inner.check(recipients).ok(), gate, committee, observer })
    }
}

impl<S: CheckedSender<PublicKey = Peer>> CheckedSender for Outlet<Option<S>> {
    type PublicKey = Peer;

    fn recipients(&self) -> Vec<Peer> {
        self.inner.as_ref().map(S::recipients).unwrap_or_default()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let message = message.into();
        let is_stored = self.gate.read(|signer| Some(signer.has_stored_votes()));
        assert!(is_stored != Some(false), "the library sent a vote without waiting for the witness");
        if let Some((boot, signer)) = &self.observer {
            let vote = Vote::decode(message.clone()).expect("the library sends only votes here");
            let view = self.committee.chain_view(vote.view().get());
            boot.observe(SignedVote {
                signer: *signer,
                view,
                term: self.committee.id(),
                choice: choice(&vote),
            });
        }
        self.inner.map_or(Unreliable::new(Feedback::Ok), |inner| inner.send(message, priority))
    }
}

pub struct Inlet {
    pub inner: Inbox,
    pub committee: Committee,
    pub progress: Arc<Progress>,
    pub attendance: Arc<Attendance>,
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
            if let Some(index) = self.committee.peers().position(&peer) {
                self.attendance.voted(index);
            }
            if !self.progress.is_left_behind() {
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
