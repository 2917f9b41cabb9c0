//! The state of one running validator.

use crate::{
    Committee, Link,
    comeback::Witness,
    network::Inbox,
    pacer::Pacer,
    protocol::{Certificate, Gate, Timeouts},
};
use commonware_codec::Encode;
use parking_lot::Mutex;
use std::sync::{Arc, atomic::AtomicBool};
use stepwise_host::Host;
use stepwise_types::Height;
use tokio::sync::{Notify, watch};

/// What the tasks of one validator share. It holds no app, so an app may hold a `Voter`.
pub struct Shared {
    pub host: Host,
    pub committee: Committee,
    /// Our place in the committee.
    pub index: usize,
    pub timeouts: Timeouts,
    pub gate: Arc<Gate>,
    pub pacer: Pacer,
    pub witness: Mutex<Witness>,
    pub roll_call: Link,
    pub certificates: Inbox,
    /// The node is known to hold every block up to here.
    pub applied: watch::Sender<Height>,
    /// Whether a quorum has answered the roll call.
    pub answered: watch::Sender<bool>,
    pub caught_up: AtomicBool,
    /// Whether the vote record covers the current view.
    pub covered: AtomicBool,
    /// Tells the roll call that the view or `caught_up` changed.
    pub changed: Notify,
}

impl Shared {
    pub fn raise_applied(&self, height: Height) {
        self.applied.send_modify(|applied| *applied = height.max(*applied));
    }

    /// Gives the library a certificate that came by another way than its own channel.
    pub fn introduce(&self, certificate: &Certificate) {
        self.certificates.push(self.committee.peers()[self.index].clone(), certificate.encode().into());
    }

    /// How many more validators are connected than a quorum needs.
    pub fn spare(&self) -> Option<usize> {
        (self.roll_call.connected.lock().len() + 1).checked_sub(self.committee.quorum())
    }

    pub fn end_if_hopeless(&self) {
        self.pacer.end_if_hopeless(self.spare().unwrap_or(0));
    }

    /// Without a quorum, the fault is more likely ours than the leader's.
    pub fn end_if_leaderless(&self) {
        let (view, _) = self.pacer.view();
        if self.spare().is_some() && self.gate.is_open(view) {
            let is_connected = self.roll_call.is_connected(&self.committee.leader(view));
            self.pacer.end_if_leaderless(view, self.committee.leader_index(view), is_connected);
        }
    }
}
