//! Signed traffic against running nodes, with every request and answer recorded for the judge.

mod ask;
mod deliver;
mod envelopes;
mod job;
mod parked;
mod payday;
mod progress;
mod script;
mod send;
mod session;
mod source;
mod standard;
mod traffic;
mod verdict;
mod watch;

pub use envelopes::Packing;
pub use job::Job;
pub use progress::ProgressLine;
pub use session::Tip;
pub use standard::Standard;
pub use traffic::Traffic;
pub use verdict::judge_records;

use crate::{
    blocking,
    record::{Event, FORMAT, Recorder, Recording, Shown, Start},
    report::Report,
};
use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::join_all;
use session::Session;
use std::{
    fs::File,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, SystemTime},
};
use stepwise_client::{Client, Nodes};
use stepwise_engine::State;
use stepwise_offline::traffic::Typical;
use stepwise_types::{Genesis, Header, Height, Phase, PublicKey, SecretKey, Void, api::Condition};
use tokio::{
    sync::watch::Receiver,
    task::{JoinHandle, JoinSet},
    time::{sleep, timeout},
};

/// The limit on one request. After it, the same bytes go to another node.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// How long the end of a run waits for a node that is silent or has halted.
const ABSENCE_PATIENCE: Duration = Duration::from_secs(10);

/// The blocks that each node is asked for again at the end.
const RECHECKED_BLOCKS: u64 = 1000;

/// The blocks for which a run that waits for a migration goes on with none in sight.
const IDLE_BLOCKS: u64 = 100;

/// One thing to do, and when.
#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// From the start of its sequence, leaving out the time spent settling.
    pub after: Duration,
    /// What to do.
    pub action: Action,
}

/// What a step does.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Signs a call and sends it.
    Call {
        /// Whose key signs.
        signer: PublicKey,
        /// The JSON text.
        call: String,
    },
    /// Sends a query.
    Read(String),
    /// Waits until every transaction sent so far has ended.
    Settle,
}

/// What a run is pointed at.
pub struct Setup {
    /// Nodes of one chain.
    pub nodes: Vec<Client>,
    /// The keys that may be asked to sign.
    pub keys: Vec<SecretKey>,
    /// Where the books start: the chain's genesis accounts, or a snapshot whose later blocks a node holds.
    pub opening: State,
    /// The account whose latency is also reported alone.
    pub giant: Option<String>,
    /// The file to create for the record.
    pub record: PathBuf,
}

/// A run under way. It watches the chain from the start, and sends what it is given to play.
pub struct Load {
    session: Arc<Session>,
    opening: State,
    first_height: Height,
    record: PathBuf,
    recording: Option<Recording>,
    watchers: JoinSet<()>,
    follower: JoinSet<anyhow::Error>,
}

impl Load {
    /// Checks that the nodes and the opening state are of one chain, and catches up with it.
    pub async fn start(setup: Setup) -> Result<Self> {
        let clients: Vec<Client> =
            setup.nodes.into_iter().map(|node| node.with_timeout(REQUEST_TIMEOUT)).collect();
        let (genesis, opening, tip, void) = survey(&clients, &setup.opening).await?;
        let file = File::create_new(&setup.record)
            .with_context(|| format!("cannot create {}", setup.record.display()))?;
        let (recorder, recording) = Recorder::start(file);
        let (chain_id, params, first_height) = (genesis.chain_id(), genesis.params, tip.height);
        let session = Session::new(chain_id, params, &clients, recorder, opening.height, tip, void);
        let nodes = clients.iter().map(|client| client.url().to_owned()).collect();
        let code = opening.code_hash;
        let start = Start {
            format: FORMAT,
            chain_id,
            params,
            nodes,
            opening,
            height: first_height,
            giant: setup.giant,
            began: Some(SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64 - session.now()),
        };
        session.recorder.add(Event::Start(Box::new(start)));
        if let Some(typical) = Typical::of(&setup.opening)? {
            session.recorder.add(Event::OwnLedger(typical.funds));
        }

        session.keys.get_or_init(|| setup.keys.into_iter().map(|key| (key.public(), key)).collect());
        let mut load = Self {
            opening: setup.opening,
            first_height,
            record: setup.record,
            recording: Some(recording),
            watchers: (0..clients.len())
                .map(|node| watch::watch_node(session.clone(), node, first_height + 1))
                .collect(),
            follower: JoinSet::from_iter([watch::follow_order(session.clone(), code)]),
            session,
        };
        for node in 0..clients.len() {
            load.watchers.spawn(watch::watch_standing(load.session.clone(), node));
        }
        load.watchers.spawn(deliver::rescue(load.session.clone()));
        load.reach(first_height).await?;
        Ok(load)
    }

