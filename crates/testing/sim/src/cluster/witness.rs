//! Where a validator's mark is kept: in its machine's memory, or on another machine.

use super::{Cluster, Site};
use futures::{FutureExt, future::BoxFuture};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};
use stepwise_host::Host;
use stepwise_signer::{Mark, MemoryWitness, Past, Witness, WitnessError};

/// The time to a remote witness, and the time back. A crash can fall on either side of a write.
const DISTANCE: Duration = Duration::from_millis(1);

/// A machine that holds one validator's mark. Its clones are the same machine.
#[derive(Clone, Default)]
pub struct RemoteWitness {
    /// What it holds. A restart of that machine empties it.
    pub memory: MemoryWitness,
    /// The witness that the validator's home names as its last one, if that is another.
    pub earlier: Option<MemoryWitness>,
    is_down: Arc<AtomicBool>,
}

impl RemoteWitness {
    /// The witness of a key that has just been made.
    pub fn with_first_mark() -> Self {
        Self { memory: MemoryWitness::with_first_mark(), ..Self::default() }
    }

    /// Cuts it off or connects it again. A write under way may happen and get no answer.
    pub fn set_down(&self, is_down: bool) {
        self.is_down.store(is_down, Ordering::Relaxed);
    }
}

impl Site {
    /// The memory that holds its mark, wherever that is.
    pub fn witness(&self) -> &MemoryWitness {
        self.remote_witness.as_ref().map_or(&self.memory, |remote| &remote.memory)
    }

    /// Whether that says anything of its votes.
    pub fn has_mark(&self) -> bool {
        self.witness().get().is_some_and(|mark| mark.past != Past::Unknown)
    }

    /// Its witness, as a process on `host` reaches it.
    pub(super) fn reach_witness(&self, host: &Host) -> Arc<dyn Witness> {
        match self.remote_witness.clone() {
            Some(remote) => Arc::new(Connection { host: host.clone(), remote }),
            None => Arc::new(self.memory.clone()),
        }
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
        self.sites[index].witness().set(None);
    }

    /// Does what `node vouch` does, whether or not the validator is running.
    pub async fn vouch(&self, index: usize) {
        stepwise_signer::vouch(self.sites[index].witness()).await.expect("nothing runs between its calls");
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
    async fn call<T>(&self, call: BoxFuture<'_, Result<T, WitnessError>>) -> Result<T, WitnessError> {
        self.travel().await?;
        let answer = call.await;
        self.travel().await?;
        answer
    }

    async fn travel(&self) -> Result<(), WitnessError> {
        self.host.sleep(DISTANCE).await;
        match self.remote.is_down.load(Ordering::Relaxed) {
            true => Err(WitnessError::Unreachable("it is down".to_owned())),
            false => Ok(()),
        }
    }
}

impl Witness for Connection {
    fn read(&self) -> BoxFuture<'_, Result<Option<Mark>, WitnessError>> {
        self.call(self.remote.memory.read()).boxed()
    }

    fn swap<'a>(
        &'a self,
        expected: Option<&'a Mark>,
        new: Option<&'a Mark>,
    ) -> BoxFuture<'a, Result<(), WitnessError>> {
        self.call(self.remote.memory.swap(expected, new)).boxed()
    }

    fn unreleased(&self) -> Option<String> {
        self.remote.earlier.as_ref()?.get().map(|_| "release the earlier witness".to_owned())
    }
}
