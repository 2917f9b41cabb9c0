//! The state of one running validator.

use crate::{
    Committee, Link,
    comeback::{Attendance, Origin, Wait, Witness},
    network::Inbox,
    pacer::Pacer,
    protocol::{Certificate, Commitment, Gate, Timeouts},
};
use commonware_codec::Encode;
use commonware_consensus::simplex::types::Proposal;
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};
use stepwise_host::Host;
use stepwise_types::{Height, PublicKey};
use tokio::sync::{Notify, watch};

/// Peers can fetch the blocks of about this long ago, within the bounds below.
const KEEP_MS: u64 = 30_000;
const KEEP_BLOCKS: (u64, u64) = (8, 64);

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
    pub attendance: Mutex<Attendance>,
    /// Whom the muster waits for.
    pub awaited: Mutex<Option<Wait>>,
    pub has_lost_record: AtomicBool,
    pub origin: Origin,
    /// Whether the home is known to be an original.
    pub is_original: AtomicBool,
    /// Whether it is none, and began to sign when the term may have been over. Another home may have voted in the next.
    /// It holds until that change of roster is off.
    pub is_doubted: AtomicBool,
    /// The view from which the vote record is complete.
    pub complete_from: Mutex<Option<u64>>,
    /// The highest proposal that we have voted to finalize.
    pub finalize: Mutex<Option<Proposal<Commitment>>>,
    pub is_retired: AtomicBool,
    /// Whether the muster is over.
    pub answered: watch::Sender<bool>,
    pub caught_up: AtomicBool,
    /// The height at which a pending change of roster ends the term.
    pub end: Mutex<Option<Height>>,
    /// Whether the vote record covers the current view.
    pub covered: AtomicBool,
    /// Tells the roll call that the view or `caught_up` changed.
    pub changed: Notify,
}

impl Shared {
    pub fn raise_applied(&self, height: Height) {
        self.applied.send_modify(|applied| *applied = height.max(*applied));
    }

    /// How many blocks the library keeps below the last one applied.
    pub fn kept_blocks(&self) -> u64 {
        (KEEP_MS / self.committee.params().block_time_ms.max(1)).clamp(KEEP_BLOCKS.0, KEEP_BLOCKS.1)
    }

    /// Whether the library should hear no votes and certificates for now, as if it were cut off. It stores every final
    /// block until the node has applied it, and a node that is this far behind fetches blocks by itself.
    pub fn is_left_behind(&self) -> bool {
        let applied = *self.applied.borrow();
        self.witness.lock().height() > applied.saturating_add(self.kept_blocks())
    }

    /// Gives the library a certificate that came by another way than its own channel.
    pub fn introduce(&self, certificate: &Certificate) {
        self.certificates.push(self.committee.peers()[self.index].clone(), certificate.encode().into());
    }

    /// How many more validators are connected than a quorum needs.
    pub fn spare(&self) -> Option<usize> {
        (self.roll_call.connected.lock().len() + 1).checked_sub(self.committee.quorum())
    }

    /// The connected validators that have voted lately, and have not left or said that they abstain since.
    pub fn voters(&self) -> BTreeSet<PublicKey> {
        // One that comes back halted says nothing, so its last vote is forgotten while it is away.
        for (index, member) in self.committee.members().iter().enumerate() {
            if !self.roll_call.is_connected(member) {
                self.attendance.lock().abstains(index);
            }
        }
        let since = self.host.elapsed().saturating_sub(self.timeouts.skip());
        self.connected_where(|attendance, index| attendance.is_voting(index, since))
    }

    pub fn wait(&self) -> Option<Wait> {
        let since = self.host.elapsed().saturating_sub(self.timeouts.silence + self.timeouts.last_roll_call);
        let mut lost = self.connected_where(|attendance, index| attendance.has_lost_record(index, since));
        if self.has_lost_record.load(Ordering::SeqCst) {
            lost.insert(self.committee.members()[self.index]);
        }
        let is_stopped = lost.len() > self.committee.faults();
        let is_new = self.committee.term().number() == 0 && self.witness.lock().highest().next().is_none();
        match self.awaited.lock().clone() {
            Some(wait @ (Wait::Briefly(_) | Wait::Silent(_))) => Some(wait),
            wait if is_new && !lost.is_empty() && (is_stopped || wait.is_some()) => {
                Some(Wait::SecondHomes(lost))
            }
            Some(Wait::Doubtful(doubtful)) if is_new => Some(Wait::SecondHomes(doubtful)),
            _ if is_stopped => Some(Wait::LostRecords(lost)),
            wait => wait,
        }
    }

    fn connected_where(&self, is_wanted: impl Fn(&Attendance, usize) -> bool) -> BTreeSet<PublicKey> {
        let (peers, attendance) = (self.roll_call.peers(), self.attendance.lock());
        let is_wanted =
            |peer: &PublicKey| self.committee.index(peer).is_some_and(|it| is_wanted(&attendance, it));
        peers.into_iter().filter(is_wanted).collect()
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
