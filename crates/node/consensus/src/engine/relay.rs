//! How certificates travel.
//!
//! The library has everyone send each certificate to everyone, although nearly all have built it from
//! the votes by then. We pass it to a few peers, who pass it on. It goes to all only from the next
//! leader, which so shows that it is alive, and when it is sent again because a view has stalled.

use crate::{
    attendance::Attendance,
    gate::Gate,
    network::{Inbox, Sender},
    pacer::Pacer,
    progress::Progress,
    protocol::{Certificate, Committee, Peer, kind},
};
use commonware_actor::{Feedback, Unreliable};
use commonware_consensus::Viewable;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients, Sender as _};
use commonware_runtime::IoBufs;
use std::{convert::Infallible, num::NonZeroUsize, sync::Arc, time::SystemTime};
use stepwise_host::Host;

/// The peers that a new certificate is passed to. About one validator in 3,000 then hears it from none.
const FAN_OUT: usize = 8;

/// The way out for certificates.
#[derive(Clone)]
pub(crate) struct Relay {
    pub sender: Sender,
    pub host: Host,
    pub committee: Committee,
    /// Our place in the committee.
    pub index: usize,
    pub gate: Gate,
    pub pacer: Arc<Pacer>,
    pub attendance: Arc<Attendance>,
    /// The highest view sent, by kind.
    pub sent: [u64; 3],
}

/// The way in.
pub struct Arrivals {
    pub inbox: Inbox,
    pub committee: Committee,
    pub pacer: Arc<Pacer>,
    pub progress: Arc<Progress>,
}

impl Relay {
    fn recipients_of(&mut self, certificate: &Certificate) -> Recipients<Peer> {
        let Self { committee, index, host, attendance, sent, .. } = self;
        let (view, sent) = (certificate.view().get(), &mut sent[kind(certificate)]);
        let is_repeat = view <= *sent;
        *sent = view.max(*sent);
        let connected = attendance.connected();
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
        if !self.gate.is_silent(self.pacer.view().0) {
            let message = message.into().coalesce();
            let certificate = self.committee.read_certificate(message.as_ref().to_vec());
            let recipients =
                self.recipients_of(&certificate.expect("the library sends only certificates here"));
            self.sender.send(recipients, message, priority);
        }
        Unreliable::new(Feedback::Ok)
    }
}

impl std::fmt::Debug for Arrivals {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Arrivals").finish_non_exhaustive()
    }
}

impl Receiver for Arrivals {
    type Error = Infallible;
    type PublicKey = Peer;

    async fn recv(&mut self) -> Result<Message<Peer>, Infallible> {
        let Self { inbox, committee, pacer, progress } = self;
        let (peer, message) = loop {
            let received = inbox.pop().await;
            if !progress.is_left_behind() {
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
        self.inbox.capacity()
    }
}
