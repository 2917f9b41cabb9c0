//! Runs the full trial and the shadow run of a pending upgrade, between blocks.

mod backlog;
mod coverage;

pub use backlog::Backlog;
pub use coverage::Coverages;
pub use stepwise_trial::notice::{
    blocks_for_trial as trial_notice_blocks, blocks_for_usual as staging_notice_blocks,
    kind_of as upgrade_kind,
};

use crate::{blocks::Jobs, chain::Chain, env::Env, life::Life, priority::on_trial_threads};
use parking_lot::Mutex;
use std::{
    convert::Infallible,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};
use stepwise_engine::{Fault, Pending, State};
use stepwise_producer::Producer;
use stepwise_trial::{BLOCKS_TOGETHER, Log, Trial, notice, objection_to_repair};
use stepwise_types::{Block, Height, api, postings::Postings};
use tokio::sync::Notify;

/// Holds the [`Log`], in the home. Without it, a trial starts again.
const LOG_FILE: &str = "trial";

/// The log is stored once in this many blocks, and whenever it has a new verdict.
const STORING_BLOCKS: Height = 10;

/// With its waits for cores and for the disk, a piece may last so many times as long as it should compute.
const WAITING_FACTOR: u32 = 8;

/// Lets other tasks in between two pieces of work, also where work takes no time.
const PAUSE: Duration = Duration::from_millis(1);

/// This validator's objection to a pending repair. A panic is one, as in any trial.
pub fn try_repair(state: &State) -> Result<Option<String>, Fault> {
    let tried = catch_unwind(AssertUnwindSafe(|| on_trial_threads(|| objection_to_repair(state)).0));
    tried.unwrap_or_else(|_| Ok(Some("the trial itself failed; see the node's log".to_owned())))
}

/// A block for the shadow run, with the state to repeat it on.
type Waiting = (State, Block, Postings);

pub struct Trials {
    env: Arc<Env>,
    chain: Arc<Chain>,
    life: Arc<Life>,
    jobs: Arc<Jobs>,
    coverages: Arc<Coverages>,
    /// The latest state, while a trial should run.
    latest: Mutex<Option<State>>,
    bell: Notify,
    log: Mutex<Option<Log>>,
}

impl Trials {
    pub fn new(
        env: Arc<Env>,
        chain: Arc<Chain>,
        life: Arc<Life>,
        jobs: Arc<Jobs>,
        coverages: Arc<Coverages>,
    ) -> Self {
        let (latest, bell, log) = Default::default();
        Self { env, chain, life, jobs, coverages, latest, bell, log }
    }

    /// Reads what an earlier process found.
    pub async fn recall(&self) {
        let stored = self.env.on_disk(|storage| storage.home.read(LOG_FILE)).await;
        let log = Log::decode(&stored.unwrap_or_default());
        *self.log.lock() = log.inspect(|log| self.coverages.set_own(log.sequence, log.coverage));
    }

    /// What this node's trial of an upgrade has come to.
    pub fn log(&self, pending: &Pending) -> Option<Log> {
        self.log.lock().clone().filter(|log| log.is_of(pending))
    }

    /// The same for the API.
    pub fn view(&self, pending: &Pending) -> Option<api::Trial> {
        let Log { coverage, findings, .. } = self.log(pending)?;
        let coverage = self.coverages.of(self.env.identity, pending.sequence).unwrap_or(coverage);
        Some(api::Trial { coverage, summary: coverage.to_string(), findings })
    }

    /// Has the trial go on from this state, or rest if there is none.
    pub fn follow(&self, state: Option<&State>) {
        *self.latest.lock() = state.filter(|state| notice::has_trial(state)).cloned();
        // A node that is catching up will need its states. One that serves has refused the module.
        if state.is_none() && self.life.serving().is_ok() {
            self.life.backlog.release_below(Height::MAX);
        }
        self.bell.notify_one();
    }

    pub async fn run(&self) -> Infallible {
        let (mut trial, mut taken, mut stored_at) = (None, 0, 0);
        loop {
            let worked_at = self.work(&mut trial, &mut taken).await;
            if let Some(stager) = self.jobs.producer(|producer| producer.stager()) {
                stager.follow_trial(trial.as_ref().and_then(Trial::tried));
            }
            let Some(height) = worked_at else {
                self.bell.notified().await;
                continue;
            };
            if let Some(trial) = &trial {
                self.coverages.set_own(trial.log().sequence, trial.coverage());
                let is_due = height >= stored_at + STORING_BLOCKS;
                stored_at = if is_due { height } else { stored_at };
                self.publish(trial.log().clone(), is_due).await;
            }
            self.env.host.sleep(PAUSE).await;
        }
    }