    /// Sends `steps` on their schedule, beside any others, until they end or the run does.
    pub fn play(&self, steps: impl Iterator<Item = Step> + Send + 'static) -> JoinHandle<Result<()>> {
        let session = self.session.clone();
        self.session.players.spawn_blocking(move || send::play(&session, steps))
    }

    /// Moves to each validator that replaces one of the run's nodes, which must be the devnet's, in its order.
    fn follow_devnet(&mut self, dir: PathBuf) {
        self.watchers.spawn(watch::watch_devnet(self.session.clone(), dir));
    }

    /// The latest block that any node has shown.
    pub fn tip(&self) -> Receiver<Tip> {
        self.session.tip.subscribe()
    }

    /// Adds events to the run's record.
    pub fn recorder(&self) -> Recorder {
        self.session.recorder.clone()
    }

    /// Tells the highest block that a node has shown.
    pub fn floors(&self) -> impl Fn(usize) -> Height + use<> {
        let session = self.session.clone();
        move |node| session.nodes[node].floor.load(Relaxed)
    }

    /// Shows progress on stderr until the line is dropped.
    pub fn show_progress(&self) -> ProgressLine {
        ProgressLine::start(self.tip(), self.session.clone())
    }

    /// Waits for `work`, unless the chain stalls or can no longer be followed.
    pub async fn during<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        let (mut tip, patience) = (self.tip(), self.session.patience());
        let stalled = async { while timeout(patience, tip.changed()).await.is_ok() {} };
        tokio::select! {
            result = work => Ok(result),
            () = stalled => bail!("no node showed a new block for {}", humantime::format_duration(patience)),
            ended = self.follower.join_next() => Err(ended.context("the chain is no longer followed")??),
        }
    }

    /// Tells whether a migration has ended that has not ended now.
    fn has_migrated(&self) -> impl Fn() -> bool + use<> {
        let tips = self.tip();
        let before = tips.borrow().header.migration;
        move || {
            let now = tips.borrow().header.migration;
            now.phase == Phase::Finished && now != before
        }
    }

    /// Waits for that, while a migration is in sight.
    fn migration_finished(&self) -> impl Future<Output = Result<()>> + use<> {
        let (session, mut tips, has_migrated) = (self.session.clone(), self.tip(), self.has_migrated());
        async move {
            loop {
                tips.mark_unchanged();
                if has_migrated() {
                    return Ok(());
                }
                ensure!(
                    *session.ordered.borrow() < session.upgrading_at.load(Relaxed) + IDLE_BLOCKS,
                    "no upgrade was pending for {IDLE_BLOCKS} blocks, and the migration's phase is {}",
                    tips.borrow().header.migration.phase
                );
                tips.changed().await?;
            }
        }
    }

    async fn reach(&mut self, height: Height) -> Result<()> {
        let mut ordered = self.session.ordered.subscribe();
        self.during(async { drop(ordered.wait_for(|ordered| *ordered >= height).await) }).await
    }

    /// Stops sending, waits for what was sent, and judges the record. `trouble` is why the run was cut
    /// short, if it was. Once `hurry` ends, it judges what it has.
    pub async fn finish(
        mut self,
        mut trouble: Option<anyhow::Error>,
        hurry: impl Future<Output = ()>,
    ) -> Result<Report> {
        let session = self.session.clone();
        session.stopping.store(true, Relaxed);
        let ending = async {
            if !session.is_stalled() {
                let drained = self.drain().await;
                trouble = trouble.take().or(drained.err());
            }
            let height = *session.ordered.borrow();
            join_all((0..session.nodes.len()).map(|node| self.take_leave(node, height))).await;
            height
        };
        let height = tokio::select! {
            height = ending => height,
            () = hurry => {
                trouble = trouble.or(Some(anyhow!("a second signal ended the wait for its last transactions")));
                *session.ordered.borrow()
            }
        };
        if let Some(trouble) = trouble {
            session.recorder.add(Event::CutShort(format!("{trouble:#}")));
        }
        session.recorder.add(Event::End { at: session.now(), height });

        let recording = self.recording.take().expect("only finishing takes it");
        let (record, opening) = (self.record.clone(), self.opening.clone());
        drop(self);
        let mut report = blocking(move || {
            recording.close()?;
            verdict::judge_run(&record, &opening)
        })
        .await?;
        for (node, (target, first)) in session.nodes.iter().zip(&report.nodes).enumerate() {
            let last = target.client();
            if last.url() != first.url {
                report
                    .notes
                    .push(format!("Node {node} was replaced, and the run followed it to {}.", last.url()));
            }
        }
        Ok(report)
    }

    async fn drain(&mut self) -> Result<()> {
        let session = self.session.clone();
        self.during(async {
            session.players.close();
            session.players.wait().await;
            send::settle(&session, || false).await;
            session.requests.close();
            session.requests.wait().await;
        })
        .await?;
        self.reach(session.named.load(Relaxed).max(self.first_height + 1)).await
    }

    /// Lets a node reach the last block, and asks it for the run's blocks once more.
    async fn take_leave(&self, node: usize, end: Height) {
        let (session, target) = (&self.session, &self.session.nodes[node]);
        let began = std::time::Instant::now();
        let is_coming = async || {
            began.elapsed() < ABSENCE_PATIENCE
                || target.serving.load(Relaxed)
                || target.client().node().await.is_ok_and(|it| it.condition != Condition::Halted)
        };
        while target.floor.load(Relaxed) < end
            && end > self.first_height
            && began.elapsed() < session.patience()
            && is_coming().await
        {
            sleep(Duration::from_millis(50)).await;
        }
        let first = (self.first_height + 1).max(end.saturating_sub(RECHECKED_BLOCKS));
        let floor = target.floor.load(Relaxed);
        if watch::recheck(session, node, first..=end.min(floor)).await == Some(Shown::Pruned) {
            // A later block stands for the last one only if the record has the headers between them.
            let mut ordered = session.ordered.subscribe();
            let _ = timeout(ABSENCE_PATIENCE, ordered.wait_for(|it| *it >= floor)).await;
        }
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.session.stopping.store(true, Relaxed);
        self.watchers.abort_all();
        // With nothing open, no retry goes on.
        self.session.open.lock().clear();
    }
}

