//! Where a validator's mark is kept: in its machine's memory, or on another machine.

use super::{Cluster, Shelf, Site, console::silence};
use futures::future::BoxFuture;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use stepwise_host::Host;
use stepwise_signer::{Mark, Past, WitnessError};
use stepwise_witness::{Line, unreadable};

/// The time to a remote witness, and the time back. A crash can fall on either side of a write.
const DISTANCE: Duration = Duration::from_millis(1);

/// A witness has run for so much longer than its validator, so that their offsets differ.
const EARLIER_BOOT: Duration = Duration::from_secs(40 * 86_400);

/// Where a request says what kind it is, and how many kinds 0.8.0 knows.
const KIND_AT: usize = 32;
const KINDS_OF_0_8: u8 = 4;

/// A machine that holds one validator's mark. Its clones are the same machine.
#[derive(Clone)]
pub struct RemoteWitness {
    /// What it holds. A restart of that machine empties it.
    pub memory: Shelf,
    is_down: Arc<AtomicBool>,
    is_old: Arc<AtomicBool>,
}

impl RemoteWitness {
    pub(super) const URL: &str = "http://witness";

    /// The witness of a key that has just been made.
    pub(super) fn with_first_mark(memory: Shelf) -> Self {
        memory.set(Some(Mark::first()));
        Self { memory, is_down: Arc::default(), is_old: Arc::default() }
    }

    /// The way to it from a process on `host`.
    pub(super) fn line(self, host: Host) -> Box<dyn Line> {
        Box::new(Connection { host, remote: self })
    }

    /// Has it answer as 0.8.0 does, which keeps no clocks, or as this release again.
    pub fn set_old(&self, is_old: bool) {
        self.is_old.store(is_old, Ordering::Relaxed);
    }

    /// Cuts it off or connects it again. A write under way may happen and get no answer.
    pub fn set_down(&self, is_down: bool) {
        self.is_down.store(is_down, Ordering::Relaxed);
    }
}

impl Site {
    /// The memory that holds its mark, wherever that is.
    pub fn witness(&self) -> &Shelf {
        self.remote_witness.as_ref().map_or(&self.memory, |remote| &remote.memory)
    }

    /// Whether that says anything of its votes.
    pub fn has_mark(&self) -> bool {
        self.witness().get().is_some_and(|mark| mark.past != Past::Unknown)
    }
}

impl Cluster {
    /// Restarts these validators with their marks in their own machines' memory, which a crash then erases.
    pub async fn use_local_witnesses(&mut self, nodes: &[usize]) {
        for &index in nodes {
            self.kill(index).await;
            let site = &mut self.sites[index];
            site.memory.set(site.witness().get());
            site.remote_witness = None;
        }
        self.start_all(nodes).await;
    }

    /// Empties a validator's witness, as a reboot of that machine does.
    pub fn lose_mark(&self, index: usize) {
        self.sites[index].witness().reboot();
    }

    /// Demands that these running validators, which lack marks, neither vote nor serve before a quorum of them has been
    /// vouched for. The operators do that one by one.
    pub async fn stay_silent_until_vouched_for(&self, nodes: &[usize]) {
        let votes = self.sim.votes().len();
        for &next in &nodes[..stepwise_types::quorum(self.genesis.validators.len())] {
            for _ in 0..40 {
                self.pass(super::BLOCK_TIME / 4).await;
                assert!(nodes.iter().all(|&index| self.height(index).is_none()), "a node served");
            }
            assert_eq!(self.sim.votes().len(), votes, "a validator voted");
            self.vouch(next).await;
        }
    }
}

struct Connection {
    host: Host,
    remote: RemoteWitness,
}

impl Connection {
    async fn travel(&self) -> Result<(), WitnessError> {
        self.host.sleep(DISTANCE).await;
        if self.remote.is_down.load(Ordering::Relaxed) { Err(silence()) } else { Ok(()) }
    }
}

impl Line for Connection {
    fn url(&self) -> &str {
        RemoteWitness::URL
    }

    fn post(&self, body: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, WitnessError>> {
        Box::pin(async move {
            self.travel().await?;
            let answer = match body.get(KIND_AT) {
                Some(&kind) if kind >= KINDS_OF_0_8 && self.remote.is_old.load(Ordering::Relaxed) => {
                    Err(unreadable(self.url()))
                }
                _ => self.remote.memory.answer(&body, self.host.since_boot() + EARLIER_BOOT),
            };
            self.travel().await?;
            answer
        })
    }
}