    /// Does one piece of each run, so that neither starves the other. It gives the latest height, unless there was
    /// nothing to do. The trial has `taken` the blocks up to that height.
    async fn work(&self, trial: &mut Option<Trial>, taken: &mut Height) -> Option<Height> {
        if self.latest.lock().is_none() {
            // It holds states, and with them their files.
            *trial = None;
            return None;
        }
        self.jobs.in_spare_time(self.env.block_time()).await;
        let latest = self.latest.lock().clone()?;
        let (height, pending) = (latest.height(), latest.system().pending.clone()?);
        let log = self.log(&pending).unwrap_or_else(|| Log::new(&pending));
        trial.take_if(|trial| !trial.log().is_of(&pending));
        if log.has_broken_down() {
            self.life.backlog.release_below(Height::MAX);
            return None;
        }
        let first = self.life.backlog.start()?;
        if trial.is_none() {
            *taken = log.shadowed.unwrap_or(first.height);
        }
        let room = trial.as_ref().map_or(BLOCKS_TOGETHER, Trial::room_for_blocks);
        // The sweep will wait for the slowest validator, and the upgrade needs no report from that one.
        let is_late = !log.coverage.complete || self.jobs.producer(Producer::is_staging_without_rest);
        let gives_way =
            is_late && latest.has_early_staging() && notice::may_put_off_shadow(&latest, self.env.identity);
        let blocks = self.next_blocks(taken, height, if gives_way { 0 } else { room }).await;
        if log.coverage.complete && blocks.is_empty() && !trial.as_ref().is_some_and(Trial::is_shadowing) {
            return None;
        }
        let (begun, earlier) = (trial.take(), log.clone());
        let piece = move || on_trial_threads(|| piece(begun, earlier, &latest, first, blocks));
        let start = self.env.host.elapsed();
        let done = self.env.host.blocking(|| catch_unwind(AssertUnwindSafe(piece))).await;
        let wall = self.env.host.elapsed() - start;
        match done.map(|(done, spent)| (done.map_err(|fault| self.life.refuse(fault)), spent)) {
            // Each piece waits for its last core. If that counted, a busy host would get ever smaller pieces, and only wait.
            Ok((Ok(done), spent)) => {
                trial.insert(done).took(spent.unwrap_or(wall).max(wall / WAITING_FACTOR))
            }
            Ok((Err(crate::Unavailable::Halted(_)), _)) => return None,
            // Every validator would meet the same bug, and no block depends on the trial.
            Ok((Err(_), _)) | Err(_) => self.publish(log.broken_down(height), true).await,
        }
        Some(height)
    }

    /// Up to so many blocks after those `taken`, as far as the `latest`. One that this node does not have is passed over.
    async fn next_blocks(&self, taken: &mut Height, latest: Height, most: usize) -> Vec<Waiting> {
        let mut blocks = Vec::new();
        while *taken < latest && blocks.len() < most {
            *taken += 1;
            blocks.extend(self.waiting_block(*taken).await);
        }
        self.life.backlog.release_below(*taken);
        blocks
    }

    async fn waiting_block(&self, height: Height) -> Option<Waiting> {
        let (history, parent) = (self.chain.history().ok()?, self.life.backlog.parent_of(height)?);
        let block = self.env.blocking(&history, move |history| history.block(height)).await.ok()??;
        let postings = match block.body.due_calls() {
            0 => Postings::default(),
            _ => self.env.blocking(&history, move |history| history.receipts(height)).await.ok()??.postings,
        };
        Some((parent, block, postings))
    }

    async fn publish(&self, log: Log, must_store: bool) {
        let verdict = |log: &Log| (log.sequence, log.coverage.complete, log.findings.len());
        let earlier = self.log.lock().replace(log.clone());
        let is_news = earlier.as_ref().map(verdict) != Some(verdict(&log));
        if is_news {
            let is_new = |it: &&_| earlier.as_ref().is_none_or(|earlier| !earlier.findings.contains(it));
            for finding in log.findings.iter().filter(is_new) {
                tracing::warn!(kind = finding.kind, %finding, "the pending upgrade failed its trial");
            }
            tracing::info!(covered = %log.coverage, "trying the pending upgrade");
        }
        if is_news || must_store {
            let bytes = log.encode();
            if let Err(error) = self.env.on_disk(move |storage| storage.home.replace(LOG_FILE, &bytes)).await
            {
                tracing::warn!(%error, "could not store the trial's progress");
            }
        }
        if is_news {
            self.life.wake();
        }
    }
}

fn piece(
    begun: Option<Trial>,
    log: Log,
    latest: &State,
    first: backlog::Start,
    blocks: Vec<Waiting>,
) -> Result<Trial, Fault> {
    let mut trial = begun.map_or_else(|| Trial::resume(latest, log), Ok)?;
    trial.begin_after(first.height, first.is_late);
    for (parent, block, postings) in blocks {
        trial.shadow(&parent, block, &postings);
    }
    trial.keep_up_with(latest);
    if trial.log().coverage.complete { trial.shadow_some() } else { trial.convert_some(latest) }?;
    Ok(trial)
}