/// The chain's genesis, its header at the opening state, its latest header, and what is void there.
async fn survey(clients: &[Client], opening: &State) -> Result<(Genesis, Header, Header, Option<Void>)> {
    let nodes = Nodes::new(clients.to_vec(), ABSENCE_PATIENCE)?;
    let (genesis, tip, void) = nodes
        .retry(|client| async move {
            let status = client.status().await?;
            Ok((
                client.genesis().await?,
                client.block(status.height, Duration::ZERO).await?.header,
                status.void,
            ))
        })
        .await?;
    for (client, theirs) in clients.iter().zip(join_all(clients.iter().map(Client::genesis)).await) {
        ensure!(
            theirs.map_or(true, |theirs| theirs == genesis),
            "{} is a node of another chain",
            client.url()
        );
    }
    if opening.height() > 0 {
        ensure!(*opening.chain_id() == genesis.chain_id(), "the snapshot is of another chain");
        return Ok((genesis, opening.header().clone(), tip, void));
    }
    // A genesis folder has no validators, so its header is not the chain's.
    ensure!(opening.header().ledger_root == genesis.ledger_root, "the chain was founded on other accounts");
    let first = nodes.retry(|client| async move { client.block(0, Duration::ZERO).await }).await;
    Ok((
        genesis,
        first.context("no node shows block 0; use a snapshot in place of the genesis")?.header,
        tip,
        void,
    ))
}
