//! Runs the real `node vouch` and `node release` on a simulated machine.

use super::{BLOCK_TIME, Cluster, Endpoint, RemoteWitness, Shelf, Site, shelf};
use anyhow::{Context, Result, ensure};
use futures::future::BoxFuture;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use stepwise_host::{
    Host,
    sim::{Machine, Sim},
};
use stepwise_node::Node;
use stepwise_signer::{Mark, Refusal, WitnessError};
use stepwise_state::MemDisk;
use stepwise_types::{Hash, SecretKey, api::TimeGuess};
use stepwise_witness::{
    Custody, Desk, Line, Parts,
    commands::{self, LastWitness, Premises},
};

/// How long a command waits for a paused node.
const TIMEOUT: Duration = Duration::from_secs(10);

/// A node answers a greeting, and then the word.
const REPLIES_TO_A_WORD: usize = 2;

/// Where one process of a validator takes words.
pub(super) struct Reception {
    pub desk: Desk,
    pub was_visited: AtomicBool,
}

/// A validator's home on its machine, as they are now.
#[derive(Clone)]
pub struct Console {
    sim: Sim,
    machine: Machine,
    fingerprint: Hash,
    memory: Shelf,
    remote_witness: Option<RemoteWitness>,
    home: MemDisk,
    identity: SecretKey,
    endpoint: Endpoint,
    block_time: Duration,
    /// How many of its messages the node has taken.
    replies: Arc<AtomicUsize>,
}

impl Cluster {
    /// Where an operator types commands for a validator.
    pub fn console(&self, site: &Site) -> Console {
        Console {
            sim: self.sim.clone(),
            machine: site.machine.clone(),
            fingerprint: site.fingerprint,
            memory: site.memory.clone(),
            remote_witness: site.remote_witness.clone(),
            home: site.folders.home.clone(),
            identity: site.keys.identity.clone(),
            endpoint: site.endpoint.clone(),
            block_time: self.genesis.params.block_time(),
            replies: Arc::default(),
        }
    }

    /// Starts `node vouch --last-witness-is-gone`, which goes on by itself. The test fails at its end unless the node
    /// has heard the word, whether or not that counted.
    pub async fn vouch(&self, index: usize) {
        let console = self.console(&self.sites[index]);
        self.words.lock().push((index, console.replies.clone()));
        self.host().spawn("vouch", async move { console.vouch(LastWitness::Gone).await });
        self.host().sleep(BLOCK_TIME / 100).await;
    }

    pub(super) fn assert_words_were_heard(&self) {
        for (index, replies) in self.words.lock().iter() {
            assert!(
                replies.load(Relaxed) >= REPLIES_TO_A_WORD,
                "node {index} never heard its operator's word"
            );
        }
    }
}

impl Console {
    /// Runs `node vouch`. To drop the future is to kill the command.
    pub async fn vouch(&self, last: LastWitness<'_>) -> Result<bool> {
        self.vouch_after(None, last).await
    }

    /// The same with `--outage`.
    pub async fn vouch_after(&self, outage: Option<Duration>, last: LastWitness<'_>) -> Result<bool> {
        commands::vouch(self, last, outage)
            .await
            .inspect_err(|error| tracing::info!("`node vouch` failed: {error:#}"))
    }

    /// Runs `node release`, likewise.
    pub async fn release(&self, last: LastWitness<'_>) -> Result<Option<String>> {
        commands::release(self, last).await
    }

    /// Runs `node vouch`, and again with the outage's true length if it asks for that.
    pub async fn vouch_truly(&self, last: LastWitness<'_>) -> Result<bool> {
        match self.vouch(last).await {
            Err(error) if error.to_string().contains("--outage") => {
                let last_ms = self.time_guess().await?.map_or(0, |guess| guess.last_block_ms);
                let outage = Duration::from_millis(self.sim.host().now_ms().saturating_sub(last_ms));
                self.vouch_after(Some(outage), last).await
            }
            outcome => outcome,
        }
    }

    /// Takes the last step of a recovery: it runs `node accept-clock` with the true time, if the node asks for that.
    pub fn accept_clock_after_recovery(&self) {
        let asks = |node: Node| {
            let awaits_first_block = |epochs: stepwise_chain::Epochs| {
                let recovery = epochs.latest().handover.as_ref().and_then(|it| it.recovery());
                recovery.is_some_and(|it| *node.heights().borrow() <= it.recovery.end())
            };
            node.clock_trouble().is_some_and(|it| it.contains("node accept-clock"))
                && node.epochs().is_ok_and(awaits_first_block)
        };
        if self.endpoint.node().is_some_and(asks) {
            self.machine.clock_memory().accept(0);
        }
    }

