//! The ways in and out for votes. Their senders are noted as they come, and a simulation notes every one that leaves.

use crate::{
    attendance::Attendance,
    audience::audience,
    gate::Gate,
    network::{Inbox, Sender},
    progress::Progress,
    protocol::{Committee, Peer, Vote},
};
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{Viewable, simplex::types::Attributable};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients, Sender as _};
use commonware_runtime::IoBufs;
use std::{convert::Infallible, fmt, num::NonZeroUsize, sync::Arc, time::SystemTime};
use stepwise_host::sim::{Boot, Choice, SignedVote};
use stepwise_types::{Hash, PublicKey};

#[derive(Clone)]
pub(crate) struct Outlet {
    pub inner: Sender,
    pub gate: Gate,
    pub committee: Committee,
    /// A simulated machine, and our identity.
    pub observer: Option<(Arc<Boot>, PublicKey)>,
}

impl LimitedSender for Outlet {
    type PublicKey = Peer;
    type Checked<'a> = &'a mut Self;

    /// The library only ever broadcasts here.
    fn check(&mut self, _: Recipients<Peer>) -> Result<&mut Self, SystemTime> {
        Ok(self)
    }
}

impl CheckedSender for &mut Outlet {
    type PublicKey = Peer;

    /// They depend on the vote, and the library does not use them.
    fn recipients(&self) -> Vec<Peer> {
        Vec::new()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let (message, committee) = (message.into(), &self.committee);
        let is_stored = self.gate.read(|signer| Some(signer.has_stored_votes()));
        assert!(is_stored != Some(false), "the library sent a vote without waiting for the witness");
        let vote = Vote::decode(message.clone()).expect("the library sends only votes here");
        let view = vote.view().get();
        if let Some((boot, signer)) = &self.observer {
            let (view, term) = (committee.chain_view(view), committee.id());
            if !boot.observe(SignedVote { signer: *signer, view, term, choice: choice(&vote) }) {
                return Unreliable::new(Feedback::Ok);
            }
        }
        let peer = |place: usize| committee.peers()[place].clone();
        let hearers = |voter| Recipients::Some(audience(committee, voter, view).map(peer).collect());
        let recipients = match vote {
            Vote::Notarize(vote) => hearers(vote.signer().into()),
            Vote::Finalize(vote) => hearers(vote.signer().into()),
            Vote::Nullify(_) => Recipients::All,
        };
        self.inner.send(recipients, message, priority);
        Unreliable::new(Feedback::Ok)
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
