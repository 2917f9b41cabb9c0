//! How certificates travel.
//!
//! The library has everyone send each certificate to everyone, although nearly all have built it from
//! the votes by then. We pass it to a few peers, who pass it on. It goes to all only from the next
//! leader, which so shows that it is alive, and when it is sent again because a view has stalled.

use crate::{
    network::Sender,
    protocol::{Certificate, Peer, kind},
    shared::Shared,
};
use commonware_actor::{Feedback, Unreliable};
use commonware_consensus::Viewable;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients, Sender as _};
use commonware_runtime::IoBufs;
use std::{convert::Infallible, num::NonZeroUsize, sync::Arc, time::SystemTime};

/// The peers that a new certificate is passed to. About one validator in 3,000 then hears it from none.
const FAN_OUT: usize = 8;

/// The certificate channel, as the library sees it.
#[derive(Clone)]
pub(crate) struct Relay {
    sender: Sender,
    shared: Arc<Shared>,
    /// The highest view sent, by kind.
    sent: [u64; 3],
}

impl Relay {
    pub fn new(sender: Sender, shared: Arc<Shared>) -> Self {
        Self { sender, shared, sent: [0; 3] }
    }

    fn recipients_of(&mut self, certificate: &Certificate) -> Recipients<Peer> {
        let Shared { committee, index, host, roll_call, .. } = &*self.shared;
        let (view, sent) = (certificate.view().get(), &mut self.sent[kind(certificate)]);
        let is_repeat = view <= *sent;
        *sent = view.max(*sent);
        let connected = roll_call.connected.lock();
        if is_repeat || committee.leader_index(view + 1) == *index || connected.len() <= FAN_OUT {
            return Recipients::All;
        }
        let first = u32::from_le_bytes(host.random()) as usize;
        let chosen = (0..FAN_OUT).map(|turn| (first + turn * connected.len() / FAN_OUT) % connected.len());
        let chosen = chosen.filter_map(|place| committee.index(&connected[place]));
        Recipients::Some(chosen.map(|index| committee.peers()[index].clone()).collect())
    }
}

impl LimitedSender for Relay {
    type PublicKey = Peer;
    type Checked<'a> = &'a mut Self;

    /// The library only ever broadcasts here.
    fn check(&mut self, _: Recipients<Peer>) -> Result<&mut Self, SystemTime> {
        Ok(self)
    }
}

impl CheckedSender for &mut Relay {
    type PublicKey = Peer;

    /// They depend on the message, and the library does not use them.
    fn recipients(&self) -> Vec<Peer> {
        Vec::new()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        // A certificate counts as a sign of life, and peers should skip a leader that abstains.
        if !self.shared.gate.is_silent(self.shared.pacer.view().0) {
            let message = message.into().coalesce();
            let certificate = self.shared.committee.read_certificate(message.as_ref().to_vec());
            let recipients =
                self.recipients_of(&certificate.expect("the library sends only certificates here"));
            self.sender.send(recipients, message, priority);
        }
        Unreliable::new(Feedback::Ok)
    }
}

impl std::fmt::Debug for Relay {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Relay").finish_non_exhaustive()
    }
}

impl Receiver for Relay {
    type Error = Infallible;
    type PublicKey = Peer;

    async fn recv(&mut self) -> Result<Message<Peer>, Infallible> {
        let Shared { committee, certificates, pacer, .. } = &*self.shared;
        let (peer, message) = loop {
            let received = certificates.pop().await;
            if !self.shared.is_left_behind() {
                break received;
            }
        };
        // It is not verified yet, but a forged one gains its sender only a longer wait for its block.
        if let Some(certificate) = committee.read_certificate(message.as_ref().to_vec())
            && let Some(sender) = committee.peers().position(&peer)
            && sender == committee.leader_index(certificate.view().get().saturating_add(1))
        {
            pacer.heard(certificate.view().get(), sender);
        }
        Ok((peer, message))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.shared.certificates.capacity()
    }
}