    /// Says that the last witness is gone whenever the node asks, whether that is true or not.
    pub(super) async fn attend(self) {
        let asks =
            |node: Node| node.health().unavailable.is_some_and(|it| it.to_string().contains("node release"));
        loop {
            self.sleep(BLOCK_TIME / 4).await;
            self.accept_clock_after_recovery();
            if self.endpoint.node().is_some_and(asks) {
                drop(self.release(LastWitness::Gone).await);
            }
        }
    }

    /// The custody of a process on `host`.
    pub(super) fn custody_on(&self, host: &Host) -> Result<Custody, WitnessError> {
        let (host, remote) = (host.clone(), self.remote_witness.clone());
        Custody::new(Parts {
            home: self.memory.folder.clone(),
            disk: Box::new(self.home.clone()),
            chain_id: self.memory.owner.chain_id,
            identity: self.identity.clone(),
            witness: remote.as_ref().map(|_| RemoteWitness::URL.to_owned()),
            witness_key: remote.as_ref().and_then(|it| it.memory.key),
            machine: self.fingerprint,
            memory: self.memory.memory.clone(),
            dial: Box::new(move |_| Ok(remote.clone().ok_or_else(silence)?.line(host.clone()))),
        })
    }

    async fn ask<T: Send + 'static>(&self, request: impl FnOnce(Node) -> T + Send + 'static) -> Option<T> {
        self.sim.host().timeout(TIMEOUT, self.endpoint.request(async |node| request(node))).await.flatten()
    }
}

pub(super) fn silence() -> WitnessError {
    WitnessError::Unreachable("it is down".to_owned())
}

impl Premises for Console {
    type Lock = ();

    fn custody(&self) -> Result<Custody, WitnessError> {
        self.custody_on(self.sim.host())
    }

    fn is_running(&self) -> Result<bool> {
        Ok(self.machine.is_running())
    }

    fn lock(&self) -> Result<()> {
        ensure!(!self.machine.is_running(), "a node runs in this home");
        Ok(())
    }

    /// It reads a copy of the disk, so that the machine can start meanwhile.
    async fn refusal(&self, mark: Option<Mark>) -> Result<Option<Refusal>> {
        let (reader, owner) = (self.sim.machine(), self.memory.owner);
        reader.restore_disk(&self.machine.disk_image());
        let host = reader.boot();
        let verdict =
            stepwise_consensus::check_word(&host, &owner.chain_id, &owner.identity, mark.as_ref()).await;
        reader.crash().await;
        Ok(verdict.err())
    }

    async fn api(&self, _: Duration) -> Result<impl Line> {
        Ok(self.clone())
    }

    async fn vouch_refusal(&self) -> Result<Option<String>> {
        self.ask(|node| node.health().vouch_refusal).await.context("the node does not answer")
    }

    async fn time_guess(&self) -> Result<Option<TimeGuess>> {
        self.ask(|node| node.health().header.map(|_| node.time_guess()))
            .await
            .flatten()
            .context("the node has no state")
    }

    fn accept_time(&self, time_ms: u64) -> Result<()> {
        self.machine.clock_memory().accept(time_ms as i64 - self.sim.host().since_boot().as_millis() as i64);
        Ok(())
    }

    fn ask_operator(&self, _: &str) -> Result<Option<bool>> {
        Ok(None)
    }

    async fn block_time(&self) -> Result<Duration> {
        Ok(self.block_time)
    }

    fn elapsed(&self) -> Duration {
        self.sim.host().elapsed()
    }

    async fn sleep(&self, time: Duration) {
        self.sim.host().sleep(time).await;
    }
}

impl Line for Console {
    fn url(&self) -> &str {
        "http://node"
    }

    fn post(&self, body: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, WitnessError>> {
        Box::pin(async {
            let reception = self.endpoint.reception().ok_or_else(silence)?;
            reception.was_visited.store(true, Relaxed);
            let reply = self
                .ask(move |_| shelf::ask(&reception.desk, &body, Duration::ZERO))
                .await
                .ok_or_else(silence)??;
            self.replies.fetch_add(1, Relaxed);
            Ok(reply)
        })
    }
}
